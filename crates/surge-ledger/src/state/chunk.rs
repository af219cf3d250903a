//! Ranges of the UTxO set, and their transfer to a node that already holds some of their outputs.
//!
//! The receiver sends a fingerprint of each output that its own, older state has in the range. The
//! sender answers which of them are still unspent, and adds the others. It needs no history for that.

#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::fmt;

use foldhash::HashMap;
use minicbor::bytes::{ByteSlice, ByteVec};
use minicbor::{Decode, Encode};
use surge_crypto::{Hash32, codec};

use super::flat::FlatUtxo;
use super::output_map::sort_updates;
use super::position::split_value;
use super::{AddressDictionary, LedgerState, OutputHashes, Position, get_height, get_position};
use crate::{EncodedOutput, Output, OutputReference, TransactionId};

/// A chunk ends with the output that brings it to this size.
const TARGET_CHUNK_BYTES: usize = 44_000;
/// Bound on a [`PackedChunk`] after decompression. The last output can have 64 kB.
const MAX_PACKED_BYTES: usize = 128_000;
/// Most outputs of the receiver's range that have a fingerprint. Further ones are sent again.
const MAX_FINGERPRINT_COUNT: usize = 1_024;
/// 2^64 divided by the golden ratio.
const FIBONACCI_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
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
    /// For each id, the height of its block.
    #[n(3)]
    heights: Vec<u32>,
    /// For each id, its index in that block.
    #[n(4)]
    transaction_indexes: Vec<u32>,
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

    /// The least reference after the range, or `None` if it is unbounded.
    pub fn end(&self) -> Option<OutputReference> {
        self.end
    }

    /// Divides the range into consecutive chunks that each fit a message.
    pub fn iter_chunks(&self) -> impl Iterator<Item = Self> {
        let (mut entries, mut next_start) = (self.iter_entries().peekable(), Some(self.start));
        std::iter::from_fn(move || {
            let (start, mut size) = (next_start?, 0usize);
            while let Some((_, value)) = entries.next_if(|_| size < TARGET_CHUNK_BYTES) {
                size = size
                    .saturating_add(REFERENCE_BYTES)
                    .saturating_add(value.len());
            }
            next_start = entries.peek().map(|(reference, _)| *reference);
            Some(self.select_range(start, next_start.or(self.end)))
        })
    }

    /// Creates the dictionary for the chunks that [`Self::iter_chunks`] returns.
    pub fn create_dictionary(&self) -> AddressDictionary {
        AddressDictionary::from_values(self.iter_entries().map(|(_, value)| value))
    }

    /// Commits to the references, positions and outputs in the range.
    pub fn compute_hash(&self) -> Hash32 {
        Self::digest_bytes(&self.to_bytes())
    }

    /// Returns the hash of the chunk whose [`Self::to_bytes`] is `bytes`.
    pub fn digest_bytes(bytes: &[u8]) -> Hash32 {
        Hash32::digest_parts("surge/output-chunk/v2", &[bytes])
    }

    /// Encodes the entries, without the bounds of the range.
    pub fn to_bytes(&self) -> Vec<u8> {
        let entries = Vec::from_iter(self.iter_entries());
        let entries = entries
            .iter()
            .map(|(reference, value)| (reference, <&ByteSlice>::from(&**value)));
        codec::encode(&Vec::from_iter(entries))
    }

    /// Returns the reference, and the position followed by the CBOR, of each output in the result of
    /// [`Self::to_bytes`]. It validates no output, so it is for the node's own store.
    pub fn decode_entries(bytes: &[u8]) -> Option<Vec<(OutputReference, &[u8])>> {
        let entries: Vec<(OutputReference, &ByteSlice)> = minicbor::decode(bytes).ok()?;
        Some(Vec::from_iter(
            entries
                .into_iter()
                .map(|(reference, value)| (reference, &**value)),
        ))
    }

    /// Copies the first outputs of the range to memory, together with those of `entries` in the range.
    /// The latter come from [`Self::decode_entries`], and take precedence.
    pub fn merge_entries(&self, entries: &[(OutputReference, &[u8])]) -> Self {
        let own = Vec::from_iter(self.iter_entries().take(MAX_FINGERPRINT_COUNT));
        self.replace_entries(entries.iter().copied().chain(own.iter().map(borrow_entry)))
    }

    /// Returns the chunk with the same range, and those of `entries` that are in it.
    pub fn replace_entries<'a>(
        &self,
        entries: impl Iterator<Item = (OutputReference, &'a [u8])>,
    ) -> Self {
        let entries = entries.filter(|(reference, _)| self.contains(reference));
        let mut updates =
            Vec::from_iter(entries.map(|(key, value)| (key, Some(EncodedOutput(value)))));
        sort_updates(&mut updates);
        let mut chunk = Self::default().select_range(self.start, self.end);
        chunk.outputs.map.apply_updates(&updates);
        chunk
    }

    /// Iterates in ascending order of reference.
    pub fn iter_outputs(&self) -> impl Iterator<Item = (OutputReference, Position, Output)> {
        self.iter_entries().map(|(reference, value)| {
            let (position, bytes) = split_value(&value);
            (reference, position, Output::from_stored_bytes(bytes))
        })
    }

    /// Adds the outputs to `hashes`. Returns `None` if the chunk is too large, or if the state after the
    /// block at `height` cannot have one of its positions, which no hash rules out before protocol version 5.
    pub fn hash_outputs(&self, mut hashes: OutputHashes, height: u64) -> Option<OutputHashes> {
        // A larger chunk could not be passed on, and its receiver would blame this node.
        if self.iter_chunks().count() > 1 {
            return None;
        }
        for (reference, position, output) in self.iter_outputs() {
            if position != Position::default() && !(1..=height).contains(&get_height(position)) {
                return None;
            }
            hashes.insert(&reference, position, &output);
        }
        Some(hashes)
    }

    /// Describes this chunk to the holder of a newer one.
    pub fn encode_fingerprints(&self) -> Vec<u8> {
        let entries = self.iter_entries().take(MAX_FINGERPRINT_COUNT);
        entries
            .flat_map(|(reference, value)| compute_fingerprint(&reference, split_value(&value).0))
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
            heights: Vec::new(),
            transaction_indexes: Vec::new(),
        };
        let indexes: HashMap<&Fingerprint, usize> = fingerprints.zip(0..).collect();
        for (reference, value) in self.iter_entries() {
            let (position, output) = split_value(&value);
            if let Some(&index) = indexes.get(&compute_fingerprint(&reference, position)) {
                packed.is_unspent[index] = true;
            } else {
                packed
                    .ids
                    .extend_from_slice(reference.transaction_id.as_ref());
                packed
                    .outputs
                    .push((reference.index, Output::from_stored_bytes(output)));
                packed.heights.push(get_height(position) as u32);
                packed
                    .transaction_indexes
                    .push(u64::from_be_bytes(position) as u32);
            }
        }
        dictionary.compress(&codec::encode(&packed))
    }

    /// Applies the untrusted result of [`Self::encode_difference`] to the chunk whose fingerprints
    /// it answers. Returns the new chunk, if it has `expected_hash`.
    pub fn apply_difference(
        &self,
        bytes: &[u8],
        dictionary: &AddressDictionary,
        expected_hash: Hash32,
    ) -> Option<Self> {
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
        let positions = (packed.heights.iter().zip(&packed.transaction_indexes))
            .map(|(&height, &index)| get_position(height.into(), index));
        let added = Vec::from_iter(ids.zip(positions).zip(&packed.outputs).map(
            |((id, position), (index, output))| {
                (
                    id.get_output_reference(*index),
                    Cow::Owned([&position[..], output.bytes()].concat()),
                )
            },
        ));
        let chunk = self.replace_entries(kept.chain(added.iter().map(borrow_entry)));
        (chunk.compute_hash() == expected_hash).then_some(chunk)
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
) -> (OutputReference, &'a [u8]) {
    (*reference, bytes)
}

/// Uses the end of the id, because the ids of one chunk share their beginning. Another fork
/// can give an output another position.
fn compute_fingerprint(reference: &OutputReference, position: Position) -> Fingerprint {
    let [.., a, b, c, d] = reference.transaction_id.0.0;
    let mixed_position =
        u64::from_be_bytes(position).wrapping_mul(FIBONACCI_MULTIPLIER) >> u32::BITS;
    (u32::from_be_bytes([a, b, c, d]) ^ u32::from(reference.index) ^ mixed_position as u32)
        .to_be_bytes()
}
