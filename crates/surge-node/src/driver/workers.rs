//! The threads that run the state machine's jobs.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};
use surge_protocol::{Job, JobClass, JobContext, JobResult};

use crate::metrics::Metrics;

/// Workers for the classes without a worker of their own. Two verify several times the link's
/// capacity. One core needs two as well, or no bundle is relayed while a long job runs.
pub const SHARED_WORKER_COUNT: usize = 2;
/// Added to the nice value of the shared workers and the API. On a busy core, packets and blocks
/// then go first, and clients cannot starve validation.
const SHARED_WORKER_NICE_INCREMENT: i32 = 5;

/// Jobs that wait for a worker. Each component bounds the jobs that it has outstanding.
#[derive(Default)]
pub struct JobQueue {
    state: Mutex<QueueState>,
    changed: Condvar,
}

#[derive(Default)]
struct QueueState {
    jobs: BTreeMap<JobClass, VecDeque<(Job, Instant)>>,
    last_start: Option<Instant>,
    is_closed: bool,
}

impl JobQueue {
    pub fn push_job(&self, job: Job) {
        self.state
            .lock()
            .jobs
            .entry(job.class)
            .or_default()
            .push_back((job, Instant::now()));
        self.changed.notify_one();
    }

    /// Returns for how long jobs have waited without any of them starting.
    pub fn get_delay(&self) -> Duration {
        let state = self.state.lock();
        let queued_at = state
            .jobs
            .values()
            .filter_map(|jobs| Some(jobs.front()?.1))
            .min();
        queued_at.map_or(Duration::ZERO, |time| {
            time.max(state.last_start.unwrap_or(time)).elapsed()
        })
    }

    /// Makes every worker return after its current job.
    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.changed.notify_all();
    }

    /// Runs jobs until the queue is closed.
    pub fn run_jobs(
        &self,
        context: &JobContext,
        metrics: &Metrics,
        deliver_result: impl Fn(JobResult),
    ) {
        while let Some((job, queued_at)) = self.wait_for_job() {
            let class = match job.class {
                JobClass::Block => "block",
                JobClass::Ledger => "ledger",
                JobClass::Lane => "lane",
                JobClass::Background => "background",
            };
            metrics
                .job_wait_seconds
                .with_label_values(&[class])
                .observe(queued_at.elapsed().as_secs_f64());
            let run_time = metrics.job_seconds.with_label_values(&[job.name]);
            deliver_result(run_time.observe_closure_duration(|| job.run(context)));
        }
    }

    fn wait_for_job(&self) -> Option<(Job, Instant)> {
        let mut state = self.state.lock();
        while !state.is_closed {
            if let Some(job) = state.jobs.values_mut().find_map(VecDeque::pop_front) {
                state.last_start = Some(Instant::now());
                return Some(job);
            }
            self.changed.wait(&mut state);
        }
        None
    }
}

/// Gives the calling thread the priority of a shared worker.
pub fn lower_thread_priority() {
    surge_storage::lower_thread_priority(SHARED_WORKER_NICE_INCREMENT);
}
