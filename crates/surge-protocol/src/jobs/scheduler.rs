//! Holds every job until a worker is free, so that both drivers run the same schedule.
//!
//! The scheduler also measures how much longer ledger jobs take than their estimates. That factor
//! shrinks the next EB that the pool selects, and adds to the wait that admission sees. During a
//! *CPU shortage*, the node announces EBs only in follow-ups, skips the validation of EBs that
//! missed their quorum, and pauses its bulk workers between verifications.
//! `journal/cpu-shortage.md` has the measurements.

#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, mem, time::Duration};

use strum::VariantArray;
use surge_consensus::Timestamp;
use surge_core::{
    JobId, JobPriority, MAX_BACKLOG, MAX_BATCH_COST, Metric, WorkerPool, cost, list_metrics,
};

use super::Job;

/// Under a high load, a signature batch grows to the arrivals of this many ticks.
const TICKS_PER_SIGNATURE_BATCH: u32 = 2;
/// A signature costs half as much in a batch of this size as in one of a hundred.
const MAX_SIGNATURE_BATCH_COST: Duration = cost::VERIFY_TRANSACTION.saturating_mul(1_024);

/// The period over which the run time of jobs is averaged.
const BUSY_PERIOD: Duration = Duration::from_secs(4);

/// The jobs of one priority, oldest first.
#[derive(Debug, Default)]
struct JobQueue {
    jobs: BTreeMap<JobId, Job>,
    cost: Duration,
}

impl JobQueue {
    fn get_delay(&self, now: Timestamp) -> Duration {
        now.duration_since(self.jobs.values().next().map_or(now, |job| job.spawn_time))
    }

    /// Returns `first_id` and the later jobs of its name that fit within `max_cost`.
    fn list_batch(&self, first_id: JobId, max_cost: Duration) -> Vec<JobId> {
        let (first, mut cost) = (&self.jobs[&first_id], Duration::ZERO);
        (self.jobs.range(first_id..))
            .filter(|(_, job)| job.name == first.name)
            .map_while(|(id, job)| {
                cost += job.cost;
                (cost <= max_cost.max(first.cost)).then_some(*id)
            })
            .collect()
    }
}

#[derive(Clone, Copy, Debug)]
struct RunningJob {
    priority: JobPriority,
    cost: Duration,
    start_time: Timestamp,
    is_verification: bool,
}

/// The queued and running jobs of one node.
///
/// A free worker takes the highest priority of its pool. Nothing is dropped unless its owner cancels
/// it, so whoever creates optional work asks [`Self::is_backlogged`] first.
#[derive(Debug, Default)]
pub struct JobScheduler {
    /// By [`JobPriority`].
    queues: [JobQueue; JobPriority::VARIANTS.len()],
    locations: BTreeMap<JobId, JobPriority>,
    workers: Vec<(WorkerPool, Option<RunningJob>)>,
    last_id: JobId,
    /// Later verifications wait for the next tick or a full batch.
    last_released_id: JobId,
    unreleased_cost: Duration,
    /// The cost of the verifications that have arrived since the last tick, and its mean per tick.
    tick_verification_cost: Duration,
    mean_verification_cost: Duration,
    /// The work by which higher priorities have overtaken each priority of the bulk pool.
    overtaking_work: [Duration; JobPriority::VARIANTS.len()],
    /// Whether a job may have become able to start.
    is_dirty: bool,
    /// By how many times their estimates ledger jobs have recently exceeded them.
    overrun_ratio: f64,
    /// The greatest estimate among the recent jobs of `overrun_ratio`.
    max_sampled_cost: Duration,
    /// The run time of finished jobs, which decays with [`BUSY_PERIOD`], and when it last decayed.
    busy_time: Duration,
    decay_time: Timestamp,
    /// When bundles last waited for the CPU, if that is scarce.
    shortage_time: Option<Timestamp>,
    cancelled_count: u64,
}

impl JobScheduler {
    pub fn new(core_count: usize) -> Self {
        let pools = WorkerPool::list_workers(core_count).into_iter();
        Self {
            workers: pools.map(|pool| (pool, None)).collect(),
            ..Self::default()
        }
    }

    pub fn add_job(&mut self, now: Timestamp, mut job: Job) -> JobId {
        self.last_id.0 += 1;
        job.spawn_time = now;
        if job.is_verification() {
            self.unreleased_cost += job.cost;
            self.tick_verification_cost += job.cost;
        }
        if self.unreleased_cost >= self.get_signature_batch_cost() {
            self.release_verifications();
        }
        self.insert_job(self.last_id, job);
        self.last_id
    }

    /// Lets the bundles that have arrived since the last tick start, as one signature batch.
    pub fn handle_tick(&mut self) {
        let cost = mem::take(&mut self.tick_verification_cost);
        self.mean_verification_cost = (self.mean_verification_cost * 15 + cost) / 16;
        self.release_verifications();
    }

    /// Returns the cost of a full signature batch. A slow CPU gets no longer jobs than it has otherwise.
    fn get_signature_batch_cost(&self) -> Duration {
        let max_cost = MAX_SIGNATURE_BATCH_COST.div_f64(self.get_slowdown());
        let cost = self.mean_verification_cost * TICKS_PER_SIGNATURE_BATCH;
        cost.min(max_cost).max(MAX_BATCH_COST)
    }

    fn release_verifications(&mut self) {
        (self.last_released_id, self.unreleased_cost) = (self.last_id, Duration::ZERO);
        self.is_dirty = true;
    }

    /// Gives a queued job `priority`, if that is higher than its own.
    pub fn raise_priority(&mut self, id: JobId, priority: JobPriority) {
        if self
            .locations
            .get(&id)
            .is_some_and(|current| priority < *current)
            && let Some(job) = self.remove_job(id)
        {
            self.insert_job(id, Job { priority, ..job });
        }
    }

    /// Returns true if the job had not started. It then yields no result.
    pub fn cancel_job(&mut self, id: JobId) -> bool {
        let was_queued = self.remove_job(id).is_some();
        self.cancelled_count += u64::from(was_queued);
        was_queued
    }

    /// Assigns a job to a free worker, which is busy until [`Self::finish_job`].
    pub fn start_job(&mut self, now: Timestamp) -> Option<Job> {
        if !self.is_dirty || self.locations.is_empty() {
            return None;
        }
        let mut free_workers =
            (self.workers.iter().enumerate()).filter(|(_, (_, job))| job.is_none());
        let assignment =
            free_workers.find_map(|(worker, (pool, _))| Some((worker, self.select_job(*pool)?)));
        let Some((worker, first_id)) = assignment else {
            self.is_dirty = false;
            return None;
        };
        let queue = &self.queues[self.locations[&first_id] as usize];
        let max_cost = match queue.jobs[&first_id].is_verification() {
            // Two workers must not exceed the burst that a CPU quota permits.
            _ if self.is_cpu_scarce() => MAX_BATCH_COST / 2,
            true => self.get_signature_batch_cost(),
            false => MAX_BATCH_COST,
        };
        let ids = queue.list_batch(first_id, max_cost);
        let jobs = ids.into_iter().filter_map(|id| self.remove_job(id));
        let mut job = jobs.reduce(Job::merge)?;
        (job.worker, job.wait) = (worker, now.duration_since(job.spawn_time));
        job.is_paced = self.is_cpu_scarce()
            && job.is_verification()
            && job.priority.get_pool() == WorkerPool::Bulk;
        self.record_overtaking(&job);
        self.workers[worker].1 = Some(RunningJob {
            priority: job.priority,
            cost: job.cost,
            start_time: now,
            is_verification: job.is_verification(),
        });
        Some(job)
    }

    pub fn finish_job(&mut self, now: Timestamp, worker: usize) {
        let Some(job) = self.workers[worker].1.take() else {
            return;
        };
        self.is_dirty = true;
        let run_time = now.duration_since(job.start_time);
        if matches!(
            job.priority.get_pool(),
            WorkerPool::Ledger | WorkerPool::Bulk
        ) {
            (self.busy_time, self.decay_time) = (self.get_busy_time(now) + run_time, now);
        }
        // A short job mostly measures the latency of a wake-up.
        let ratio = run_time
            .saturating_sub(job.cost)
            .div_duration_f64(job.cost.max(MAX_BATCH_COST));
        let sample = match job.priority.get_pool() {
            WorkerPool::Ledger => ratio,
            // Verification reveals a shortage before the first EB does, at a quarter of the thread weight.
            _ if job.is_verification => self.overrun_ratio.max(ratio / 4.0),
            _ => return,
        };
        // One outlier at most doubles the slowdown.
        let sample = sample.min(4.0 * self.get_slowdown());
        // Fixed costs dominate a short job, so it says little about the speed of much longer ones.
        let cost = job.cost.max(MAX_BATCH_COST);
        self.max_sampled_cost = cost.max(self.max_sampled_cost.saturating_sub(cost));
        let weight = cost.div_duration_f64(self.max_sampled_cost) / 4.0;
        self.overrun_ratio += (sample - self.overrun_ratio) * weight;
    }

    /// Returns how many times longer than their estimates ledger jobs have recently taken, or else 1.
    pub fn get_slowdown(&self) -> f64 {
        1.0 + self.overrun_ratio
    }

    fn get_busy_time(&self, now: Timestamp) -> Duration {
        let age = now.duration_since(self.decay_time);
        (self.busy_time).mul_f64((-age.div_duration_f64(BUSY_PERIOD)).exp())
    }

    /// Returns the slowdown if jobs have recently run most of the time, and otherwise 1. One large EB
    /// on a busy host raises the slowdown for seconds, although the workers then idle again.
    pub fn get_sustained_slowdown(&self, now: Timestamp) -> f64 {
        match self.is_cpu_scarce() || self.get_busy_time(now) >= BUSY_PERIOD * 3 / 4 {
            true => self.get_slowdown(),
            false => 1.0,
        }
    }

    /// Returns whether the node should omit work that only saves latency.
    pub fn is_cpu_scarce(&self) -> bool {
        self.shortage_time.is_some()
    }

    /// A shortage begins when jobs run slowly and `bundle_wait` is long. Admission then keeps their queues short,
    /// so it lasts until they run fast again, or none has waited for `idle_timeout`.
    pub fn update_shortage(
        &mut self,
        now: Timestamp,
        bundle_wait: Duration,
        idle_timeout: Duration,
    ) {
        let (min_slowdown, min_delay) = match self.shortage_time {
            None => (6.0, MAX_BACKLOG / 2),
            Some(_) => (3.5, MAX_BACKLOG / 8),
        };
        if self.get_slowdown() < min_slowdown {
            self.shortage_time = None;
        } else if bundle_wait >= min_delay {
            self.shortage_time = Some(now);
        }
        self.shortage_time
            .take_if(|time| *time + idle_timeout < now);
    }

    /// Returns the age of the oldest queued job of `priority` or a higher one.
    pub fn get_delay(&self, now: Timestamp, priority: JobPriority) -> Duration {
        let queues = self.queues[..=priority as usize].iter();
        let delays = queues.map(|queue| queue.get_delay(now));
        delays.max().unwrap_or_default()
    }

    /// Returns whether a new job of `priority` would wait for seconds for a worker of its pool.
    pub fn is_backlogged(&self, now: Timestamp, priority: JobPriority) -> bool {
        let queues = self.queues[..=priority as usize]
            .iter()
            .zip(JobPriority::VARIANTS);
        queues
            .filter(|(_, other)| other.get_pool() == priority.get_pool())
            .any(|(queue, _)| queue.get_delay(now).max(queue.cost) >= MAX_BACKLOG)
    }

    /// Returns since when a pool with queued jobs has had all its workers on the same jobs.
    pub(crate) fn find_stall_start(&self) -> Option<Timestamp> {
        let waiting_priorities = JobPriority::VARIANTS
            .iter()
            .filter(|&&priority| self.find_next_job(priority).is_some());
        let stall_starts = waiting_priorities.filter_map(|priority| {
            (self.workers.iter())
                .filter(|(pool, _)| *pool == priority.get_pool())
                .try_fold(Timestamp::default(), |time, (_, job)| {
                    Some(time.max(job.as_ref()?.start_time))
                })
        });
        stall_starts.min()
    }

    /// Removes the most urgent job, without a worker and without merging.
    pub(crate) fn pop_job(&mut self) -> Option<Job> {
        self.release_verifications();
        let (id, _) = JobPriority::VARIANTS
            .iter()
            .find_map(|&priority| self.find_next_job(priority))?;
        self.remove_job(*id)
    }

    pub(crate) fn collect_metrics(&self, now: Timestamp, metrics: &mut Vec<Metric>) {
        for (queue, priority) in self.queues.iter().zip(JobPriority::VARIANTS) {
            let [metric] = list_metrics! {
                /// Age of the oldest job that waits for a worker
                job_delay_milliseconds: queue.get_delay(now).as_millis() as u64,
            };
            metrics.push(metric.with_label("priority", priority));
        }
        metrics.extend(list_metrics! {
            /// Jobs that became useless before they started
            jobs_cancelled_total: self.cancelled_count,
        });
    }

    /// Returns the next job of `pool`. Scripts and history each keep about a tenth of the bulk pool.
    fn select_job(&self, pool: WorkerPool) -> Option<JobId> {
        let priorities = JobPriority::VARIANTS
            .iter()
            .filter(|priority| priority.get_pool() == pool);
        let jobs = priorities.filter_map(|&priority| self.find_next_job(priority));
        let (id, _) = jobs.min_by_key(|(_, job)| {
            self.overtaking_work[job.priority as usize] < 9 * job.cost.max(MAX_BATCH_COST)
        })?;
        Some(*id)
    }

    fn record_overtaking(&mut self, job: &Job) {
        if job.priority.get_pool() == WorkerPool::Bulk {
            self.overtaking_work[job.priority as usize] = Duration::ZERO;
            for &lower in &JobPriority::VARIANTS[job.priority as usize + 1..] {
                let is_waiting = self.find_next_job(lower).is_some();
                self.overtaking_work[lower as usize] += job.cost * is_waiting.into();
            }
        }
    }

    fn find_next_job(&self, priority: JobPriority) -> Option<(&JobId, &Job)> {
        (self.queues[priority as usize].jobs.iter())
            .find(|(id, job)| **id <= self.last_released_id || !job.is_verification())
    }

    fn insert_job(&mut self, id: JobId, job: Job) {
        self.locations.insert(id, job.priority);
        let queue = &mut self.queues[job.priority as usize];
        queue.cost += job.cost;
        queue.jobs.insert(id, job);
        self.is_dirty = true;
    }

    fn remove_job(&mut self, id: JobId) -> Option<Job> {
        let queue = &mut self.queues[self.locations.remove(&id)? as usize];
        queue.jobs.remove(&id).inspect(|job| queue.cost -= job.cost)
    }
}
