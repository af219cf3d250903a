//! A [`Host`] for tests and benchmarks, which records what the mempool asks it to do.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use surge_codec::Dictionary;
use surge_consensus::{ChainConfig, Timestamp};
use surge_core::{
    JobId, JobPriority, NodeSettings, PeerId, Priority, ProtocolLimits, Readiness, Record,
    WireVersion, WriteTicket,
};

use crate::{Host, Job, MempoolMessage, Output};

/// One request of the mempool to its host.
#[derive(Debug)]
pub enum Action {
    Emit(Output),
    Send(PeerId, MempoolMessage),
    Write(WriteTicket, Vec<Record>),
    Run(Job),
}

/// A node with default settings and idle workers, whose peers speak the latest wire version.
#[derive(Debug)]
pub struct TestHost {
    pub now: Timestamp,
    pub limits: ProtocolLimits,
    pub readiness: Readiness,
    pub written_ticket: WriteTicket,
    dictionary: Arc<Dictionary>,
    rng: ChaCha8Rng,
    /// The time of each write, in the order of the tickets.
    write_times: Vec<Timestamp>,
    last_job_id: JobId,
    jobs: BTreeMap<(JobPriority, JobId), Job>,
    actions: VecDeque<Action>,
    violations: VecDeque<(PeerId, String)>,
}

impl TestHost {
    /// Creates a host at the start time of the chain of `config`.
    pub fn new(config: &ChainConfig) -> Self {
        Self {
            now: config.start_time,
            limits: ProtocolLimits::from_genesis(config, &NodeSettings::default()),
            readiness: Readiness::default(),
            written_ticket: WriteTicket::default(),
            dictionary: Arc::default(),
            rng: ChaCha8Rng::from_seed([0; 32]),
            write_times: Vec::new(),
            last_job_id: JobId::default(),
            jobs: BTreeMap::new(),
            actions: VecDeque::new(),
            violations: VecDeque::new(),
        }
    }

    /// Returns the next action. Jobs follow all other actions, in the order of their priorities.
    pub fn poll_action(&mut self) -> Option<Action> {
        (self.actions.pop_front()).or_else(|| self.poll_job().map(Action::Run))
    }

    /// Returns the queued job with the highest priority.
    pub fn poll_job(&mut self) -> Option<Job> {
        self.jobs.pop_first().map(|(_, job)| job)
    }

    pub fn poll_violation(&mut self) -> Option<(PeerId, String)> {
        self.violations.pop_front()
    }
}

impl Host for TestHost {
    fn now(&self) -> Timestamp {
        self.now
    }

    fn limits(&self) -> &ProtocolLimits {
        &self.limits
    }

    fn readiness(&self) -> &Readiness {
        &self.readiness
    }

    fn dictionary(&self) -> &Arc<Dictionary> {
        &self.dictionary
    }

    fn rng(&mut self) -> &mut ChaCha8Rng {
        &mut self.rng
    }

    fn emit(&mut self, output: Output) {
        self.actions.push_back(Action::Emit(output));
    }

    fn send(&mut self, peer: PeerId, _: Priority, message: MempoolMessage) {
        self.actions.push_back(Action::Send(peer, message));
    }

    fn count_link_bytes(&self, message: &MempoolMessage) -> u64 {
        minicbor::len(message) as u64
    }

    fn get_peer_version(&self, _: PeerId) -> WireVersion {
        WireVersion::LATEST
    }

    fn report_violation(&mut self, peer: PeerId, reason: String) {
        self.violations.push_back((peer, reason));
    }

    fn write(&mut self, records: Vec<Record>) -> WriteTicket {
        self.write_times.push(self.now);
        let ticket = WriteTicket(self.write_times.len() as u64);
        self.actions.push_back(Action::Write(ticket, records));
        ticket
    }

    fn write_urgently(&mut self, records: Vec<Record>) -> WriteTicket {
        self.write(records)
    }

    fn written_ticket(&self) -> WriteTicket {
        self.written_ticket
    }

    fn get_write_delay(&self) -> Duration {
        let oldest_time = self.write_times.get(self.written_ticket.0 as usize);
        oldest_time.map_or(Duration::ZERO, |time| self.now.duration_since(*time))
    }

    fn spawn(&mut self, job: Job) -> JobId {
        self.last_job_id.0 += 1;
        self.jobs.insert((job.priority, self.last_job_id), job);
        self.last_job_id
    }

    fn raise_priority(&mut self, id: JobId, priority: JobPriority) {
        let entry = self.jobs.extract_if(.., |key, _| key.1 == id).next();
        if let Some((_, mut job)) = entry {
            job.priority = job.priority.min(priority);
            self.jobs.insert((job.priority, id), job);
        }
    }

    fn get_slowdown(&self) -> f64 {
        1.0
    }

    fn get_sustained_slowdown(&self) -> f64 {
        1.0
    }

    fn update_shortage(&mut self, _: Duration, _: Duration) {}

    fn is_cpu_scarce(&self) -> bool {
        false
    }
}
