//! What the test harnesses of this crate, and of those above it, have in common.

use std::collections::BTreeMap;

use surge_consensus::{ChainConfig, Timestamp};
use surge_core::{NodeSettings, PeerId, ProtocolLimits, testing::MemoryStore};

use crate::{
    Effects, Event, Job, JobContext, JobResult, Message, Output,
    diffusion::{Diffusion, DiffusionMessage},
};

/// A tick with an empty uplink queue.
pub const TICK: Event = Event::Tick {
    uplink_queue_bytes: 0,
};

impl Effects {
    /// Returns the next output of a component that runs without a node. No job waits for a worker.
    pub fn poll_output(&mut self) -> Option<Output> {
        (self.outputs.pop_front()).or_else(|| self.jobs.pop_job().map(Output::Job))
    }
}

/// Returns the effects of a node with default settings on the chain of `config`.
pub fn create_effects(config: &ChainConfig, now: Timestamp, random_seed: [u8; 32]) -> Effects {
    let limits = ProtocolLimits::from_genesis(config, &NodeSettings::default());
    Effects::new(now, random_seed, limits)
}

/// Runs `job`, which must have one result, on `store`.
pub fn run_job(store: &MemoryStore, job: Job) -> JobResult {
    let results = job.run(&JobContext {
        store,
        vote_cache: &Default::default(),
    });
    let [result] = results.try_into().expect("the job has one result");
    result
}

/// Events in order of their due times, and then of insertion.
pub struct EventQueue<T> {
    events: BTreeMap<(Timestamp, u64), T>,
    insertion_count: u64,
}

impl<T> Default for EventQueue<T> {
    fn default() -> Self {
        Self {
            events: BTreeMap::new(),
            insertion_count: 0,
        }
    }
}

impl<T> EventQueue<T> {
    pub fn schedule_event(&mut self, time: Timestamp, event: T) {
        self.insertion_count += 1;
        self.events.insert((time, self.insertion_count), event);
    }

    /// Removes the first event that is due by `now`, and returns it with its due time.
    pub fn poll_event(&mut self, now: Timestamp) -> Option<(Timestamp, T)> {
        let entry = self.events.first_entry()?;
        let (time, _) = *entry.key();
        (time <= now).then(|| (time, entry.remove()))
    }
}

/// Runs the jobs and writes of `diffusion` on `store`, and returns the next message that it sends.
pub fn poll_diffusion_message(
    diffusion: &mut Diffusion,
    effects: &mut Effects,
    store: &mut MemoryStore,
) -> Option<(PeerId, DiffusionMessage)> {
    loop {
        match effects.poll_output()? {
            Output::Send {
                peer,
                message: Message::Diffusion(message),
                ..
            } => return Some((peer, message)),
            Output::Job(job) => {
                if let JobResult::Diffusion(result) = run_job(store, job) {
                    diffusion.handle_job_result(effects, result);
                }
            }
            Output::Write { records, .. } => store.write_records(records),
            output => panic!("unexpected output {output:?}"),
        }
    }
}
