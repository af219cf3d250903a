//! Sends queued messages packet by packet: by strict priority, then in rotation among the peers.

use std::time::Duration;

use surge_consensus::Timestamp;
use surge_core::{PeerId, Priority};
use surge_protocol::Message;

use super::{
    Transport,
    packet::{ACK_FRAME_BYTES, PACKET_OVERHEAD_BYTES, Packet, Payload, SizedMessage},
};
use crate::simulator::event_queue::NEVER;

/// The share of the link at which the production scheduler sends.
const PACING_SHARE: f64 = 0.99;
/// The mean wake-up delays of the sender's and the receiver's network threads, together.
const WAKE_DELAY: Duration = Duration::from_millis(2);
/// Peers of equal priority alternate after each message, or after this many bytes of one.
const MAX_SEGMENT_BYTES: usize = 32 << 10;
/// A connection with more queued bytes is closed.
const MAX_SEND_QUEUE_BYTES: usize = 8 << 20;

impl Transport<'_> {
    /// Queues a message. Call [`Self::transmit_until`] with `now` first.
    pub fn send_message(
        &mut self,
        now: Timestamp,
        peer: PeerId,
        priority: Priority,
        message: Message,
    ) {
        let Some(connection) = self.connections.get_mut(&peer) else {
            return;
        };
        let message = SizedMessage::new(priority, message);
        connection.queued_bytes += message.size_bytes;
        let stream = &mut connection.streams[priority as usize];
        stream.queue.push_back(message);
        if !stream.is_scheduled {
            stream.is_scheduled = true;
            self.rotations[priority as usize].push_back(peer);
        }
        if self.uplink_free_time < now {
            self.uplink_free_time = now + WAKE_DELAY;
        }
        if connection.queued_bytes > MAX_SEND_QUEUE_BYTES {
            self.disconnect(now, peer);
        }
    }

    /// Sends every packet whose transmission starts before `end_time`.
    pub fn transmit_until(&mut self, end_time: Timestamp) {
        while self.uplink_free_time < end_time {
            let mut rotations = Priority::ALL.into_iter().zip(&mut self.rotations);
            let Some((priority, peer)) =
                rotations.find_map(|(priority, peers)| Some((priority, peers.pop_front()?)))
            else {
                return;
            };
            self.serve_stream(peer, priority);
        }
    }

    /// Sends nothing before `time`, as when the process was paused until then.
    pub fn suspend_until(&mut self, time: Timestamp) {
        self.uplink_free_time = self.uplink_free_time.max(time);
    }

    pub(super) fn has_queued_messages(&self, peer: PeerId, priority: Priority) -> bool {
        self.connections
            .get(&peer)
            .is_some_and(|connection| !connection.streams[priority as usize].queue.is_empty())
    }

    /// Sends one packet of a stream that was taken from its rotation, and puts the stream back.
    fn serve_stream(&mut self, peer: PeerId, priority: Priority) {
        let get_position = |transport: &Self| {
            let stream = &transport.connections.get(&peer)?.streams[priority as usize];
            (!stream.queue.is_empty())
                .then_some((stream.queue.len(), stream.sent_bytes / MAX_SEGMENT_BYTES))
        };
        let previous_position = get_position(self);
        if previous_position.is_some() {
            // The small messages of the first three priorities share packets.
            self.emit_data(self.uplink_free_time, peer, priority.max(Priority::Vote));
        }
        match (get_position(self), self.connections.get_mut(&peer)) {
            (_, None) => {}
            (None, Some(connection)) => connection.streams[priority as usize].is_scheduled = false,
            (position, _) if position == previous_position => {
                self.rotations[priority as usize].push_front(peer)
            }
            _ => self.rotations[priority as usize].push_back(peer),
        }
    }

    pub(super) fn emit_data(&mut self, now: Timestamp, peer: PeerId, lowest_priority: Priority) {
        let Some(connection) = self.connections.get_mut(&peer) else {
            return;
        };
        let mut size_bytes = PACKET_OVERHEAD_BYTES;
        if connection.ack_deadline != NEVER {
            size_bytes += ACK_FRAME_BYTES;
        }
        (connection.ack_deadline, connection.last_send_time) = (NEVER, now);
        let frames = connection.fill_packet(lowest_priority, &mut size_bytes);
        let (receiver, peer) = (connection.remote_node, connection.remote_peer);
        self.emit_packet(now, receiver, size_bytes, Payload::Data { peer, frames });
    }

    pub(super) fn emit_packet(
        &mut self,
        now: Timestamp,
        receiver: usize,
        size_bytes: usize,
        payload: Payload,
    ) {
        let start_time = self.uplink_free_time.max(now);
        self.uplink_free_time =
            start_time + self.get_transmission_time(start_time, size_bytes, PACING_SHARE);
        self.counters.sent_ip_bytes += size_bytes as u64;
        self.sent_packet_count += 1;
        let packet = Packet {
            arrival_time: self.uplink_free_time + self.world.get_delay(self.node, receiver),
            sequence: self.sent_packet_count * self.world.inboxes.len() as u64 + self.node as u64,
            sender: self.node,
            size_bytes,
            payload,
        };
        self.world.inboxes[receiver].lock().push(packet);
    }
}
