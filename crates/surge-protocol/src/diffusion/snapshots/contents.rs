//! The parts of a snapshot, and the conversions between them and a block's state.

use std::sync::Arc;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use surge_consensus::{AppliedBlock, Bitmap, ChainConfig, ChainSummary};
use surge_crypto::{Hash32, codec};
use surge_ledger::{AddressDictionary, OutputChunk, OutputReference};

use super::{PartKey, SnapshotDescriptor, SnapshotMessage};

pub(super) const PAGE_BYTES: usize = 24_000;
/// Bounds the index to 48 MB.
pub(super) const MAX_PAGE_COUNT: usize = 2_000;
/// Bounds the UTxO set to 4 GB.
const MAX_CHUNK_COUNT: usize = 100_000;

/// All of a state but its outputs.
#[derive(Debug, Encode, Decode)]
pub struct SnapshotIndex {
    #[n(0)]
    summary: ChainSummary,
    /// The least reference and the hash of each chunk, in ascending order.
    #[n(1)]
    chunks: Vec<(OutputReference, Hash32)>,
    /// The bytes of the [`AddressDictionary`].
    #[cbor(n(2), with = "minicbor::bytes")]
    dictionary: Vec<u8>,
}

impl SnapshotIndex {
    pub(super) fn create_dictionary(&self) -> Arc<AddressDictionary> {
        AddressDictionary::from_bytes(&self.dictionary).into()
    }

    pub(super) fn chunk_count(&self) -> usize {
        self.chunks.len()
    }

    /// Returns the part of `outputs` in the range of the chunk at `index`, and that chunk's hash.
    pub(super) fn select_range(
        &self,
        index: usize,
        outputs: &OutputChunk,
    ) -> (OutputChunk, Hash32) {
        let (start, hash) = self.chunks[index];
        let end = self.chunks.get(index + 1).map(|(end, _)| *end);
        (outputs.select_range(start, end), hash)
    }
}

#[derive(Clone, Debug)]
pub enum Part {
    Page(Bytes),
    Chunk(OutputChunk),
}

/// The parts of a snapshot that a node holds. Each matches the descriptor.
#[derive(Clone, Debug)]
pub struct Snapshot {
    pub(super) id: Hash32,
    pub(super) descriptor: SnapshotDescriptor,
    /// Has no element for the chunks until the index is decoded.
    pub(super) parts: Vec<Option<Part>>,
    /// Empty until the index is decoded.
    pub(super) dictionary: Arc<AddressDictionary>,
}

impl Snapshot {
    pub(super) fn from_descriptor(descriptor: SnapshotDescriptor) -> Self {
        Self {
            id: descriptor.compute_id(),
            dictionary: AddressDictionary::from_bytes(&[]).into(),
            parts: vec![None; descriptor.page_hashes.len()],
            descriptor,
        }
    }

    /// Creates all parts. Every node gets the same ones for `block`.
    pub(super) fn from_block(block: &AppliedBlock) -> Self {
        let outputs = block.ledger.to_output_chunk();
        let (chunks, dictionary) = (outputs.split_by_size(), outputs.create_dictionary());
        let entries = chunks
            .iter()
            .map(|chunk| (chunk.start(), chunk.compute_hash()));
        let index = Bytes::from(codec::encode(&SnapshotIndex {
            summary: block.get_summary(),
            chunks: entries.collect(),
            dictionary: dictionary.bytes().to_vec(),
        }));
        let pages = index.chunks(PAGE_BYTES);
        let descriptor = SnapshotDescriptor {
            block: block.into(),
            page_hashes: pages.clone().map(Hash32::digest).collect(),
        };
        let pages = pages.map(|page| Part::Page(index.slice_ref(page)));
        let parts = pages.chain(chunks.into_iter().map(Part::Chunk));
        Self {
            parts: parts.map(Some).collect(),
            dictionary: dictionary.into(),
            ..Self::from_descriptor(descriptor)
        }
    }

    pub(super) fn get_key(&self, index: usize) -> PartKey {
        PartKey {
            snapshot_id: self.id,
            index: index as u32,
        }
    }

    pub(super) fn get_part(&self, key: PartKey) -> Option<&Part> {
        let part = self.parts.get(key.index as usize)?.as_ref();
        part.filter(|_| key.snapshot_id == self.id)
    }

    pub(super) fn create_offer(&self) -> SnapshotMessage {
        let indexes = (0..self.parts.len()).filter(|&index| self.parts[index].is_some());
        SnapshotMessage::Offer(
            self.descriptor.clone(),
            Bitmap::from_ones(self.parts.len(), indexes),
        )
    }

    /// Needs all pages.
    pub(super) fn decode_index(&self) -> Result<SnapshotIndex, String> {
        let mut bytes = Vec::new();
        for part in &self.parts {
            if let Some(Part::Page(page)) = part {
                bytes.extend_from_slice(page);
            }
        }
        let index: SnapshotIndex = codec::decode(&bytes).map_err(|error| error.to_string())?;
        let hash = index.summary.block.header().map(|header| header.hash());
        if hash != Some(self.descriptor.block.hash) {
            Err(format!(
                "the index describes block {hash:?}; expected {}",
                self.descriptor.block.hash
            ))
        } else if !(1..=MAX_CHUNK_COUNT).contains(&index.chunks.len()) {
            Err(format!(
                "the index has {} chunks; expected 1 to {MAX_CHUNK_COUNT}",
                index.chunks.len()
            ))
        } else if !index.chunks.is_sorted_by(|left, right| left.0 < right.0) {
            Err("the chunks of the index are not in ascending order".into())
        } else {
            Ok(index)
        }
    }

    /// Needs all chunks. Computes the state hash from the outputs.
    pub(super) fn restore_block(
        &self,
        config: &ChainConfig,
        index: &SnapshotIndex,
    ) -> Result<Arc<AppliedBlock>, String> {
        let chunks = self.parts.iter().filter_map(|part| match part {
            Some(Part::Chunk(chunk)) => Some(chunk),
            _ => None,
        });
        let outputs = chunks.flat_map(OutputChunk::iter_outputs);
        AppliedBlock::restore(config, index.summary.clone(), outputs)
            .map_err(|error| error.to_string())
    }
}
