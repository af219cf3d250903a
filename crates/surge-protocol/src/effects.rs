//! The handle through which components read the time and emit outputs.

mod mempool;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use surge_codec::Dictionary;
use surge_consensus::Timestamp;
use surge_core::{
    JobId, PeerId, Priority, Problem, ProtocolLimits, Readiness, Record, VersionedMessage,
    WireVersion, WriteTicket,
};

use crate::{Job, JobScheduler, Message, Notification, Output};

const STALL_THRESHOLD: Duration = Duration::from_secs(5);

/// The time, the limits, the random number generator, the jobs and the output queue of one node.
#[derive(Debug)]
pub struct Effects {
    /// The time of the event being processed. It never decreases.
    pub now: Timestamp,
    pub limits: ProtocolLimits,
    pub rng: ChaCha8Rng,
    pub readiness: Readiness,
    pub jobs: JobScheduler,
    /// The newest durable write.
    pub written_ticket: WriteTicket,
    /// The writes of the newest sync of the signature log.
    pub logged_tickets: RangeInclusive<WriteTicket>,
    /// Bytes that waited for the uplink at the last tick.
    pub uplink_queue_bytes: u64,
    /// Link bytes of the messages without diffusion data that were sent since the last tick.
    pub(crate) sent_control_bytes: u64,
    /// The timeout from which all components derive their retries. It grows under congestion.
    pub request_timeout: Duration,
    /// The strings of recent blocks. Diffusion updates it.
    pub dictionary: Arc<Dictionary>,
    pub(crate) peer_versions: BTreeMap<PeerId, WireVersion>,
    last_ticket: WriteTicket,
    /// When each write after `written_ticket` was emitted.
    write_times: VecDeque<Timestamp>,
    /// The end of the last suspension of the process.
    pub(crate) resume_time: Timestamp,
    pub(crate) outputs: VecDeque<Output>,
    violations: VecDeque<(PeerId, String)>,
}

impl Effects {
    pub fn new(now: Timestamp, random_seed: [u8; 32], limits: ProtocolLimits) -> Self {
        Self {
            now,
            limits,
            rng: ChaCha8Rng::from_seed(random_seed),
            readiness: Readiness::default(),
            jobs: JobScheduler::new(limits.base.core_count),
            write_times: VecDeque::new(),
            resume_time: now,
            written_ticket: WriteTicket::default(),
            logged_tickets: WriteTicket::default()..=WriteTicket::default(),
            uplink_queue_bytes: 0,
            sent_control_bytes: 0,
            request_timeout: crate::requests::MIN_TIMEOUT,
            dictionary: Arc::default(),
            peer_versions: BTreeMap::new(),
            last_ticket: WriteTicket::default(),
            outputs: VecDeque::new(),
            violations: VecDeque::new(),
        }
    }

    pub fn emit(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    /// Sends `message`, unless the version of `peer` is too old to decode it.
    pub fn send(&mut self, peer: PeerId, priority: Priority, message: impl Into<Message>) {
        let message = message.into();
        let version = self.get_peer_version(peer);
        // The second test may scan the transactions of a bundle.
        if version == WireVersion::LATEST || message.get_min_version() <= version {
            self.sent_control_bytes += message.count_control_bytes();
            self.emit(Output::Send {
                peer,
                priority,
                message,
            });
        }
    }

    /// Returns the newest wire version that both this node and `peer` speak.
    pub fn get_peer_version(&self, peer: PeerId) -> WireVersion {
        *self
            .peer_versions
            .get(&peer)
            .unwrap_or(&WireVersion::LATEST)
    }

    pub fn spawn(&mut self, job: Job) -> JobId {
        self.jobs.add_job(self.now, job)
    }

    pub fn notify(&mut self, notification: Notification) {
        self.emit(Output::Notify(notification));
    }

    /// Stores `records` with the next periodic group commit.
    pub fn write(&mut self, records: Vec<Record>) -> WriteTicket {
        self.emit_write(records, false)
    }

    /// Stores `records` without delay, because a client or a checkpoint waits for them.
    pub fn write_urgently(&mut self, records: Vec<Record>) -> WriteTicket {
        self.emit_write(records, true)
    }

    /// Returns whether the [`Record::Signed`] of `ticket` has become durable, in the log or the store.
    /// `ticket` must be of [`Self::write`]: an urgent write can lie in `logged_tickets` without being logged.
    pub fn is_signature_durable(&self, ticket: WriteTicket) -> bool {
        ticket <= self.written_ticket || self.logged_tickets.contains(&ticket)
    }

    /// Reports a message that no honest node sends. The peer is disconnected and banned.
    pub fn report_violation(&mut self, peer: PeerId, reason: impl ToString) {
        self.violations.push_back((peer, reason.to_string()));
    }

    /// Returns the age of the oldest write that is not durable.
    pub fn get_write_delay(&self) -> Duration {
        let pending_count = (self.last_ticket.0.saturating_sub(self.written_ticket.0)) as usize;
        let pending_times = self.write_times.iter().rev().take(pending_count);
        self.measure_running_time(pending_times.copied().next_back())
    }

    /// Returns the problems of a disk or of workers that have completed nothing for seconds.
    pub(crate) fn find_stalls(&self) -> [Option<Problem>; 2] {
        let job_delay = self.measure_running_time(self.jobs.find_stall_start());
        [
            (Problem::StoreStalled, self.get_write_delay()),
            (Problem::WorkerStalled, job_delay),
        ]
        .map(|(problem, delay)| (delay > STALL_THRESHOLD).then_some(problem))
    }

    /// Excludes suspensions of the process, during which no other thread could run either.
    fn measure_running_time(&self, start_time: Option<Timestamp>) -> Duration {
        start_time.map_or(Duration::ZERO, |time| {
            self.now.duration_since(time.max(self.resume_time))
        })
    }

    pub fn poll_violation(&mut self) -> Option<(PeerId, String)> {
        self.violations.pop_front()
    }

    fn emit_write(&mut self, records: Vec<Record>, is_urgent: bool) -> WriteTicket {
        let pending_count = self.last_ticket.0.saturating_sub(self.written_ticket.0) as usize;
        self.write_times
            .drain(..self.write_times.len().saturating_sub(pending_count));
        self.write_times.push_back(self.now);
        self.last_ticket.0 += 1;
        self.emit(Output::Write {
            ticket: self.last_ticket,
            records,
            is_urgent,
        });
        self.last_ticket
    }
}
