//! A block's change of the UTxO set, which its confirmation stores, and which later becomes a run.

use fjall::OwnedWriteBatch;
use foldhash::HashMap;
use surge_consensus::{AppliedBlock, Height};
use surge_crypto::codec;
use surge_ledger::{Output, OutputReference, TransactionId};

use super::entry::{EntryBuffer, OUTPUT_TAG, Position, get_position};
use super::table::Table;
use crate::error::Result;
use crate::reader::{Reader, require};
use crate::schema::{Prefix, Tables};

/// Most entries in a part of a delta. The engine copies each value twice, and keeps a buffer as
/// large as the largest.
const ENTRIES_PER_PART: usize = if cfg!(test) { 16 } else { 4_096 };

/// Spent references and created outputs.
pub type DeltaPart = (Vec<OutputReference>, Vec<(OutputReference, Output)>);

/// Stores the references that `block` spends, then the outputs that it creates, in at least one part.
pub fn store_delta(batch: &mut OwnedWriteBatch, tables: &Tables, block: &AppliedBlock) {
    let mut spent = block.diffs().flat_map(|diff| diff.spent());
    let mut created = block.diffs().flat_map(|diff| diff.created());
    let prefix = Prefix::Delta.join_number(block.height);
    for index in 0u32.. {
        let references = Vec::from_iter(spent.by_ref().take(ENTRIES_PER_PART));
        let outputs = Vec::from_iter(created.by_ref().take(ENTRIES_PER_PART - references.len()));
        let key = [&prefix[..], &index.to_be_bytes()].concat();
        batch.insert(&tables.ledger, key, codec::encode(&(&references, &outputs)));
        if references.len() + outputs.len() < ENTRIES_PER_PART {
            return;
        }
    }
}

impl Reader {
    /// Returns the whole delta of a confirmed block.
    pub(crate) fn read_delta(&self, height: Height) -> Result<DeltaPart> {
        let mut delta = None::<DeltaPart>;
        for part in self.scan_prefix(&self.tables.ledger, Prefix::Delta.join_number(height)) {
            let (spent, created): DeltaPart = codec::decode(&part.value()?)?;
            let delta = delta.get_or_insert_default();
            delta.0.extend(spent);
            delta.1.extend(created);
        }
        require(delta, format_args!("the UTxO delta of height {height}"))
    }
}

/// A change of `table`, under construction.
pub struct TableChange<'a> {
    table: &'a Table,
    pub buffer: EntryBuffer,
    /// The outputs that `buffer` adds.
    created: HashMap<OutputReference, (Position, Output)>,
}

impl<'a> TableChange<'a> {
    pub fn new(table: &'a Table) -> Self {
        Self {
            table,
            buffer: EntryBuffer::default(),
            created: HashMap::default(),
        }
    }

    pub fn apply_delta(&mut self, reader: &Reader, height: Height) -> Result<()> {
        let (spent, created) = reader.read_delta(height)?;
        let ids = reader.get_transaction_ids(height)?.unwrap_or_default();
        // Outputs are in the order of their transactions.
        let mut ids = ids.into_iter().zip(0..).peekable();
        for (reference, output) in created {
            while ids
                .next_if(|(id, _)| *id != reference.transaction_id)
                .is_some()
            {}
            let (_, index) = require(
                ids.peek(),
                format_args!("the transaction of output {reference}"),
            )?;
            self.insert_output(reference, get_position(height, *index), output);
        }
        spent
            .into_iter()
            .try_for_each(|reference| self.remove_output(reference))
    }

    /// This change must not have removed `reference`.
    pub fn contains_output(&self, reference: &OutputReference) -> Result<bool> {
        Ok(self.created.contains_key(reference) || self.table.find_output(reference)?.is_some())
    }

    pub fn insert_output(
        &mut self,
        reference: OutputReference,
        position: Position,
        output: Output,
    ) {
        self.buffer.insert_output(&reference, &position, &output);
        self.created.insert(reference, (position, output));
    }

    pub fn remove_output(&mut self, reference: OutputReference) -> Result<()> {
        let (position, output) = match self.created.remove(&reference) {
            Some(entry) => entry,
            None => require(
                self.table.find_output(&reference)?,
                format_args!("spent output {reference}"),
            )?,
        };
        self.buffer.remove_output(&reference, &position, &output);
        Ok(())
    }

    /// Gives their true position to the unspent outputs of the block at `height`, which has `ids`.
    pub fn set_positions(&mut self, height: Height, ids: &[TransactionId]) -> Result<()> {
        for (id, index) in ids.iter().zip(0..) {
            for entry in self
                .table
                .scan_prefix(&[&[OUTPUT_TAG], id.as_ref()].concat(), false)
            {
                let entry = entry?;
                let (reference, (position, bytes)) =
                    (entry.decode_reference()?, entry.split_value()?);
                let output = Output::from_stored_bytes(bytes);
                self.buffer.remove_output(&reference, position, &output);
                self.buffer
                    .insert_output(&reference, &get_position(height, index), &output);
            }
        }
        Ok(())
    }
}
