//! Reads the transactions of a confirmed block from its objects.

use bytes::Bytes;
use surge_ledger::{VerifiedTransaction, restore_transaction};
use surge_protocol::{ConfirmedBlock, Object, ObjectKey};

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
        let mut encodings = Vec::new();
        for eb in &block.endorser_blocks {
            let Some(Object::Manifest(manifest)) =
                self.get_object(&ObjectKey::Manifest(eb.hash))?
            else {
                return Ok(None);
            };
            for entry in manifest.entries() {
                let Some(Object::Bundle(bundle)) =
                    self.get_object(&ObjectKey::Bundle(entry.bundle))?
                else {
                    return Ok(None);
                };
                encodings.extend(entry.select_from(bundle.transactions()).cloned());
            }
        }
        if (encodings.len() as u64) < block.transaction_count {
            let Some(Object::Body(_, body)) = self.get_object(&ObjectKey::Body(block.hash))? else {
                return Ok(None);
            };
            encodings.extend_from_slice(body.transactions());
        }
        if encodings.len() as u64 != block.transaction_count {
            return Ok(None);
        }
        let describe_bytes =
            |bytes: &Bytes| Some(describe_transaction(&*restore_transaction(bytes).ok()?));
        Ok(encodings.iter().map(describe_bytes).collect())
    }
}
