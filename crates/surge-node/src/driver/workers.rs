//! The threads that run what the state machine's scheduler assigns to them.

use std::{
    io,
    sync::mpsc::{self, Receiver, Sender},
    thread::Scope,
};

use surge_protocol::{Event, Job, JobContext, JobPriority, WorkerPool};

use super::{Input, Shared, name_thread, quota_pacer::QuotaPacer};

/// Returns a channel to each of [`WorkerPool::WORKERS`]. A worker ends when its channel is dropped.
pub fn spawn_workers<'scope>(
    shared: &'scope Shared,
    scope: &'scope Scope<'scope, '_>,
) -> io::Result<Vec<Sender<Job>>> {
    let spawn_worker = |pool: WorkerPool| {
        let (sender, jobs) = mpsc::channel();
        name_thread(&format!("{pool}-worker")).spawn_scoped(scope, move || {
            surge_storage::lower_thread_priority(pool.get_nice_value());
            run_jobs(shared, jobs);
        })?;
        Ok(sender)
    };
    WorkerPool::WORKERS.into_iter().map(spawn_worker).collect()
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
