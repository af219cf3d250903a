//! On a node that prunes, keeps each output that a block spends for as long as that block.
//!
//! A transaction names its inputs without their content, and their creators may be pruned long before it.

use std::collections::VecDeque;
use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};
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
    /// Those blocks with the prefix of their keys, after the confirmed block that preceded the first.
    blocks: VecDeque<(Prefix, Arc<AppliedBlock>)>,
    /// The lowest height that may have stored outputs. `None` until the node first prunes.
    min_height: Option<Height>,
}

impl SpentOutputQueue {
    pub fn new(confirmed: Arc<AppliedBlock>) -> Self {
        Self {
            blocks: [(Prefix::SpentOutputs, confirmed)].into(),
            min_height: None,
        }
    }

    /// Adds the blocks that `records` have confirmed.
    pub fn add_records(&mut self, records: &[Record]) {
        for record in records {
            let (block, prefix) = match record {
                Record::Confirm(block) => (block, Prefix::SpentOutputs),
                Record::SnapshotImport(import) => (&import.target, Prefix::SkippedSpentOutputs),
                _ => continue,
            };
            if self
                .blocks
                .back()
                .is_some_and(|(_, last)| last.height < block.height)
            {
                if self.min_height.is_none() {
                    self.blocks.clear();
                }
                self.blocks.push_back((prefix, block.clone()));
            }
        }
    }
}

fn get_key(prefix: Prefix, height: Height, reference: &OutputReference) -> Vec<u8> {
    let mut key = prefix.join_number(height);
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
            .find_map(|(_, block)| block.ledger.get_output(reference))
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
            if key.last() == last.last() {
                output = search_shard(key.to_vec())?;
            }
        }
        Ok(output)
    }

    /// Stores the spent outputs of the queued blocks.
    pub(crate) fn store_spent_outputs(&self) -> Result<()> {
        let blocks = self.spent_outputs.lock().blocks.clone();
        for ((_, previous), (prefix, block)) in blocks.into_iter().tuple_windows() {
            if let Prefix::SpentOutputs = prefix {
                let get_output = previous.ledger.create_output_lookup();
                let inputs = block.diffs().flat_map(|diff| diff.inputs());
                let spent =
                    inputs.filter_map(|reference| Some((*reference, get_output(reference)?)));
                self.store_shards(prefix, block.height, spent)?;
            } else {
                let spent = (previous.ledger.iter_outputs())
                    .merge_join_by(block.ledger.iter_outputs(), |left, right| {
                        left.0.cmp(&right.0)
                    })
                    .filter_map(EitherOrBoth::just_left);
                for (_, shard) in
                    &spent.chunk_by(|(reference, _)| get_key(prefix, block.height, reference))
                {
                    self.store_shards(prefix, block.height, shard)?;
                }
            }
            (self.spent_outputs.lock().blocks).retain(|(_, queued)| queued.height >= block.height);
        }
        Ok(())
    }

    fn store_shards(
        &self,
        prefix: Prefix,
        height: Height,
        outputs: impl Iterator<Item = (OutputReference, Output)>,
    ) -> Result<()> {
        let entries =
            outputs.map(|(reference, output)| (reference, ByteVec::from(output.bytes().to_vec())));
        let shards = entries.into_group_map_by(|(reference, _)| get_key(prefix, height, reference));
        self.run_writer(|writer, _, _| {
            let (tables, mut batch) = (&writer.tables, writer.tables.engine.batch());
            for (key, shard) in shards {
                batch.insert(&tables.objects, key, codec::encode(&shard));
            }
            batch.commit()?;
            tables.engine.maintain_keyspace(&tables.objects)
        })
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
