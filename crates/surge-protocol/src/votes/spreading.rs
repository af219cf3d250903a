//! Decides when a pool also sends its vote to peers that are not its upstreams.
//!
//! A faulty node can drop the votes of its subtree. With a fifth of such nodes, a path delivers half
//! of its votes, and the quorum needs 94%. Each peer that gets a vote adds one path in every tree.

use std::time::Duration;

use surge_consensus::Timestamp;

/// Peers to which each step spreads a vote. Each tree with an honest root then certifies 19 times in 20.
pub(super) const SPREAD_PEER_COUNT: usize = 6;

/// Time from a pool's vote until it spreads it, and between steps: two round trips across the network, and the lead of
/// an early voter over the quorum.
const MAX_SPREAD_TIMEOUT: Duration = Duration::from_millis(750);

/// Once votes are spread, a late certificate mostly means late voters, whom polling cannot speed up.
const MAX_POLLING_TIMEOUT: Duration = Duration::from_millis(2_250);

/// After this many consecutive timeouts, votes are spread at once for [`EAGER_PERIOD`].
const MAX_TIMEOUT_COUNT: u32 = 3;

/// A certificate does not show whether spreading was needed, so the node then tries without.
const EAGER_PERIOD: Duration = Duration::from_secs(60);

/// The times from a vote until its node takes the next steps. Zero if the node relies on no tree.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Timeouts {
    pub spreading: Duration,
    pub polling: Duration,
}

impl Timeouts {
    /// Leaves each step at least a third of `voting_period`.
    pub fn new(voting_period: Duration) -> Self {
        Self {
            spreading: MAX_SPREAD_TIMEOUT.min(voting_period / 3),
            polling: MAX_POLLING_TIMEOUT.min(voting_period * 2 / 3),
        }
    }
}

/// Remembers whether the trees alone have recently failed to certify this pool's votes.
#[derive(Debug, Default)]
pub(super) struct SpreadPolicy {
    pub total_timeout_count: u64,
    /// Timeouts since the last timely certificate.
    timeout_count: u32,
    eager_until: Timestamp,
}

impl SpreadPolicy {
    pub fn is_eager(&self, now: Timestamp) -> bool {
        now < self.eager_until
    }

    pub fn record_timeout(&mut self, now: Timestamp) {
        self.total_timeout_count += 1;
        self.timeout_count += 1;
        if self.timeout_count == MAX_TIMEOUT_COUNT {
            (self.timeout_count, self.eager_until) = (0, now + EAGER_PERIOD);
        }
    }

    pub fn record_timely_certificate(&mut self) {
        self.timeout_count = 0;
    }
}
