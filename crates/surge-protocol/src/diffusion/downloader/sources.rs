//! Finds the peers that hold an EB's bundles when no offer names them.
//!
//! Each peer is first asked for one bundle, and gets further requests once it has delivered. An EB
//! whose data nobody has therefore costs one small request per peer and retry.

use std::time::Duration;

use surge_consensus::Timestamp;

use crate::Priority;
use crate::requests::{PeerIndex, PeerSet};

#[derive(Debug, Default)]
pub(super) struct Sources {
    /// Peers whose last request succeeded.
    confirmed: PeerSet,
    /// Peers with an unanswered probe or a failed request since the last retry.
    excluded: PeerSet,
    retry_at: Timestamp,
}

impl Sources {
    /// Returns the peers that may be asked: those that have delivered, and others if `may_probe`.
    pub fn get_candidates(&self, may_probe: bool) -> PeerSet {
        if may_probe {
            !self.excluded
        } else {
            self.confirmed
        }
    }

    /// Lets peers that lacked a bundle be asked again: once per request `timeout` for an uncertified
    /// EB, whose data may not exist, and more often for others.
    pub fn retry_failed_peers(&mut self, now: Timestamp, priority: Priority, timeout: Duration) {
        if self.retry_at <= now {
            self.excluded = PeerSet::default();
            self.retry_at = now
                + match priority {
                    Priority::Uncertified => timeout,
                    _ => timeout / 4,
                };
        }
    }

    /// Records a request for a bundle that `peer` has not offered. Returns whether it is a probe.
    pub fn record_request(&mut self, peer: PeerIndex) -> bool {
        let is_probe = !self.confirmed.contains(peer);
        if is_probe {
            self.excluded.insert(peer);
        }
        is_probe
    }

    pub fn record_outcome(&mut self, peer: PeerIndex, is_success: bool) {
        let (joined, left) = if is_success {
            (&mut self.confirmed, &mut self.excluded)
        } else {
            (&mut self.excluded, &mut self.confirmed)
        };
        joined.insert(peer);
        left.remove(peer);
    }
}
