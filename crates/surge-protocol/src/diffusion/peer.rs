//! What diffusion tracks about each peer: its request window, its reliability and its limits.

use std::time::Duration;

use derive_more::{BitAnd, BitAndAssign, BitOr, BitOrAssign, Not};
use surge_consensus::Timestamp;
use surge_ledger::WriteSetForm;

use super::{BundleOffer, ShortId};
use crate::{PeerId, PeerInfo, Priority, peers::MAX_PEERS, token_bucket::TokenBucket};

/// Most bundle requests outstanding at one peer, and most of its requests that wait for the disk.
pub(super) const MAX_PENDING_REQUESTS: usize = 128;
/// A peer that reports a longer uplink queue gets one request at a time.
const CONGESTED_QUEUE_DELAY: Duration = Duration::from_millis(120);
/// Time after a failed request for which a peer ranks last and gets one request at a time.
const SUSPICION_DURATION: Duration = Duration::from_secs(3);
/// A peer is replaced after this many timeouts in a burst, or one per [`TIMEOUT_COST_S`] for long.
const MAX_TIMEOUT_BURST: u64 = 3;
const TIMEOUT_COST_S: u64 = 15;
/// Bytes that a peer may draw from each service allowance at once.
const SERVICE_BURST_BYTES: u64 = 400_000;
/// Bytes of offers, requests and useless data that a peer may send at once.
const OVERHEAD_BURST_BYTES: u64 = 2_000_000;

/// Write set segments and snapshot parts computed for a peer per second: over half a link, and a
/// tenth of a core.
const SEGMENTS_PER_S: u64 = 40;
/// Snapshot offers sent to a peer per second.
const OFFERS_PER_S: u64 = 3;

/// Index of a peer in the [`Mesh`](super::mesh::Mesh). It is reused after the peer leaves.
pub(super) type PeerIndex = usize;

/// A set of peer indexes.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BitAnd, BitAndAssign, BitOr, BitOrAssign, Not,
)]
pub(super) struct PeerSet(u64);

const _: () = assert!(MAX_PEERS <= u64::BITS as usize);

impl PeerSet {
    pub fn from_index(index: PeerIndex) -> Self {
        Self(1 << index)
    }

    pub fn insert(&mut self, index: PeerIndex) {
        self.0 |= 1 << index;
    }

    pub fn remove(&mut self, index: PeerIndex) {
        self.0 &= !(1 << index);
    }

    pub fn contains(self, index: PeerIndex) -> bool {
        self.0 >> index & 1 == 1
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn len(self) -> u32 {
        self.0.count_ones()
    }

    pub fn iter(mut self) -> impl Iterator<Item = PeerIndex> {
        std::iter::from_fn(move || {
            let index = (!self.is_empty()).then(|| self.0.trailing_zeros() as usize)?;
            self.remove(index);
            Some(index)
        })
    }
}

impl FromIterator<PeerIndex> for PeerSet {
    fn from_iter<I: IntoIterator<Item = PeerIndex>>(indexes: I) -> Self {
        Self(indexes.into_iter().fold(0, |bits, index| bits | 1 << index))
    }
}

#[derive(Debug)]
pub(super) struct Peer {
    pub id: PeerId,
    pub round_trip_time: Duration,
    /// The uplink queue that the peer reported last.
    pub queue_delay: Duration,
    pub queue_reported_at: Timestamp,
    /// Size and number of the bundles that the peer was asked for and has not sent.
    pub requested_bytes: u64,
    pub request_count: usize,
    /// Objects that are being read from disk for this peer.
    pub pending_read_count: usize,
    /// `None` until the peer subscribes.
    pub salt: Option<u64>,
    pub unsent_offers: Vec<BundleOffer>,
    pub unsent_requests: Vec<ShortId>,
    pub inventory_sent_at: Timestamp,
    pub overhead_allowance: TokenBucket,
    pub segment_allowance: TokenBucket,
    pub query_allowance: TokenBucket,
    /// The form in which the peer is asked for write sets.
    pub write_set_form: WriteSetForm,
    /// Whether the peer has been reported for replacement.
    pub is_reported: bool,
    suspected_until: Timestamp,
    timed_out_at: Timestamp,
    timeout_allowance: TokenBucket,
    /// The peer's share of the uplink for bodies, for EB data and for everything else.
    service_allowances: [TokenBucket; 3],
}

impl Peer {
    pub fn new(id: PeerId, info: &PeerInfo, link_bytes_per_s: u64) -> Self {
        Self {
            id,
            round_trip_time: info.round_trip_time,
            queue_delay: Duration::ZERO,
            queue_reported_at: Timestamp::default(),
            requested_bytes: 0,
            request_count: 0,
            pending_read_count: 0,
            salt: None,
            unsent_offers: Vec::new(),
            unsent_requests: Vec::new(),
            inventory_sent_at: Timestamp::default(),
            overhead_allowance: TokenBucket::new(link_bytes_per_s / 25, OVERHEAD_BURST_BYTES),
            segment_allowance: TokenBucket::new(SEGMENTS_PER_S, SEGMENTS_PER_S),
            query_allowance: TokenBucket::new(OFFERS_PER_S, OFFERS_PER_S),
            write_set_form: WriteSetForm::Compact,
            is_reported: false,
            suspected_until: Timestamp::default(),
            timed_out_at: Timestamp::default(),
            timeout_allowance: TokenBucket::new(1, MAX_TIMEOUT_BURST * TIMEOUT_COST_S),
            service_allowances: std::array::from_fn(|_| {
                TokenBucket::new(link_bytes_per_s / 8, SERVICE_BURST_BYTES)
            }),
        }
    }

    pub fn is_suspected(&self, now: Timestamp) -> bool {
        now < self.suspected_until
    }

    pub fn mark_suspected(&mut self, now: Timestamp) {
        self.suspected_until = now + SUSPICION_DURATION;
    }

    /// Returns whether the peer may be asked for another bundle.
    pub fn is_available(&self, now: Timestamp, window_bytes: u64) -> bool {
        if self.is_suspected(now) || self.queue_delay > CONGESTED_QUEUE_DELAY {
            return self.request_count == 0;
        }
        self.requested_bytes < window_bytes && self.request_count < MAX_PENDING_REQUESTS
    }

    /// Records a request that timed out. Returns whether the peer should be replaced.
    pub fn record_timeout(&mut self, now: Timestamp, priority: Priority) -> bool {
        self.mark_suspected(now);
        // One stall fails all outstanding requests, and a busy honest peer may starve history.
        if now < self.timed_out_at + Duration::from_secs(1) || priority == Priority::History {
            return false;
        }
        self.timed_out_at = now;
        !self.timeout_allowance.try_take(now, TIMEOUT_COST_S)
    }

    pub fn get_service_allowance(&mut self, priority: Priority) -> &mut TokenBucket {
        let [block, endorser_block, other] = &mut self.service_allowances;
        match priority {
            Priority::Control | Priority::Block | Priority::Vote => block,
            Priority::Committed | Priority::Certified | Priority::Uncertified => endorser_block,
            Priority::Loose | Priority::History => other,
        }
    }
}
