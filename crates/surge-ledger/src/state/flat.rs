//! A UTxO set without layers: a map in memory, on top of an optional table on disk.

use std::borrow::Cow;
use std::iter;
use std::sync::Arc;

use imbl::OrdMap;
use itertools::Itertools;
use surge_crypto::Hash32;

use super::OutputTable;
use super::diff::{LayerUpdate, OutputTotals};
use super::output_map::OutputMap;
use super::position::{Position, get_height, split_value};
use super::prefetch::prefetch_output;
use crate::{Coin, Credential, EncodedOutput, Output, OutputReference, TransactionId};

/// Stands in the map for an output that the table may have, and that is spent.
const TOMBSTONE: EncodedOutput = EncodedOutput(&[]);
/// Outputs that an owning iterator reads at once.
const ITERATION_STEP_COUNT: usize = 4_096;

/// The result of a lookup.
#[derive(Clone)]
pub(super) struct FoundOutput {
    pub output: Output,
    /// Present if a confirmed block created the output, so that it has this position on every branch.
    pub final_position: Option<Position>,
}

impl From<Output> for FoundOutput {
    fn from(output: Output) -> Self {
        Self {
            output,
            final_position: None,
        }
    }
}

/// Clones share structure.
#[derive(Clone, Default)]
pub(super) struct FlatUtxo {
    /// Takes precedence over `table`. A value is the position of an output, and then its CBOR.
    pub map: OutputMap,
    /// The lovelace that `map` adds, by stake credential and modulo 2^64. No entry is zero.
    stake: OrdMap<Credential, Coin>,
    pub table: Option<Arc<dyn OutputTable>>,
}

impl FlatUtxo {
    pub fn from_table(table: Arc<dyn OutputTable>) -> Self {
        Self {
            table: Some(table),
            ..Self::default()
        }
    }

    pub fn get_output(&self, reference: &OutputReference) -> Option<Output> {
        let found = self.resolve_entry(reference, self.map.get(reference))?;
        Some(found.output)
    }

    /// Returns [`Self::get_output`] for each of `references`, with overlapping cache misses.
    pub fn get_outputs<'a>(
        &self,
        references: impl Iterator<Item = &'a OutputReference> + Clone,
    ) -> impl Iterator<Item = Option<FoundOutput>> {
        let entries = self.map.get_many(references.clone());
        entries.iter().flatten().copied().for_each(prefetch_output);
        iter::zip(references, entries)
            .map(|(reference, entry)| self.resolve_entry(reference, entry))
    }

    /// `entry` is what the map has for `reference`.
    fn resolve_entry(
        &self,
        reference: &OutputReference,
        entry: Option<EncodedOutput>,
    ) -> Option<FoundOutput> {
        if let Some(value) = entry {
            return (value.0 != TOMBSTONE.0)
                .then(|| Output::from_stored_bytes(split_value(value.0).1).into());
        }
        let table = self.table.as_ref()?;
        let (position, output) = table.get_output(reference)?;
        let is_final = !(table.get_unpositioned_heights()).contains(&get_height(position));
        Some(FoundOutput {
            output,
            final_position: is_final.then_some(position),
        })
    }

    pub fn get_position(&self, reference: &OutputReference) -> Option<Position> {
        match self.map.get(reference) {
            Some(value) => value.0.first_chunk().copied(),
            None => Some(self.table.as_ref()?.get_output(reference)?.0),
        }
    }

    /// Iterates in ascending order over the positions and the CBOR of the outputs that are not below `start`.
    pub fn iter_from(
        &self,
        start: OutputReference,
    ) -> impl Iterator<Item = (OutputReference, Cow<'_, [u8]>)> {
        self.iter_range(start, TransactionId(Hash32([u8::MAX; 32])))
    }

    /// Like [`Self::iter_from`], but ends after the outputs of `last_id`.
    pub fn iter_range(
        &self,
        start: OutputReference,
        last_id: TransactionId,
    ) -> impl Iterator<Item = (OutputReference, Cow<'_, [u8]>)> {
        let stored = self
            .table
            .iter()
            .flat_map(move |table| table.iter_outputs(start, last_id));
        let stored = stored.map(|(reference, bytes)| (reference, Cow::Owned(bytes)));
        self.map
            .iter_from(start)
            .take_while(move |(reference, _)| reference.transaction_id <= last_id)
            .map(|(reference, output)| (reference, Cow::Borrowed(output.0)))
            .merge_join_by(stored, |left, right| left.0.cmp(&right.0))
            .map(|pair| pair.into_left())
            .filter(|(_, bytes)| *bytes != TOMBSTONE.0)
    }

    /// Iterates in ascending order of reference.
    pub fn into_outputs(self) -> impl Iterator<Item = (OutputReference, Position, Output)> {
        let mut cursor = Some(OutputReference::default());
        let read_step = move || {
            let mut entries = self.iter_from(cursor?);
            let step = entries.by_ref().take(ITERATION_STEP_COUNT);
            let step = Vec::from_iter(step.map(|(reference, value)| {
                let (position, bytes) = split_value(&value);
                (reference, position, Output::from_stored_bytes(bytes))
            }));
            cursor = entries.next().map(|(reference, _)| reference);
            Some(step)
        };
        iter::from_fn(read_step).flatten()
    }

    pub fn apply_updates(&mut self, updates: &[LayerUpdate]) {
        let removal = self.table.as_ref().map(|_| TOMBSTONE);
        let decompressed: Vec<_> = updates
            .iter()
            .map(|(reference, output)| {
                (
                    *reference,
                    output.map(|(position, output)| [&position[..], &output.decompress()].concat()),
                )
            })
            .collect();
        let updates = decompressed.iter().map(|(reference, bytes)| {
            (*reference, bytes.as_deref().map(EncodedOutput).or(removal))
        });
        self.map.apply_updates(&Vec::from_iter(updates));
    }

    pub fn add_stake(&mut self, totals: &OutputTotals) {
        for (credential, &delta) in &totals.stake {
            match self.get_added_stake(credential).wrapping_add_signed(delta) {
                0 => self.stake.remove(credential),
                stake => self.stake.insert(*credential, stake),
            };
        }
    }

    pub fn get_stake(&self, credential: &Credential) -> Coin {
        let stored = self
            .table
            .as_ref()
            .map_or(0, |table| table.get_stake(credential));
        stored.wrapping_add(self.get_added_stake(credential))
    }

    fn get_added_stake(&self, credential: &Credential) -> Coin {
        self.stake.get(credential).copied().unwrap_or(0)
    }
}
