//! Determines the announcer: the block whose producer may currently announce EBs.
//!
//! That is the tip. Under a minimum gap, it is the newest block whose producer has not equivocated: no pool
//! votes for an equivocator's EBs, so the lane would otherwise stop until the next honest block.
//!
//! A node relays that block's follow-ups as soon as it has the evidence against every later block. It votes only
//! for those that arrive Δ later, when all nodes relay them, as the equivocation wait requires. Evidence that is
//! too old to flood can still split the votes, which only fails the EB. No rule of validity depends on this.

use std::{sync::Arc, time::Duration};

use surge_consensus::{Anchor, AppliedBlock, BlockHash, Header, Timestamp};
use surge_ledger::Slot;

use super::{
    Endorsement,
    graph::{LiveEnd, PendingEb},
};

impl Endorsement {
    /// Returns the announcer of the selected chain.
    pub fn get_announcer(&self) -> &Arc<AppliedBlock> {
        let tip = self.view.tip();
        self.find_announcer(&tip.hash).unwrap_or(tip)
    }

    /// Returns the announcer of the chain that ends with `hash`, if both blocks are in the view.
    fn find_announcer(&self, hash: &BlockHash) -> Option<&Arc<AppliedBlock>> {
        let height = self.view.tip().get_anchor(hash)?.header.height;
        (0..=height)
            .rev()
            .map_while(|height| self.view.get_block(height))
            .find(|block| {
                (block.anchors().last()).is_none_or(|anchor| self.get_skip_time(anchor).is_none())
            })
    }

    /// Returns the time from which `anchor` is skipped because its producer has equivocated.
    fn get_skip_time(&self, anchor: &Anchor) -> Option<Timestamp> {
        let timing = self.config.get_timing(&anchor.context.parameters);
        (self.equivocations.get_detection_time(&anchor.header)).filter(|_| timing.has_gap())
    }

    /// Returns the end of the live branch.
    pub(super) fn find_live_end(&self) -> LiveEnd {
        self.find_live_end_of(self.get_announcer().header.as_ref())
    }

    /// Returns the end of the live branch if `header` is the announcer's.
    pub(super) fn find_live_end_of(&self, header: Option<&Header>) -> LiveEnd {
        let predecessor_hash = header.map(|header| {
            (self.find_announcer(&header.parent_hash))
                .map_or(header.parent_hash, |block| block.hash)
        });
        self.graph
            .find_live_end(header.zip(predecessor_hash), self.view.tip())
    }

    /// Returns whether the anchor's producer must have seen a later announcer by `slot`. A block counts as
    /// one unless the node has detected its equivocation by `detection_deadline`. No block is skipped for
    /// an `anchor` that has equivocated itself.
    pub(super) fn is_superseded(
        &self,
        anchor: &Anchor,
        slot: Slot,
        detection_deadline: Timestamp,
    ) -> bool {
        let timing = self.config.get_timing(&anchor.context.parameters);
        let may_skip = timing.has_gap() && !self.equivocations.has_equivocated(&anchor.header);
        self.view.tip().anchors().iter().any(|other| {
            other.header.height > anchor.header.height
                && other.header.slot + 2 * timing.delta_slots < slot
                && !(may_skip
                    && (self.get_skip_time(other)).is_some_and(|time| time <= detection_deadline))
        })
    }

    /// Returns whether other nodes may refuse to relay `entry`, so that a vote could split. They all
    /// have the evidence of an equivocation Δ after this node.
    pub(super) fn may_be_unrelayed(&self, entry: &PendingEb) -> bool {
        let deadline = entry.receipt_time - self.get_delta(&entry.anchor);
        self.is_superseded(&entry.anchor, entry.slot, deadline)
    }

    /// Returns whether voters may abstain from a follow-up of `anchor` that leaves at `now`, because they
    /// have detected an equivocation up to Δ later than this node.
    pub(super) fn may_be_refused(&self, now: Timestamp, anchor: &Anchor, slot: Slot) -> bool {
        self.is_superseded(anchor, slot, now - 2 * self.get_delta(anchor))
    }

    fn get_delta(&self, anchor: &Anchor) -> Duration {
        Duration::from_millis(self.config.get_delta_ms(&anchor.context.parameters))
    }
}
