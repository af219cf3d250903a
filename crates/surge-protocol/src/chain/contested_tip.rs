//! Keeps ties under a minimum gap from withdrawing transactions that the node has reported as included.
//!
//! About a quarter of the heights have two honest blocks, which mostly commit the same EBs. Both waits
//! here are bounded in time, whatever a peer withholds. `journal/minimum-gap.md` has their gains.

use surge_consensus::{BlockHash, Header, TieRank, Timestamp};

use super::Chain;
use crate::Effects;

impl Chain {
    /// Returns whether fork choice waits for the execution of `header`, which has just been checked. If it
    /// replaces an executed tip, the view then changes in one step instead of through their parent.
    pub(super) fn defer_tie(&mut self, effects: &Effects, header: &Header) -> bool {
        let is_deferred = effects.limits.base.timing.has_gap()
            && self.view.tip().height == header.height
            && self.is_tip_executed();
        if is_deferred {
            self.schedule_selection(effects.now + effects.limits.chain.draft_timeout);
        }
        is_deferred
    }

    /// Returns the tip if its execution waits, because the body of a preferred sibling is within Δ of its slot.
    pub(super) fn find_contested_tip(&mut self, effects: &Effects) -> Option<BlockHash> {
        let (base, tip) = (&effects.limits.base, self.get_adopted_header()?);
        if !base.timing.has_gap() || self.is_tip_executed() {
            return None;
        }
        let deadline = (self.tree.iter_leaves(tip.height))
            .filter(|leaf| leaf.height == tip.height && !self.tree.is_adopted(&leaf.hash()))
            .filter(|&leaf| TieRank::from(leaf).is_preferred(&base.timing, &tip.into()))
            .map(|leaf| self.config.get_slot_start(leaf.slot) + base.delta)
            .max()
            .filter(|&deadline| effects.now < deadline)?;
        self.schedule_selection(deadline);
        Some(self.adopted_tip)
    }

    /// Runs fork choice if a wait has ended.
    pub(super) fn end_tie_wait(&mut self, effects: &mut Effects) {
        if (self.selection_time.take_if(|time| *time <= effects.now)).is_some() {
            self.select_chain(effects);
        }
    }

    fn schedule_selection(&mut self, time: Timestamp) {
        self.selection_time = Some(self.selection_time.map_or(time, |other| other.min(time)));
    }
}
