//! Makes expired transactions pending again, in an order that keeps every replacement.
//!
//! An expiry is tried after its expired parents and after its expired rivals with a higher fee,
//! whether those are in memory or evicted.

use foldhash::HashSet;
use surge_ledger::TransactionId;

use super::Mempool;
use crate::Effects;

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
        if !self.expiries.evicted.has_due_expiry() {
            let postponed_ids = Vec::from_iter(self.expiries.postponed_ids.drain(..));
            self.revive_in_order(effects, postponed_ids, &mut HashSet::default(), false);
        }
        let mut visited_ids = HashSet::default();
        while !self.expiries.revivable_ids.is_empty() && !self.may_lack_replacement() {
            let expiries = &mut self.expiries;
            let ids = std::mem::take(&mut expiries.revivable_ids).into_iter();
            let ids = Vec::from_iter(ids.filter(|id| !expiries.postponed_ids.contains(id)));
            self.revive_in_order(effects, ids, &mut visited_ids, true);
        }
    }

    /// Tries each of `ids` after its predecessors. With `reads_evicted`, the evicted ones become due.
    fn revive_in_order(
        &mut self,
        effects: &Effects,
        ids: Vec<TransactionId>,
        visited_ids: &mut HashSet<TransactionId>,
        reads_evicted: bool,
    ) {
        // The flag is set once the predecessors of that id have been tried.
        let mut stack = Vec::from_iter(ids.iter().rev().map(|id| (*id, visited_ids.contains(id))));
        while let Some((id, is_expanded)) = stack.pop() {
            if is_expanded {
                self.revive_expiry(effects, id, reads_evicted);
            } else if visited_ids.insert(id) {
                stack.push((id, true));
                let (parent_ids, rival_ids) = self.list_predecessors(id);
                stack.extend(rival_ids.iter().chain(&parent_ids).map(|id| (*id, false)));
            }
        }
    }

    fn revive_expiry(&mut self, effects: &Effects, id: TransactionId, reads_evicted: bool) {
        match self.local.get_stage(&id) {
            None if reads_evicted => self.expiries.evicted.index.mark_due(id),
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
