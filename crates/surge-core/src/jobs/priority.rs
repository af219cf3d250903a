//! The priorities of jobs, and the workers that serve them.

use crate::Priority;

/// These verify about 500,000 payments a second.
const MAX_BULK_WORKER_COUNT: usize = 8;

/// Highest first. The order follows the link's [`Priority`].
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display, strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum JobPriority {
    /// Forging and adopting ranking blocks.
    Block,
    /// Votes and certificates of checkpoints. A round that ends before them is lost for all pools.
    Checkpoint,
    /// Votes, certificates and manifests of EBs.
    Vote,
    /// Executing blocks, and selecting this pool's EB.
    Committed,
    /// Validating a certified EB, and verifying its bundles.
    Certified,
    /// Validating an EB that may get this pool's vote.
    Uncertified,
    /// Lookups for which a client's answer waits.
    Answer,
    /// Bundles of uncertified EBs. Faster producers can reference any amount, so they are bulk work.
    Referenced,
    /// Bundles that no EB references yet, admission, and serving peers.
    Unreferenced,
    /// Scripts of transactions that no block or EB has selected yet.
    Script,
    /// Old blocks, snapshots and housekeeping.
    History,
}

impl From<Priority> for JobPriority {
    fn from(priority: Priority) -> Self {
        match priority {
            Priority::Control | Priority::Block => Self::Block,
            Priority::Vote => Self::Vote,
            Priority::Committed => Self::Committed,
            Priority::Certified => Self::Certified,
            Priority::Uncertified => Self::Referenced,
            Priority::Unreferenced => Self::Unreferenced,
            Priority::History => Self::History,
        }
    }
}

impl JobPriority {
    pub fn get_pool(self) -> WorkerPool {
        match self {
            Self::Block => WorkerPool::Block,
            Self::Checkpoint | Self::Vote => WorkerPool::Vote,
            Self::Committed | Self::Certified | Self::Uncertified => WorkerPool::Ledger,
            Self::Answer | Self::Referenced | Self::Unreferenced | Self::Script | Self::History => {
                WorkerPool::Bulk
            }
        }
    }
}

/// The workers of some priorities. Jobs are not preempted, so short urgent ones need their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum WorkerPool {
    Block,
    Vote,
    Ledger,
    Bulk,
}

impl WorkerPool {
    /// Returns the pool of each thread that a driver runs on `core_count` cores. A pool with long jobs
    /// has two, even on one core. EBs depend on each other, so further cores help within one ledger job.
    pub fn list_workers(core_count: usize) -> Vec<Self> {
        let mut workers = vec![Self::Block, Self::Vote, Self::Ledger, Self::Ledger];
        workers.extend(vec![
            Self::Bulk;
            (core_count / 2).clamp(2, MAX_BULK_WORKER_COUNT)
        ]);
        workers
    }

    /// That of the API's threads. They outrank bulk jobs, because a late answer causes retries.
    pub const API_NICE_VALUE: i32 = 10;

    /// Returns the nice value of the pool's threads, relative to the state machine's. Together, the
    /// busy ones must weigh much less than that thread, through which every block passes.
    pub fn get_nice_value(self) -> i32 {
        match self {
            Self::Block => 0,
            Self::Vote => 4,
            Self::Ledger => 9,
            Self::Bulk => 15,
        }
    }
}
