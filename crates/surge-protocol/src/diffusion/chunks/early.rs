//! Holds chunk messages that arrive while the header or announcement of their object is still
//! being verified, and therefore before the object is demanded.

use std::collections::{BTreeMap, VecDeque};

use surge_consensus::Timestamp;
use surge_core::{ENTRY_OVERHEAD_BYTES, ObjectKey};

use crate::diffusion::ChunkMessage;
use crate::diffusion::SERVICE_RETENTION;
use crate::requests::PeerIndex;

/// Most bytes held per peer. A further message replaces the oldest.
const MAX_BYTES_PER_PEER: usize = 192_000;

#[derive(Debug)]
struct EarlyMessage {
    received_at: Timestamp,
    key: ObjectKey,
    message: ChunkMessage,
    charge_bytes: usize,
}

#[derive(Debug, Default)]
pub(super) struct EarlyMessages(BTreeMap<PeerIndex, VecDeque<EarlyMessage>>);

impl EarlyMessages {
    pub fn insert_message(
        &mut self,
        now: Timestamp,
        peer: PeerIndex,
        key: ObjectKey,
        message: ChunkMessage,
    ) {
        let queue = self.0.entry(peer).or_default();
        let charge_bytes = minicbor::len(&message) + ENTRY_OVERHEAD_BYTES;
        queue.push_back(EarlyMessage {
            received_at: now,
            key,
            message,
            charge_bytes,
        });
        let mut total_bytes: usize = queue.iter().map(|early| early.charge_bytes).sum();
        while let Some(oldest) = queue.pop_front_if(|oldest| {
            total_bytes > MAX_BYTES_PER_PEER || oldest.received_at + SERVICE_RETENTION <= now
        }) {
            total_bytes -= oldest.charge_bytes;
        }
    }

    /// Removes and returns the messages about `key`, each peer's in order of arrival.
    pub fn take_messages(&mut self, key: ObjectKey) -> Vec<(PeerIndex, ChunkMessage)> {
        let mut messages = Vec::new();
        for (&peer, queue) in &mut self.0 {
            let (matching, others) = std::mem::take(queue)
                .into_iter()
                .partition(|early| early.key == key);
            *queue = others;
            messages.extend(matching.into_iter().map(|early| (peer, early.message)));
        }
        messages
    }

    pub fn remove_peer(&mut self, peer: PeerIndex) {
        self.0.remove(&peer);
    }
}
