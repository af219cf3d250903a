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
use surge_protocol::{Job, JobClass, JobContext, JobResult, Store, votes::VoteCache};

/// Workers for the classes without a worker of their own, as in the production driver.
const SHARED_WORKER_COUNT: usize = 2;
/// A result that no node has used for this long is evicted. A late node then computes it again.
const RESULT_LIFETIME: Duration = Duration::from_secs(120);
const SHARD_COUNT: usize = 64;

/// The queued and running jobs of one process.
#[derive(Default)]
pub struct Workers {
    /// One queue per [`JobClass`].
    queues: [VecDeque<Job>; 4],
    /// For [`JobClass::Block`] and [`JobClass::Ledger`].
    is_dedicated_worker_busy: [bool; 2],
    busy_shared_worker_count: usize,
}

impl Workers {
    pub fn push_job(&mut self, job: Job) {
        self.queues[job.class as usize].push_back(job);
    }

    /// Assigns the next job to a free worker, which stays busy until [`Self::finish_job`].
    pub fn start_job(&mut self) -> Option<Job> {
        let (dedicated_queues, shared_queues) = self
            .queues
            .split_at_mut(self.is_dedicated_worker_busy.len());
        for (queue, is_busy) in dedicated_queues
            .iter_mut()
            .zip(&mut self.is_dedicated_worker_busy)
        {
            if !*is_busy && !queue.is_empty() {
                *is_busy = true;
                return queue.pop_front();
            }
        }
        if self.busy_shared_worker_count == SHARED_WORKER_COUNT {
            return None;
        }
        let job = shared_queues.iter_mut().find_map(VecDeque::pop_front)?;
        self.busy_shared_worker_count += 1;
        Some(job)
    }

    pub fn finish_job(&mut self, class: JobClass) {
        match class {
            JobClass::Block | JobClass::Ledger => {
                self.is_dedicated_worker_busy[class as usize] = false
            }
            JobClass::Lane | JobClass::Background => self.busy_shared_worker_count -= 1,
        }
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
