//! The index from a transaction's id to its location.
//!
//! Ids are random, so in one leveled tree each entry would be rewritten about ten more times for
//! each tenfold growth of the history. Instead, every key starts with a number that only grows, and
//! the engine moves old tables without rewriting them. New entries form a generation. A background
//! thread merges four generations into a sorted run, four such runs into one of the next tier, and
//! so on. That costs one rewrite for each fourfold growth. A lookup probes the filter of each run.

mod merge;
mod runs;

use std::ops::Range;
use std::thread::{self, JoinHandle};

use fjall::OwnedWriteBatch;
use surge_consensus::Height;
use surge_crypto::codec;
use surge_ledger::TransactionId;
use surge_protocol::TransactionLocation;

use self::runs::{Catalog, Runs, Slice};
use crate::Reader;
use crate::error::Result;
use crate::reader::require;
use crate::schema::{Prefix, Tables};

/// Entries after which a generation is complete.
const GENERATION_ENTRY_COUNT: u64 = if cfg!(test) { 8 } else { 1 << 19 };

/// The writer's part of the index. Dropping it waits for the running merge step.
pub struct LocationIndex {
    catalog: Catalog,
    merge_task: Option<JoinHandle<Result<Runs>>>,
}

impl LocationIndex {
    pub fn load(reader: &Reader) -> Result<Self> {
        let catalog = reader.get_catalog()?;
        // The engine recreates a keyspace whose manifest is lost, and this one has no marker.
        if catalog.runs.has_merged_slices() {
            let first_entry = reader.tables.merged_transactions.first_key_value();
            require(first_entry, "the merged part of the transaction index")?;
        }
        Ok(Self {
            catalog,
            merge_task: None,
        })
    }

    /// Stores the locations of those `ids` of the block at `height` that have these `indexes`.
    pub fn index_transactions<'a>(
        &mut self,
        batch: &mut OwnedWriteBatch,
        tables: &Tables,
        height: Height,
        ids: impl Iterator<Item = &'a TransactionId>,
        indexes: Range<usize>,
    ) {
        let mut locations: Vec<_> = ids.zip(0..).take(indexes.end).skip(indexes.start).collect();
        // Sorted keys share their search paths in the write buffer, which avoids most cache misses.
        locations.sort_unstable();
        for (id, index) in locations {
            let slice = Slice::from_generation(self.catalog.get_open_generation());
            let location = codec::encode(&TransactionLocation { height, index });
            batch.insert(&tables.transactions, slice.get_key(id), location);
            self.catalog.entry_count += 1;
        }
        if self
            .merge_task
            .as_ref()
            .is_some_and(JoinHandle::is_finished)
        {
            self.join_merge_task();
        }
        let catalog = codec::encode(&self.catalog);
        batch.insert(&tables.chain, Prefix::LocationCatalog.to_key(), catalog);
    }

    /// Starts one merge step per generation. Every write must be durable, because the step deletes
    /// the slices that the catalog no longer names.
    pub fn start_merge_if_due(&mut self, reader: Reader) {
        let generation = self.catalog.get_open_generation();
        if self.merge_task.is_none() && generation > self.catalog.last_step_generation {
            self.merge_task = Some(thread::spawn(move || {
                reader.corruption.observe(merge::run_step(&reader))
            }));
        }
    }

    /// Waits for the running merge step, if there is one. The next confirmation stores its result.
    pub fn join_merge_task(&mut self) {
        match self.merge_task.take().map(JoinHandle::join) {
            Some(Ok(Ok(runs))) => self.catalog.runs = runs,
            Some(Ok(Err(error))) => {
                tracing::warn!(%error, "cannot merge the transaction index; retrying after the next generation")
            }
            Some(Err(panic)) => std::panic::resume_unwind(panic),
            None => return,
        }
        self.catalog.last_step_generation = self.catalog.get_open_generation();
    }
}

impl Drop for LocationIndex {
    fn drop(&mut self) {
        self.join_merge_task();
    }
}

impl Reader {
    /// Returns the indexed location of `id`, whose block may not be confirmed yet.
    pub(crate) fn find_location(&self, id: &TransactionId) -> Result<Option<TransactionLocation>> {
        let catalog = self.get_catalog()?;
        let get_location = |slice: Slice| {
            self.get_value(slice.get_keyspace(&self.tables), slice.get_key(id))
                .transpose()
        };
        catalog.iter_slices(id).find_map(get_location).transpose()
    }

    fn get_catalog(&self) -> Result<Catalog> {
        let catalog = self.get_value(&self.tables.chain, Prefix::LocationCatalog.to_key())?;
        Ok(catalog.unwrap_or_default())
    }
}
