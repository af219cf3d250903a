//! The thread that moves datagrams between the UDP socket and the transport.

use std::{
    io, iter,
    sync::{
        Arc,
        mpsc::{self, TryRecvError},
    },
    thread::{self, Scope},
    time::{Duration, Instant},
};

use mio::{Events, Interest, Poll, Token, Waker};
use prometheus::IntCounter;
use surge_core::Priority;

use super::{Command, Datagram, NetworkEvent, PeerSocket, Transport, emulation::EmulatedLink};
use crate::{LinkEmulation, metrics::Metrics};

/// The thread wakes at most this often. A wakeup costs more CPU than a packet, and messages that
/// are queued in the meantime share a packet.
const MIN_WAKE_INTERVAL: Duration = Duration::from_millis(10);
/// On a fast link the interval shrinks, so that about this many datagrams wait in the kernel's buffer,
/// or leave in one burst.
const DATAGRAMS_PER_WAKEUP: u64 = 32;
/// Replaces that interval for [`BLOCK_RELAY_DURATION`] after the node has sent part of a block body,
/// because a body waits for several wakeups at each of its hops.
const BLOCK_RELAY_WAKE_INTERVAL: Duration = Duration::from_millis(1);
const BLOCK_RELAY_DURATION: Duration = Duration::from_millis(150);
/// Period at which the connections' statistics are copied to the metrics.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Time for which a stopping node tries to tell its peers.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_millis(500);

/// The handle of the network thread. Dropping it closes all connections and ends the thread.
pub struct Network {
    /// `None` stops the thread.
    commands: mpsc::Sender<Option<Vec<Command>>>,
    waker: Arc<Waker>,
    thread: thread::Thread,
}

impl Network {
    /// Starts the thread, which passes each batch of events to `deliver_events`.
    pub fn spawn<'scope>(
        scope: &'scope Scope<'scope, '_>,
        mut socket: PeerSocket,
        transport: Transport,
        emulation: Option<&LinkEmulation>,
        metrics: &'scope Metrics,
        deliver_events: impl FnMut(Vec<NetworkEvent>) + Send + 'scope,
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        poll.registry()
            .register(&mut socket.socket, Token(0), Interest::READABLE)?;
        let waker = Arc::new(Waker::new(poll.registry(), Token(1))?);
        let (commands, command_receiver) = mpsc::channel();
        let socket_loop = SocketLoop {
            socket,
            poll,
            _waker: waker.clone(),
            transport,
            link: emulation.map(|config| EmulatedLink::new(config, rand::random(), Instant::now())),
            metrics,
            block_relay_deadline: Instant::now(),
            sent: TrafficCounters::new(metrics, "sent"),
            received: TrafficCounters::new(metrics, "received"),
        };
        let thread = thread::Builder::new().name("network".into());
        let handle = thread.spawn_scoped(scope, move || {
            socket_loop.run(&command_receiver, deliver_events)
        })?;
        Ok(Self {
            commands,
            waker,
            thread: handle.thread().clone(),
        })
    }

    /// Submits `commands` together, so that their messages can share packets.
    pub fn submit_commands(&self, commands: Vec<Command>) {
        self.notify_thread(Some(commands));
    }

    /// Makes the thread handle the submitted commands without waiting for [`MIN_WAKE_INTERVAL`].
    pub fn expedite_commands(&self) {
        self.thread.unpark();
    }

    fn notify_thread(&self, commands: Option<Vec<Command>>) {
        if self.commands.send(commands).is_ok()
            && let Err(error) = self.waker.wake()
        {
            tracing::error!(%error, "cannot wake the network thread");
        }
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.notify_thread(None);
    }
}

struct TrafficCounters {
    ip_bytes: IntCounter,
    datagrams: IntCounter,
}

impl TrafficCounters {
    fn new(metrics: &Metrics, direction: &str) -> Self {
        Self {
            ip_bytes: metrics.ip_bytes.with_label_values(&[direction]),
            datagrams: metrics.datagrams.with_label_values(&[direction]),
        }
    }

    fn count_datagram(&self, datagram: &Datagram) {
        self.ip_bytes.inc_by(datagram.ip_bytes());
        self.datagrams.inc();
    }
}

struct SocketLoop<'a> {
    socket: PeerSocket,
    poll: Poll,
    /// A wakeup is lost if the waker is closed before this thread has polled.
    _waker: Arc<Waker>,
    transport: Transport,
    link: Option<EmulatedLink>,
    metrics: &'a Metrics,
    block_relay_deadline: Instant,
    sent: TrafficCounters,
    received: TrafficCounters,
}

impl SocketLoop<'_> {
    fn run(
        mut self,
        commands: &mpsc::Receiver<Option<Vec<Command>>>,
        mut deliver_events: impl FnMut(Vec<NetworkEvent>),
    ) {
        let mut readiness = Events::with_capacity(2);
        let mut next_sample = Instant::now();
        loop {
            let now = Instant::now();
            if !self.handle_commands(now, commands) {
                return self.shut_down();
            }
            let previous_counts = self.count_datagrams();
            let is_drained = self.receive_datagrams(now);
            self.transport.advance(now);
            let events: Vec<_> = iter::from_fn(|| self.transport.poll_event()).collect();
            if !events.is_empty() {
                deliver_events(events);
            }
            self.send_datagrams(now);
            self.metrics
                .uplink_queue_bytes
                .set(self.transport.get_queued_bytes() as i64);
            if now >= next_sample {
                next_sample = now + SAMPLE_INTERVAL;
                self.metrics
                    .lost_packets
                    .inc_by(self.transport.take_lost_packet_count());
            }

            let link_timeout = self.link.as_ref().and_then(EmulatedLink::poll_timeout);
            let timeouts = [self.transport.poll_timeout(now), link_timeout];
            let deadline = timeouts
                .into_iter()
                .flatten()
                .fold(next_sample, Instant::min);
            let (sent_count, received_count) = self.count_datagrams();
            let datagram_count =
                (sent_count - previous_counts.0).max(received_count - previous_counts.1);
            let wake_interval = if now < self.block_relay_deadline {
                BLOCK_RELAY_WAKE_INTERVAL
            } else {
                MIN_WAKE_INTERVAL / (1 + datagram_count / DATAGRAMS_PER_WAKEUP) as u32
            };
            thread::park_timeout(wake_interval.saturating_sub(now.elapsed()));
            if is_drained
                && let Some(timeout) = deadline.checked_duration_since(Instant::now())
                && let Err(error) = self.poll.poll(&mut readiness, Some(timeout))
                && error.kind() != io::ErrorKind::Interrupted
            {
                tracing::error!(%error, "cannot poll the peer socket");
            }
        }
    }

    /// Returns the numbers of sent and of received datagrams.
    fn count_datagrams(&self) -> (u64, u64) {
        (self.sent.datagrams.get(), self.received.datagrams.get())
    }

    /// Returns whether the thread keeps running.
    fn handle_commands(
        &mut self,
        now: Instant,
        commands: &mpsc::Receiver<Option<Vec<Command>>>,
    ) -> bool {
        loop {
            match commands.try_recv() {
                Ok(Some(batch)) => {
                    for command in batch {
                        if let Command::Send {
                            priority: Priority::Block,
                            ..
                        } = command
                        {
                            self.block_relay_deadline = now + BLOCK_RELAY_DURATION;
                        }
                        self.transport.handle_command(now, command);
                    }
                }
                Err(TryRecvError::Empty) => return true,
                Ok(None) | Err(TryRecvError::Disconnected) => return false,
            }
        }
    }

    /// Returns whether the socket is empty.
    fn receive_datagrams(&mut self, now: Instant) -> bool {
        let mut datagrams = Vec::new();
        let is_drained = self.socket.read_datagrams(&mut datagrams);
        if let Some(link) = &mut self.link {
            link.refresh_conditions(now);
            datagrams
                .drain(..)
                .for_each(|datagram| link.enqueue_incoming(now, datagram));
            datagrams.extend(iter::from_fn(|| link.downlink.poll_datagram(now)));
        }
        for datagram in datagrams {
            self.received.count_datagram(&datagram);
            self.transport.handle_datagram(now, datagram);
        }
        is_drained
    }

    fn send_datagrams(&mut self, now: Instant) {
        let mut datagrams: Vec<_> = iter::from_fn(|| self.transport.poll_transmit(now)).collect();
        datagrams
            .iter()
            .for_each(|datagram| self.sent.count_datagram(datagram));
        if let Some(link) = &mut self.link {
            datagrams
                .drain(..)
                .for_each(|datagram| link.enqueue_outgoing(now, datagram));
            datagrams.extend(iter::from_fn(|| link.uplink.poll_datagram(now)));
        }
        self.socket.write_datagrams(datagrams);
    }

    fn shut_down(mut self) {
        let start = Instant::now();
        self.transport.close_connections(start);
        while start.elapsed() < SHUTDOWN_TIMEOUT
            && (self.transport.has_pending_transmit() || self.link.is_some())
        {
            self.send_datagrams(Instant::now());
            thread::sleep(MIN_WAKE_INTERVAL);
        }
    }
}
