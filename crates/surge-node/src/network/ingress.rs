//! Splits a connection's streams into messages, within a bound on the peer's memory.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use bytes::{Buf, Bytes, BytesMut};
use quinn_proto::{Dir, ReadError, StreamId, VarInt, coding::Codec};
use surge_core::{MAX_MESSAGE_BYTES, Priority};

/// Bound on a peer's delivered, unprocessed messages. Above it, QUIC flow control stops the peer.
pub const MAX_UNPROCESSED_BYTES: usize = 512 << 10;
/// Charged for each message besides its size, so that the bound also limits the message count.
const MESSAGE_OVERHEAD_BYTES: usize = 1024;
/// Bound on the incomplete messages of all streams of a peer. Above it, the connection is closed.
const MAX_INCOMPLETE_BYTES: usize = 4 * MAX_MESSAGE_BYTES;

/// Why a peer's streams were rejected.
#[derive(Debug, thiserror::Error)]
pub enum IngressError {
    #[error("a message has {0} bytes, but at most {MAX_MESSAGE_BYTES} are permitted")]
    MessageTooLarge(u64),
    #[error("incomplete messages have {0} bytes, but at most {MAX_INCOMPLETE_BYTES} are permitted")]
    TooManyIncompleteBytes(usize),
    #[error("the peer closed a stream")]
    StreamClosed,
}

/// Counts a message against its sender's bound until it is dropped.
#[derive(Debug)]
pub struct IngressPermit {
    unprocessed_bytes: Arc<AtomicUsize>,
    byte_count: usize,
}

impl IngressPermit {
    fn new(unprocessed_bytes: &Arc<AtomicUsize>, message: &[u8]) -> Self {
        let byte_count = message.len() + MESSAGE_OVERHEAD_BYTES;
        unprocessed_bytes.fetch_add(byte_count, Ordering::Relaxed);
        Self {
            unprocessed_bytes: unprocessed_bytes.clone(),
            byte_count,
        }
    }
}

impl Drop for IngressPermit {
    fn drop(&mut self) {
        self.unprocessed_bytes
            .fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

/// The receiving side of one connection.
#[derive(Default)]
pub struct Ingress {
    /// Each stream with its undelivered bytes, highest priority first.
    streams: Vec<(StreamId, BytesMut)>,
    unprocessed_bytes: Arc<AtomicUsize>,
    /// Whether a stream may have bytes that have not been read.
    pub is_readable: bool,
}

impl Ingress {
    /// Passes complete messages to `deliver`, up to [`MAX_UNPROCESSED_BYTES`].
    pub fn read_messages(
        &mut self,
        quic: &mut quinn_proto::Connection,
        mut deliver: impl FnMut(Priority, Bytes, IngressPermit),
    ) -> Result<(), IngressError> {
        while let Some(id) = quic.streams().accept(Dir::Uni) {
            self.streams.push((id, BytesMut::new()));
        }
        for ((id, buffer), priority) in self.streams.iter_mut().zip(Priority::ALL) {
            let mut stream = quic.recv_stream(*id);
            let mut chunks = stream.read(true).map_err(|_| IngressError::StreamClosed)?;
            loop {
                if self.unprocessed_bytes.load(Ordering::Relaxed) >= MAX_UNPROCESSED_BYTES {
                    return Ok(());
                }
                if let Some(message) = split_message(buffer)? {
                    let permit = IngressPermit::new(&self.unprocessed_bytes, &message);
                    deliver(priority, message, permit);
                    continue;
                }
                match chunks.next(usize::MAX) {
                    Ok(Some(chunk)) => buffer.extend_from_slice(&chunk.bytes),
                    Err(ReadError::Blocked) => break,
                    Ok(None) | Err(ReadError::Reset(_)) => return Err(IngressError::StreamClosed),
                }
            }
        }
        self.is_readable = false;
        match self.streams.iter().map(|(_, buffer)| buffer.len()).sum() {
            ..=MAX_INCOMPLETE_BYTES => Ok(()),
            byte_count => Err(IngressError::TooManyIncompleteBytes(byte_count)),
        }
    }
}

/// Removes the first message from `buffer` if it is complete. A QUIC varint gives its length.
fn split_message(buffer: &mut BytesMut) -> Result<Option<Bytes>, IngressError> {
    let mut remainder = &buffer[..];
    let Ok(length) = VarInt::decode(&mut remainder).map(VarInt::into_inner) else {
        return Ok(None);
    };
    if length > MAX_MESSAGE_BYTES as u64 {
        return Err(IngressError::MessageTooLarge(length));
    }
    if remainder.len() < length as usize {
        return Ok(None);
    }
    buffer.advance(buffer.len() - remainder.len());
    Ok(Some(buffer.split_to(length as usize).freeze()))
}
