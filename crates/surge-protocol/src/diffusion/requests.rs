//! Outstanding bundle requests, and the scheduler that spends the downlink on new ones.
//!
//! Requests by short id and by hash share one table, so no bundle is requested both ways at once.

use std::{collections::BTreeMap, time::Duration};

use surge_consensus::{BundleHash, EbReference, Timestamp};

use super::{
    Diffusion, DiffusionMessage, ShortId,
    assembly::AssemblyState,
    mesh::Mesh,
    peer::{PeerIndex, PeerSet},
    write_sets::MAX_ACTIVE_DOWNLOAD_COUNT,
};
use crate::{Effects, ObjectKey, Priority};

/// Time beyond the round trip after which a bundle is requested from another peer.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for a bundle that delays the adoption of a block.
const COMMITTED_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub peer: PeerIndex,
    pub bytes: u64,
    pub priority: Priority,
    /// The EB for which the bundle was requested by hash.
    pub eb: Option<EbReference>,
    pub sent_at: Timestamp,
}

#[derive(Debug, Default)]
pub(super) struct RequestTable(BTreeMap<ShortId, Request>);

impl RequestTable {
    pub fn contains(&self, id: ShortId) -> bool {
        self.0.contains_key(&id)
    }

    /// Returns the request for `id` if it went to `peer`.
    pub fn get_request(&self, id: ShortId, peer: PeerIndex) -> Option<Request> {
        self.0
            .get(&id)
            .copied()
            .filter(|request| request.peer == peer)
    }

    pub fn insert_request(&mut self, mesh: &mut Mesh, id: ShortId, request: Request) {
        mesh.downlink.take(request.sent_at, request.bytes);
        mesh[request.peer].requested_bytes += request.bytes;
        mesh[request.peer].request_count += 1;
        self.0.insert(id, request);
    }

    /// Removes the request for `id` if it went to `peer`.
    pub fn remove_request(
        &mut self,
        mesh: &mut Mesh,
        id: ShortId,
        peer: PeerIndex,
    ) -> Option<Request> {
        let (_, request) = self
            .0
            .extract_if(id..=id, |_, request| request.peer == peer)
            .next()?;
        mesh[peer].requested_bytes -= request.bytes;
        mesh[peer].request_count -= 1;
        Some(request)
    }

    pub fn find_requests(&self, predicate: impl Fn(&Request) -> bool) -> Vec<(ShortId, Request)> {
        self.0
            .iter()
            .filter(|(_, request)| predicate(request))
            .map(|(&id, &request)| (id, request))
            .collect()
    }
}

impl Diffusion {
    /// Sends as many requests as the downlink can take: in order of demand, then for loose bundles,
    /// then for history.
    pub(super) fn schedule_requests(&mut self, effects: &mut Effects) {
        for &hash in &self.bodies {
            self.chunks
                .request_paced(effects, &mut self.mesh, ObjectKey::Body(hash));
        }
        self.request_parts(effects);
        self.request_endorser_blocks(effects, |priority| priority < Priority::History);
        self.request_loose_bundles(effects.now);
        self.request_endorser_blocks(effects, |priority| priority == Priority::History);
    }

    fn request_endorser_blocks(
        &mut self,
        effects: &mut Effects,
        is_selected: fn(Priority) -> bool,
    ) {
        let mut download_count = 0;
        for index in 0..self.assemblies.len() {
            if !self.mesh.downlink.has_tokens(effects.now) {
                return;
            }
            let assembly = self.assemblies.get_index(index);
            let Some((eb, assembly)) =
                assembly.filter(|(_, assembly)| is_selected(assembly.priority))
            else {
                continue;
            };
            match &assembly.state {
                AssemblyState::AwaitingManifest => {
                    self.chunks.request_paced(
                        effects,
                        &mut self.mesh,
                        ObjectKey::Manifest(eb.hash),
                    );
                }
                AssemblyState::Collecting(collection)
                    if let Some(download) = &collection.write_set =>
                {
                    if !download.is_complete() && download_count < MAX_ACTIVE_DOWNLOAD_COUNT {
                        download_count += 1;
                        self.request_segments(effects, index);
                    }
                }
                AssemblyState::Collecting(_) => self.request_referenced_bundles(effects, index),
                AssemblyState::Finished(_) => {}
            }
        }
    }

    /// Charges a reply of `size` bytes to the downlink, and ends its request if there is one.
    pub(super) fn finish_request(
        &mut self,
        now: Timestamp,
        id: ShortId,
        peer: PeerIndex,
        size: u64,
    ) -> Option<Request> {
        self.mesh.downlink.take(now, size);
        let request = self.requests.remove_request(&mut self.mesh, id, peer)?;
        self.mesh.downlink.refund(request.bytes);
        if let Some(collection) = request.eb.and_then(|eb| self.get_collection(&eb)) {
            collection.sources.record_success(peer);
        }
        if request.priority == Priority::History {
            self.history_bytes += size;
        }
        Some(request)
    }

    /// Accounts for a reply that the node cannot use. Its `id` may be that of a bundle, whose
    /// request it must not fulfil.
    pub(super) fn discard_reply(
        &mut self,
        now: Timestamp,
        id: ShortId,
        peer: PeerIndex,
        size: u64,
    ) {
        self.fail_request(now, id, peer);
        self.mesh.downlink.take(now, size);
        self.mesh
            .record_waste(now, peer, size + super::PACKET_OVERHEAD_BYTES);
    }

    /// Ends a request that the peer did not fulfil, so that another peer is asked.
    pub(super) fn fail_request(&mut self, now: Timestamp, id: ShortId, peer: PeerIndex) {
        let Some(request) = self.requests.remove_request(&mut self.mesh, id, peer) else {
            return;
        };
        self.mesh.downlink.refund(request.bytes);
        if self.offers.get_holders(id).contains(peer) {
            self.mesh[peer].mark_suspected(now);
        }
        self.offers.remove_holders(id, PeerSet::from_index(peer));
        if let Some(collection) = request.eb.and_then(|eb| self.get_collection(&eb)) {
            collection.sources.record_failure(peer);
        }
    }

    pub(super) fn expire_requests(&mut self, now: Timestamp) {
        let expired = self.requests.find_requests(|request| {
            let timeout = match request.priority {
                Priority::Committed => COMMITTED_REQUEST_TIMEOUT,
                _ => REQUEST_TIMEOUT,
            };
            request.sent_at + self.mesh[request.peer].round_trip_time + timeout <= now
        });
        for (id, request) in expired {
            self.mesh
                .record_timeout(now, request.peer, request.priority);
            self.fail_request(now, id, request.peer);
        }
    }

    fn request_referenced_bundles(&mut self, effects: &mut Effects, assembly_index: usize) {
        let now = effects.now;
        let Some((&eb, assembly)) = self.assemblies.get_index_mut(assembly_index) else {
            return;
        };
        let priority = assembly.priority;
        let announced_at = self.config.get_slot_start(assembly.slot);
        let AssemblyState::Collecting(collection) = &mut assembly.state else {
            return;
        };
        let needs_no_offer = collection.is_offer_wait_over(now, announced_at, priority);
        collection.sources.retry_failed_peers(now, priority);
        let mut available = self.mesh.find_available_peers(now);
        let mut batches: BTreeMap<PeerIndex, Vec<BundleHash>> = BTreeMap::new();
        for (&hash, &bytes) in &collection.missing {
            if available.is_empty() || !self.mesh.downlink.has_tokens(now) {
                break;
            }
            let id = ShortId::from(hash);
            if self.requests.contains(id) || self.verifications.contains_key(&hash) {
                continue;
            }
            let holders = self.offers.get_holders(id);
            let sources = if needs_no_offer {
                let may_probe =
                    priority != Priority::Uncertified || self.probe_allowance.has_tokens(now);
                holders | collection.sources.get_candidates(may_probe)
            } else {
                holders
            };
            let Some(peer) = self.mesh.select_fastest_peer(now, sources & available) else {
                continue;
            };
            if !holders.contains(peer)
                && collection.sources.record_request(peer)
                && priority == Priority::Uncertified
            {
                self.probe_allowance.take(now, bytes.into());
            }
            let request = Request {
                peer,
                bytes: bytes.into(),
                priority,
                eb: Some(eb),
                sent_at: now,
            };
            self.requests.insert_request(&mut self.mesh, id, request);
            batches.entry(peer).or_default().push(hash);
            available = self.mesh.find_available_peers(now);
        }
        for (peer, hashes) in batches {
            self.mesh.send_control(
                effects,
                peer,
                DiffusionMessage::GetBundles { priority, hashes },
            );
        }
    }

    /// Repeatedly asks the peer with the shortest expected delay for the first candidate it holds.
    fn request_loose_bundles(&mut self, now: Timestamp) {
        if self.offers.count_offers() == 0 || !self.mesh.downlink.has_tokens(now) {
            return;
        }
        let mut peers = self.mesh.find_available_peers(now);
        let is_needed = |id| !self.requests.contains(id);
        let mut candidates = self
            .offers
            .list_candidates(peers, &self.cache.origins, is_needed);
        peers &= candidates
            .iter()
            .fold(PeerSet::default(), |all, &(_, holders)| all | holders);
        while self.mesh.downlink.has_tokens(now)
            && let Some(peer) = self.mesh.select_fastest_peer(now, peers)
        {
            let Some(position) = candidates
                .iter()
                .position(|(_, holders)| holders.contains(peer))
            else {
                peers.remove(peer);
                continue;
            };
            let (offer, _) = candidates[position];
            candidates.retain(|(other, _)| other.id() != offer.id());
            let request = Request {
                peer,
                bytes: offer.size(),
                priority: Priority::Loose,
                eb: None,
                sent_at: now,
            };
            self.requests
                .insert_request(&mut self.mesh, offer.id(), request);
            self.mesh[peer].unsent_requests.push(offer.id());
            peers &= self.mesh.find_available_peers(now);
        }
    }
}
