//! Fetches the parts of a snapshot from all peers that offer it, and restores its state.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use indexmap::IndexMap;
use rand::seq::SliceRandom;
use surge_consensus::Timestamp;
use surge_crypto::Hash32;
use surge_ledger::OutputChunk;

use super::contents::{PAGE_BYTES, Part, Snapshot, SnapshotIndex};
use super::{PartKey, SnapshotExchange, SnapshotJobResult, SnapshotMessage, SnapshotStatus};
use crate::diffusion::{Diffusion, DiffusionEvent, DiffusionMessage};
use crate::requests::{PeerIndex, PeerSet, Request, RequestKey};
use crate::{Effects, Job, JobPriority, PeerId, Priority, cost};

/// Bounds the memory that an invalid snapshot can fill. It holds about two million new outputs.
const MAX_DECODED_BYTES: usize = 256_000_000;
/// Requests pause while this many parts wait for a worker.
const MAX_DECODING_COUNT: usize = 64;

#[derive(Debug)]
pub(super) struct Download {
    pub status: SnapshotStatus,
    /// The parts to request, in random order, so that nodes that download together can serve each
    /// other. The value tells whether to send fingerprints, which ends after one mismatch.
    missing: IndexMap<usize, bool>,
    /// The sender of each part that a job decodes, and whether it got fingerprints.
    decoding: BTreeMap<usize, (PeerId, bool)>,
    /// The decoded index and the node's own outputs.
    index: Option<(Arc<SnapshotIndex>, OutputChunk)>,
    decoded_bytes: usize,
    /// Size of the requested parts that have arrived.
    pub received_bytes: u64,
    /// Size of the last part, as an estimate of the next.
    part_bytes: u64,
    progress_time: Timestamp,
}

impl Download {
    pub fn new(effects: &mut Effects, page_count: usize) -> Self {
        Self {
            status: SnapshotStatus::Missing,
            missing: shuffle_parts(effects, 0..page_count, false),
            decoding: BTreeMap::new(),
            index: None,
            decoded_bytes: 0,
            received_bytes: 0,
            part_bytes: PAGE_BYTES as u64,
            progress_time: effects.now,
        }
    }

    fn has_all_parts(&self) -> bool {
        self.missing.is_empty() && self.decoding.is_empty()
    }

    /// Returns the node's own outputs in the range of a part, and its hash. `None` for a page.
    fn select_base(&self, snapshot: &Snapshot, part_index: usize) -> Option<(OutputChunk, Hash32)> {
        let (index, outputs) = self.index.as_ref()?;
        let chunk_index = part_index.checked_sub(snapshot.descriptor.page_hashes.len())?;
        Some(index.select_range(chunk_index, outputs))
    }
}

fn shuffle_parts(
    effects: &mut Effects,
    indexes: Range<usize>,
    sends_fingerprints: bool,
) -> IndexMap<usize, bool> {
    let mut indexes = Vec::from_iter(indexes);
    indexes.shuffle(&mut effects.rng);
    indexes
        .into_iter()
        .map(|index| (index, sends_fingerprints))
        .collect()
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
            let request = Request::new(request_key, peer, download.part_bytes, priority, None);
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

    /// Spawns the job that checks a part against its hash. Returns `None` if it is not missing.
    fn verify_part(
        &mut self,
        effects: &mut Effects,
        sender: PeerId,
        key: PartKey,
        bytes: Bytes,
    ) -> Option<()> {
        let (download, snapshot) = self.snapshots.find_download(key.snapshot_id)?;
        let index = key.index as usize;
        let used_fingerprints = download.missing.swap_remove(&index)?;
        download.decoding.insert(index, (sender, used_fingerprints));
        download.received_bytes += bytes.len() as u64;
        download.part_bytes = bytes.len().clamp(PAGE_BYTES / 8, 2 * PAGE_BYTES) as u64;
        let (base, dictionary) = (
            download.select_base(snapshot, index),
            snapshot.dictionary.clone(),
        );
        let page_hash = snapshot.descriptor.page_hashes.get(index).copied();
        effects.spawn(Job::new(
            "decode_snapshot_part",
            JobPriority::Committed,
            cost::PROCESS_CHUNK,
            move |_| {
                let part = match base {
                    Some((outputs, hash)) => (outputs.apply_difference(&bytes, &dictionary, hash))
                        .map(|(chunk, size)| (Part::Chunk(chunk), size)),
                    None => (bytes.len() <= PAGE_BYTES
                        && Some(Hash32::digest(&bytes)) == page_hash)
                        .then_some((Part::Page(bytes), 0)),
                };
                SnapshotJobResult::PartDecoded(key, part)
            },
        ));
        Some(())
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
            download.filter(|(download, _)| download.index.is_none() && download.has_all_parts())
        {
            let indexes = snapshot.parts.len()..snapshot.parts.len() + index.chunk_count();
            snapshot.dictionary = index.create_dictionary();
            snapshot.parts.resize(indexes.end, None);
            download.missing = shuffle_parts(effects, indexes, true);
            download.index = Some((index, outputs));
            download.progress_time = effects.now;
        }
    }

    pub(super) fn finish_part(
        &mut self,
        effects: &mut Effects,
        key: PartKey,
        part: Option<(Part, usize)>,
    ) {
        let Some((download, _)) = self.snapshots.find_download(key.snapshot_id) else {
            return;
        };
        let index = key.index as usize;
        let Some((sender, used_fingerprints)) = download.decoding.remove(&index) else {
            return;
        };
        let Some((part, size)) = part else {
            // Fingerprints can collide, so only a mismatch without them proves a fault.
            if !used_fingerprints {
                effects.report_violation(
                    sender,
                    format_args!("sent an invalid snapshot part at index {index}"),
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
        self.insert_part(effects, key, part);
    }

    pub(super) fn check_download(&mut self, effects: &Effects) {
        let timeout = effects.limits.sync.replay_stall_timeout;
        if let (Some(download), Some(snapshot)) =
            (&self.snapshots.download, &self.snapshots.snapshot)
            && !download.missing.is_empty()
            && download.progress_time + timeout <= effects.now
        {
            let reason = format!("no part arrived for {timeout:?}");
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
        if !download.has_all_parts() {
            return;
        }
        let snapshot = snapshot.clone();
        effects.spawn(match download.index.clone() {
            None => Job::new(
                "decode_snapshot_index",
                JobPriority::Committed,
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
                Job::new("restore_snapshot", JobPriority::Block, cost, move |_| {
                    SnapshotJobResult::Restored(id, snapshot.restore_block(&config, &index))
                })
                .with_key(&[id.as_ref()])
            }
        });
    }
}
