//! The two background tasks: one turns deltas into runs, and one merges runs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::HashSet;
use parking_lot::Mutex;
use surge_consensus::{AppliedBlock, Height};
use surge_ledger::LedgerState;

use super::change::TableChange;
use super::delta::Delta;
use super::files::{OutputFiles, Progress, Version};
use crate::error::{Result, StorageError};
use crate::locations::write_locations;
use crate::reader::Reader;
use crate::runs::{RunBuilder, RunList};
use crate::schema::{Prefix, Tables};
use crate::spent_outputs::store_shards;

/// Confirmed deltas stay in memory, as layers of the ledger, until they reach this size.
const MAX_UNFLUSHED_BYTES: usize = 8 << 20;
/// The same for their count, because each layer adds a probe to a lookup.
const MAX_UNFLUSHED_BLOCK_COUNT: usize = if cfg!(test) { 4 } else { 16 };

/// What the writer and the tasks share.
pub struct SharedState {
    pub files: OutputFiles,
    tables: Arc<Tables>,
    version: Mutex<Version>,
    /// Held while the version changes, so that a reader of `version` never waits for the disk.
    commit_lock: Mutex<()>,
    /// The states of the durably confirmed blocks from that of `version` on, oldest first.
    states: Mutex<Vec<(Height, LedgerState)>>,
    /// The deltas of those blocks, but for that of `version`.
    deltas: Mutex<Vec<Delta>>,
    /// The deltas up to this height are flushed however small they are.
    pub flush_height: AtomicU64,
    /// No delta above this height is flushed.
    pub max_flush_height: AtomicU64,
    /// The error of a task, until the writer takes it.
    pub error: Mutex<Option<StorageError>>,
}

impl SharedState {
    /// Brings `version` to `confirmed_height` with the stored deltas.
    pub fn recover(
        files: OutputFiles,
        reader: &Reader,
        version: Version,
        confirmed_height: Height,
    ) -> Result<Self> {
        let (tables, progress) = (reader.tables.clone(), version.progress.clone());
        for height in progress.unindexed_heights {
            if let Some(ids) = reader.get_transaction_ids(height)? {
                tables.locations.add_ids(height, &ids);
            }
        }
        publish_locations(&tables, &version);
        let shared = Self {
            files,
            tables,
            version: Mutex::new(version),
            commit_lock: Mutex::default(),
            states: Mutex::default(),
            deltas: Mutex::default(),
            flush_height: AtomicU64::new(confirmed_height),
            max_flush_height: AtomicU64::new(confirmed_height),
            error: Mutex::default(),
        };
        let is_pruning = reader.has_pruning_started()?;
        for height in progress.height + 1..=confirmed_height {
            let delta = reader.read_delta(height)?;
            if is_pruning {
                shared.store_spent_outputs(&delta)?;
            }
            shared.deltas.lock().push(delta);
            shared.flush_deltas()?;
        }
        Ok(shared)
    }

    /// Durably stores the outputs that `delta`, which follows the unflushed ones, spends. The node
    /// may have stopped before its pruning task did.
    fn store_spent_outputs(&self, delta: &Delta) -> Result<()> {
        let mut inputs = HashSet::from_iter(delta.diffs.iter().flat_map(|diff| diff.inputs()));
        if inputs.is_empty() {
            return Ok(());
        }
        let (table, unflushed) = (self.get_version().table, self.deltas.lock());
        let created =
            (unflushed.iter().flat_map(|delta| &delta.diffs)).flat_map(|diff| diff.created());
        let mut spent: Vec<_> = created
            .filter(|(reference, _)| inputs.remove(reference))
            .map(|(reference, output)| (reference, output.to_output()))
            .collect();
        for reference in inputs {
            spent.extend(
                table
                    .find_output(reference)?
                    .map(|(_, output)| (*reference, output)),
            );
        }
        store_shards(&self.tables, Prefix::SpentOutputs, delta.height, spent)?;
        self.tables.engine.sync_journal()
    }

    pub fn get_version(&self) -> Version {
        self.version.lock().clone()
    }

    /// Adds the next block, or one that [`Self::recover`] has applied.
    pub fn add_block(&self, block: &AppliedBlock) {
        let state = (block.height, block.ledger.clone());
        self.states.lock().push(state);
        if block.height > self.version.lock().progress.height {
            self.deltas.lock().push(block.into());
        }
    }

    pub fn is_index_due(&self) -> bool {
        let is_requested = &self.files.context.is_index_requested;
        is_requested.load(Ordering::Relaxed) && !self.version.lock().table.has_index
    }

    /// Follows the confirmed chain, and in between builds the index and adds skipped blocks.
    pub fn update_runs(&self, request_merge: impl Fn()) -> Result<()> {
        loop {
            // Also before the first change, because an import leaves many runs.
            request_merge();
            if !(self.flush_deltas()? || self.build_index()? || self.add_skipped_block()?) {
                return Ok(());
            }
        }
    }

    /// Writes the oldest deltas to runs. Returns false if there are too few.
    fn flush_deltas(&self) -> Result<bool> {
        let (mut deltas, mut byte_count) = (self.deltas.lock().clone(), 0);
        let is_last = |(delta, count): &(&Delta, usize)| {
            byte_count += delta.estimate_memory_bytes();
            byte_count >= MAX_UNFLUSHED_BYTES
                || *count == MAX_UNFLUSHED_BLOCK_COUNT
                || delta.height == self.flush_height.load(Ordering::Relaxed)
        };
        let Some((&Delta { height, .. }, count)) = deltas.iter().zip(1..).find(is_last) else {
            return Ok(false);
        };
        if height > self.max_flush_height.load(Ordering::Relaxed) {
            return Ok(false);
        }
        deltas.truncate(count);
        self.append_runs(false, |progress, change, locations| {
            progress.height = height;
            change.apply_deltas(&deltas)?;
            deltas.iter().try_for_each(|delta| {
                let ids = delta.diffs.iter().flat_map(|diff| diff.transaction_ids());
                write_locations(locations, delta.height, ids)
            })
        })?;
        self.deltas.lock().drain(..count);
        Ok(true)
    }

    /// Returns false unless a query has requested the index and the table lacks it.
    fn build_index(&self) -> Result<bool> {
        let is_due = self.is_index_due();
        if is_due {
            self.append_runs(true, |_, change, _| change.build_index())?;
            tracing::info!("built the index of the UTxO set");
        }
        Ok(is_due)
    }

    /// Adds the locations of the next block that a snapshot has skipped, and corrects the positions
    /// that no state hash covers. Returns false if its transactions are not known yet.
    fn add_skipped_block(&self) -> Result<bool> {
        let Some(height) = self.get_version().progress.unindexed_heights.next() else {
            return Ok(false);
        };
        let reader = Reader::new(self.tables.clone(), self.files.context.corruption.clone());
        let Some(ids) = reader.get_transaction_ids(height)? else {
            return Ok(false);
        };
        drop(reader);
        self.append_runs(false, |progress, change, locations| {
            progress.unindexed_heights.next();
            change.set_positions(height, &ids)?;
            write_locations(locations, height, &ids)
        })?;
        Ok(true)
    }

    /// Commits the outputs, the locations and the progress that `add_entries` produces. With
    /// `adds_index`, those complete the index of the table.
    fn append_runs(
        &self,
        adds_index: bool,
        add_entries: impl FnOnce(&mut Progress, &mut TableChange, &mut RunBuilder) -> Result<()>,
    ) -> Result<()> {
        let (mut base, directory) = (self.get_version(), &self.files.directory);
        directory.check_cancellation()?;
        let mut change = TableChange::new(&base.table, directory);
        let mut locations = RunBuilder::new(directory);
        add_entries(&mut base.progress, &mut change, &mut locations)?;
        let (output_runs, location_runs) = (change.write_runs()?, locations.write_runs()?);
        self.change_version(|version| {
            version.table.unpositioned_heights = base.progress.get_unpositioned_heights();
            version.progress = base.progress;
            version.table.has_index |= adds_index;
            version.table.runs.0.extend(output_runs.0);
            version.locations.0.extend(location_runs.0);
        })
    }

    /// Merges runs until no merge is due. Meanwhile, other runs are only appended.
    pub fn merge_runs(&self) -> Result<()> {
        while self.merge_list(|version| &mut version.table.runs)?
            | self.merge_list(|version| &mut version.locations)?
        {}
        Ok(())
    }

    /// Runs one merge in the list that `select_list` returns. Returns false if none is due.
    fn merge_list(&self, select_list: fn(&mut Version) -> &mut RunList) -> Result<bool> {
        let runs = select_list(&mut self.version.lock()).clone();
        let Some(merge) = self.files.directory.merge_runs(&runs)? else {
            return Ok(false);
        };
        self.change_version(|version| merge.replace_inputs(select_list(version)))?;
        merge.remove_inputs().map(|()| true)
    }

    /// Stores the changed version, and makes the ledger state of its block read from it.
    fn change_version(&self, apply_change: impl FnOnce(&mut Version)) -> Result<()> {
        let _guard = self.commit_lock.lock();
        let mut version = self.get_version();
        apply_change(&mut version);
        self.files.commit_manifest(&(&version).into())?;
        publish_locations(&self.tables, &version);
        let table_height = version.progress.height;
        let states = self.states.lock().clone();
        for (_, state) in states.iter().filter(|(height, _)| *height == table_height) {
            state.attach_table(Arc::new(version.table.clone()));
        }
        self.states
            .lock()
            .retain(|(height, _)| *height >= table_height);
        // Released after the lock, because closing a large deleted file is slow.
        let _previous = std::mem::replace(&mut *self.version.lock(), version);
        Ok(())
    }
}

fn publish_locations(tables: &Tables, version: &Version) {
    let is_covered = |height| version.progress.has_locations(height);
    let runs = version.locations.clone();
    tables.locations.set_runs(runs, is_covered);
}
