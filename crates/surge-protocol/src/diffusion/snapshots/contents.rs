//! The parts of a snapshot, and their creation from a block's state.

use std::sync::Arc;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use surge_consensus::{AppliedBlock, Bitmap, ChainSummary};
use surge_core::ChunkKey;
use surge_crypto::{Hash32, codec};
use surge_ledger::{AddressDictionary, OutputChunk, OutputReference};

use super::{PartKey, SnapshotDescriptor, SnapshotMessage};

pub(super) const PAGE_BYTES: usize = 24_000;
/// Bounds the index to 48 MB.
pub(super) const MAX_PAGE_COUNT: usize = 2_000;
/// Bounds the UTxO set to 4.4 GB.
const MAX_CHUNK_COUNT: usize = 100_000;
/// Chunks that one job hashes, in about a quarter of a second.
const CHUNKS_PER_STEP: usize = 512;

/// All of a state but its outputs.
#[derive(Debug, Encode, Decode)]
struct SnapshotIndex {
    #[n(0)]
    summary: ChainSummary,
    /// The least reference and the hash of each chunk, in ascending order.
    #[n(1)]
    chunks: Vec<(OutputReference, Hash32)>,
    /// The bytes of the [`AddressDictionary`].
    #[cbor(n(2), with = "minicbor::bytes")]
    dictionary: Vec<u8>,
}

/// What the transfer of the outputs needs from the index.
#[derive(Debug)]
pub struct ChunkList {
    pub(super) keys: Vec<ChunkKey>,
    pub(super) dictionary: AddressDictionary,
}

impl From<&SnapshotIndex> for ChunkList {
    fn from(index: &SnapshotIndex) -> Self {
        let ends = (index.chunks.iter().skip(1)).map(|(end, _)| Some(*end));
        let keys = (index.chunks.iter().zip(ends.chain([None])))
            .map(|(&(start, hash), end)| ChunkKey { start, end, hash });
        Self {
            keys: keys.collect(),
            dictionary: AddressDictionary::from_bytes(&index.dictionary),
        }
    }
}

/// Where a node has the chunks of a snapshot.
#[derive(Clone, Debug)]
pub(super) enum ChunkSource {
    /// It has all, and has computed the state hash.
    Ledger(OutputChunk),
    /// Its store has staged the chunks with these indexes.
    Staged(Bitmap),
}

/// A part that a node can serve.
pub(super) enum Part {
    Page(Bytes),
    /// The outputs are `None` if the chunk is staged.
    Chunk(Arc<ChunkList>, ChunkKey, Option<Box<OutputChunk>>),
}

/// The parts of a snapshot that a node holds. Each matches the descriptor.
#[derive(Clone, Debug)]
pub struct Snapshot {
    pub(super) id: Hash32,
    pub(super) descriptor: SnapshotDescriptor,
    pub(super) pages: Vec<Option<Bytes>>,
    /// `None` until the index is decoded.
    pub(super) chunks: Option<(Arc<ChunkList>, ChunkSource)>,
}

/// A snapshot whose chunks are being hashed. Every node gets the same parts for one block.
#[derive(Clone, Debug)]
pub struct Creation {
    pub(super) block: Arc<AppliedBlock>,
    outputs: OutputChunk,
    chunks: Vec<(OutputReference, Hash32)>,
    pub(super) next_start: OutputReference,
}

impl Creation {
    pub(super) fn new(block: Arc<AppliedBlock>) -> Self {
        Self {
            outputs: block.ledger.to_output_chunk(),
            block,
            chunks: Vec::new(),
            next_start: OutputReference::default(),
        }
    }

    pub(super) fn is_too_large(&self) -> bool {
        self.chunks.len() > MAX_CHUNK_COUNT
    }

    /// Hashes the next chunks, and returns the snapshot after the last.
    pub(super) fn advance(&mut self) -> Option<Snapshot> {
        let (remaining, mut next_start) = (self.outputs.select_range(self.next_start, None), None);
        for chunk in remaining.iter_chunks().take(CHUNKS_PER_STEP) {
            self.chunks.push((chunk.start(), chunk.compute_hash()));
            next_start = chunk.end();
        }
        self.next_start = next_start.unwrap_or_default();
        if next_start.is_some() || self.is_too_large() {
            return None;
        }
        let index = SnapshotIndex {
            summary: self.block.get_summary(),
            chunks: std::mem::take(&mut self.chunks),
            dictionary: self.outputs.create_dictionary().bytes().to_vec(),
        };
        let bytes = Bytes::from(codec::encode(&index));
        let pages = bytes.chunks(PAGE_BYTES);
        let descriptor = SnapshotDescriptor {
            block: (&*self.block).into(),
            page_hashes: pages.clone().map(Hash32::digest).collect(),
        };
        Some(Snapshot {
            pages: pages.map(|page| Some(bytes.slice_ref(page))).collect(),
            chunks: Some((
                Arc::new((&index).into()),
                ChunkSource::Ledger(self.outputs.clone()),
            )),
            ..Snapshot::from_descriptor(descriptor)
        })
    }
}

impl Snapshot {
    pub(super) fn from_descriptor(descriptor: SnapshotDescriptor) -> Self {
        Self {
            id: descriptor.compute_id(),
            pages: vec![None; descriptor.page_hashes.len()],
            chunks: None,
            descriptor,
        }
    }

    pub(super) fn get_key(&self, index: usize) -> PartKey {
        PartKey {
            snapshot_id: self.id,
            index: index as u32,
        }
    }

    pub(super) fn count_parts(&self) -> usize {
        self.pages.len() + self.chunks.as_ref().map_or(0, |(list, _)| list.keys.len())
    }

    pub(super) fn get_part(&self, key: PartKey) -> Option<Part> {
        let index = (key.snapshot_id == self.id).then_some(key.index as usize)?;
        let Some(chunk_index) = index.checked_sub(self.pages.len()) else {
            return self.pages[index].clone().map(Part::Page);
        };
        let (list, source) = self.chunks.as_ref()?;
        let chunk_key = *list.keys.get(chunk_index)?;
        let outputs = match source {
            ChunkSource::Ledger(outputs) => Some(chunk_key.select_range(outputs).into()),
            ChunkSource::Staged(indexes) if indexes.contains(chunk_index) => None,
            ChunkSource::Staged(_) => return None,
        };
        Some(Part::Chunk(list.clone(), chunk_key, outputs))
    }

    pub(super) fn create_offer(&self) -> SnapshotMessage {
        let pages = (0..self.pages.len()).filter(|&index| self.pages[index].is_some());
        let held_parts = match &self.chunks {
            Some((_, ChunkSource::Ledger(_))) => Bitmap::new(0),
            Some((_, ChunkSource::Staged(indexes))) => {
                let chunks = indexes.iter_ones().map(|index| self.pages.len() + index);
                Bitmap::from_ones(self.count_parts(), pages.chain(chunks))
            }
            None => Bitmap::from_ones(self.count_parts(), pages),
        };
        SnapshotMessage::Offer(self.descriptor.clone(), held_parts)
    }

    /// Needs all pages.
    pub(super) fn decode_index(&self) -> Result<(ChainSummary, ChunkList), String> {
        let bytes = Vec::from_iter(self.pages.iter().flatten().cloned()).concat();
        let index: SnapshotIndex = codec::decode(&bytes).map_err(|error| error.to_string())?;
        let block = index
            .summary
            .block
            .header()
            .map(surge_core::ChainPoint::from);
        if block != Some(self.descriptor.block) {
            Err(format!(
                "the index describes block {block:?}; expected {:?}",
                self.descriptor.block
            ))
        } else if !(1..=MAX_CHUNK_COUNT).contains(&index.chunks.len()) {
            Err(format!(
                "the index has {} chunks; expected 1 to {MAX_CHUNK_COUNT}",
                index.chunks.len()
            ))
        } else if !index.chunks.is_sorted_by(|left, right| left.0 < right.0) {
            Err("the chunks of the index are not in ascending order".into())
        } else {
            let list = ChunkList::from(&index);
            Ok((index.summary, list))
        }
    }
}
