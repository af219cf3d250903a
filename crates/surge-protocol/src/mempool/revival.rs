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
/// tried in their own turn. Without this bound, each revival could revalidate all expiries.
const MAX_PREDECESSOR_COUNT: usize = 32;

impl Mempool {
    /// Returns whether the replacement of an expired transaction may be only on disk, or lack a verdict.
    fn may_lack_replacement(&self) -> bool {
        !self.stored.is_complete() || !self.validator.deferred_ids.is_empty()
    }

    /// Makes the valid expiries pending again. One with a rival waits until no evicted expiry is due.
    pub(super) fn revive_expiries(&mut self, effects: &Effects) {
        if self.may_lack_replacement() {
            return;
        }
        let mut resumed_ids = Default::default();
        if !self.expiries.evicted.has_due_expiry() {
            std::mem::swap(&mut resumed_ids, &mut self.expiries.postponed_ids);
            self.expiries
                .revivable_ids
                .extend(resumed_ids.iter().copied());
        }
        let (mut candidates, mut visited_ids) = (BTreeSet::new(), HashSet::default());
        while !self.may_lack_replacement() {
            for id in std::mem::take(&mut self.expiries.revivable_ids) {
                if let Some(entry) = self.local.get_entry(&id)
                    && !self.expiries.postponed_ids.contains(&id)
                {
                    // One without a rival comes first, because it may be an ancestor of a replacement.
                    let (_, rival_ids) = self.list_predecessors(id);
                    candidates.insert((rival_ids.is_empty(), entry.transaction.fee(), id));
                }
            }
            let Some((.., id)) = candidates.pop_last() else {
                break;
            };
            self.revive_in_order(effects, id, &mut visited_ids, !resumed_ids.contains(&id));
        }
        (self.expiries.revivable_ids).extend(candidates.into_iter().map(|(.., id)| id));
    }

    /// Tries `root` after its predecessors. With `reads_evicted`, the evicted ones become due.
    fn revive_in_order(
        &mut self,
        effects: &Effects,
        root: TransactionId,
        visited_ids: &mut HashSet<TransactionId>,
        reads_evicted: bool,
    ) {
        let max_visited_count = visited_ids.len() + MAX_PREDECESSOR_COUNT;
        // The flag is set once the predecessors of that id have been tried.
        let mut stack = vec![(root, visited_ids.contains(&root))];
        while let Some((id, is_expanded)) = stack.pop() {
            if is_expanded {
                self.revive_expiry(effects, id, reads_evicted);
            } else if visited_ids.len() < max_visited_count && !visited_ids.contains(&id) {
                let (parent_ids, rival_ids) = self.list_predecessors(id);
                if !parent_ids.is_empty() {
                    visited_ids.insert(id);
                    stack.push((id, true));
                    stack.extend(parent_ids.iter().chain(&rival_ids).map(|id| (*id, false)));
                }
            }
        }
    }

    fn revive_expiry(&mut self, effects: &Effects, id: TransactionId, reads_evicted: bool) {
        match self.local.get_stage(&id) {
            None if reads_evicted => _ = self.expiries.evicted.index.mark_due(id),
            Some(stage) if stage.is_expired() => {
                let (_, rival_ids) = self.list_predecessors(id);
                if !rival_ids.is_empty() && self.expiries.evicted.has_due_expiry() {
                    self.expiries.postponed_ids.insert(id);
                } else {
                    let revived_id = (!self.may_lack_replacement()).then_some(id);
                    self.derive_stages(effects, vec![id], revived_id);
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
