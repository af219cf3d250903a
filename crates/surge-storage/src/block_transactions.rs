//! Reads the transactions of a confirmed block from its objects.

use std::ops::Range;

use bytes::Bytes;
use surge_core::{ConfirmedBlock, Object, ObjectKey};
use surge_ledger::{VerifiedTransaction, restore_transaction};

use crate::error::Result;
use crate::reader::Reader;

impl Reader {
    /// Applies `describe_transaction` to the transactions of `block` in ledger order. Returns `None`
    /// if an object of `block` is missing or damaged.
    pub(crate) fn map_transactions<T>(
        &self,
        block: &ConfirmedBlock,
        describe_transaction: impl Fn(&VerifiedTransaction) -> T,
    ) -> Result<Option<Vec<T>>> {
        let encodings = self.read_stored_transactions(block)?;
        if encodings.len() as u64 != block.transaction_count {
            return Ok(None);
        }
        let describe_bytes = |(_, bytes): &(u32, Bytes)| {
            Some(describe_transaction(&*restore_transaction(bytes).ok()?))
        };
        Ok(encodings.iter().map(describe_bytes).collect())
    }

    /// Returns the index and the bytes of each transaction of `block` whose objects are intact.
    pub fn read_stored_transactions(&self, block: &ConfirmedBlock) -> Result<Vec<(u32, Bytes)>> {
        let (mut encodings, mut eb_end_index) = (Vec::new(), 0);
        for eb in &block.endorser_blocks {
            let mut index = eb_end_index;
            eb_end_index += eb.transaction_count as u32;
            let Some(Object::Manifest(manifest)) =
                self.get_object(&ObjectKey::Manifest(eb.hash))?
            else {
                continue;
            };
            for entry in manifest.entries() {
                if let Some(Object::Bundle(bundle)) =
                    self.get_object(&ObjectKey::Bundle(entry.bundle))?
                {
                    encodings
                        .extend((index..).zip(entry.select_from(bundle.transactions()).cloned()));
                }
                index += entry.selection.count_ones() as u32;
            }
        }
        encodings.extend(self.read_body_transactions(block)?);
        Ok(encodings)
    }

    /// Like [`Self::read_stored_transactions`] for the body alone, which pruning keeps for longer.
    pub(crate) fn read_body_transactions(
        &self,
        block: &ConfirmedBlock,
    ) -> Result<Vec<(u32, Bytes)>> {
        let indexes = get_body_indexes(block);
        if !indexes.is_empty()
            && let Some(Object::Body(_, body)) = self.get_object(&ObjectKey::Body(block.hash))?
            && body.transactions().len() == indexes.len()
        {
            return Ok(indexes.zip(body.transactions().iter().cloned()).collect());
        }
        Ok(Vec::new())
    }
}

/// Returns the indexes in `block` of the transactions that its body applies.
pub fn get_body_indexes(block: &ConfirmedBlock) -> Range<u32> {
    let eb_counts = block.endorser_blocks.iter().map(|eb| eb.transaction_count);
    eb_counts.sum::<u64>() as u32..block.transaction_count as u32
}
