//! The wire messages about snapshots.

use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use surge_consensus::Bitmap;
use surge_core::ChainPoint;
use surge_crypto::{Hash32, codec};

pub use crate::requests::PartKey;

/// Determines all parts of a snapshot. Nothing but the restored state's hash proves it true.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct SnapshotDescriptor {
    #[n(0)]
    pub block: ChainPoint,
    /// The hash of each page of the index.
    #[n(1)]
    pub page_hashes: Vec<Hash32>,
}

impl SnapshotDescriptor {
    pub fn compute_id(&self) -> Hash32 {
        Hash32::digest_parts("surge/snapshot", &[&codec::encode(self)])
    }
}

/// A message about the state after a justified block. Wire version 5 has the same messages with
/// other parts, so nodes exchange them only under version 6.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub enum SnapshotMessage {
    /// Asks for an offer, preferably of this block. A node that has no snapshot does not answer.
    #[n(0)]
    Query(#[n(0)] ChainPoint),
    /// The sender's snapshot, and the parts of it that the sender holds. An empty bitmap stands for all
    /// parts, and states that the sender has computed their state hash.
    #[n(1)]
    Offer(#[n(0)] SnapshotDescriptor, #[n(1)] Bitmap),
    /// Requests a part. For a chunk, the bytes are the fingerprints of the sender's own outputs.
    #[n(2)]
    Request(
        #[n(0)] PartKey,
        #[cbor(n(1), with = "surge_crypto::codec::bytes")] Bytes,
    ),
    #[n(3)]
    Part(
        #[n(0)] PartKey,
        #[cbor(n(1), with = "surge_crypto::codec::bytes")] Bytes,
    ),
}
