//! What the test harnesses of this crate, and of those above it, have in common.

mod snapshot_records;
mod store;

use std::{collections::BTreeMap, time::Duration};

use surge_consensus::{ChainConfig, Timestamp};
use surge_crypto::ed25519;

pub use self::snapshot_records::SnapshotRecords;
pub use self::store::{
    MemoryStore, create_admission, create_finality_proof, create_snapshot_import,
};
use crate::{
    Effects, Event, JobResult, Message, Metric, NodeSettings, Output, PeerId, PeerInfo,
    ProtocolLimits,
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

/// Describes a peer on the loopback address that has the newest protocol version.
pub fn create_peer_info(
    identity: ed25519::PublicKey,
    is_outbound: bool,
    round_trip_time: Duration,
) -> PeerInfo {
    PeerInfo {
        wire_version: crate::WireVersion::LATEST,
        identity,
        address: ([127, 0, 0, 1], 1).into(),
        is_outbound,
        round_trip_time,
    }
}

/// Returns the value of the metric `name`. Panics unless `collect_metrics` appends it.
pub fn get_metric(name: &str, collect_metrics: impl FnOnce(&mut Vec<Metric>)) -> u64 {
    let mut metrics = Vec::new();
    collect_metrics(&mut metrics);
    let metric = metrics.iter().find(|metric| metric.name == name);
    metric.unwrap_or_else(|| panic!("no metric {name}")).value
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
                if let JobResult::Diffusion(result) = store.run_job(job) {
                    diffusion.handle_job_result(effects, result);
                }
            }
            Output::Write { records, .. } => store.write_records(records),
            output => panic!("unexpected output {output:?}"),
        }
    }
}
