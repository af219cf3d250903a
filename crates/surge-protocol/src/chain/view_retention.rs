//! Keeps the view on a replaced tip until the winning chain includes its transactions again.
//!
//! Under a minimum gap, about a quarter of the heights have two honest blocks, and a faulty pool can
//! replace a tip with an empty sibling. The next block normally includes what the replaced tip did, so
//! clients then see one change of block instead of a transaction that is pending again. Fork choice,
//! the claimed tip and the parent of a forged block never depend on this.

use surge_consensus::{AppliedBlock, BlockHash, Timestamp};
use surge_core::ChainView;

use super::Chain;
use crate::Effects;

/// The replaced tip on which the view has stayed.
#[derive(Clone, Copy, Debug)]
pub(super) struct RetainedTip {
    hash: BlockHash,
    deadline: Timestamp,
}

impl Chain {
    /// Returns the executed part of the selected chain, or else the view on the replaced tip.
    pub(super) fn select_view(&mut self, effects: &Effects) -> ChainView {
        let view = self.tree.create_view(self.adopted_tip, &self.view);
        let hash = self.view.tip().hash;
        let retained_tip = (self.retained_tip.take())
            .filter(|tip| tip.hash == hash)
            .unwrap_or(RetainedTip {
                hash,
                deadline: effects.now + effects.limits.chain.view_retention,
            });
        if effects.now >= retained_tip.deadline || !self.should_retain_tip(&view) {
            return view;
        }
        self.retained_tip = Some(retained_tip);
        self.tree.create_view(hash, &self.view)
    }

    /// Moves the view to the selected chain if its retention has expired, or if `is_needed`.
    pub fn release_view(&mut self, effects: &mut Effects, is_needed: bool) {
        if let Some(tip) = &mut self.retained_tip
            && (is_needed || tip.deadline <= effects.now)
        {
            tip.deadline = effects.now;
            self.select_chain(effects);
        }
    }

    /// Returns whether `view` undoes only the tip of the current view, and most of its transactions.
    fn should_retain_tip(&self, view: &ChainView) -> bool {
        let [undone] = view.get_undone_blocks(&self.view) else {
            return false;
        };
        // A checkpoint must not have ruled it out.
        let is_extensible =
            self.tree.is_ancestor(self.base, undone.hash) && !self.is_awaiting_snapshot();
        is_extensible
            && view.tip().height <= undone.height
            && self.get_adopted_point().height >= undone.height
            && (self.checkpoints.nominee).is_none_or(|nominee| {
                self.tree.is_ancestor(nominee, undone.hash)
                    || !self.tree.is_ancestor(nominee, self.adopted_tip)
            })
            && (view.get_block(undone.height)).is_none_or(|winner| omits_most(winner, undone))
    }
}

/// A switch that withdraws less is made at once, because it delays the votes on the winner's EBs.
fn omits_most(winner: &AppliedBlock, undone: &AppliedBlock) -> bool {
    let (mut omitted_count, mut total_count) = (0, 0);
    for ids in undone.diffs().map(|diff| diff.transaction_ids()) {
        let is_kept = |id| (winner.diffs()).any(|diff| diff.transaction_ids().contains(id));
        total_count += ids.len();
        // Both commit one EB if they share the object that validating it produced.
        if !(winner.diffs()).any(|diff| std::ptr::eq(diff.transaction_ids(), ids)) {
            omitted_count += ids.iter().filter(|id| !is_kept(id)).count();
        }
    }
    2 * omitted_count > total_count
}
