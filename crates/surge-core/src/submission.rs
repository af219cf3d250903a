//! The identity of a client's submission, and the reasons for its refusal.

use std::time::Duration;

use surge_ledger::{Slot, TransactionError};

use crate::{Problem, ReadError};

/// Pairs a submission with its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SubmissionId(pub u64);

/// Identifies the sender of a submission. Clients share the script workers fairly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientKey(pub u64);

/// Why a submission was refused. A refused transaction leaves no trace on the node.
#[derive(Clone, Debug, thiserror::Error)]
pub enum SubmitError {
    #[error(transparent)]
    Invalid(#[from] TransactionError),
    #[error("{0}")]
    Conflict(String),
    #[error("the mempool is full at this fee; retry after {} s or pay a higher fee", retry_after.as_secs())]
    Overloaded { retry_after: Duration },
    #[error("the node is catching up")]
    NotSynced,
    #[error("{0}, unless the transaction is in a block that this node has not fetched yet")]
    HistoryIncomplete(TransactionError),
    #[error("{0}, but this node has no recent evidence that a majority of stake shares its chain")]
    ChainUnverified(TransactionError),
    #[error("{0}, but this node has not executed its newest blocks yet")]
    ExecutionPending(TransactionError),
    #[error("the TTL is slot {ttl}; at the current load it must be slot {min_ttl} or later, {} s from now", min_lifetime.as_secs())]
    TtlTooShort {
        ttl: Slot,
        min_ttl: Slot,
        min_lifetime: Duration,
    },
    #[error(transparent)]
    Unavailable(Problem),
    /// The leader of the node's gateway pool has refused it for the load.
    #[error("{message}")]
    LeaderOverloaded {
        message: String,
        retry_after: Duration,
    },
    #[error("the leader of the gateway pool cannot decide: {0}")]
    LeaderUnavailable(String),
    /// Unlike the others, this is no refusal.
    #[error(
        "the gateway has lost contact with its pool, which may have stored the transaction; submit it again"
    )]
    Undecided,
    /// The node cannot tell whether the transaction is confirmed.
    #[error(transparent)]
    StoreUnreadable(#[from] ReadError),
}
