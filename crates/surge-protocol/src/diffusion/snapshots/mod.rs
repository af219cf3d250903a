//! Transfers the state after a justified block to a node that is too far behind to replay.
//!
//! Only the outputs that the node lacks travel, so an output that was created and spent during its
//! outage costs nothing. A node holds at most one snapshot: one that it serves, or the one that it
//! downloads. It also serves the parts of the latter, so that a region catches up together.

mod assembly;
mod contents;
mod download;
mod message;
mod offers;
mod serving;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use surge_consensus::{AppliedBlock, Timestamp};

pub use self::message::{PartKey, SnapshotDescriptor, SnapshotMessage};
use surge_core::{ChainPoint, PeerId, ReadResult, Record, WireVersion};

use self::{
    assembly::{Assembly, ChunkStatus},
    contents::{ChunkSource, Creation, MAX_PAGE_COUNT, PAGE_BYTES, Snapshot},
    download::Download,
    offers::Offer,
};
use super::{Diffusion, DiffusionEvent, DiffusionMessage};
use crate::Effects;
use crate::requests::PeerIndex;

/// Least period at which a node that needs a snapshot asks every peer for an offer.
const QUERY_INTERVAL: Duration = Duration::from_millis(400);
/// The period is also this multiple of the link time of the offers, which grow with the state.
const QUERY_INTERVAL_FACTOR: u64 = 50;
/// A snapshot keeps a second UTxO set, so it is dropped after this time without a query or a
/// request, plus the share of its link time that its creation takes.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const CREATION_TIME_DIVISOR: u32 = 20;
/// The fingerprints of a chunk and its processing take about the link time of this many bytes.
const CHUNK_OVERHEAD_BYTES: u64 = 4_000;

/// The snapshot that the node needs.
#[derive(Clone, Debug)]
pub struct SnapshotDemand {
    /// The block for which to ask.
    pub preferred: ChainPoint,
    /// The acceptable blocks.
    pub targets: Vec<ChainPoint>,
    /// The block whose outputs need no transfer.
    pub base: Arc<AppliedBlock>,
}

/// The state of the demanded snapshot.
#[derive(Clone, Debug)]
pub enum SnapshotStatus {
    Missing,
    Failed(String),
    /// The block is the target, but its state hash is unverified.
    Complete(Arc<AppliedBlock>),
}

/// The result of a job on a snapshot. A number is that of a download.
#[derive(Clone, Debug)]
pub enum SnapshotJobResult {
    CreationAdvanced(Creation, Option<Box<Snapshot>>),
    PartEncoded(PeerId, PartKey, Option<Bytes>),
    IndexDecoded(u64, Result<Arc<Assembly>, String>),
    /// The index and the status of a chunk.
    ChunkProcessed(u64, usize, ChunkStatus),
    Restored(u64, ReadResult<Result<Arc<AppliedBlock>, String>>),
}

impl From<SnapshotJobResult> for crate::JobResult {
    fn from(result: SnapshotJobResult) -> Self {
        super::DiffusionJobResult::Snapshot(Box::new(result)).into()
    }
}

#[derive(Debug, Default)]
pub(super) struct SnapshotExchange {
    snapshot: Option<Snapshot>,
    /// When the creation or the download of `snapshot` began.
    start_time: Timestamp,
    /// The last time at which this node or a peer needed `snapshot`.
    use_time: Timestamp,
    /// When it was created or adopted, or a peer last requested a part of it.
    request_time: Timestamp,
    is_creating: bool,
    demand: Option<SnapshotDemand>,
    /// Each peer's newest offer while there is a demand.
    offers: BTreeMap<PeerIndex, Offer>,
    /// The peers that vouched for a snapshot whose download failed without proof of a fault.
    suspected_peers: BTreeSet<PeerIndex>,
    /// The peers that have vouched for the downloaded snapshot, even if they have left or changed their offer.
    sources: BTreeSet<PeerId>,
    offer_deadline: Option<Timestamp>,
    next_query_time: Timestamp,
    /// The progress of `snapshot`, if it is the demanded one.
    download: Option<Download>,
    /// The number of the newest download.
    download_count: u64,
    /// Whether the store is known to have no staged chunk.
    are_chunks_deleted: bool,
}

impl SnapshotExchange {
    pub fn remove_peer(&mut self, peer: PeerIndex) {
        self.offers.remove(&peer);
        self.suspected_peers.remove(&peer);
    }

    /// Keeps a snapshot that is no longer demanded only if it has become the `confirmed` block.
    pub fn set_demand(&mut self, demand: Option<SnapshotDemand>, confirmed: &AppliedBlock) {
        let targets = demand.as_ref().map_or(&[][..], |demand| &demand.targets);
        if self
            .get_target()
            .is_some_and(|target| !targets.contains(&target))
        {
            let status = self.download.take().map(|download| download.status);
            let chunks = (self.snapshot.as_mut()).and_then(|snapshot| snapshot.chunks.as_mut());
            match (status, chunks) {
                (Some(SnapshotStatus::Complete(block)), Some((_, source)))
                    if block.state_hash == confirmed.state_hash =>
                {
                    *source = ChunkSource::Ledger(confirmed.ledger.to_output_chunk())
                }
                _ => self.snapshot = None,
            }
        }
        if demand.is_none() {
            self.offers.clear();
        }
        if targets.is_empty() {
            self.offer_deadline = None;
        }
        self.demand = demand;
    }

    pub fn is_downloading(&self) -> bool {
        (self.download.as_ref())
            .is_some_and(|download| matches!(download.status, SnapshotStatus::Missing))
    }

    fn get_target(&self) -> Option<ChainPoint> {
        self.download.as_ref()?;
        Some(self.snapshot.as_ref()?.descriptor.block)
    }
}

impl Diffusion {
    /// Returns the block whose snapshot the node has begun to download.
    pub fn get_snapshot_target(&self) -> Option<ChainPoint> {
        self.snapshots.get_target()
    }

    pub fn get_snapshot(&self) -> SnapshotStatus {
        let download = self.snapshots.download.as_ref();
        download.map_or(SnapshotStatus::Missing, |download| download.status.clone())
    }

    /// Iterates over the peers that vouch for a snapshot, with its block.
    pub fn iter_snapshot_offers(&self) -> impl Iterator<Item = (PeerId, ChainPoint)> {
        let offers = self
            .snapshots
            .offers
            .iter()
            .filter(|(_, offer)| offer.is_complete());
        offers.map(|(&peer, offer)| (self.scheduler.mesh[peer].id, offer.descriptor.block))
    }

    /// Returns the link time of the download's progress, in which at most `max_bytes` of replies count.
    pub fn get_snapshot_transfer_time(&self, max_bytes: u64) -> Duration {
        let bytes = self.snapshots.download.as_ref().map_or(0, |download| {
            download.received_bytes.min(max_bytes)
                + download.count_staged_chunks() as u64 * CHUNK_OVERHEAD_BYTES
        });
        self.scheduler.mesh.get_transfer_time(bytes)
    }

    /// Ends the download of a snapshot that is proved invalid, and bans the peers that vouched for it.
    pub fn reject_snapshot(&mut self, effects: &mut Effects, reason: &str) {
        for peer in std::mem::take(&mut self.snapshots.sources) {
            effects.report_violation(peer, format_args!("offered an invalid snapshot: {reason}"));
        }
        self.end_download(
            self.snapshots.download_count,
            SnapshotStatus::Failed(reason.into()),
        );
    }

    pub(super) fn handle_snapshot_message(
        &mut self,
        effects: &mut Effects,
        peer: PeerIndex,
        message: SnapshotMessage,
    ) {
        if effects.get_peer_version(self.scheduler.mesh[peer].id) < WireVersion::V6 {
            return;
        }
        match message {
            SnapshotMessage::Query(block) => self.offer_snapshot(effects, peer, block),
            SnapshotMessage::Offer(descriptor, held_parts) => {
                if self.snapshots.demand.is_some()
                    && (1..=MAX_PAGE_COUNT).contains(&descriptor.page_hashes.len())
                {
                    let offer = Offer {
                        id: descriptor.compute_id(),
                        descriptor,
                        held_parts,
                    };
                    self.snapshots.offers.insert(peer, offer);
                    self.record_sources();
                }
            }
            SnapshotMessage::Request(key, fingerprints) => {
                self.serve_part(effects, peer, key, fingerprints)
            }
            SnapshotMessage::Part(key, bytes) => self.handle_part(effects, peer, key, bytes),
        }
    }

    pub(super) fn handle_snapshot_job(&mut self, effects: &mut Effects, result: SnapshotJobResult) {
        match result {
            SnapshotJobResult::CreationAdvanced(creation, snapshot) => {
                self.continue_creation(effects, creation, snapshot.map(|snapshot| *snapshot))
            }
            SnapshotJobResult::PartEncoded(peer, key, bytes) => {
                self.send_part(effects, peer, key, bytes)
            }
            SnapshotJobResult::IndexDecoded(number, Ok(assembly)) => {
                self.begin_chunks(effects, number, assembly)
            }
            SnapshotJobResult::ChunkProcessed(number, index, status) => {
                _ = self.finish_chunk(effects, number, index, status)
            }
            SnapshotJobResult::Restored(number, Ok(Ok(block))) => {
                self.end_download(number, SnapshotStatus::Complete(block))
            }
            SnapshotJobResult::Restored(number, Err(error)) => {
                self.end_download(number, SnapshotStatus::Failed(error.to_string()))
            }
            SnapshotJobResult::IndexDecoded(number, Err(reason))
            | SnapshotJobResult::Restored(number, Ok(Err(reason))) => {
                if number == self.snapshots.download_count {
                    self.reject_snapshot(effects, &reason)
                }
            }
        }
    }

    /// Asks for offers, starts the download, and drops what nobody needs.
    pub(super) fn maintain_snapshot(&mut self, effects: &mut Effects) {
        let idle_timeout = self.compute_idle_timeout();
        let (now, exchange) = (effects.now, &mut self.snapshots);
        let preferred = exchange.demand.as_ref().map(|demand| demand.preferred);
        let Some(target) = exchange.get_target().or(preferred) else {
            exchange
                .snapshot
                .take_if(|_| exchange.use_time + idle_timeout <= now);
            if effects.readiness.is_synced()
                && !std::mem::replace(&mut exchange.are_chunks_deleted, true)
            {
                effects.write(vec![Record::DeleteStagedChunks]);
            }
            return;
        };
        (exchange.use_time, exchange.request_time) = (now, now);
        let members = self.scheduler.mesh.members();
        if exchange.next_query_time <= now {
            let offer_bytes = exchange.snapshot.as_ref().map_or(0, |snapshot| {
                size_of_val(&snapshot.descriptor.page_hashes[..])
            });
            let interval_bytes =
                offer_bytes as u64 * u64::from(members.len()) * QUERY_INTERVAL_FACTOR;
            exchange.next_query_time =
                now + QUERY_INTERVAL.max(self.scheduler.mesh.get_transfer_time(interval_bytes));
            for peer in members.iter() {
                let query = DiffusionMessage::Snapshot(SnapshotMessage::Query(target));
                self.scheduler.mesh.send_control(effects, peer, query);
            }
        }
        if exchange.is_downloading() {
            self.check_download(effects);
        } else if exchange.download.is_none()
            && let Some(descriptor) = exchange.select_offer(now, members.len() as usize)
        {
            tracing::info!(height = descriptor.block.height, "downloading a snapshot");
            exchange.download = Some(Download::new(effects, descriptor.page_hashes.len()));
            exchange.download_count += 1;
            exchange.snapshot = Some(Snapshot::from_descriptor(descriptor));
            exchange.start_time = now;
            exchange.sources.clear();
            self.record_sources();
            self.downloader.events.push_back(DiffusionEvent::Progress);
        }
    }

    fn record_sources(&mut self) {
        let (exchange, mesh) = (&mut self.snapshots, &self.scheduler.mesh);
        if exchange.download.is_some() {
            let peers = exchange.list_sources().into_iter();
            exchange.sources.extend(peers.map(|peer| mesh[peer].id));
        }
    }

    fn compute_idle_timeout(&self) -> Duration {
        IDLE_TIMEOUT + self.estimate_snapshot_link_time() / CREATION_TIME_DIVISOR
    }

    /// Estimates the time in which a peer without outputs downloads the node's snapshot.
    fn estimate_snapshot_link_time(&self) -> Duration {
        let part_count = self
            .snapshots
            .snapshot
            .as_ref()
            .map_or(0, Snapshot::count_parts);
        self.scheduler
            .mesh
            .get_transfer_time((part_count * PAGE_BYTES) as u64)
    }
}
