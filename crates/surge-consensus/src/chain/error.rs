//! Reasons for rejecting a ranking block.

use surge_crypto::Hash32;
use surge_ledger::{Epoch, Slot, TransactionError, WriteSetSegment};

use crate::{AnnouncementId, BlockHash, CertificateError, EbError, HeaderError, Height};

/// Why a block cannot be applied.
#[derive(Clone, Debug, thiserror::Error)]
pub enum BlockError {
    #[error("invalid header: {0}")]
    Header(#[from] HeaderError),
    #[error("parent_state_hash is {actual}; expected {expected}")]
    ParentStateHash { actual: Hash32, expected: Hash32 },
    #[error("the body does not match the header's size and chunk hashes")]
    BodyMismatch,
    #[error("{actual} endorser blocks were supplied for {expected} commits")]
    InputCount { actual: usize, expected: usize },
    #[error("chain rule cip164 does not permit transactions beside a certificate")]
    TransactionsWithCertificate,
    #[error("eb_tip is {actual:?}, but the last committed announcement is {committed:?}")]
    EbTip {
        actual: Option<AnnouncementId>,
        committed: Option<AnnouncementId>,
    },
    #[error("commit {index} is invalid: {error}")]
    Commit { index: usize, error: CommitError },
    #[error("transaction {index} of the body is invalid: {error}")]
    Transaction {
        index: usize,
        error: Box<TransactionError>,
    },
}

impl BlockError {
    /// Returns the write set segment that a peer must send again. The block may then be valid.
    pub fn get_mismatched_segment(&self) -> Option<&WriteSetSegment> {
        match self {
            Self::Commit {
                error: CommitError::EndorserBlock(error),
                ..
            } => error.get_mismatched_segment(),
            _ => None,
        }
    }

    /// Returns whether the caller supplied the wrong parent, body or endorser blocks. The block
    /// itself may then be valid, so its hash must not be recorded as invalid.
    pub fn is_input_mismatch(&self) -> bool {
        matches!(
            self,
            Self::Header(HeaderError::ParentHash { .. })
                | Self::BodyMismatch
                | Self::InputCount { .. }
                | Self::Commit {
                    error: CommitError::InputMismatch,
                    ..
                }
        )
    }
}

/// Why an endorser block cannot be committed at its position in a block.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CommitError {
    #[error("the announcement's parent is {actual:?}; expected {expected:?}")]
    Parent {
        actual: Option<AnnouncementId>,
        expected: Option<AnnouncementId>,
    },
    #[error(
        "the anchor's height and the index are {actual:?}; they must exceed {previous:?} of the previous commit"
    )]
    Position {
        actual: (Height, u16),
        previous: (Height, u16),
    },
    #[error("the block has more than {maximum} commits")]
    TooMany { maximum: u64 },
    #[error("anchor {0} is not a recent block of this chain")]
    UnknownAnchor(BlockHash),
    #[error("the announcement differs from the one in header {0}")]
    HeaderMismatch(BlockHash),
    #[error("the block's slot is {slot}; the commit window is slots {earliest} to {latest}")]
    OutsideWindow {
        slot: Slot,
        earliest: Slot,
        latest: Slot,
    },
    #[error("chain rule cip164 permits only the announcement in the parent's header")]
    NotDirectSuccessor,
    #[error(
        "chain rule cip164 does not permit a commit in epoch {epoch} of an announcement in epoch {anchor_epoch}"
    )]
    EpochBoundary { epoch: Epoch, anchor_epoch: Epoch },
    #[error("the block's endorser blocks reference {actual} bytes; the maximum is {maximum}")]
    TooLarge { actual: u64, maximum: u64 },
    #[error("invalid certificate: {0}")]
    Certificate(#[from] CertificateError),
    #[error("the supplied endorser block does not belong to the announcement")]
    InputMismatch,
    #[error("invalid endorser block: {0}")]
    EndorserBlock(#[from] EbError),
    #[error("the endorser block conflicts with the chain: {0}")]
    Conflict(Box<TransactionError>),
}
