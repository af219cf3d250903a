//! The threads that run what the state machine's scheduler assigns to them.

use std::{
    io,
    sync::{
        Arc,
        mpsc::{self, Receiver, Sender},
    },
    thread::Scope,
};

use rayon::{ThreadPool, ThreadPoolBuilder};
use surge_core::{JobPriority, WorkerPool};
use surge_ledger::parallel;
use surge_protocol::{Event, Job, JobContext};

use super::{Input, Shared, name_thread, quota_pacer::QuotaPacer};

/// More threads do not shorten one EB's validation, of which a third is serial.
const MAX_HELPER_COUNT: usize = 8;

/// Returns a channel to each of [`WorkerPool::list_workers`]. A worker ends when its channel is dropped.
pub fn spawn_workers<'scope>(
    shared: &'scope Shared,
    scope: &'scope Scope<'scope, '_>,
    core_count: usize,
) -> io::Result<Vec<Sender<Job>>> {
    let ledger_helpers = spawn_helpers(WorkerPool::Ledger, core_count)?;
    let spawn_worker = |pool: WorkerPool| {
        let (sender, jobs) = mpsc::channel();
        let helpers = match pool {
            // A block must not queue behind an EB, so it has helpers of its own.
            WorkerPool::Block => spawn_helpers(pool, core_count)?,
            WorkerPool::Ledger => ledger_helpers.clone(),
            WorkerPool::Vote | WorkerPool::Bulk => None,
        };
        name_thread(&format!("{pool}-worker")).spawn_scoped(scope, move || {
            surge_storage::lower_thread_priority(pool.get_nice_value());
            parallel::set_thread_pool(helpers);
            run_jobs(shared, jobs);
        })?;
        Ok(sender)
    };
    let pools = WorkerPool::list_workers(core_count);
    pools.into_iter().map(spawn_worker).collect()
}

/// Returns the threads among which a worker of `pool` divides a large job. One core remains for the rest.
fn spawn_helpers(pool: WorkerPool, core_count: usize) -> io::Result<Option<Arc<ThreadPool>>> {
    let thread_count = core_count.saturating_sub(1).min(MAX_HELPER_COUNT);
    if thread_count < 2 {
        return Ok(None);
    }
    let helpers = ThreadPoolBuilder::new()
        .num_threads(thread_count)
        .thread_name(move |_| format!("{pool}-helper"))
        .start_handler(move |_| surge_storage::lower_thread_priority(pool.get_nice_value()))
        .build();
    Ok(Some(helpers.map_err(io::Error::other)?.into()))
}

fn run_jobs(shared: &Shared, jobs: Receiver<Job>) {
    let context = JobContext {
        store: &*shared.database,
        vote_cache: &shared.vote_cache,
    };
    let mut pacer = QuotaPacer::new();
    for job in jobs {
        let class = match job.priority {
            JobPriority::Block => "block",
            JobPriority::Committed => "ledger",
            JobPriority::History => "background",
            _ => "lane",
        };
        let (metrics, worker) = (&shared.metrics, job.worker);
        let wait_time = metrics.job_wait_seconds.with_label_values(&[class]);
        wait_time.observe(job.wait.as_secs_f64());
        let run_time = metrics.job_seconds.with_label_values(&[job.name]);
        let is_paced = job.is_paced;
        let run_job = || run_time.observe_closure_duration(|| job.run(&context));
        let results = match is_paced {
            true => pacer.run_job(run_job),
            false => run_job(),
        };
        let events = results.into_iter().map(Event::JobFinished);
        shared.send_input(Input::Events(
            events.chain([Event::WorkerIdle(worker)]).collect(),
        ));
    }
}
