//! On a node that prunes, keeps each output that a block spends for as long as that block.
//!
//! A transaction names its inputs without their content, and their creators may be pruned long before it.

use std::collections::VecDeque;
use std::sync::Arc;

use itertools::Itertools;
use minicbor::bytes::ByteVec;
use surge_consensus::{AppliedBlock, Height};
use surge_crypto::codec;
use surge_ledger::{Output, OutputReference};
use surge_protocol::Record;

use crate::Database;
use crate::error::Result;
use crate::prune::MAX_DELETION_COUNT;
use crate::schema::Prefix;

/// The spent outputs of one block whose transaction ids have the same first byte.
type Shard = Vec<(OutputReference, ByteVec)>;

/// The confirmed blocks whose spent outputs are not stored yet. The pruning task looks those up,
/// so that no confirmation waits for reads of the UTxO set.
#[derive(Default)]
pub struct SpentOutputQueue {
    /// Those blocks, after the parent of the first.
    blocks: VecDeque<Arc<AppliedBlock>>,
    /// The lowest height that may have stored outputs. `None` until the node first prunes.
    min_height: Option<Height>,
}

impl SpentOutputQueue {
    pub fn new(confirmed: Arc<AppliedBlock>) -> Self {
        Self {
            blocks: [confirmed].into(),
            min_height: None,
        }
    }

    /// Adds the blocks that `records` have confirmed.
    pub fn add_records(&mut self, records: &[Record]) {
        for record in records {
            let (block, follows_parent) = match record {
                Record::Confirm(block) => (block, true),
                Record::SnapshotImport(import) => (&import.target, false),
                _ => continue,
            };
            if self
                .blocks
                .back()
                .is_some_and(|last| last.height < block.height)
            {
                if !follows_parent || self.min_height.is_none() {
                    self.blocks.clear();
                }
                self.blocks.push_back(block.clone());
            }
        }
    }
}

fn get_key(height: Height, reference: &OutputReference) -> Vec<u8> {
    let mut key = Prefix::SpentOutputs.join_number(height);
    key.push(reference.transaction_id.0.0[0]);
    key
}

impl Database {
    /// Returns an output that a retained, confirmed block from `min_height` on has spent, if the
    /// node was pruning when it confirmed that block.
    pub fn find_spent_output(
        &self,
        reference: &OutputReference,
        min_height: Height,
    ) -> Result<Option<Output>> {
        // Read before the store, because a block leaves the queue after its outputs are stored.
        let blocks = self.spent_outputs.lock().blocks.clone();
        if let Some(output) = blocks
            .iter()
            .find_map(|block| block.ledger.get_output(reference))
        {
            return Ok(Some(output));
        }
        let reader = self.read()?;
        let Some(spender) = reader.find_spender(reference, min_height)? else {
            return Ok(None);
        };
        let shard: Option<Shard> =
            reader.get_replaceable_value(get_key(spender.height, reference))?;
        let entry = shard
            .into_iter()
            .flatten()
            .find(|(spent, _)| spent == reference);
        Ok(entry.map(|(_, bytes)| Output::from_stored_bytes(&bytes)))
    }

    /// Stores the spent outputs of the queued blocks.
    pub(crate) fn store_spent_outputs(&self) -> Result<()> {
        let blocks = self.spent_outputs.lock().blocks.clone();
        for (parent, block) in blocks.into_iter().tuple_windows() {
            let get_output = parent.ledger.create_output_lookup();
            let spent = block
                .diffs()
                .flat_map(|diff| diff.inputs())
                .filter_map(|reference| {
                    let bytes = ByteVec::from(get_output(reference)?.bytes().to_vec());
                    Some((get_key(block.height, reference), (*reference, bytes)))
                });
            let shards = spent.into_group_map();
            self.run_writer(|writer, _, _| {
                let (tables, mut batch) = (&writer.tables, writer.tables.engine.batch());
                for (key, shard) in shards {
                    batch.insert(&tables.objects, key, codec::encode(&shard));
                }
                batch.commit()?;
                tables.engine.maintain_keyspace(&tables.objects)
            })?;
            (self.spent_outputs.lock().blocks).retain(|queued| queued.height >= block.height);
        }
        Ok(())
    }

    /// Deletes some of the outputs that pruned blocks have spent. The first call starts the queue.
    pub(crate) fn prune_spent_outputs(&self) -> Result<()> {
        let min_height = *self.spent_outputs.lock().min_height.get_or_insert(0);
        self.run_writer(|writer, _, _| {
            let (reader, tables) = (writer.create_reader(), &writer.tables);
            let (end, mut batch) = (
                min_height.max(reader.get_pruned_height()? + 1),
                tables.engine.batch(),
            );
            let [first, last] =
                [min_height, end].map(|height| Prefix::SpentOutputs.join_number(height));
            for entry in reader
                .scan_range(&tables.objects, first..=last)
                .take(MAX_DELETION_COUNT)
            {
                batch.remove(&tables.objects, entry.key()?);
            }
            let is_complete = batch.len() < MAX_DELETION_COUNT;
            batch.commit()?;
            if is_complete {
                self.spent_outputs.lock().min_height = Some(end);
            }
            Ok(())
        })
    }
}
