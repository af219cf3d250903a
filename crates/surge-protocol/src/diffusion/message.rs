//! The wire messages of diffusion.

use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use surge_consensus::{Bundle, BundleHash, EbHash, MAX_BUNDLE_BYTES};
use surge_crypto::{Hash32, ed25519};
use surge_ledger::{ProtocolVersion, WriteSetForm};

use super::SnapshotMessage;
use crate::{ObjectKey, Priority};

/// Granularity of the size in a [`BundleOffer`], chosen so that the largest bundle fits 7 bits.
const SIZE_UNIT_BYTES: u64 = (MAX_BUNDLE_BYTES as u64).div_ceil(128);

pub(super) fn read_prefix(bytes: &[u8; 32]) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| bytes[index]))
}

/// The first 40 bits of a bundle's hash. It is only a hint: a collision can delay a bundle until a
/// manifest names its full hash, and nothing more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, CborLen)]
#[cbor(transparent)]
pub struct ShortId(#[n(0)] pub u64);

impl From<BundleHash> for ShortId {
    fn from(hash: BundleHash) -> Self {
        Self(read_prefix(&hash.0.0) >> 24)
    }
}

/// Names one segment of an EB's write set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, CborLen)]
pub struct SegmentKey {
    #[n(0)]
    pub eb: EbHash,
    #[n(1)]
    pub index: u16,
}

/// Segments share the request table, and the refusal message, with bundles.
impl From<SegmentKey> for ShortId {
    fn from(key: SegmentKey) -> Self {
        Self(read_prefix(&key.eb.0.0) >> 24 ^ u64::from(key.index))
    }
}

/// A 16-bit hash of a bundle's origin. Each receiver chooses its own salt, so that a pool cannot
/// pick a node key that shares the bandwidth account of another pool across the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OriginHint(pub u16);

impl OriginHint {
    pub fn new(origin: &ed25519::PublicKey, salt: u64) -> Self {
        Self((read_prefix(&origin.0).wrapping_mul(salt | 1) >> 48) as u16)
    }
}

/// What a receiver needs to schedule a bundle: short id (40 bits), origin hint (16), size (7) and
/// urgency (1). A peer that misstates a field makes a different offer, so it cannot corrupt the
/// offers of honest peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode, CborLen)]
#[cbor(transparent)]
pub struct BundleOffer(#[n(0)] pub u64);

impl BundleOffer {
    /// Describes `bundle` to the peer that subscribed with `salt`.
    pub fn new(bundle: &Bundle, salt: u64) -> Self {
        let id = ShortId::from(bundle.hash()).0;
        let origin = u64::from(OriginHint::new(bundle.origin(), salt).0);
        let size = (u64::from(bundle.size()) / SIZE_UNIT_BYTES).min(127);
        Self(id << 24 | origin << 8 | size << 1 | u64::from(bundle.is_urgent()))
    }

    /// Returns the range of all offers with the short id `id`.
    pub fn get_range(id: ShortId) -> std::ops::RangeInclusive<Self> {
        Self(id.0 << 24)..=Self(id.0 << 24 | 0xff_ffff)
    }

    pub fn id(self) -> ShortId {
        ShortId(self.0 >> 24)
    }

    pub fn origin(self) -> OriginHint {
        OriginHint((self.0 >> 8) as u16)
    }

    /// The approximate size of the bundle in bytes.
    pub fn size(self) -> u64 {
        (self.0 >> 1 & 127) * SIZE_UNIT_BYTES + SIZE_UNIT_BYTES / 2
    }

    pub fn is_urgent(self) -> bool {
        self.0 & 1 == 1
    }
}

/// A message about bundles, bodies or manifests.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub enum DiffusionMessage {
    /// Asks for offers of the current and all later unreferenced bundles. Sent once per connection.
    #[n(0)]
    Subscribe {
        #[n(0)]
        salt: u64,
    },
    /// Coalesced offers and requests of unreferenced bundles.
    #[n(1)]
    Inventory {
        /// Time that the sender's uplink needs for the data that it has queued.
        #[n(0)]
        queue_delay_ms: u16,
        #[n(1)]
        offers: Vec<BundleOffer>,
        #[n(2)]
        requests: Vec<ShortId>,
    },
    /// Requests the bundles of an EB, whether or not the receiver offered them.
    #[n(2)]
    GetBundles {
        #[n(0)]
        priority: Priority,
        #[n(1)]
        hashes: Vec<BundleHash>,
    },
    /// Answers a request, or is pushed by the bundle's origin.
    #[n(3)]
    Bundle(#[cbor(n(0), with = "surge_consensus::compressed_bundle")] Bundle),
    /// The sender lacks the requested bundles or segments, or is too busy to send them.
    #[n(4)]
    BundlesUnavailable(#[n(0)] Vec<ShortId>),
    /// A message about the chunks of a body or a manifest.
    #[n(5)]
    Chunks(#[n(0)] ObjectKey, #[n(1)] ChunkMessage),
    /// Requests a segment of a certified EB's write set.
    #[n(6)]
    GetSegment {
        #[n(0)]
        key: SegmentKey,
        #[n(1)]
        form: WriteSetForm,
        #[n(2)]
        priority: Priority,
    },
    #[n(7)]
    Segment {
        #[n(0)]
        key: SegmentKey,
        #[n(1)]
        form: WriteSetForm,
        #[cbor(n(2), with = "surge_crypto::codec::bytes")]
        bytes: Bytes,
    },
    #[n(8)]
    Snapshot(#[n(0)] SnapshotMessage),
    /// Asks the receiver to push chunk `i` of every new body if bit `i % 16` is set. It replaces the
    /// previous mask.
    #[n(9)]
    SubscribeToStripes(#[n(0)] u16),
}

impl crate::VersionedMessage for DiffusionMessage {
    fn get_min_version(&self) -> ProtocolVersion {
        match self {
            Self::Bundle(bundle) => bundle.get_min_version(),
            Self::SubscribeToStripes(_) => ProtocolVersion::V2,
            _ => ProtocolVersion::V1,
        }
    }
}

/// A message about the chunks of one object.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub enum ChunkMessage {
    /// Asks for an offer. A node that has no chunk of the object does not answer.
    #[n(0)]
    Query,
    /// The chunk hashes of a manifest, which precede its first offer or pushed chunk.
    #[n(1)]
    Hashes(#[n(0)] Vec<Hash32>),
    /// Indexes of further chunks that the sender holds.
    #[n(2)]
    Offer(#[n(0)] Vec<u16>),
    #[n(3)]
    Request {
        #[n(0)]
        priority: Priority,
        #[n(1)]
        indexes: Vec<u16>,
    },
    #[n(4)]
    Data {
        #[n(0)]
        index: u16,
        /// Number of further hops over which the chunk is pushed without a request.
        #[n(1)]
        push_hop_count: u8,
        #[cbor(n(2), with = "surge_crypto::codec::bytes")]
        bytes: Bytes,
    },
    /// Withdraws all offers: the sender no longer caches the object, or is too busy to send it.
    #[n(5)]
    Unavailable,
}

impl DiffusionMessage {
    /// Returns whether the message carries an item that can be requested.
    pub fn is_data(&self) -> bool {
        matches!(
            self,
            Self::Bundle(_)
                | Self::Segment { .. }
                | Self::Snapshot(SnapshotMessage::Part(..))
                | Self::Chunks(_, ChunkMessage::Data { .. })
        )
    }

    /// Label under which metrics and reports count this message's bytes.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Bundle(_) => "bundle",
            Self::Subscribe { .. } | Self::Inventory { .. } => "bundle_inventory",
            Self::GetBundles { .. } | Self::BundlesUnavailable(_) => "bundle_request",
            Self::Chunks(ObjectKey::Body(_), ChunkMessage::Data { .. }) => "body",
            Self::Chunks(_, ChunkMessage::Data { .. }) => "manifest",
            Self::GetSegment { .. } | Self::Segment { .. } => "write_set",
            Self::Snapshot(_) => "snapshot",
            Self::Chunks(..) | Self::SubscribeToStripes(_) => "chunk_inventory",
        }
    }
}
