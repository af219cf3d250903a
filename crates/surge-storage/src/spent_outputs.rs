//! On a node that prunes, keeps each output that a block spends for as long as that block.
//!
//! A transaction names its inputs without their content, and their creators may be pruned long before it.
//! An output leaves the stored UTxO set only after it is durable here, so a crash loses none.

use std::collections::VecDeque;
use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};
use minicbor::bytes::ByteVec;
use surge_consensus::{AppliedBlock, Height};
use surge_core::Record;
use surge_crypto::codec;
use surge_ledger::{Output, OutputReference};

use crate::Database;
use crate::error::Result;
use crate::prune::MAX_DELETION_COUNT;
use crate::reader::Reader;
use crate::schema::{Prefix, Tables};

/// The spent outputs of one block whose transaction ids have the same first byte.
type Shard = Vec<(OutputReference, ByteVec)>;

/// The confirmed blocks whose spent outputs are not stored yet. The pruning task looks those up,
/// so that no confirmation waits for reads of the UTxO set.
#[derive(Default)]
pub struct SpentOutputQueue {
    /// Those blocks, after the confirmed block that preceded the first.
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
            let (block, is_import) = match record {
                Record::Confirm(block) => (block, false),
                Record::SnapshotImport(import) => (&import.target, true),
                _ => continue,
            };
            if (self.blocks.back()).is_some_and(|last| last.height < block.height) {
                if is_import || self.min_height.is_none() {
                    self.blocks.clear();
                }
                self.blocks.push_back(block.clone());
            }
        }
    }

    /// Returns the height up to which no block is queued.
    pub fn get_stored_height(&self) -> Height {
        self.blocks.front().map_or(0, |block| block.height)
    }
}

fn get_key(prefix: Prefix, height: Height, reference: &OutputReference) -> Vec<u8> {
    let mut key = prefix.join_number(height);
    key.push(reference.transaction_id.0.0[0]);
    key
}

/// Stores `outputs` under `prefix` and `height`. They are durable after the next sync of the journal.
pub fn store_shards(
    tables: &Tables,
    prefix: Prefix,
    height: Height,
    outputs: impl IntoIterator<Item = (OutputReference, Output)>,
) -> Result<()> {
    let entries = (outputs.into_iter())
        .map(|(reference, output)| (reference, ByteVec::from(output.bytes().to_vec())));
    let shards = entries.into_group_map_by(|(reference, _)| get_key(prefix, height, reference));
    let mut batch = tables.engine.batch();
    for (key, shard) in shards {
        batch.insert(&tables.objects, key, codec::encode(&shard));
    }
    batch.commit()?;
    tables.engine.maintain_keyspace(&tables.objects)
}

fn list_spent_outputs(
    previous: &AppliedBlock,
    block: &AppliedBlock,
) -> Vec<(OutputReference, Output)> {
    let get_output = previous.ledger.create_output_lookup();
    let inputs = block.diffs().flat_map(|diff| diff.inputs());
    Vec::from_iter(inputs.filter_map(|reference| Some((*reference, get_output(reference)?))))
}

impl Reader {
    /// Returns whether this store has ever been open with pruning.
    pub(crate) fn has_pruning_started(&self) -> Result<bool> {
        let height: Option<Height> = self.get_value(&self.tables.chain, Prefix::Pruned.to_key())?;
        Ok(height.is_some())
    }

    /// Returns the greatest height up to `max_height` that does not divide the blocks that one
    /// snapshot has skipped. An output that they both create and spend is only in its creator's bytes.
    pub(crate) fn find_prunable_height(&self, max_height: Height) -> Result<Height> {
        let [first, last] = [max_height + 1, Height::MAX]
            .map(|height| Prefix::SkippedSpentOutputs.join_number(height));
        let key_length = first.len();
        for entry in self.scan_range(&self.tables.objects, first..=last) {
            let key = entry.key()?;
            if key.len() == key_length {
                let base_height: Option<Height> = self.get_replaceable_value(key.to_vec())?;
                return Ok(base_height.map_or(max_height, |height| height.min(max_height)));
            }
        }
        Ok(max_height)
    }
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
        let search_shard = |key| {
            let mut entries = reader
                .get_replaceable_value::<Shard>(key)?
                .into_iter()
                .flatten();
            let entry = entries.find(|(spent, _)| spent == reference);
            Result::Ok(entry.map(|(_, bytes)| Output::from_stored_bytes(&bytes)))
        };
        let mut output = search_shard(get_key(Prefix::SpentOutputs, spender.height, reference))?;
        let [first, last] = [spender.height, Height::MAX]
            .map(|height| get_key(Prefix::SkippedSpentOutputs, height, reference));
        let mut shards = reader.scan_range(&reader.tables.objects, first..=last.clone());
        while output.is_none()
            && let Some(key) = shards.next().map(fjall::Guard::key).transpose()?
        {
            if key.len() == last.len() && key.last() == last.last() {
                output = search_shard(key.to_vec())?;
            }
        }
        Ok(output)
    }

    /// Stores the spent outputs of the queued blocks.
    pub(crate) fn store_spent_outputs(&self) -> Result<()> {
        let blocks = self.spent_outputs.lock().blocks.clone();
        for (previous, block) in blocks.into_iter().tuple_windows() {
            let spent = list_spent_outputs(&previous, &block);
            self.run_writer(|writer, _, _| {
                store_shards(&writer.tables, Prefix::SpentOutputs, block.height, spent)
            })?;
            (self.spent_outputs.lock().blocks).retain(|queued| queued.height >= block.height);
        }
        Ok(())
    }

    /// Stores the spent outputs of all blocks up to `target`. Call it before the import of that
    /// block, which deletes the previous UTxO set.
    pub(crate) fn store_skipped_spent_outputs(
        &self,
        tables: &Tables,
        target: &AppliedBlock,
    ) -> Result<()> {
        let queue = self.spent_outputs.lock();
        let (blocks, is_pruning) = (queue.blocks.clone(), queue.min_height.is_some());
        drop(queue);
        let Some(base) = (blocks.back()).filter(|base| is_pruning && base.height < target.height)
        else {
            return Ok(());
        };
        for (previous, block) in blocks.iter().tuple_windows() {
            let spent = list_spent_outputs(previous, block);
            store_shards(tables, Prefix::SpentOutputs, block.height, spent)?;
        }
        let prefix = Prefix::SkippedSpentOutputs;
        let spent = (base.ledger.iter_outputs())
            .merge_join_by(target.ledger.iter_outputs(), |left, right| {
                left.0.cmp(&right.0)
            })
            .filter_map(EitherOrBoth::just_left);
        for (_, shard) in
            &spent.chunk_by(|(reference, _)| get_key(prefix, target.height, reference))
        {
            store_shards(tables, prefix, target.height, shard)?;
        }
        let mut batch = tables.engine.batch();
        batch.insert(
            &tables.objects,
            prefix.join_number(target.height),
            codec::encode(&base.height),
        );
        Ok(batch.commit()?)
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
            let entries = [Prefix::SpentOutputs, Prefix::SkippedSpentOutputs].map(|prefix| {
                reader.scan_range(
                    &tables.objects,
                    prefix.join_number(min_height)..=prefix.join_number(end),
                )
            });
            for entry in entries.into_iter().flatten().take(MAX_DELETION_COUNT) {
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
