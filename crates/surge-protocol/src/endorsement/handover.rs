//! The change of the announcer at each block, under a minimum gap.
//!
//! The parent's producer announces until it adopts the new block, and those EBs stay live. The new
//! producer continues them once it has validated them. By then it also knows whether a sibling has won.
//!
//! The EBs that stay live are the follow-ups that extend the block's `eb_tip` and whose slot is at
//! most Δ after the block's. The header has no announcement, unless the live branch has failed or
//! had none for a whole gap. Choosing the parent of the first follow-up does not count as
//! abandoning the branch.

use std::time::Duration;

use surge_consensus::Timestamp;
use surge_ledger::Slot;

use super::{Endorsement, graph::PendingEb};

impl Endorsement {
    /// Returns whether the announcer may have further EBs in flight at `slot`, which an
    /// announcement in a child's header would abandon.
    pub(super) fn is_tip_announcing(&self, now: Timestamp, slot: Slot) -> bool {
        let newest = (self.live_branch.last()).and_then(|id| self.graph.entries.get(id));
        newest.is_some_and(|entry| {
            entry.timing.has_gap()
                && slot < entry.slot + entry.timing.min_gap_slots
                && (entry.certificate.is_some() || self.may_reach_quorum(now, entry))
        })
    }

    /// Returns whether the announcer must still expect an EB of its predecessor, or a sibling.
    pub(super) fn is_handover_open(&self, now: Timestamp, slot: Slot) -> bool {
        let announcer = self.get_announcer();
        let has_later_parent = (self.live_branch.last())
            .and_then(|id| self.graph.entries.get(id))
            .is_some_and(|entry| entry.announcement.anchor != announcer.hash && entry.slot > slot);
        self.config.get_block_timing(announcer).has_gap()
            && (announcer.header.as_ref()).is_some_and(|header| header.proposal.is_none())
            && (has_later_parent
                || now < self.config.get_slot_start(announcer.slot) + self.limits.handover_delay)
    }

    /// Returns the age at which a producer bypasses `entry` if it has not validated it. A tenure under
    /// a gap is shorter than the limit, so while EBs are certified, it follows their recent delay.
    /// On full links, a replacement would be as late, and larger.
    pub(super) fn compute_validation_timeout(&self, now: Timestamp, entry: &PendingEb) -> Duration {
        let limit = self.limits.validation_timeout;
        if !entry.timing.has_gap() {
            return limit;
        }
        let mut delays: Vec<_> = (self.graph.entries.values())
            .filter(|other| other.certificate.is_some() && now < other.time + 2 * limit)
            .filter_map(|other| other.validation_delay)
            .collect();
        delays.sort_unstable();
        let timeout = (delays.get(delays.len() / 2))
            .map_or(limit, |&median| (2 * median + limit / 4).min(limit));
        timeout + (2 * self.download_wait).min(limit)
    }
}
