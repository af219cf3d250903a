//! Adds the failed scripts to the block records of an earlier release, before pruning deletes the
//! transactions that tell them.

use std::ops::RangeInclusive;

use bytes::Bytes;
use fjall::OwnedWriteBatch;
use itertools::Itertools;
use surge_consensus::Height;
use surge_ledger::{Slot, restore_transaction};

use crate::block_transactions::get_body_indexes;
use crate::error::{Result, StorageError};
use crate::indexing::store_block_record;
use crate::prune::UnreadableBlocks;
use crate::reader::Reader;
use crate::schema::{BlockRecord, Prefix};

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
    for height in reader.get_history_gap()?.iter_skipping(heights.clone()) {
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

/// Completes the records of the pruned blocks from the height in `cursor` up to `end_slot`, whose
/// objects an earlier release may have left. Returns the slot before which that is done.
pub fn store_pruned_outcomes(
    batch: &mut OwnedWriteBatch,
    reader: &Reader,
    cursor: Prefix,
    end_slot: Slot,
    unreadable: &mut UnreadableBlocks,
) -> Result<Slot> {
    let (mut read_count, first_eb_height) = (0, reader.get_prune_cursor(Prefix::PruneCursor)?);
    let heights = reader.get_prune_cursor(cursor)?..=reader.get_pruned_height()?;
    for height in reader.get_history_gap()?.iter_skipping(heights) {
        let record = reader.require_block(height)?;
        let slot = record.slot();
        if slot >= end_slot || read_count >= MAX_READ_COUNT {
            return Ok(slot.min(end_slot));
        }
        read_count += 1;
        if record.failed_indexes.is_some() || record.partial_outcomes.is_some() {
            continue;
        }
        read_count += match height < first_eb_height {
            true => get_body_indexes(&record.block).len() as u64,
            false => record.block.transaction_count,
        };
        match complete_record(batch, reader, record) {
            Err(StorageError::Io(_)) if unreadable.request_retry(height) => return Ok(slot),
            Err(StorageError::Io(error)) => {
                tracing::warn!(%error, height, "deleting unreadable objects without their script outcomes");
                let mut record = reader.require_block(height)?;
                record.partial_outcomes = Some(Vec::new());
                store_block_record(batch, &reader.tables, &record);
            }
            result => _ = result?,
        }
    }
    Ok(end_slot)
}

/// Stores `record` with its `failed_indexes` if it lacks them. If an object that tells them is
/// missing or damaged, it stores the outcomes of the other objects and returns false.
pub fn complete_record(
    batch: &mut OwnedWriteBatch,
    reader: &Reader,
    mut record: BlockRecord,
) -> Result<bool> {
    if record.failed_indexes.is_some() || record.block.transaction_count == 0 {
        return Ok(true);
    }
    let transactions = reader.read_stored_transactions(&record.block)?;
    let outcomes = Vec::from_iter(
        (transactions.iter()).filter_map(|(index, bytes)| Some((*index, decode_failure(bytes)?))),
    );
    let is_complete = outcomes.len() as u64 == record.block.transaction_count;
    let earlier_ranges = record.partial_outcomes.take().unwrap_or_default();
    if is_complete {
        let failures = outcomes.into_iter().filter(|(_, has_failed)| *has_failed);
        record.failed_indexes = Some(failures.map(|(index, _)| index).collect());
    } else {
        let runs = outcomes.chunk_by(|left, right| (left.0 + 1, left.1) == *right);
        let ranges = runs.map(|run| (run[0].0..run[0].0 + run.len() as u32, run[0].1));
        record.partial_outcomes = Some(ranges.chain(earlier_ranges).unique().collect());
    }
    store_block_record(batch, &reader.tables, &record);
    Ok(is_complete)
}

fn decode_failure(bytes: &Bytes) -> Option<bool> {
    Some(!restore_transaction(bytes).ok()?.is_valid())
}

impl Reader {
    /// Returns whether the transaction at `index` failed, if `record` has no `failed_indexes` but
    /// pruning has left its body or its outcome.
    pub fn find_pruned_failure(&self, record: &BlockRecord, index: u32) -> Result<Option<bool>> {
        let mut ranges = record.partial_outcomes.iter().flatten();
        let recorded = ranges.find(|(indexes, _)| indexes.contains(&index));
        if recorded.is_some() || !get_body_indexes(&record.block).contains(&index) {
            return Ok(recorded.map(|(_, has_failed)| *has_failed));
        }
        let transactions = self.read_body_transactions(&record.block)?;
        let transaction = transactions.iter().find(|(other, _)| *other == index);
        Ok(transaction.and_then(|(_, bytes)| decode_failure(bytes)))
    }
}
