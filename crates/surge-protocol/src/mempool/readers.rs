//! Keeps a spend at its entry node until the readers that its client submitted earlier are selected.
//!
//! Producers order by fee and skip unchecked scripts, so a spend that is bundled too early
//! invalidates those readers. Only the client's own earlier readers count, and only for a bounded
//! time, so no reader can starve a spend.

use indexmap::IndexSet;
use surge_consensus::Timestamp;
use surge_ledger::Work;

use super::{
    Mempool, fees,
    lane::MAX_WAIT,
    local::{Entry, Stage},
    pending::{ListedTransactions, WorkExhausted},
    validation::TraversalBudget,
};

/// Work of the searches for readers in one release. Further spends do not wait.
pub(super) const READER_SEARCH_WORK: Work = 10_000_000;
/// Work of reading one input from the ledger.
const INPUT_LOOKUP_WORK: Work = 5_000;

impl Mempool {
    /// Returns whether the release of `spend` must wait for an earlier reader of one of its inputs.
    pub(super) fn awaits_reader(
        &self,
        now: Timestamp,
        spend: &Entry,
        budget: &mut TraversalBudget,
    ) -> bool {
        if spend.client.is_none() || spend.rank.is_urgent {
            return false;
        }
        let inputs = spend.transaction.inputs().iter();
        let mut readers = (inputs.flat_map(|input| self.local.iter_readers(*input)))
            .take_while(|_| budget.charge_lookups(1).is_ok())
            .filter_map(|id| self.local.get_entry(&id))
            .filter(|reader| reader.client == spend.client && reader.sequence < spend.sequence);
        let may_overtake = readers.any(|reader| {
            !matches!(reader.stage, Stage::Staged | Stage::Bundled(_))
                || reader.may_be_overtaken
                || reader.rank.chain_level < spend.rank.level
        });
        may_overtake && matches!(self.can_delay(now, spend, budget), Ok(true))
    }

    /// Returns false if `spend` or a descendant is urgent, is near its TTL, or depends on an output
    /// that strangers can spend meanwhile: a script's output, or a reference input that its client
    /// does not spend itself.
    fn can_delay(
        &self,
        now: Timestamp,
        spend: &Entry,
        budget: &mut TraversalBudget,
    ) -> Result<bool, WorkExhausted> {
        let is_spent_by_client = |reference| {
            (self.local.get_spender(reference))
                .and_then(|id| self.local.get_entry(&id))
                .is_some_and(|spender| spender.client == spend.client)
        };
        let (mut ids, mut index) = (IndexSet::from([spend.transaction.id()]), 0);
        while let Some(entry) = ids.get_index(index).and_then(|id| self.local.get_entry(id)) {
            let transaction = &entry.transaction;
            budget
                .charge_work(transaction.iter_dependencies().count() as Work * INPUT_LOOKUP_WORK)?;
            let script_bytes = self.count_script_bytes(transaction);
            if fees::is_urgent(&self.get_parameters().ledger, transaction, script_bytes)
                || self.compute_reader_deadline(entry) <= now
                || !transaction
                    .reference_inputs()
                    .iter()
                    .all(is_spent_by_client)
                || (transaction.inputs().iter()).any(|input| self.is_locked_by_script(input))
            {
                return Ok(false);
            }
            for child in self.local.iter_children(transaction.id()) {
                budget.charge_lookups(1)?;
                if (self.local.get_stage(&child)).is_some_and(Stage::is_unselected) {
                    ids.insert(child);
                }
            }
            index += 1;
        }
        Ok(true)
    }

    /// Returns whether producers may select `entry` after a later transaction with the same fee level.
    pub(super) fn may_be_overtaken(&self, entry: &Entry) -> bool {
        let rank = entry.rank;
        rank.has_scripts
            || rank.is_ranking_only
            || (self.local.iter_parents(&entry.transaction)).any(|parent| parent.may_be_overtaken)
    }

    /// The wait takes at most half of the time for which an EB can carry `spend`.
    fn compute_reader_deadline(&self, spend: &Entry) -> Timestamp {
        let config = &self.config;
        let min_ttl = config.get_min_eb_ttl(self.get_parameters(), spend.admitted_slot);
        let slack = (self.get_queue_deadline(&spend.transaction))
            .duration_since(config.get_slot_start(min_ttl));
        config.get_slot_start(spend.admitted_slot) + MAX_WAIT.min(slack / 2)
    }
}
