//! One machine: its clock, disk and link, and the faults that stop and start its node process.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use surge_consensus::{BlockHash, Timestamp};
use surge_core::{ChainView, SubmissionId};
use surge_crypto::Hash32;
use surge_protocol::finality::SigningRecord;

use super::{
    audit::SigningAudit,
    disk::Disk,
    event_queue::{EventQueue, NEVER},
    feed::FeedServer,
    metrics::MetricTotals,
    process::Process,
    transport::{IDLE_TIMEOUT, Packet, Transport},
    world::World,
};
use crate::{
    client::is_honest,
    record::{Answer, Counter, CounterSample, EbEvent},
    scenario::FaultKind,
};

/// Something that the clients of a host can observe.
pub enum Observation {
    Started,
    Killed,
    Paused,
    Resumed,
    ChainChanged(Arc<ChainView>),
    ReadinessChanged(surge_core::Readiness),
    BlockAdopted(BlockHash),
    EbProgressed(EbEvent),
    BackfillChanged(u64),
    Answered(SubmissionId, Answer),
}

/// A step of the fault schedule. The indexes refer to the plan's faults.
enum FaultStep {
    BackUpDisk(usize),
    /// Starts, pauses, resumes or kills the process, as the active faults require.
    UpdateProcess,
    DamageDisk(usize),
}

/// One machine. Within a window it runs independently of all others.
pub struct Host<'a> {
    pub world: &'a World<'a>,
    pub index: usize,
    pub now: Timestamp,
    /// How far the host's clock is ahead of virtual time.
    pub clock_offset: Duration,
    pub rng: ChaCha8Rng,
    pub disk: Disk,
    /// No fault of the disk affects it.
    pub signing_record: SigningRecord,
    pub transport: Transport<'a>,
    /// `None` while the node is killed.
    pub process: Option<Box<Process>>,
    /// The traffic whose CPU time the process has been charged.
    pub charged_ip_bytes: u64,
    pub is_paused: bool,
    /// `None` for a relay or a Byzantine pool.
    pub audit: Option<SigningAudit>,
    pub observations: Vec<(Timestamp, Observation)>,
    pub feed: FeedServer,
    /// The metrics of the processes that have ended.
    pub metrics: MetricTotals,
    packets: EventQueue<Packet>,
    fault_steps: EventQueue<FaultStep>,
    disk_backups: BTreeMap<usize, Disk>,
}

impl<'a> Host<'a> {
    pub fn new(world: &'a World<'a>, index: usize) -> Self {
        let plan = world.plan;
        let seed_parts = [plan.scenario.seed, index as u64].map(u64::to_le_bytes);
        let mut rng = ChaCha8Rng::from_seed(
            Hash32::digest_parts("surge/simulator/host", &[seed_parts.as_flattened()]).0,
        );
        let honest_pool = plan.nodes[index]
            .keys
            .pool
            .as_ref()
            .filter(|_| is_honest(&plan.faults, index));
        Self {
            world,
            index,
            now: world.config.start_time,
            clock_offset: rng.random_range(Duration::ZERO..=world.settings.max_clock_offset),
            transport: Transport::new(world, index, ChaCha8Rng::from_rng(&mut rng)),
            rng,
            disk: world.create_disk(index),
            signing_record: SigningRecord::default(),
            process: None,
            charged_ip_bytes: 0,
            is_paused: false,
            audit: honest_pool.map(|keys| SigningAudit::new(index, keys.pool_id)),
            observations: Vec::new(),
            feed: FeedServer::default(),
            metrics: MetricTotals::default(),
            packets: EventQueue::default(),
            fault_steps: schedule_faults(world, index),
            disk_backups: BTreeMap::new(),
        }
    }

    /// Runs everything that happens on this host before `end_time`.
    pub fn run_until(&mut self, end_time: Timestamp) {
        for packet in self.world.inboxes[self.index].lock().drain(..) {
            self.packets
                .push_with_sequence(packet.arrival_time, packet.sequence, packet);
        }
        loop {
            let process = self.process.as_ref().filter(|_| !self.is_paused);
            let process_time = process.map_or(NEVER, |process| {
                process.get_next_time(self.transport.get_next_event_time())
            });
            let next_time = process_time
                .min(self.packets.get_next_time())
                .min(self.fault_steps.get_next_time());
            self.now = next_time.clamp(self.now, end_time);
            if self.is_paused {
                self.transport.suspend_until(self.now);
            }
            self.transport.transmit_until(self.now);
            if self.now == end_time {
                let config = &self.world.config;
                return self.feed.publish_events(config, config.get_slot(self.now));
            } else if let Some(step) = self.fault_steps.pop_due(self.now) {
                self.run_fault_step(step);
            } else if let Some(packet) = self.packets.pop_due(self.now) {
                self.receive_packet(packet);
            } else {
                self.step_process();
            }
        }
    }

    /// Whether the node answers requests.
    pub fn is_running(&self) -> bool {
        self.process.is_some() && !self.is_paused
    }

    /// Returns the counters of the running process.
    pub fn sample_counters(&self) -> Option<CounterSample> {
        let process = self.process.as_ref().filter(|_| !self.is_paused)?;
        let counters = &self.transport.counters;
        let bytes_by_kind = counters
            .received_bytes_by_kind
            .iter()
            .map(|(&kind, &bytes)| (kind.to_owned(), bytes));
        let mut sample = CounterSample {
            at_ms: self.world.get_run_time(self.now),
            received_ip_bytes: counters.received_ip_bytes,
            sent_ip_bytes: counters.sent_ip_bytes,
            received_bytes_by_kind: bytes_by_kind.collect(),
            cpu_ms: process.cpu.get_used_time().as_millis() as u64,
            ..CounterSample::default()
        };
        sample.add_count(Counter::DiskMs, process.sync_time.as_millis() as u64);
        for metric in process.machine.collect_metrics() {
            sample.add_metric(metric.name, metric.value);
        }
        Some(sample)
    }

    /// Adds the metrics of a process that is about to end to `self.metrics`.
    pub fn accumulate_metrics(&mut self, includes_gauges: bool) {
        let metrics = self
            .process
            .iter()
            .flat_map(|process| process.machine.collect_metrics());
        for metric in metrics.filter(|metric| includes_gauges || metric.name.ends_with("_total")) {
            self.metrics.add_metric(metric);
        }
    }

    /// The sender retransmits a packet until the outage ends or the connection times out.
    fn receive_packet(&mut self, packet: Packet) {
        match self
            .world
            .get_outage_end(self.now, packet.sender, self.index)
        {
            None => self.transport.receive_packet(self.now, packet),
            Some(end_time) if end_time < packet.arrival_time + IDLE_TIMEOUT => {
                self.packets
                    .push_with_sequence(end_time, packet.sequence, packet);
            }
            Some(_) => {}
        }
    }

    fn run_fault_step(&mut self, step: FaultStep) {
        match step {
            FaultStep::BackUpDisk(fault_index) => {
                self.disk_backups.insert(fault_index, self.disk.clone());
            }
            FaultStep::UpdateProcess => self.update_process(),
            FaultStep::DamageDisk(fault_index) => self.damage_disk(fault_index),
        }
    }

    fn update_process(&mut self) {
        let faults = self
            .world
            .iter_active_faults(self.now)
            .filter(|fault| fault.nodes.contains(&self.index));
        let kinds: Vec<_> = faults.map(|fault| fault.kind).collect();
        if kinds.iter().any(|kind| kind.is_crash()) {
            self.is_paused = false;
            return self.kill_process();
        }
        match &mut self.process {
            Some(process) => process
                .cpu
                .set_core_count(self.now, self.world.get_core_count(self.now, self.index)),
            None => self.start_process(),
        }
        if self.is_paused != kinds.contains(&FaultKind::Pause) {
            self.is_paused = !self.is_paused;
            self.observations.push((
                self.now,
                if self.is_paused {
                    Observation::Paused
                } else {
                    Observation::Resumed
                },
            ));
        }
    }

    fn damage_disk(&mut self, fault_index: usize) {
        if self.world.plan.faults[fault_index].kind == FaultKind::CorruptDisk {
            return self.disk.corrupt_records(self.rng.random());
        }
        self.disk = self
            .disk_backups
            .remove(&fault_index)
            .unwrap_or_else(|| self.world.create_disk(self.index));
        if let Some(audit) = &mut self.audit {
            audit.handle_disk_loss();
        }
    }
}

fn schedule_faults(world: &World, node: usize) -> EventQueue<FaultStep> {
    let mut steps = EventQueue::default();
    steps.push(world.config.start_time, FaultStep::UpdateProcess);
    let faults = world.plan.faults.iter().enumerate();
    for (index, fault) in
        faults.filter(|(_, fault)| fault.nodes.contains(&node) && fault.start_ms < fault.end_ms)
    {
        let start_time = world.get_timestamp(fault.start_ms);
        steps.push(start_time, FaultStep::UpdateProcess);
        steps.push(world.get_timestamp(fault.end_ms), FaultStep::UpdateProcess);
        if fault.kind == FaultKind::OldDisk {
            steps.push(
                world.get_timestamp(fault.start_ms / 2),
                FaultStep::BackUpDisk(index),
            );
        }
        if fault.kind.is_crash() && fault.kind != FaultKind::Kill {
            steps.push(start_time, FaultStep::DamageDisk(index));
        }
    }
    steps
}
