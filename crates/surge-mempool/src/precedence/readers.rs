//! Keeps a spend at its entry node until the readers that its client submitted earlier are selected.
//!
//! Producers order by fee and skip unchecked scripts, so a spend that is bundled too early
//! invalidates those readers. Only the client's own earlier readers count, and only for a bounded
//! time, so no reader can starve a spend.

use foldhash::HashMap;
use surge_consensus::Timestamp;
use surge_core::ClientKey;
use surge_ledger::{TransactionId, Work};

use crate::{
    Mempool,
    lane::MAX_WAIT,
    local::{Entry, Stage},
    pending::{ListedTransactions, WorkExhausted},
    validation::TraversalBudget,
};

/// Work of the searches for readers in one release. Further spends do not wait.
const READER_SEARCH_WORK: Work = 10_000_000;
/// Work of reading one input from the ledger.
const INPUT_LOOKUP_WORK: Work = 5_000;

/// The state that the searches of one release share.
pub(crate) struct ReaderSearch {
    budget: TraversalBudget,
    /// The results of [`Mempool::can_delay`], so that a chain of spends takes linear time.
    verdicts: HashMap<(Option<ClientKey>, TransactionId), bool>,
}

impl Default for ReaderSearch {
    fn default() -> Self {
        Self {
            budget: TraversalBudget(READER_SEARCH_WORK),
            verdicts: HashMap::default(),
        }
    }
}

impl Mempool {
    /// Returns whether the release of `spend` must wait for an earlier reader of one of its inputs.
    pub(crate) fn awaits_reader(
        &self,
        now: Timestamp,
        spend: &Entry,
        search: &mut ReaderSearch,
    ) -> bool {
        if spend.client.is_none() || spend.rank.is_urgent {
            return false;
        }
        let inputs = spend.transaction.inputs().iter();
        let mut readers = (inputs.flat_map(|input| self.local.iter_readers(*input)))
            .take_while(|_| search.budget.charge_lookups(1).is_ok())
            .filter_map(|id| self.local.get_entry(&id))
            .filter(|reader| reader.client == spend.client && reader.sequence < spend.sequence);
        let may_overtake = readers.any(|reader| {
            !matches!(reader.stage, Stage::Staged | Stage::Bundled(_))
                || reader.may_be_overtaken
                || reader.rank.chain_level < spend.rank.level
        });
        may_overtake && matches!(self.can_delay(now, spend, search), Ok(true))
    }

    /// Returns whether [`Self::tolerates_delay`] holds for `spend` and all its descendants.
    fn can_delay(
        &self,
        now: Timestamp,
        spend: &Entry,
        ReaderSearch { budget, verdicts }: &mut ReaderSearch,
    ) -> Result<bool, WorkExhausted> {
        let (client, mut next_entry, mut path) = (spend.client, Some(spend), Vec::new());
        loop {
            if let Some(entry) = next_entry.take() {
                let id = entry.transaction.id();
                let is_delayable = match verdicts.get(&(client, id)) {
                    Some(verdict) => *verdict,
                    None => {
                        let input_count = entry.transaction.iter_dependencies().count();
                        budget.charge_work(input_count as Work * INPUT_LOOKUP_WORK)?;
                        path.push((id, self.local.iter_children(id)));
                        self.tolerates_delay(now, entry, client)
                    }
                };
                if !is_delayable {
                    verdicts.extend(path.iter().map(|(id, _)| ((client, *id), false)));
                    return Ok(false);
                }
            }
            let Some((id, children)) = path.last_mut() else {
                return Ok(true);
            };
            if let Some(child_id) = children.next() {
                budget.charge_lookups(1)?;
                next_entry =
                    (self.local.get_entry(&child_id)).filter(|child| child.stage.is_unselected());
            } else {
                verdicts.insert((client, *id), true);
                path.pop();
            }
        }
    }

    /// Returns false if `entry` is urgent, is near its TTL, or depends on an output that strangers can
    /// spend meanwhile: a script's output, or a reference input that `client` does not spend itself.
    fn tolerates_delay(&self, now: Timestamp, entry: &Entry, client: Option<ClientKey>) -> bool {
        let is_spent_by_client = |reference| {
            (self.local.get_spender(reference))
                .and_then(|id| self.local.get_entry(&id))
                .is_some_and(|spender| spender.client == client)
        };
        let transaction = &entry.transaction;
        !self.has_urgent_fee(transaction)
            && now < self.compute_reader_deadline(entry)
            && transaction
                .reference_inputs()
                .iter()
                .all(is_spent_by_client)
            && !(transaction.inputs().iter()).any(|input| self.is_locked_by_script(input))
    }

    /// Returns whether producers may select `entry` after a later transaction with the same fee level.
    pub(crate) fn may_be_overtaken(&self, entry: &Entry) -> bool {
        let rank = entry.rank;
        // A delegated parent is in another bundle, which may reach a producer later.
        let may_delegate = self.bundler.turn_time.is_some();
        rank.has_scripts
            || rank.is_ranking_only
            || (self.local.iter_parents(&entry.transaction))
                .any(|parent| parent.may_be_overtaken || may_delegate)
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
