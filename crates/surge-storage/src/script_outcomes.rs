//! Adds the failed scripts to the block records of an earlier release, before pruning deletes the
//! transactions that tell them.

use std::ops::RangeInclusive;

use fjall::OwnedWriteBatch;
use itertools::Itertools;
use surge_consensus::Height;
use surge_ledger::VerifiedTransaction;

use crate::error::{Result, StorageError};
use crate::indexing::store_block_record;
use crate::prune::UnreadableBlocks;
use crate::reader::Reader;
use crate::schema::BlockRecord;

/// Blocks and transactions after which a call stops, because it delays other writes.
const MAX_READ_COUNT: u64 = 20_000;

/// Completes the first records of `heights`, and returns the greatest height that may be pruned.
pub fn store_failed_indexes(
    batch: &mut OwnedWriteBatch,
    reader: &Reader,
    heights: RangeInclusive<Height>,
    unreadable: &mut UnreadableBlocks,
) -> Result<Height> {
    let mut read_count = 0;
    for height in heights.clone() {
        let record = reader.require_block(height)?;
        read_count += 1;
        if record.failed_indexes.is_none() {
            read_count += record.block.transaction_count;
        }
        match complete_record(batch, reader, record) {
            Ok(true) if read_count < MAX_READ_COUNT => {}
            result @ (Ok(false) | Err(StorageError::Io(_))) => {
                if unreadable.request_retry(height) {
                    return result.map(|_| height - 1);
                }
                tracing::warn!(
                    height,
                    "pruning an unreadable block without its script outcomes"
                );
                return Ok(height);
            }
            result => return result.map(|_| height),
        }
    }
    Ok(*heights.end())
}

/// Stores `record` with its `failed_indexes` if it lacks them. Returns false if an object that tells
/// them is missing or damaged.
pub fn complete_record(
    batch: &mut OwnedWriteBatch,
    reader: &Reader,
    mut record: BlockRecord,
) -> Result<bool> {
    if record.failed_indexes.is_some() || record.block.transaction_count == 0 {
        return Ok(true);
    }
    let Some(flags) = reader.map_transactions(&record.block, VerifiedTransaction::is_valid)? else {
        return Ok(false);
    };
    let indexes = flags.into_iter().positions(|is_valid| !is_valid);
    record.failed_indexes = Some(indexes.map(|index| index as u32).collect());
    store_block_record(batch, &reader.tables, &record);
    Ok(true)
}
