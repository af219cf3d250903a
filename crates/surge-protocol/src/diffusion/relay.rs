//! The path of a bundle through a node: receipt, verification, storage and offers to the peers.

use std::{mem, sync::Arc, time::Duration};

use surge_consensus::{Bundle, BundleError, BundleHash, Timestamp, VerifiedBundle, verify_bundles};

use super::{
    BundleOffer, Diffusion, DiffusionEvent, DiffusionJobResult, DiffusionMessage, ShortId,
    offers::MAX_OFFERS_PER_PEER,
    peer::{PeerIndex, PeerSet},
};
use crate::{Effects, Job, JobClass, Object, PeerId, cost};

/// Offers to one peer are coalesced for this long, unless a request to it carries them earlier.
const OFFER_INTERVAL: Duration = Duration::from_millis(100);
/// The least queue delay that a gateway advertises, so that its peers ask others first.
const GATEWAY_QUEUE_DELAY: Duration = Duration::from_secs(1);
/// Tolerated clock skew of an origin. A bundle from further in the future is dropped even if an EB
/// references it, because its slot determines how long the store keeps it.
pub const MAX_CLOCK_SKEW: Duration = Duration::from_secs(10);
/// A useless bundle is charged as if it compressed by at most this ratio, to bound decompression.
const MAX_CHARGED_COMPRESSION_RATIO: u32 = 4;
/// Most bundles that wait for verification before requests pause and pushed bundles are dropped.
pub(super) const MAX_PENDING_VERIFICATIONS: usize = 1_024;

/// A bundle whose verification job is running.
#[derive(Debug, Default)]
pub(super) struct Verification {
    /// `None` for a bundle that was read from disk.
    pub sender: Option<PeerId>,
    pub holders: PeerSet,
}

impl Diffusion {
    pub(super) fn handle_subscription(
        &mut self,
        effects: &mut Effects,
        peer: PeerIndex,
        salt: u64,
    ) {
        if self.mesh[peer].salt.replace(salt).is_some() {
            return effects
                .report_violation(self.mesh[peer].id, "second subscription on one connection");
        }
        let bundles = self.cache.iter_loose_bundles().take(MAX_OFFERS_PER_PEER);
        self.mesh[peer].unsent_offers = bundles
            .map(|bundle| BundleOffer::new(bundle, salt))
            .collect();
        self.send_inventory(effects, peer);
    }

    pub(super) fn handle_offers(
        &mut self,
        effects: &mut Effects,
        peer: PeerIndex,
        offers: Vec<BundleOffer>,
    ) {
        for offer in offers.into_iter().take(MAX_OFFERS_PER_PEER) {
            if self.cache.is_known(offer.id()) {
                self.publisher.record_offer(peer, offer.id());
                self.mesh[peer]
                    .unsent_offers
                    .retain(|unsent| unsent.id() != offer.id());
            } else {
                self.offers.insert_offer(effects, peer, offer);
            }
        }
    }

    pub(super) fn handle_bundle(&mut self, effects: &mut Effects, peer: PeerIndex, bundle: Bundle) {
        let (now, hash, size) = (effects.now, bundle.hash(), bundle.compressed_size());
        let id = ShortId::from(hash);
        let is_premature = self.is_premature(now, &bundle);
        if is_premature {
            self.fail_request(now, id, peer);
        }
        let request = self.finish_request(now, id, peer, size);
        let waste_bytes = size.max((bundle.size() / MAX_CHARGED_COMPRESSION_RATIO).into());
        if request.is_none() && self.verifications.len() >= MAX_PENDING_VERIFICATIONS {
            return self.mesh.record_waste(now, peer, waste_bytes);
        }
        let is_useful = !is_premature
            && !self.verifications.contains_key(&hash)
            && (self.is_bundle_missing(hash) || self.is_new_loose_bundle(now, &bundle));
        if is_useful {
            let holders = self.offers.get_holders(id) | PeerSet::from_index(peer);
            self.start_verification(
                effects,
                bundle,
                Verification {
                    sender: Some(self.mesh[peer].id),
                    holders,
                },
            );
        } else {
            self.mark_known(now, id);
            self.mesh.record_waste(now, peer, waste_bytes);
        }
    }

    /// Verifies one bundle per job, so that the job's key is the same on every node.
    pub(super) fn start_verification(
        &mut self,
        effects: &mut Effects,
        bundle: Bundle,
        verification: Verification,
    ) {
        let (config, hash) = (self.config.clone(), bundle.hash());
        self.mark_known(effects.now, hash.into());
        self.verifications.insert(hash, verification);
        let cost = cost::VERIFY_TRANSACTION * (bundle.transactions().len() as u32 + 1);
        let job = Job::new("verify_bundle", JobClass::Lane, cost, move |_| {
            DiffusionJobResult::BundleVerified(hash, verify_bundles(&config, &[bundle]).remove(0))
        });
        effects.spawn(job.with_key(&[hash.as_ref()]));
    }

    pub(super) fn finish_verification(
        &mut self,
        effects: &mut Effects,
        hash: BundleHash,
        result: Result<Arc<VerifiedBundle>, BundleError>,
    ) {
        let Verification { sender, holders } = self.verifications.remove(&hash).unwrap_or_default();
        match result {
            Ok(verified) => {
                if sender.is_some() {
                    self.received_bundle_count += 1;
                    self.store_bundle(&verified.bundle);
                    if !self.is_gateway && !self.is_history(hash) {
                        self.queue_offers(effects.now, &verified.bundle, holders);
                    }
                }
                self.accept_bundle(effects, verified);
            }
            Err(error) => {
                let reason = format!("bundle {hash} is invalid: {error}");
                if let Some(sender) = sender {
                    effects.report_violation(sender, &reason);
                }
                self.invalidate_assemblies(hash, &reason);
            }
        }
    }

    pub(super) fn store_bundle(&mut self, bundle: &Bundle) {
        let lane = &self.config.lane;
        let retention_slots = self.config.count_slots(lane.bundle_lifetime_ms)
            + self.config.count_slots(lane.max_commit_age_ms);
        self.writer.queue_object(
            Object::Bundle(bundle.clone()),
            bundle.slot().saturating_add(retention_slots),
        );
    }

    /// Sends the coalesced requests, and the offers that are due.
    pub(super) fn send_inventories(&mut self, effects: &mut Effects) {
        let now = effects.now;
        for index in self.mesh.members().iter() {
            let peer = &self.mesh[index];
            let are_offers_due = !peer.unsent_offers.is_empty()
                && peer.inventory_sent_at + OFFER_INTERVAL <= now + crate::TICK_INTERVAL / 2;
            if are_offers_due || !peer.unsent_requests.is_empty() {
                self.send_inventory(effects, index);
            }
        }
    }

    /// Stops fetching the bundle `id` as a loose bundle.
    pub(super) fn mark_known(&mut self, now: Timestamp, id: ShortId) {
        self.cache.mark_known(now, id);
        self.offers.remove_holders(id, self.mesh.members());
    }

    fn is_new_loose_bundle(&self, now: Timestamp, bundle: &Bundle) -> bool {
        !self.cache.is_known(bundle.hash().into())
            && self.is_current(now, bundle)
            && self.cache.origins.is_admissible(bundle)
    }

    /// Returns whether `bundle` is neither expired nor from the future.
    fn is_current(&self, now: Timestamp, bundle: &Bundle) -> bool {
        !bundle.is_expired(&self.config, self.config.get_slot(now))
            && !self.is_premature(now, bundle)
    }

    fn is_premature(&self, now: Timestamp, bundle: &Bundle) -> bool {
        bundle.slot() > self.config.get_slot(now + MAX_CLOCK_SKEW)
    }

    /// Hands a verified and stored bundle to the cache, the EBs that need it and the mempool.
    pub(super) fn accept_bundle(&mut self, effects: &mut Effects, verified: Arc<VerifiedBundle>) {
        let sealed_at = self
            .config
            .get_slot_start(verified.bundle.slot())
            .min(effects.now);
        let lifetime = Duration::from_millis(self.config.lane.bundle_lifetime_ms);
        self.cache
            .mark_known(effects.now, verified.bundle.hash().into());
        self.cache
            .insert_bundle(effects.now, verified.clone(), sealed_at + lifetime);
        if self.is_current(effects.now, &verified.bundle)
            && !self.is_history(verified.bundle.hash())
        {
            self.events
                .push_back(DiffusionEvent::Bundle(verified.clone()));
        }
        self.add_to_assemblies(effects, &verified);
    }

    pub(super) fn queue_offers(&mut self, now: Timestamp, bundle: &Bundle, holders: PeerSet) {
        if !self.is_current(now, bundle) {
            return;
        }
        for index in (self.mesh.members() & !holders).iter() {
            let peer = &mut self.mesh[index];
            peer.unsent_offers
                .extend(peer.salt.map(|salt| BundleOffer::new(bundle, salt)));
        }
    }

    fn send_inventory(&mut self, effects: &mut Effects, index: PeerIndex) {
        let mut queue_delay = self.mesh.get_uplink_queue_delay();
        if self.is_gateway {
            queue_delay += GATEWAY_QUEUE_DELAY;
        }
        let queue_delay_ms = u16::try_from(queue_delay.as_millis()).unwrap_or(u16::MAX);
        let peer = &mut self.mesh[index];
        peer.inventory_sent_at = effects.now;
        let (offers, requests) = (
            mem::take(&mut peer.unsent_offers),
            mem::take(&mut peer.unsent_requests),
        );
        self.mesh.send_control(
            effects,
            index,
            DiffusionMessage::Inventory {
                queue_delay_ms,
                offers,
                requests,
            },
        );
    }
}
