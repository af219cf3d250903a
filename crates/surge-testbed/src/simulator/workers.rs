//! Runs jobs, and shares their results among all nodes.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use foldhash::HashMap;
use parking_lot::Mutex;
use surge_consensus::Timestamp;
use surge_core::{Record, SignedKind, Store};
use surge_crypto::{Hash32, codec};
use surge_protocol::{
    Job, JobContext, JobResult,
    votes::{VoteCache, VoteMessage},
};

/// A result that no node has used for this long is evicted. A late node then computes it again.
const RESULT_LIFETIME: Duration = Duration::from_secs(120);
const SHARD_COUNT: usize = 64;

#[derive(Default)]
struct CachedResult {
    result: Arc<OnceLock<Vec<JobResult>>>,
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

    /// `job` must not be a merged one, whose key covers only its first part.
    pub fn run_job(&self, now: Timestamp, job: Job, store: &dyn Store) -> Vec<JobResult> {
        let context = JobContext {
            store,
            vote_cache: &self.vote_cache,
        };
        match job.key.and_then(|key| self.get_cell(now, key)) {
            Some(cell) => cell.get_or_init(|| job.run(&context)).clone(),
            None => job.run(&context),
        }
    }

    /// Takes the votes that an honest pool signs in `records` as valid, which saves a pairing at each
    /// of their first receivers. Every certificate is still verified.
    pub fn share_own_votes(&self, era_id: &Hash32, records: &[Record]) {
        for record in records.iter().filter(|_| !self.shards.is_empty()) {
            if let Record::Signed {
                kind: SignedKind::Vote,
                bytes,
                ..
            } = record
                && let Ok(VoteMessage::OwnVote { subject, vote }) = codec::decode(bytes)
            {
                self.vote_cache
                    .insert(subject.compute_digest(era_id), vec![vote]);
            }
        }
    }

    pub fn evict_results(&self, now: Timestamp) {
        for shard in &self.shards {
            shard
                .lock()
                .retain(|_, cached| cached.last_use_time + RESULT_LIFETIME > now);
        }
    }

    fn get_cell(&self, now: Timestamp, key: Hash32) -> Option<Arc<OnceLock<Vec<JobResult>>>> {
        let mut shard = self.shards.get(usize::from(key.0[0]) % SHARD_COUNT)?.lock();
        let cached = shard.entry(key).or_default();
        cached.last_use_time = cached.last_use_time.max(now);
        Some(cached.result.clone())
    }
}
