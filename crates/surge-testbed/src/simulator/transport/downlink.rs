//! Passes arriving packets through the downlink's FIFO queue, and delays the lost ones.

use std::time::Duration;

use rand::Rng;
use surge_consensus::Timestamp;
use surge_core::{PeerId, Priority};
use surge_protocol::Event;

use super::{
    IDLE_TIMEOUT, QueuedEvent, Transport,
    connection::Phase,
    packet::{Frames, HANDSHAKE_PACKET_BYTES, Packet, Payload, SizedMessage},
};

/// A packet that waits longer than this for the downlink counts as lost.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(250);

impl Transport<'_> {
    /// Processes a packet that reaches the downlink at `now`.
    pub fn receive_packet(&mut self, now: Timestamp, packet: Packet) {
        let start_time = self.downlink_free_time.max(now);
        self.downlink_free_time =
            start_time + self.get_transmission_time(start_time, packet.size_bytes, 1.0);
        self.counters.received_ip_bytes += packet.size_bytes as u64;
        match packet.payload {
            Payload::Dial { remote_peer: peer } => {
                let remote_peer = self.add_connection(now, packet.sender, peer, Phase::Accepting);
                self.emit_packet(
                    now,
                    packet.sender,
                    HANDSHAKE_PACKET_BYTES,
                    Payload::Accept { peer, remote_peer },
                );
            }
            Payload::Accept { peer, .. }
            | Payload::Finish { peer }
            | Payload::Data { peer, .. }
            | Payload::Ack { peer }
            | Payload::Close { peer }
                if !self.restart_idle_timer(now, peer) => {}
            Payload::Accept { peer, remote_peer } => {
                self.connections
                    .entry(peer)
                    .and_modify(|connection| connection.remote_peer = remote_peer);
                self.emit_packet(
                    now,
                    packet.sender,
                    HANDSHAKE_PACKET_BYTES,
                    Payload::Finish { peer: remote_peer },
                );
                self.open_connection(now, peer);
            }
            Payload::Finish { peer } => self.open_connection(now, peer),
            Payload::Data { peer, frames } => self.receive_frames(now, peer, frames),
            Payload::Ack { .. } => {}
            Payload::Close { peer } => {
                let close_time =
                    self.connections[&peer].streams[Priority::Control as usize].readable_time;
                self.events.push(
                    close_time.max(self.downlink_free_time),
                    Event::PeerDisconnected { peer }.into(),
                );
            }
        }
    }

    /// Returns false if the connection is unknown or has timed out.
    fn restart_idle_timer(&mut self, now: Timestamp, peer: PeerId) -> bool {
        let connection = self.connections.get_mut(&peer);
        let connection =
            connection.filter(|connection| now < connection.last_receive_time + IDLE_TIMEOUT);
        connection
            .map(|connection| connection.last_receive_time = now)
            .is_some()
    }

    fn receive_frames(&mut self, now: Timestamp, peer: PeerId, frames: Frames) {
        let Some(connection) = self.connections.get_mut(&peer) else {
            return;
        };
        connection.ack_deadline = connection
            .ack_deadline
            .min(now + connection.get_ack_delay());
        let mut readable_time = self.downlink_free_time;
        if readable_time > now + MAX_QUEUE_DELAY {
            // A node that is unaware of its slow link keeps requesting more than it can receive.
            // Real senders back off, so that excess waits in their queues, behind blocks and votes.
            let bulk_streams = &frames.has_stream[Priority::Vote as usize + 1..];
            if !self.slow_link_periods.is_empty() && !bulk_streams.contains(&true) {
                readable_time = now + MAX_QUEUE_DELAY;
            }
            readable_time += connection.get_retransmission_delay();
        }
        let loss_probability = self.world.plan.scenario.network.loss_percent / 100.0;
        let timeout = readable_time + IDLE_TIMEOUT;
        while self.rng.random_bool(loss_probability) {
            readable_time += connection.get_retransmission_delay();
            if readable_time > timeout {
                self.events
                    .push(timeout, Event::PeerDisconnected { peer }.into());
                break;
            }
        }
        for (stream, _) in connection
            .streams
            .iter_mut()
            .zip(frames.has_stream)
            .filter(|&(_, has_bytes)| has_bytes)
        {
            stream.readable_time = stream.readable_time.max(readable_time);
        }
        for SizedMessage {
            priority,
            size_bytes,
            kind,
            message,
        } in frames.messages
        {
            *self
                .counters
                .received_bytes_by_kind
                .entry(kind)
                .or_default() += size_bytes as u64;
            self.events.push(
                connection.streams[priority as usize].readable_time,
                QueuedEvent::Message(peer, priority, message),
            );
        }
    }
}
