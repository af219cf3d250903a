//! The equivocation wait: the time in which a voter would receive a conflicting announcement.
//!
//! No timing can certify two versions. The wait adds that connected honest pools do not vote for
//! different ones. `voting/tests.rs` checks this argument:
//!
//! 1. A pool relays an announcement on receipt, and then sends a probe. The reply, at time `r`,
//!    shows that the relay has left its own queues. So all pools have that announcement by `r` + Δ.
//! 2. After `r` + Δ it sends another probe. That reply shows that it has processed all that had
//!    arrived by then.
//! 3. Of two pools that hold different versions, the one with the later `r` therefore has both, and
//!    abstains.
//! 4. A pool may have missed a flood. A node that holds both versions therefore answers a relay of
//!    one with the other, which takes less than Δ.
//!
//! This compares no clocks, and a stalled event loop only delays a vote. With echoes, the wait is
//! 2Δ for one further case: P votes for A after the wait, and Q for B after an echo certificate. A
//! reaches Q by P's `r` + Δ, and Q processes it before any later certificate. An earlier
//! certificate shows that honest pools had relayed B by then, so P has B by `r` + 2Δ. The model
//! finds a split with only Δ.
//!
//! Votes can still split in these cases, which only fails the EB:
//!
//! - The two versions together take over 2Δ to reach the other pool.
//! - A voter's other connections stall, but not the probed one. A faulty peer or a pool's own relay
//!   can reply at once, which leaves only the wait from the receipt.
//! - A minority's tip is a sibling over Δ later than that of most nodes, so it keeps follow-ups
//!   live that the others no longer relay.
//! - Peers learn of the anchor later than Δ after the follow-up, or Q lacks A's anchor.

use std::time::Duration;

use surge_consensus::{ChainConfig, EpochContext, Timestamp};

/// How long a voter waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum WaitRule {
    /// CIP-164's rule: this long from the announcement's slot.
    FromSlot(Duration),
    /// `min_age` from the receipt of the announcement. Two probes must also show that `delta`
    /// passed between its relay and the arrival of the last message that the node has processed.
    FromReceipt { delta: Duration, min_age: Duration },
    /// Until an [echo certificate](super::echo) arrives, or else as `FromReceipt` with twice `delta`. The
    /// second `delta` brings the version that a quorum echoed before this node's relay could reach it.
    UntilEcho { delta: Duration },
}

impl WaitRule {
    /// Returns the rule for an announcement whose anchor has `context`. The vote of a committee with
    /// one seat cannot split, and its pool may have no peer to probe.
    pub fn new(config: &ChainConfig, context: &EpochContext) -> Self {
        let parameters = &context.parameters;
        let wait = Duration::from_millis(config.get_min_vote_age_ms(parameters));
        let delta = Duration::from_millis(config.get_delta_ms(parameters));
        match config.is_wait_from_receipt(parameters) && context.committee.seats().len() > 1 {
            true if config.get_timing(parameters).has_gap() => Self::UntilEcho { delta },
            true => Self::FromReceipt {
                delta,
                min_age: wait,
            },
            false => Self::FromSlot(wait),
        }
    }

    pub fn has_echo(self) -> bool {
        matches!(self, Self::UntilEcho { .. })
    }

    /// Returns the age of an announcement before which no honest pool votes without an echo certificate.
    pub fn get_min_age(self) -> Duration {
        match self {
            Self::FromSlot(min_age) | Self::FromReceipt { min_age, .. } => min_age,
            Self::UntilEcho { delta } => 2 * delta,
        }
    }

    /// Returns the age at which the wait for an honest announcement has ended at every pool.
    pub fn get_max_age(self) -> Duration {
        match self {
            Self::FromSlot(wait) => wait,
            // The flood, the wait, and the two probes.
            Self::FromReceipt { delta, .. } | Self::UntilEcho { delta } => 3 * delta,
        }
    }
}

/// A probe that a peer has answered. Every control message that the node queued before `send_time`
/// has left it, and it has processed those that had arrived by then.
#[derive(Clone, Copy, Debug)]
pub(super) struct RoundTrip {
    /// When the peer connected. Messages of an earlier connection may have been lost with it.
    pub connection_time: Timestamp,
    pub send_time: Timestamp,
    pub reply_time: Timestamp,
}

/// The progress of the wait for one announcement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum EquivocationWait {
    /// The announcement may still be queued in this node.
    Relaying {
        receipt_time: Timestamp,
        delta: Duration,
        end_time: Timestamp,
    },
    /// A conflicting announcement that was relayed earlier arrives by `arrival_deadline`.
    Listening {
        receipt_time: Timestamp,
        arrival_deadline: Timestamp,
        end_time: Timestamp,
    },
    /// The wait ends at this time.
    Until(Timestamp),
}

impl EquivocationWait {
    pub fn new(rule: WaitRule, slot_start: Timestamp, receipt_time: Timestamp) -> Self {
        match rule {
            WaitRule::FromSlot(wait) => Self::Until(slot_start + wait),
            WaitRule::FromReceipt { delta, min_age } => Self::Relaying {
                receipt_time,
                delta,
                end_time: receipt_time.max(slot_start) + min_age,
            },
            WaitRule::UntilEcho { .. } => Self::Relaying {
                receipt_time,
                delta: rule.get_min_age(),
                end_time: receipt_time.max(slot_start) + rule.get_min_age(),
            },
        }
    }

    /// Returns whether a probe that is sent at `now`, to a peer that connected at `connection_time`,
    /// would advance the wait.
    pub fn needs_probe(self, connection_time: Timestamp, now: Timestamp) -> bool {
        match self {
            Self::Relaying { receipt_time, .. } => (connection_time..now).contains(&receipt_time),
            Self::Listening {
                receipt_time,
                arrival_deadline,
                ..
            } => connection_time <= receipt_time && arrival_deadline < now,
            Self::Until(_) => false,
        }
    }

    pub fn record_round_trip(&mut self, round_trip: RoundTrip) {
        if !self.needs_probe(round_trip.connection_time, round_trip.send_time) {
            return;
        }
        *self = match *self {
            Self::Relaying {
                receipt_time,
                delta,
                end_time,
            } => Self::Listening {
                receipt_time,
                arrival_deadline: round_trip.reply_time + delta,
                end_time,
            },
            Self::Listening { end_time, .. } | Self::Until(end_time) => Self::Until(end_time),
        };
    }

    pub fn has_ended(self, now: Timestamp) -> bool {
        matches!(self, Self::Until(end_time) if end_time <= now)
    }
}
