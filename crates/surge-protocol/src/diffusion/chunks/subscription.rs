//! Sends a small manifest along the tree of its announcement's flood.
//!
//! A node subscribes at the peer that sent it the announcement first. The subscription travels while
//! that peer still waits for the manifest, so the whole path adds one round trip, not one per hop.
//! Offers and requests go on beside it, so a faulty peer on the path delays nothing.

use surge_consensus::{BODY_CHUNK_BYTES, EbReference};
use surge_core::{ObjectKey, Priority};

use super::{ChunkExchange, transfer::Transfer};
use crate::{
    Effects,
    diffusion::ChunkMessage,
    requests::{Mesh, PeerIndex},
};

/// A node may be the first sender for all its peers, so a larger manifest is fetched from several.
const MAX_CHUNK_COUNT: usize = 4;

impl ChunkExchange {
    /// Subscribes at `peer` if the manifest of `eb` is small, demanded and incomplete. A peer that
    /// has already offered it gets an ordinary request.
    pub fn subscribe_to_manifest(
        &self,
        effects: &mut Effects,
        mesh: &Mesh,
        peer: PeerIndex,
        eb: &EbReference,
    ) {
        if let Some(entry) = self.entries.get(&ObjectKey::Manifest(eb.hash))
            && entry.get_fetch_priority().is_some()
            && !(entry.transfer.chunks.iter()).any(|chunk| chunk.holders.contains(peer))
            && eb.manifest_bytes as usize <= MAX_CHUNK_COUNT * BODY_CHUNK_BYTES
        {
            (entry.transfer).send_control(effects, mesh, peer, ChunkMessage::Subscribe);
        }
    }
}

impl Transfer {
    /// Pushes the chunks that the node has to `peer`, and the others when they arrive.
    pub fn add_subscriber(&mut self, effects: &mut Effects, mesh: &mut Mesh, peer: PeerIndex) {
        if self.is_small_manifest() && !self.subscribers.contains(peer) {
            self.subscribers.insert(peer);
            for index in (0..).take(self.chunks.len()) {
                self.serve_subscriber(effects, mesh, peer, index);
            }
        }
    }

    /// Pushes a chunk that has just arrived.
    pub fn serve_subscribers(&mut self, effects: &mut Effects, mesh: &mut Mesh, index: u16) {
        if self.is_small_manifest() {
            for peer in self.subscribers.iter() {
                self.serve_subscriber(effects, mesh, peer, index);
            }
        }
    }

    pub fn record_pushed_copy(&mut self, peer: PeerIndex, index: u16) {
        if self.is_small_manifest() {
            self.chunks[usize::from(index)].recipients.insert(peer);
        }
    }

    /// Returns whether a push has crossed the request of `peer`, and so answers it.
    pub fn take_pushed_copy(&mut self, peer: PeerIndex, index: u16) -> bool {
        self.chunks
            .get_mut(usize::from(index))
            .is_some_and(|chunk| {
                let is_pushed = chunk.recipients.contains(peer);
                chunk.recipients.remove(peer);
                is_pushed
            })
    }

    /// Also holds while the number of chunks is unknown.
    fn is_small_manifest(&self) -> bool {
        matches!(self.key, ObjectKey::Manifest(_)) && self.chunks.len() <= MAX_CHUNK_COUNT
    }

    fn serve_subscriber(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        peer: PeerIndex,
        index: u16,
    ) {
        let chunk = &self.chunks[usize::from(index)];
        if chunk.bytes.is_some()
            && chunk.sender != Some(peer)
            && !(chunk.holders | chunk.recipients).contains(peer)
            && let Some(message) = self.prepare_chunk(effects, mesh, peer, index, 0)
        {
            if mesh.try_send_reply(effects, peer, Priority::Uncertified, message) {
                self.record_pushed_copy(peer, index);
            } else {
                self.chunks[usize::from(index)].informed.remove(peer);
            }
        }
    }
}
