//! Adds confirmed blocks, their lists of transactions and their spends to the indexes.

use fjall::OwnedWriteBatch;
use surge_consensus::{AppliedBlock, Height};
use surge_crypto::codec;
use surge_ledger::TransactionId;

use crate::schema::{BlockRecord, Prefix, Tables, get_marker_key};
use crate::spenders::index_spends;

/// Iterates over the ids of the transactions of `block`, in ledger order.
pub fn iter_ids(block: &AppliedBlock) -> impl Iterator<Item = &TransactionId> {
    block.diffs().flat_map(|diff| diff.transaction_ids())
}

/// Adds `block` and its spends to the indexes, and advances the markers.
pub fn index_block(batch: &mut OwnedWriteBatch, tables: &Tables, block: &AppliedBlock) {
    let height = block.height;
    store_block_record(batch, tables, &block.into());
    store_transaction_ids(batch, tables, height, iter_ids(block));
    let mut end = 0;
    let spends = block.diffs().flat_map(|diff| {
        let offset = end;
        end += diff.transaction_ids().len();
        diff.iter_spenders()
            .map(move |(reference, index)| (reference, offset + index))
    });
    index_spends(batch, tables, height, spends);
    advance_markers(batch, tables, height.checked_sub(1), height);
}

pub fn store_block_record(batch: &mut OwnedWriteBatch, tables: &Tables, record: &BlockRecord) {
    let height = record.height();
    batch.insert(
        &tables.chain,
        Prefix::Block.join_number(height),
        codec::encode(record),
    );
    batch.insert(
        &tables.chain,
        Prefix::BlockHeight.join(record.block.hash),
        codec::encode(&height),
    );
}

pub fn store_transaction_ids<'a>(
    batch: &mut OwnedWriteBatch,
    tables: &Tables,
    height: Height,
    ids: impl Iterator<Item = &'a TransactionId>,
) {
    let key = Prefix::TransactionIds.join_number(height);
    batch.insert(&tables.objects, key, codec::encode(&Vec::from_iter(ids)));
}

pub fn advance_markers(
    batch: &mut OwnedWriteBatch,
    tables: &Tables,
    old_height: Option<Height>,
    height: Height,
) {
    for keyspace in tables.all() {
        batch.insert(keyspace, get_marker_key(height), []);
        if let Some(old_height) = old_height {
            batch.remove(keyspace, get_marker_key(old_height));
        }
    }
}
