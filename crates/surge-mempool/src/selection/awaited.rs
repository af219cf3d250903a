//! Lets a body carry transactions although an EB that its block builds on is not validated yet.
//!
//! A conflict with data that the producer has not received is still possible. The block stays
//! valid, and its first follow-up replaces that EB, as if the block had bypassed it.

use surge_consensus::{ChainConfig, EpochContext, Manifest};
use surge_core::BranchView;
use surge_ledger::Slot;

use super::{MempoolSnapshot, collect_selections};
use crate::pool::iter_masked;

impl MempoolSnapshot {
    /// Returns whether a body loses nothing if it takes only what an honest EB leaves to it. Otherwise
    /// it accepts the risk of a conflict with an EB that is not announced yet.
    pub fn can_avoid_future_ebs(
        &self,
        config: &ChainConfig,
        slot: Slot,
        pending: &BranchView,
    ) -> bool {
        self.is_urgent_load_low
            && !self.may_lack_copies
            && !self.is_quorum_missing(config, slot, pending)
    }

    /// Returns a snapshot whose bodies avoid the EBs of `manifests`, which follow `pending`. If a
    /// manifest is missing, they take only what an honest EB leaves to them.
    ///
    /// They take nothing while a missing bundle of those EBs may repeat any transaction of the pool.
    pub fn await_endorser_blocks(
        &self,
        config: &ChainConfig,
        context: &EpochContext,
        slot: Slot,
        pending: &BranchView,
        manifests: &[Option<Manifest>],
    ) -> Self {
        let selected = collect_selections(manifests.iter().flatten());
        let mut snapshot = self.clone();
        snapshot.is_lane_active |= !manifests.is_empty();
        let mut held_count = 0;
        for candidate in &mut snapshot.candidates {
            let mask = *selected.get(&candidate.bundle.bundle.hash()).unwrap_or(&0);
            held_count += usize::from(mask != 0);
            for (_, transaction) in iter_masked(&candidate.bundle.transactions, mask) {
                (snapshot.awaited_inputs).extend(transaction.iter_dependencies());
            }
            candidate.mask &= !mask;
            candidate.blocked &= !mask;
        }
        let lacks_manifest = manifests.iter().any(Option::is_none);
        if self.may_lack_copies && (lacks_manifest || held_count < selected.len()) {
            snapshot.candidates.clear();
        } else if lacks_manifest {
            let mut candidates = snapshot.collect_unselected(pending);
            let mut masks = vec![0; candidates.len()];
            for (position, _) in
                snapshot.select_reserved(config, context, slot, pending, &candidates)
            {
                masks[position.candidate_index] |= 1 << position.transaction_index;
            }
            for (candidate, mask) in candidates.iter_mut().zip(masks) {
                (candidate.mask, candidate.blocked) = (mask, 0);
            }
            snapshot.candidates = candidates;
        }
        snapshot
    }
}
