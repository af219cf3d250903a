//! Worker threads in virtual time, and the results that all nodes share.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
    time::Duration,
};

use foldhash::HashMap;
use parking_lot::Mutex;
use surge_consensus::Timestamp;
use surge_crypto::Hash32;
use surge_protocol::{Job, JobContext, JobResult, Store, votes::VoteCache};

/// Of the block worker, the ledger worker and two shared workers, as in the production driver.
pub const WORKER_NICE_VALUES: [i32; 4] = [0, 0, 5, 5];
/// A result that no node has used for this long is evicted. A late node then computes it again.
const RESULT_LIFETIME: Duration = Duration::from_secs(120);
const SHARD_COUNT: usize = 64;

/// The queued and running jobs of one process.
#[derive(Default)]
pub struct Workers {
    /// One queue per job class.
    queues: [VecDeque<Job>; 4],
    is_busy: [bool; 4],
}

impl Workers {
    pub fn push_job(&mut self, job: Job) {
        self.queues[job.class as usize].push_back(job);
    }

    /// Assigns the next job to a free worker, which stays busy until [`Self::finish_job`].
    pub fn start_job(&mut self) -> Option<(usize, Job)> {
        let assignments = [(0, 0), (1, 1), (2, 2), (3, 2), (2, 3), (3, 3)].into_iter();
        let (worker, job) = assignments
            .filter(|&(worker, _)| !self.is_busy[worker])
            .find_map(|(worker, class)| Some((worker, self.queues[class].pop_front()?)))?;
        self.is_busy[worker] = true;
        Some((worker, job))
    }

    pub fn finish_job(&mut self, worker: usize) {
        self.is_busy[worker] = false;
    }
}

#[derive(Default)]
struct CachedResult {
    result: Arc<OnceLock<JobResult>>,
    last_use_time: Timestamp,
}

/// Runs the jobs of all nodes, and each keyed job once.
pub struct JobRunner {
    /// Empty if results are not shared.
    shards: Vec<Mutex<HashMap<Hash32, CachedResult>>>,
    vote_cache: VoteCache,
}

impl JobRunner {
    pub fn new(shares_results: bool) -> Self {
        let shard_count = if shares_results { SHARD_COUNT } else { 0 };
        Self {
            shards: (0..shard_count).map(|_| Mutex::default()).collect(),
            vote_cache: VoteCache::default(),
        }
    }

    pub fn run_job(&self, now: Timestamp, job: Job, store: &dyn Store) -> JobResult {
        let context = JobContext {
            store,
            vote_cache: &self.vote_cache,
        };
        match job.key.and_then(|key| self.get_cell(now, key)) {
            Some(cell) => cell.get_or_init(|| job.run(&context)).clone(),
            None => job.run(&context),
        }
    }

    pub fn evict_results(&self, now: Timestamp) {
        for shard in &self.shards {
            shard
                .lock()
                .retain(|_, cached| cached.last_use_time + RESULT_LIFETIME > now);
        }
    }

    fn get_cell(&self, now: Timestamp, key: Hash32) -> Option<Arc<OnceLock<JobResult>>> {
        let mut shard = self.shards.get(usize::from(key.0[0]) % SHARD_COUNT)?.lock();
        let cached = shard.entry(key).or_default();
        cached.last_use_time = cached.last_use_time.max(now);
        Some(cached.result.clone())
    }
}
