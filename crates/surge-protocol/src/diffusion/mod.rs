//! Carries bundles, bodies and manifests to every node, each byte about once per node.
//!
//! Bundles travel on a pull mesh. The origin pushes a few copies; every other node offers a bundle
//! by short id once it has verified it (`relay`), and requests each offered bundle from one peer, at
//! the rate of its own downlink (`offers`, `requests`). Bodies and manifests travel in verified
//! chunks (`chunks`). The node states which bodies and EBs it needs with [`Diffusion::set_demand`];
//! whatever is missing is read from disk or fetched by hash, with no offer needed (`assembly`). A
//! node that is far behind fetches only what certified EBs change in the ledger (`write_sets`), or
//! the state itself (`snapshots`).
//!
//! This component holds the only cache of these objects, and writes all that it accepts to disk.

mod assembly;
mod cache;
mod chunks;
mod demand;
mod mesh;
mod message;
mod metrics;
mod offers;
mod origins;
mod peer;
mod publishing;
mod relay;
mod requests;
mod serving;
mod snapshots;
mod sources;
#[cfg(test)]
mod tests;
mod write_sets;
mod writer;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use indexmap::IndexMap;
use surge_consensus::{
    BlockBody, BlockHash, Bundle, BundleError, BundleHash, ChainConfig, EbData, EbReference,
    EbWriteSet, Timestamp, VerifiedBundle,
};
use surge_crypto::Hash32;

pub use self::demand::{Demand, EbDemand};
pub use self::message::{
    BundleOffer, ChunkMessage, DiffusionMessage, OriginHint, SegmentKey, ShortId,
};
pub use self::relay::MAX_CLOCK_SKEW;
pub use self::snapshots::{
    PartKey, SnapshotDemand, SnapshotDescriptor, SnapshotMessage, SnapshotStatus,
};
use self::{
    assembly::{Assembly, AssemblyState},
    cache::BundleCache,
    chunks::ChunkExchange,
    mesh::Mesh,
    offers::OfferTable,
    origins::Origins,
    publishing::Publisher,
    relay::{MAX_PENDING_VERIFICATIONS, Verification},
    requests::RequestTable,
    writer::ObjectWriter,
};
use crate::{
    ChainView, Effects, NodeSettings, Object, ObjectKey, PeerId, PeerInfo, Priority, WriteTicket,
    token_bucket::TokenBucket,
};

/// Period of timeouts, evictions and batched writes.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);
/// Share of the downlink, and burst size, that probes for the data of uncertified EBs may reserve.
const PROBE_LINK_DIVISOR: u64 = 20;
const PROBE_BURST_BYTES: u64 = 100_000;

/// IP, UDP and QUIC bytes around a small message, which usually has a packet to itself.
const PACKET_OVERHEAD_BYTES: u64 = 60;
/// Most that one such message costs the request budget, so that a large one cannot stall requests.
const MAX_CONTROL_CHARGE_BYTES: u64 = 1_500;

/// The state of a demanded EB.
#[derive(Clone, Debug)]
pub enum EbStatus {
    Missing,
    /// The data does not match the reference or fails a stateless check, so no node accepts it.
    Invalid(String),
    Complete {
        data: Arc<EbData>,
        /// The manifest and all bundles are on disk once this write is durable.
        ticket: WriteTicket,
    },
    /// Bundles are missing, but the write set of this certified EB has arrived.
    WriteSet(Arc<EbWriteSet>),
}

/// What diffusion tells the other components.
#[derive(Clone, Debug)]
pub enum DiffusionEvent {
    /// A new unexpired bundle, including this node's own.
    Bundle(Arc<VerifiedBundle>),
    /// A demanded body or EB is now complete or invalid.
    Progress,
    /// The body matches its header but does not decode.
    InvalidBody(BlockHash),
    /// The peer's requests keep timing out, or it sends too much useless data.
    SlowPeer(PeerId),
}

/// The result of a job that diffusion spawned.
#[derive(Clone, Debug)]
pub enum DiffusionJobResult {
    BundleVerified(BundleHash, Result<Arc<VerifiedBundle>, BundleError>),
    /// Those missing bundles of an EB that the disk holds.
    BundlesRead(EbReference, Vec<Arc<VerifiedBundle>>),
    BundlesReadForPeer {
        peer: PeerId,
        priority: Priority,
        replies: Vec<(ShortId, Option<Bundle>)>,
    },
    ObjectRead {
        key: ObjectKey,
        requester: Option<PeerId>,
        object: Option<Object>,
    },
    ObjectDecoded(ObjectKey, Result<Object, String>),
    SegmentComputed(write_sets::SegmentReply),
    Snapshot(Box<snapshots::SnapshotJobResult>),
}

/// The data path of one node.
#[derive(Debug)]
pub struct Diffusion {
    config: Arc<ChainConfig>,
    view: Arc<ChainView>,
    mesh: Mesh,
    cache: BundleCache,
    offers: OfferTable,
    requests: RequestTable,
    verifications: BTreeMap<BundleHash, Verification>,
    chunks: ChunkExchange,
    /// The demanded bodies and EBs, most urgent first.
    bodies: Vec<BlockHash>,
    assemblies: IndexMap<EbReference, Assembly>,
    publisher: Publisher,
    is_gateway: bool,
    download_backlog_bytes: u64,
    probe_allowance: TokenBucket,
    writer: ObjectWriter,
    events: VecDeque<DiffusionEvent>,
    maintain_at: Timestamp,
    /// Until this time, certified EBs are fetched as write sets.
    catch_up_deadline: Timestamp,
    segment_cache: write_sets::SegmentCache,
    snapshots: snapshots::SnapshotExchange,
    received_bundle_count: u64,
    write_set_count: u64,
    history_bytes: u64,
}

impl Diffusion {
    pub fn new(config: Arc<ChainConfig>, settings: &NodeSettings, view: Arc<ChainView>) -> Self {
        let salt = message::read_prefix(
            &Hash32::digest_parts("surge/origin-salt", &[&settings.random_seed]).0,
        );
        let origins = Origins::new(salt, &view.tip().praos.context().stake);
        Self {
            mesh: Mesh::new(settings.link_bytes_per_s),
            cache: BundleCache::new(
                origins,
                Duration::from_millis(config.lane.bundle_lifetime_ms),
            ),
            offers: OfferTable::new(),
            requests: RequestTable::default(),
            verifications: BTreeMap::new(),
            chunks: ChunkExchange::new(settings.link_bytes_per_s),
            bodies: Vec::new(),
            assemblies: IndexMap::new(),
            is_gateway: false,
            download_backlog_bytes: 0,
            publisher: Publisher::new(settings.link_bytes_per_s),
            probe_allowance: TokenBucket::new(
                settings.link_bytes_per_s / PROBE_LINK_DIVISOR,
                PROBE_BURST_BYTES,
            ),
            writer: ObjectWriter::default(),
            events: VecDeque::new(),
            maintain_at: Timestamp::default(),
            catch_up_deadline: Timestamp::default(),
            segment_cache: Default::default(),
            snapshots: Default::default(),
            received_bundle_count: 0,
            write_set_count: 0,
            history_bytes: 0,
            config,
            view,
        }
    }

    pub fn add_peer(&mut self, effects: &mut Effects, peer: PeerId, info: &PeerInfo) {
        self.mesh.add_peer(peer, info);
        let salt = self.cache.origins.salt();
        effects.send(
            peer,
            Priority::Control,
            DiffusionMessage::Subscribe { salt },
        );
    }

    pub fn remove_peer(&mut self, effects: &mut Effects, peer: PeerId) {
        let Some(peer) = self.mesh.find_peer(peer) else {
            return;
        };
        for (id, _) in self.requests.find_requests(|request| request.peer == peer) {
            self.fail_request(effects.now, id, peer);
        }
        self.verifications
            .values_mut()
            .for_each(|verification| verification.holders.remove(peer));
        self.offers.remove_peer(peer);
        self.publisher.remove_peer(peer);
        self.chunks.remove_peer(peer);
        self.snapshots.remove_peer(peer);
        self.mesh.remove_peer(peer);
    }

    pub fn handle_message(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        message: DiffusionMessage,
    ) {
        let Some(peer) = self.mesh.find_peer(peer) else {
            return;
        };
        if !matches!(
            message,
            DiffusionMessage::Bundle(_)
                | DiffusionMessage::Segment { .. }
                | DiffusionMessage::Snapshot(SnapshotMessage::Part(..))
                | DiffusionMessage::Chunks(_, ChunkMessage::Data { .. })
        ) {
            let bytes = minicbor::len(&message) as u64 + PACKET_OVERHEAD_BYTES;
            self.mesh
                .downlink
                .take(effects.now, bytes.min(MAX_CONTROL_CHARGE_BYTES));
            self.mesh.record_overhead(effects.now, peer, bytes);
        }
        match message {
            DiffusionMessage::Subscribe { salt } => self.handle_subscription(effects, peer, salt),
            DiffusionMessage::Inventory {
                queue_delay_ms,
                offers,
                requests,
            } => {
                self.mesh[peer].queue_delay = Duration::from_millis(queue_delay_ms.into());
                self.mesh[peer].queue_reported_at = effects.now;
                self.handle_offers(effects, peer, offers);
                self.serve_by_id(effects, peer, &requests);
            }
            DiffusionMessage::GetBundles { priority, hashes } => {
                self.serve_by_hash(effects, peer, priority, &hashes)
            }
            DiffusionMessage::Bundle(bundle) => self.handle_bundle(effects, peer, bundle),
            DiffusionMessage::BundlesUnavailable(ids) => ids
                .into_iter()
                .for_each(|id| self.fail_request(effects.now, id, peer)),
            DiffusionMessage::GetSegment {
                key,
                form,
                priority,
            } => self.serve_segment(effects, peer, key, form, priority),
            DiffusionMessage::Segment { key, form, bytes } => {
                self.handle_segment(effects.now, peer, key, form, bytes)
            }
            DiffusionMessage::Snapshot(message) => {
                self.handle_snapshot_message(effects, peer, message)
            }
            DiffusionMessage::Chunks(key, message) => {
                self.chunks
                    .handle_message(effects, &mut self.mesh, peer, key, message)
            }
        }
    }

    pub fn handle_job_result(&mut self, effects: &mut Effects, result: DiffusionJobResult) {
        match result {
            DiffusionJobResult::BundleVerified(hash, result) => {
                self.finish_verification(effects, hash, result)
            }
            DiffusionJobResult::BundlesRead(eb, bundles) => {
                self.finish_disk_check(effects, &eb, bundles)
            }
            DiffusionJobResult::BundlesReadForPeer {
                peer,
                priority,
                replies,
            } => self.finish_serving(effects, peer, priority, replies),
            DiffusionJobResult::ObjectRead {
                key,
                requester,
                object,
            } => {
                self.chunks
                    .finish_read(effects, &mut self.mesh, key, requester, object);
                self.report_object(effects, key);
            }
            DiffusionJobResult::SegmentComputed(reply) => self.send_segment(effects, reply),
            DiffusionJobResult::Snapshot(result) => self.handle_snapshot_job(effects, *result),
            DiffusionJobResult::ObjectDecoded(key, result) => {
                self.chunks.finish_decoding(effects.now, key, result);
                self.report_object(effects, key);
            }
        }
    }

    pub fn handle_tick(&mut self, effects: &mut Effects) {
        let now = effects.now;
        self.mesh.drain_uplink_queue(effects);
        if self.maintain_at <= now {
            self.maintain_at = now + MAINTENANCE_INTERVAL;
            self.expire_requests(now);
            self.select_write_sets(now);
            self.maintain_snapshot(effects);
            self.mesh.expire_queue_reports(now);
            self.cache.remove_expired(now);
            self.chunks.remove_expired(now);
            self.segment_cache.remove_expired(now);
            self.offers
                .remove_expired(now, |offer| self.cache.origins.get_rank(offer).is_none());
            self.writer.flush(effects);
            self.follow_up_pushes(effects);
            self.credit_certified_bundles();
            self.download_backlog_bytes = self.offers.count_backlog_bytes(&self.cache.origins);
        }
        self.chunks.handle_tick(effects, &mut self.mesh);
        if self.verifications.len() < MAX_PENDING_VERIFICATIONS {
            self.schedule_requests(effects);
        }
        self.send_inventories(effects);
    }

    /// Reserves the uplink for the node's own transactions: a gateway offers no other bundles.
    pub fn set_gateway(&mut self, is_gateway: bool) {
        self.is_gateway = is_gateway;
    }

    /// Returns the size of the bundles that wait for this node's downlink.
    pub fn download_backlog_bytes(&self) -> u64 {
        self.download_backlog_bytes
    }

    /// Returns whether peers will soon drop this node's bundles, because too many are loose.
    pub fn is_near_origin_limit(&self) -> bool {
        let origin = self.publisher.origin.as_ref();
        origin.is_some_and(|origin| self.cache.origins.is_near_limit(origin))
    }

    /// Adopts the origins' stake from the new tip, and drops the bundles that new blocks commit.
    pub fn set_chain(&mut self, effects: &mut Effects, view: Arc<ChainView>) {
        let previous = std::mem::replace(&mut self.view, view.clone());
        self.cache
            .origins
            .set_stake(&view.tip().praos.context().stake);
        let new_blocks = view
            .unconfirmed
            .iter()
            .rev()
            .take_while(|block| !previous.contains_block(block));
        for applied in new_blocks.flat_map(|block| &block.endorser_blocks) {
            for entry in applied.eb.manifest.entries() {
                self.mark_known(effects.now, entry.bundle.into());
                self.cache.remove_bundle(entry.bundle.into());
            }
        }
    }

    pub fn get_body(&self, hash: &BlockHash) -> Option<BlockBody> {
        match self.chunks.get_object(&ObjectKey::Body(*hash))? {
            Ok(Object::Body(_, body)) => Some(body.clone()),
            _ => None,
        }
    }

    /// Returns the state of a demanded EB. Any other is reported as missing.
    pub fn get_endorser_block(&self, eb: &EbReference) -> EbStatus {
        match self.assemblies.get(eb).map(|assembly| &assembly.state) {
            Some(AssemblyState::Finished(status)) => status.clone(),
            Some(AssemblyState::Collecting(collection)) => (collection.write_set.as_ref())
                .and_then(|download| download.build_write_set(&collection.manifest))
                .map_or(EbStatus::Missing, EbStatus::WriteSet),
            _ => EbStatus::Missing,
        }
    }

    pub fn poll_event(&mut self) -> Option<DiffusionEvent> {
        self.events
            .pop_front()
            .or_else(|| self.mesh.poll_slow_peer().map(DiffusionEvent::SlowPeer))
    }
}
