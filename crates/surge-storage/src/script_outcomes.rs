//! Adds the failed scripts to the block records of an earlier release, before pruning deletes the
//! transactions that tell them.

use std::ops::RangeInclusive;

use fjall::OwnedWriteBatch;
use surge_consensus::Height;
use surge_ledger::restore_transaction;
use surge_protocol::{ConfirmedBlock, Object, ObjectKey};

use crate::error::{Result, StorageError};
use crate::indexing::store_block_record;
use crate::reader::Reader;

/// Blocks and transactions after which a call stops, because it delays other writes.
const MAX_READ_COUNT: u64 = 20_000;
/// Consecutive calls that return a read error before the object counts as damaged.
const MAX_READ_FAILURE_COUNT: u32 = 3;

/// Completes the first records of `heights`, and returns the greatest height that may be pruned.
/// `failure_count` is the number of consecutive earlier calls that failed to read.
pub fn store_failed_indexes(
    batch: &mut OwnedWriteBatch,
    reader: &Reader,
    heights: RangeInclusive<Height>,
    failure_count: u32,
) -> Result<Height> {
    let mut read_count = 0;
    for height in heights.clone() {
        let mut record = reader.require_block(height)?;
        read_count += 1;
        if record.failed_indexes.is_none() && record.block.transaction_count > 0 {
            read_count += record.block.transaction_count;
            record.failed_indexes = match read_failed_indexes(reader, &record.block) {
                Err(StorageError::Io(error)) if failure_count >= MAX_READ_FAILURE_COUNT => {
                    tracing::warn!(%error, height, "pruning an unreadable block without its script outcomes");
                    return Ok(height);
                }
                result => result?,
            };
            store_block_record(batch, &reader.tables, &record);
        }
        if read_count >= MAX_READ_COUNT {
            return Ok(height);
        }
    }
    Ok(*heights.end())
}

/// Returns `None` if an object of `block` is missing or damaged.
fn read_failed_indexes(reader: &Reader, block: &ConfirmedBlock) -> Result<Option<Vec<u32>>> {
    let mut encodings = Vec::new();
    for eb in &block.endorser_blocks {
        let Some(Object::Manifest(manifest)) = reader.get_object(&ObjectKey::Manifest(eb.hash))?
        else {
            return Ok(None);
        };
        for entry in manifest.entries() {
            let Some(Object::Bundle(bundle)) =
                reader.get_object(&ObjectKey::Bundle(entry.bundle))?
            else {
                return Ok(None);
            };
            encodings.extend(entry.select_from(bundle.transactions()).cloned());
        }
    }
    if (encodings.len() as u64) < block.transaction_count {
        let Some(Object::Body(_, body)) = reader.get_object(&ObjectKey::Body(block.hash))? else {
            return Ok(None);
        };
        encodings.extend_from_slice(body.transactions());
    }
    let mut indexes = Vec::new();
    for (index, bytes) in (0..).zip(&encodings) {
        let Ok(transaction) = restore_transaction(bytes) else {
            return Ok(None);
        };
        indexes.extend((!transaction.is_valid()).then_some(index));
    }
    Ok(Some(indexes))
}
