//! Feeds events to the state machine and routes its outputs to the other threads.

use std::{
    collections::{HashMap, HashSet},
    mem,
    sync::{
        atomic::Ordering,
        mpsc::{Receiver, Sender},
    },
    time::{Duration, Instant},
};

use surge_api::{ApiState, Submission};
use surge_core::{
    MAX_MESSAGE_BYTES, PeerId, Priority, Problem, Record, SubmissionId, SubmitError, TICK_INTERVAL,
};
use surge_crypto::codec;
use surge_protocol::{
    Event, InputQueue, Job, Message, Notification, Output, StateMachine, chain::ChainMessage,
    clock::ClockMessage, compute_tick_pause, finality::SigningRecord,
};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::{
    Shared,
    decoder::{DecodedMessage, EncodedMessage},
    disk::WriteRequest,
    pending_writes::PendingWrites,
    signature_log::SignedMessage,
};
use crate::{
    clock::{self, MonotonicClock},
    network::{Command, IngressPermit, Network, NetworkEvent},
};

/// Period at which the protocol's metrics are copied for the API.
const METRICS_INTERVAL: Duration = Duration::from_millis(250);
/// Exceeds the longest delay between two dials of one address.
const INCOMPATIBILITY_REPORT_DURATION: Duration = Duration::from_secs(120);
/// Longest time for which the loop handles queued inputs before it looks for more urgent ones.
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// What other threads send to the event loop. Each source bounds its own share of the channel.
pub enum Input {
    Network(Vec<NetworkEvent>),
    /// Bulk messages. They may follow the end of their connection.
    Decoded(Vec<DecodedMessage<IngressPermit>>),
    /// A permit counts its submission as outstanding until it is answered.
    Submissions(Vec<(Submission, OwnedSemaphorePermit)>),
    /// The submissions that a member of a gateway pool validates. It has no others.
    PoolSubmissions(Vec<Event>),
    /// Results of jobs and writes, and changes of the host.
    Events(Vec<Event>),
    Stop,
}

/// One entry of the [`InputQueue`].
#[allow(
    clippy::large_enum_variant,
    reason = "a box would allocate for every result"
)]
enum QueuedInput {
    Event(Event),
    Network(NetworkEvent),
    Decoded(DecodedMessage<IngressPermit>),
    Submissions(Vec<(Submission, OwnedSemaphorePermit)>),
    PoolSubmissions(Vec<Event>),
}

type Reply = (
    oneshot::Sender<Result<(), SubmitError>>,
    OwnedSemaphorePermit,
);

/// Owns the state machine. Dropping it ends the other threads.
pub struct EventLoop<'a> {
    machine: Box<dyn StateMachine>,
    clock: MonotonicClock,
    shared: &'a Shared,
    api: &'a ApiState,
    network: Network,
    disk: Sender<Vec<WriteRequest>>,
    signatures: Sender<SignedMessage>,
    /// The writes of the current input, which go to the disk thread together to share a sync.
    writes: Vec<WriteRequest>,
    workers: Vec<Sender<Job>>,
    queue: InputQueue<QueuedInput>,
    /// Goes to the disk thread with the next write.
    signing_record: Option<SigningRecord>,
    commands: Vec<Command>,
    /// Whether `commands` floods a header.
    has_unsent_header: bool,
    replies: HashMap<SubmissionId, Reply>,
    last_submission: SubmissionId,
    pending_writes: PendingWrites,
    /// The connected peers. One whose message was dropped is removed, so that no later one is delivered.
    open_peers: HashSet<PeerId>,
    needs_restart: bool,
    incompatible_peer_seen_at: Option<Instant>,
    reports_incompatible_peer: bool,
}

impl<'a> EventLoop<'a> {
    pub fn new(
        machine: Box<dyn StateMachine>,
        clock: MonotonicClock,
        shared: &'a Shared,
        api: &'a ApiState,
        network: Network,
        (disk, signatures): (Sender<Vec<WriteRequest>>, Sender<SignedMessage>),
        workers: Vec<Sender<Job>>,
    ) -> Self {
        Self {
            machine,
            clock,
            shared,
            api,
            network,
            disk,
            signatures,
            writes: Vec::new(),
            workers,
            queue: InputQueue::default(),
            signing_record: None,
            commands: Vec::new(),
            has_unsent_header: false,
            replies: HashMap::new(),
            last_submission: SubmissionId(0),
            pending_writes: PendingWrites::default(),
            open_peers: HashSet::new(),
            needs_restart: false,
            incompatible_peer_seen_at: None,
            reports_incompatible_peer: false,
        }
    }

    /// Runs until [`Input::Stop`] or [`Output::Restart`], and returns whether it was the latter.
    pub fn run(mut self, inputs: &Receiver<Input>) -> bool {
        let tick_us = TICK_INTERVAL.as_micros() as u64;
        let metrics = &self.shared.metrics;
        let (mut last_tick_index, mut input_deadline) = (0, Instant::now());
        let mut last_tick_duration = Duration::ZERO;
        let mut next_metrics_update = Instant::now();
        while !self.needs_restart {
            let now = clock::get_time();
            let tick_index = now.0 / tick_us;
            if Instant::now() >= input_deadline
                && mem::replace(&mut last_tick_index, tick_index) != tick_index
            {
                let (start_time, uptime) = (Instant::now(), clock::get_uptime());
                let wall_time = clock::get_time();
                self.handle_event(Event::WallClock(wall_time));
                self.handle_event(Event::Tick {
                    uplink_queue_bytes: metrics.uplink_queue_bytes.get() as u64,
                });
                self.api
                    .handle_tick(self.machine.get_time(), uptime, wall_time);
                self.flush_outputs();
                if Instant::now() >= next_metrics_update {
                    next_metrics_update = Instant::now() + METRICS_INTERVAL;
                    self.report_problems();
                    metrics.set_protocol_metrics(self.machine.collect_metrics());
                }
                let pause = compute_tick_pause(&mut last_tick_duration, start_time.elapsed());
                input_deadline = Instant::now() + pause;
            }
            let timeout_us = ((tick_index + 1) * tick_us).saturating_sub(clock::get_time().0);
            let timeout = match self.queue.is_empty() || self.pending_writes.is_full() {
                true => Duration::from_micros(timeout_us).min(TICK_INTERVAL),
                false => Duration::ZERO,
            };
            for input in inputs
                .recv_timeout(timeout)
                .into_iter()
                .chain(inputs.try_iter())
            {
                match input {
                    Input::Events(events) => events
                        .into_iter()
                        .for_each(|event| self.queue.push_result(QueuedInput::Event(event))),
                    Input::Network(events) => events
                        .into_iter()
                        .for_each(|event| self.queue_network_event(event)),
                    Input::Decoded(messages) => messages.into_iter().for_each(|message| {
                        let EncodedMessage { peer, priority, .. } = message.source;
                        self.queue
                            .push_message(peer, priority, QueuedInput::Decoded(message))
                    }),
                    Input::Submissions(batch) => {
                        self.queue.push_submission(QueuedInput::Submissions(batch))
                    }
                    Input::PoolSubmissions(events) => self
                        .queue
                        .push_submission(QueuedInput::PoolSubmissions(events)),
                    Input::Stop => return false,
                }
            }
            self.handle_queued_inputs();
            self.flush_outputs();
        }
        true
    }

    fn queue_network_event(&mut self, event: NetworkEvent) {
        let (queue, wrap) = (&mut self.queue, QueuedInput::Network);
        match event {
            NetworkEvent::Message { peer, priority, .. } => {
                queue.push_message(peer, priority, wrap(event))
            }
            NetworkEvent::Connected(..) => queue.push_connection(wrap(event)),
            NetworkEvent::Disconnected(peer) => queue.push_disconnection(peer, wrap(event)),
            NetworkEvent::Incompatible(_) | NetworkEvent::ConnectFailed(_) => {
                queue.push_result(wrap(event))
            }
        }
    }

    fn handle_queued_inputs(&mut self) {
        let deadline = Instant::now() + POLL_INTERVAL;
        while let Some(input) = match Instant::now() < deadline && !self.pending_writes.is_full() {
            true => self.queue.pop_input(),
            false => self.queue.pop_result(),
        } {
            match input {
                QueuedInput::Event(event) => self.handle_event(event),
                QueuedInput::Network(event) => self.handle_network_event(event),
                QueuedInput::Decoded(message) => self.receive_message(message),
                QueuedInput::Submissions(batch) => self.handle_submissions(batch),
                QueuedInput::PoolSubmissions(events) => events
                    .into_iter()
                    .for_each(|event| self.handle_event(event)),
            }
        }
    }

    fn has_incompatible_peer(&self) -> bool {
        self.incompatible_peer_seen_at
            .is_some_and(|time| time.elapsed() < INCOMPATIBILITY_REPORT_DURATION)
    }

    fn report_problems(&mut self) {
        let is_present = self.has_incompatible_peer();
        if mem::replace(&mut self.reports_incompatible_peer, is_present) != is_present {
            let problem = Problem::IncompatiblePeer;
            self.handle_event(Event::HostProblem {
                problem,
                is_present,
            });
        }
    }

    fn handle_submissions(&mut self, batch: Vec<(Submission, OwnedSemaphorePermit)>) {
        for (
            Submission {
                client,
                transaction,
                reply,
            },
            permit,
        ) in batch
        {
            self.last_submission.0 += 1;
            self.replies.insert(self.last_submission, (reply, permit));
            self.handle_event(Event::Submit {
                id: self.last_submission,
                client,
                transaction,
            });
        }
    }

    fn flush_outputs(&mut self) {
        if !self.writes.is_empty() {
            // A disk thread that has failed has sent `Input::Stop`.
            let _ = self.disk.send(mem::take(&mut self.writes));
        }
        if !self.commands.is_empty() {
            self.network.submit_commands(mem::take(&mut self.commands));
        }
        if mem::take(&mut self.has_unsent_header) {
            self.network.expedite_commands();
        }
    }

    fn handle_network_event(&mut self, event: NetworkEvent) {
        match event {
            NetworkEvent::Connected(peer, info) => {
                self.shared.metrics.add_peer(peer, info.clone());
                self.open_peers.insert(peer);
                self.handle_event(Event::PeerConnected { peer, info });
            }
            NetworkEvent::Disconnected(peer) => {
                self.shared.metrics.remove_peer(peer);
                self.open_peers.remove(&peer);
                self.handle_event(Event::PeerDisconnected { peer });
            }
            NetworkEvent::Incompatible(address) => {
                if !self.has_incompatible_peer() {
                    tracing::warn!(%address, "a dialed node has another genesis or wire version");
                }
                self.incompatible_peer_seen_at = Some(Instant::now());
            }
            NetworkEvent::ConnectFailed(address) => {
                self.handle_event(Event::ConnectFailed { address })
            }
            NetworkEvent::Message {
                peer,
                message: bytes,
                priority,
                permit,
            } => self.receive_message(
                EncodedMessage {
                    peer,
                    priority,
                    bytes,
                    _permit: permit,
                }
                .decode(),
            ),
        }
    }

    fn receive_message(&mut self, decoded: DecodedMessage<IngressPermit>) {
        let peer = decoded.source.peer;
        match decoded.result {
            _ if !self.open_peers.contains(&peer) => {}
            Ok(message) => {
                self.count_message("received", &message, decoded.source.bytes.len());
                // After a pause, the query can precede the tick, and its answer must reflect the step.
                if matches!(message, Message::Clock(ClockMessage::Query)) {
                    self.handle_event(Event::WallClock(clock::get_time()));
                }
                self.handle_event(Event::Message { peer, message });
            }
            Err(error) => self.close_connection(peer, format!("undecodable message: {error}")),
        }
    }

    fn send_message(&mut self, peer: PeerId, priority: Priority, message: &Message) {
        let bytes = codec::encode(message);
        if bytes.len() > MAX_MESSAGE_BYTES {
            let reason = format!(
                "an outgoing {} message exceeds {MAX_MESSAGE_BYTES} bytes",
                message.kind()
            );
            return self.close_connection(peer, reason);
        }
        self.count_message("sent", message, bytes.len());
        self.has_unsent_header |= matches!(message, Message::Chain(ChainMessage::Header(_)));
        self.commands.push(Command::Send {
            peer,
            priority,
            message: bytes.into(),
        });
    }

    fn close_connection(&mut self, peer: PeerId, reason: String) {
        tracing::warn!(peer = peer.0, reason, "closing a connection");
        self.open_peers.remove(&peer);
        self.commands.push(Command::Disconnect { peer, reason });
    }

    fn count_message(&self, direction: &str, message: &Message, byte_count: usize) {
        let labels = [direction, message.kind()];
        self.shared
            .metrics
            .messages
            .with_label_values(&labels)
            .inc();
        self.shared
            .metrics
            .message_bytes
            .with_label_values(&labels)
            .inc_by(byte_count as u64);
    }

    fn handle_event(&mut self, event: Event) {
        let _timer = self
            .shared
            .metrics
            .event_seconds
            .with_label_values(&[get_event_label(&event)])
            .start_timer();
        if let Event::Written(written) = event {
            self.pending_writes.complete_writes(written);
        }
        self.machine.handle_event(self.clock.get_time(), event);
        while let Some(output) = self.machine.poll_output() {
            self.route_output(output);
        }
    }

    fn route_output(&mut self, output: Output) {
        match output {
            Output::Send {
                peer,
                priority,
                message,
            } => self.send_message(peer, priority, &message),
            Output::Connect { address } => self.commands.push(Command::Connect(address)),
            Output::Disconnect { peer, reason } => {
                self.commands.push(Command::Disconnect { peer, reason })
            }
            // A worker ends only after this channel is dropped.
            Output::Job(job) => drop(self.workers[job.worker].send(job)),
            Output::Write {
                ticket,
                records,
                is_urgent,
            } => {
                if let ([Record::Signed { slot, bytes, .. }], false) = (&records[..], is_urgent) {
                    // The log's thread ends only after this channel is dropped.
                    let _ = self.signatures.send(SignedMessage {
                        ticket,
                        slot: *slot,
                        bytes: bytes.clone(),
                    });
                }
                self.pending_writes.add_write(ticket, &records);
                self.writes.push(WriteRequest {
                    ticket,
                    records,
                    is_urgent,
                    signing_record: self.signing_record.take(),
                });
            }
            Output::WriteSigningRecord(record) => self.signing_record = Some(record),
            Output::SubmitResult { id, result } => match self.replies.remove(&id) {
                // The client may have disconnected.
                Some((reply, _permit)) => drop(reply.send(result)),
                None => (self.shared.pool_replies).send_reply(id, result.map(|()| None)),
            },
            Output::Propose { id, changes } => {
                (self.shared.pool_replies).send_reply(id, Ok(Some(changes)))
            }
            Output::Restart => self.needs_restart = true,
            Output::Notify(notification) => {
                self.observe_notification(&notification);
                self.api
                    .handle_notification(clock::get_time(), notification);
            }
        }
    }

    fn observe_notification(&self, notification: &Notification) {
        if let Notification::ClockCompared { offset_us } = notification {
            self.shared
                .metrics
                .clock_offset_seconds
                .set(*offset_us as f64 / 1e6);
        }
        if let Notification::ChainChanged(view) = notification {
            self.shared
                .confirmed_slot
                .store(view.confirmed.slot, Ordering::Relaxed);
            let (tip, confirmed_height) = (view.tip(), view.confirmed.height);
            (self.shared.observe_budget_rate)(tip.praos.context().parameters.budget_rate_bytes_s);
            tracing::info!(tip.height, tip.slot, %tip.hash, confirmed_height, "the chain changed");
        }
    }
}

fn get_event_label(event: &Event) -> &'static str {
    match event {
        Event::Tick { .. } | Event::WallClock(_) | Event::HostProblem { .. } => "tick",
        Event::PeerConnected { .. }
        | Event::PeerDisconnected { .. }
        | Event::ConnectFailed { .. } => "connection",
        Event::AddressesResolved(_) | Event::PoolKeysReplaced(_) => "reload",
        Event::Message { .. } => "message",
        Event::Submit { .. } => "submission",
        Event::GatewayPool(_) => "gateway_pool",
        Event::JobFinished(_) | Event::WorkerIdle(_) => "job_result",
        Event::Written(_) | Event::SignaturesLogged(_) | Event::BlockDamaged(_) => "disk",
    }
}
