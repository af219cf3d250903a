//! The types that the components of a node share with each other and with its drivers.
//!
//! It has the records of the [`Store`], the views of the chain, the [`ProtocolLimits`], the
//! [`Problem`]s that withdraw [`Readiness`], and the identities of peers, jobs and submissions. It has
//! no component, and no socket, clock or disk.
#![deny(clippy::iter_over_hash_type)]

pub mod limits;
pub mod testing;

mod config;
mod jobs;
mod metric;
mod peer;
mod problem;
mod readiness;
mod store;
mod submission;
mod token_bucket;
mod view;
mod wire_version;

pub use config::{DEFAULT_SNAPSHOT_THRESHOLD, NodeSettings};
pub use jobs::{JobId, JobPriority, MAX_BACKLOG, MAX_BATCH_COST, WorkerPool, cost};
pub use limits::{ENTRY_OVERHEAD_BYTES, MAX_CLOCK_SKEW, ProtocolLimits, TICK_INTERVAL};
pub use metric::Metric;
pub use peer::{MAX_MESSAGE_BYTES, PeerId, PeerInfo, Priority};
pub use problem::{HistorySource, IsolationCause, Problem, StallCause};
pub use readiness::Readiness;
pub use store::{
    Admission, AdmissionStatus, BlockData, ChunkKey, ConfirmedBlock, ConfirmedEb, EraError, Expiry,
    HistoryGap, NO_EXPIRY_SLOT, Object, ObjectKey, ReadError, ReadResult, Record, RecoveredState,
    SignedKind, SnapshotImport, Store, TransactionLocation, UnlinkedHistory, ValidityConditions,
    WriteTicket, get_sync_interval, load_staged_outputs, restore_bundle,
};
pub use submission::{ClientKey, SubmissionId, SubmitError};
pub use token_bucket::TokenBucket;
pub use view::{BranchView, ChainPoint, ChainView};
pub use wire_version::{VersionedMessage, WireVersion};
