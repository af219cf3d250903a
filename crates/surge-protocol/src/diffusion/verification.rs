//! The path of a bundle through a node: receipt, verification, storage and offers to the peers.

use std::{sync::Arc, time::Duration};

use surge_consensus::{Bundle, BundleError, BundleHash, Timestamp, VerifiedBundle};
use surge_core::{JobId, MAX_CLOCK_SKEW, PeerId, Priority};

use super::{BundleOffer, Diffusion, DiffusionEvent, OriginHint, ShortId};
use crate::requests::{PeerIndex, PeerSet, RequestKey};
use crate::{Effects, Job};

/// An older bundle of a paced origin is relayed only if an EB references it. It would otherwise take
/// that origin's share of the spare link at every node until it expires.
const MAX_PACED_RELAY_AGE: Duration = Duration::from_secs(8);

/// A bundle whose verification job is queued or running.
#[derive(Debug)]
pub(super) struct Verification {
    job: JobId,
    size: u32,
    /// See [`Bundle::count_unresolved_bytes`].
    unresolved_bytes: u32,
    sender: PeerId,
    pub holders: PeerSet,
    /// The peer that becomes the source of its origin, if the bundle is valid.
    source: Option<PeerId>,
}

/// Returns whether bundles of `priority` would be verified soon. The chain bounds its own demand, so
/// committed data never waits.
pub(super) fn may_fetch(effects: &Effects, priority: Priority) -> bool {
    priority <= Priority::Committed || !effects.jobs.is_backlogged(effects.now, priority.into())
}

impl Diffusion {
    /// Stores and pushes a bundle that this node has sealed.
    pub fn publish_bundle(&mut self, effects: &mut Effects, verified: Arc<VerifiedBundle>) {
        let (mesh, cache) = (&mut self.scheduler.mesh, &self.downloader.cache);
        (self.gossip).publish_bundle(effects, mesh, cache, &verified.bundle);
        self.downloader.store_bundle(&verified.bundle);
        self.accept_bundle(effects, verified, 0);
    }

    /// Handles a bundle that has arrived with all its shared strings, which only history needs.
    pub(super) fn handle_complete_bundle(
        &mut self,
        effects: &mut Effects,
        peer: PeerIndex,
        bundle: Bundle,
    ) {
        let (size, key) = (
            bundle.compressed_size(),
            RequestKey::Bundle(bundle.hash().into()),
        );
        let request = self.scheduler.get_request(key, peer);
        let mut unresolved_bytes = 0;
        if bundle.is_coded() && request.is_none_or(|request| request.priority != Priority::History)
        {
            unresolved_bytes = bundle.count_unresolved_bytes(&effects.dictionary);
            let excess_bytes = size.saturating_sub((bundle.size() + unresolved_bytes).into());
            self.scheduler
                .mesh
                .record_waste(effects.now, peer, excess_bytes);
        }
        self.handle_bundle(effects, peer, bundle, size, unresolved_bytes);
    }

    /// Handles the last message about `bundle`, which had `size` bytes.
    pub(super) fn handle_bundle(
        &mut self,
        effects: &mut Effects,
        peer: PeerIndex,
        bundle: Bundle,
        size: u64,
        unresolved_bytes: u32,
    ) {
        let (now, hash) = (effects.now, bundle.hash());
        let id = ShortId::from(hash);
        // The second term bounds the decompression of useless bundles.
        let waste_bytes = size.max((bundle.size() + unresolved_bytes).div_ceil(2).into());
        if self.has_future_slot(now, &bundle) {
            return self
                .scheduler
                .discard_reply(now, RequestKey::Bundle(id), peer, waste_bytes);
        }
        let request = self
            .scheduler
            .finish_request(now, RequestKey::Bundle(id), peer, size);
        if let Some(request) = request {
            self.downloader.record_success(request);
        } else {
            self.gossip.record_push(now, &mut self.scheduler);
        }
        let is_useful = !self.verifications.contains_key(&hash)
            && (self.downloader.is_bundle_missing(hash)
                || self.is_new_and_admissible(now, &bundle, request.is_some()));
        let holders = self.gossip.offers.get_holders(id) | PeerSet::from_index(peer);
        // This node has asked two peers, which is not the fault of the slower one.
        if !is_useful && request.is_some() && self.downloader.cache.is_known(id) {
            self.scheduler.mesh.wasted_bytes += waste_bytes;
            return;
        }
        let priority = self.downloader.get_bundle_priority(effects, hash);
        // The delay is local, so the push is not held against the peer, and counts as its offer.
        if is_useful && request.is_none() && !may_fetch(effects, priority) {
            let offer = BundleOffer::new(&bundle, self.downloader.cache.origins.salt());
            self.scheduler.mesh.wasted_bytes += waste_bytes;
            return self.gossip.offers.insert_offer(effects, peer, offer);
        }
        // A dropped push may be requested later, when its origin is below its limit again.
        if is_useful || request.is_some() {
            self.mark_known(now, id);
        }
        if !is_useful {
            return self.scheduler.mesh.record_waste(now, peer, waste_bytes);
        }
        let (config, sender) = (self.config.clone(), self.scheduler.mesh[peer].id);
        let (mesh, subscriptions) = (&self.scheduler.mesh, &mut self.gossip.subscriptions);
        let (early_holders, faster_peer) = subscriptions.record_arrival(effects, mesh, id);
        let origin = OriginHint::new(bundle.origin(), self.downloader.cache.origins.salt());
        // The push of a former source must not undo its replacement.
        let is_sender_source = request.is_some() || subscriptions.get_source(origin).is_none();
        let source = faster_peer.or(is_sender_source.then_some(peer));
        let (holders, source) = (holders | early_holders, source.map(|peer| mesh[peer].id));
        let size = bundle.size();
        let job = effects.spawn(Job::verify_bundle(config, bundle, priority.into()));
        self.verifications.insert(
            hash,
            Verification {
                job,
                size,
                unresolved_bytes,
                sender,
                holders,
                source,
            },
        );
    }

    /// Gives each waiting bundle the priority of the EBs that need it. Returns the size of all.
    pub(super) fn update_verification_priorities(&self, effects: &mut Effects) -> u64 {
        for (missing, priority) in self.downloader.list_missing_bundles(effects) {
            for (hash, verification) in &self.verifications {
                if missing.contains_key(hash) {
                    effects
                        .jobs
                        .raise_priority(verification.job, priority.into());
                }
            }
        }
        self.verifications
            .values()
            .map(|verification| u64::from(verification.size))
            .sum()
    }

    pub(super) fn finish_verification(
        &mut self,
        effects: &mut Effects,
        hash: BundleHash,
        result: Result<Arc<VerifiedBundle>, BundleError>,
    ) {
        let Some(Verification {
            sender,
            holders,
            source,
            unresolved_bytes,
            ..
        }) = self.verifications.remove(&hash)
        else {
            return;
        };
        let verified = match result {
            Ok(verified) => verified,
            Err(error) => {
                let reason = format!("bundle {hash} is invalid: {error}");
                effects.report_violation(sender, &reason);
                return self.downloader.invalidate_assemblies(hash, &reason);
            }
        };
        let (now, bundle) = (effects.now, &verified.bundle);
        self.counters.received_bundle_count += 1;
        self.scheduler
            .mesh
            .credit_upload(sender, bundle.size().into());
        self.downloader.store_bundle(bundle);
        if self.is_fresh(now, bundle) {
            let age = now.duration_since(self.config.get_slot_start(bundle.slot()));
            self.counters.fresh_bundle_count += 1;
            self.counters.fresh_bundle_age_ms += age.as_millis() as u64;
            let (mesh, cache) = (&mut self.scheduler.mesh, &self.downloader.cache);
            let source = source.and_then(|id| mesh.find_peer(id));
            let is_old_spam = age > MAX_PACED_RELAY_AGE
                && cache.origins.has_paced_origin(bundle)
                && !self.downloader.is_bundle_missing(hash);
            if !is_old_spam {
                (self.gossip).relay_bundle(effects, mesh, cache, bundle, holders, source);
            }
        }
        self.accept_bundle(effects, verified, unresolved_bytes);
    }

    /// Stops fetching the bundle `id` unless an EB needs it.
    pub(super) fn mark_known(&mut self, now: Timestamp, id: ShortId) {
        self.downloader.cache.mark_known(now, id);
        self.gossip
            .offers
            .remove_holders(id, self.scheduler.mesh.members());
    }

    /// Hands a verified and stored bundle to the cache, the EBs that need it and the mempool. Its
    /// origin and those EBs also pay for its `unresolved_bytes`.
    pub(super) fn accept_bundle(
        &mut self,
        effects: &mut Effects,
        verified: Arc<VerifiedBundle>,
        unresolved_bytes: u32,
    ) {
        let (now, bundle) = (effects.now, &verified.bundle);
        let sealed_at = self.config.get_slot_start(bundle.slot()).min(now);
        let evict_at = sealed_at + Duration::from_millis(self.config.lane.bundle_lifetime_ms);
        self.mark_known(now, bundle.hash().into());
        // History arrives as fast as the disk or the link allows, and its EB holds it while it is needed.
        if !self.downloader.is_history(bundle.hash()) {
            (self.downloader.cache).insert_bundle(
                now,
                verified.clone(),
                evict_at,
                unresolved_bytes,
            );
        }
        if self.is_fresh(now, bundle) {
            self.downloader
                .events
                .push_back(DiffusionEvent::Bundle(verified.clone()));
        }
        if unresolved_bytes > 0 {
            self.downloader
                .record_unresolved_bytes(effects, bundle.hash(), unresolved_bytes);
            let event = DiffusionEvent::UnresolvedStrings(bundle.clone(), unresolved_bytes);
            self.downloader.events.push_back(event);
        }
        self.downloader.add_to_assemblies(effects, &verified);
    }

    fn is_new_and_admissible(&self, now: Timestamp, bundle: &Bundle, is_requested: bool) -> bool {
        let cache = &self.downloader.cache;
        // The next epoch's parameters apply before this node has a block of that epoch.
        let parameters = self
            .view
            .tip()
            .praos
            .get_parameters(&self.config, self.config.get_slot(now));
        !cache.is_known(bundle.hash().into())
            && bundle.has_permitted_format(parameters.rules())
            && self.is_fresh(now, bundle)
            && cache.origins.is_admissible(bundle, is_requested)
    }

    /// Returns whether `bundle` is neither expired, nor from the future, nor needed only as history.
    fn is_fresh(&self, now: Timestamp, bundle: &Bundle) -> bool {
        !bundle.is_expired(&self.config, self.config.get_slot(now))
            && !self.has_future_slot(now, bundle)
            && !self.downloader.is_history(bundle.hash())
    }

    fn has_future_slot(&self, now: Timestamp, bundle: &Bundle) -> bool {
        bundle.slot() > self.config.get_slot(now + MAX_CLOCK_SKEW)
    }
}
