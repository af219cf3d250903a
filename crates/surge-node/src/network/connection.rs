//! The life of one QUIC connection: handshake, messages and close.

use std::{
    collections::VecDeque,
    mem,
    time::{Duration, Instant},
};

use bytes::Bytes;
use quinn_proto::{ConnectionEvent, Event, StreamEvent, Transmit};
use surge_core::{PeerId, PeerInfo, Priority};

use super::{
    NetworkEvent,
    ingress::Ingress,
    send_queue::{SendOrder, SendQueue},
    tls,
};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Time for which a closing connection tries to deliver its last messages.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
/// Bound on the messages that wait for one peer. Above it, the connection is closed.
pub const MAX_SEND_QUEUE_BYTES: usize = 8 << 20;
/// Period at which a connection that reached its ingress bound is read again.
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// The TLS alert with which a server rejects every offered application protocol.
const NO_APPLICATION_PROTOCOL: u8 = 120;
/// Time for which a partial packet waits to be filled by a stream that was preempted.
const MAX_FLUSH_DELAY: Duration = Duration::from_millis(20);
/// Slightly above the usual size of a packet's header, tag and stream frame header, so that the
/// bytes left over inside QUIC shrink from packet to packet.
const PACKET_OVERHEAD_BYTES: usize = 32;

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Handshaking { deadline: Instant },
    Open,
    Lingering { deadline: Instant },
    Closed,
}

/// One connection, inbound or outbound.
pub struct Connection {
    pub peer: PeerId,
    pub quic: quinn_proto::Connection,
    phase: Phase,
    ingress: Ingress,
    send_queue: SendQueue,
    /// Whether QUIC may have something to send: an ACK, a retransmission or left-over bytes.
    needs_flush: bool,
    /// The stream that filled the last packet, and when.
    last_full_packet: Option<(Priority, Instant)>,
    /// While congestion control holds bytes back: the number of stream frames sent until then.
    blocked_at_frame_count: Option<u64>,
    reported_lost_packets: u64,
}

impl Connection {
    pub fn new(peer: PeerId, quic: quinn_proto::Connection, now: Instant) -> Self {
        Self {
            peer,
            quic,
            phase: Phase::Handshaking {
                deadline: now + HANDSHAKE_TIMEOUT,
            },
            ingress: Ingress::default(),
            send_queue: SendQueue::default(),
            needs_flush: true,
            last_full_packet: None,
            blocked_at_frame_count: None,
            reported_lost_packets: 0,
        }
    }

    pub fn handle_event(&mut self, event: ConnectionEvent) {
        self.quic.handle_event(event);
        self.send_queue.unblock_streams();
        self.needs_flush = true;
    }

    pub fn send_message(
        &mut self,
        now: Instant,
        priority: Priority,
        message: &[u8],
        events: &mut VecDeque<NetworkEvent>,
    ) {
        if self.phase != Phase::Open {
            return;
        }
        self.send_queue.push_message(now, priority, message);
        if self.send_queue.queued_bytes() > MAX_SEND_QUEUE_BYTES {
            self.close(
                now,
                &format!("the send queue exceeds {MAX_SEND_QUEUE_BYTES} bytes"),
                events,
            );
        }
    }

    /// Ends the connection once the peer has the queued [`Priority::Control`] messages.
    pub fn disconnect(&mut self, now: Instant, reason: &str, events: &mut VecDeque<NetworkEvent>) {
        if self.phase == Phase::Open {
            mem::take(&mut self.send_queue).finish(&mut self.quic, now);
            self.leave_phase(
                Phase::Lingering {
                    deadline: now + LINGER_TIMEOUT,
                },
                reason,
                events,
            );
        }
    }

    /// Ends the connection at once.
    pub fn close(&mut self, now: Instant, reason: &str, events: &mut VecDeque<NetworkEvent>) {
        self.quic
            .close(now, 0u32.into(), Bytes::copy_from_slice(reason.as_bytes()));
        self.send_queue = SendQueue::default();
        self.leave_phase(Phase::Closed, reason, events);
    }

    fn leave_phase(
        &mut self,
        next_phase: Phase,
        reason: &str,
        events: &mut VecDeque<NetworkEvent>,
    ) {
        let address = self.quic.remote_address();
        self.ingress = Ingress::default();
        self.needs_flush = true;
        match mem::replace(&mut self.phase, next_phase) {
            Phase::Open => {
                tracing::debug!(%address, reason, "connection closed");
                events.push_back(NetworkEvent::Disconnected(self.peer));
            }
            Phase::Handshaking { .. } if self.quic.side().is_client() => {
                tracing::info!(%address, reason, "cannot connect");
                events.push_back(NetworkEvent::ConnectFailed(address));
            }
            _ => {}
        }
    }

    /// Runs the expired timers, and turns what has arrived into `events`.
    pub fn advance(&mut self, now: Instant, events: &mut VecDeque<NetworkEvent>) {
        if self
            .quic
            .poll_timeout()
            .is_some_and(|timeout| timeout <= now)
        {
            self.quic.handle_timeout(now);
            self.needs_flush = true;
        }
        let is_expired = self.get_deadline().is_some_and(|deadline| deadline <= now);
        let mut close_reason = is_expired.then(|| "timed out".to_owned());
        while let Some(event) = self.quic.poll() {
            match event {
                Event::Connected if self.open_streams(now, events).is_none() => {
                    close_reason =
                        Some("the peer closed the connection or permits too few streams".into());
                }
                Event::Stream(StreamEvent::Opened { .. } | StreamEvent::Readable { .. }) => {
                    self.ingress.is_readable = true
                }
                Event::Stream(StreamEvent::Finished { .. } | StreamEvent::Stopped { .. }) => {
                    close_reason = Some("a stream has ended".into());
                }
                Event::ConnectionLost { reason } => {
                    if let quinn_proto::ConnectionError::ConnectionClosed(close) = &reason
                        && self.quic.side().is_client()
                        && close.error_code
                            == quinn_proto::TransportErrorCode::crypto(NO_APPLICATION_PROTOCOL)
                    {
                        events.push_back(NetworkEvent::Incompatible(self.quic.remote_address()));
                    }
                    close_reason = Some(reason.to_string());
                }
                _ => {}
            }
        }
        if self.has_unread_bytes() {
            let peer = self.peer;
            let deliver = |priority, message, permit| {
                events.push_back(NetworkEvent::Message {
                    peer,
                    priority,
                    message,
                    permit,
                })
            };
            if let Err(error) = self.ingress.read_messages(&mut self.quic, deliver) {
                close_reason = Some(error.to_string());
            }
        }
        if let Some(reason) = close_reason {
            self.close(now, &reason, events);
        }
    }

    fn open_streams(&mut self, now: Instant, events: &mut VecDeque<NetworkEvent>) -> Option<()> {
        self.send_queue = SendQueue::open(&mut self.quic, now)?;
        let info = PeerInfo {
            wire_version: tls::get_wire_version(&self.quic)?,
            identity: tls::get_peer_identity(&self.quic)?,
            address: self.quic.remote_address(),
            is_outbound: self.quic.side().is_client(),
            round_trip_time: self.quic.min_rtt(),
        };
        self.phase = Phase::Open;
        events.push_back(NetworkEvent::Connected(self.peer, info));
        Some(())
    }

    fn has_unread_bytes(&self) -> bool {
        self.phase == Phase::Open && self.ingress.is_readable
    }

    fn get_deadline(&self) -> Option<Instant> {
        match self.phase {
            Phase::Handshaking { deadline } | Phase::Lingering { deadline } => Some(deadline),
            Phase::Open | Phase::Closed => None,
        }
    }

    /// Returns the time at which [`Self::advance`] next has work.
    pub fn poll_timeout(&mut self, now: Instant) -> Option<Instant> {
        let read_retry = self.has_unread_bytes().then(|| now + READ_RETRY_INTERVAL);
        [self.quic.poll_timeout(), self.get_deadline(), read_retry]
            .into_iter()
            .flatten()
            .min()
    }

    /// Returns the position of the next queued bytes, unless the peer or its path holds them back.
    pub fn get_send_order(&self) -> Option<SendOrder> {
        self.send_queue
            .get_send_order()
            .filter(|_| self.blocked_at_frame_count.is_none())
    }

    /// Returns the queued bytes if only the uplink holds them back, and otherwise 0.
    pub fn get_sendable_bytes(&self) -> usize {
        self.get_send_order()
            .map_or(0, |_| self.send_queue.queued_bytes())
    }

    /// Returns the number of packets lost since the last call.
    pub fn take_lost_packet_count(&mut self) -> u64 {
        let lost_packets = self.quic.stats().path.lost_packets;
        lost_packets - mem::replace(&mut self.reported_lost_packets, lost_packets)
    }

    pub fn has_pending_transmit(&self) -> bool {
        self.needs_flush || self.get_send_order().is_some()
    }

    /// Builds a packet from what QUIC already holds, unless the next data packet will carry that.
    pub fn poll_flush(&mut self, now: Instant, buffer: &mut Vec<u8>) -> Option<Transmit> {
        if !self.needs_flush || self.is_in_burst(now) {
            return None;
        }
        self.last_full_packet = None;
        let transmit = self.quic.poll_transmit(now, 1, buffer);
        self.needs_flush = transmit.is_some();
        self.blocked_at_frame_count
            .take_if(|count| *count < self.quic.stats().frame_tx.stream);
        transmit
    }

    fn is_in_burst(&self, now: Instant) -> bool {
        self.last_full_packet
            .zip(self.get_send_order())
            .is_some_and(|((priority, sent_at), (next_priority, _))| {
                next_priority <= priority && now < sent_at + MAX_FLUSH_DELAY
            })
    }

    /// Builds a packet from the queued messages of `priority`, the first in the send order.
    pub fn poll_data(
        &mut self,
        now: Instant,
        priority: Priority,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        let mtu = usize::from(self.quic.current_mtu());
        let max_bytes = mtu - self.last_full_packet.map_or(0, |_| PACKET_OVERHEAD_BYTES);
        // The small messages of the first three priorities share packets.
        let lowest_priority = priority.max(Priority::Vote);
        if self
            .send_queue
            .write_bytes(&mut self.quic, now, lowest_priority, max_bytes)
            == 0
        {
            return None;
        }
        let frame_count = self.quic.stats().frame_tx.stream;
        let transmit = self.quic.poll_transmit(now, 1, buffer);
        if self.quic.stats().frame_tx.stream == frame_count {
            self.blocked_at_frame_count = Some(frame_count);
        }
        self.needs_flush = transmit.is_some();
        self.last_full_packet = (buffer.len() >= mtu).then_some((priority, now));
        transmit
    }
}
