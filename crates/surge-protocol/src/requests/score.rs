//! One score per peer, which decides how much it is asked for and when it is replaced.
//!
//! The score pays for the peer's stalls, offers, requests and unrequested data. It bounds what a
//! connection can waste by 4% of the link, or by 1% for the data of a paced pool.

use std::time::Duration;

use surge_consensus::Timestamp;
use surge_core::TokenBucket;

use super::{MIN_TIMEOUT, create_allowance};

/// Time after a failed request for which a peer ranks last and gets one request at a time.
const STALL_PENALTY_DURATION: Duration = Duration::from_secs(3);
/// Share of the link, and its burst in seconds, for a peer's messages that are not useful data.
const OVERHEAD_LINK_SHARE: (u64, u64) = (25, 40);
/// This many stalls cost that whole burst.
const MAX_STALL_COUNT: u64 = 3;

#[derive(Debug)]
pub(crate) struct PeerScore {
    /// Pays for overhead, unusable data and stalls. A peer that overdraws it is replaced.
    allowance: TokenBucket,
    /// Whether the peer has answered a request since its last stall.
    pub has_delivered: bool,
    /// The smoothed time by which its replies miss their expected arrival.
    pub lateness: Duration,
    stall_penalty_end_time: Timestamp,
    stalled_at: Timestamp,
}

impl PeerScore {
    pub fn new(link_bytes_per_s: u64) -> Self {
        Self {
            allowance: create_allowance(link_bytes_per_s, OVERHEAD_LINK_SHARE),
            has_delivered: false,
            lateness: Duration::ZERO,
            stall_penalty_end_time: Timestamp::default(),
            stalled_at: Timestamp::default(),
        }
    }

    pub fn has_stall_penalty(&self, now: Timestamp) -> bool {
        now < self.stall_penalty_end_time
    }

    /// Returns whether a request has timed out, and the peer has answered none since.
    pub fn is_stalled(&self) -> bool {
        !self.has_delivered && self.stalled_at > Timestamp::default()
    }

    pub fn start_stall_penalty(&mut self, now: Timestamp) {
        self.stall_penalty_end_time = now + STALL_PENALTY_DURATION;
    }

    pub fn record_lateness(&mut self, lateness: Duration) {
        self.lateness = (7 * self.lateness + lateness) / 8;
    }

    /// Charges `bytes` of overhead. Returns whether the peer should be replaced.
    pub fn record_overhead(&mut self, now: Timestamp, bytes: u64) -> bool {
        !self.allowance.try_take(now, bytes)
    }

    /// Records a request that exceeded `timeout`. Returns the overhead bytes that it costs the peer.
    ///
    /// A timeout above [`MIN_TIMEOUT`] means that most peers are late, so that the cause is not this
    /// one. It is then charged only if it has delivered nothing since its previous stall.
    pub fn record_timeout(&mut self, now: Timestamp, timeout: Duration) -> Option<u64> {
        // One stall fails all outstanding requests.
        if now < self.stalled_at + timeout / 2 {
            return None;
        }
        self.stalled_at = now;
        if std::mem::take(&mut self.has_delivered) && timeout > MIN_TIMEOUT {
            return None;
        }
        self.start_stall_penalty(now);
        Some(self.allowance.capacity() / MAX_STALL_COUNT)
    }
}
