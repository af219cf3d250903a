//! One end of a connection: its streams and timers.

use std::{collections::VecDeque, time::Duration};

use surge_consensus::Timestamp;
use surge_core::{PeerId, Priority};

use super::packet::{FRAME_OVERHEAD_BYTES, Frames, MTU_BYTES, SizedMessage};
use crate::simulator::event_queue::NEVER;

/// The receiver acknowledges after this delay, or after one round trip if that is shorter.
const MAX_ACK_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Dialing,
    Accepting,
    Open,
}

/// Both directions of one priority.
#[derive(Default)]
pub struct Stream {
    pub queue: VecDeque<SizedMessage>,
    /// Bytes of the first queued message that have been sent.
    pub sent_bytes: usize,
    /// Whether the stream is in the uplink's rotation.
    pub is_scheduled: bool,
    /// When every byte that has arrived so far, or was lost, is readable.
    pub readable_time: Timestamp,
}

pub struct Connection {
    pub remote_node: usize,
    pub remote_peer: PeerId,
    pub phase: Phase,
    pub round_trip_time: Duration,
    pub streams: [Stream; Priority::ALL.len()],
    pub queued_bytes: usize,
    pub last_receive_time: Timestamp,
    pub last_send_time: Timestamp,
    pub ack_deadline: Timestamp,
}

impl Connection {
    pub fn new(
        now: Timestamp,
        remote_node: usize,
        remote_peer: PeerId,
        phase: Phase,
        round_trip_time: Duration,
    ) -> Self {
        Self {
            remote_node,
            remote_peer,
            phase,
            round_trip_time,
            streams: Default::default(),
            queued_bytes: 0,
            last_receive_time: now,
            last_send_time: now,
            ack_deadline: NEVER,
        }
    }

    pub fn get_ack_delay(&self) -> Duration {
        self.round_trip_time.min(MAX_ACK_DELAY)
    }

    /// Returns the time from the loss of a packet to the arrival of its retransmission.
    pub fn get_retransmission_delay(&self) -> Duration {
        self.round_trip_time * 9 / 8 + self.get_ack_delay() / 2
    }

    /// Moves queued bytes of `lowest_priority` or above into a packet that already has `size_bytes`.
    pub fn fill_packet(&mut self, lowest_priority: Priority, size_bytes: &mut usize) -> Frames {
        let mut frames = Frames::default();
        for (index, stream) in self.streams[..=lowest_priority as usize]
            .iter_mut()
            .enumerate()
        {
            if stream.queue.is_empty() || *size_bytes + FRAME_OVERHEAD_BYTES >= MTU_BYTES {
                continue;
            }
            frames.has_stream[index] = true;
            *size_bytes += FRAME_OVERHEAD_BYTES;
            while let Some(message) = stream.queue.front().filter(|_| *size_bytes < MTU_BYTES) {
                let byte_count =
                    (message.size_bytes - stream.sent_bytes).min(MTU_BYTES - *size_bytes);
                *size_bytes += byte_count;
                self.queued_bytes -= byte_count;
                stream.sent_bytes += byte_count;
                if stream.sent_bytes == message.size_bytes {
                    stream.sent_bytes = 0;
                    frames.messages.extend(stream.queue.pop_front());
                }
            }
        }
        frames
    }
}
