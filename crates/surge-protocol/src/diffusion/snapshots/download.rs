//! Fetches the parts of a snapshot from all peers that offer it, and restores its state.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use indexmap::IndexMap;
use rand::seq::SliceRandom;
use surge_consensus::Timestamp;
use surge_crypto::Hash32;
use surge_ledger::OutputChunk;

use super::contents::{PAGE_BYTES, Part, Snapshot, SnapshotIndex};
use super::{PartKey, SnapshotExchange, SnapshotJobResult, SnapshotMessage, SnapshotStatus};
use crate::diffusion::{
    Diffusion, DiffusionEvent, DiffusionMessage,
    peer::{PeerIndex, PeerSet},
    scheduler::{Request, RequestKey},
};
use crate::{Effects, Job, JobClass, PeerId, Priority, cost};

/// A download fails after this time without a new part.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the memory that a false snapshot can fill. It holds about two million new outputs.
const MAX_DECODED_BYTES: usize = 256_000_000;
/// Requests pause while this many chunks wait for a worker.
const MAX_DECODING_COUNT: usize = 64;

#[derive(Debug)]
pub(super) struct Download {
    pub status: SnapshotStatus,
    /// The parts to request, in random order, so that nodes that download together can serve each
    /// other. The value tells whether to send fingerprints, which ends after one mismatch.
    missing: IndexMap<usize, bool>,
    /// The sender of each chunk that a job decodes, and whether it got fingerprints.
    decoding: BTreeMap<usize, (PeerId, bool)>,
    /// The decoded index and the node's own outputs.
    index: Option<(Arc<SnapshotIndex>, OutputChunk)>,
    decoded_bytes: usize,
    /// Size of the last part, as an estimate of the next.
    part_bytes: u64,
    progress_time: Timestamp,
}

impl Download {
    pub fn new(effects: &mut Effects, page_count: usize) -> Self {
        Self {
            status: SnapshotStatus::Missing,
            missing: shuffle_parts(effects, 0..page_count),
            decoding: BTreeMap::new(),
            index: None,
            decoded_bytes: 0,
            part_bytes: PAGE_BYTES as u64,
            progress_time: effects.now,
        }
    }

    /// Returns the node's own outputs in the range of a part, and its hash. `None` for a page.
    fn select_base(&self, snapshot: &Snapshot, part_index: usize) -> Option<(OutputChunk, Hash32)> {
        let (index, outputs) = self.index.as_ref()?;
        let chunk_index = part_index.checked_sub(snapshot.descriptor.page_hashes.len())?;
        Some(index.select_range(chunk_index, outputs))
    }
}

fn shuffle_parts(effects: &mut Effects, indexes: Range<usize>) -> IndexMap<usize, bool> {
    let mut indexes = Vec::from_iter(indexes);
    indexes.shuffle(&mut effects.rng);
    indexes.into_iter().map(|index| (index, true)).collect()
}

impl SnapshotExchange {
    /// Returns the download of the snapshot `id`, unless it has ended.
    fn find_download(&mut self, id: Hash32) -> Option<(&mut Download, &mut Snapshot)> {
        let (download, snapshot) = self.download.as_mut().zip(self.snapshot.as_mut())?;
        let is_running = snapshot.id == id && matches!(download.status, SnapshotStatus::Missing);
        is_running.then_some((download, snapshot))
    }
}

impl Diffusion {
    pub(in crate::diffusion) fn request_parts(&mut self, effects: &mut Effects) {
        let (now, exchange) = (effects.now, &self.snapshots);
        let (Some(download), Some(snapshot)) = (&exchange.download, &exchange.snapshot) else {
            return;
        };
        let offers: Vec<_> = (exchange.offers.iter())
            .filter(|(_, (descriptor, _))| *descriptor == snapshot.descriptor)
            .collect();
        for (&index, &sends_fingerprints) in &download.missing {
            if download.decoding.len() >= MAX_DECODING_COUNT || !self.scheduler.has_capacity(now) {
                return;
            }
            let key = snapshot.get_key(index);
            let holders = offers
                .iter()
                .filter(|(_, (_, held_parts))| held_parts.contains(index));
            let holders: PeerSet = holders.map(|(peer, _)| **peer).collect();
            let (request_key, priority) = (RequestKey::Part(key), Priority::Certified);
            let Some(peer) = self
                .scheduler
                .select_peer(now, request_key, priority, holders)
            else {
                continue;
            };
            let request = Request {
                key: request_key,
                peer,
                bytes: download.part_bytes,
                priority,
                eb: None,
            };
            self.scheduler.insert_request(now, request);
            let base = download
                .select_base(snapshot, index)
                .filter(|_| sends_fingerprints);
            let fingerprints = base
                .map(|(base, _)| base.encode_fingerprints())
                .unwrap_or_default();
            let message = SnapshotMessage::Request(key, fingerprints.into());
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
        let (sender, index, size) = (
            self.scheduler.mesh[peer].id,
            key.index as usize,
            bytes.len() as u64,
        );
        let is_requested = self
            .scheduler
            .get_request(RequestKey::Part(key), peer)
            .is_some();
        let download = self
            .snapshots
            .find_download(key.snapshot_id)
            .filter(|_| is_requested);
        let Some((used_fingerprints, download, snapshot)) =
            download.and_then(|(download, snapshot)| {
                Some((download.missing.swap_remove(&index)?, download, snapshot))
            })
        else {
            return self
                .scheduler
                .discard_reply(effects.now, RequestKey::Part(key), peer, size);
        };
        download.part_bytes = size.clamp(PAGE_BYTES as u64 / 8, 2 * PAGE_BYTES as u64);
        if let Some((base, hash)) = download.select_base(snapshot, index) {
            let dictionary = snapshot.dictionary.clone();
            download.decoding.insert(index, (sender, used_fingerprints));
            effects.spawn(Job::new(
                "decode_chunk",
                JobClass::Lane,
                cost::PROCESS_CHUNK,
                move |_| {
                    SnapshotJobResult::ChunkDecoded(
                        key,
                        base.apply_difference(&bytes, &dictionary, hash),
                    )
                },
            ));
        } else if bytes.len() <= PAGE_BYTES
            && Hash32::digest(&bytes) == snapshot.descriptor.page_hashes[index]
        {
            self.insert_part(effects, key, Part::Page(bytes));
        } else {
            download.missing.insert(index, false);
            effects.report_violation(
                sender,
                format_args!("sent a false snapshot page at index {index}"),
            );
        }
        self.scheduler
            .finish_request(effects.now, RequestKey::Part(key), peer, size);
    }

    pub(super) fn begin_chunks(
        &mut self,
        effects: &mut Effects,
        id: Hash32,
        index: Arc<SnapshotIndex>,
        outputs: OutputChunk,
    ) {
        let download = self.snapshots.find_download(id);
        // The job may belong to an earlier download of the same snapshot.
        if let Some((download, snapshot)) =
            download.filter(|(download, _)| download.index.is_none() && download.missing.is_empty())
        {
            let indexes = snapshot.parts.len()..snapshot.parts.len() + index.chunk_count();
            snapshot.dictionary = index.create_dictionary();
            snapshot.parts.resize(indexes.end, None);
            download.missing = shuffle_parts(effects, indexes);
            download.index = Some((index, outputs));
            download.progress_time = effects.now;
        }
    }

    pub(super) fn finish_chunk(
        &mut self,
        effects: &mut Effects,
        key: PartKey,
        chunk: Option<(OutputChunk, usize)>,
    ) {
        let Some((download, _)) = self.snapshots.find_download(key.snapshot_id) else {
            return;
        };
        let index = key.index as usize;
        let Some((sender, used_fingerprints)) = download.decoding.remove(&index) else {
            return;
        };
        let Some((chunk, size)) = chunk else {
            // Fingerprints can collide, so only a mismatch without them proves a fault.
            if !used_fingerprints {
                effects.report_violation(
                    sender,
                    format_args!("sent a false snapshot chunk at index {index}"),
                );
            }
            download.missing.shift_insert(0, index, false);
            return;
        };
        download.decoded_bytes += size;
        if download.decoded_bytes > MAX_DECODED_BYTES {
            let reason = format!("its new outputs exceed {MAX_DECODED_BYTES} bytes");
            return self.end_download(key.snapshot_id, SnapshotStatus::Failed(reason));
        }
        self.insert_part(effects, key, Part::Chunk(chunk));
    }

    pub(super) fn check_download(&mut self, now: Timestamp) {
        if let (Some(download), Some(snapshot)) =
            (&self.snapshots.download, &self.snapshots.snapshot)
            && !download.missing.is_empty()
            && download.progress_time + STALL_TIMEOUT <= now
        {
            let reason = format!("no part arrived for {STALL_TIMEOUT:?}");
            self.end_download(snapshot.id, SnapshotStatus::Failed(reason));
        }
    }

    pub(super) fn end_download(&mut self, id: Hash32, status: SnapshotStatus) {
        if let Some((download, _)) = self.snapshots.find_download(id) {
            (download.status, download.index) = (status, None);
            download.missing.clear();
            self.downloader.events.push_back(DiffusionEvent::Progress);
        }
    }

    /// Adds a part that matches its hash. The last page starts the decoding of the index, and the
    /// last chunk the restoration of the state.
    fn insert_part(&mut self, effects: &mut Effects, key: PartKey, part: Part) {
        let (id, config) = (key.snapshot_id, self.config.clone());
        let base = self
            .snapshots
            .demand
            .as_ref()
            .map(|demand| demand.base.clone());
        let (Some(base), Some((download, snapshot))) = (base, self.snapshots.find_download(id))
        else {
            return;
        };
        snapshot.parts[key.index as usize] = Some(part);
        download.progress_time = effects.now;
        if !download.missing.is_empty() || !download.decoding.is_empty() {
            return;
        }
        let snapshot = snapshot.clone();
        effects.spawn(match download.index.clone() {
            None => Job::new(
                "decode_snapshot_index",
                JobClass::Lane,
                cost::CREATE_SNAPSHOT,
                move |_| {
                    let index = snapshot.decode_index().map(Arc::new);
                    SnapshotJobResult::IndexDecoded(id, index, base.ledger.to_output_chunk())
                },
            ),
            Some((index, _)) => {
                tracing::info!(
                    download.decoded_bytes,
                    part_count = snapshot.parts.len(),
                    "downloaded a snapshot"
                );
                let cost = cost::PROCESS_CHUNK * index.chunk_count() as u32;
                Job::new("restore_snapshot", JobClass::Block, cost, move |_| {
                    SnapshotJobResult::Restored(id, snapshot.restore_block(&config, &index))
                })
                .with_key(&[id.as_ref()])
            }
        });
    }
}
