//! Keeps a spend at its entry node until the readers that its client submitted earlier are selected.
//!
//! Producers order by fee and skip unchecked scripts, so a spend that is bundled too early
//! invalidates those readers. Only the client's own earlier readers count, and only for a bounded
//! time, so no reader can starve a spend.

use surge_consensus::Timestamp;
use surge_ledger::Work;

use super::{
    Mempool,
    lane::MAX_WAIT,
    local::{Entry, Stage},
    pending::ListedTransactions,
    validation::TraversalBudget,
};

/// Work of the searches for readers in one release. Further spends do not wait.
pub(super) const READER_SEARCH_WORK: Work = 10_000_000;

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
        may_overtake && now < self.compute_reader_deadline(spend)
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
