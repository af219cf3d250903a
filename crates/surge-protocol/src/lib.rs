//! One node as a deterministic state machine with no socket, clock or disk.
//!
//! A driver feeds [`Event`]s to a [`Node`] and carries out its [`Output`]s. Validation and disk
//! reads leave the state machine as [`Job`]s and return as events, so the production driver runs
//! them on threads and the simulator runs each distinct job once. Read [`StateMachine`] first.
//!
//! A transaction passes through the components in one direction:
//!
//! 1. [`surge_mempool`] admits it, stores it and seals it into a bundle.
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
pub mod peers;
pub mod production;
pub mod sync;
pub mod testing;
pub mod votes;

mod effects;
mod event;
mod health;
mod input_queue;
mod jobs;
mod message;
mod node;
mod notification;
mod requests;

pub use effects::Effects;
pub use event::{Event, Output, SUSPENSION_THRESHOLD, StateMachine, compute_tick_pause};
pub use input_queue::InputQueue;
pub use jobs::{Job, JobContext, JobResult, JobScheduler};
pub use message::Message;
pub use node::Node;
pub use notification::Notification;
