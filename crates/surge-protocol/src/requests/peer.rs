//! The state of each peer: its request windows, its score and its shares of the uplink.

use std::time::Duration;

use surge_consensus::{MAX_BUNDLE_BYTES, Timestamp};
use surge_core::{PeerId, PeerInfo, Priority, TokenBucket};
use surge_crypto::ed25519;
use surge_ledger::WriteSetForm;

use super::{BundleOffer, MAX_PENDING_REQUESTS, ShortId, score::PeerScore};

/// Share of the link, and its burst in seconds, for each service allowance of a peer.
const SERVICE_LINK_SHARE: (u64, u64) = (8, 2);
/// One write set segment, snapshot part or snapshot offer is computed for a peer per this many
/// bytes of the link. That is about the size of a segment or a part, so one peer can fill the link.
const LINK_BYTES_PER_SEGMENT: u64 = 10_000;

/// A pool may download this multiple of the bundle bytes that it uploads before it is served last.
/// Flows between honest peers are uneven, because each node asks its nearest peers first.
pub(super) const POOL_DOWNLOAD_RATIO: u64 = 8;

/// The requests that a peer has not answered.
#[derive(Debug)]
pub(crate) struct Window {
    pub bytes: u64,
    pub request_count: usize,
    /// The limit of `request_count` while no request fails.
    capacity: usize,
    /// How far the limit is below `capacity`.
    reduction: usize,
}

impl Window {
    fn new(capacity: usize) -> Self {
        Self {
            bytes: 0,
            request_count: 0,
            capacity,
            reduction: 0,
        }
    }

    pub fn get_max_request_count(&self) -> usize {
        self.capacity - self.reduction
    }

    pub fn increase_limit(&mut self) {
        self.reduction = self.reduction.saturating_sub(1);
    }

    pub fn decrease_limit(&mut self) {
        self.reduction += (self.get_max_request_count() + 2) / 4;
    }
}

/// Returns a bucket for the link's rate divided by `divisor`, with a burst of `burst_s` seconds.
pub(crate) fn create_allowance(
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
pub(crate) struct Peer {
    pub id: PeerId,
    pub identity: ed25519::PublicKey,
    pub is_outbound: bool,
    pub has_stake: bool,
    /// Whether this node is a relay of the peer.
    pub is_own_producer: bool,
    pub score: PeerScore,
    /// Uplink bytes that the peer has earned by uploading.
    pub credit_bytes: u64,
    /// Bundle bytes that the peer has downloaded beyond [`POOL_DOWNLOAD_RATIO`] times its uploads.
    pub deficit_bytes: u64,
    pub round_trip_time: Duration,
    /// The uplink queue that the peer reported last.
    pub queue_delay: Duration,
    pub queue_reported_at: Timestamp,
    /// Whether the peer has reported that it catches up, and whether this node has reported that to it.
    pub is_catching_up: bool,
    pub is_catch_up_announced: bool,
    /// Whether the peer has reported that it paces this node as an origin, and the reverse.
    pub is_pacing: bool,
    pub is_pacing_announced: bool,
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
    pub clock_sent_at: Timestamp,
    pub segment_allowance: TokenBucket,
    /// The form in which the peer is asked for write sets.
    pub write_set_form: WriteSetForm,
    /// Whether the peer has been reported for replacement.
    pub is_reported: bool,
    /// The peer's share of the uplink for bodies, for EB data and for everything else.
    service_allowances: [TokenBucket; 3],
}

impl Peer {
    pub fn new(
        id: PeerId,
        info: &PeerInfo,
        link_bytes_per_s: u64,
        max_request_count: usize,
    ) -> Self {
        let segments_per_s = link_bytes_per_s.div_ceil(LINK_BYTES_PER_SEGMENT);
        Self {
            id,
            identity: info.identity,
            is_outbound: info.is_outbound,
            round_trip_time: info.round_trip_time,
            queue_delay: Duration::ZERO,
            queue_reported_at: Timestamp::default(),
            is_catching_up: false,
            is_catch_up_announced: false,
            is_pacing: false,
            is_pacing_announced: false,
            has_stake: false,
            is_own_producer: false,
            score: PeerScore::new(link_bytes_per_s),
            credit_bytes: 0,
            deficit_bytes: 0,
            windows: std::array::from_fn(|_| Window::new(max_request_count)),
            relay_score: 0,
            subscribed_stripes: 0,
            served_stripes: 0,
            pending_read_count: 0,
            salt: None,
            unsent_offers: Vec::new(),
            unsent_requests: Vec::new(),
            inventory_sent_at: Timestamp::default(),
            clock_sent_at: Timestamp::default(),
            segment_allowance: TokenBucket::new(segments_per_s, segments_per_s),
            write_set_form: WriteSetForm::Compact,
            is_reported: false,
            service_allowances: std::array::from_fn(|_| {
                create_allowance(link_bytes_per_s, SERVICE_LINK_SHARE)
            }),
        }
    }

    /// Returns whether the peer has stake or has delivered, and has not just failed a request.
    pub fn is_reliable(&self, now: Timestamp) -> bool {
        (self.has_stake || self.score.has_delivered) && !self.score.has_stall_penalty(now)
    }

    /// Like [`Self::is_reliable`], but stake does not suffice. If any other peer's reply is late, a
    /// second peer is asked at once.
    pub fn is_proven(&self, now: Timestamp) -> bool {
        self.score.has_delivered && !self.score.has_stall_penalty(now)
    }

    /// Like [`Self::is_reliable`], but a busy peer that is only late with bundles still relays chunks.
    pub fn relays_chunks(&self, now: Timestamp) -> bool {
        self.score.has_delivered || self.is_reliable(now)
    }

    /// Returns whether the peer is a pool that gives nothing back: it has uploaded nothing since it
    /// connected or last stalled, or its deficit has reached `max_deficit_bytes`. A producer has
    /// nothing to upload to its own relay.
    pub fn is_download_only_pool(&self, max_deficit_bytes: u64) -> bool {
        let has_uploaded = self.score.has_delivered || self.credit_bytes > 0;
        self.has_stake
            && !self.is_own_producer
            && (!has_uploaded || self.deficit_bytes >= max_deficit_bytes)
    }

    /// Counts a disk read for the peer, unless too many are pending.
    pub fn try_begin_read(&mut self) -> bool {
        let has_room = self.pending_read_count < MAX_PENDING_REQUESTS;
        self.pending_read_count += usize::from(has_room);
        has_room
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
