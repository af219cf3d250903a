//! One node as a deterministic state machine with no socket, clock or disk.
//!
//! A driver feeds [`Event`]s to a [`Node`] and carries out its [`Output`]s. Validation and disk
//! reads leave the state machine as [`Job`]s and return as events, so the production driver runs
//! them on threads and the simulator runs each distinct job once. Read [`StateMachine`] first.
//!
//! A transaction passes through the components in one direction:
//!
//! 1. [`mempool`] admits it, stores it and seals it into a bundle.
//! 2. [`diffusion`] carries the bundle to every node, over the mesh that [`peers`] maintains.
//! 3. A producer selects it for a ranking block or an endorser block (EB).
//! 4. [`endorsement`] validates the EB and decides to vote; [`votes`] gathers the certificate.
//! 5. [`chain`] applies the ranking block that commits the EB.
//! 6. [`finality`] finalizes a checkpoint over that block, which confirms the transaction.
#![deny(clippy::iter_over_hash_type)]

pub mod chain;
pub mod clock;
pub mod diffusion;
pub mod endorsement;
pub mod finality;
pub mod limits;
pub mod mempool;
pub mod peers;
pub mod production;
pub mod sync;
pub mod testing;
pub mod votes;

mod config;
mod effects;
mod event;
mod health;
mod input_queue;
mod jobs;
mod message;
mod metric;
mod node;
mod notification;
mod problem;
mod requests;
mod store;
mod token_bucket;
mod view;
mod wire_version;

pub use config::{DEFAULT_SNAPSHOT_THRESHOLD, NodeSettings};
pub use effects::Effects;
pub use event::{
    ClientKey, Event, Output, PeerId, PeerInfo, SUSPENSION_THRESHOLD, StateMachine, SubmissionId,
    SubmitError, TICK_INTERVAL, compute_tick_pause,
};
pub use input_queue::InputQueue;
pub use jobs::{Job, JobContext, JobId, JobPriority, JobResult, JobScheduler, WorkerPool, cost};
pub use limits::ProtocolLimits;
pub use message::{MAX_MESSAGE_BYTES, Message, Priority};
pub use metric::Metric;
pub use node::Node;
pub use notification::Notification;
pub use problem::{HistorySource, IsolationCause, Problem, StallCause};
pub use store::{
    Admission, AdmissionStatus, BlockData, ChunkKey, ConfirmedBlock, ConfirmedEb, Expiry,
    HistoryGap, NO_EXPIRY_SLOT, Object, ObjectKey, ReadError, ReadResult, Record, RecoveredState,
    SignedKind, SnapshotImport, Store, TransactionLocation, UnlinkedHistory, ValidityConditions,
    WriteTicket, get_sync_interval, load_staged_outputs,
};
pub use sync::readiness::Readiness;
pub use view::{BranchView, ChainPoint, ChainView};
pub use wire_version::{VersionedMessage, WireVersion};
