//! Serves the bodies and manifests that a behaviour made up, and that its node does not have.

use bytes::Bytes;
use indexmap::IndexMap;
use surge_consensus::BODY_CHUNK_BYTES;
use surge_core::{ObjectKey, PeerId, Priority};
use surge_crypto::Hash32;
use surge_protocol::{
    Event, Message,
    diffusion::{ChunkMessage, DiffusionMessage},
};

use super::Context;

/// Only this many of the newest objects are served.
const MAX_OBJECT_COUNT: usize = 64;

#[derive(Default)]
pub struct ChunkServer {
    objects: IndexMap<ObjectKey, Bytes>,
}

impl ChunkServer {
    pub fn insert_object(&mut self, key: ObjectKey, bytes: Bytes) {
        self.objects.insert(key, bytes);
        if self.objects.len() > MAX_OBJECT_COUNT {
            self.objects.shift_remove_index(0);
        }
    }

    pub fn offer_object(&self, context: &mut Context, peer: PeerId, key: ObjectKey) {
        let Some(bytes) = self.objects.get(&key).filter(|bytes| !bytes.is_empty()) else {
            return;
        };
        let chunks = bytes.chunks(BODY_CHUNK_BYTES);
        let offer = ChunkMessage::Offer((0..chunks.len() as u16).collect());
        if matches!(key, ObjectKey::Manifest(_)) {
            let hashes = ChunkMessage::Hashes(chunks.map(Hash32::digest).collect());
            context.send_message(
                peer,
                Priority::Control,
                DiffusionMessage::Chunks(key, hashes),
            );
        }
        context.send_message(
            peer,
            Priority::Control,
            DiffusionMessage::Chunks(key, offer),
        );
    }

    /// Answers `event` and returns true if it asks for one of the objects.
    pub fn try_answer(&self, context: &mut Context, event: &Event) -> bool {
        let &Event::Message {
            peer,
            message: Message::Diffusion(DiffusionMessage::Chunks(key, ref message)),
        } = event
        else {
            return false;
        };
        match (self.objects.get(&key), message) {
            (Some(_), ChunkMessage::Query) => self.offer_object(context, peer, key),
            (Some(bytes), ChunkMessage::Request { priority, indexes }) => {
                for (index, chunk) in (0..)
                    .zip(bytes.chunks(BODY_CHUNK_BYTES))
                    .filter(|(index, _)| indexes.contains(index))
                {
                    let data = ChunkMessage::Data {
                        index,
                        push_hop_count: 0,
                        bytes: bytes.slice_ref(chunk),
                    };
                    context.send_message(peer, *priority, DiffusionMessage::Chunks(key, data));
                }
            }
            _ => return false,
        }
        true
    }
}
