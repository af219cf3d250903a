//! The names by which items are offered, requested and refused.

use minicbor::{CborLen, Decode, Encode};
use surge_consensus::{Bundle, BundleHash, EbHash, HashPrefix, MAX_BUNDLE_BYTES};
use surge_core::ObjectKey;
use surge_crypto::{Hash32, ed25519};

/// Granularity of the size in a [`BundleOffer`], chosen so that the largest bundle fits 7 bits.
const SIZE_UNIT_BYTES: u64 = (MAX_BUNDLE_BYTES as u64).div_ceil(128);

pub(crate) fn read_prefix(bytes: &[u8; 32]) -> u64 {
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

impl From<HashPrefix> for ShortId {
    fn from(prefix: HashPrefix) -> Self {
        Self(u64::from_be_bytes(prefix) >> 24)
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, CborLen)]
#[cbor(transparent)]
pub struct OriginHint(#[n(0)] pub u16);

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

    /// Describes a normal bundle of `origin` that does not exist yet.
    pub fn from_origin(origin: OriginHint) -> Self {
        Self(u64::from(origin.0) << 8)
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

/// Names one part of a snapshot. The pages of the index come first, then the chunks of outputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode, CborLen)]
pub struct PartKey {
    #[n(0)]
    pub snapshot_id: Hash32,
    #[n(1)]
    pub index: u32,
}

/// Parts share the request table, and the refusal message, with bundles.
impl From<PartKey> for ShortId {
    fn from(key: PartKey) -> Self {
        Self(read_prefix(&key.snapshot_id.0) >> 24 ^ u64::from(key.index))
    }
}

/// Names a requested item. A bundle has one key, whether it is requested by short id or by hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum RequestKey {
    Bundle(ShortId),
    Chunk(ObjectKey, u16),
    Segment(SegmentKey),
    Part(PartKey),
}

impl RequestKey {
    /// Returns the id by which a refusal names the item.
    pub fn get_short_id(self) -> Option<ShortId> {
        match self {
            Self::Bundle(id) => Some(id),
            Self::Chunk(..) => None,
            Self::Segment(key) => Some(key.into()),
            Self::Part(key) => Some(key.into()),
        }
    }

    /// Chunks overtake other data on the peer's uplink, so they have a window of their own.
    pub(super) fn is_chunk(self) -> bool {
        matches!(self, Self::Chunk(..))
    }
}
