//! Chunk pull for bodies and manifests.
//!
//! A header lists the hash of each chunk of its body, and an EB's hash covers the same list for its
//! manifest. A node can therefore check and offer each chunk as it arrives, fetch the chunks of one
//! object from several peers, and blame the sender of a corrupt one.

mod early;
mod transfer;

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use surge_consensus::{BODY_CHUNK_BYTES, BlockBody, EbHash, Header, Manifest, Timestamp};
use surge_ledger::Slot;

use self::early::EarlyMessages;
use self::transfer::{CHUNK_BYTES, ChunkVerdict, MAX_REQUESTED_CHUNKS, Transfer};
use super::{
    ChunkMessage, DiffusionJobResult, DiffusionMessage,
    mesh::Mesh,
    peer::{MAX_PENDING_REQUESTS, PeerIndex},
    serving::FAILED_READ_CHARGE_BYTES,
    writer::ObjectWriter,
};
use crate::{
    Effects, Job, JobClass, Object, ObjectKey, PeerId, Priority, cost, token_bucket::TokenBucket,
};

/// Time for which an object stays in memory after it was last demanded or served.
const RETENTION: Duration = Duration::from_secs(10);
/// Most objects in memory that are not demanded. A further one replaces the least recently used.
const MAX_UNDEMANDED_OBJECTS: usize = 128;
/// Peers offer a new object unasked, so they are queried only once it is this old.
const OFFER_WAIT: Duration = Duration::from_secs(1);
const QUERY_PEER_COUNT: usize = 3;
/// Delay between queries for one object. It grows by this much with each query, up to the maximum.
const QUERY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(2);
/// Share of the downlink, and burst size, with which manifests may overtake bundles.
const MANIFEST_LINK_DIVISOR: u64 = 10;
const MANIFEST_BURST_BYTES: u64 = 256_000;
/// Most hops beyond the producer's peers over which a chunk is pushed.
const MAX_PUSH_HOP_COUNT: u8 = 3;

/// A body or manifest that the node needs.
#[derive(Clone, Debug)]
pub(super) struct ObjectDemand {
    pub priority: Priority,
    /// The size that the header or announcement declares.
    pub bytes: u32,
    pub created_at: Timestamp,
    pub expiry_slot: Slot,
    /// `None` for a manifest.
    pub header: Option<Header>,
}

#[derive(Debug)]
enum State {
    /// Offered chunks are fetched meanwhile, but no peer is queried.
    ReadingDisk,
    Fetching {
        query_at: Timestamp,
        query_interval: Duration,
    },
    Decoding,
    /// An error means that the chunks match their hashes but are not a valid encoding.
    Finished(Result<Object, String>),
}

#[derive(Debug)]
struct Entry {
    transfer: Transfer,
    state: State,
    demand: Option<ObjectDemand>,
    stored_expiry_slot: Option<Slot>,
    used_at: Timestamp,
}

impl Entry {
    fn new(key: ObjectKey, now: Timestamp) -> Self {
        Self {
            transfer: Transfer::new(key),
            state: State::ReadingDisk,
            demand: None,
            stored_expiry_slot: None,
            used_at: now,
        }
    }

    /// Returns the priority at which to request chunks, if any are needed.
    fn get_fetch_priority(&self) -> Option<Priority> {
        let is_incomplete = matches!(self.state, State::ReadingDisk | State::Fetching { .. });
        self.demand
            .as_ref()
            .filter(|_| is_incomplete)
            .map(|demand| demand.priority)
    }

    /// Requests chunks ahead of the bundle scheduler: always for a new body, else within `allowance`.
    fn request_unpaced(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        allowance: &mut TokenBucket,
    ) {
        match self.get_fetch_priority() {
            Some(Priority::Block) => {
                _ = self.transfer.request_chunks(effects, mesh, Priority::Block)
            }
            Some(priority) if allowance.has_tokens(effects.now) => {
                let bytes = self.transfer.request_chunks(effects, mesh, priority);
                allowance.take(effects.now, bytes);
            }
            _ => {}
        }
    }

    fn send_due_messages(&mut self, effects: &mut Effects, mesh: &mut Mesh) {
        let now = effects.now;
        if self
            .transfer
            .offer_at
            .take_if(|offer_at| *offer_at <= now)
            .is_some()
        {
            mesh.members()
                .iter()
                .for_each(|peer| self.transfer.send_offer(effects, mesh, peer));
        }
        if let (
            State::Fetching {
                query_at,
                query_interval,
            },
            Some(_),
        ) = (&mut self.state, &self.demand)
            && *query_at <= now
            && !mesh.members().is_empty()
            && self.transfer.lacks_source()
        {
            *query_interval = MAX_QUERY_INTERVAL.min(*query_interval + QUERY_INTERVAL);
            *query_at = now + *query_interval;
            self.transfer.send_queries(effects, mesh, QUERY_PEER_COUNT);
        }
    }

    fn store_object(&mut self, writer: &mut ObjectWriter, expiry_slot: Slot) {
        if let State::Finished(Ok(object)) = &self.state
            && self.stored_expiry_slot < Some(expiry_slot)
        {
            self.stored_expiry_slot = Some(expiry_slot);
            writer.queue_object(object.clone(), expiry_slot);
        }
    }
}

/// Fetches, caches and serves bodies and manifests.
#[derive(Debug)]
pub(super) struct ChunkExchange {
    entries: BTreeMap<ObjectKey, Entry>,
    early_messages: EarlyMessages,
    manifest_allowance: TokenBucket,
}

impl ChunkExchange {
    pub fn new(link_bytes_per_s: u64) -> Self {
        Self {
            entries: BTreeMap::new(),
            early_messages: EarlyMessages::default(),
            manifest_allowance: TokenBucket::new(
                link_bytes_per_s / MANIFEST_LINK_DIVISOR,
                MANIFEST_BURST_BYTES,
            ),
        }
    }

    pub fn get_object(&self, key: &ObjectKey) -> Option<&Result<Object, String>> {
        match &self.entries.get(key)?.state {
            State::Finished(result) => Some(result),
            _ => None,
        }
    }

    pub fn set_demand(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        mut demands: BTreeMap<ObjectKey, ObjectDemand>,
    ) {
        for (key, entry) in &mut self.entries {
            if std::mem::replace(&mut entry.demand, demands.remove(key)).is_some() {
                entry.used_at = effects.now;
            }
        }
        for (key, demand) in demands {
            let entry = self
                .entries
                .entry(key)
                .or_insert(Entry::new(key, effects.now));
            if let Some(header) = &demand.header {
                entry.transfer.set_hashes(&header.body_chunk_hashes, None);
            }
            let job = if demand.header.is_some() && entry.transfer.count_chunks() == 0 {
                entry.state = State::Decoding;
                create_decode_job(key, Vec::new())
            } else {
                create_read_job(key, None)
            };
            effects.spawn(job);
            entry.demand = Some(demand);
            for (peer, message) in self.early_messages.take_messages(key) {
                self.receive_message(effects, mesh, peer, key, message);
            }
            self.request_unpaced(effects, mesh, key);
        }
    }

    /// Queues a write for each complete, demanded object that is not yet stored for long enough.
    pub fn store_demanded_objects(&mut self, writer: &mut ObjectWriter) {
        for entry in self.entries.values_mut() {
            if let Some(demand) = &entry.demand {
                entry.store_object(writer, demand.expiry_slot);
            }
        }
    }

    /// Stores and pushes an object that this node has created.
    pub fn publish_object(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        writer: &mut ObjectWriter,
        object: Object,
        expiry_slot: Slot,
        pool_count: usize,
    ) {
        // Each hop doubles the copies. Beyond a tenth of the network, many would be duplicates.
        let push_hop_count = (pool_count / 32)
            .max(1)
            .ilog2()
            .min(MAX_PUSH_HOP_COUNT.into()) as u8;
        let entry = self.finish_entry(effects.now, object.key(), Ok(object));
        entry.store_object(writer, expiry_slot);
        let chunk_count = entry.transfer.count_chunks();
        for index in (0..=u16::MAX).take(chunk_count) {
            entry
                .transfer
                .push_chunk(effects, mesh, index, push_hop_count);
        }
        // Earlier offers would attract requests that compete with the first copies for the uplink.
        entry.transfer.offer_at =
            Some(effects.now + mesh.get_transfer_time(2 * chunk_count as u64 * CHUNK_BYTES));
    }

    pub fn handle_message(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        peer: PeerIndex,
        key: ObjectKey,
        message: ChunkMessage,
    ) {
        match message {
            _ if matches!(key, ObjectKey::Bundle(_)) => {
                effects.report_violation(mesh[peer].id, "chunk message about a bundle")
            }
            ChunkMessage::Query => self.answer_query(effects, mesh, peer, key),
            ChunkMessage::Request { priority, indexes } => {
                if self
                    .serve_chunks(effects, mesh, peer, key, priority, &indexes)
                    .is_none()
                {
                    mesh.send_control(
                        effects,
                        peer,
                        DiffusionMessage::Chunks(key, ChunkMessage::Unavailable),
                    );
                }
            }
            message => {
                self.receive_message(effects, mesh, peer, key, message);
                self.request_unpaced(effects, mesh, key);
            }
        }
    }

    pub fn handle_tick(&mut self, effects: &mut Effects, mesh: &mut Mesh) {
        for entry in self.entries.values_mut() {
            entry.send_due_messages(effects, mesh);
            entry.request_unpaced(effects, mesh, &mut self.manifest_allowance);
        }
    }

    /// Requests chunks of `key` in its turn in the order of demand.
    pub fn request_paced(&mut self, effects: &mut Effects, mesh: &mut Mesh, key: ObjectKey) {
        if let Some(entry) = self.entries.get_mut(&key)
            && let Some(priority) = entry.get_fetch_priority()
            && mesh.downlink.has_tokens(effects.now)
        {
            entry.transfer.request_chunks(effects, mesh, priority);
        }
    }

    /// Handles the result of a disk read for this node, or for the peer `requester`.
    pub fn finish_read(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        key: ObjectKey,
        requester: Option<PeerId>,
        object: Option<Object>,
    ) {
        let now = effects.now;
        let peer = requester.and_then(|id| mesh.find_peer(id));
        if let Some(peer) = peer {
            mesh[peer].pending_read_count -= 1;
            mesh.record_overhead(now, peer, FAILED_READ_CHARGE_BYTES);
        }
        if let Some(object) = object {
            let transfer = &mut self.finish_entry(now, key, Ok(object)).transfer;
            if let Some(peer) = peer {
                mesh.record_overhead(
                    now,
                    peer,
                    transfer.count_chunks() as u64 * FAILED_READ_CHARGE_BYTES,
                );
                transfer.send_offer(effects, mesh, peer);
            }
        } else if let (
            None,
            Some(
                entry @ Entry {
                    state: State::ReadingDisk,
                    ..
                },
            ),
        ) = (requester, self.entries.get_mut(&key))
        {
            let created_at = entry
                .demand
                .as_ref()
                .map_or(now, |demand| demand.created_at.min(now));
            entry.state = State::Fetching {
                query_at: created_at + OFFER_WAIT,
                query_interval: Duration::ZERO,
            };
        }
    }

    pub fn finish_decoding(
        &mut self,
        now: Timestamp,
        key: ObjectKey,
        result: Result<Object, String>,
    ) {
        self.finish_entry(now, key, result);
    }

    pub fn remove_peer(&mut self, peer: PeerIndex) {
        self.early_messages.remove_peer(peer);
        self.entries
            .values_mut()
            .for_each(|entry| entry.transfer.reset_peer(peer));
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        let undemanded = self
            .entries
            .iter()
            .filter(|(_, entry)| entry.demand.is_none());
        let mut undemanded: Vec<_> = undemanded
            .map(|(&key, entry)| (entry.used_at, key))
            .collect();
        undemanded.sort_unstable();
        for (newer_count, (used_at, key)) in undemanded.into_iter().rev().enumerate() {
            if newer_count >= MAX_UNDEMANDED_OBJECTS || used_at + RETENTION <= now {
                self.entries.remove(&key);
            }
        }
    }

    fn request_unpaced(&mut self, effects: &mut Effects, mesh: &mut Mesh, key: ObjectKey) {
        if let Some(entry) = self.entries.get_mut(&key) {
            entry.request_unpaced(effects, mesh, &mut self.manifest_allowance);
        }
    }

    /// Handles a message from a peer that has the object or part of it.
    fn receive_message(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        peer: PeerIndex,
        key: ObjectKey,
        message: ChunkMessage,
    ) {
        let now = effects.now;
        let Some(entry) = self.entries.get_mut(&key) else {
            mesh.record_overhead(now, peer, minicbor::len(&message) as u64);
            return self.early_messages.insert_message(now, peer, key, message);
        };
        match message {
            ChunkMessage::Hashes(hashes) => {
                let declared_bytes = entry
                    .demand
                    .as_ref()
                    .map_or(0, |demand| demand.bytes as usize);
                if key != ObjectKey::Manifest(EbHash::from_chunk_hashes(&hashes)) {
                    effects.report_violation(
                        mesh[peer].id,
                        format!("the chunk hashes do not match {key:?}"),
                    );
                } else if hashes.len() <= declared_bytes.div_ceil(BODY_CHUNK_BYTES) {
                    entry.transfer.set_hashes(&hashes, Some(peer));
                }
            }
            ChunkMessage::Offer(indexes) => entry.transfer.record_offer(peer, &indexes),
            ChunkMessage::Unavailable => entry.transfer.reset_peer(peer),
            ChunkMessage::Data {
                index,
                push_hop_count,
                bytes,
            } => {
                let size = bytes.len() as u64;
                match entry.transfer.accept_chunk(peer, index, bytes) {
                    ChunkVerdict::New => {
                        relay_chunk(effects, mesh, entry, key, index, push_hop_count)
                    }
                    ChunkVerdict::Useless => mesh.record_waste(now, peer, size),
                    ChunkVerdict::Corrupt => {
                        effects.report_violation(
                            mesh[peer].id,
                            format!("chunk {index} of {key:?} does not match its hash"),
                        );
                    }
                }
            }
            ChunkMessage::Query | ChunkMessage::Request { .. } => {}
        }
    }

    fn answer_query(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        peer: PeerIndex,
        key: ObjectKey,
    ) {
        if let Some(entry) = self.entries.get_mut(&key) {
            entry.used_at = effects.now;
            entry.transfer.forget_sent_offers(peer);
            entry.transfer.send_offer(effects, mesh, peer);
        } else if mesh[peer].pending_read_count < MAX_PENDING_REQUESTS {
            mesh[peer].pending_read_count += 1;
            effects.spawn(create_read_job(key, Some(mesh[peer].id)));
        }
    }

    /// Returns `None` if the object is not in memory or the uplink is too busy.
    fn serve_chunks(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        peer: PeerIndex,
        key: ObjectKey,
        priority: Priority,
        indexes: &[u16],
    ) -> Option<()> {
        let entry = self.entries.get_mut(&key)?;
        entry.used_at = effects.now;
        let priority = priority.max(if matches!(key, ObjectKey::Body(_)) {
            Priority::Block
        } else {
            Priority::Committed
        });
        for &index in indexes.iter().take(MAX_REQUESTED_CHUNKS) {
            let priority = mesh.admit_request(effects.now, peer, priority, CHUNK_BYTES)?;
            entry
                .transfer
                .send_chunk(effects, mesh, peer, priority, index, 0);
        }
        Some(())
    }

    fn finish_entry(
        &mut self,
        now: Timestamp,
        key: ObjectKey,
        result: Result<Object, String>,
    ) -> &mut Entry {
        let entry = self
            .entries
            .entry(key)
            .or_insert_with(|| Entry::new(key, now));
        match &result {
            Ok(Object::Body(_, body)) => entry.transfer.set_content(body.bytes()),
            Ok(Object::Manifest(manifest)) => {
                entry.transfer.set_hashes(manifest.chunk_hashes(), None);
                entry.transfer.set_content(manifest.bytes());
            }
            Ok(Object::Bundle(_)) | Err(_) => {}
        }
        entry.state = State::Finished(result);
        entry
    }
}

/// Passes on a chunk that has just been accepted, and decodes the object if it was the last.
fn relay_chunk(
    effects: &mut Effects,
    mesh: &mut Mesh,
    entry: &mut Entry,
    key: ObjectKey,
    index: u16,
    push_hop_count: u8,
) {
    if let Some(remaining_count) = push_hop_count.min(MAX_PUSH_HOP_COUNT).checked_sub(1) {
        entry
            .transfer
            .push_chunk(effects, mesh, index, remaining_count);
    }
    if entry.get_fetch_priority() != Some(Priority::History) {
        entry.transfer.offer_at.get_or_insert(effects.now);
    }
    if let Some(chunks) = entry.transfer.collect_chunks() {
        entry.state = State::Decoding;
        entry.send_due_messages(effects, mesh);
        effects.spawn(create_decode_job(key, chunks));
    }
}

fn create_read_job(key: ObjectKey, requester: Option<PeerId>) -> Job {
    let class = if requester.is_some() {
        JobClass::Background
    } else {
        JobClass::Lane
    };
    Job::new("read_object", class, cost::READ_RECORD, move |context| {
        DiffusionJobResult::ObjectRead {
            key,
            requester,
            object: context.store.get_object(&key),
        }
    })
}

fn create_decode_job(key: ObjectKey, chunks: Vec<Bytes>) -> Job {
    let class = if matches!(key, ObjectKey::Body(_)) {
        JobClass::Block
    } else {
        JobClass::Lane
    };
    let job = Job::new("decode_object", class, cost::READ_RECORD, move |_| {
        DiffusionJobResult::ObjectDecoded(key, decode_object(key, &chunks))
    });
    job.with_key(&[&surge_crypto::codec::encode(&key)])
}

fn decode_object(key: ObjectKey, chunks: &[Bytes]) -> Result<Object, String> {
    let content = Bytes::from(chunks.concat());
    // A decoded object is served in regular chunks, which must match the hashes that peers hold.
    if !content
        .chunks(BODY_CHUNK_BYTES)
        .map(<[u8]>::len)
        .eq(chunks.iter().map(Bytes::len))
    {
        return Err(format!(
            "{key:?} is not split into chunks of {BODY_CHUNK_BYTES} bytes"
        ));
    }
    let object = match key {
        ObjectKey::Body(hash) => {
            BlockBody::from_bytes(content).map(|body| Object::Body(hash, body))
        }
        _ => Manifest::from_bytes(content).map(Object::Manifest),
    };
    object.map_err(|error| format!("{key:?} does not decode: {error}"))
}
