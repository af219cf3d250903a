//! The UTxO set on disk, with its indexes, as a list of immutable sorted runs.
//!
//! A confirmation stores only its block's delta. A background task turns the durable deltas into a
//! run, and makes the block's ledger state read from the new list. Older states keep their own list,
//! so they need neither a lock nor a snapshot. A restart reads the index of each run, and the deltas
//! that no run has yet.

mod delta;
mod entry;
mod files;
mod run;
mod table;
mod tasks;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use surge_consensus::{AppliedBlock, Height};

pub use self::delta::store_delta;
pub use self::entry::{Entry, get_position};
pub use self::files::{OutputFiles, Progress, Version};
use self::tasks::SharedState;
use crate::error::Result;
use crate::reader::Reader;
use crate::worker::Worker;

/// The writer's handle. Dropping it cancels the tasks and waits for them.
pub struct OutputStore {
    store_path: PathBuf,
    shared: Arc<SharedState>,
    /// Owns the merging worker. `None` while a replacement is staged.
    updater: Option<Worker<()>>,
}

impl OutputStore {
    /// Opens the UTxO set, and brings it to `confirmed_height`, which must be durable.
    pub fn open(store_path: &Path, reader: &Reader, confirmed_height: Height) -> Result<Self> {
        let files = OutputFiles::new(store_path, reader.corruption.clone())?;
        let version = files.recover_version(confirmed_height)?;
        let shared = Arc::new(SharedState::new(files, reader.tables.clone(), version));
        while shared.apply_deltas(confirmed_height)? {}
        let merger = spawn_task("utxo-merge", &shared, SharedState::merge_runs)?;
        let updater = spawn_task("utxo-update", &shared, move |shared| {
            shared.update_table(|| merger.try_send(()))
        })?;
        Ok(Self {
            store_path: store_path.into(),
            shared,
            updater: Some(updater),
        })
    }

    pub fn get_version(&self) -> Version {
        self.shared.get_version()
    }

    /// Reports that `block` is durably confirmed.
    pub fn add_block(&self, block: &AppliedBlock) {
        self.shared.add_state(block.height, block.ledger.clone());
        self.request_update();
    }

    /// Call it when a skipped block has been indexed.
    pub fn request_update(&self) {
        if let Some(updater) = &self.updater {
            updater.try_send(());
        }
    }

    /// Fails if a task has failed.
    pub fn check_tasks(&self) -> Result<()> {
        self.shared.error.lock().take().map_or(Ok(()), Err)
    }

    /// Writes the set after `block`, to which no deltas lead.
    pub fn stage_replacement(&mut self, block: &AppliedBlock) -> Result<()> {
        self.stop_tasks();
        let Version {
            mut progress,
            table,
        } = self.get_version();
        let start = progress
            .unpositioned_heights
            .next()
            .unwrap_or(progress.height + 1);
        let find_position = |reference: &_| {
            let stored = table.find_output(reference)?;
            Ok(
                stored.map_or(get_position(block.height, u32::MAX), |(position, _)| {
                    position
                }),
            )
        };
        let files = &self.shared.files;
        files.stage_version(&files.import_block(block, start..block.height + 1, find_position)?)
    }

    /// Switches to the staged set of `block`, whose confirmation must be durable.
    pub fn commit_replacement(&mut self, reader: &Reader, block: &AppliedBlock) -> Result<()> {
        *self = Self::open(&self.store_path, reader, block.height)?;
        block
            .ledger
            .attach_table(Arc::new(self.get_version().table));
        self.add_block(block);
        Ok(())
    }

    fn stop_tasks(&mut self) {
        self.shared.is_stopping.store(true, Ordering::Relaxed);
        self.updater = None;
    }
}

impl Drop for OutputStore {
    fn drop(&mut self) {
        self.stop_tasks();
    }
}

/// Returns a worker that runs `task` at least once after each request.
fn spawn_task(
    name: &str,
    shared: &Arc<SharedState>,
    task: impl Fn(&SharedState) -> Result<()> + Send + 'static,
) -> Result<Worker<()>> {
    let shared = shared.clone();
    Worker::spawn(name, 1, move |()| {
        if let Err(error) = task(&shared) {
            shared.error.lock().get_or_insert(error);
        }
    })
}
