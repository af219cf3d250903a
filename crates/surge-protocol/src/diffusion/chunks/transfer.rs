//! The chunks of one body or manifest: who holds each, and whom to ask for it.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use rand::seq::{IteratorRandom, SliceRandom};
use surge_consensus::{BODY_CHUNK_BYTES, Timestamp};
use surge_crypto::Hash32;

use crate::{
    Effects, ObjectKey, Priority,
    diffusion::{
        ChunkMessage, DiffusionMessage,
        mesh::Mesh,
        peer::{PeerIndex, PeerSet},
    },
};

pub(super) const CHUNK_BYTES: u64 = BODY_CHUNK_BYTES as u64;
/// Most chunks of one object that are requested from one peer at a time.
pub(super) const MAX_REQUESTED_CHUNKS: usize = 16;
/// Assumed number of peers among which a holder divides its uplink.
const UPLINK_SHARING_FACTOR: u64 = 3;
/// Time past its expected arrival after which a chunk is also requested from another holder.
const BODY_HEDGE_DELAY: Duration = Duration::from_millis(200);
const HEDGE_DELAY: Duration = Duration::from_millis(700);
/// A chunk of a new body is requested a second time if a new holder can deliver it this much sooner.
const MIN_DUPLICATE_GAIN: Duration = Duration::from_millis(120);
/// Time past its expected arrival after which a request counts as failed.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// Peers to which a pushed chunk is pushed on.
const PUSH_FANOUT: usize = 2;
/// One of them is the farthest of this many, because a push saves most on a long round trip.
const FAR_SAMPLE_COUNT: usize = 4;
/// A body up to this size is pushed to every peer, which costs little more than offering it.
const MAX_FLOODED_BYTES: usize = 1_400;

#[derive(Clone, Copy, Debug)]
struct ChunkRequest {
    peer: PeerIndex,
    expected_at: Timestamp,
}

#[derive(Debug, Default)]
struct Chunk {
    hash: Hash32,
    bytes: Option<Bytes>,
    holders: PeerSet,
    /// Peers that need no offer, because they have the chunk or have received one.
    informed: PeerSet,
    requests: Vec<ChunkRequest>,
}

/// The result of [`Transfer::accept_chunk`].
pub(super) enum ChunkVerdict {
    New,
    Useless,
    Corrupt,
}

#[derive(Debug)]
pub(super) struct Transfer {
    key: ObjectKey,
    /// Empty while the chunk hashes of a manifest are unknown.
    chunks: Vec<Chunk>,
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

    /// Makes every chunk a slice of the object's encoding.
    pub fn set_content(&mut self, content: &Bytes) {
        self.chunks
            .resize_with(content.len().div_ceil(BODY_CHUNK_BYTES), Chunk::default);
        for (chunk, slice) in self.chunks.iter_mut().zip(content.chunks(BODY_CHUNK_BYTES)) {
            chunk.bytes = Some(content.slice_ref(slice));
        }
    }

    pub fn count_chunks(&self) -> usize {
        self.chunks.len()
    }

    pub fn count_requested_bytes(&self, peer: PeerIndex) -> u64 {
        self.iter_requests()
            .filter(|request| request.peer == peer)
            .count() as u64
            * CHUNK_BYTES
    }

    pub fn is_flooded(&self) -> bool {
        matches!((self.key, &self.chunks[..]), (ObjectKey::Body(_), [Chunk { bytes: Some(bytes), .. }]) if bytes.len() <= MAX_FLOODED_BYTES)
    }

    /// Returns all chunks in order, or `None` if one is missing.
    pub fn collect_chunks(&self) -> Option<Vec<Bytes>> {
        self.chunks
            .iter()
            .map(|chunk| chunk.bytes.clone())
            .collect()
    }

    /// Returns whether some chunk is missing and no peer has offered it.
    pub fn lacks_source(&self) -> bool {
        self.chunks.is_empty()
            || self
                .chunks
                .iter()
                .any(|chunk| chunk.bytes.is_none() && chunk.holders.is_empty())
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
        self.chunks
            .iter_mut()
            .for_each(|chunk| chunk.informed.remove(peer));
    }

    /// Forgets what `peer` holds, was told and was asked for.
    pub fn reset_peer(&mut self, peer: PeerIndex) {
        self.forget_sent_offers(peer);
        for chunk in &mut self.chunks {
            chunk.holders.remove(peer);
            chunk.requests.retain(|request| request.peer != peer);
        }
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
            chunk.bytes = Some(bytes);
            chunk.requests = Vec::new();
            ChunkVerdict::New
        }
    }

    /// Offers `peer` every chunk that it has not been told about.
    pub fn send_offer(&mut self, effects: &mut Effects, mesh: &mut Mesh, peer: PeerIndex) {
        let mut indexes = Vec::new();
        for (index, chunk) in (0..=u16::MAX).zip(&mut self.chunks) {
            if chunk.bytes.is_some() && !chunk.informed.contains(peer) {
                chunk.informed.insert(peer);
                indexes.push(index);
            }
        }
        if !indexes.is_empty() {
            self.send_hashes(effects, mesh, peer);
            mesh.send_control(
                effects,
                peer,
                DiffusionMessage::Chunks(self.key, ChunkMessage::Offer(indexes)),
            );
        }
    }

    pub fn send_chunk(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        peer: PeerIndex,
        priority: Priority,
        index: u16,
        push_hop_count: u8,
    ) {
        self.send_hashes(effects, mesh, peer);
        if let Some(Chunk {
            bytes: Some(bytes),
            informed,
            ..
        }) = self.chunks.get_mut(usize::from(index))
        {
            informed.insert(peer);
            let message = ChunkMessage::Data {
                index,
                push_hop_count,
                bytes: bytes.clone(),
            };
            mesh.send_data(
                effects,
                peer,
                priority,
                DiffusionMessage::Chunks(self.key, message),
            );
        }
    }

    /// Sends a chunk to random peers without waiting for requests. So early in its diffusion almost
    /// no peer has it, and each push saves a round trip.
    pub fn push_chunk(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        index: u16,
        push_hop_count: u8,
    ) {
        let priority = match self.key {
            ObjectKey::Body(_) => Priority::Block,
            _ => Priority::Uncertified,
        };
        let fanout = if self.is_flooded() {
            usize::MAX
        } else {
            PUSH_FANOUT
        };
        let candidates = mesh.members() & !self.chunks[usize::from(index)].informed;
        let mut targets = mesh.shuffle_push_targets(effects, candidates);
        let sample_count = targets.len().min(FAR_SAMPLE_COUNT);
        targets[..sample_count].sort_by_key(|&peer| mesh[peer].round_trip_time);
        targets.rotate_left(sample_count.saturating_sub(1));
        for peer in targets.into_iter().take(fanout) {
            self.send_chunk(effects, mesh, peer, priority, index, push_hop_count);
        }
    }

    pub fn send_queries(&self, effects: &mut Effects, mesh: &Mesh, peer_count: usize) {
        for peer in mesh
            .members()
            .iter()
            .choose_multiple(&mut effects.rng, peer_count)
        {
            mesh.send_control(
                effects,
                peer,
                DiffusionMessage::Chunks(self.key, ChunkMessage::Query),
            );
        }
    }

    /// Requests missing chunks, rarest first, each from the holder that is expected to deliver it
    /// first. Returns the number of bytes requested.
    pub fn request_chunks(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        priority: Priority,
    ) -> u64 {
        let now = effects.now;
        for peer in self.find_late_peers(now, REQUEST_TIMEOUT).iter() {
            mesh.record_timeout(now, peer, priority);
            self.reset_peer(peer);
        }
        let hedge_delay = if priority == Priority::Block {
            BODY_HEDGE_DELAY
        } else {
            HEDGE_DELAY
        };
        let late_peers = self.find_late_peers(now, hedge_delay);
        let mut loads = [0; crate::peers::MAX_PEERS];
        self.iter_requests()
            .for_each(|request| loads[request.peer] += 1);
        let mut missing: Vec<_> = (0..=u16::MAX)
            .zip(&mut self.chunks)
            .filter(|(_, chunk)| chunk.bytes.is_none() && !chunk.holders.is_empty())
            .collect();
        missing.shuffle(&mut effects.rng);
        missing.sort_by_key(|(_, chunk)| chunk.holders.len());

        let mut batches: BTreeMap<PeerIndex, Vec<u16>> = BTreeMap::new();
        for (index, chunk) in missing {
            let asked: PeerSet = chunk.requests.iter().map(|request| request.peer).collect();
            let candidates = (chunk.holders & !asked)
                .iter()
                .filter(|&peer| loads[peer] < MAX_REQUESTED_CHUNKS);
            let estimate_request = |peer: PeerIndex| {
                let transfer_time = mesh.get_transfer_time(
                    (loads[peer] as u64 + 1) * CHUNK_BYTES * UPLINK_SHARING_FACTOR,
                );
                ChunkRequest {
                    peer,
                    expected_at: now + mesh[peer].round_trip_time + transfer_time,
                }
            };
            let is_unreliable = |peer| late_peers.contains(peer) || mesh[peer].is_suspected(now);
            let best = candidates
                .map(estimate_request)
                .min_by_key(|request| (is_unreliable(request.peer), request.expected_at));
            let Some(best) = best else {
                continue;
            };
            let is_superseded = |request: &ChunkRequest| {
                request.expected_at + hedge_delay <= now
                    || priority == Priority::Block
                        && !is_unreliable(best.peer)
                        && (is_unreliable(request.peer)
                            || best.expected_at + MIN_DUPLICATE_GAIN <= request.expected_at)
            };
            if chunk.requests.iter().all(is_superseded) {
                chunk.requests.push(best);
                loads[best.peer] += 1;
                batches.entry(best.peer).or_default().push(index);
            }
        }
        let requested_bytes = batches.values().map(Vec::len).sum::<usize>() as u64 * CHUNK_BYTES;
        mesh.downlink.take(now, requested_bytes);
        for (peer, indexes) in batches {
            mesh.send_control(
                effects,
                peer,
                DiffusionMessage::Chunks(self.key, ChunkMessage::Request { priority, indexes }),
            );
        }
        requested_bytes
    }

    fn send_hashes(&mut self, effects: &mut Effects, mesh: &Mesh, peer: PeerIndex) {
        if matches!(self.key, ObjectKey::Manifest(_))
            && !self.peers_with_hashes.contains(peer)
            && !self.chunks.is_empty()
        {
            self.peers_with_hashes.insert(peer);
            let hashes = self.chunks.iter().map(|chunk| chunk.hash).collect();
            mesh.send_control(
                effects,
                peer,
                DiffusionMessage::Chunks(self.key, ChunkMessage::Hashes(hashes)),
            );
        }
    }

    fn iter_requests(&self) -> impl Iterator<Item = &ChunkRequest> {
        self.chunks.iter().flat_map(|chunk| &chunk.requests)
    }

    fn find_late_peers(&self, now: Timestamp, delay: Duration) -> PeerSet {
        self.iter_requests()
            .filter(|request| request.expected_at + delay <= now)
            .map(|request| request.peer)
            .collect()
    }
}
