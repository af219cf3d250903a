//! The index from a spent output to the transaction that spends it.
//!
//! Every input is written and few are ever read, so the index favours writes. A block's inputs are
//! split into 256 shards by the first byte of their transaction id, and each shard is one record.
//! A lookup scans one shard, from the height that created the output to the height that spent it.
//! Keys start with a range of heights, so that compaction does not rewrite the older ranges.

use fjall::OwnedWriteBatch;
use itertools::Itertools;
use minicbor::bytes::ByteArray;
use minicbor::{Decode, Encode};
use surge_consensus::Height;
use surge_core::TransactionLocation;
use surge_crypto::codec;
use surge_ledger::{OutputReference, TransactionId};

use crate::Reader;
use crate::error::Result;
use crate::schema::{BlockRecord, Prefix, Tables};
use crate::writer::Writer;

const HEIGHTS_PER_RANGE: Height = if cfg!(test) { 2 } else { 64 };

#[derive(Encode, Decode)]
struct Spend {
    #[n(0)]
    id_suffix: ByteArray<20>,
    #[n(1)]
    output_index: u16,
    /// Index of the spender in its block.
    #[n(2)]
    transaction_index: u32,
}

/// Returns the shard of `id`, and the 160 bits that identify it within the shard.
fn split_id(id: &TransactionId) -> (u8, ByteArray<20>) {
    let bytes = id.0.0;
    (
        bytes[0],
        std::array::from_fn(|index| bytes[12 + index]).into(),
    )
}

fn get_key(shard: u8, height: Height) -> Vec<u8> {
    let range_index = height / HEIGHTS_PER_RANGE;
    [
        &range_index.to_be_bytes()[..],
        &[shard],
        &height.to_be_bytes(),
    ]
    .concat()
}

/// Adds every input of the block at `height`, each with the index of its spender in that block.
pub fn index_spends<'a>(
    batch: &mut OwnedWriteBatch,
    tables: &Tables,
    height: Height,
    spends: impl Iterator<Item = (&'a OutputReference, usize)>,
) {
    let mut shards = [const { Vec::new() }; 256];
    for (reference, index) in spends {
        let (shard, id_suffix) = split_id(&reference.transaction_id);
        shards[usize::from(shard)].push(Spend {
            id_suffix,
            output_index: reference.index,
            transaction_index: index as u32,
        });
    }
    for (shard, spends) in (0..=u8::MAX)
        .zip(shards)
        .filter(|(_, spends)| !spends.is_empty())
    {
        batch.insert(
            &tables.spenders,
            get_key(shard, height),
            codec::encode(&spends),
        );
    }
}

/// Indexes the spends of the confirmed blocks again, as far as the store has their objects.
pub fn rebuild_spends(writer: &Writer) -> Result<()> {
    let tables = &writer.tables;
    for height in 1..=writer.confirmed_height {
        // One reader for all blocks would keep every flushed write buffer in memory.
        let reader = writer.create_reader();
        let block = reader.require_block(height)?.block;
        let inputs =
            reader.map_transactions(&block, |transaction| transaction.inputs().to_vec())?;
        let spends = (inputs.iter().flatten().enumerate())
            .flat_map(|(index, inputs)| inputs.iter().map(move |input| (input, index)));
        let mut batch = tables.engine.batch();
        index_spends(&mut batch, tables, height, spends);
        batch.commit()?;
        tables.engine.maintain_keyspace(&tables.spenders)?;
    }
    tables.engine.sync_journal()
}

impl Reader {
    /// Returns the confirmed spends of the outputs of transaction `id` in chain order, each as the
    /// output's index and the spender's location. The search starts at `min_height`, and stops
    /// once it has found `spent_count`.
    pub fn find_spenders(
        &self,
        id: &TransactionId,
        min_height: Height,
        spent_count: usize,
    ) -> Result<Vec<(u16, TransactionLocation)>> {
        self.iter_spenders(id, min_height)?
            .take(spent_count)
            .collect()
    }

    /// Returns whether a confirmed block from `min_height` on spends `reference`.
    pub fn is_spent(&self, reference: &OutputReference, min_height: Height) -> Result<bool> {
        Ok(self.find_spender(reference, min_height)?.is_some())
    }

    pub(crate) fn find_spender(
        &self,
        reference: &OutputReference,
        min_height: Height,
    ) -> Result<Option<TransactionLocation>> {
        let spend = self
            .iter_spenders(&reference.transaction_id, min_height)?
            .process_results(|mut spends| spends.find(|(index, _)| *index == reference.index))?;
        Ok(spend.map(|(_, location)| location))
    }

    fn iter_spenders(
        &self,
        id: &TransactionId,
        min_height: Height,
    ) -> Result<impl Iterator<Item = Result<(u16, TransactionLocation)>>> {
        let (shard, id_suffix) = split_id(id);
        let range_indexes =
            min_height / HEIGHTS_PER_RANGE..=self.get_confirmed_height()? / HEIGHTS_PER_RANGE;
        let records = range_indexes.flat_map(move |range_index| {
            let start = range_index * HEIGHTS_PER_RANGE;
            let keys = get_key(shard, start.max(min_height))
                ..=get_key(shard, start + HEIGHTS_PER_RANGE - 1);
            self.iter_heights::<Vec<Spend>>(&self.tables.spenders, keys)
        });
        let select_spends = move |(height, spends): (Height, Vec<Spend>)| {
            let matching = spends
                .into_iter()
                .filter(move |spend| spend.id_suffix == id_suffix);
            matching.map(move |spend| {
                let index = spend.transaction_index;
                (spend.output_index, TransactionLocation { height, index })
            })
        };
        Ok(records.map_ok(select_spends).flatten_ok())
    }

    pub(crate) fn get_confirmed_height(&self) -> Result<Height> {
        let keys = Prefix::Block.join_number(0)..=Prefix::Block.join_number(Height::MAX);
        let newest = self
            .iter_heights::<BlockRecord>(&self.tables.chain, keys)
            .next_back();
        Ok(newest.transpose()?.map_or(0, |(height, _)| height))
    }
}
