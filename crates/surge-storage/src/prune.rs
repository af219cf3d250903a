//! Deletes the bodies, manifests and bundles of old blocks. Headers and indexes stay, so every
//! transaction keeps its status and its position.
//!
//! Data stays for another 310 s of the chain, because a later block can reference the same bundle.
//! The bodies of the current and the previous epoch stay too, so that a peer can replay a quiet
//! chain. If there is a history index, a block is pruned only once that index has it in a table.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use fjall::OwnedWriteBatch;
use surge_consensus::{BlockHash, ChainConfig, Height};
use surge_core::{ConfirmedBlock, MAX_CLOCK_SKEW, Object, ObjectKey};
use surge_crypto::codec;
use surge_ledger::Slot;

use crate::engine::Engine;
use crate::error::{Result, StorageError};
use crate::reader::Reader;
use crate::schema::Prefix;
use crate::script_outcomes::{complete_record, store_failed_indexes, store_pruned_outcomes};
use crate::writer::Writer;
use crate::{Database, HistoryIndex};

/// Bounds the time for which one call delays other writes.
pub const MAX_DELETION_COUNT: usize = 5_000;
/// Most confirmations for which a block is kept after the history index has made it searchable.
const MAX_FEED_DELAY_BLOCK_COUNT: u64 = 64;

/// Free space below which pruning also compacts. Admission stops at half of this.
const LOW_FREE_BYTES: u64 = 1 << 30;
/// Passes that leave about 1% of the stale files.
const RECLAMATION_PASS_COUNT: usize = 20;
/// Deletions that justify another series of passes.
const RECLAMATION_DELETION_COUNT: usize = 1_000;

/// Calls of [`Database::prune_history`] that stop at an unreadable block, so that a peer can supply it.
const MAX_READ_FAILURE_COUNT: u32 = 3;

/// The blocks whose objects pruning needs and has failed to read.
#[derive(Default)]
pub struct UnreadableBlocks {
    failure_counts: BTreeMap<Height, u32>,
    unreported_height: Option<Height>,
}

impl UnreadableBlocks {
    /// Counts a failed read at `height`, and returns whether pruning must stop there for now.
    pub fn request_retry(&mut self, height: Height) -> bool {
        let failure_count = self.failure_counts.remove(&height).unwrap_or(0) + 1;
        let is_retried = failure_count <= MAX_READ_FAILURE_COUNT;
        if is_retried {
            self.failure_counts.insert(height, failure_count);
            self.unreported_height = Some(height);
        }
        is_retried
    }
}

/// The progress of the current series of passes. One is due after each start.
#[derive(Default)]
pub struct Reclamation {
    pass_count: usize,
    deletion_count: usize,
}

impl Reclamation {
    fn add_deletions(&mut self, count: usize) {
        self.deletion_count += count;
        if self.deletion_count >= RECLAMATION_DELETION_COUNT {
            *self = Self::default();
        }
    }
}

/// How far the history index lets pruning advance.
///
/// A feed waits until the index has reached the confirmed block, and then reads the transactions
/// that match. After a catch-up, these can be far below the retained blocks.
#[derive(Default)]
pub struct IndexProgress {
    /// The height up to which the index is durable and searchable.
    height: Height,
    /// The values of `height` that pruning has seen and may not reach yet, oldest first.
    recent_heights: VecDeque<Height>,
    prunable_height: Height,
    /// The height up to which the tables of the index, and not only its journal, have the blocks.
    flushed_height: Height,
    engine: Weak<Engine>,
}

impl IndexProgress {
    /// Returns the newest observed height of the index that is at most `max_height`.
    fn advance_to(&mut self, max_height: Height) -> Height {
        if self.recent_heights.back() != Some(&self.height) {
            self.recent_heights.push_back(self.height);
        }
        while let Some(height) = self
            .recent_heights
            .pop_front_if(|height| *height <= max_height)
        {
            self.prunable_height = height;
        }
        self.prunable_height
    }

    /// Writes the blocks up to `max_height` to the tables of the index, and returns the greatest such
    /// height that those have. Damage in a journal loses every later batch that no table has.
    fn flush_index(&mut self, max_height: Height) -> Height {
        if self.flushed_height < max_height
            && let Some(engine) = self.engine.upgrade()
        {
            match engine.flush_all_keyspaces() {
                Ok(()) => self.flushed_height = self.height,
                Err(error) => tracing::warn!(%error, "cannot flush the history index"),
            }
        }
        self.flushed_height.min(max_height)
    }
}

impl Database {
    /// Makes `index` durable, so that pruning may delete the blocks that it covers. Call it
    /// whenever `index` has reached the confirmed block.
    pub fn commit_history_index(&self, index: &HistoryIndex) -> Result<()> {
        let height = index.get_range()?.map_or(0, |range| range.height);
        if height != self.index_progress.lock().height {
            index.sync()?;
            let mut progress = self.index_progress.lock();
            (progress.height, progress.engine) = (height, Arc::downgrade(&index.engine));
        }
        Ok(())
    }

    /// Deletes some of the transaction data below the newest `retained_block_count` confirmed
    /// blocks, but none that an existing history index still needs. The work of one call is
    /// bounded, so call it periodically.
    pub fn prune_history(&self, retained_block_count: u64) -> Result<()> {
        // First, because the runs of the UTxO set wait for it.
        self.store_spent_outputs()?;
        self.reclaim_space(self.get_free_bytes()?)?;
        self.prune_spent_outputs()?;
        let confirmed_height = self.run_writer(|writer, _, _| Ok(writer.confirmed_height))?;
        let mut max_height = confirmed_height.saturating_sub(retained_block_count);
        if self.get_history_path().try_exists()? {
            let delay_count = retained_block_count.min(MAX_FEED_DELAY_BLOCK_COUNT);
            let mut progress = self.index_progress.lock();
            let indexed_height = progress.advance_to(confirmed_height.saturating_sub(delay_count));
            max_height = progress.flush_index(max_height.min(indexed_height));
        }
        self.run_writer(|writer, _, _| {
            let unreadable = &mut self.unreadable_blocks.lock();
            let (batch, deletion_count) =
                match writer.build_prune_batch(&self.opener.config, max_height, unreadable) {
                    // Nothing was written, so the writer stays usable.
                    Err(error @ StorageError::Io(_)) => return Ok(Err(error)),
                    result => result?,
                };
            batch.commit()?;
            self.reclamation.lock().add_deletions(deletion_count);
            Ok(Ok(()))
        })?
    }

    /// Returns a block that [`Self::prune_history`] has failed to read, and that a peer should supply.
    pub fn take_unreadable_height(&self) -> Option<Height> {
        self.unreadable_blocks.lock().unreported_height.take()
    }

    /// Starts to free the space of pruned objects, if `free_bytes` is low and a pass is due.
    pub(crate) fn reclaim_space(&self, free_bytes: u64) -> Result<()> {
        if free_bytes >= LOW_FREE_BYTES
            || self.reclamation.lock().pass_count >= RECLAMATION_PASS_COUNT
        {
            return Ok(());
        }
        self.run_writer(|writer, _, _| {
            let tables = &writer.tables;
            let is_queued = tables.engine.reclaim_space(&tables.objects)?;
            self.reclamation.lock().pass_count += usize::from(is_queued);
            Ok(())
        })
    }
}

impl Writer {
    /// Returns a batch that deletes objects that no block above `max_height` references, and their number.
    fn build_prune_batch(
        &self,
        config: &ChainConfig,
        max_height: Height,
        unreadable: &mut UnreadableBlocks,
    ) -> Result<(OwnedWriteBatch, usize)> {
        let (reader, tables) = (self.create_reader(), &self.tables);
        let old_height = reader.get_pruned_height()?;
        let max_height = reader.find_prunable_height(max_height)?;
        // Pruning passes all skipped blocks of one import at once, because only the last may have a record.
        let max_height = match self.history_gap.find_range(max_height) {
            Some(heights) if max_height + 1 < heights.end => heights.start - 1,
            _ => max_height,
        }
        .max(old_height);
        let mut batch = tables.engine.batch();
        let pruned_height =
            store_failed_indexes(&mut batch, &reader, old_height + 1..=max_height, unreadable)?;
        // Blocks that are at most this far apart can reference the same bundle.
        let lane = &config.lane;
        // `min_commit_age_ms` bounds the vote deadline of every epoch.
        let lead_ms = lane.min_commit_age_ms + MAX_CLOCK_SKEW.as_millis() as u64;
        let sharing_slots =
            config.count_slots(lead_ms + lane.bundle_lifetime_ms + lane.max_commit_age_ms);
        let pruned_slot = reader.require_block(pruned_height)?.slot();
        let end_slot = store_pruned_outcomes(
            &mut batch,
            &reader,
            Prefix::PruneCursor,
            pruned_slot,
            unreadable,
        )?
        .saturating_sub(sharing_slots);

        // Bodies are small, and let a peer replay a quiet chain without a history gap.
        let epoch = config.get_epoch(reader.require_block(self.confirmed_height)?.slot());
        let body_end_slot = epoch.saturating_sub(1) * config.consensus.epoch_length_slots;
        let body_end_slot = store_pruned_outcomes(
            &mut batch,
            &reader,
            Prefix::BodyPruneCursor,
            end_slot.min(body_end_slot),
            unreadable,
        )?;

        let record_count = batch.len();
        remove_objects(
            &mut batch,
            &reader,
            Prefix::PruneCursor,
            end_slot,
            list_eb_keys,
            unreadable,
        )?;
        remove_objects(
            &mut batch,
            &reader,
            Prefix::BodyPruneCursor,
            body_end_slot,
            list_body_key,
            unreadable,
        )?;
        // The other two items are the cursors.
        let deletion_count = batch.len() - record_count - 2;
        batch.insert(
            &tables.chain,
            Prefix::Pruned.to_key(),
            codec::encode(&pruned_height),
        );
        Ok((batch, deletion_count))
    }

    /// Stores the script outcomes of the block `hash`, whose objects have just been written, if it is
    /// confirmed. It deletes those objects again if pruning has passed them.
    pub fn complete_fetched_block(&self, hash: &BlockHash) -> Result<()> {
        match self.build_completion_batch(hash) {
            Err(StorageError::Io(error)) => {
                tracing::warn!(%error, %hash, "cannot read a fetched block")
            }
            batch => batch?.commit()?,
        }
        Ok(())
    }

    fn build_completion_batch(&self, hash: &BlockHash) -> Result<OwnedWriteBatch> {
        let (reader, tables) = (self.create_reader(), &self.tables);
        let mut batch = tables.engine.batch();
        let height = reader.get_block_height(hash)?;
        let Some(height) = height.filter(|height| !self.history_gap.contains(*height)) else {
            return Ok(batch);
        };
        let record = reader.require_block(height)?;
        complete_record(&mut batch, &reader, record.clone())?;
        for (cursor, list_keys) in [
            (Prefix::PruneCursor, list_eb_keys as ListKeys),
            (Prefix::BodyPruneCursor, list_body_key),
        ] {
            if reader.get_prune_cursor(cursor)? > height {
                for key in list_keys(&reader, &record.block)? {
                    batch.remove(&tables.objects, codec::encode(&key));
                }
            }
        }
        Ok(batch)
    }
}

impl Reader {
    /// Returns the next height whose objects the deletion with `cursor` reaches.
    pub(crate) fn get_prune_cursor(&self, cursor: Prefix) -> Result<Height> {
        let height = self.get_value(&self.tables.chain, cursor.to_key())?;
        Ok(height.unwrap_or(0))
    }
}

type ListKeys = fn(&Reader, &ConfirmedBlock) -> Result<Vec<ObjectKey>>;

/// Removes the objects of the blocks from the height that `cursor` stores up to `end_slot`.
fn remove_objects(
    batch: &mut OwnedWriteBatch,
    reader: &Reader,
    cursor: Prefix,
    end_slot: Slot,
    list_keys: ListKeys,
    unreadable: &mut UnreadableBlocks,
) -> Result<()> {
    let (tables, max_length) = (&reader.tables, batch.len() + MAX_DELETION_COUNT);
    let gap = reader.get_history_gap()?;
    let mut height = gap.skip_to_last(reader.get_prune_cursor(cursor)?);
    while batch.len() < max_length
        && let record = reader.require_block(height)?
        && record.slot() < end_slot
    {
        let keys = match list_keys(reader, &record.block) {
            Err(StorageError::Io(_)) if unreadable.request_retry(height) => break,
            Err(StorageError::Io(error)) => {
                tracing::warn!(%error, height, "keeping the bundles of an unreadable manifest");
                Vec::new()
            }
            keys => keys?,
        };
        for key in keys {
            batch.remove(&tables.objects, codec::encode(&key));
        }
        height = gap.skip_to_last(height + 1);
    }
    batch.insert(&tables.chain, cursor.to_key(), codec::encode(&height));
    Ok(())
}

fn list_body_key(_: &Reader, block: &ConfirmedBlock) -> Result<Vec<ObjectKey>> {
    Ok(vec![ObjectKey::Body(block.hash)])
}

fn list_eb_keys(reader: &Reader, block: &ConfirmedBlock) -> Result<Vec<ObjectKey>> {
    let mut keys = Vec::new();
    for hash in block.iter_eb_hashes() {
        match reader.read_object(&ObjectKey::Manifest(hash)) {
            Ok(Some(Object::Manifest(manifest))) => {
                keys.extend(ObjectKey::iter_endorser_block(&manifest))
            }
            // Skipping the manifest would keep its bundles for good.
            Err(error @ StorageError::Io(_)) => return Err(error),
            _ => {}
        }
    }
    Ok(keys)
}
