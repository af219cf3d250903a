//! Relays bodies and manifests in chunks: by push where that is faster, and otherwise by request.
//!
//! A header lists the hash of each chunk of its body, and an EB's hash covers the same list for its
//! manifest. A node can therefore check and offer each chunk as it arrives, fetch the chunks of one
//! object from several peers, and blame the sender of a corrupt one.

mod early;
mod entry;
mod jobs;
mod outline;
mod push;
mod subscription;
mod transfer;

use std::{collections::BTreeMap, time::Duration};

use surge_consensus::{BODY_CHUNK_BYTES, EbHash, Header, Timestamp};

pub use self::outline::BodyOutline;
use self::{
    early::EarlyMessages,
    entry::{Entry, State},
    jobs::{create_decode_job, create_read_job},
    transfer::{ChunkVerdict, MAX_REQUESTED_CHUNKS},
};
pub(super) use self::{entry::ObjectDemand, push::subscribe_to_stripes};
use surge_core::{ChainView, Object, ObjectKey, PeerId, Priority, TokenBucket};

use super::{
    ChunkMessage, DiffusionMessage, SERVICE_RETENTION, cache::BundleCache,
    server::FAILED_READ_CHARGE_BYTES, writer::ObjectWriter,
};
use crate::Effects;
use crate::requests::{
    MAX_PENDING_REQUESTS, Mesh, PeerIndex, RequestKey, RequestScheduler, create_allowance,
};

/// Share of the downlink, and its burst in seconds, with which manifests may overtake bundles.
const MANIFEST_LINK_SHARE: (u64, u64) = (10, 2);

/// The state with which a [`BodyOutline`] is verified and resolved.
#[derive(Clone, Copy)]
pub(super) struct OutlineContext<'a> {
    pub view: &'a ChainView,
    pub cache: &'a BundleCache,
}

/// Fetches, caches and serves bodies and manifests.
#[derive(Debug)]
pub(super) struct ChunkExchange {
    entries: BTreeMap<ObjectKey, Entry>,
    early_messages: EarlyMessages,
    manifest_allowance: TokenBucket,
    pub restored_chunk_count: u64,
}

impl ChunkExchange {
    pub fn new(link_bytes_per_s: u64) -> Self {
        Self {
            entries: BTreeMap::new(),
            early_messages: EarlyMessages::default(),
            manifest_allowance: create_allowance(link_bytes_per_s, MANIFEST_LINK_SHARE),
            restored_chunk_count: 0,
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
        scheduler: &mut RequestScheduler,
        context: OutlineContext,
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
                entry.transfer.set_header(header);
            }
            entry.push_deadline = demand.created_at + SERVICE_RETENTION;
            let job = if demand.header.is_some() && entry.transfer.chunks.is_empty() {
                entry.state = State::Decoding;
                create_decode_job(key, Vec::new())
            } else {
                create_read_job(key, None)
            };
            effects.spawn(job);
            entry.demand = Some(demand);
            for (peer, message) in self.early_messages.take_messages(key) {
                self.receive_message(effects, scheduler, context, peer, key, message);
            }
            self.request_unpaced(effects, scheduler, key);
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

    /// Adds an object that this node has created. A body comes with its `header`.
    pub fn insert_own_object(
        &mut self,
        now: Timestamp,
        object: Object,
        header: Option<&Header>,
    ) -> &mut Entry {
        let key = object.key();
        if let Some(header) = header {
            let entry = self.entries.entry(key).or_insert(Entry::new(key, now));
            entry.transfer.set_header(header);
        }
        let entry = self.finish_entry(now, key, Ok(object));
        entry.transfer.recover_chunks();
        entry
    }

    pub fn handle_message(
        &mut self,
        effects: &mut Effects,
        scheduler: &mut RequestScheduler,
        context: OutlineContext,
        peer: PeerIndex,
        key: ObjectKey,
        message: ChunkMessage,
    ) {
        let mesh = &mut scheduler.mesh;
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
                if let ChunkMessage::Data { index, bytes, .. } = &message {
                    scheduler.finish_request(
                        effects.now,
                        RequestKey::Chunk(key, *index),
                        peer,
                        bytes.len() as u64,
                    );
                }
                self.receive_message(effects, scheduler, context, peer, key, message);
                self.request_unpaced(effects, scheduler, key);
            }
        }
    }

    pub fn handle_tick(
        &mut self,
        effects: &mut Effects,
        scheduler: &mut RequestScheduler,
        cache: &BundleCache,
    ) {
        for entry in self.entries.values_mut() {
            // Peers probably also lack a bundle that has arrived later than the outline.
            let push_targets = scheduler.mesh.members();
            self.restored_chunk_count +=
                entry.restore_chunks(effects, &mut scheduler.mesh, cache, push_targets);
            entry.send_due_messages(effects, &mut scheduler.mesh);
            entry.request_unpaced(effects, scheduler, &mut self.manifest_allowance);
        }
    }

    /// Requests chunks of `key` in its turn in the order of demand.
    pub fn request_paced(
        &mut self,
        effects: &mut Effects,
        scheduler: &mut RequestScheduler,
        key: ObjectKey,
    ) {
        if let Some(entry) = self.entries.get_mut(&key)
            && let Some(priority) = entry.get_fetch_priority()
            && scheduler.downlink.has_tokens(effects.now)
        {
            entry.transfer.request_chunks(effects, scheduler, priority);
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
                    transfer.chunks.len() as u64 * FAILED_READ_CHARGE_BYTES,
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
                // Peers offer a new object unasked.
                query_at: created_at + effects.request_timeout / 2,
                query_interval: Duration::ZERO,
                queried_peers: Default::default(),
            };
        }
    }

    /// Reads `key` from the disk again, if it is still missing.
    pub fn retry_read(&self, effects: &mut Effects, key: ObjectKey) {
        let state = self.entries.get(&key).map(|entry| &entry.state);
        if matches!(state, Some(State::Fetching { .. })) {
            effects.spawn(create_read_job(key, None));
        }
    }

    /// Forgets that `peer` has offered chunks of `key`.
    pub fn remove_holder(&mut self, key: ObjectKey, peer: PeerIndex) {
        if let Some(entry) = self.entries.get_mut(&key) {
            entry.transfer.reset_peer(peer);
        }
    }

    pub fn remove_peer(&mut self, peer: PeerIndex) {
        self.early_messages.remove_peer(peer);
        self.entries
            .values_mut()
            .for_each(|entry| entry.transfer.reset_peer(peer));
    }

    /// Evicts the objects that are neither demanded nor recently used, and the least recently used
    /// ones beyond what one peer may request at once.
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
            if newer_count >= MAX_PENDING_REQUESTS || used_at + SERVICE_RETENTION <= now {
                self.entries.remove(&key);
            }
        }
    }

    fn request_unpaced(
        &mut self,
        effects: &mut Effects,
        scheduler: &mut RequestScheduler,
        key: ObjectKey,
    ) {
        if let Some(entry) = self.entries.get_mut(&key) {
            entry.request_unpaced(effects, scheduler, &mut self.manifest_allowance);
        }
    }

    /// Handles a message from a peer that has the object or part of it.
    fn receive_message(
        &mut self,
        effects: &mut Effects,
        scheduler: &mut RequestScheduler,
        context: OutlineContext,
        peer: PeerIndex,
        key: ObjectKey,
        message: ChunkMessage,
    ) {
        let (now, mesh) = (effects.now, &mut scheduler.mesh);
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
            ChunkMessage::Subscribe => entry.transfer.add_subscriber(effects, mesh, peer),
            ChunkMessage::Offer(indexes) => entry.transfer.record_offer(peer, &indexes),
            ChunkMessage::Outline(outline) => {
                self.restored_chunk_count +=
                    entry.receive_outline(effects, mesh, context, peer, *outline);
            }
            ChunkMessage::Unavailable => {
                scheduler.fail_requests(
                    peer,
                    |request| matches!(request, RequestKey::Chunk(other, _) if other == key),
                );
                entry.transfer.reset_peer(peer);
            }
            ChunkMessage::Data {
                index,
                push_hop_count,
                bytes,
            } => {
                let size = bytes.len() as u64;
                match entry.transfer.accept_chunk(peer, index, bytes) {
                    ChunkVerdict::New => entry.relay_chunk(effects, mesh, index, push_hop_count),
                    ChunkVerdict::Useless => {
                        if now < entry.push_deadline
                            && entry.transfer.tolerate_duplicate(peer, index, size)
                        {
                            mesh.wasted_bytes += size;
                        } else {
                            mesh.record_waste(now, peer, size);
                        }
                        entry
                            .transfer
                            .continue_push(effects, mesh, index, push_hop_count);
                    }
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
        } else if mesh[peer].try_begin_read() {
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
            if entry.transfer.take_pushed_copy(peer, index) {
                continue;
            }
            let message = entry
                .transfer
                .prepare_chunk(effects, mesh, peer, index, 0)?;
            mesh.try_send_reply(effects, peer, priority, message)
                .then_some(())?;
        }
        Some(())
    }

    pub fn finish_entry(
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
