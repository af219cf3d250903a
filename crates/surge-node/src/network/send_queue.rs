//! The messages that wait for one connection, with one QUIC stream for each priority.
//!
//! QUIC receives only the bytes of its next packet. The rest stays here, where a message of higher
//! priority to any peer can overtake it.

use std::{collections::VecDeque, time::Instant};

use bytes::{Buf, Bytes, BytesMut};
use quinn_proto::{Dir, StreamId, VarInt, coding::Codec};
use surge_core::Priority;

/// Connections of equal priority alternate after each message, or after this many bytes of one.
/// A bundle is useful only when it is complete, so it is not interleaved with others.
const MAX_SEGMENT_BYTES: usize = 32 << 10;

/// The position of a connection's next bytes in the uplink's order: by priority, then by the time
/// since which they have been first in their stream.
pub type SendOrder = (Priority, Instant);

struct Stream {
    id: StreamId,
    priority: Priority,
    segments: VecDeque<Bytes>,
    waiting_since: Instant,
    is_flow_blocked: bool,
}

impl Stream {
    fn is_ready(&self) -> bool {
        !self.segments.is_empty() && !self.is_flow_blocked
    }
}

/// The sending side of one connection. It has no streams until the handshake is complete.
#[derive(Default)]
pub struct SendQueue {
    streams: Vec<Stream>,
    queued_bytes: usize,
}

impl SendQueue {
    /// Opens the streams. Returns `None` if the peer permits too few.
    pub fn open(quic: &mut quinn_proto::Connection, now: Instant) -> Option<Self> {
        let streams = Priority::ALL.into_iter().map(|priority| {
            let id = quic.streams().open(Dir::Uni)?;
            quic.send_stream(id).set_priority(-(priority as i32)).ok()?;
            Some(Stream {
                id,
                priority,
                segments: VecDeque::new(),
                waiting_since: now,
                is_flow_blocked: false,
            })
        });
        Some(Self {
            streams: streams.collect::<Option<_>>()?,
            queued_bytes: 0,
        })
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Appends `message`, preceded by its length.
    pub fn push_message(&mut self, now: Instant, priority: Priority, message: &[u8]) {
        let stream = &mut self.streams[priority as usize];
        if stream.segments.is_empty() {
            stream.waiting_since = now;
        }
        let mut frame = BytesMut::with_capacity(message.len() + 4);
        VarInt::from_u32(message.len() as u32).encode(&mut frame);
        frame.extend_from_slice(message);
        let frame = frame.freeze();
        self.queued_bytes += frame.len();
        stream.segments.extend(
            frame
                .chunks(MAX_SEGMENT_BYTES)
                .map(|segment| frame.slice_ref(segment)),
        );
    }

    pub fn get_send_order(&self) -> Option<SendOrder> {
        let stream = self.streams.iter().find(|stream| stream.is_ready())?;
        Some((stream.priority, stream.waiting_since))
    }

    /// Moves up to `max_bytes` of `lowest_priority` or above to QUIC, and returns their number.
    pub fn write_bytes(
        &mut self,
        quic: &mut quinn_proto::Connection,
        now: Instant,
        lowest_priority: Priority,
        max_bytes: usize,
    ) -> usize {
        let mut written_bytes = 0;
        for stream in &mut self.streams[..=lowest_priority as usize] {
            while stream.is_ready() && written_bytes < max_bytes {
                let segment = &mut stream.segments[0];
                let length = segment.len().min(max_bytes - written_bytes);
                let accepted = quic
                    .send_stream(stream.id)
                    .write(&segment[..length])
                    .unwrap_or(0);
                stream.is_flow_blocked = accepted < length;
                written_bytes += accepted;
                segment.advance(accepted);
                if segment.is_empty() {
                    stream.segments.pop_front();
                    stream.waiting_since = now;
                }
            }
        }
        self.queued_bytes -= written_bytes;
        written_bytes
    }

    /// Retries the streams that flow control stopped. Call it when a packet has arrived.
    pub fn unblock_streams(&mut self) {
        for stream in &mut self.streams {
            stream.is_flow_blocked = false;
        }
    }

    /// Moves the [`Priority::Control`] messages to QUIC and ends their stream. Drops the others.
    pub fn finish(mut self, quic: &mut quinn_proto::Connection, now: Instant) {
        self.write_bytes(quic, now, Priority::Control, usize::MAX);
        // This fails only if the peer has stopped the stream; the caller's timeout then applies.
        let _ = quic.send_stream(self.streams[0].id).finish();
    }
}
