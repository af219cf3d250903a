//! Restores abridged bundles, and asks their sender for the shared strings that the dictionary lacks.
//!
//! A bundle under repair is not known yet, so a sender that stalls delays it no more than one that
//! only offers it.
//!
//! An origin cannot hide bytes by referring to strings that no block has: each node adds the
//! strings that it lacks to the origin's account, to the EB's unseen data and to the burst limit.
//! That sum depends on the node's dictionary, not on what a peer sent.

use std::collections::BTreeMap;

use minicbor::bytes::ByteVec;
use surge_consensus::{AbridgedBundle, Bitmap, Timestamp};
use surge_core::{PeerId, Priority};

use super::{Diffusion, DiffusionMessage, ShortId, StringRequest};
use crate::Effects;
use crate::requests::{MAX_PENDING_REQUESTS, PeerIndex, Request, RequestKey};

/// The usual size of a shared string, by which requests for them are paced.
const TYPICAL_STRING_BYTES: u64 = 34;
/// Bounds the memory of a peer's repairs to this many seconds of the link.
const MAX_REPAIR_LINK_S: u64 = 1;

/// A bundle that waits for some of its shared strings.
#[derive(Debug)]
struct Repair {
    abridged: AbridgedBundle,
    requested_indexes: Bitmap,
    /// Of all the messages about this bundle.
    received_bytes: u64,
    deadline: Timestamp,
}

#[derive(Debug, Default)]
pub(super) struct Repairs {
    pending: BTreeMap<(PeerId, ShortId), Repair>,
    pub started_count: u64,
    pub string_bytes: u64,
}

impl Diffusion {
    pub(super) fn handle_abridged_bundle(
        &mut self,
        effects: &mut Effects,
        peer: PeerIndex,
        abridged: AbridgedBundle,
    ) {
        let size = abridged.size() as u64;
        if let Some(bundle) = abridged.restore_from(&effects.dictionary) {
            return self.handle_bundle(effects, peer, bundle, size, 0);
        }
        let (now, id) = (effects.now, ShortId::from(abridged.hash_prefix()));
        let (key, sender) = (RequestKey::Bundle(id), self.scheduler.mesh[peer].id);
        if self.downloader.cache.get_by_id(id).is_some()
            && self.scheduler.get_request(key, peer).is_some()
        {
            // This node has asked two peers, which is not the fault of the slower one.
            self.scheduler.finish_request(now, key, peer, size);
            self.scheduler.mesh.wasted_bytes += size;
            return;
        }
        let others =
            (self.repairs.pending).range((sender, ShortId(0))..=(sender, ShortId(u64::MAX)));
        let (count, bytes) = others.fold((0, size), |(count, bytes), (_, repair)| {
            (count + 1, bytes + repair.received_bytes)
        });
        if self.downloader.cache.is_known(id) && self.scheduler.get_request(key, peer).is_none()
            || self.repairs.pending.contains_key(&(sender, id))
            || count >= 4 * MAX_PENDING_REQUESTS
            || bytes > MAX_REPAIR_LINK_S * effects.limits.base.link_bytes_per_s
        {
            return self.scheduler.discard_reply(now, key, peer, size);
        }
        self.repairs.started_count += 1;
        let repair = Repair {
            requested_indexes: abridged.find_unresolved(&effects.dictionary),
            abridged,
            received_bytes: 0,
            deadline: now,
        };
        self.request_strings(effects, peer, repair, size);
    }

    /// Asks for the strings at `repair.requested_indexes`, or for all if that is empty. A message of
    /// `size` bytes has just arrived.
    fn request_strings(
        &mut self,
        effects: &mut Effects,
        peer: PeerIndex,
        mut repair: Repair,
        size: u64,
    ) {
        let (now, id) = (effects.now, ShortId::from(repair.abridged.hash_prefix()));
        let string_count = repair.requested_indexes.len();
        if repair.requested_indexes.count_ones() == 0 {
            repair.requested_indexes = Bitmap::from_ones(string_count, 0..string_count);
        }
        // The request for the bundle continues, so that a second peer is asked only if the strings are late.
        let request = self
            .scheduler
            .finish_request(now, RequestKey::Bundle(id), peer, size);
        if let Some(request) = request {
            let bytes = TYPICAL_STRING_BYTES * repair.requested_indexes.count_ones() as u64;
            self.scheduler
                .insert_request(now, Request { bytes, ..request });
        }
        // The rest of the bundle would be wasted if a busy peer refused the strings.
        let priority = match request.map_or(Priority::Unreferenced, |request| request.priority) {
            Priority::Unreferenced => Priority::Uncertified,
            other => other,
        };
        let message = DiffusionMessage::GetStrings(StringRequest {
            id,
            indexes: repair.requested_indexes.clone(),
            priority,
            hash: request.and_then(|request| self.downloader.find_missing_hash(&request.eb?, id)),
        });
        self.scheduler.mesh.send_control(effects, peer, message);
        repair.received_bytes += size;
        repair.deadline = now + 2 * self.scheduler.timeout();
        self.repairs
            .pending
            .insert((self.scheduler.mesh[peer].id, id), repair);
    }

    pub(super) fn handle_strings(
        &mut self,
        effects: &mut Effects,
        peer: PeerIndex,
        id: ShortId,
        strings: &[ByteVec],
    ) {
        let (now, key, size) = (
            effects.now,
            RequestKey::Bundle(id),
            minicbor::len(strings) as u64,
        );
        let Some(mut repair) = self
            .repairs
            .pending
            .remove(&(self.scheduler.mesh[peer].id, id))
        else {
            return self.scheduler.discard_reply(now, key, peer, size);
        };
        self.repairs.string_bytes += size;
        let (mut supplied, indexes) = (strings.iter(), &repair.requested_indexes);
        let resolved = repair
            .abridged
            .iter_resolved(&effects.dictionary)
            .enumerate();
        let shared_strings = resolved.map(|(index, string)| match indexes.contains(index) {
            true => supplied.next().map(|string| &string[..]),
            false => string,
        });
        let bundle = (shared_strings.collect::<Option<Vec<_>>>())
            .and_then(|shared_strings| repair.abridged.restore_bundle(&shared_strings));
        match bundle {
            Some(bundle) => {
                let unresolved_bytes = bundle.count_unresolved_bytes(&effects.dictionary);
                // A peer with false references, or with further strings, has caused the excess.
                let justified_bytes = 2 * u64::from(bundle.size() + unresolved_bytes);
                let excess_bytes = (repair.received_bytes + size).saturating_sub(justified_bytes);
                self.scheduler.mesh.record_waste(now, peer, excess_bytes);
                self.handle_bundle(effects, peer, bundle, size, unresolved_bytes);
            }
            // A reference has resolved to another string.
            None if indexes.count_ones() < indexes.len()
                && strings.len() == indexes.count_ones() =>
            {
                repair.requested_indexes = Bitmap::new(indexes.len());
                self.request_strings(effects, peer, repair, size);
            }
            None => {
                self.scheduler
                    .mesh
                    .record_waste(now, peer, repair.received_bytes);
                self.scheduler.discard_reply(now, key, peer, size);
            }
        }
    }

    /// Ends the repairs for which `is_failed` holds. What their senders have sent was useless.
    pub(super) fn fail_repairs(
        &mut self,
        now: Timestamp,
        is_failed: impl Fn(PeerId, ShortId) -> bool,
    ) {
        let mesh = &mut self.scheduler.mesh;
        self.repairs.pending.retain(|&(sender, id), repair| {
            let is_pending = now < repair.deadline && !is_failed(sender, id);
            if !is_pending && let Some(peer) = mesh.find_peer(sender) {
                mesh.record_waste(now, peer, repair.received_bytes);
            }
            is_pending
        });
    }
}
