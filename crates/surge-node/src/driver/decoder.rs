//! The thread that decodes bulk messages, so that no block waits for a bundle's decompression.

#[cfg(test)]
mod tests;

use std::{
    iter,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::{self, Receiver, Sender},
    },
    time::Duration,
};

use bytes::Bytes;
use surge_core::{PeerId, Priority};
use surge_crypto::codec::{self, DecodeError};
use surge_protocol::Message;

/// Flow control counts encoded bytes, and a bundle can expand to 16 kB. So the decoder leads the event
/// loop by at most this many batches of this many messages.
const MAX_UNHANDLED_BATCH_COUNT: usize = 16;
const MAX_BATCH_LENGTH: usize = 16;
const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A message as the network has delivered it. Dropping `_permit` lets its peer send more.
pub struct EncodedMessage<Permit> {
    pub peer: PeerId,
    pub priority: Priority,
    pub bytes: Bytes,
    pub _permit: Permit,
}

pub struct DecodedMessage<Permit> {
    pub source: EncodedMessage<Permit>,
    pub result: Result<Message, DecodeError>,
    _token: Option<Arc<BatchToken>>,
}

impl<Permit> EncodedMessage<Permit> {
    pub fn decode(self) -> DecodedMessage<Permit> {
        DecodedMessage {
            result: codec::decode(&self.bytes),
            source: self,
            _token: None,
        }
    }
}

/// Lets the decoder start another batch once the last message of its own is dropped.
struct BatchToken(Sender<()>);

impl Drop for BatchToken {
    fn drop(&mut self) {
        // The decoder may have ended.
        let _ = self.0.send(());
    }
}

/// Passes `messages` to `deliver_batch` in their order, until that channel is closed or the node stops.
pub fn decode_messages<Permit>(
    messages: &Receiver<Vec<EncodedMessage<Permit>>>,
    is_stopping: &AtomicBool,
    deliver_batch: impl Fn(Vec<DecodedMessage<Permit>>),
) {
    let (token_sender, free_tokens) = mpsc::channel();
    (0..MAX_UNHANDLED_BATCH_COUNT).for_each(|_| drop(BatchToken(token_sender.clone())));
    while let Ok(first) = messages.recv() {
        let mut queued = (iter::once(first).chain(messages.try_iter()).flatten()).peekable();
        while queued.peek().is_some() {
            while free_tokens.recv_timeout(STOP_CHECK_INTERVAL).is_err() {
                if is_stopping.load(Ordering::Relaxed) {
                    return;
                }
            }
            let token = Arc::new(BatchToken(token_sender.clone()));
            let batch = (queued.by_ref().take(MAX_BATCH_LENGTH)).map(|message| DecodedMessage {
                _token: Some(token.clone()),
                ..message.decode()
            });
            deliver_batch(batch.collect());
        }
    }
}
