//! Finds the peers that hold an EB's bundles when no offer names them.
//!
//! Each peer is first asked for one bundle, and gets further requests once it has delivered. An EB
//! whose data nobody has therefore costs one small request per peer and retry.
//!
//! For each item, the peers that have not failed it come first. The nearest peers would otherwise
//! take every retry, and after a partition those are the ones that lack the same data.

use std::{collections::BTreeMap, time::Duration};

use surge_consensus::Timestamp;
use surge_core::Priority;

use crate::requests::{PeerIndex, PeerSet, Request, RequestKey};

#[derive(Debug, Default)]
pub(super) struct Sources {
    /// Peers whose last request succeeded.
    confirmed: PeerSet,
    /// Peers with an unanswered probe or a failed request since the last retry.
    excluded: PeerSet,
    retry_at: Timestamp,
    /// The peers that have failed each item. A set is removed once it has every peer.
    failures: BTreeMap<RequestKey, PeerSet>,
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

    pub fn get_failed_peers(&self, key: RequestKey) -> PeerSet {
        self.failures.get(&key).copied().unwrap_or_default()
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

    pub fn record_success(&mut self, request: Request) {
        self.confirmed.insert(request.peer);
        self.excluded.remove(request.peer);
        self.failures.remove(&request.key);
    }

    /// Returns whether every one of `members` has now failed the item.
    pub fn record_failure(&mut self, request: Request, members: PeerSet) -> bool {
        self.excluded.insert(request.peer);
        self.confirmed.remove(request.peer);
        let failed_peers = self.failures.entry(request.key).or_default();
        failed_peers.insert(request.peer);
        (members & !*failed_peers).is_empty() && self.failures.remove(&request.key).is_some()
    }
}
