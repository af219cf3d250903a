//! One body or manifest in memory, from its demand to its decoding.

use std::time::Duration;

use rand::seq::IteratorRandom;
use surge_consensus::{BODY_CHUNK_BYTES, Header, Timestamp};
use surge_core::{Object, ObjectKey, Priority, TokenBucket};
use surge_ledger::Slot;

use super::{BodyOutline, OutlineContext, jobs::create_decode_job, transfer::Transfer};
use crate::requests::{Mesh, PeerIndex, PeerSet, RequestScheduler};
use crate::{
    Effects,
    diffusion::{
        ChunkMessage, SAMPLE_PEER_COUNT, SERVICE_RETENTION, cache::BundleCache,
        writer::ObjectWriter,
    },
};

/// Delay between queries for one object. It grows by this much with each query, up to the request timeout.
const QUERY_INTERVAL: Duration = Duration::from_millis(200);

/// A body or manifest that the node needs.
#[derive(Clone, Debug)]
pub(in crate::diffusion) struct ObjectDemand {
    pub priority: Priority,
    /// The size that the header or announcement declares.
    pub bytes: u32,
    pub created_at: Timestamp,
    pub expiry_slot: Slot,
    /// `None` for a manifest.
    pub header: Option<Header>,
}

#[derive(Debug)]
pub(super) enum State {
    /// Offered chunks are fetched meanwhile, but no peer is queried.
    ReadingDisk,
    Fetching {
        query_at: Timestamp,
        query_interval: Duration,
        /// No peer is queried again before all others, because only one may hold an old object.
        queried_peers: PeerSet,
    },
    Decoding,
    /// An error means that the chunks match their hashes but are not a valid encoding.
    Finished(Result<Object, String>),
}

#[derive(Debug)]
pub(in crate::diffusion) struct Entry {
    pub(super) transfer: Transfer,
    pub(super) state: State,
    pub demand: Option<ObjectDemand>,
    pub stored_expiry_slot: Option<Slot>,
    pub used_at: Timestamp,
    /// Until this time, correct peers may push the chunks of this object.
    pub push_deadline: Timestamp,
}

impl Entry {
    pub fn new(key: ObjectKey, now: Timestamp) -> Self {
        Self {
            transfer: Transfer::new(key),
            state: State::ReadingDisk,
            demand: None,
            stored_expiry_slot: None,
            used_at: now,
            push_deadline: Timestamp::default(),
        }
    }

    /// Returns the priority at which to request chunks, if any are needed.
    pub fn get_fetch_priority(&self) -> Option<Priority> {
        self.demand
            .as_ref()
            .filter(|_| self.is_incomplete())
            .map(|demand| demand.priority)
    }

    /// Requests chunks ahead of the bundle scheduler: always for a new body, else within `allowance`.
    pub fn request_unpaced(
        &mut self,
        effects: &mut Effects,
        scheduler: &mut RequestScheduler,
        allowance: &mut TokenBucket,
    ) {
        match self.get_fetch_priority() {
            Some(Priority::Block) => {
                _ = self
                    .transfer
                    .request_chunks(effects, scheduler, Priority::Block)
            }
            Some(priority) if allowance.has_tokens(effects.now) => {
                let bytes = self.transfer.request_chunks(effects, scheduler, priority);
                allowance.take(effects.now, bytes);
            }
            _ => {}
        }
    }

    pub fn send_due_messages(&mut self, effects: &mut Effects, mesh: &mut Mesh) {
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
                queried_peers,
            },
            Some(_),
        ) = (&mut self.state, &self.demand)
            && *query_at <= now
            && !mesh.members().is_empty()
            && self.transfer.lacks_source()
        {
            *query_interval = effects
                .request_timeout
                .min(*query_interval + QUERY_INTERVAL);
            *query_at = now + *query_interval;
            if (mesh.members() & !*queried_peers).is_empty() {
                *queried_peers = PeerSet::default();
            }
            let candidates = (mesh.members() & !*queried_peers).iter();
            for peer in candidates.choose_multiple(&mut effects.rng, SAMPLE_PEER_COUNT) {
                queried_peers.insert(peer);
                self.transfer
                    .send_control(effects, mesh, peer, ChunkMessage::Query);
            }
        }
    }

    pub fn store_object(&mut self, writer: &mut ObjectWriter, expiry_slot: Slot) {
        if let State::Finished(Ok(object)) = &self.state
            && self.stored_expiry_slot < Some(expiry_slot)
        {
            self.stored_expiry_slot = Some(expiry_slot);
            writer.queue_object(object.clone(), expiry_slot);
        }
    }

    /// Pushes an object that this node has created, in a network of `pool_count` pools.
    pub fn push_object(&mut self, effects: &mut Effects, mesh: &mut Mesh, pool_count: usize) {
        let copy_count = self.transfer.push_object(effects, mesh, pool_count);
        // Every peer would subscribe.

        for peer in mesh.members().iter() {
            self.transfer.add_subscriber(effects, mesh, peer);
        }
        // Earlier offers would attract requests that compete with the first copies for the uplink.
        self.transfer.offer_at =
            Some(effects.now + mesh.get_transfer_time((copy_count * BODY_CHUNK_BYTES) as u64));
    }

    /// Keeps `outline`, and sends it to every peer that has not sent one.
    pub fn flood_outline(&mut self, effects: &mut Effects, mesh: &Mesh, outline: BodyOutline) {
        for peer in (mesh.members() & !self.transfer.outline_senders).iter() {
            let message = ChunkMessage::Outline(Box::new(outline.clone()));
            self.transfer.send_control(effects, mesh, peer, message);
        }
        self.transfer.outline = Some(outline);
    }

    /// Floods and resolves the first authentic outline of a new body. Returns the number of restored chunks.
    ///
    /// Any other outline is no violation, because the issuer's node key may differ between two epochs.
    pub(super) fn receive_outline(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        context: OutlineContext,
        peer: PeerIndex,
        outline: BodyOutline,
    ) -> u64 {
        let is_repeated = self.transfer.outline_senders.contains(peer);
        self.transfer.outline_senders.insert(peer);
        let demand = (self.demand.as_ref()).filter(|demand| demand.priority == Priority::Block);
        let header = demand.and_then(|demand| demand.header.as_ref());
        let stake = &context.view.tip().praos.context().stake;
        if is_repeated
            || self.transfer.outline.is_some()
            || !header.is_some_and(|header| outline.is_authentic(stake, header))
        {
            return 0;
        }
        self.flood_outline(effects, mesh, outline);
        let restored_count = self.restore_chunks(effects, mesh, context.cache, PeerSet::default());
        tracing::debug!(key = ?self.transfer.key, restored_count, needed_count = self.transfer.count_needed_chunks(|_| true), "received an outline");
        restored_count
    }

    /// Restores chunks from the outline, pushes them to the subscribers among `push_targets`, and offers
    /// them to all other peers, which then stop pushing them. Returns the number of restored chunks.
    pub(super) fn restore_chunks(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        cache: &BundleCache,
        push_targets: PeerSet,
    ) -> u64 {
        if !self.is_incomplete() {
            return 0;
        }
        let restored = self.transfer.restore_chunks(cache);
        if !restored.is_empty() {
            for &index in restored.iter().chain(&self.transfer.recover_chunks()) {
                self.transfer
                    .push_to_subscribers(effects, mesh, push_targets, index, 0);
            }
            self.transfer.offer_at = Some(effects.now);
            self.send_due_messages(effects, mesh);
            self.decode_if_complete(effects, mesh);
        }
        restored.len() as u64
    }

    /// Passes on a chunk that has just been accepted, and decodes the object if that completes it.
    pub fn relay_chunk(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        index: u16,
        push_hop_count: u8,
    ) {
        if !self.is_incomplete() {
            return;
        }
        let priority = self.get_fetch_priority();
        let is_new_body = priority == Some(Priority::Block);
        self.transfer
            .push_chunk(effects, mesh, index, push_hop_count, is_new_body);
        self.transfer.serve_subscribers(effects, mesh, index);
        for index in self.transfer.recover_chunks() {
            self.transfer
                .push_chunk(effects, mesh, index, 0, is_new_body);
        }
        // A peer that needs an old object queries for it. Others count its offer as overhead.
        let is_old = |demand: &ObjectDemand| {
            demand.priority == Priority::History
                || demand.created_at + SERVICE_RETENTION <= effects.now
        };
        if !self.demand.as_ref().is_some_and(is_old) {
            self.transfer.offer_at.get_or_insert(effects.now);
        }
        self.decode_if_complete(effects, mesh);
    }

    fn is_incomplete(&self) -> bool {
        matches!(self.state, State::ReadingDisk | State::Fetching { .. })
    }

    fn decode_if_complete(&mut self, effects: &mut Effects, mesh: &mut Mesh) {
        if let Some(chunks) = self.transfer.collect_data_chunks() {
            tracing::debug!(key = ?self.transfer.key, chunk_count = chunks.len(), "completed an object");
            let is_new_body = self.get_fetch_priority() == Some(Priority::Block);
            self.state = State::Decoding;
            self.send_due_messages(effects, mesh);
            effects.spawn(create_decode_job(self.transfer.key, chunks));
            if is_new_body {
                self.transfer.update_subscriptions(effects, mesh);
            }
        }
    }
}
