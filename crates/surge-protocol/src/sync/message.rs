//! The messages about the blocks and the epochs that a snapshot skips.

use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use surge_consensus::{BlockLink, BlockOutcome, CheckpointCertificate, Height};
use surge_core::{ChainPoint, VersionedMessage, WireVersion};
use surge_crypto::Hash32;

/// Most links in a reply. Even those of the largest headers fit a message.
pub const MAX_LINK_COUNT: Height = 48;
/// The size of each [`ProofPart`] but the last.
pub(super) const PROOF_PART_BYTES: usize = 48_000;

/// A peer message about the blocks that snapshot sync does not execute.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub enum SyncMessage {
    /// Only peers of wire version 5 send it. It is ignored.
    #[n(0)]
    GetOutcomes {
        #[n(0)]
        from_height: Height,
        #[n(1)]
        target: ChainPoint,
    },
    /// The reply to that. It is ignored too.
    #[n(1)]
    Outcomes {
        #[n(0)]
        target: ChainPoint,
        #[n(1)]
        outcomes: Vec<BlockOutcome>,
    },
    /// Asks for the links of `count` ancestors of `target`, from `max_height` downward.
    #[n(2)]
    GetLinks {
        #[n(0)]
        target: ChainPoint,
        #[n(1)]
        max_height: Height,
        #[n(2)]
        count: Height,
    },
    /// Empty if the sender lacks one of them or `target`, or is busy.
    #[n(3)]
    Links {
        #[n(0)]
        target: ChainPoint,
        #[n(1)]
        max_height: Height,
        #[n(2)]
        links: Vec<BlockLink>,
    },
    /// Asks for a part of the encoding of an [`EpochProof`](surge_consensus::EpochProof).
    #[n(4)]
    GetEpochProof {
        #[n(0)]
        snapshot_index: u64,
        #[n(1)]
        offset: usize,
    },
    /// Has no part if the sender lacks the proof, or is busy.
    #[n(5)]
    EpochProof {
        #[n(0)]
        snapshot_index: u64,
        #[n(1)]
        part: Option<ProofPart>,
    },
    /// Asks for the certificate that finalizes the block at this height. A node without one does not answer.
    #[n(6)]
    GetCertificate(#[n(0)] Height),
    #[n(7)]
    Certificate(#[n(0)] Box<CheckpointCertificate>),
}

/// Consecutive bytes of an encoded proof, which grows with the number of pools.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub struct ProofPart {
    /// The hash of all bytes.
    #[n(0)]
    pub hash: Hash32,
    #[n(1)]
    pub offset: usize,
    #[cbor(n(2), with = "surge_crypto::codec::bytes")]
    pub bytes: Bytes,
}

impl VersionedMessage for SyncMessage {
    fn get_min_version(&self) -> WireVersion {
        match self {
            Self::GetOutcomes { .. } | Self::Outcomes { .. } => WireVersion::V5,
            _ => WireVersion::V6,
        }
    }
}
