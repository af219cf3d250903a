//! The chunks of one body or manifest: who holds each, and whom to ask for it.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::seq::SliceRandom;
use surge_consensus::{BODY_CHUNK_BYTES, BlockBody, Header, Timestamp};
use surge_core::{ObjectKey, Priority};
use surge_crypto::Hash32;

use crate::requests::{Mesh, PeerIndex, PeerSet, Request, RequestKey, RequestScheduler};
use crate::{
    Effects,
    diffusion::{
        BodyOutline, ChunkMessage, DiffusionMessage, SAMPLE_PEER_COUNT, cache::BundleCache,
    },
};

/// Most chunks in one request.
pub(super) const MAX_REQUESTED_CHUNKS: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Chunk {
    hash: Hash32,
    pub bytes: Option<Bytes>,
    pub holders: PeerSet,
    /// Peers that need no offer, because they have the chunk or have received one.
    pub informed: PeerSet,
    /// The peer whose copy arrived first.
    pub sender: Option<PeerIndex>,
    pub restoration: Restoration,
    /// Whether this node has continued a random push of the chunk after restoring it.
    pub is_push_continued: bool,
    /// The subscribers to which this chunk of a manifest was pushed, until they request it.
    pub recipients: PeerSet,
    /// The peers whose duplicate was not charged to them.
    duplicate_senders: PeerSet,
}

/// The outcome of restoring a chunk from an outline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Restoration {
    #[default]
    Untried,
    Succeeded,
    /// The result did not match the chunk's hash: the outline is wrong, or two bundles share a short id.
    Failed,
}

/// The result of [`Transfer::accept_chunk`].
pub(super) enum ChunkVerdict {
    New,
    Useless,
    Corrupt,
}

#[derive(Debug)]
pub(super) struct Transfer {
    pub key: ObjectKey,
    /// The data chunks, then the parity chunks. Empty while the hashes of a manifest are unknown.
    pub chunks: Vec<Chunk>,
    parity_count: usize,
    /// The size that the header of a body declares.
    pub body_bytes: u32,
    pub outline: Option<BodyOutline>,
    /// Peers that have sent an outline, authentic or not.
    pub outline_senders: PeerSet,
    /// Peers that have asked for a push of a manifest.
    pub subscribers: PeerSet,
    /// Peers that know the chunk hashes of a manifest.
    peers_with_hashes: PeerSet,
    /// When to offer the chunks that have arrived since the last offer.
    pub offer_at: Option<Timestamp>,
}

impl Transfer {
    pub fn new(key: ObjectKey) -> Self {
        Self {
            key,
            chunks: Vec::new(),
            parity_count: 0,
            body_bytes: 0,
            outline: None,
            outline_senders: PeerSet::default(),
            subscribers: PeerSet::default(),
            peers_with_hashes: PeerSet::default(),
            offer_at: None,
        }
    }

    /// Sets the chunk hashes, which the caller has checked against the object's key.
    pub fn set_hashes(&mut self, hashes: &[Hash32], source: Option<PeerIndex>) {
        self.peers_with_hashes |= source.into_iter().collect();
        if self.chunks.is_empty() {
            self.chunks = hashes
                .iter()
                .map(|&hash| Chunk {
                    hash,
                    ..Chunk::default()
                })
                .collect();
        }
    }

    pub fn set_header(&mut self, header: &Header) {
        self.set_hashes(&header.body_chunk_hashes, None);
        self.body_bytes = header.body_bytes;
        self.parity_count = self
            .chunks
            .len()
            .saturating_sub(BlockBody::count_data_chunks(header.body_bytes));
    }

    /// Makes every data chunk a slice of the object's encoding.
    pub fn set_content(&mut self, content: &Bytes) {
        let chunk_count = content.len().div_ceil(BODY_CHUNK_BYTES) + self.parity_count;
        self.chunks.resize_with(chunk_count, Chunk::default);
        for (chunk, slice) in self.chunks.iter_mut().zip(content.chunks(BODY_CHUNK_BYTES)) {
            chunk.bytes = Some(content.slice_ref(slice));
        }
    }

    /// Returns the data chunks in order, or `None` if one is missing.
    pub fn collect_data_chunks(&self) -> Option<Vec<Bytes>> {
        let data_chunks = &self.chunks[..self.chunks.len() - self.parity_count];
        data_chunks
            .iter()
            .map(|chunk| chunk.bytes.clone())
            .collect()
    }

    /// Restores the missing data chunks whose transactions are all in `cache`, and returns their indexes.
    pub fn restore_chunks(&mut self, cache: &BundleCache) -> Vec<u16> {
        let Some(outline) = &self.outline else {
            return Vec::new();
        };
        let find_bundle = |id| cache.find_body_source(id);
        let (data_count, mut indexes) = (self.chunks.len() - self.parity_count, Vec::new());
        for (index, chunk) in (0..=u16::MAX).zip(&mut self.chunks[..data_count]) {
            if chunk.bytes.is_none()
                && chunk.restoration == Restoration::Untried
                && let Some(bytes) =
                    outline.restore_chunk(self.body_bytes, index.into(), find_bundle)
            {
                if Hash32::digest(&bytes) == chunk.hash {
                    (chunk.bytes, chunk.restoration) = (Some(bytes), Restoration::Succeeded);
                    indexes.push(index);
                } else {
                    chunk.restoration = Restoration::Failed;
                }
            }
        }
        indexes
    }

    /// Computes the missing chunks of a body if enough have arrived, and returns
    /// their indexes. If the producer's parity is wrong, the transfer continues without it.
    pub fn recover_chunks(&mut self) -> Vec<u16> {
        if self.count_needed_chunks(|_| true) > 0 || self.parity_count == 0 {
            return Vec::new();
        }
        let present = Vec::from_iter(self.chunks.iter().map(|chunk| chunk.bytes.clone()));
        let recovered = BlockBody::recover_chunks(self.body_bytes, &present).filter(|recovered| {
            (self.chunks.iter().zip(recovered))
                .all(|(chunk, bytes)| chunk.bytes.is_some() || Hash32::digest(bytes) == chunk.hash)
        });
        let Some(recovered) = recovered else {
            self.chunks
                .truncate(self.chunks.len() - std::mem::take(&mut self.parity_count));
            return Vec::new();
        };
        let mut indexes = Vec::new();
        for ((index, chunk), bytes) in (0..).zip(&mut self.chunks).zip(recovered) {
            if chunk.bytes.is_none() {
                chunk.bytes = Some(bytes);
                indexes.push(index);
            }
        }
        indexes
    }

    /// Returns whether the offered chunks cannot complete the object.
    pub fn lacks_source(&self) -> bool {
        self.chunks.is_empty() || self.count_needed_chunks(|chunk| chunk.holders.is_empty()) > 0
    }

    pub fn record_offer(&mut self, peer: PeerIndex, indexes: &[u16]) {
        for &index in indexes {
            if let Some(chunk) = self.chunks.get_mut(usize::from(index)) {
                chunk.holders.insert(peer);
                chunk.informed.insert(peer);
            }
        }
    }

    pub fn forget_sent_offers(&mut self, peer: PeerIndex) {
        self.peers_with_hashes.remove(peer);
        for chunk in &mut self.chunks {
            chunk.informed.remove(peer);
            chunk.recipients.remove(peer);
        }
    }

    /// Forgets what `peer` holds and was told.
    pub fn reset_peer(&mut self, peer: PeerIndex) {
        self.forget_sent_offers(peer);
        self.subscribers.remove(peer);
        self.chunks
            .iter_mut()
            .for_each(|chunk| chunk.holders.remove(peer));
    }

    /// Records a duplicate of a new object's chunk. Returns whether it is one of the first few, each from
    /// another peer. Subscriptions and random pushes send that many, also of a restored chunk.
    pub fn tolerate_duplicate(&mut self, peer: PeerIndex, index: u16, size: u64) -> bool {
        let Some(chunk) = self.chunks.get_mut(usize::from(index)) else {
            return false;
        };
        let is_tolerated = (chunk.bytes.as_ref()).is_some_and(|bytes| size <= bytes.len() as u64)
            && chunk.sender != Some(peer)
            && !chunk.duplicate_senders.contains(peer)
            && (chunk.duplicate_senders.len() as usize) < SAMPLE_PEER_COUNT;
        if is_tolerated {
            chunk.duplicate_senders.insert(peer);
        }
        is_tolerated
    }

    pub fn accept_chunk(&mut self, peer: PeerIndex, index: u16, bytes: Bytes) -> ChunkVerdict {
        let Some(chunk) = self.chunks.get_mut(usize::from(index)) else {
            return ChunkVerdict::Useless;
        };
        chunk.informed.insert(peer);
        if chunk.bytes.is_some() {
            ChunkVerdict::Useless
        } else if bytes.len() > BODY_CHUNK_BYTES || Hash32::digest(&bytes) != chunk.hash {
            ChunkVerdict::Corrupt
        } else {
            (chunk.bytes, chunk.sender) = (Some(bytes), Some(peer));
            ChunkVerdict::New
        }
    }

    /// Offers `peer` every chunk that it has not been told about.
    pub fn send_offer(&mut self, effects: &mut Effects, mesh: &Mesh, peer: PeerIndex) {
        let mut indexes = Vec::new();
        for (index, chunk) in (0..=u16::MAX).zip(&mut self.chunks) {
            if chunk.bytes.is_some() && !chunk.informed.contains(peer) {
                chunk.informed.insert(peer);
                indexes.push(index);
            }
        }
        if !indexes.is_empty() {
            self.send_hashes(effects, mesh, peer);
            self.send_control(effects, mesh, peer, ChunkMessage::Offer(indexes));
        }
    }

    /// Returns the message that carries a chunk to `peer`, if the node has that chunk.
    pub fn prepare_chunk(
        &mut self,
        effects: &mut Effects,
        mesh: &Mesh,
        peer: PeerIndex,
        index: u16,
        push_hop_count: u8,
    ) -> Option<DiffusionMessage> {
        self.send_hashes(effects, mesh, peer);
        let chunk = self.chunks.get_mut(usize::from(index))?;
        let bytes = chunk.bytes.clone()?;
        chunk.informed.insert(peer);
        Some(DiffusionMessage::Chunks(
            self.key,
            ChunkMessage::Data {
                index,
                push_hop_count,
                bytes,
            },
        ))
    }

    /// Requests as many chunks as complete the object, rarest first. Returns their size.
    pub fn request_chunks(
        &self,
        effects: &mut Effects,
        scheduler: &mut RequestScheduler,
        priority: Priority,
    ) -> u64 {
        let now = effects.now;
        let missing = (0..=u16::MAX).zip(&self.chunks).filter(|(index, chunk)| {
            chunk.bytes.is_none()
                && !scheduler.is_imminent(now, RequestKey::Chunk(self.key, *index), priority)
        });
        let mut missing = Vec::from_iter(missing);
        let needed_count = missing.len().saturating_sub(self.parity_count);
        missing.shuffle(&mut effects.rng);
        missing.sort_by_key(|(_, chunk)| chunk.holders.len());
        if self.parity_count > 0 {
            // Any chunks will do, so those of the nearest holders come first.
            missing.sort_by_key(|(_, chunk)| {
                chunk
                    .holders
                    .iter()
                    .map(|peer| scheduler.mesh[peer].round_trip_time)
                    .min()
            });
        }
        let (mut batches, mut request_count) = (BTreeMap::<PeerIndex, Vec<u16>>::new(), 0);
        for (index, chunk) in missing {
            let key = RequestKey::Chunk(self.key, index);
            if request_count < needed_count
                && let Some(peer) = scheduler.select_peer(now, key, priority, chunk.holders)
            {
                scheduler.insert_request(
                    now,
                    Request::new(key, peer, BODY_CHUNK_BYTES as u64, priority, None),
                );
                batches.entry(peer).or_default().push(index);
                request_count += 1;
            }
        }
        for (peer, indexes) in batches {
            for indexes in indexes.chunks(MAX_REQUESTED_CHUNKS).map(Vec::from) {
                self.send_control(
                    effects,
                    &scheduler.mesh,
                    peer,
                    ChunkMessage::Request { priority, indexes },
                );
            }
        }
        (request_count * BODY_CHUNK_BYTES) as u64
    }

    pub fn send_control(
        &self,
        effects: &mut Effects,
        mesh: &Mesh,
        peer: PeerIndex,
        message: ChunkMessage,
    ) {
        mesh.send_control(effects, peer, DiffusionMessage::Chunks(self.key, message));
    }

    /// Returns how many of the missing chunks that satisfy `predicate` the parity cannot replace.
    pub fn count_needed_chunks(&self, predicate: impl Fn(&Chunk) -> bool) -> usize {
        let missing = self
            .chunks
            .iter()
            .filter(|chunk| chunk.bytes.is_none() && predicate(chunk));
        missing.count().saturating_sub(self.parity_count)
    }

    fn send_hashes(&mut self, effects: &mut Effects, mesh: &Mesh, peer: PeerIndex) {
        if matches!(self.key, ObjectKey::Manifest(_))
            && !self.peers_with_hashes.contains(peer)
            && !self.chunks.is_empty()
        {
            self.peers_with_hashes.insert(peer);
            let hashes = self.chunks.iter().map(|chunk| chunk.hash).collect();
            self.send_control(effects, mesh, peer, ChunkMessage::Hashes(hashes));
        }
    }
}
