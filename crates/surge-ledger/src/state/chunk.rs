//! Ranges of the UTxO set, and their transfer to a node that already holds some of their outputs.
//!
//! The receiver sends a fingerprint of each output that its own, older state has in the range. The
//! sender answers which of them are still unspent, and adds the others. It needs no history for that.

#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::fmt;

use foldhash::HashMap;
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use surge_crypto::{Hash32, codec};

use super::flat::FlatUtxo;
use super::output_map::sort_updates;
use super::{AddressDictionary, LedgerState};
use crate::{EncodedOutput, Output, OutputReference, TransactionId};

/// A chunk ends with the output that brings it to this size.
const TARGET_CHUNK_BYTES: usize = 40_000;
/// Bound on a [`PackedChunk`] after decompression. The last output can have 64 kB.
const MAX_PACKED_BYTES: usize = 128_000;
/// Most outputs of the receiver's range that have a fingerprint. Further ones are sent again.
const MAX_FINGERPRINT_COUNT: usize = 1_024;
const REFERENCE_BYTES: usize = size_of::<OutputReference>();

/// About one chunk in 50,000 has a collision, and then decodes to the wrong hash.
type Fingerprint = [u8; 4];

/// The outputs of one state in a range of references. Cloning is O(1).
#[derive(Clone, Default)]
pub struct OutputChunk {
    /// May also have outputs outside the range.
    outputs: FlatUtxo,
    start: OutputReference,
    /// Exclusive. `None` is unbounded.
    end: Option<OutputReference>,
}

/// The ids are concatenated, because they do not compress and would interrupt what does.
#[derive(Encode, Decode)]
struct PackedChunk {
    /// One element per fingerprint.
    #[n(0)]
    is_unspent: Vec<bool>,
    #[n(1)]
    ids: ByteVec,
    /// For each id, the index and the contents of the output.
    #[n(2)]
    outputs: Vec<(u16, Output)>,
}

impl LedgerState {
    /// Flattens the state, and returns its whole UTxO set.
    pub fn to_output_chunk(&self) -> OutputChunk {
        self.flatten();
        OutputChunk {
            outputs: self.utxo.get_view().into_flat(drop),
            ..OutputChunk::default()
        }
    }
}

impl OutputChunk {
    /// The least reference of the range.
    pub fn start(&self) -> OutputReference {
        self.start
    }

    /// Returns the outputs from `start` up to, and without, `end`.
    pub fn select_range(&self, start: OutputReference, end: Option<OutputReference>) -> Self {
        let outputs = self.outputs.clone();
        Self {
            outputs,
            start,
            end,
        }
    }

    /// Divides the range into consecutive chunks that each fit a message.
    #[expect(
        clippy::arithmetic_side_effects,
        reason = "`size` restarts at TARGET_CHUNK_BYTES"
    )]
    pub fn split_by_size(&self) -> Vec<Self> {
        let (mut chunks, mut start, mut size) = (Vec::new(), self.start, 0);
        for (reference, output) in self.iter_entries() {
            if size >= TARGET_CHUNK_BYTES {
                chunks.push(self.select_range(start, Some(reference)));
                (start, size) = (reference, 0);
            }
            size += REFERENCE_BYTES + output.len();
        }
        chunks.push(self.select_range(start, self.end));
        chunks
    }

    /// Creates the dictionary for the chunks that [`Self::split_by_size`] returns.
    pub fn create_dictionary(&self) -> AddressDictionary {
        AddressDictionary::from_outputs(self.iter_entries().map(|(_, output)| output))
    }

    /// Commits to the references and outputs in the range.
    pub fn compute_hash(&self) -> Hash32 {
        let entries = Vec::from_iter(self.iter_entries());
        let entries = codec::encode(&Vec::from_iter(entries.iter().map(borrow_entry)));
        Hash32::digest_parts("surge/output-chunk", &[&entries])
    }

    /// Iterates in ascending order of reference.
    pub fn iter_outputs(&self) -> impl Iterator<Item = (OutputReference, Output)> {
        self.iter_entries()
            .map(|(reference, output)| (reference, Output::from_stored_bytes(&output)))
    }

    /// Describes this chunk to the holder of a newer one.
    pub fn encode_fingerprints(&self) -> Vec<u8> {
        let entries = self.iter_entries().take(MAX_FINGERPRINT_COUNT);
        entries
            .flat_map(|(reference, _)| compute_fingerprint(&reference))
            .collect()
    }

    /// Encodes this chunk for the holder of the outputs that have `fingerprints`.
    #[expect(
        clippy::indexing_slicing,
        reason = "`is_unspent` has one element per fingerprint"
    )]
    pub fn encode_difference(
        &self,
        fingerprints: &[u8],
        dictionary: &AddressDictionary,
    ) -> Vec<u8> {
        let fingerprints = fingerprints
            .as_chunks()
            .0
            .iter()
            .take(MAX_FINGERPRINT_COUNT);
        let mut packed = PackedChunk {
            is_unspent: vec![false; fingerprints.len()],
            ids: Vec::new().into(),
            outputs: Vec::new(),
        };
        let indexes: HashMap<&Fingerprint, usize> = fingerprints.zip(0..).collect();
        for (reference, output) in self.iter_entries() {
            if let Some(&index) = indexes.get(&compute_fingerprint(&reference)) {
                packed.is_unspent[index] = true;
            } else {
                packed
                    .ids
                    .extend_from_slice(reference.transaction_id.as_ref());
                packed
                    .outputs
                    .push((reference.index, Output::from_stored_bytes(&output)));
            }
        }
        dictionary.compress(&codec::encode(&packed))
    }

    /// Applies the untrusted result of [`Self::encode_difference`] to the chunk whose fingerprints
    /// it answers. Returns the new chunk, if it has `expected_hash`, and the decompressed size.
    pub fn apply_difference(
        &self,
        bytes: &[u8],
        dictionary: &AddressDictionary,
        expected_hash: Hash32,
    ) -> Option<(Self, usize)> {
        let bytes = dictionary.decompress(bytes, MAX_PACKED_BYTES)?;
        let packed: PackedChunk = codec::decode(&bytes).ok()?;
        let own = Vec::from_iter(self.iter_entries().take(packed.is_unspent.len()));
        let kept = (own.iter().map(borrow_entry).zip(packed.is_unspent))
            .filter_map(|(entry, is_unspent)| is_unspent.then_some(entry));
        let ids = packed
            .ids
            .as_chunks()
            .0
            .iter()
            .map(|id| TransactionId(Hash32(*id)));
        let added = (ids.zip(&packed.outputs))
            .map(|(id, (index, output))| (id.get_output_reference(*index), output.into()));
        let entries = kept
            .chain(added)
            .filter(|(reference, _)| self.contains(reference));
        let mut updates = Vec::from_iter(entries.map(|(key, output)| (key, Some(output))));
        sort_updates(&mut updates);
        let mut chunk = Self::default().select_range(self.start, self.end);
        chunk.outputs.map.apply_updates(&updates);
        // A larger chunk could not be passed on, and its receiver would blame this node.
        let is_bounded = chunk.split_by_size().len() == 1;
        (is_bounded && chunk.compute_hash() == expected_hash).then_some((chunk, bytes.len()))
    }

    fn contains(&self, reference: &OutputReference) -> bool {
        self.start <= *reference && self.end.is_none_or(|end| *reference < end)
    }

    fn iter_entries(&self) -> impl Iterator<Item = (OutputReference, Cow<'_, [u8]>)> {
        let entries = self.outputs.iter_from(self.start);
        entries.take_while(|(reference, _)| self.contains(reference))
    }
}

impl fmt::Debug for OutputChunk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "OutputChunk({}..{:?})", self.start, self.end)
    }
}

fn borrow_entry<'a>(
    (reference, bytes): &'a (OutputReference, Cow<[u8]>),
) -> (OutputReference, EncodedOutput<'a>) {
    (*reference, EncodedOutput(bytes))
}

/// Uses the end of the id, because the ids of one chunk share their beginning.
fn compute_fingerprint(reference: &OutputReference) -> Fingerprint {
    let [.., a, b, c, d] = reference.transaction_id.0.0;
    (u32::from_be_bytes([a, b, c, d]) ^ u32::from(reference.index)).to_be_bytes()
}
