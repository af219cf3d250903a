//! The chunks of a snapshot that wait on disk until all have arrived.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use surge_crypto::Hash32;
use surge_ledger::{OutputChunk, OutputReference, OutputSet};

use super::{ReadError, ReadResult, Store};

/// Names the outputs of one state in a range of references.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct ChunkKey {
    #[n(0)]
    pub start: OutputReference,
    /// Exclusive. `None` is unbounded.
    #[n(1)]
    pub end: Option<OutputReference>,
    #[n(2)]
    pub hash: Hash32,
}

impl ChunkKey {
    /// Returns the part of `outputs` in this range.
    pub fn select_range(&self, outputs: &OutputChunk) -> OutputChunk {
        outputs.select_range(self.start, self.end)
    }

    /// Returns whether `bytes` encode this chunk.
    pub fn matches_bytes(&self, bytes: &[u8]) -> bool {
        OutputChunk::digest_bytes(bytes) == self.hash
    }

    /// Decodes the staged `bytes` of this chunk.
    pub fn decode_chunk(&self, bytes: &Bytes) -> Option<OutputChunk> {
        let entries = OutputChunk::decode_entries(bytes)?.into_iter();
        Some((self.select_range(&OutputChunk::default())).replace_entries(entries))
    }
}

/// Implements [`Store::open_staged_outputs`] for a store that keeps the UTxO set in memory.
pub fn load_staged_outputs(store: &dyn Store, keys: &[ChunkKey]) -> ReadResult<OutputSet> {
    let mut outputs = Vec::new();
    for key in keys {
        let bytes = store.get_staged_chunk(key)?.ok_or(ReadError)?;
        outputs.extend(key.decode_chunk(&bytes).ok_or(ReadError)?.iter_outputs());
    }
    Ok(OutputSet::from_positioned_outputs(outputs.into_iter()))
}
