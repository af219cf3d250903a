//! Fetches the parts of a snapshot from all peers that offer it, and stages its chunks on disk.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use indexmap::IndexMap;
use rand::seq::SliceRandom;
use surge_consensus::{Bitmap, Timestamp};
use surge_core::{JobPriority, PeerId, Priority, Record, WriteTicket, cost};
use surge_crypto::Hash32;
use surge_ledger::OutputHashes;

use super::assembly::{Assembly, ChunkStatus};
use super::contents::{ChunkSource, PAGE_BYTES, Snapshot};
use super::{PartKey, SnapshotExchange, SnapshotJobResult, SnapshotMessage, SnapshotStatus};
use crate::diffusion::{Diffusion, DiffusionEvent, DiffusionMessage};
use crate::requests::{PeerIndex, PeerSet, Request, RequestKey};
use crate::{Effects, Job};

/// Requests pause while this many parts wait for a worker.
const MAX_DECODING_COUNT: usize = 64;
/// Most chunks whose bases wait for a worker. Replies queue behind them.
const MAX_PREPARING_COUNT: usize = 8;
/// Most chunks whose fingerprints are in memory. Peers that download too need a choice of requests.
const MAX_MISSING_COUNT: usize = 4_096;
/// Jobs and requests pause while this many chunks wait for the disk.
const MAX_UNWRITTEN_COUNT: usize = 512;

#[derive(Debug)]
pub(super) struct Download {
    pub status: SnapshotStatus,
    /// The parts to request, with their fingerprints, which a mismatch removes.
    missing: IndexMap<usize, Bytes>,
    /// The sender of each part that a job decodes, and whether it got fingerprints.
    decoding: BTreeMap<usize, (PeerId, bool)>,
    /// `None` until the index is decoded.
    chunks: Option<ChunkProgress>,
    /// Size of the requested parts that have arrived.
    pub received_bytes: u64,
    /// Size of the last part, as an estimate of the next.
    part_bytes: u64,
    progress_time: Timestamp,
}

#[derive(Debug)]
struct ChunkProgress {
    assembly: Arc<Assembly>,
    /// In random order, so that nodes that download together can serve each other.
    unprepared_indexes: Vec<usize>,
    preparing_count: usize,
    unwritten: VecDeque<(WriteTicket, usize)>,
    staged_count: usize,
    /// The sum over the complete chunks. `None` once the restoration has started.
    hashes: Option<OutputHashes>,
}

impl Download {
    pub fn new(effects: &mut Effects, page_count: usize) -> Self {
        let indexes = shuffle_indexes(effects, page_count).into_iter();
        Self {
            status: SnapshotStatus::Missing,
            missing: indexes.map(|index| (index, Bytes::new())).collect(),
            decoding: BTreeMap::new(),
            chunks: None,
            received_bytes: 0,
            part_bytes: PAGE_BYTES as u64,
            progress_time: effects.now,
        }
    }

    pub fn count_staged_chunks(&self) -> usize {
        self.chunks.as_ref().map_or(0, |chunks| chunks.staged_count)
    }

    fn is_backlogged(&self) -> bool {
        self.decoding.len() >= MAX_DECODING_COUNT
            || (self.chunks.as_ref())
                .is_some_and(|chunks| chunks.unwritten.len() >= MAX_UNWRITTEN_COUNT)
    }
}

fn shuffle_indexes(effects: &mut Effects, count: usize) -> Vec<usize> {
    let mut indexes = Vec::from_iter(0..count);
    indexes.shuffle(&mut effects.rng);
    indexes
}

impl SnapshotExchange {
    /// Returns the download with `number`, unless it has ended.
    fn find_download(&mut self, number: u64) -> Option<(&mut Download, &mut Snapshot)> {
        let is_running = self.download_count == number && self.is_downloading();
        (self.download.as_mut().zip(self.snapshot.as_mut())).filter(|_| is_running)
    }
}

impl Diffusion {
    pub(in crate::diffusion) fn request_parts(&mut self, effects: &mut Effects) {
        let (now, exchange) = (effects.now, &self.snapshots);
        let (Some(download), Some(snapshot)) = (&exchange.download, &exchange.snapshot) else {
            return;
        };
        let offers =
            Vec::from_iter((exchange.offers.iter()).filter(|(_, offer)| offer.id == snapshot.id));
        for (&index, fingerprints) in &download.missing {
            if download.is_backlogged() || !self.scheduler.has_capacity(now) {
                return;
            }
            let key = snapshot.get_key(index);
            let holders = offers.iter().filter(|(_, offer)| offer.has_part(index));
            let holders: PeerSet = holders.map(|(peer, _)| **peer).collect();
            let (request_key, priority) = (RequestKey::Part(key), Priority::Certified);
            let Some(peer) = self
                .scheduler
                .select_peer(now, request_key, priority, holders)
            else {
                continue;
            };
            let request = Request::new(request_key, peer, download.part_bytes, priority, None);
            self.scheduler.insert_request(now, request);
            let message = SnapshotMessage::Request(key, fingerprints.clone());
            self.scheduler
                .mesh
                .send_control(effects, peer, DiffusionMessage::Snapshot(message));
        }
    }

    pub(super) fn handle_part(
        &mut self,
        effects: &mut Effects,
        peer: PeerIndex,
        key: PartKey,
        bytes: Bytes,
    ) {
        let (request_key, size) = (RequestKey::Part(key), bytes.len() as u64);
        let is_requested = self.scheduler.get_request(request_key, peer).is_some();
        let sender = self.scheduler.mesh[peer].id;
        if is_requested && self.verify_part(effects, sender, key, bytes).is_some() {
            self.scheduler
                .finish_request(effects.now, request_key, peer, size);
        } else {
            self.scheduler
                .discard_reply(effects.now, request_key, peer, size);
        }
    }

    /// Checks a page against its hash, or spawns that check of a chunk. Returns `None` if the part
    /// is not missing.
    fn verify_part(
        &mut self,
        effects: &mut Effects,
        sender: PeerId,
        key: PartKey,
        bytes: Bytes,
    ) -> Option<()> {
        let (number, index) = (self.snapshots.download_count, key.index as usize);
        let base = self.snapshots.demand.as_ref()?.base.clone();
        let (download, snapshot) = (self.snapshots.find_download(number))
            .filter(|(_, snapshot)| snapshot.id == key.snapshot_id)?;
        let fingerprints = download.missing.swap_remove(&index)?;
        download.received_bytes += bytes.len() as u64;
        download.part_bytes = bytes.len().clamp(PAGE_BYTES / 8, 2 * PAGE_BYTES) as u64;
        if let Some(chunks) = &download.chunks {
            let (assembly, chunk_index) = (chunks.assembly.clone(), index - snapshot.pages.len());
            download
                .decoding
                .insert(index, (sender, !fingerprints.is_empty()));
            effects.spawn(Job::new(
                "decode_snapshot_part",
                JobPriority::Committed,
                cost::PROCESS_CHUNK,
                move |context| {
                    let status = assembly.decode_chunk(context.store, chunk_index, &bytes);
                    SnapshotJobResult::ChunkProcessed(number, chunk_index, status)
                },
            ));
        } else if bytes.len() > PAGE_BYTES
            || Hash32::digest(&bytes) != snapshot.descriptor.page_hashes[index]
        {
            report_invalid_part(effects, sender, index);
            download.missing.insert(index, fingerprints);
        } else {
            (snapshot.pages[index], download.progress_time) = (Some(bytes), effects.now);
            if download.missing.is_empty() {
                let snapshot = snapshot.clone();
                effects.spawn(Job::new(
                    "decode_snapshot_index",
                    JobPriority::Committed,
                    cost::CREATE_SNAPSHOT,
                    move |context| {
                        let assembly = Assembly::new(context.store, &snapshot, &base);
                        SnapshotJobResult::IndexDecoded(number, assembly.map(Arc::new))
                    },
                ));
            }
        }
        Some(())
    }

    pub(super) fn begin_chunks(
        &mut self,
        effects: &mut Effects,
        number: u64,
        assembly: Arc<Assembly>,
    ) {
        let Some((download, snapshot)) = self.snapshots.find_download(number) else {
            return;
        };
        if assembly.needs_deletion {
            effects.write(vec![Record::DeleteStagedChunks]);
        }
        let count = assembly.chunks.keys.len();
        snapshot.chunks = Some((
            assembly.chunks.clone(),
            ChunkSource::Staged(Bitmap::new(count)),
        ));
        download.chunks = Some(ChunkProgress {
            unprepared_indexes: shuffle_indexes(effects, count),
            preparing_count: 0,
            unwritten: VecDeque::new(),
            staged_count: 0,
            hashes: Some(assembly.create_empty_hashes()),
            assembly,
        });
        download.progress_time = effects.now;
        self.snapshots.are_chunks_deleted = false;
        self.advance_chunks(effects);
    }

    pub(super) fn finish_chunk(
        &mut self,
        effects: &mut Effects,
        number: u64,
        chunk_index: usize,
        status: ChunkStatus,
    ) -> Option<()> {
        let (download, snapshot) = self.snapshots.find_download(number)?;
        let (chunks, index) = (
            download.chunks.as_mut()?,
            snapshot.pages.len() + chunk_index,
        );
        let request = download.decoding.remove(&index);
        chunks.preparing_count -= usize::from(request.is_none());
        match status {
            ChunkStatus::Missing(fingerprints) => _ = download.missing.insert(index, fingerprints),
            ChunkStatus::Mismatch => {
                // Fingerprints can collide, so only a mismatch without them proves a fault.
                if let Some((sender, false)) = request {
                    report_invalid_part(effects, sender, index);
                }
                download.missing.shift_insert(0, index, Bytes::new());
            }
            ChunkStatus::Invalid => {
                let reason =
                    format!("chunk {chunk_index} is too large, or has an impossible position");
                self.reject_snapshot(effects, &reason);
            }
            ChunkStatus::Complete(bytes, hashes) => {
                chunks.hashes.as_mut()?.add(&hashes);
                let keys = &chunks.assembly.chunks.keys;
                let records =
                    Vec::from_iter(bytes.map(|bytes| Record::StageChunk(keys[chunk_index], bytes)));
                let ticket = match chunks.staged_count + chunks.unwritten.len() + 1 == keys.len() {
                    _ if records.is_empty() => WriteTicket::default(),
                    true => effects.write_urgently(records),
                    false => effects.write(records),
                };
                chunks.unwritten.push_back((ticket, chunk_index));
                download.progress_time = effects.now;
            }
        }
        self.advance_chunks(effects)
    }

    /// Prepares further chunks, and restores the state once all are staged.
    pub(super) fn advance_chunks(&mut self, effects: &mut Effects) -> Option<()> {
        let (number, config) = (self.snapshots.download_count, self.config.clone());
        let (download, snapshot) = self.snapshots.find_download(number)?;
        let (chunks, (_, source)) = download.chunks.as_mut().zip(snapshot.chunks.as_mut())?;
        while let ChunkSource::Staged(indexes) = source
            && let Some((_, index)) =
                (chunks.unwritten).pop_front_if(|(ticket, _)| *ticket <= effects.written_ticket)
        {
            indexes.set(index);
            chunks.staged_count += 1;
        }
        while chunks.preparing_count < MAX_PREPARING_COUNT
            && chunks.unwritten.len() < MAX_UNWRITTEN_COUNT
            && download.missing.len() < MAX_MISSING_COUNT
            && let Some(index) = chunks.unprepared_indexes.pop()
        {
            chunks.preparing_count += 1;
            let assembly = chunks.assembly.clone();
            effects.spawn(Job::new(
                "prepare_snapshot_part",
                JobPriority::Committed,
                cost::PROCESS_CHUNK / 2,
                move |context| {
                    SnapshotJobResult::ChunkProcessed(
                        number,
                        index,
                        assembly.prepare_chunk(context.store, index),
                    )
                },
            ));
        }
        let is_complete = chunks.staged_count == chunks.assembly.chunks.keys.len();
        let (hashes, assembly) = (
            chunks.hashes.take_if(|_| is_complete)?,
            chunks.assembly.clone(),
        );
        tracing::info!(
            download.received_bytes,
            chunk_count = chunks.staged_count,
            "downloaded a snapshot"
        );
        let job = Job::new(
            "restore_snapshot",
            JobPriority::Committed,
            cost::CREATE_SNAPSHOT,
            move |context| {
                SnapshotJobResult::Restored(
                    number,
                    assembly.restore_block(&config, context.store, hashes),
                )
            },
        );
        effects.spawn(job.with_key(&[snapshot.id.as_ref(), &number.to_be_bytes()]));
        Some(())
    }

    pub(super) fn check_download(&mut self, effects: &mut Effects) {
        self.advance_chunks(effects);
        let timeout = effects.limits.sync.replay_stall_timeout;
        let exchange = &mut self.snapshots;
        let has_stalled = (exchange.download.as_ref()).is_some_and(|download| {
            !download.missing.is_empty() && download.progress_time + timeout <= effects.now
        });
        let reason = if has_stalled {
            format!("no part arrived for {timeout:?}")
        } else if exchange.is_outvoted(self.scheduler.mesh.members().len() as usize) {
            "most peers offer another snapshot".into()
        } else {
            return;
        };
        exchange.suspected_peers.extend(exchange.list_sources());
        self.end_download(
            self.snapshots.download_count,
            SnapshotStatus::Failed(reason),
        );
    }

    pub(super) fn end_download(&mut self, number: u64, status: SnapshotStatus) {
        if let Some((download, _)) = self.snapshots.find_download(number) {
            download.status = status;
            download.missing.clear();
            self.downloader.events.push_back(DiffusionEvent::Progress);
        }
    }
}

fn report_invalid_part(effects: &mut Effects, sender: PeerId, index: usize) {
    effects.report_violation(
        sender,
        format_args!("sent an invalid snapshot part at index {index}"),
    );
}
