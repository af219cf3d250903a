//! The wire format of forwarding, delegation and claims.

use minicbor::{CborLen, Decode, Encode};
use surge_consensus::BlockHash;
use surge_core::WireVersion;
use surge_ledger::TransactionId;

use super::{BacklogKey, BacklogList, BacklogListId, ClaimKey, CpuReport, EncodedTransaction};

/// A message between the mempools of two peers.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub enum MempoolMessage {
    /// Asks a pool to admit transactions for a node without stake.
    #[n(0)]
    Forward(#[n(0)] Vec<EncodedTransaction>),
    /// The forwarded or delegated transactions that the pool did not admit.
    #[n(1)]
    Refuse(#[n(0)] Vec<TransactionId>),
    /// The sender has a path to the issuer of block `root`, with this round-trip time.
    #[n(2)]
    Route {
        #[n(0)]
        root: BlockHash,
        #[n(1)]
        delay_ms: u16,
    },
    /// The sender, or a node below it in the claim tree, is about to bundle these transactions.
    #[n(3)]
    Claim(#[n(0)] Vec<ClaimKey>),
    /// Another node claimed these transactions first.
    #[n(4)]
    Deny(#[n(0)] Vec<ClaimKey>),
    /// The waits that a peer of wire version 5 reports. They are ignored.
    #[n(5)]
    Waits,
    /// The sender's CPU shortage, until its next report.
    #[n(6)]
    Cpu(#[n(0)] CpuReport),
    /// Clients of some node have submitted children of these transactions, which that node lacks.
    #[n(7)]
    MissingParents(#[n(0)] Vec<BacklogKey>),
    #[n(16)]
    OfferBacklogLists(#[n(0)] Vec<BacklogListId>),
    #[n(17)]
    RequestBacklogLists(#[n(0)] Vec<BacklogListId>),
    /// The one reply to a request.
    #[n(18)]
    BacklogLists(#[n(0)] Vec<BacklogList>),
    /// The sender seals its next partial bundle after this time, and accepts `Delegate` until then.
    #[n(8)]
    Turn {
        #[n(0)]
        delay_ms: u16,
    },
    /// Asks a pool to seal, at its turn, transactions that the sender has released and claimed.
    #[n(9)]
    Delegate(#[n(0)] Vec<EncodedTransaction>),
}

impl surge_core::VersionedMessage for MempoolMessage {
    fn get_min_version(&self) -> WireVersion {
        match self {
            Self::Cpu(_)
            | Self::MissingParents(_)
            | Self::Turn { .. }
            | Self::Delegate(_)
            | Self::OfferBacklogLists(_)
            | Self::RequestBacklogLists(_)
            | Self::BacklogLists(_) => WireVersion::V6,
            _ => WireVersion::V5,
        }
    }
}
