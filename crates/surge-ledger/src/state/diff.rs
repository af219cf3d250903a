//! The change that a sequence of transactions makes to the UTxO set.

use std::collections::BTreeMap;
use std::iter;
use std::ops::Range;
use std::sync::OnceLock;

use minicbor::{Decode, Encode};
use surge_crypto::LatticeHash;

use super::compressed_outputs::{CompressedOutputs, CreatedOutput};
use super::filter::{BloomFilter, FilterKey};
use super::indexed_set::{IndexedSet, release_capacity};
use super::output_key::{KeyIndex, OutputKey};
use super::output_list::get_range;
use super::position::{Position, advance_position};
use crate::write_set::TransactionWrites;
use crate::{Coin, Credential, Output, OutputReference, TransactionId, Work, parallel};

/// Hashing this many takes about 2 ms, which pays for waking a thread.
const MIN_TRANSACTIONS_PER_THREAD: usize = 1_024;

/// Transaction ids in ledger order.
pub type TransactionIdSet = IndexedSet<TransactionId>;

/// The new value of a reference; `None` removes it.
pub(super) type LayerUpdate<'a> = (OutputReference, Option<(Position, CreatedOutput<'a>)>);

/// The effect of a batch of transactions, without their bytes.
///
/// Hundreds of thousands of transactions await confirmation in this form, so a created output has
/// no key of its own: it is located through the index of its transaction.
///
/// Decoding validates nothing, so it is for the node's own store and never for data from a peer.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct LedgerDiff {
    #[n(0)]
    transaction_ids: TransactionIdSet,
    /// For each transaction, the end of its range in `outputs`.
    #[n(1)]
    output_ends: Vec<u32>,
    /// The outputs of all transactions, including those that `inputs` spends.
    #[n(2)]
    outputs: CompressedOutputs,
    /// The inputs of all transactions.
    #[n(3)]
    inputs: IndexedSet<OutputReference>,
    /// Parallel to `inputs`: the index of the transaction that spends it.
    #[n(4)]
    spender_indexes: Vec<u32>,
    /// Parallel to `inputs`, until [`Self::seal`] has hashed and dropped them.
    #[cbor(skip)]
    spent_outputs: Vec<Output>,
    /// Parallel to `inputs`, or empty: the positions that validation has read from confirmed blocks.
    #[cbor(skip)]
    final_positions: Vec<Option<Position>>,
    /// Reference inputs that the diff did not create.
    #[n(5)]
    reads: IndexedSet<OutputReference>,
    #[n(6)]
    pub(super) fees: Coin,
    #[n(7)]
    pub(super) has_stake_actions: bool,
    #[n(8)]
    pub(super) totals: OutputTotals,
    #[cbor(skip)]
    filter: OnceLock<BloomFilter>,
    #[cbor(skip)]
    key_index: OnceLock<KeyIndex>,
    /// For an endorser-lane diff, the hash of the UTxO set on which it was validated.
    #[n(9)]
    pub(super) base_hash: Option<LatticeHash>,
    /// For each transaction that forfeits its collateral, the output index of its collateral return.
    #[n(10)]
    collateral_return_indexes: Option<BTreeMap<TransactionId, u16>>,
    #[cbor(skip)]
    pub(super) work: Option<Work>,
    #[cbor(skip)]
    pub(super) consumed_work: Work,
}

impl LedgerDiff {
    /// The ids of the transactions, in order of application.
    pub fn transaction_ids(&self) -> &TransactionIdSet {
        &self.transaction_ids
    }

    /// The indexes in [`Self::transaction_ids`] of the transactions that forfeit their collateral,
    /// in order of id.
    pub fn iter_failed_indexes(&self) -> impl Iterator<Item = usize> {
        let entries = self.collateral_return_indexes.iter().flatten();
        entries.filter_map(|(id, _)| self.transaction_ids.get_index_of(id))
    }

    /// Every input, even if the diff created its output.
    pub fn inputs(&self) -> &[OutputReference] {
        &self.inputs
    }

    /// The net change of the lovelace in outputs, by stake credential.
    pub fn stake_changes(&self) -> &BTreeMap<Credential, i64> {
        &self.totals.stake
    }

    /// Returns the size of the ids, inputs and outputs, without their hash tables.
    pub fn estimate_memory_bytes(&self) -> usize {
        let sizes = [
            size_of_val(&*self.transaction_ids),
            size_of_val(&*self.inputs),
            self.outputs.byte_count(),
        ];
        sizes.iter().sum()
    }

    /// The sum of the transactions' fees.
    pub fn fees(&self) -> Coin {
        self.fees
    }

    /// The total work of the transactions, unless the diff was decoded or made from a write set.
    pub fn work(&self) -> Option<Work> {
        self.work
    }

    /// The part of [`crate::LedgerBatch::consumed_work`] that applied these transactions, or 0.
    pub fn consumed_work(&self) -> Work {
        self.consumed_work
    }

    /// The outputs that the diff adds to the UTxO set, in order of creation.
    pub fn created(&self) -> impl Iterator<Item = (OutputReference, CreatedOutput<'_>)> {
        self.iter_outputs()
            .map(|(_, reference, output)| (reference, output))
            .filter(|(reference, _)| !self.inputs.contains(reference))
    }

    /// The outputs that the diff removes from the UTxO set, in order of spending.
    pub fn spent(&self) -> impl Iterator<Item = OutputReference> {
        let inputs = self.inputs.iter().copied();
        inputs.filter(|reference| self.find_output_index(reference).is_none())
    }

    /// Returns the transaction that spends `reference`, even if the diff also created that output.
    #[expect(
        clippy::indexing_slicing,
        reason = "`push` extends these lists together"
    )]
    pub fn get_spender(&self, reference: &OutputReference) -> Option<TransactionId> {
        let index = self.spender_indexes[self.inputs.get_index_of(reference)?];
        Some(self.transaction_ids[index as usize])
    }

    /// Every input, with the index in [`Self::transaction_ids`] of the transaction that spends it.
    pub fn iter_spenders(&self) -> impl Iterator<Item = (&OutputReference, usize)> {
        self.inputs
            .iter()
            .zip(&self.spender_indexes)
            .map(|(reference, &index)| (reference, index as usize))
    }

    /// Returns whether `other` spends an output that this diff spends or reads. The cost is
    /// proportional to the size of `other`.
    pub fn is_invalidated_by(&self, other: &Self) -> bool {
        other
            .inputs
            .iter()
            .any(|reference| self.depends_on(reference))
    }

    /// Returns whether the diff spends or reads `reference`.
    pub fn depends_on(&self, reference: &OutputReference) -> bool {
        self.inputs.contains(reference) || self.reads.contains(reference)
    }

    /// The outputs that must exist for the diff to apply.
    pub(super) fn iter_dependencies(&self) -> impl Iterator<Item = OutputReference> {
        self.spent().chain(self.reads.iter().copied())
    }

    /// Returns the value of `reference` after the diff, or `None` if the diff does not affect it.
    pub(super) fn get_effect(
        &self,
        reference: &OutputReference,
    ) -> Option<Option<CreatedOutput<'_>>> {
        if self.inputs.contains(reference) {
            return Some(None);
        }
        Some(Some(self.outputs.get(self.find_output_index(reference)?)))
    }

    /// Returns the index of the transaction that creates `reference`.
    pub(super) fn find_creator_index(&self, reference: &OutputReference) -> Option<usize> {
        self.find_output_index(reference)?;
        self.transaction_ids.get_index_of(&reference.transaction_id)
    }

    /// Iterates over the diff's effects, if its first transaction has `first_position`. Of two on one
    /// reference, the first prevails.
    pub(super) fn iter_updates(
        &self,
        first_position: Position,
    ) -> impl Iterator<Item = LayerUpdate<'_>> {
        let removals = self.inputs.iter().map(|reference| (*reference, None));
        removals.chain(self.iter_outputs().map(move |(index, reference, output)| {
            (
                reference,
                Some((advance_position(first_position, index), output)),
            )
        }))
    }

    pub(super) fn count_updates(&self) -> usize {
        self.outputs.len().saturating_add(self.inputs.len())
    }

    /// Returns a filter of every reference on which this sealed diff has an effect.
    pub(super) fn get_filter(&self) -> &BloomFilter {
        self.filter.get_or_init(|| {
            // A lookup probes over a hundred layers, so each has half the usual density.
            let mut filter = BloomFilter::new(self.count_updates().saturating_mul(2));
            filter.extend(
                self.iter_updates(Position::default())
                    .map(|(reference, _)| FilterKey::new(&reference)),
            );
            filter
        })
    }

    /// The diff must be sealed.
    pub(super) fn get_key_index(&self) -> &KeyIndex {
        self.key_index
            .get_or_init(|| KeyIndex::new(self.iter_outputs().map(|(.., output)| output)))
    }

    /// Returns those of [`Self::created`] that have `key`.
    #[expect(
        clippy::arithmetic_side_effects,
        clippy::indexing_slicing,
        reason = "the key index holds only indexes of `outputs`"
    )]
    pub fn find_created(&self, key: &OutputKey) -> Vec<OutputReference> {
        let candidates = self.get_key_index().iter_candidates(key.hash_prefix());
        let resolve_candidate = |index| {
            let transaction_index = self
                .output_ends
                .partition_point(|&end| end as usize <= index);
            let id = self.transaction_ids[transaction_index];
            let offset = index - get_range(&self.output_ends, transaction_index).start;
            let reference =
                id.get_output_reference(self.get_first_output_index(&id) + offset as u16);
            let is_match = !self.inputs.contains(&reference)
                && key.matches_output(&self.outputs.get(index).to_output());
            is_match.then_some(reference)
        };
        candidates.filter_map(resolve_candidate).collect()
    }

    /// Appends a valid `transaction`, whose inputs resolve to `spent`.
    #[expect(
        clippy::arithmetic_side_effects,
        reason = "the genesis supply bounds the fees"
    )]
    pub(super) fn push(&mut self, transaction: TransactionWrites, spent: Vec<Output>) {
        for reference in transaction.reference_inputs {
            if self.find_output_index(reference).is_none() && !self.reads.contains(reference) {
                self.reads.push(*reference);
            }
        }
        for reference in transaction.inputs {
            self.inputs.push(*reference);
            self.spender_indexes.push(self.transaction_ids.len() as u32);
        }
        self.fees += transaction.compute_collected_fee(&spent);
        if let Some(index) = transaction.collateral_return_index {
            let indexes = self.collateral_return_indexes.get_or_insert_default();
            indexes.insert(transaction.id, index);
        }
        self.spent_outputs.extend(spent);
        self.transaction_ids.push(transaction.id);
        for output in transaction.outputs {
            self.outputs.push(output);
        }
        self.output_ends.push(self.outputs.len() as u32);
    }

    /// Records `get_position` of each input that was pushed since the last call.
    pub(super) fn record_final_positions(
        &mut self,
        get_position: impl Fn(&OutputReference) -> Option<Position>,
    ) {
        let inputs = self.inputs.iter().skip(self.final_positions.len());
        self.final_positions.extend(inputs.map(get_position));
    }

    /// Iterates over [`Self::inputs`], each with its position if that is recorded.
    pub(super) fn iter_positioned_inputs(
        &self,
    ) -> impl Iterator<Item = (&OutputReference, Option<Position>)> {
        let positions = self.final_positions.iter().copied();
        self.inputs.iter().zip(positions.chain(iter::repeat(None)))
    }

    /// Computes the totals of the net change and releases spare capacity.
    pub(super) fn seal(&mut self) {
        let transaction_count = self.transaction_ids.len();
        let parts = parallel::map_ranges(transaction_count, MIN_TRANSACTIONS_PER_THREAD, |range| {
            self.compute_totals(range)
        });
        self.totals = (parts.into_iter().reduce(OutputTotals::merge)).unwrap_or_default();
        self.spent_outputs = Vec::new();
        // Otherwise the first lookup would build it, which may be on the state machine's thread.
        self.get_filter();
        self.transaction_ids.shrink_to_fit();
        self.inputs.shrink_to_fit();
        self.outputs.compress();
        release_capacity(&mut self.output_ends);
        release_capacity(&mut self.spender_indexes);
        release_capacity(&mut self.final_positions);
    }

    /// Returns what the transactions at `indexes` contribute to the net change.
    fn compute_totals(&self, indexes: Range<usize>) -> OutputTotals {
        let mut totals = OutputTotals::default();
        let [start, end] = [indexes.start, indexes.end]
            .map(|bound| (self.spender_indexes).partition_point(|&index| (index as usize) < bound));
        let spent = self.inputs.iter().zip(&self.spent_outputs);
        for (reference, output) in spent.take(end).skip(start) {
            if self.find_output_index(reference).is_none() {
                totals.remove(reference, output);
            }
        }
        for (_, reference, output) in self.iter_outputs_at(indexes) {
            if !self.inputs.contains(&reference) {
                totals.insert(&reference, &output.to_output());
            }
        }
        totals
    }

    /// Every output, even if the diff spends it, after the index of its transaction.
    pub fn iter_outputs(
        &self,
    ) -> impl Iterator<Item = (usize, OutputReference, CreatedOutput<'_>)> {
        self.iter_outputs_at(0..self.transaction_ids.len())
    }

    fn iter_outputs_at(
        &self,
        transaction_indexes: Range<usize>,
    ) -> impl Iterator<Item = (usize, OutputReference, CreatedOutput<'_>)> {
        let ids = self.transaction_ids.iter().skip(transaction_indexes.start);
        transaction_indexes.zip(ids).flat_map(|(index, id)| {
            let indexes = get_range(&self.output_ends, index);
            id.enumerate_outputs_from(
                self.get_first_output_index(id),
                indexes.map(|index| self.outputs.get(index)),
            )
            .map(move |(reference, output)| (index, reference, output))
        })
    }

    fn find_output_index(&self, reference: &OutputReference) -> Option<usize> {
        let transaction_index = self
            .transaction_ids
            .get_index_of(&reference.transaction_id)?;
        let first_index = self.get_first_output_index(&reference.transaction_id);
        let offset = reference.index.checked_sub(first_index)?;
        get_range(&self.output_ends, transaction_index).nth(offset.into())
    }

    fn get_first_output_index(&self, id: &TransactionId) -> u16 {
        let indexes = self.collateral_return_indexes.as_ref();
        indexes
            .and_then(|indexes| indexes.get(id).copied())
            .unwrap_or(0)
    }
}

/// The hash and the stake of a set of outputs, or of a change to one.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub(super) struct OutputTotals {
    #[n(0)]
    pub hash: LatticeHash,
    #[n(1)]
    pub stake: BTreeMap<Credential, i64>,
}

impl OutputTotals {
    pub fn insert(&mut self, reference: &OutputReference, output: &Output) {
        self.hash.insert(&encode_entry(reference, output));
        self.add_stake(output, output.coin().cast_signed());
    }

    fn remove(&mut self, reference: &OutputReference, output: &Output) {
        self.hash.remove(&encode_entry(reference, output));
        self.add_stake(output, output.coin().cast_signed().wrapping_neg());
    }

    fn merge(mut self, other: Self) -> Self {
        self.hash.add(&other.hash);
        for (credential, delta) in other.stake {
            self.add_delta(credential, delta);
        }
        self
    }

    fn add_stake(&mut self, output: &Output, delta: i64) {
        if let Some(credential) = output.stake_credential() {
            self.add_delta(credential, delta);
        }
    }

    /// The supply fits in `i64`, so only corrupt stored outputs wrap, and those fail the hash check.
    fn add_delta(&mut self, credential: Credential, delta: i64) {
        let stake = self.stake.entry(credential).or_default();
        *stake = stake.wrapping_add(delta);
    }
}

pub(super) fn encode_entry(reference: &OutputReference, output: &Output) -> Vec<u8> {
    [
        reference.transaction_id.0.as_ref(),
        &reference.index.to_be_bytes(),
        output.bytes(),
    ]
    .concat()
}
