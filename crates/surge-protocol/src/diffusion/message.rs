//! The wire messages of diffusion.

use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode, bytes::ByteVec};
use surge_consensus::{AbridgedBundle, Bitmap, Bundle, BundleHash};
use surge_core::{ObjectKey, Priority, WireVersion};
use surge_crypto::Hash32;
use surge_ledger::WriteSetForm;

use super::{BodyOutline, BundleOffer, OriginHint, SegmentKey, ShortId, SnapshotMessage};
use crate::requests::ClockReading;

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
        /// Set when that changes: whether the sender needs its downlink to catch up, or has a full one, and must not be
        /// pushed bundles. Earlier releases skip this field.
        #[n(3)]
        is_catching_up: Option<bool>,
    },
    /// Requests the bundles of an EB, whether or not the receiver offered them.
    #[n(2)]
    GetBundles {
        #[n(0)]
        priority: Priority,
        #[n(1)]
        hashes: Vec<BundleHash>,
    },
    /// Answers a request, or is pushed by the bundle's origin or under a subscription.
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
    #[n(10)]
    SubscribeToOrigins(#[n(0)] SubscriptionChange),
    /// Whether the sender paces the receiver as an origin. Sent when that changes.
    #[n(11)]
    Paced(#[n(0)] bool),
    /// Replaces [`Self::Bundle`] for a bundle with shared strings, unless it is requested as history.
    #[n(12)]
    AbridgedBundle(#[n(0)] AbridgedBundle),
    #[n(13)]
    GetStrings(#[n(0)] StringRequest),
    #[n(14)]
    Strings(#[n(0)] ShortId, #[n(1)] Vec<ByteVec>),
    /// Shares the packet of an inventory. Its delay shows the queue in front of the receiver's downlink.
    #[n(15)]
    SendTime(#[n(0)] ClockReading),
}

/// Asks the sender of an abridged bundle for some of its shared strings.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub struct StringRequest {
    #[n(0)]
    pub id: ShortId,
    #[n(1)]
    pub indexes: Bitmap,
    #[n(2)]
    pub priority: Priority,
    /// Present if a manifest names the bundle, which may then be read from disk.
    #[n(3)]
    pub hash: Option<BundleHash>,
}

impl StringRequest {
    pub fn create_reply(&self, bundle: &Bundle) -> DiffusionMessage {
        let strings = bundle.list_shared_strings();
        let requested = self
            .indexes
            .iter_ones()
            .map_while(|index| strings.get(index));
        DiffusionMessage::Strings(
            self.id,
            requested.map(|string| string.to_vec().into()).collect(),
        )
    }
}

/// Changes the origins whose new bundles the receiver pushes instead of offering them.
#[derive(Clone, Debug, Default, Encode, Decode, CborLen)]
pub struct SubscriptionChange {
    /// Applied before `added_origins`.
    #[n(0)]
    pub removed_origins: Vec<OriginHint>,
    #[n(1)]
    pub added_origins: Vec<OriginHint>,
    /// Bundles that must not be pushed, because the sender requests them elsewhere.
    #[n(2)]
    pub skipped_ids: Vec<ShortId>,
    /// Set when that changes: whether the receiver must offer all bundles, and keep the subscriptions.
    #[n(3)]
    pub is_paused: Option<bool>,
}

impl surge_core::VersionedMessage for DiffusionMessage {
    fn get_min_version(&self) -> WireVersion {
        match self {
            Self::Bundle(bundle)
                if bundle.is_coded()
                    || bundle.queue_report().is_some()
                    || bundle.has_plutus_v1_witness() =>
            {
                WireVersion::V6
            }
            Self::Snapshot(_) | Self::SubscribeToOrigins(_) | Self::Paced(_) => WireVersion::V6,
            Self::AbridgedBundle(_) | Self::GetStrings(_) | Self::Strings(..) => WireVersion::V6,
            Self::SendTime(_) => WireVersion::V6,
            Self::Chunks(_, ChunkMessage::Subscribe) => WireVersion::V6,
            _ => WireVersion::V5,
        }
    }
}

impl crate::requests::Reply for DiffusionMessage {
    fn is_catch_up_data(&self) -> bool {
        matches!(self, Self::Segment { .. } | Self::Snapshot(_))
    }

    fn is_bundle(&self) -> bool {
        matches!(self, Self::Bundle(_) | Self::AbridgedBundle(_))
    }

    fn estimate_size(&self) -> u64 {
        match self {
            // The encoded length of a bundle would compress it.
            Self::Bundle(bundle) if !bundle.is_packed() => bundle.size().into(),
            other => minicbor::len(other) as u64,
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
    /// Follows the header of a body. An offer of the chunks that the sender has restored follows it.
    #[n(6)]
    Outline(#[n(0)] Box<BodyOutline>),
    /// Asks the receiver to push each chunk of a small manifest as soon as it has it. It promises nothing.
    #[n(7)]
    Subscribe,
}

impl DiffusionMessage {
    /// Returns the smallest message that carries `bundle` to a peer with a recent dictionary.
    pub fn from_bundle(bundle: &Bundle) -> Self {
        (bundle.abridge()).map_or_else(|| Self::Bundle(bundle.clone()), Self::AbridgedBundle)
    }

    /// Returns whether the message carries an item that can be requested.
    pub fn is_data(&self) -> bool {
        matches!(
            self,
            Self::Bundle(_)
                | Self::AbridgedBundle(_)
                | Self::Strings(..)
                | Self::Segment { .. }
                | Self::Snapshot(SnapshotMessage::Part(..))
                | Self::Chunks(_, ChunkMessage::Data { .. })
        )
    }

    /// Label under which metrics and reports count this message's bytes.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Bundle(_) | Self::AbridgedBundle(_) => "bundle",
            Self::GetStrings(_) | Self::Strings(..) => "bundle_repair",
            Self::Subscribe { .. }
            | Self::Inventory { .. }
            | Self::SendTime(_)
            | Self::SubscribeToOrigins(_)
            | Self::Paced(_) => "bundle_inventory",
            Self::GetBundles { .. } | Self::BundlesUnavailable(_) => "bundle_request",
            Self::Chunks(ObjectKey::Body(_), ChunkMessage::Data { .. }) => "body",
            Self::Chunks(_, ChunkMessage::Data { .. }) => "manifest",
            Self::Chunks(_, ChunkMessage::Outline(_)) => "body_outline",
            Self::GetSegment { .. } | Self::Segment { .. } => "write_set",
            Self::Snapshot(_) => "snapshot",
            Self::Chunks(..) | Self::SubscribeToStripes(_) => "chunk_inventory",
        }
    }
}
