//! The change that a sequence of transactions makes to the UTxO set.

mod stored;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use surge_crypto::LatticeHash;

pub use self::stored::StoredDiff;
use super::filter::ReferenceFilter;
use super::indexed_set::{IndexedSet, release_capacity};
use crate::write_set::TransactionWrites;
use crate::{Coin, Credential, Output, OutputReference, TransactionId};

/// Transaction ids in ledger order.
pub type TransactionIdSet = IndexedSet<TransactionId>;

/// The effect of a batch of transactions, without their bytes.
///
/// Hundreds of thousands of transactions await confirmation in this form, so a created output has
/// no key of its own: it is located through the index of its transaction.
#[derive(Clone, Debug, Default)]
pub struct LedgerDiff {
    transaction_ids: TransactionIdSet,
    /// For each transaction, the end of its range in `outputs`.
    output_ends: Vec<u32>,
    /// The outputs of all transactions; `None` if a later transaction of the diff spent it.
    outputs: Vec<Option<Output>>,
    /// The inputs of all transactions.
    inputs: IndexedSet<OutputReference>,
    /// Parallel to `inputs`: the index of the transaction that spends it.
    spender_indexes: Vec<u32>,
    /// Parallel to `inputs`; `None` if the diff itself created the output.
    spent_outputs: Vec<Option<Output>>,
    /// Reference inputs that the diff did not create.
    reads: IndexedSet<OutputReference>,
    pub(super) fees: Coin,
    pub(super) has_stake_actions: bool,
    pub(super) totals: OutputTotals,
    /// Every reference on which the diff has an effect. Filled by [`Self::seal`].
    pub(super) filter: ReferenceFilter,
    /// For an endorser-lane diff, the hash of the UTxO set on which it was validated.
    pub(super) base_hash: Option<Arc<LatticeHash>>,
}

impl LedgerDiff {
    /// The ids of the transactions, in order of application.
    pub fn transaction_ids(&self) -> &TransactionIdSet {
        &self.transaction_ids
    }

    /// The sum of the transactions' fees.
    pub fn fees(&self) -> Coin {
        self.fees
    }

    /// The outputs that the diff adds to the UTxO set, in order of creation.
    pub fn created(&self) -> impl Iterator<Item = (OutputReference, &Output)> {
        self.transaction_ids
            .iter()
            .enumerate()
            .flat_map(|(index, id)| {
                id.enumerate_outputs(&self.outputs[self.get_output_range(index)])
            })
            .filter_map(|(reference, output)| Some((reference, output.as_ref()?)))
    }

    /// The outputs that the diff removes from the UTxO set, in order of spending.
    pub fn spent(&self) -> impl Iterator<Item = (OutputReference, &Output)> {
        self.inputs
            .iter()
            .zip(&self.spent_outputs)
            .filter_map(|(reference, output)| Some((*reference, output.as_ref()?)))
    }

    /// Returns the transaction that spends `reference`, even if the diff also created that output.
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
        self.spent()
            .map(|(reference, _)| reference)
            .chain(self.reads.iter().copied())
    }

    /// Returns the value of `reference` after the diff, or `None` if the diff does not affect it.
    pub(super) fn get_effect(&self, reference: &OutputReference) -> Option<Option<&Output>> {
        match self.find_output_index(reference) {
            Some(index) => Some(self.outputs[index].as_ref()),
            None => self.inputs.contains(reference).then_some(None),
        }
    }

    /// Appends a valid `transaction`, whose inputs resolve to `spent`.
    pub(super) fn push(&mut self, transaction: TransactionWrites, spent: Vec<Output>) {
        for reference in transaction.reference_inputs {
            if self.find_output_index(reference).is_none() && !self.reads.contains(reference) {
                self.reads.push(*reference);
            }
        }
        for (reference, output) in transaction.inputs.iter().zip(spent) {
            let own_output = self
                .find_output_index(reference)
                .and_then(|index| self.outputs[index].take());
            self.inputs.push(*reference);
            self.spender_indexes.push(self.transaction_ids.len() as u32);
            self.spent_outputs
                .push(own_output.is_none().then_some(output));
        }
        self.transaction_ids.push(transaction.id);
        self.outputs
            .extend(transaction.outputs.iter().cloned().map(Some));
        self.output_ends.push(self.outputs.len() as u32);
        self.fees += transaction.fee;
    }

    /// Computes the totals of the net change and releases spare capacity.
    pub(super) fn seal(&mut self) {
        let mut totals = OutputTotals::default();
        self.spent()
            .for_each(|(reference, output)| totals.remove(&reference, output));
        self.created()
            .for_each(|(reference, output)| totals.insert(&reference, output));
        self.totals = totals;
        self.build_filter();
        self.transaction_ids.shrink_to_fit();
        release_capacity(&mut self.output_ends);
        release_capacity(&mut self.outputs);
        self.inputs.shrink_to_fit();
        release_capacity(&mut self.spender_indexes);
        release_capacity(&mut self.spent_outputs);
    }

    fn build_filter(&mut self) {
        let references = self
            .created()
            .map(|(reference, _)| reference)
            .chain(self.inputs.iter().copied());
        self.filter = ReferenceFilter::new(self.outputs.len() + self.inputs.len(), references);
    }

    fn get_output_range(&self, transaction_index: usize) -> Range<usize> {
        let start = transaction_index
            .checked_sub(1)
            .map_or(0, |previous| self.output_ends[previous]);
        start as usize..self.output_ends[transaction_index] as usize
    }

    fn find_output_index(&self, reference: &OutputReference) -> Option<usize> {
        let transaction_index = self
            .transaction_ids
            .get_index_of(&reference.transaction_id)?;
        self.get_output_range(transaction_index)
            .nth(reference.index.into())
    }
}

/// The hash and the stake of a set of outputs, or of a change to one.
#[derive(Clone, Debug, Default)]
pub(super) struct OutputTotals {
    pub hash: LatticeHash,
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

    /// The supply fits in `i64`, so only corrupt stored outputs wrap, and those fail the hash check.
    fn add_stake(&mut self, output: &Output, delta: i64) {
        if let Some(credential) = output.stake_credential() {
            let stake = self.stake.entry(credential).or_default();
            *stake = stake.wrapping_add(delta);
        }
    }
}

fn encode_entry(reference: &OutputReference, output: &Output) -> Vec<u8> {
    [
        reference.transaction_id.0.as_ref(),
        &reference.index.to_be_bytes(),
        output.bytes(),
    ]
    .concat()
}
