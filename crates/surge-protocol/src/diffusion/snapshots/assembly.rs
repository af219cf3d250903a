//! The work of the jobs that turn a snapshot's chunks into staged ones, and those into a state.
//!
//! The *base* of a chunk is what the node already has in its range: its own outputs, and the staged
//! chunks of earlier downloads. So a download resumes even if the peers now offer a newer block.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use surge_consensus::{AppliedBlock, ChainConfig, ChainSummary, Height};
use surge_core::{ChunkKey, ReadError, Store};
use surge_ledger::{OutputChunk, OutputHashes};

use super::contents::{ChunkList, Snapshot};

/// The staged chunks of earlier downloads are deleted above this multiple of the snapshot's chunks.
const MAX_STAGED_FACTOR: usize = 2;
/// Most of those that the base of one chunk reads.
const MAX_BASE_CHUNK_COUNT: usize = 8;

/// The immutable inputs of one download.
#[derive(Debug)]
pub struct Assembly {
    summary: ChainSummary,
    height: Height,
    pub(super) chunks: Arc<ChunkList>,
    own_outputs: OutputChunk,
    /// For each chunk, the staged chunks of earlier downloads that overlap it.
    base_keys: Vec<Vec<ChunkKey>>,
    /// Whether the store must delete its staged chunks first.
    pub(super) needs_deletion: bool,
}

/// The result of a job on one chunk.
#[derive(Clone, Debug)]
pub enum ChunkStatus {
    /// The chunk must be requested with these fingerprints.
    Missing(Bytes),
    /// It matches its hash. The bytes are absent if it is staged already.
    Complete(Option<Bytes>, Box<OutputHashes>),
    /// The reply does not yield its hash.
    Mismatch,
    /// It matches its hash, but no state of the snapshot's block has it.
    Invalid,
}

impl Assembly {
    /// Decodes the index of `snapshot`, which must have all pages.
    pub(super) fn new(
        store: &dyn Store,
        snapshot: &Snapshot,
        base: &AppliedBlock,
    ) -> Result<Self, String> {
        let (summary, chunks) = snapshot.decode_index()?;
        // After a read error, the node only downloads more.
        let staged_keys = BTreeSet::from_iter(store.list_staged_chunks().unwrap_or_default());
        let keys = &chunks.keys;
        let stale_keys = Vec::from_iter(
            (staged_keys.into_iter()).filter(|key| keys.binary_search(key).is_err()),
        );
        let needs_deletion = stale_keys.len() > MAX_STAGED_FACTOR * keys.len();
        let mut base_keys = vec![Vec::new(); keys.len()];
        for stale in stale_keys.into_iter().filter(|_| !needs_deletion) {
            let first_index =
                keys.partition_point(|key| key.end.is_some_and(|end| end <= stale.start));
            let end_index = keys.partition_point(|key| stale.end.is_none_or(|end| key.start < end));
            for list in base_keys.iter_mut().take(end_index).skip(first_index) {
                if list.len() < MAX_BASE_CHUNK_COUNT {
                    list.push(stale);
                }
            }
        }
        Ok(Self {
            summary,
            height: snapshot.descriptor.block.height,
            chunks: Arc::new(chunks),
            own_outputs: base.ledger.to_output_chunk(),
            base_keys,
            needs_deletion,
        })
    }

    pub(super) fn create_empty_hashes(&self) -> OutputHashes {
        self.summary.block.ledger().create_empty_hashes()
    }

    /// Completes the chunk at `index` from what the node has, or else describes its base.
    pub(super) fn prepare_chunk(&self, store: &dyn Store, index: usize) -> ChunkStatus {
        let key = &self.chunks.keys[index];
        let staged = (store.get_staged_chunk(key).ok().flatten()).filter(|_| !self.needs_deletion);
        if let Some(chunk) = staged.and_then(|bytes| key.decode_chunk(&bytes)) {
            return self.complete_chunk(&chunk, None);
        }
        let base = self.read_base(store, index);
        match base.to_bytes() {
            bytes if key.matches_bytes(&bytes) => self.complete_chunk(&base, Some(bytes)),
            _ => ChunkStatus::Missing(base.encode_fingerprints().into()),
        }
    }

    /// Applies a peer's `reply` to the base of the chunk at `index`.
    pub(super) fn decode_chunk(
        &self,
        store: &dyn Store,
        index: usize,
        reply: &[u8],
    ) -> ChunkStatus {
        let (base, hash) = (self.read_base(store, index), self.chunks.keys[index].hash);
        match base.apply_difference(reply, &self.chunks.dictionary, hash) {
            Some(chunk) => self.complete_chunk(&chunk, Some(chunk.to_bytes())),
            None => ChunkStatus::Mismatch,
        }
    }

    /// Needs all chunks to be staged. `hashes` is the sum of theirs. The inner error proves the snapshot invalid.
    pub(super) fn restore_block(
        &self,
        config: &ChainConfig,
        store: &dyn Store,
        hashes: OutputHashes,
    ) -> Result<Result<Arc<AppliedBlock>, String>, ReadError> {
        let outputs = store.open_staged_outputs(&self.chunks.keys, hashes)?;
        Ok(AppliedBlock::restore(config, self.summary.clone(), outputs)
            .map_err(|error| error.to_string()))
    }

    fn read_base(&self, store: &dyn Store, index: usize) -> OutputChunk {
        let staged =
            (self.base_keys[index].iter()).filter_map(|key| store.get_staged_chunk(key).ok()?);
        let staged = Vec::from_iter(staged);
        let entries = staged
            .iter()
            .filter_map(|bytes| OutputChunk::decode_entries(bytes));
        (self.chunks.keys[index].select_range(&self.own_outputs))
            .merge_entries(&Vec::from_iter(entries.flatten()))
    }

    fn complete_chunk(&self, chunk: &OutputChunk, bytes: Option<Vec<u8>>) -> ChunkStatus {
        match chunk.hash_outputs(self.create_empty_hashes(), self.height) {
            Some(hashes) => ChunkStatus::Complete(bytes.map(Bytes::from), hashes.into()),
            None => ChunkStatus::Invalid,
        }
    }
}
