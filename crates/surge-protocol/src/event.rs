//! The inputs and outputs of the state machine.

use std::{net::SocketAddr, ops::RangeInclusive, sync::Arc, time::Duration};

use surge_consensus::{Height, PoolKeys, Timestamp};
use surge_core::{
    ClientKey, Metric, PeerId, PeerInfo, Priority, Problem, Record, SubmissionId, SubmitError,
    TICK_INTERVAL, WriteTicket,
};
use surge_ledger::VerifiedTransaction;
use surge_mempool::{GatewayPoolEvent, PoolChange};

use crate::{Job, JobResult, Message, Notification, finality::SigningRecord};

/// A gap this long between events means that the process was suspended, so its view is stale.
pub const SUSPENSION_THRESHOLD: Duration = Duration::from_secs(4);

/// Returns the time without a tick after one that took `duration`, which replaces `last_duration`.
///
/// On a slow CPU the next tick is already due, and would starve the inputs and the workers. A single
/// long tick causes no pause, because the thread may only have been descheduled.
pub fn compute_tick_pause(last_duration: &mut Duration, duration: Duration) -> Duration {
    (3 * std::mem::replace(last_duration, duration).min(duration)).min(8 * TICK_INTERVAL)
}

/// What a driver runs: a [`Node`](crate::Node), or a test wrapper around one.
pub trait StateMachine: Send {
    /// Processes one event. `now` is monotonic, and was the wall clock's time at the node's creation.
    fn handle_event(&mut self, now: Timestamp, event: Event);

    /// Returns the protocol's time at the last event. It omits a step of the wall clock that is not accepted.
    fn get_time(&self) -> Timestamp;

    /// Returns the next action for the driver. Call it until `None` after every event.
    fn poll_output(&mut self) -> Option<Output>;

    /// Returns the current value of every protocol counter and gauge.
    fn collect_metrics(&self) -> Vec<Metric>;
}

/// An input of the state machine.
#[derive(Debug)]
pub enum Event {
    /// Sent at every multiple of [`TICK_INTERVAL`] on the node's clock. Missed ticks are skipped.
    Tick {
        /// Bytes of [`Output::Send`] messages that wait for the uplink.
        uplink_queue_bytes: u64,
    },
    PeerConnected {
        peer: PeerId,
        info: PeerInfo,
    },
    /// Also follows an [`Output::Disconnect`].
    PeerDisconnected {
        peer: PeerId,
    },
    /// An [`Output::Connect`] failed or timed out.
    ConnectFailed {
        address: SocketAddr,
    },
    Message {
        peer: PeerId,
        message: Message,
    },
    /// A client's transaction. The driver has run the stateless checks on its own threads.
    Submit {
        id: SubmissionId,
        client: ClientKey,
        transaction: Arc<VerifiedTransaction>,
    },
    GatewayPool(GatewayPoolEvent),
    JobFinished(JobResult),
    /// Follows the results of each [`Output::Job`], with its `worker`.
    WorkerIdle(usize),
    /// Every write up to and including this ticket is durable and visible to [`Store`](surge_core::Store).
    Written(WriteTicket),
    /// The signature log holds the signed messages of these writes, whose `Written` comes later.
    SignaturesLogged(RangeInclusive<WriteTicket>),
    /// An object of the confirmed block at this height could not be read.
    BlockDamaged(Height),
    /// A problem that only the driver can observe began or ended.
    HostProblem {
        problem: Problem,
        is_present: bool,
    },
    /// The wall clock's time, which may step in either direction. It precedes each tick, unless
    /// the wall clock always equals the monotonic one.
    WallClock(Timestamp),
    /// The current addresses of the configured names.
    AddressesResolved(crate::peers::ConfiguredAddresses),
    /// The operator has installed new keys.
    PoolKeysReplaced(Box<PoolKeys>),
}

/// An action for the driver.
#[derive(Debug)]
#[allow(
    clippy::large_enum_variant,
    reason = "a box would allocate for every vote"
)]
pub enum Output {
    /// Messages to one peer at one priority arrive in order, or the connection ends. The uplink
    /// serves priorities strictly, across all peers.
    Send {
        peer: PeerId,
        priority: Priority,
        message: Message,
    },
    Connect {
        address: SocketAddr,
    },
    Disconnect {
        peer: PeerId,
        reason: String,
    },
    /// Its `worker` is idle, and must run it now.
    Job(Job),
    /// Stores `records` atomically, after all earlier writes. A failed write is retried; it is
    /// never acknowledged or skipped. A single [`Record::Signed`] that is not urgent also goes to
    /// the signature log at once.
    Write {
        ticket: WriteTicket,
        records: Vec<Record>,
        /// Whether a client or a checkpoint waits for this write. Others may wait for a group commit.
        is_urgent: bool,
    },
    /// Replaces the signing record. It must be durable before [`Event::Written`] reports the next
    /// [`Output::Write`].
    WriteSigningRecord(SigningRecord),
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
    Notify(Notification),
    /// The node must be created again from its store, because its time is far ahead of the wall clock.
    Restart,
}
