//! What diffusion tracks about each peer: its request window, its reliability and its limits.

use std::time::Duration;

use derive_more::{BitAnd, BitAndAssign, BitOr, BitOrAssign, Not};
use surge_consensus::{MAX_BUNDLE_BYTES, Timestamp};
use surge_ledger::{ProtocolVersion, WriteSetForm};

use super::{BundleOffer, ShortId, scheduler::MAX_PENDING_REQUESTS};
use crate::{PeerId, PeerInfo, Priority, peers::MAX_PEERS, token_bucket::TokenBucket};

/// Time after a failed request for which a peer ranks last and gets one request at a time.
const SUSPICION_DURATION: Duration = Duration::from_secs(3);
/// A peer is replaced after this many timeouts in a burst, or one per [`TIMEOUT_COST_S`] for long.
const MAX_TIMEOUT_BURST: u64 = 3;
const TIMEOUT_COST_S: u64 = 15;
/// Shares of the link for each service allowance of a peer, and for its messages that are not useful
/// data, each with its burst in seconds.
const SERVICE_LINK_SHARE: (u64, u64) = (8, 2);
const OVERHEAD_LINK_SHARE: (u64, u64) = (25, 40);
/// One write set segment or snapshot part is computed for a peer per this many bytes of the link.
const LINK_BYTES_PER_SEGMENT: u64 = 31_000;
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

/// The requests that a peer has not answered.
#[derive(Debug, Default)]
pub(super) struct Window {
    pub bytes: u64,
    pub request_count: usize,
    /// How far the limit of `request_count` is below [`MAX_PENDING_REQUESTS`].
    reduction: usize,
}

impl Window {
    pub fn get_max_request_count(&self) -> usize {
        MAX_PENDING_REQUESTS - self.reduction
    }

    pub fn increase_limit(&mut self) {
        self.reduction = self.reduction.saturating_sub(1);
    }

    pub fn decrease_limit(&mut self) {
        self.reduction += (self.get_max_request_count() + 2) / 4;
    }
}

/// Returns a bucket for the link's rate divided by `divisor`, with a burst of `burst_s` seconds.
pub(super) fn create_allowance(
    link_bytes_per_s: u64,
    (divisor, burst_s): (u64, u64),
) -> TokenBucket {
    let bytes_per_s = link_bytes_per_s / divisor;
    TokenBucket::new(
        bytes_per_s,
        (bytes_per_s * burst_s).max(4 * MAX_BUNDLE_BYTES as u64),
    )
}

#[derive(Debug)]
pub(super) struct Peer {
    pub id: PeerId,
    pub protocol_version: ProtocolVersion,
    pub has_stake: bool,
    /// Whether the peer has answered a request since its last timeout.
    pub has_delivered: bool,
    /// Uplink bytes that the peer has earned by uploading. Only a peer without stake needs them.
    pub credit_bytes: u64,
    pub round_trip_time: Duration,
    /// The uplink queue that the peer reported last.
    pub queue_delay: Duration,
    pub queue_reported_at: Timestamp,
    /// For everything but chunks, and for chunks.
    pub windows: [Window; 2],
    /// A decaying count of the chunks of new bodies that the peer delivered first, less a penalty for
    /// each body of which it delivered none despite a subscription.
    pub relay_score: i32,
    /// The stripes that the peer pushes to this node, and those that this node pushes to it.
    pub subscribed_stripes: u16,
    pub served_stripes: u16,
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
        let segments_per_s = link_bytes_per_s.div_ceil(LINK_BYTES_PER_SEGMENT);
        Self {
            id,
            round_trip_time: info.round_trip_time,
            queue_delay: Duration::ZERO,
            queue_reported_at: Timestamp::default(),
            protocol_version: info.protocol_version,
            has_stake: false,
            has_delivered: false,
            credit_bytes: 0,
            windows: Default::default(),
            relay_score: 0,
            subscribed_stripes: 0,
            served_stripes: 0,
            pending_read_count: 0,
            salt: None,
            unsent_offers: Vec::new(),
            unsent_requests: Vec::new(),
            inventory_sent_at: Timestamp::default(),
            overhead_allowance: create_allowance(link_bytes_per_s, OVERHEAD_LINK_SHARE),
            segment_allowance: TokenBucket::new(segments_per_s, segments_per_s),
            query_allowance: TokenBucket::new(OFFERS_PER_S, OFFERS_PER_S),
            write_set_form: WriteSetForm::Compact,
            is_reported: false,
            suspected_until: Timestamp::default(),
            timed_out_at: Timestamp::default(),
            timeout_allowance: TokenBucket::new(1, MAX_TIMEOUT_BURST * TIMEOUT_COST_S),
            service_allowances: std::array::from_fn(|_| {
                create_allowance(link_bytes_per_s, SERVICE_LINK_SHARE)
            }),
        }
    }

    /// Returns whether the peer has stake or has delivered, and has not just failed a request.
    pub fn is_reliable(&self, now: Timestamp) -> bool {
        (self.has_stake || self.has_delivered) && self.suspected_until <= now
    }

    /// Like [`Self::is_reliable`], but a busy peer that is only late with bundles still relays chunks.
    pub fn relays_chunks(&self, now: Timestamp) -> bool {
        self.has_delivered || self.is_reliable(now)
    }

    pub fn mark_suspected(&mut self, now: Timestamp) {
        self.suspected_until = now + SUSPICION_DURATION;
    }

    /// Counts a disk read for the peer, unless too many are pending.
    pub fn try_begin_read(&mut self) -> bool {
        let has_room = self.pending_read_count < MAX_PENDING_REQUESTS;
        self.pending_read_count += usize::from(has_room);
        has_room
    }

    /// Records a request that timed out. Returns whether the peer should be replaced.
    pub fn record_timeout(&mut self, now: Timestamp, priority: Priority) -> bool {
        self.mark_suspected(now);
        self.has_delivered = false;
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
            Priority::Unreferenced | Priority::History => other,
        }
    }
}
