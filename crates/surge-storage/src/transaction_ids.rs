//! The list of transaction ids of each confirmed block, and the repair of a damaged one.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use surge_consensus::Height;
use surge_ledger::{TransactionId, VerifiedTransaction};

use crate::error::Result;
use crate::indexing::store_transaction_ids;
use crate::reader::{Reader, require};
use crate::schema::{BlockRecord, Prefix, Tables};

/// The rebuilt lists that the writer has yet to store. Its lock is held during a rebuild.
pub type RebuiltIds = Mutex<BTreeMap<Height, Vec<TransactionId>>>;

impl Reader {
    /// Returns the ids of the transactions that the confirmed block at `height` applies, in ledger
    /// order. It rebuilds a list that is damaged, or that a compaction has dropped as damaged.
    pub fn get_transaction_ids(&self, height: Height) -> Result<Option<Vec<TransactionId>>> {
        let ids = self.get_replaceable_value(Prefix::TransactionIds.join_number(height))?;
        if ids.is_some() || self.get_history_gap()?.contains(height) {
            return Ok(ids);
        }
        let record = self.get_block(height)?;
        record.map(|record| self.rebuild_ids(&record)).transpose()
    }

    /// Reads the block's objects, or else the whole transaction index.
    fn rebuild_ids(&self, record: &BlockRecord) -> Result<Vec<TransactionId>> {
        let (height, mut rebuilt) = (record.height(), self.tables.rebuilt_ids.lock());
        if let Some(ids) = rebuilt.get(&height) {
            return Ok(ids.clone());
        }
        let ids = match self.map_transactions(&record.block, VerifiedTransaction::id)? {
            Some(ids) => ids,
            None => self
                .corruption
                .observe(self.tables.locations.scan_block_ids(height))?,
        };
        let is_complete = ids.len() as u64 == record.block.transaction_count;
        let ids = require(
            is_complete.then_some(ids),
            format_args!("the list of transactions of block {height}"),
        )?;
        tracing::warn!(height, "rebuilt a block's list of transaction ids");
        rebuilt.insert(height, ids.clone());
        Ok(ids)
    }
}

/// Writes the rebuilt lists, unless a rebuild is running.
pub fn store_rebuilt_ids(tables: &Tables) -> Result<()> {
    if let Some(mut rebuilt) = tables.rebuilt_ids.try_lock() {
        for (height, ids) in std::mem::take(&mut *rebuilt) {
            let mut batch = tables.engine.batch();
            store_transaction_ids(&mut batch, tables, height, ids.iter());
            batch.commit()?;
        }
    }
    Ok(())
}
