//! Expands an untrusted segment with the help of the UTxO set, and checks its hash.

#[cfg(test)]
mod tests;

use foldhash::HashMap;
use surge_crypto::{Hash32, codec};

use super::encoding::{ID_PREFIX_BYTES, PackedOutput, PackedSegment, WriteSetForm};
use super::{MAX_SEGMENT_TRANSACTION_BYTES, TransactionWrites, hash_writes};
use crate::{Coin, Credential, Output, OutputReference, TransactionId, parallel};

/// Bound on a segment after decompression.
const MAX_SEGMENT_BYTES: usize = 2 * MAX_SEGMENT_TRANSACTION_BYTES as usize;
/// Bound on the inputs plus the outputs of a segment. Each takes over 32 bytes of its transaction.
const MAX_SEGMENT_ITEM_COUNT: usize = MAX_SEGMENT_TRANSACTION_BYTES as usize / 32;
/// Most ids that are tried for one prefix. An input with another id needs the full form.
const MAX_CANDIDATE_COUNT: usize = 8;
/// The search for a prefix reads every run of the store, so this many take over a millisecond.
const MIN_PREFIXES_PER_THREAD: usize = 96;

type IdPrefix = [u8; ID_PREFIX_BYTES];

/// The transaction ids that each abbreviated input of some segments may stand for.
pub(crate) struct IdIndex(HashMap<IdPrefix, Vec<TransactionId>>);

impl IdIndex {
    /// Creates an index of the prefixes in `segments`, without ids.
    pub fn new(segments: &[PackedSegment]) -> Self {
        let compact = segments
            .iter()
            .filter(|segment| segment.form == WriteSetForm::Compact);
        let prefixes = compact.flat_map(|segment| segment.input_ids.as_chunks().0);
        Self(prefixes.map(|prefix| (*prefix, Vec::new())).collect())
    }

    /// Adds those of `ids` that an input may stand for.
    #[expect(clippy::indexing_slicing, reason = "an id is longer than its prefix")]
    pub fn insert_ids(&mut self, ids: impl Iterator<Item = TransactionId>) {
        for id in ids {
            if let Some(candidates) = self.0.get_mut(&id.as_ref()[..ID_PREFIX_BYTES])
                && candidates.len() < MAX_CANDIDATE_COUNT
            {
                candidates.push(id);
            }
        }
    }

    /// Looks up each prefix that has no id yet, which may read the disk. `iter_range` iterates over
    /// the ids between two inclusive bounds. An input whose id this skips needs the full form.
    pub fn insert_missing_ids<I: Iterator<Item = TransactionId>>(
        &mut self,
        iter_range: impl Fn([TransactionId; 2]) -> I + Sync,
    ) {
        let missing = self.0.iter().filter(|(_, ids)| ids.is_empty());
        let prefixes = Vec::from_iter(missing.map(|(prefix, _)| *prefix));
        let find_ids = |prefix: &IdPrefix| {
            let bounds = [0, u8::MAX].map(|padding| {
                let mut bytes = [padding; 32];
                bytes[..ID_PREFIX_BYTES].copy_from_slice(prefix);
                TransactionId(Hash32(bytes))
            });
            let ids = iter_range(bounds).take(MAX_CANDIDATE_COUNT);
            (*prefix, ids.collect())
        };
        self.0.extend(parallel::map_slices(
            &prefixes,
            MIN_PREFIXES_PER_THREAD,
            |prefixes| prefixes.iter().map(find_ids).collect(),
        ));
    }

    /// Iterates over the outputs that the whole or abbreviated `id` and `index` may describe.
    fn iter_references(&self, id: &[u8], index: u16) -> impl Iterator<Item = OutputReference> {
        let whole_id = id.try_into().ok().map(|id| TransactionId(Hash32(id)));
        let candidates = self.0.get(id).into_iter().flatten().copied();
        (whole_id.into_iter().chain(candidates)).map(move |id| id.get_output_reference(index))
    }

    /// Returns the least unspent output that the prefix `id` and `index` describe. A whole `id`
    /// resolves even if its output is missing.
    fn resolve_input(
        &self,
        id: &[u8],
        index: u16,
        get_output: impl Fn(&OutputReference) -> Option<Output>,
    ) -> Option<(OutputReference, Option<Output>)> {
        let is_whole = id.len() == size_of::<TransactionId>();
        self.iter_references(id, index)
            .map(|reference| (reference, get_output(&reference)))
            .filter(|(_, output)| is_whole || output.is_some())
            .min_by_key(|(reference, _)| *reference)
    }
}

/// The owned form of [`TransactionWrites`].
pub(crate) struct ExpandedTransaction {
    id: TransactionId,
    fee: Coin,
    inputs: Vec<OutputReference>,
    reference_inputs: Vec<OutputReference>,
    /// The outputs at `inputs`, then at `reference_inputs`, even if the segment spends them earlier.
    pub resolved: Vec<Option<Output>>,
    outputs: Vec<Output>,
    collateral_return_index: Option<u16>,
}

impl ExpandedTransaction {
    pub fn as_writes(&self) -> TransactionWrites<'_> {
        TransactionWrites {
            id: self.id,
            fee: self.fee,
            inputs: &self.inputs,
            reference_inputs: &self.reference_inputs,
            outputs: self.outputs.iter().map(Into::into).collect(),
            collateral_return_index: self.collateral_return_index,
        }
    }
}

/// Returns `None` unless `bytes` is a well-formed segment.
pub(crate) fn decode_segment(bytes: &[u8]) -> Option<PackedSegment> {
    let bytes = zstd::bulk::decompress(bytes, MAX_SEGMENT_BYTES).ok()?;
    codec::decode(&bytes)
        .ok()
        .filter(PackedSegment::has_valid_counts)
}

impl PackedSegment {
    /// Bounds what the segment costs before its hash can be checked.
    #[expect(
        clippy::arithmetic_side_effects,
        reason = "MAX_SEGMENT_BYTES bounds each count"
    )]
    fn has_valid_counts(&self) -> bool {
        let (mut input_count, mut output_count) = (0, 0);
        for transaction in &self.transactions {
            input_count +=
                transaction.input_indexes.len() + transaction.reference_input_indexes.len();
            output_count += transaction.outputs.len();
        }
        input_count + output_count <= MAX_SEGMENT_ITEM_COUNT
            && self.transactions.len() <= input_count
            && self.ids.len() == self.transactions.len() * size_of::<TransactionId>()
            && self.input_ids.len() == input_count * self.form.get_input_id_bytes()
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = TransactionId> {
        self.ids
            .as_chunks()
            .0
            .iter()
            .map(|id| TransactionId(Hash32(*id)))
    }

    /// Lists every output that [`Self::expand`] may look up.
    pub fn list_references(&self, id_index: &IdIndex) -> Vec<OutputReference> {
        let ids = self.input_ids.chunks_exact(self.form.get_input_id_bytes());
        let indexes = self.transactions.iter().flat_map(|transaction| {
            (transaction.input_indexes.iter()).chain(&transaction.reference_input_indexes)
        });
        (ids.zip(indexes))
            .flat_map(|(id, &index)| id_index.iter_references(id, index))
            .collect()
    }

    /// Returns the transactions if they have `expected_hash`. `get_output` reads the UTxO set
    /// before the segment.
    pub fn expand(
        &self,
        expected_hash: Hash32,
        id_index: &IdIndex,
        get_output: impl Fn(&OutputReference) -> Option<Output>,
    ) -> Option<Vec<ExpandedTransaction>> {
        let mut input_ids = self.input_ids.chunks_exact(self.form.get_input_id_bytes());
        let mut created: HashMap<OutputReference, Output> = HashMap::default();
        let mut transactions = Vec::new();
        for (id, packed) in self.iter_ids().zip(&self.transactions) {
            let get_output =
                |input: &OutputReference| created.get(input).cloned().or_else(|| get_output(input));
            let mut resolve_inputs = |indexes: &[u16]| -> Option<(Vec<_>, Vec<_>)> {
                let resolve_input =
                    |&index| id_index.resolve_input(input_ids.next()?, index, get_output);
                indexes.iter().map(resolve_input).collect()
            };
            let (inputs, mut resolved) = resolve_inputs(&packed.input_indexes)?;
            let (reference_inputs, referenced) = resolve_inputs(&packed.reference_input_indexes)?;
            let owner = resolved
                .first()
                .and_then(Option::as_ref)
                .map(Output::payment_credential);
            resolved.extend(referenced);
            let outputs = packed.outputs.iter().map(|output| output.expand(owner));
            let outputs: Vec<_> = outputs.collect::<Option<_>>()?;
            let first_index = packed.collateral_return_index.unwrap_or(0);
            created.extend(id.enumerate_outputs_from(first_index, outputs.iter().cloned()));
            transactions.push(ExpandedTransaction {
                id,
                fee: packed.fee,
                inputs,
                reference_inputs,
                resolved,
                outputs,
                collateral_return_index: packed.collateral_return_index,
            });
        }
        let hash = hash_writes(transactions.iter().map(ExpandedTransaction::as_writes));
        (hash == expected_hash).then_some(transactions)
    }
}

impl PackedOutput {
    fn expand(&self, owner: Option<Credential>) -> Option<Output> {
        match (&self.tail, owner) {
            (None, _) => Output::from_bytes(&self.head).ok(),
            (Some(tail), Some(Credential::Key(key_hash))) => {
                Output::from_bytes(&[&self.head[..], &key_hash.0, tail].concat()).ok()
            }
            _ => None,
        }
    }
}
