//! Turns a change of the UTxO set into the entries of new runs.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use surge_consensus::Height;
use surge_ledger::{Credential, Output, OutputReference, Position, TransactionId, get_position};

use super::delta::Delta;
use super::keys::{INDEX_TAG, get_output_key, get_stake_key};
use super::table::Table;
use crate::error::Result;
use crate::reader::require;
use crate::runs::{RunBuilder, RunDirectory, RunList};

/// The memory for the updates that [`apply_updates`] combines.
const MAX_UPDATE_BYTES: usize = if cfg!(test) { 128 << 10 } else { 32 << 20 };
/// The memory that an update takes besides the CBOR of its output.
const UPDATE_OVERHEAD_BYTES: usize = 128;
const INSERTION: i64 = 1;
const REMOVAL: i64 = -1;

/// A change of `table`, under construction.
pub struct TableChange<'a> {
    table: &'a Table,
    builder: RunBuilder<'a>,
}

impl<'a> TableChange<'a> {
    pub fn new(table: &'a Table, directory: &'a RunDirectory) -> Self {
        let builder = RunBuilder::new(directory);
        Self { table, builder }
    }

    /// Makes the change durable, and returns the runs to append to those of the table.
    pub fn write_runs(self) -> Result<RunList> {
        self.builder.write_runs()
    }

    /// Adds the net effect of consecutive `deltas`. An output that they both create and spend
    /// causes no entry.
    pub fn apply_deltas(&mut self, deltas: &[Delta]) -> Result<()> {
        let diffs = deltas.iter().flat_map(|delta| &delta.diffs);
        let mut spent = HashSet::from_iter(diffs.clone().flat_map(|diff| diff.inputs()));
        for delta in deltas {
            let mut offset = 0;
            for diff in &delta.diffs {
                for (index, reference, output) in diff.iter_outputs() {
                    if !spent.remove(&reference) {
                        let position = get_position(delta.height, (offset + index) as u32);
                        self.add_output(INSERTION, &reference, &position, &output.decompress())?;
                    }
                }
                offset += diff.transaction_ids().len();
            }
        }
        for reference in spent {
            // Only the index needs the content of a spent output.
            if self.table.has_index {
                let (position, output) = require(
                    self.table.find_output(reference)?,
                    format_args!("spent output {reference}"),
                )?;
                self.add_index_entries(REMOVAL, reference, &position, &output)?;
            }
            self.builder
                .add_entry(&[&get_output_key(reference)], REMOVAL, &[])?;
        }
        let mut stakes = HashMap::<&Credential, i64>::default();
        for (credential, change) in diffs.flat_map(|diff| diff.stake_changes()) {
            let stake = stakes.entry(credential).or_default();
            *stake = stake.wrapping_add(*change);
        }
        (stakes.into_iter()).try_for_each(|(credential, stake)| self.add_stake(*credential, stake))
    }

    /// Inserts an output that is absent, with its stake.
    pub fn insert_output(
        &mut self,
        reference: &OutputReference,
        position: &Position,
        output: &Output,
    ) -> Result<()> {
        self.add_output_with_stake(INSERTION, reference, position, output)
    }

    /// Gives their true position to the unspent outputs of the block at `height`, which has `ids`.
    pub fn set_positions(&mut self, height: Height, ids: &[TransactionId]) -> Result<()> {
        let table = self.table;
        ids.iter().zip(0..).try_for_each(|(id, index)| {
            table.visit_outputs(id.as_ref(), |reference, position, bytes| {
                let true_position = get_position(height, index);
                if *position == true_position {
                    return Ok(());
                }
                self.add_output(REMOVAL, reference, position, bytes)?;
                self.add_output(INSERTION, reference, &true_position, bytes)
            })
        })
    }

    /// Adds the index entries of every output of a table that has no index.
    pub fn build_index(&mut self) -> Result<()> {
        let table = self.table;
        table.visit_outputs(&[], |reference, position, bytes| {
            let output = Output::from_stored_bytes(bytes);
            self.add_index_entries(INSERTION, reference, position, &output)
        })
    }

    fn add_output_with_stake(
        &mut self,
        weight: i64,
        reference: &OutputReference,
        position: &Position,
        output: &Output,
    ) -> Result<()> {
        if let Some(credential) = output.stake_credential() {
            self.add_stake(credential, weight * output.coin().cast_signed())?;
        }
        self.add_output(weight, reference, position, output.bytes())
    }

    fn add_output(
        &mut self,
        weight: i64,
        reference: &OutputReference,
        position: &Position,
        bytes: &[u8],
    ) -> Result<()> {
        if self.table.has_index {
            let output = Output::from_stored_bytes(bytes);
            self.add_index_entries(weight, reference, position, &output)?;
        }
        self.add_entry(&[&get_output_key(reference)], weight, &[position, bytes])
    }

    fn add_index_entries(
        &mut self,
        weight: i64,
        reference: &OutputReference,
        position: &Position,
        output: &Output,
    ) -> Result<()> {
        let (output_key, mut result) = (get_output_key(reference), Ok(()));
        output.visit_index_entries(|prefix, qualifier| {
            if result.is_ok() {
                let key = [&[INDEX_TAG], prefix, position, &output_key[1..]];
                result = self.add_entry(&key, weight, &[&[0], qualifier]);
            }
        });
        result
    }

    fn add_stake(&mut self, credential: Credential, lovelace: i64) -> Result<()> {
        self.add_entry(&[&get_stake_key(credential)], lovelace, &[])
    }

    fn add_entry(&mut self, key: &[&[u8]], weight: i64, value: &[&[u8]]) -> Result<()> {
        let value = if weight > 0 { value } else { &[] };
        self.builder.add_entry(key, weight, value)
    }
}

/// Inserts or removes each of `updates` in `table`. It ignores the insertion of a present output and
/// the removal of an absent one.
pub fn apply_updates(
    table: &mut Table,
    directory: &RunDirectory,
    updates: impl Iterator<Item = Result<(OutputReference, Option<Output>)>>,
    mut find_position: impl FnMut(&OutputReference) -> Result<Position>,
) -> Result<()> {
    let mut updates = updates.peekable();
    while updates.peek().is_some() {
        let (mut newest, mut byte_count) = (BTreeMap::new(), 0);
        while byte_count < MAX_UPDATE_BYTES
            && let Some((reference, output)) = updates.next().transpose()?
        {
            let output_bytes = output.as_ref().map_or(0, |output| output.bytes().len());
            byte_count += UPDATE_OVERHEAD_BYTES + output_bytes;
            newest.insert(reference, output);
        }
        let mut change = TableChange::new(table, directory);
        for (reference, output) in &newest {
            match (table.find_output(reference)?, output) {
                (None, Some(output)) => {
                    change.insert_output(reference, &find_position(reference)?, output)?
                }
                (Some((position, output)), None) => {
                    change.add_output_with_stake(REMOVAL, reference, &position, &output)?
                }
                _ => {}
            }
        }
        let runs = change.write_runs()?;
        table.runs.0.extend(runs.0);
    }
    Ok(())
}
