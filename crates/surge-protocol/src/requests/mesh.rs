//! The peer table and the uplink that all peers share.
//!
//! A relay serves the pools that advertise it first, because a producer has no other source. Any
//! pool can advertise a node without stake, and so compete for that half of its uplink. Peers
//! without stake are served like pools in proportion to their uploads, and otherwise share a small
//! part of the uplink.
//!
//! A pool that uploads too little gets bundles at the priority of history. Bodies, manifests and
//! write sets are exempt, so every pool can follow the chain. Each new connection starts without a
//! deficit.

use std::{
    ops::{Index, IndexMut},
    time::Duration,
};

use rand::seq::SliceRandom;
use surge_consensus::Timestamp;
use surge_core::{PeerId, PeerInfo, Priority, TICK_INTERVAL, TokenBucket};

use super::{
    CONGESTED_QUEUE_DELAY, MAX_PENDING_REQUESTS, MIN_TIMEOUT, Peer, PeerIndex, PeerSet,
    SPECULATIVE_LINK_SHARE, create_allowance, peer::POOL_DOWNLOAD_RATIO, throttle::ReleaseThrottle,
};
use crate::{Effects, Message};

/// Share of the link for messages. Packet headers and ACKs take another 5%. Without the remaining
/// slack, links queue under overload and Δ exceeds its budget: see `journal/block-relay.md`.
const GOODPUT_PERCENT: u64 = 86;
/// Part of that slack is for pushed blocks and votes, which do not grow with the link. So its bytes
/// beyond this rate carry messages at a higher share.
const BASE_LINK_BYTES_PER_S: u64 = 1_250_000;
const FAST_GOODPUT_PERCENT: u64 = 92;
/// Share of the link at which the uplink's queue of messages drains.
const UPLINK_PERCENT: u64 = 95;
/// Likewise for all producers whose relay this node is. Two relays thus fill a producer's downlink.
const PRODUCER_LINK_SHARE: (u64, u64) = (2, 1);
/// Beyond this uplink queue, everything but bodies is refused. The limit halves for each weaker claim:
/// requests beyond the peer's share, history, and unearned requests of peers without stake.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(1_300);
/// Seconds of the link that a pool may download beyond what its uploads earn, before it is served last.
const MAX_DEFICIT_LINK_S: u64 = 2;
/// Unusable data costs a pool that this node paces this many times as much of its score. A larger factor
/// would replace it so often that new connections cost more than its pushes.
const PACED_WASTE_FACTOR: u64 = 4;

/// One request may be outstanding per this many bytes of a second of the link, so that replies of
/// 3 kB fill it at a round trip of 300 ms.
const LINK_BYTES_PER_REQUEST: u64 = 10_000;

/// A message that answers a request.
pub(crate) trait Reply: Into<Message> {
    /// Returns about the encoded size, which must be cheap even for a request that is then refused.
    fn estimate_size(&self) -> u64;

    /// Returns whether only a peer that is far behind asks for this.
    fn is_catch_up_data(&self) -> bool;

    fn is_bundle(&self) -> bool;
}

#[derive(Debug)]
pub(crate) struct Mesh {
    /// An entry outside `members` belongs to a peer that has left.
    peers: Vec<Peer>,
    members: PeerSet,
    link_bytes_per_s: u64,
    unearned_allowance: TokenBucket,
    pub throttle: ReleaseThrottle,
    producer_allowance: TokenBucket,
    /// Estimated bytes that wait for the uplink, above and at [`Priority::History`].
    uplink_queue_bytes: u64,
    history_queue_bytes: u64,
    /// The part of `uplink_queue_bytes` at [`Priority::Unreferenced`], which pushes overtake.
    unreferenced_queue_bytes: u64,
    slow_peers: Vec<PeerId>,
    /// Whether another pool could take the slot of one that stalls. If not, dropping it would only
    /// cut a path of blocks and votes.
    pub has_spare_pool: bool,
    pub timeout_count: u64,
    pub refusal_count: u64,
    pub wasted_bytes: u64,
}

impl Mesh {
    pub fn new(link_bytes_per_s: u64) -> Self {
        Self {
            peers: Vec::new(),
            members: PeerSet::default(),
            link_bytes_per_s,
            unearned_allowance: create_allowance(link_bytes_per_s, SPECULATIVE_LINK_SHARE),
            producer_allowance: create_allowance(link_bytes_per_s, PRODUCER_LINK_SHARE),
            throttle: ReleaseThrottle::default(),
            uplink_queue_bytes: 0,
            history_queue_bytes: 0,
            unreferenced_queue_bytes: 0,
            slow_peers: Vec::new(),
            has_spare_pool: true,
            timeout_count: 0,
            refusal_count: 0,
            wasted_bytes: 0,
        }
    }

    pub fn add_peer(&mut self, id: PeerId, info: &PeerInfo) {
        let Some(index) = (!self.members).iter().next() else {
            return;
        };
        let peer = Peer::new(
            id,
            info,
            self.link_bytes_per_s,
            self.get_max_request_count(),
        );
        match self.peers.get_mut(index) {
            Some(entry) => *entry = peer,
            None => self.peers.push(peer),
        }
        self.members.insert(index);
    }

    pub fn remove_peer(&mut self, index: PeerIndex) {
        self.members.remove(index);
    }

    pub fn members(&self) -> PeerSet {
        self.members
    }

    pub fn find_peer(&self, id: PeerId) -> Option<PeerIndex> {
        self.members.iter().find(|&index| self[index].id == id)
    }

    /// Returns the candidates in random order, without the unreliable ones unless all are.
    pub fn shuffle_push_targets(
        &self,
        effects: &mut Effects,
        candidates: PeerSet,
        is_reliable: fn(&Peer, Timestamp) -> bool,
    ) -> Vec<PeerIndex> {
        let reliable = candidates
            .iter()
            .filter(|&index| is_reliable(&self[index], effects.now));
        let mut targets = Vec::from_iter(reliable);
        if targets.is_empty() {
            targets.extend(candidates.iter());
        }
        targets.shuffle(&mut effects.rng);
        targets
    }

    pub fn count_goodput_bytes(&self, duration: Duration) -> u64 {
        let base_rate = self.link_bytes_per_s.min(BASE_LINK_BYTES_PER_S);
        let further_rate = self.link_bytes_per_s - base_rate;
        let rate = (base_rate * GOODPUT_PERCENT + further_rate * FAST_GOODPUT_PERCENT) / 100;
        rate * duration.as_millis() as u64 / 1_000
    }

    /// Returns how many requests may be outstanding at one peer.
    pub fn get_max_request_count(&self) -> usize {
        MAX_PENDING_REQUESTS.max((self.link_bytes_per_s / LINK_BYTES_PER_REQUEST) as usize)
    }

    pub fn get_transfer_time(&self, bytes: u64) -> Duration {
        Duration::from_micros(bytes * 1_000_000 / self.link_bytes_per_s.max(1))
    }

    pub fn get_uplink_queue_delay(&self) -> Duration {
        self.get_transfer_time(self.uplink_queue_bytes)
    }

    /// Like [`Self::get_uplink_queue_delay`], including history.
    fn get_total_queue_delay(&self) -> Duration {
        self.get_transfer_time(self.uplink_queue_bytes + self.history_queue_bytes)
    }

    /// Returns whether the node's own pushes wait long for the uplink.
    pub fn is_uplink_full(&self) -> bool {
        self.get_transfer_time(self.uplink_queue_bytes - self.unreferenced_queue_bytes)
            >= MAX_QUEUE_DELAY / 4
    }

    /// Updates the estimate of the uplink queue. The driver's figure alone would also count bytes
    /// that wait for a stalled peer, although they delay no other peer.
    pub fn drain_uplink_queue(&mut self, effects: &mut Effects) {
        // They overtake the data. If they were omitted, the error would grow while the uplink is busy.
        self.uplink_queue_bytes += std::mem::take(&mut effects.sent_control_bytes);
        let sent_bytes = effects.limits.base.count_link_bytes(TICK_INTERVAL) * UPLINK_PERCENT / 100;
        let total_bytes = (self.uplink_queue_bytes + self.history_queue_bytes)
            .saturating_sub(sent_bytes)
            .min(effects.uplink_queue_bytes);
        self.history_queue_bytes = self.history_queue_bytes.min(total_bytes);
        self.uplink_queue_bytes = total_bytes - self.history_queue_bytes;
        self.unreferenced_queue_bytes = self.unreferenced_queue_bytes.min(self.uplink_queue_bytes);
    }

    /// Forgets the queue delay of peers that have stopped reporting it, because they are idle.
    pub fn expire_queue_reports(&mut self, now: Timestamp) {
        for peer in &mut self.peers {
            if peer.queue_reported_at + MIN_TIMEOUT <= now {
                peer.queue_delay = Duration::ZERO;
            }
        }
    }

    pub fn send_control(
        &self,
        effects: &mut Effects,
        index: PeerIndex,
        message: impl Into<Message>,
    ) {
        effects.send(self[index].id, Priority::Control, message);
    }

    pub fn send_data(
        &mut self,
        effects: &mut Effects,
        index: PeerIndex,
        priority: Priority,
        message: impl Into<Message>,
    ) {
        let queue_bytes = match priority {
            Priority::History => &mut self.history_queue_bytes,
            _ => &mut self.uplink_queue_bytes,
        };
        let message = message.into();
        let size = minicbor::len(&message) as u64;
        *queue_bytes += size;
        if priority == Priority::Unreferenced {
            self.unreferenced_queue_bytes += size;
        }
        effects.send(self[index].id, priority, message);
    }

    /// Sends `message`, which the peer has asked for, unless the uplink is too busy.
    pub fn try_send_reply(
        &mut self,
        effects: &mut Effects,
        index: PeerIndex,
        priority: Priority,
        message: impl Reply,
    ) -> bool {
        let bytes = message.estimate_size();
        let transfer_time = self.get_transfer_time(bytes);
        // A write set is useless without its manifest and body, of which a full uplink would refuse most.
        let is_chain_data = message.is_catch_up_data()
            || !self[index].has_stake && !message.is_bundle() && priority != Priority::History;
        if is_chain_data && self.throttle.try_take_priority(effects.now, transfer_time) {
            // Peers without stake do not get their share of the uplink on top of that.
            if !self[index].has_stake {
                self.unearned_allowance.take(effects.now, bytes);
                self.unearned_allowance.limit_debt(bytes);
            }
            self.send_data(effects, index, Priority::Certified, message);
            return true;
        }
        let priority = match message.is_bundle()
            && priority != Priority::History
            && self[index].is_download_only_pool(MAX_DEFICIT_LINK_S * self.link_bytes_per_s)
        {
            // Such pools would fill the uplinks of all others, and can follow the chain by write sets.
            // A refusal lets an honest one ask another peer at once.
            true => {
                (self.get_total_queue_delay() <= CONGESTED_QUEUE_DELAY).then_some(Priority::History)
            }
            false => self.admit_request(effects.now, index, priority, bytes),
        };
        // A refusal counts too: a peer that gets less than the spare uplink would never start a throttle.
        if message.is_catch_up_data() {
            self.throttle.record_reply(effects.now, transfer_time);
        }
        self.refusal_count += u64::from(priority.is_none());
        if message.is_bundle() && priority.is_some_and(|priority| priority != Priority::History) {
            self[index].deficit_bytes += bytes;
        }
        priority
            .map(|priority| self.send_data(effects, index, priority, message))
            .is_some()
    }

    /// Records that the peer `id` has uploaded a bundle of `bytes`. Without stake, that earns it twice
    /// as many.
    pub fn credit_upload(&mut self, id: PeerId, bytes: u64) {
        if let Some(index) = self.find_peer(id) {
            let peer = &mut self.peers[index];
            peer.credit_bytes = (peer.credit_bytes + 2 * bytes).min(self.link_bytes_per_s);
            peer.deficit_bytes = (peer.deficit_bytes).saturating_sub(POOL_DOWNLOAD_RATIO * bytes);
        }
    }

    /// Charges `bytes` to the peer's share of the uplink, and returns the priority at which to send
    /// them, or `None` to refuse. The peer chooses `priority`, so it holds only within its share.
    fn admit_request(
        &mut self,
        now: Timestamp,
        index: PeerIndex,
        priority: Priority,
        bytes: u64,
    ) -> Option<Priority> {
        let queue_delay = self.get_uplink_queue_delay();
        let total_delay = self.get_total_queue_delay();
        let peer = &mut self.peers[index];
        if priority == Priority::History
            || !peer.has_stake
                && peer.credit_bytes == 0
                && !self.unearned_allowance.try_take(now, bytes)
        {
            // Peers without stake cannot fill the queue that those with stake may use.
            let max_delay = MAX_QUEUE_DELAY / if peer.has_stake { 4 } else { 8 };
            return (total_delay < max_delay).then_some(Priority::History);
        }
        // The other peers of a relay have a dozen sources each, and would get equal turns.
        if peer.is_own_producer
            && priority != Priority::Block
            && self.producer_allowance.try_take(now, bytes)
        {
            return Some(priority.min(Priority::Certified));
        }
        peer.credit_bytes = peer.credit_bytes.saturating_sub(bytes);
        let is_within_share = peer.get_service_allowance(priority).try_take(now, bytes);
        if is_within_share && (priority == Priority::Block || queue_delay < MAX_QUEUE_DELAY) {
            return Some(priority);
        }
        (queue_delay < MAX_QUEUE_DELAY / 2).then(|| priority.max(Priority::Unreferenced))
    }

    pub(super) fn record_timeout(&mut self, now: Timestamp, index: PeerIndex, timeout: Duration) {
        let peer = &mut self.peers[index];
        if peer.is_own_producer {
            // Its pool would be cut off, and no other peer could take its role.
            peer.score.start_stall_penalty(now);
        } else if let Some(bytes) = peer.score.record_timeout(now, timeout)
            && (self.has_spare_pool || !peer.has_stake)
        {
            self.record_overhead(now, index, bytes);
        }
    }

    /// Accounts for received data that this node already had or cannot use.
    pub fn record_waste(&mut self, now: Timestamp, index: PeerIndex, bytes: u64) {
        self.wasted_bytes += bytes;
        let factor = match self[index].is_pacing_announced {
            true => PACED_WASTE_FACTOR,
            false => 1,
        };
        self.record_overhead(now, index, factor * bytes);
    }

    /// Accounts for received bytes that are not useful data. A peer that sends too many is replaced.
    pub fn record_overhead(&mut self, now: Timestamp, index: PeerIndex, bytes: u64) {
        if self[index].score.record_overhead(now, bytes) {
            self.report_slow_peer(index);
        }
    }

    pub fn poll_slow_peer(&mut self) -> Option<PeerId> {
        self.slow_peers.pop()
    }

    fn report_slow_peer(&mut self, index: PeerIndex) {
        if !std::mem::replace(&mut self[index].is_reported, true) {
            self.slow_peers.push(self[index].id);
        }
    }
}

impl Index<PeerIndex> for Mesh {
    type Output = Peer;

    fn index(&self, index: PeerIndex) -> &Peer {
        &self.peers[index]
    }
}

impl IndexMut<PeerIndex> for Mesh {
    fn index_mut(&mut self, index: PeerIndex) -> &mut Peer {
        &mut self.peers[index]
    }
}
