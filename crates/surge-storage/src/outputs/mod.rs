//! The UTxO set on disk, as a list of [runs](crate::runs).
//!
//! A confirmation stores only its block's delta. A background task turns the durable deltas of several
//! blocks into runs of outputs and of transaction locations, and makes the last block's ledger state
//! read from the new list. Older states keep their own list. A restart reads the index of each run,
//! and the deltas that no run has yet.

mod change;
mod delta;
mod files;
mod keys;
mod order;
mod table;
mod tasks;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use itertools::Itertools;
use surge_consensus::{AppliedBlock, Height};
use surge_ledger::{Output, OutputReference, Position, get_position};

pub use self::change::apply_updates;
pub use self::delta::store_delta;
pub use self::files::{Manifest, OutputFiles, Progress, Version};

pub use self::order::OutputOrder;
use self::tasks::SharedState;
use crate::error::Result;
use crate::reader::Reader;
use crate::worker::Worker;

/// The writer's handle. Dropping it cancels the tasks and waits for them.
pub struct OutputStore {
    shared: Arc<SharedState>,
    /// Owns the merging worker. `None` while a replacement is staged.
    updater: Option<Worker<()>>,
}

impl OutputStore {
    /// Opens the UTxO set, and brings it to `confirmed_height`, which must be durable.
    pub fn open(reader: &Reader, confirmed_height: Height) -> Result<Self> {
        let files = OutputFiles::new(&reader.tables.store_path, reader.corruption.clone())?;
        let version = files.recover_version(confirmed_height)?;
        let shared = Arc::new(SharedState::recover(
            files,
            reader,
            version,
            confirmed_height,
        )?);
        let merger = spawn_task("utxo-merge", &shared, SharedState::merge_runs)?;
        let updater = spawn_task("utxo-update", &shared, move |shared| {
            shared.update_runs(|| _ = merger.try_send(()))
        })?;
        Ok(Self {
            shared,
            updater: Some(updater),
        })
    }

    pub fn get_version(&self) -> Version {
        self.shared.get_version()
    }

    /// Reports that `block` is durably confirmed.
    pub fn add_block(&self, block: &AppliedBlock) {
        self.shared.add_block(block);
        self.request_update();
    }

    /// Keeps the runs from advancing beyond `height`, up to which the spent outputs are durable.
    pub fn set_max_flush_height(&self, height: Height) {
        if self.shared.max_flush_height.swap(height, Ordering::Relaxed) < height {
            self.request_update();
        }
    }

    /// Call it when a skipped block has been indexed.
    pub fn request_update(&self) {
        if let Some(updater) = &self.updater {
            updater.try_send(());
        }
    }

    /// Makes the runs advance to `height`, which must be durably confirmed.
    #[cfg(test)]
    pub fn request_flush(&self, height: Height) {
        let flush_height = &self.shared.flush_height;
        flush_height.store(height, Ordering::Relaxed);
        self.request_update();
    }

    /// Starts the work that queries have requested, and fails if a task has failed.
    pub fn poll_tasks(&self) -> Result<()> {
        if self.shared.is_index_due() {
            self.request_update();
        }
        self.shared.error.lock().take().map_or(Ok(()), Err)
    }

    /// Writes the set after `block`, to which no deltas lead from the confirmed block, `base`.
    pub fn stage_replacement(&mut self, base: &AppliedBlock, block: &AppliedBlock) -> Result<()> {
        self.stop_tasks();
        let Version {
            mut progress,
            table,
            locations,
        } = self.get_version();
        let start = progress
            .unindexed_heights
            .next()
            .unwrap_or(progress.height + 1);
        let files = &self.shared.files;
        files.directory.set_cancelled(false);
        let version = Version {
            progress: Progress {
                height: block.height,
                unindexed_heights: start..block.height + 1,
                has_positions: Some(true),
            },
            table: files.import_outputs(merge_positions(base, block), table.has_index)?,
            locations,
        };
        files.stage_manifest(&(&version).into())
    }

    /// Switches to the staged set of `block`, whose confirmation must be durable.
    pub fn commit_replacement(&mut self, reader: &Reader, block: &AppliedBlock) -> Result<()> {
        *self = Self::open(reader, block.height)?;
        block
            .ledger
            .attach_table(Arc::new(self.get_version().table));
        self.add_block(block);
        Ok(())
    }

    fn stop_tasks(&mut self) {
        self.shared.files.directory.set_cancelled(true);
        self.updater = None;
    }
}

impl Drop for OutputStore {
    fn drop(&mut self) {
        self.stop_tasks();
    }
}

/// Iterates over the outputs after `block`. No hash covers a position before protocol version 5, so
/// an output of `base` keeps its own, and any other follows those.
fn merge_positions(
    base: &AppliedBlock,
    block: &AppliedBlock,
) -> impl Iterator<Item = (OutputReference, Position, Output)> {
    let is_base_positioned = base.ledger.get_unpositioned_heights().is_empty();
    let min_position = get_position(base.height + 1, 0);
    let pairs = (block.ledger.iter_positioned_outputs())
        .merge_join_by(base.ledger.iter_positioned_outputs(), |left, right| {
            left.0.cmp(&right.0)
        });
    pairs.filter_map(move |pair| {
        let (new, old) = pair.left_and_right();
        let (reference, position, output) = new?;
        let position = match old {
            Some((_, own_position, _)) if is_base_positioned => own_position,
            Some(_) => position,
            None => position.max(min_position),
        };
        Some((reference, position, output))
    })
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
