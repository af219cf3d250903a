//! Makes expired transactions pending again, in an order that keeps every replacement.
//!
//! An expiry is tried after its expired parents and after its expired rivals with a higher fee,
//! whether those are in memory or evicted.

use std::collections::BTreeSet;

use foldhash::HashSet;
use surge_ledger::TransactionId;

use super::Mempool;
use crate::Effects;

/// Most expiries that are tried for one valid expiry. The others are either invalid, or valid and so
/// tried in their own turn. Without this bound, each readmission could revalidate all expiries.
const MAX_PREDECESSOR_COUNT: usize = 32;

/// The state of the searches for predecessors in one call of [`Mempool::readmit_expired_transactions`].
#[derive(Default)]
struct PredecessorSearch {
    visited_ids: HashSet<TransactionId>,
    /// The expiries with predecessors beyond [`MAX_PREDECESSOR_COUNT`].
    truncated_ids: HashSet<TransactionId>,
}

impl Mempool {
    /// Returns whether the replacement of an expired transaction may be only on disk, or lack a verdict.
    fn may_lack_replacement(&self) -> bool {
        !self.stored.is_complete() || !self.validator.deferred_ids.is_empty()
    }

    /// Makes the valid expiries pending again. One with a rival waits until no evicted expiry is due.
    pub(super) fn readmit_expired_transactions(&mut self, effects: &Effects) {
        if self.may_lack_replacement() {
            return;
        }
        let mut resumed_ids = Default::default();
        if !self.expiries.evicted.has_due_expiry() {
            std::mem::swap(&mut resumed_ids, &mut self.expiries.postponed_ids);
            self.expiries
                .readmissible_ids
                .extend(resumed_ids.iter().copied());
        }
        let (mut candidates, mut search) = (BTreeSet::new(), PredecessorSearch::default());
        while !self.may_lack_replacement() {
            for id in std::mem::take(&mut self.expiries.readmissible_ids) {
                if let Some(entry) = self.local.get_entry(&id)
                    && !self.expiries.postponed_ids.contains(&id)
                {
                    // One without a rival comes first, because it may be an ancestor of a replacement.
                    let (_, rival_ids) = self.list_predecessors(id);
                    candidates.insert((true, rival_ids.is_empty(), entry.transaction.fee(), id));
                }
            }
            let Some((is_first_attempt, is_uncontested, fee, id)) = candidates.pop_last() else {
                break;
            };
            let reads_evicted = !resumed_ids.contains(&id);
            if !self.readmit_in_order(effects, id, &mut search, reads_evicted, is_first_attempt) {
                // The valid ones of its remote predecessors are among the other candidates.
                candidates.insert((false, is_uncontested, fee, id));
            }
        }
        (self.expiries.readmissible_ids).extend(candidates.into_iter().map(|(.., id)| id));
    }

    /// Tries `root` after its predecessors. With `reads_evicted`, the evicted ones become due.
    /// A first attempt returns false instead, if it cannot try all predecessors.
    fn readmit_in_order(
        &mut self,
        effects: &Effects,
        root: TransactionId,
        PredecessorSearch {
            visited_ids,
            truncated_ids,
        }: &mut PredecessorSearch,
        reads_evicted: bool,
        is_first_attempt: bool,
    ) -> bool {
        let max_visited_count = visited_ids.len() + MAX_PREDECESSOR_COUNT;
        // The flag is set once the predecessors of that id have been tried.
        let mut stack = vec![(root, visited_ids.contains(&root))];
        while let Some((id, is_expanded)) = stack.pop() {
            if is_expanded {
                self.readmit_expiry(effects, id, reads_evicted);
            } else if !visited_ids.contains(&id)
                && let (parent_ids, rival_ids) = self.list_predecessors(id)
                && !parent_ids.is_empty()
            {
                let is_truncated = visited_ids.len() >= max_visited_count
                    || is_first_attempt && id != root && truncated_ids.contains(&id);
                if !is_truncated {
                    visited_ids.insert(id);
                    stack.push((id, true));
                    stack.extend(parent_ids.iter().chain(&rival_ids).map(|id| (*id, false)));
                    continue;
                }
                stack.retain(|(_, is_expanded)| *is_expanded);
                if is_first_attempt {
                    for (id, _) in stack {
                        truncated_ids.extend(visited_ids.take(&id));
                    }
                    return false;
                }
            }
        }
        true
    }

    fn readmit_expiry(&mut self, effects: &Effects, id: TransactionId, reads_evicted: bool) {
        match self.local.get_stage(&id) {
            None if reads_evicted => _ = self.expiries.evicted.index.mark_due(id),
            Some(stage) if stage.is_expired() => {
                let (_, rival_ids) = self.list_predecessors(id);
                if !rival_ids.is_empty() && self.expiries.evicted.has_due_expiry() {
                    self.expiries.postponed_ids.insert(id);
                } else {
                    let readmitted_id = (!self.may_lack_replacement()).then_some(id);
                    self.derive_stages(effects, vec![id], readmitted_id);
                }
            }
            _ => {}
        }
    }

    /// Returns the parents of `id`, and for each input its next expired rivals by fee.
    /// Both are empty unless it is expired.
    fn list_predecessors(&self, id: TransactionId) -> (Vec<TransactionId>, Vec<TransactionId>) {
        let index = &self.expiries.evicted.index;
        let (fee, inputs, reads) = match (self.local.get_entry(&id), index.get_summary(&id)) {
            (Some(entry), _) if entry.stage.is_expired() => {
                let transaction = &entry.transaction;
                let reads = transaction.reference_inputs();
                (transaction.fee(), transaction.inputs(), reads)
            }
            (None, Some(summary)) => (summary.fee, &*summary.dependencies, &[][..]),
            _ => return Default::default(),
        };
        let parent_ids = inputs.iter().chain(reads).map(|input| input.transaction_id);
        let rival_ids = inputs.iter().flat_map(|&input| {
            [
                self.local.find_next_expired_rival(input, fee, id),
                index.find_next_rival(input, fee, id),
            ]
        });
        (parent_ids.collect(), rival_ids.flatten().collect())
    }
}
