//! The choice among chains of equal length. `docs/security.md` has the argument, and
//! `tests/tie_model.rs` checks it.

use std::cmp::Reverse;

use surge_crypto::Hash32;
use surge_ledger::{PoolId, Slot};

use crate::{Header, Timing};

/// The fields of a header that decide a tie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TieRank {
    /// The header's slot.
    pub slot: Slot,
    /// The pool that signed it.
    pub issuer: PoolId,
    /// The counter of its operational certificate.
    pub counter: u64,
    /// The hash of its VRF output.
    pub randomness: Hash32,
}

impl From<&Header> for TieRank {
    fn from(header: &Header) -> Self {
        Self {
            slot: header.slot,
            issuer: header.issuer(),
            counter: header.operational_certificate.counter,
            randomness: header.leader_proof.randomness,
        }
    }
}

impl TieRank {
    /// Returns whether this block is preferred to `other`, of equal height.
    ///
    /// Under a minimum gap the order is total: the earlier slot wins, because it permits an earlier
    /// child, and then the lower VRF randomness. Without a gap the lower randomness wins, but only between
    /// blocks at most Δ apart: otherwise a late block could displace one that its producer must have seen.
    /// Within one election, the owner of a stolen KES key wins with a new certificate.
    pub fn is_preferred(&self, timing: &Timing, other: &Self) -> bool {
        if timing.has_gap() {
            let get_key = |rank: &Self| (rank.slot, rank.randomness, Reverse(rank.counter));
            return get_key(self) < get_key(other);
        }
        if (self.slot, self.issuer) == (other.slot, other.issuer) {
            return self.counter > other.counter;
        }
        self.slot.abs_diff(other.slot) <= timing.delta_slots && self.randomness < other.randomness
    }

    /// Returns whether to fetch this childless block, which has the height of `tip`.
    ///
    /// A block that loses a tie may still get a child, which then needs no second fetch. But a gap
    /// comes with several elections per height, and each could cost every node two bodies.
    pub fn is_worth_fetching(&self, timing: &Timing, tip: &Self, current_slot: Slot) -> bool {
        !timing.has_gap()
            || self.is_preferred(timing, tip) && tip.is_replaceable(timing, current_slot)
    }

    /// Once a tip's gap has passed, every leader can extend it. A switch would then gain no slot, and
    /// only discard the endorser blocks that the tip anchors.
    fn is_replaceable(&self, timing: &Timing, current_slot: Slot) -> bool {
        !timing.has_gap() || current_slot < self.slot.saturating_add(timing.min_gap_slots)
    }
}

/// Returns the key of the next tip among `candidates`, which have equal heights, or `None` if there is
/// none. `current_tip` may be one of them.
pub fn break_tie<Key: Copy + PartialEq>(
    timing: &Timing,
    candidates: &[(Key, TieRank)],
    current_tip: Key,
    current_slot: Slot,
) -> Option<Key> {
    let current = candidates.iter().find(|(key, _)| *key == current_tip);
    if current.is_some_and(|(_, rank)| !rank.is_replaceable(timing, current_slot)) {
        return Some(current_tip);
    }
    let best = current.into_iter().chain(candidates).reduce(|best, other| {
        match other.1.is_preferred(timing, &best.1) {
            true => other,
            false => best,
        }
    });
    best.map(|(key, _)| *key)
}
