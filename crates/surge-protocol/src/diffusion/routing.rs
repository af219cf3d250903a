//! Delivers messages, job results and failed requests to the parts of [`Diffusion`].

use std::time::Duration;

use surge_consensus::Timestamp;
use surge_core::{ObjectKey, PeerId, Priority};
use surge_ledger::WriteSetForm;

use super::{
    Diffusion, DiffusionJobResult, DiffusionMessage, chunks::OutlineContext, server::PeerRequest,
};
use crate::requests::{PACKET_OVERHEAD_BYTES, PeerSet, RequestKey};
use crate::{Effects, Message};

/// Most that a message without data costs the request budget, so that a large one cannot stall requests.
const MAX_CONTROL_CHARGE_BYTES: u64 = 1_500;

impl Diffusion {
    /// Subtracts a message that no request has paid for from the request budget. Without that, a node
    /// that requests at its full rate would keep a standing queue in front of its downlink.
    pub fn record_message(&mut self, now: Timestamp, message: &Message) {
        let bytes = message.count_control_bytes().min(MAX_CONTROL_CHARGE_BYTES);
        self.scheduler.downlink.take(now, bytes);
        self.downloader.cache.origins.record_overhead(bytes);
    }

    pub fn handle_message(&mut self, effects: &mut Effects, id: PeerId, message: DiffusionMessage) {
        let Self {
            gossip,
            downloader,
            scheduler,
            server,
            ..
        } = self;
        let (now, mesh) = (effects.now, &mut scheduler.mesh);
        let Some(peer) = mesh.find_peer(id) else {
            return;
        };
        if !message.is_data() {
            mesh.record_overhead(
                now,
                peer,
                minicbor::len(&message) as u64 + PACKET_OVERHEAD_BYTES,
            );
        }
        match message {
            DiffusionMessage::Subscribe { salt } => {
                gossip.handle_subscription(effects, mesh, &downloader.cache, peer, salt)
            }
            DiffusionMessage::SubscribeToStripes(mask) => mesh[peer].served_stripes = mask,
            DiffusionMessage::SubscribeToOrigins(change) => {
                gossip.subscribers.apply_change(peer, change)
            }
            DiffusionMessage::SendTime(reading) => {
                (scheduler.downlink_queue).record_reading(now, peer, reading)
            }
            DiffusionMessage::Paced(is_paced) => mesh[peer].is_pacing = is_paced,
            DiffusionMessage::Inventory {
                queue_delay_ms,
                offers,
                requests,
                is_catching_up,
            } => {
                mesh[peer].is_catching_up = is_catching_up.unwrap_or(mesh[peer].is_catching_up);
                mesh[peer].queue_delay = Duration::from_millis(queue_delay_ms.into());
                mesh[peer].queue_reported_at = now;
                gossip.handle_offers(effects, mesh, &downloader.cache, peer, offers);
                let request = PeerRequest::BundlesById(requests);
                server.handle_request(
                    effects,
                    mesh,
                    downloader,
                    peer,
                    Priority::Unreferenced,
                    request,
                );
            }
            DiffusionMessage::GetBundles { priority, hashes } => {
                let request = PeerRequest::BundlesByHash(hashes);
                server.handle_request(effects, mesh, downloader, peer, priority, request);
            }
            DiffusionMessage::GetSegment {
                key,
                form,
                priority,
            } => {
                let request = PeerRequest::Segment(key, form);
                server.handle_request(effects, mesh, downloader, peer, priority, request);
            }
            DiffusionMessage::GetStrings(request) => {
                let (priority, request) = (request.priority, PeerRequest::Strings(request));
                server.handle_request(effects, mesh, downloader, peer, priority, request);
            }
            DiffusionMessage::Bundle(bundle) => self.handle_complete_bundle(effects, peer, bundle),
            DiffusionMessage::AbridgedBundle(abridged) => {
                self.handle_abridged_bundle(effects, peer, abridged)
            }
            DiffusionMessage::Strings(id, strings) => {
                self.handle_strings(effects, peer, id, &strings)
            }
            DiffusionMessage::BundlesUnavailable(mut ids) => {
                ids.sort_unstable();
                scheduler.fail_requests(peer, |key| {
                    key.get_short_id()
                        .is_some_and(|id| ids.binary_search(&id).is_ok())
                });
                self.fail_repairs(now, |sender, refused| {
                    sender == id && ids.binary_search(&refused).is_ok()
                });
            }
            DiffusionMessage::Segment { key, form, bytes } => {
                if downloader.handle_segment(now, scheduler, peer, key, form, &bytes)
                    && form == WriteSetForm::Compact
                {
                    server.segment_cache.insert_segment(effects, key, id, bytes);
                }
            }
            DiffusionMessage::Snapshot(message) => {
                self.handle_snapshot_message(effects, peer, message)
            }
            DiffusionMessage::Chunks(key, message) => {
                let context = OutlineContext {
                    view: &self.view,
                    cache: &downloader.cache,
                };
                downloader
                    .chunks
                    .handle_message(effects, scheduler, context, peer, key, message)
            }
        }
        self.route_failed_requests(now);
    }

    pub fn handle_job_result(&mut self, effects: &mut Effects, result: DiffusionJobResult) {
        let (downloader, mesh) = (&mut self.downloader, &mut self.scheduler.mesh);
        match result {
            DiffusionJobResult::BundlesVerified(results) => {
                for (hash, result) in results {
                    self.finish_verification(effects, hash, result);
                }
            }
            DiffusionJobResult::BundlesRead(eb, bundles, unread_hashes) => {
                if let Some(eb) = eb {
                    downloader.finish_disk_check(&eb, |hash| self.verifications.contains_key(hash));
                }
                let unread_keys = unread_hashes.into_iter().map(ObjectKey::Bundle);
                self.failed_reads.keys.extend(unread_keys);
                for verified in bundles {
                    if self.downloader.is_bundle_missing(verified.bundle.hash()) {
                        self.accept_bundle(effects, verified, 0);
                    }
                }
            }
            DiffusionJobResult::RepliesRead(replies) => replies.send(effects, mesh),
            DiffusionJobResult::ObjectRead {
                key,
                requester,
                object,
            } => {
                if object.is_err() && requester.is_none() {
                    self.failed_reads.keys.insert(key);
                }
                let object = object.ok().flatten();
                downloader
                    .chunks
                    .finish_read(effects, mesh, key, requester, object);
                downloader.report_object(effects, key);
            }
            DiffusionJobResult::ObjectDecoded(key, result) => {
                downloader.chunks.finish_entry(effects.now, key, result);
                downloader.report_object(effects, key);
            }
            DiffusionJobResult::Dictionary(result) => {
                self.dictionary.handle_job_result(effects, result)
            }
            DiffusionJobResult::Snapshot(result) => self.handle_snapshot_job(effects, *result),
        }
    }

    /// Stops counting a peer as a holder of what it has failed to deliver.
    pub(super) fn route_failed_requests(&mut self, now: Timestamp) {
        while let Some(request) = self.scheduler.poll_failed_request() {
            let (peer, offers) = (request.peer, &mut self.gossip.offers);
            match request.key {
                RequestKey::Bundle(id) if offers.get_holders(id).contains(peer) => {
                    self.scheduler.mesh[peer].score.start_stall_penalty(now);
                    offers.remove_holders(id, PeerSet::from_index(peer));
                }
                RequestKey::Chunk(key, _) => self.downloader.chunks.remove_holder(key, peer),
                _ => {}
            }
            (self.downloader).record_failure(request, self.scheduler.mesh.members());
        }
    }
}
