//! The identity, priority and estimated cost of work that runs outside the state machine.

pub mod cost;
mod priority;

use std::time::Duration;

pub use self::priority::{JobPriority, WorkerPool};

/// Jobs are merged up to this cost: about a hundred signatures.
pub const MAX_BATCH_COST: Duration = Duration::from_millis(5);
/// A priority or a source with this much delay or queued work takes no optional work.
pub const MAX_BACKLOG: Duration = Duration::from_secs(2);

/// Identifies a job of one node. Later jobs have greater ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JobId(pub u64);
