//! The handle through which components read the time and emit outputs.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use surge_consensus::Timestamp;
use surge_ledger::ProtocolVersion;

use crate::{
    Job, Message, Notification, Output, PeerId, Priority, ProtocolLimits, Readiness, Record,
    VersionedMessage, WriteTicket,
};

/// The time, the limits, the random number generator and the output queue of one node.
#[derive(Debug)]
pub struct Effects {
    /// The time of the event being processed. It never decreases.
    pub now: Timestamp,
    pub limits: ProtocolLimits,
    pub rng: ChaCha8Rng,
    pub readiness: Readiness,
    /// The newest durable write.
    pub written_ticket: WriteTicket,
    /// Bytes that waited for the uplink at the last tick.
    pub uplink_queue_bytes: u64,
    /// The timeout from which all components derive their retries. It grows under congestion.
    pub request_timeout: Duration,
    pub(crate) peer_versions: BTreeMap<PeerId, ProtocolVersion>,
    last_ticket: WriteTicket,
    outputs: VecDeque<Output>,
    violations: VecDeque<(PeerId, String)>,
}

impl Effects {
    pub fn new(now: Timestamp, random_seed: [u8; 32], limits: ProtocolLimits) -> Self {
        Self {
            now,
            limits,
            rng: ChaCha8Rng::from_seed(random_seed),
            readiness: Readiness::default(),
            written_ticket: WriteTicket::default(),
            uplink_queue_bytes: 0,
            request_timeout: crate::requests::MIN_TIMEOUT,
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
        if message.get_min_version() <= self.get_peer_version(peer) {
            self.emit(Output::Send {
                peer,
                priority,
                message,
            });
        }
    }

    /// Returns the newest version that both this node and `peer` implement.
    pub fn get_peer_version(&self, peer: PeerId) -> ProtocolVersion {
        *self
            .peer_versions
            .get(&peer)
            .unwrap_or(&ProtocolVersion::LATEST)
    }

    pub fn spawn(&mut self, job: Job) {
        self.emit(Output::Job(job));
    }

    pub fn notify(&mut self, notification: Notification) {
        self.emit(Output::Notify(notification));
    }

    /// Stores `records` with the next periodic group commit.
    pub fn write(&mut self, records: Vec<Record>) -> WriteTicket {
        self.emit_write(records, false)
    }

    /// Stores `records` without delay, because a client or a consensus message waits for them.
    pub fn write_urgently(&mut self, records: Vec<Record>) -> WriteTicket {
        self.emit_write(records, true)
    }

    /// Reports a message that no honest node sends. The peer is disconnected and banned.
    pub fn report_violation(&mut self, peer: PeerId, reason: impl ToString) {
        self.violations.push_back((peer, reason.to_string()));
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn poll_violation(&mut self) -> Option<(PeerId, String)> {
        self.violations.pop_front()
    }

    fn emit_write(&mut self, records: Vec<Record>, is_urgent: bool) -> WriteTicket {
        self.last_ticket.0 += 1;
        self.emit(Output::Write {
            ticket: self.last_ticket,
            records,
            is_urgent,
        });
        self.last_ticket
    }
}
