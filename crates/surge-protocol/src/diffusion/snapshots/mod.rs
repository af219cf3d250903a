//! Transfers the state after a justified block to a node that is too far behind to replay.
//!
//! Only the outputs that the node lacks travel, so an output that was created and spent during its
//! outage costs nothing. A node holds at most one snapshot: one that it serves, or the one that it
//! downloads. It also serves the parts of the latter, so that a region catches up together.

mod contents;
mod download;
mod message;
mod serving;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use surge_consensus::{AppliedBlock, Bitmap, Timestamp};
use surge_crypto::Hash32;
use surge_ledger::OutputChunk;

pub use self::message::{PartKey, SnapshotDescriptor, SnapshotMessage};
use self::{
    contents::{MAX_PAGE_COUNT, Part, Snapshot, SnapshotIndex},
    download::Download,
};
use super::{Diffusion, DiffusionEvent, DiffusionMessage};
use crate::requests::PeerIndex;
use crate::{ChainPoint, Effects, PeerId};

/// Period at which a node that needs a snapshot asks every peer for an offer.
const QUERY_INTERVAL: Duration = Duration::from_millis(400);
/// Wait after the first offer, unless most peers agree sooner. A fast peer must not decide alone.
const OFFER_TIMEOUT: Duration = Duration::from_millis(1_500);
/// A snapshot keeps a second UTxO set in memory, so it is dropped after this time without a query.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

/// The snapshot that the node needs.
#[derive(Clone, Debug)]
pub struct SnapshotDemand {
    /// The acceptable blocks, in order of preference.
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

/// The result of a job on a snapshot.
#[derive(Clone, Debug)]
pub enum SnapshotJobResult {
    Created(Snapshot),
    PartEncoded(PeerId, PartKey, Bytes),
    /// The index of the snapshot with this id, and the node's own outputs.
    IndexDecoded(Hash32, Result<Arc<SnapshotIndex>, String>, OutputChunk),
    /// The part and the size of its new outputs, if it matches its hash.
    PartDecoded(PartKey, Option<(Part, usize)>),
    Restored(Hash32, Result<Arc<AppliedBlock>, String>),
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
    is_creating: bool,
    demand: Option<SnapshotDemand>,
    /// Each peer's newest offer while there is a demand.
    offers: BTreeMap<PeerIndex, (SnapshotDescriptor, Bitmap)>,
    offer_deadline: Option<Timestamp>,
    next_query_time: Timestamp,
    /// The progress of `snapshot`, if it is the demanded one.
    download: Option<Download>,
}

impl SnapshotExchange {
    pub fn remove_peer(&mut self, peer: PeerIndex) {
        self.offers.remove(&peer);
    }

    /// Keeps a snapshot that is no longer demanded only if it has become the `confirmed` block.
    pub fn set_demand(&mut self, demand: Option<SnapshotDemand>, confirmed: &AppliedBlock) {
        let targets = demand.as_ref().map_or(&[][..], |demand| &demand.targets);
        if self
            .get_target()
            .is_some_and(|target| !targets.contains(&target))
        {
            let status = self.download.take().map(|download| download.status);
            if !matches!(status, Some(SnapshotStatus::Complete(block)) if block.state_hash == confirmed.state_hash)
            {
                self.snapshot = None;
            }
        }
        if targets.is_empty() {
            self.offers.clear();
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

    /// Returns the acceptable descriptor that most of the `peer_count` peers offer, once it is due.
    fn select_offer(&mut self, now: Timestamp, peer_count: usize) -> Option<SnapshotDescriptor> {
        let targets = &self.demand.as_ref()?.targets;
        let descriptors = self.offers.values().map(|(descriptor, _)| descriptor);
        let acceptable = descriptors.filter(|descriptor| targets.contains(&descriptor.block));
        let count_offers = |descriptor| {
            acceptable
                .clone()
                .filter(|other| *other == descriptor)
                .count()
        };
        let best = acceptable
            .clone()
            .max_by_key(|&descriptor| (count_offers(descriptor), descriptor.block.height))?;
        let deadline = *self.offer_deadline.get_or_insert(now + OFFER_TIMEOUT);
        (2 * count_offers(best) > peer_count || deadline <= now).then(|| best.clone())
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

    /// Returns the link time of the parts that have arrived, of which at most `max_bytes` count.
    pub fn get_snapshot_transfer_time(&self, max_bytes: u64) -> Duration {
        let download = self.snapshots.download.as_ref();
        let bytes = download.map_or(0, |download| download.received_bytes);
        self.scheduler.mesh.get_transfer_time(bytes.min(max_bytes))
    }

    pub(super) fn handle_snapshot_message(
        &mut self,
        effects: &mut Effects,
        peer: PeerIndex,
        message: SnapshotMessage,
    ) {
        match message {
            SnapshotMessage::Query(block) => self.offer_snapshot(effects, peer, block),
            SnapshotMessage::Offer(descriptor, held_parts) => {
                if self.snapshots.demand.is_some()
                    && (1..=MAX_PAGE_COUNT).contains(&descriptor.page_hashes.len())
                {
                    self.snapshots.offers.insert(peer, (descriptor, held_parts));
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
            SnapshotJobResult::Created(snapshot) => {
                self.snapshots.is_creating = false;
                self.snapshots.snapshot.get_or_insert(snapshot);
            }
            SnapshotJobResult::PartEncoded(peer, key, bytes) => {
                self.send_part(effects, peer, key, Some(bytes))
            }
            SnapshotJobResult::IndexDecoded(id, Ok(index), outputs) => {
                self.begin_chunks(effects, id, index, outputs)
            }
            SnapshotJobResult::PartDecoded(key, part) => self.finish_part(effects, key, part),
            SnapshotJobResult::Restored(id, Ok(block)) => {
                self.end_download(id, SnapshotStatus::Complete(block))
            }
            SnapshotJobResult::IndexDecoded(id, Err(reason), _)
            | SnapshotJobResult::Restored(id, Err(reason)) => {
                self.end_download(id, SnapshotStatus::Failed(reason))
            }
        }
    }

    /// Asks for offers, starts the download, and drops a snapshot that nobody needs.
    pub(super) fn maintain_snapshot(&mut self, effects: &mut Effects) {
        let (now, exchange) = (effects.now, &mut self.snapshots);
        let preferred = exchange
            .demand
            .as_ref()
            .and_then(|demand| demand.targets.first().copied());
        let Some(target) = exchange.get_target().or(preferred) else {
            exchange
                .snapshot
                .take_if(|_| exchange.use_time + IDLE_TIMEOUT <= now);
            return;
        };
        exchange.use_time = now;
        let members = self.scheduler.mesh.members();
        if exchange.next_query_time <= now {
            exchange.next_query_time = now + QUERY_INTERVAL;
            for peer in members.iter() {
                let query = DiffusionMessage::Snapshot(SnapshotMessage::Query(target));
                self.scheduler.mesh.send_control(effects, peer, query);
            }
        }
        if exchange.download.is_some() {
            self.check_download(effects);
        } else if let Some(descriptor) = exchange.select_offer(now, members.len() as usize) {
            tracing::info!(height = descriptor.block.height, "downloading a snapshot");
            exchange.download = Some(Download::new(effects, descriptor.page_hashes.len()));
            exchange.snapshot = Some(Snapshot::from_descriptor(descriptor));
            exchange.start_time = now;
            self.downloader.events.push_back(DiffusionEvent::Progress);
        }
    }
}
