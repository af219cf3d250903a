//! What all hosts of a simulation share.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use parking_lot::Mutex;
use surge_consensus::{AppliedBlock, ChainConfig, Timestamp};

use super::{Settings, archive::Archive, disk::Disk, transport::Packet, workers::JobRunner};
use crate::{
    network::NetworkPlan,
    record::{FaultRecord, RunTime, convert_to_run_time},
    scenario::FaultKind,
};

/// Lower bound on the one-way delay, and so on the length of a window.
const MIN_DELAY: Duration = Duration::from_millis(1);

/// The constants of a run, and the state that hosts may share without affecting each other within
/// a window.
pub struct World<'a> {
    pub plan: &'a NetworkPlan,
    pub settings: &'a Settings,
    pub config: Arc<ChainConfig>,
    pub archive: Arc<Archive>,
    pub jobs: JobRunner,
    /// For each host, the packets that were sent to it since it last ran, in any order.
    pub inboxes: Vec<Mutex<Vec<Packet>>>,
    genesis_block: Arc<AppliedBlock>,
}

impl<'a> World<'a> {
    pub fn new(plan: &'a NetworkPlan, settings: &'a Settings) -> Result<Self> {
        let needs_processes = |fault: &FaultRecord| fault.kind == FaultKind::StalledClients;
        anyhow::ensure!(
            !plan.faults.iter().any(needs_processes),
            "a simulation has no HTTP connections; run stalled_clients with `surge bench`"
        );
        let (config, genesis_block) = plan.create_genesis(settings.start_time_s).build()?;
        Ok(Self {
            plan,
            settings,
            config,
            archive: Arc::default(),
            jobs: JobRunner::new(settings.shares_job_results),
            inboxes: plan.nodes.iter().map(|_| Mutex::default()).collect(),
            genesis_block,
        })
    }

    pub fn create_disk(&self, node: usize) -> Disk {
        Disk::new(self.archive.clone(), self.genesis_block.clone())
            .with_pruning(self.plan.scenario.network.get_retained_block_count(node))
    }

    pub fn get_delay(&self, sender: usize, receiver: usize) -> Duration {
        self.plan.get_delay(sender, receiver).max(MIN_DELAY)
    }

    /// Returns the time within which no host can affect another.
    pub fn compute_lookahead(&self) -> Duration {
        let rtts_ms = self.plan.scenario.network.region_rtt_ms.iter().flatten();
        let delays = rtts_ms.map(|rtt_ms| Duration::from_millis((rtt_ms / 2.0) as u64));
        delays.min().unwrap_or_default().max(MIN_DELAY)
    }

    pub fn get_run_time(&self, time: Timestamp) -> RunTime {
        convert_to_run_time(time.duration_since(self.config.start_time))
    }

    pub fn get_timestamp(&self, run_time: RunTime) -> Timestamp {
        self.config.start_time + Duration::from_millis(run_time.into())
    }

    pub fn iter_active_faults(&self, now: Timestamp) -> impl Iterator<Item = &FaultRecord> {
        let run_time = self.get_run_time(now);
        self.plan
            .faults
            .iter()
            .filter(move |fault| (fault.start_ms..fault.end_ms).contains(&run_time))
    }

    fn iter_node_faults(&self, now: Timestamp, node: usize) -> impl Iterator<Item = &FaultRecord> {
        self.iter_active_faults(now)
            .filter(move |fault| fault.nodes.binary_search(&node).is_ok())
    }

    /// Returns the cores that the process of `node` can use at `now`.
    pub fn get_core_count(&self, now: Timestamp, node: usize) -> f64 {
        let get_limit = |fault: &FaultRecord| match fault.kind {
            FaultKind::Pause => Some(0.0),
            _ => fault.core_count,
        };
        let limits = self.iter_node_faults(now, node).filter_map(get_limit);
        limits.fold(self.plan.scenario.network.cores_per_node, f64::min)
    }

    /// Returns the duration of an `fsync` that `node` starts at `now`.
    pub fn get_sync_duration(&self, now: Timestamp, node: usize) -> Duration {
        let delays_ms = self
            .iter_node_faults(now, node)
            .filter_map(|fault| fault.sync_ms);
        Duration::from_secs_f64(self.plan.scenario.network.disk_sync_ms / 1e3)
            + Duration::from_millis(delays_ms.max().unwrap_or(0))
    }

    /// If `receiver` cannot receive from `sender` at `now`, returns when the causes end.
    pub fn get_outage_end(
        &self,
        now: Timestamp,
        sender: usize,
        receiver: usize,
    ) -> Option<Timestamp> {
        let outages = self.iter_active_faults(now).filter(|fault| {
            let is_target = |node| fault.nodes.binary_search(&node).is_ok();
            match fault.kind {
                FaultKind::Partition => is_target(sender) != is_target(receiver),
                kind => kind.is_outage() && is_target(receiver),
            }
        });
        outages.map(|fault| self.get_timestamp(fault.end_ms)).max()
    }
}
