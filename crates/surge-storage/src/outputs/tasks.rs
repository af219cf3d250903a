//! The two background tasks: one turns deltas into runs, and one merges runs.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use surge_consensus::Height;
use surge_ledger::LedgerState;

use super::delta::TableChange;
use super::files::{OutputFiles, Version};
use crate::error::{Result, StorageError};
use crate::reader::Reader;
use crate::schema::Tables;

/// Fewest runs that a merge reads. More would save rewrites, and add probes to each lookup.
const MIN_MERGED_RUN_COUNT: usize = 4;

/// What the writer and the tasks share.
pub struct SharedState {
    pub files: OutputFiles,
    tables: Arc<Tables>,
    version: Mutex<Version>,
    /// Held while the version changes, so that a reader of `version` never waits for the disk.
    commit_lock: Mutex<()>,
    /// The states of the durably confirmed blocks from that of `version` on, oldest first.
    states: Mutex<Vec<(Height, LedgerState)>>,
    pub is_stopping: AtomicBool,
    /// The error of a task, until the writer takes it.
    pub error: Mutex<Option<StorageError>>,
}

impl SharedState {
    pub fn new(files: OutputFiles, tables: Arc<Tables>, version: Version) -> Self {
        Self {
            files,
            tables,
            version: Mutex::new(version),
            commit_lock: Mutex::default(),
            states: Mutex::default(),
            is_stopping: AtomicBool::default(),
            error: Mutex::default(),
        }
    }

    pub fn get_version(&self) -> Version {
        self.version.lock().clone()
    }

    pub fn add_state(&self, height: Height, state: LedgerState) {
        self.states.lock().push((height, state));
    }

    /// Follows the confirmed chain, and in between corrects provisional positions.
    pub fn update_table(&self, request_merge: impl Fn()) -> Result<()> {
        loop {
            let height = self.states.lock().iter().map(|(height, _)| *height).max();
            if !self.apply_deltas(height.unwrap_or(0))? && !self.correct_positions()? {
                return Ok(());
            }
            request_merge();
        }
    }

    /// Adds one run with deltas up to `max_height`. Returns false if the table has them all.
    pub fn apply_deltas(&self, max_height: Height) -> Result<bool> {
        let Version {
            mut progress,
            table,
        } = self.get_version();
        if progress.height >= max_height {
            return Ok(false);
        }
        let mut change = TableChange::new(&table);
        while progress.height < max_height && !change.buffer.is_full() {
            progress.height += 1;
            change.apply_delta(&self.create_reader(), progress.height)?;
        }
        self.append_change(change, progress).map(|()| true)
    }

    /// Corrects the outputs of one block. Returns false if the next block is not indexed yet.
    fn correct_positions(&self) -> Result<bool> {
        let Version {
            mut progress,
            table,
        } = self.get_version();
        let Some(height) = progress.unpositioned_heights.next() else {
            return Ok(false);
        };
        let Some(ids) = self.create_reader().get_transaction_ids(height)? else {
            return Ok(false);
        };
        let mut change = TableChange::new(&table);
        change.set_positions(height, &ids)?;
        self.append_change(change, progress).map(|()| true)
    }

    fn append_change(&self, change: TableChange, progress: super::Progress) -> Result<()> {
        self.check_running()?;
        let run = self.files.create_run(change.buffer.into_sorted_entries())?;
        self.change_version(|version| {
            version.progress = progress;
            version.table.runs.extend(run);
        })
    }

    /// Merges runs until no merge is due. Meanwhile, other runs are only appended.
    pub fn merge_runs(&self) -> Result<()> {
        loop {
            let mut inputs = self.get_version().table;
            let sizes = Vec::from_iter(inputs.runs.iter().map(|run| run.byte_count()));
            let Some(indexes) = select_merge(&sizes, self.files.get_free_bytes()? / 2) else {
                return Ok(());
            };
            inputs.runs.drain(..indexes.start);
            let entries = inputs.scan_prefix(&[], false);
            let run = self
                .files
                .create_run(entries.map(|entry| self.check_running().and(entry)))?;
            self.change_version(|version| drop(version.table.runs.splice(indexes, run)))?;
            inputs
                .runs
                .iter()
                .try_for_each(|run| self.files.remove_run(run))?;
        }
    }

    /// Stores the changed version, and makes the ledger state of its block read from it.
    fn change_version(&self, apply_change: impl FnOnce(&mut Version)) -> Result<()> {
        let _guard = self.commit_lock.lock();
        let mut version = self.get_version();
        apply_change(&mut version);
        self.files.commit_version(&version)?;
        let table_height = version.progress.height;
        let states = self.states.lock().clone();
        for (_, state) in states.iter().filter(|(height, _)| *height == table_height) {
            state.attach_table(Arc::new(version.table.clone()));
        }
        self.states
            .lock()
            .retain(|(height, _)| *height >= table_height);
        *self.version.lock() = version;
        Ok(())
    }

    fn check_running(&self) -> Result<()> {
        match self.is_stopping.load(Ordering::Relaxed) {
            true => Err(StorageError::Closed),
            false => Ok(()),
        }
    }

    fn create_reader(&self) -> Reader {
        Reader::new(
            self.tables.clone(),
            self.version.lock().table.corruption.clone(),
        )
    }
}

/// Returns the longest suffix of runs with these `sizes` that has at most `max_bytes`, and whose
/// oldest run is at most half of it. So an entry is rewritten only when its run doubles.
pub(super) fn select_merge(sizes: &[u64], max_bytes: u64) -> Option<Range<usize>> {
    let is_due =
        |start: &usize| (2 * sizes[*start]..=max_bytes).contains(&sizes[*start..].iter().sum());
    Some((0..=sizes.len().checked_sub(MIN_MERGED_RUN_COUNT)?).find(is_due)?..sizes.len())
}
