//! Obtains the bodies and EBs that the node demands: from memory, from disk or from peers.

mod assembly;
mod demand;
mod sources;
mod speculation;
mod write_sets;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use indexmap::IndexMap;
use surge_consensus::{
    BlockBody, BlockHash, Bundle, BundleHash, ChainConfig, EbHash, EbReference, SelectionRecord,
    Timestamp,
};

pub(super) use self::assembly::create_disk_check_job;
use self::assembly::{Assembly, AssemblyState};
pub use self::demand::{Demand, EbDemand};
use self::speculation::SpeculationAllowance;
pub(super) use self::write_sets::WRITE_SET_SIZE_RATIO;
use surge_core::{Object, ObjectKey, Priority};

use self::write_sets::WriteSetSizes;
use super::{
    DiffusionEvent, DiffusionMessage, EbStatus, cache::BundleCache, chunks::ChunkExchange,
    verification::may_fetch, writer::ObjectWriter,
};
use crate::Effects;
use crate::requests::{
    MAX_PENDING_REQUESTS, PeerIndex, PeerSet, Request, RequestKey, RequestScheduler,
};

#[derive(Debug)]
pub(super) struct Downloader {
    config: Arc<ChainConfig>,
    pub cache: BundleCache,
    pub chunks: ChunkExchange,
    pub writer: ObjectWriter,
    pub events: VecDeque<DiffusionEvent>,
    /// The demanded bodies and EBs, most urgent first.
    bodies: Vec<BlockHash>,
    assemblies: IndexMap<EbReference, Assembly>,
    /// Size of the bundles that wait for this node's downlink or workers.
    pub backlog_bytes: u64,
    /// That of this node's newest EB, until its assembly is complete.
    own_selection: Option<(EbHash, SelectionRecord)>,
    speculation_allowance: SpeculationAllowance,
    /// Until this time, certified EBs are fetched as write sets.
    pub catch_up_deadline: Timestamp,
    /// The peers whose last request for a write set segment failed.
    refusing_peers: PeerSet,
    pub write_set_count: u64,
    pub write_set_sizes: WriteSetSizes,
}

impl Downloader {
    pub fn new(config: Arc<ChainConfig>, cache: BundleCache, link_bytes_per_s: u64) -> Self {
        Self {
            config,
            cache,
            chunks: ChunkExchange::new(link_bytes_per_s),
            writer: ObjectWriter::default(),
            events: VecDeque::new(),
            bodies: Vec::new(),
            assemblies: IndexMap::new(),
            backlog_bytes: 0,
            own_selection: None,
            speculation_allowance: SpeculationAllowance::new(link_bytes_per_s),
            catch_up_deadline: Timestamp::default(),
            refusing_peers: PeerSet::default(),
            write_set_count: 0,
            write_set_sizes: WriteSetSizes::default(),
        }
    }

    pub fn get_body(&self, hash: &BlockHash) -> Option<BlockBody> {
        match self.chunks.get_object(&ObjectKey::Body(*hash))? {
            Ok(Object::Body(_, body)) => Some(body.clone()),
            _ => None,
        }
    }

    pub fn get_endorser_block(&self, eb: &EbReference) -> EbStatus {
        match self.assemblies.get(eb).map(|assembly| &assembly.state) {
            Some(AssemblyState::Finished(status)) => status.clone(),
            Some(AssemblyState::Collecting(collection)) => (collection.write_set.as_ref())
                .and_then(|download| download.build_write_set(&collection.manifest))
                .map_or(EbStatus::Missing, EbStatus::WriteSet),
            _ => EbStatus::Missing,
        }
    }

    pub fn store_bundle(&mut self, bundle: &Bundle) {
        let lane = &self.config.lane;
        let retention_slots = self.config.count_slots(lane.bundle_lifetime_ms)
            + self.config.count_slots(lane.max_commit_age_ms);
        self.writer.queue_object(
            Object::Bundle(bundle.clone()),
            bundle.slot().saturating_add(retention_slots),
        );
    }

    /// Records that the peer of `request` holds the data of its EB.
    pub fn record_success(&mut self, request: Request) {
        if let Some(collection) = request.eb.and_then(|eb| self.get_collection(&eb)) {
            collection.sources.record_success(request);
        }
    }

    /// Reports the data of a certified EB as unavailable once all `members` have failed it.
    pub fn record_failure(&mut self, request: Request, members: PeerSet) {
        if matches!(request.key, RequestKey::Segment(_)) {
            self.refusing_peers.insert(request.peer);
        }
        if let Some(collection) = request.eb.and_then(|eb| self.get_collection(&eb))
            && collection.sources.record_failure(request, members)
            && request.priority <= Priority::Certified
        {
            self.events.push_back(DiffusionEvent::DataUnavailable);
        }
    }

    pub fn request_bodies(&mut self, effects: &mut Effects, scheduler: &mut RequestScheduler) {
        for &hash in &self.bodies {
            self.chunks
                .request_paced(effects, scheduler, ObjectKey::Body(hash));
        }
    }

    /// Requests the data of the EBs that are history or speculative, or of the others.
    /// `find_holders` returns the peers that have offered a bundle, or `None` if it has already arrived.
    pub fn request_endorser_blocks(
        &mut self,
        effects: &mut Effects,
        scheduler: &mut RequestScheduler,
        is_background: bool,
        find_holders: &impl Fn(BundleHash) -> Option<PeerSet>,
    ) {
        let mut segment_count = 0;
        for (&eb, assembly) in &mut self.assemblies {
            let now = effects.now;
            if !scheduler.downlink.has_tokens(now) {
                return;
            }
            // Its bundles would take the downlink until `select_write_sets` runs again.
            if now < self.catch_up_deadline && assembly.prefers_write_set(&eb) {
                continue;
            }
            let priority = assembly.get_fetch_priority(effects, self.backlog_bytes);
            let is_speculative = priority == Priority::Unreferenced;
            let collection = match &mut assembly.state {
                _ if (priority >= Priority::Unreferenced) != is_background => continue,
                AssemblyState::Finished(_) => continue,
                AssemblyState::AwaitingManifest => {
                    self.chunks
                        .request_paced(effects, scheduler, ObjectKey::Manifest(eb.hash));
                    continue;
                }
                AssemblyState::Collecting(collection) => &mut **collection,
            };
            collection
                .sources
                .retry_failed_peers(now, priority, scheduler.timeout());
            if let Some(download) = &collection.write_set {
                if segment_count < write_sets::get_max_active_segment_count(&scheduler.mesh) {
                    segment_count += download.request_segments(
                        effects,
                        scheduler,
                        (eb, priority),
                        &self.write_set_sizes,
                        &collection.sources,
                        self.refusing_peers,
                    );
                }
                continue;
            }
            if !may_fetch(effects, priority)
                || is_speculative && !collection.permits_speculation(effects)
            {
                continue;
            }
            let announced_at = self.config.get_slot_start(assembly.slot);
            let is_probing_limited = priority == Priority::Uncertified;
            // The newest bundles of a new EB are still spreading, and peers will offer them.
            let needs_no_offer = collection.is_disk_checked
                && (!is_probing_limited || announced_at + scheduler.timeout() <= now);
            let mut batches: BTreeMap<PeerIndex, Vec<BundleHash>> = BTreeMap::new();
            for (&hash, &bytes) in &collection.missing {
                if !scheduler.has_capacity(now)
                    || is_speculative && !self.speculation_allowance.has_tokens(now)
                {
                    break;
                }
                let Some(holders) = find_holders(hash) else {
                    continue;
                };
                let mut sources = holders;
                if needs_no_offer {
                    sources |= collection.sources.get_candidates(
                        !is_probing_limited || self.speculation_allowance.has_tokens(now),
                    );
                }
                let (key, bytes) = (RequestKey::Bundle(hash.into()), bytes.into());
                let untried = holders | sources & !collection.sources.get_failed_peers(key);
                let Some(peer) =
                    scheduler.select_preferred_peer(now, key, priority, [untried, sources])
                else {
                    continue;
                };
                let is_probe = !holders.contains(peer) && collection.sources.record_request(peer);
                if is_speculative || is_probe && is_probing_limited {
                    self.speculation_allowance.record_request(now, bytes);
                }
                scheduler.insert_request(now, Request::new(key, peer, bytes, priority, Some(eb)));
                batches.entry(peer).or_default().push(hash);
            }
            for (peer, hashes) in batches {
                for hashes in hashes.chunks(MAX_PENDING_REQUESTS).map(Vec::from) {
                    let message = DiffusionMessage::GetBundles { priority, hashes };
                    scheduler.mesh.send_control(effects, peer, message);
                }
            }
        }
    }
}
