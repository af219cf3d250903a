//! What the mempool reads from the node that runs it, and what it asks that node to do.

use std::{fmt, sync::Arc, time::Duration};

use rand_chacha::ChaCha8Rng;
use surge_codec::Dictionary;
use surge_consensus::Timestamp;
use surge_core::{
    JobId, JobPriority, PeerId, Priority, ProtocolLimits, Readiness, Record, Store, SubmissionId,
    SubmitError, WireVersion, WriteTicket,
};

use crate::{FeeFloor, MempoolJobResult, MempoolMessage, PendingChange, PoolChange};

/// The handle that the mempool's methods take.
pub type Effects = dyn Host;

/// The time, the disk, the workers and the peers of a node. No method blocks.
pub trait Host {
    /// Returns the time of the event being processed. It never decreases.
    fn now(&self) -> Timestamp;

    fn limits(&self) -> &ProtocolLimits;

    fn readiness(&self) -> &Readiness;

    /// Returns the strings of recent blocks, with which bundles are compressed.
    fn dictionary(&self) -> &Arc<Dictionary>;

    fn rng(&mut self) -> &mut ChaCha8Rng;

    fn emit(&mut self, output: Output);

    /// Sends `message`, unless the version of `peer` is too old to decode it.
    fn send(&mut self, peer: PeerId, priority: Priority, message: MempoolMessage);

    /// Returns the bytes that `message` occupies on the link.
    fn count_link_bytes(&self, message: &MempoolMessage) -> u64;

    /// Returns the newest wire version that both this node and `peer` speak.
    fn get_peer_version(&self, peer: PeerId) -> WireVersion;

    /// Reports a message that no honest node sends. The peer is disconnected and banned.
    fn report_violation(&mut self, peer: PeerId, reason: String);

    /// Stores `records` with the next periodic group commit.
    fn write(&mut self, records: Vec<Record>) -> WriteTicket;

    /// Stores `records` without delay, because a client waits for them.
    fn write_urgently(&mut self, records: Vec<Record>) -> WriteTicket;

    /// Returns the newest durable write.
    fn written_ticket(&self) -> WriteTicket;

    /// Returns the age of the oldest write that is not durable.
    fn get_write_delay(&self) -> Duration;

    /// Queues `job`, whose result returns through [`Mempool::handle_job_result`](crate::Mempool::handle_job_result).
    fn spawn(&mut self, job: Job) -> JobId;

    /// Gives a queued job `priority`, if that is higher than its own.
    fn raise_priority(&mut self, id: JobId, priority: JobPriority);

    /// Returns how many times longer than their estimates the ledger jobs take, and at least 1.
    fn get_slowdown(&self) -> f64;

    /// Returns the part of [`Self::get_slowdown`] that is not caused by a short burst of jobs.
    fn get_sustained_slowdown(&self) -> f64;

    /// Reports the `wait` of bundles for the CPU. A shortage ends after `idle_timeout` without a wait.
    fn update_shortage(&mut self, wait: Duration, idle_timeout: Duration);

    fn is_cpu_scarce(&self) -> bool;
}

/// What the mempool tells the node's clients.
#[derive(Debug)]
pub enum Output {
    /// `Ok` means that the transaction is on disk as pending, or already on the chain.
    SubmitResult {
        id: SubmissionId,
        result: Result<(), SubmitError>,
    },
    /// At a member of a gateway pool, replaces the [`Output::SubmitResult`] of a valid transaction.
    Propose {
        id: SubmissionId,
        changes: Vec<PoolChange>,
    },
    PendingChanged(PendingChange),
    /// The lowest admissible fee changed. It starts at the minimum.
    FeeFloorChanged(FeeFloor),
}

type JobFunction = Box<dyn FnOnce(&dyn Store) -> MempoolJobResult + Send>;

/// A function that the node runs on a worker. Jobs may finish in any order.
pub struct Job {
    /// Label for metrics and logs.
    pub name: &'static str,
    pub priority: JobPriority,
    /// Estimated CPU time, from [`surge_core::cost`].
    pub cost: Duration,
    function: JobFunction,
}

impl Job {
    pub(crate) fn new(
        name: &'static str,
        priority: JobPriority,
        cost: Duration,
        function: impl FnOnce(&dyn Store) -> MempoolJobResult + Send + 'static,
    ) -> Self {
        Self {
            name,
            priority,
            cost,
            function: Box::new(function),
        }
    }

    pub fn run(self, store: &dyn Store) -> MempoolJobResult {
        (self.function)(store)
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name)
    }
}
