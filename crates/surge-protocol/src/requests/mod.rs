//! Spends the downlink: one table of outstanding requests, one rate limit and one hedging rule.
//!
//! A caller lists what it lacks, most urgent first. For each item, it asks
//! [`RequestScheduler::select_peer`], records the request and sends the message.
//!
//! Timeouts, hedging and retries all follow one adaptive timeout. It grows when most peers are late,
//! because this node or the whole network is then slow, and further requests would only add load.

mod downlink_queue;
mod keys;
mod mesh;
mod peer;
mod peer_set;
mod score;
mod throttle;

use std::{collections::BTreeMap, time::Duration};

use itertools::Itertools;
use surge_consensus::{EbReference, MAX_BUNDLE_BYTES, Timestamp};

pub use self::downlink_queue::ClockReading;
pub use self::keys::{BundleOffer, OriginHint, PartKey, SegmentKey, ShortId};
pub(crate) use self::{
    downlink_queue::{DownlinkQueue, read_clock},
    keys::{RequestKey, read_prefix},
    mesh::{Mesh, Reply},
    peer::{Peer, create_allowance},
    peer_set::{PeerIndex, PeerSet},
};
use surge_core::{Priority, TICK_INTERVAL, TokenBucket};

/// Requests for this much link time may be sent at once. It bounds the queue in front of the
/// downlink, which has no priorities and therefore delays blocks.
const REQUEST_BURST: Duration = Duration::from_millis(50);
/// While the measured queue in front of the downlink is longer, requests get only this fraction of the link.
/// A false measurement thus stops no download.
const MAX_DOWNLINK_QUEUE_DELAY: Duration = Duration::from_millis(125);
const GUARANTEED_LINK_DIVISOR: u64 = 4;
/// Requests for this much link time may be outstanding at one peer, or at all peers if that is more.
const PEER_WINDOW: Duration = Duration::from_millis(55);
pub(crate) const TOTAL_WINDOW: Duration = Duration::from_millis(600);
/// Most requests in one message, and most of a peer's requests that wait for the disk. As many may
/// be outstanding at one peer, or more on a link above 10 Mb/s.
pub(crate) const MAX_PENDING_REQUESTS: usize = 128;
/// A peer that reports a longer uplink queue has its window divided by the number of peers.
const CONGESTED_QUEUE_DELAY: Duration = Duration::from_millis(120);
/// Time past its expected arrival after which a request fails, without and with the longest backoff.
pub(crate) const MIN_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TIMEOUT: Duration = Duration::from_secs(8);
/// Least silence of an idle peer after which a second one is asked for the data of an EB.
const MIN_SILENCE: Duration = Duration::from_millis(200);
/// Share of the link, and its burst in seconds, for transfers that may be useless: replies to peers with
/// neither stake nor credit, and repeated pushes. The burst covers what one dead peer is sent before
/// the first loss is noticed.
pub(crate) const SPECULATIVE_LINK_SHARE: (u64, u64) = (20, 4);
/// IP, UDP and QUIC bytes around a small message, which usually has a packet to itself.
pub(crate) const PACKET_OVERHEAD_BYTES: u64 = 60;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Request {
    pub key: RequestKey,
    pub peer: PeerIndex,
    /// The expected size of the reply.
    pub bytes: u64,
    pub priority: Priority,
    /// The EB for which the item is requested.
    pub eb: Option<EbReference>,
}

impl Request {
    pub fn new(
        key: RequestKey,
        peer: PeerIndex,
        bytes: u64,
        priority: Priority,
        eb: Option<EbReference>,
    ) -> Self {
        Self {
            key,
            peer,
            bytes,
            priority,
            eb,
        }
    }
}

#[derive(Debug)]
pub(crate) struct RequestScheduler {
    pub mesh: Mesh,
    /// Paces requests to the rate of the downlink.
    pub downlink: TokenBucket,
    pub downlink_queue: DownlinkQueue,
    guaranteed_allowance: TokenBucket,
    /// Each outstanding request with the expected arrival of its reply.
    requests: BTreeMap<(RequestKey, PeerIndex), (Request, Timestamp)>,
    failed_requests: Vec<Request>,
    timeout: Duration,
    /// The last result of [`Self::estimate_common_lateness`].
    common_lateness: Duration,
    /// When each peer last delivered an item.
    delivery_times: BTreeMap<PeerIndex, Timestamp>,
    ticked_at: Option<Timestamp>,
    pub history_bytes: u64,
}

impl RequestScheduler {
    pub fn new(link_bytes_per_s: u64) -> Self {
        let mesh = Mesh::new(link_bytes_per_s);
        Self {
            downlink: TokenBucket::new(
                mesh.count_goodput_bytes(Duration::from_secs(1)),
                mesh.count_goodput_bytes(REQUEST_BURST),
            ),
            mesh,
            downlink_queue: DownlinkQueue::default(),
            guaranteed_allowance: TokenBucket::new(
                link_bytes_per_s / GUARANTEED_LINK_DIVISOR,
                link_bytes_per_s / 100,
            ),
            requests: BTreeMap::new(),
            failed_requests: Vec::new(),
            timeout: MIN_TIMEOUT,
            common_lateness: Duration::ZERO,
            delivery_times: BTreeMap::new(),
            ticked_at: None,
            history_bytes: 0,
        }
    }

    /// The time past its expected arrival after which a request fails.
    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    /// Postpones the expected replies by the time for which this node has not run, and slows requests
    /// while the downlink has a queue.
    pub fn handle_tick(&mut self, now: Timestamp) {
        let previous_time = self.ticked_at.replace(now).unwrap_or(now);
        let delay = now.duration_since(previous_time + 2 * TICK_INTERVAL);
        if !delay.is_zero() {
            for (_, expected_at) in self.requests.values_mut() {
                *expected_at = (*expected_at + delay).min(now.max(*expected_at));
            }
        }
        self.guaranteed_allowance
            .limit_debt(MAX_BUNDLE_BYTES as u64 + self.downlink.capacity());
        if self.estimate_queue_delay(now) > MAX_DOWNLINK_QUEUE_DELAY
            && !self.guaranteed_allowance.has_tokens(now)
        {
            self.downlink.discard_tokens(now);
        }
    }

    /// Returns the queue in front of the downlink beyond one bundle, by the pools that this node has dialed.
    /// Inbound peers do not count, because many small pools can take those slots.
    pub fn estimate_queue_delay(&self, now: Timestamp) -> Duration {
        let mesh = &self.mesh;
        let pools =
            (mesh.members().iter()).filter(|&peer| mesh[peer].has_stake && mesh[peer].is_outbound);
        (self.downlink_queue.estimate_delay(now, pools))
            .saturating_sub(mesh.get_transfer_time(MAX_BUNDLE_BYTES as u64))
    }

    /// Returns whether the downlink, and the window of some peer, have room for a request.
    pub fn has_capacity(&mut self, now: Timestamp) -> bool {
        self.downlink.has_tokens(now)
            && (self.mesh.members().iter()).any(|peer| self.has_window(now, peer, false))
    }

    /// Returns the one of `candidates` that has room in its window and is expected to deliver first.
    pub fn find_fastest_peer(
        &self,
        now: Timestamp,
        candidates: PeerSet,
        is_chunk: bool,
    ) -> Option<PeerIndex> {
        let candidates = (candidates & self.mesh.members()).iter();
        let available = candidates.filter(|&peer| self.has_window(now, peer, is_chunk));
        available.min_by_key(|&index| {
            let peer = &self.mesh[index];
            let queue_delay = if is_chunk {
                Duration::ZERO
            } else {
                peer.queue_delay
            };
            (
                !peer.is_reliable(now),
                self.estimate_delay(index, is_chunk) + queue_delay,
            )
        })
    }

    /// Returns the one of `holders` to ask for `key`. While requests for it are outstanding, there is
    /// one only if they are all late, or went to peers that are much slower or less reliable.
    pub fn select_peer(
        &self,
        now: Timestamp,
        key: RequestKey,
        priority: Priority,
        holders: PeerSet,
    ) -> Option<PeerIndex> {
        if holders.is_empty() {
            return None;
        }
        let mut outstanding = self.requests.range((key, 0)..(key, PeerIndex::MAX));
        let asked: PeerSet = outstanding.clone().map(|(&(_, peer), _)| peer).collect();
        let best = self.find_fastest_peer(now, holders & !asked, key.is_chunk())?;
        let hedge_delay = self.get_hedge_delay(priority);
        let best_time = now + self.estimate_delay(best, key.is_chunk());
        let is_superseded =
            |(&(_, peer), &(_, expected_at)): (&(_, PeerIndex), &(_, Timestamp))| {
                expected_at + hedge_delay <= now
                    || self.is_withheld(now, priority, peer, expected_at)
                    || self.mesh[best].is_reliable(now)
                        && (!self.mesh[peer].is_proven(now) && expected_at <= now
                            || best_time + 2 * hedge_delay <= expected_at)
            };
        outstanding.all(is_superseded).then_some(best)
    }

    /// Like [`Self::select_peer`], from the first of `preferences` that has a peer to ask.
    pub fn select_preferred_peer(
        &self,
        now: Timestamp,
        key: RequestKey,
        priority: Priority,
        preferences: impl IntoIterator<Item = PeerSet>,
    ) -> Option<PeerIndex> {
        (preferences.into_iter().dedup())
            .find_map(|peers| self.select_peer(now, key, priority, peers))
    }

    /// Returns whether a reply for `key` is expected within the hedging delay of `priority`.
    pub fn is_imminent(&self, now: Timestamp, key: RequestKey, priority: Priority) -> bool {
        let delay = self.get_hedge_delay(priority);
        (self.requests.range((key, 0)..(key, PeerIndex::MAX))).any(
            |(&(_, peer), &(_, expected_at))| {
                (now - delay..now + 2 * delay).contains(&expected_at)
                    && !self.is_withheld(now, priority, peer, expected_at)
            },
        )
    }

    pub fn insert_request(&mut self, now: Timestamp, request: Request) {
        let Request {
            key, peer, bytes, ..
        } = request;
        self.downlink.take(now, bytes);
        self.guaranteed_allowance.take(now, bytes);
        let window = &mut self.mesh[peer].windows[usize::from(key.is_chunk())];
        window.bytes += bytes;
        window.request_count += 1;
        let expected_at = now + self.estimate_delay(peer, key.is_chunk());
        self.requests.insert((key, peer), (request, expected_at));
    }

    pub fn is_requested(&self, key: RequestKey) -> bool {
        self.requests
            .range((key, 0)..(key, PeerIndex::MAX))
            .next()
            .is_some()
    }

    pub fn get_request(&self, key: RequestKey, peer: PeerIndex) -> Option<Request> {
        self.requests.get(&(key, peer)).map(|&(request, _)| request)
    }

    /// Charges a reply of `size` bytes to the downlink, and ends its request if there is one.
    pub fn finish_request(
        &mut self,
        now: Timestamp,
        key: RequestKey,
        peer: PeerIndex,
        size: u64,
    ) -> Option<Request> {
        self.downlink.take(now, size);
        self.delivery_times.insert(peer, now);
        self.downlink_queue.record_data(now);
        let (request, expected_at) = self.remove_request(key, peer)?;
        let score = &mut self.mesh[peer].score;
        score.has_delivered = true;
        score.record_lateness(now.duration_since(expected_at));
        self.mesh[peer].windows[usize::from(key.is_chunk())].increase_limit();
        if request.priority == Priority::History {
            self.history_bytes += size;
        }
        Some(request)
    }

    /// Accounts for a reply of `size` bytes that the node cannot use.
    pub fn discard_reply(&mut self, now: Timestamp, key: RequestKey, peer: PeerIndex, size: u64) {
        self.fail_requests(peer, |other| other == key);
        self.downlink.take(now, size);
        self.mesh
            .record_waste(now, peer, size + PACKET_OVERHEAD_BYTES);
    }

    /// Ends the requests to `peer` whose keys satisfy `predicate`, so that another peer is asked.
    pub fn fail_requests(&mut self, peer: PeerIndex, predicate: impl Fn(RequestKey) -> bool) {
        self.fail_matching(|request, _| request.peer == peer && predicate(request.key));
    }

    /// Fails the requests that have timed out, and adapts the timeout.
    pub fn expire_requests(&mut self, now: Timestamp) {
        let timeout = self.timeout;
        let expired = self.fail_matching(|_, expected_at| expected_at + timeout <= now);
        self.mesh.timeout_count += expired.len() as u64;
        // A busy honest peer may starve history.
        let stalled = expired
            .iter()
            .filter(|request| request.priority != Priority::History);
        let stalled_peers: PeerSet = stalled.map(|request| request.peer).collect();
        for index in self.mesh.members().iter() {
            let peer = &mut self.mesh[index];
            if stalled_peers.contains(index) {
                peer.score.lateness = timeout;
            } else if peer.windows.iter().all(|window| window.request_count == 0) {
                peer.score.record_lateness(Duration::ZERO);
            }
        }
        self.common_lateness = self.estimate_common_lateness();
        self.timeout = (2 * self.common_lateness).clamp(MIN_TIMEOUT, MAX_TIMEOUT);
        for index in stalled_peers.iter() {
            self.mesh.record_timeout(now, index, self.timeout);
        }
    }

    /// Returns a request that has failed. Its owner must stop counting the peer as a holder.
    pub fn poll_failed_request(&mut self) -> Option<Request> {
        self.failed_requests.pop()
    }

    /// Returns the lateness that a majority of the peers with stake, and at least two, have reached.
    fn estimate_common_lateness(&self) -> Duration {
        let peers = self.mesh.members().iter().map(|index| &self.mesh[index]);
        let mut samples = Vec::from_iter(
            peers
                .filter(|peer| peer.has_stake)
                .map(|peer| peer.score.lateness),
        );
        samples.sort_unstable_by(|first, second| second.cmp(first));
        samples
            .get((samples.len() / 2).max(1))
            .copied()
            .unwrap_or_default()
    }

    /// Returns whether `peer` is late with data of an EB although it neither reports a queue nor
    /// delivers anything else. One such bundle delays the votes on its EB and on all descendants.
    /// On busy links, a second request would only add a duplicate.
    fn is_withheld(
        &self,
        now: Timestamp,
        priority: Priority,
        peer: PeerIndex,
        expected_at: Timestamp,
    ) -> bool {
        let queue_delay = self.mesh[peer].queue_delay;
        let delivery_time = self.delivery_times.get(&peer).copied().unwrap_or_default();
        let silence = now.duration_since(expected_at.max(delivery_time));
        priority < Priority::Unreferenced
            && queue_delay <= CONGESTED_QUEUE_DELAY
            && silence >= MIN_SILENCE + 2 * (queue_delay + self.common_lateness)
    }

    /// Returns the time past its expected arrival after which a second peer is asked for an item.
    fn get_hedge_delay(&self, priority: Priority) -> Duration {
        match priority {
            Priority::Block => Duration::from_millis(60),
            Priority::Unreferenced | Priority::History => self.timeout,
            _ => self.timeout / 2,
        }
    }

    fn fail_matching(&mut self, predicate: impl Fn(&Request, Timestamp) -> bool) -> Vec<Request> {
        let matching = (self.requests.values())
            .filter(|(request, expected_at)| predicate(request, *expected_at));
        let requests = Vec::from_iter(matching.map(|&(request, _)| request));
        for request in &requests {
            self.remove_request(request.key, request.peer);
            // A busy peer stays a holder of these, and drops a node that floods it with retries.
            if matches!(request.key, RequestKey::Segment(_) | RequestKey::Part(_)) {
                self.mesh[request.peer].windows[0].decrease_limit();
            }
        }
        self.failed_requests.extend(&requests);
        requests
    }

    fn remove_request(&mut self, key: RequestKey, peer: PeerIndex) -> Option<(Request, Timestamp)> {
        let (request, expected_at) = self.requests.remove(&(key, peer))?;
        self.downlink.refund(request.bytes);
        let window = &mut self.mesh[peer].windows[usize::from(key.is_chunk())];
        window.bytes -= request.bytes;
        window.request_count -= 1;
        Some((request, expected_at))
    }

    fn has_window(&self, now: Timestamp, index: PeerIndex, is_chunk: bool) -> bool {
        let peer = &self.mesh[index];
        let window = &peer.windows[usize::from(is_chunk)];
        if !is_chunk && (!peer.is_reliable(now) || peer.score.is_stalled()) {
            return window.request_count == 0;
        }
        let mut duration = PEER_WINDOW.max(TOTAL_WINDOW / self.mesh.members().len().max(1));
        if !is_chunk && peer.queue_delay > CONGESTED_QUEUE_DELAY {
            duration /= self.mesh.members().len().max(1);
        }
        window.bytes < self.mesh.count_goodput_bytes(duration)
            && window.request_count < window.get_max_request_count()
    }

    /// Returns the time that a peer with an idle uplink needs for its outstanding requests.
    fn estimate_delay(&self, index: PeerIndex, is_chunk: bool) -> Duration {
        let peer = &self.mesh[index];
        peer.round_trip_time
            + self
                .mesh
                .get_transfer_time(peer.windows[usize::from(is_chunk)].bytes)
    }
}
