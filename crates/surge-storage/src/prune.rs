//! Deletes the bodies, manifests and bundles of old blocks. Headers and indexes stay, so every
//! transaction keeps its status and its position.

use fjall::OwnedWriteBatch;
use surge_consensus::ChainConfig;
use surge_crypto::codec;
use surge_ledger::Slot;
use surge_protocol::{ConfirmedBlock, Object, ObjectKey, diffusion::MAX_CLOCK_SKEW};

use crate::error::Result;
use crate::reader::Reader;
use crate::schema::Prefix;
use crate::writer::Writer;

/// Bounds the time for which one call delays other writes.
const MAX_DELETION_COUNT: usize = 5_000;

impl Writer {
    /// Deletes objects that none of the newest `retained_block_count` confirmed blocks references.
    pub fn prune_history(&self, config: &ChainConfig, retained_block_count: u64) -> Result<()> {
        let (reader, tables) = (self.create_reader(), &self.tables);
        let pruned_height = self
            .confirmed_height
            .saturating_sub(retained_block_count)
            .min(
                self.history_gap
                    .first_height()
                    .map_or(u64::MAX, |height| height - 1),
            )
            .max(reader.get_pruned_height()?);
        // Blocks that are at most this far apart can reference the same bundle.
        let lane = &config.lane;
        let lead_ms = lane.vote_deadline_ms + MAX_CLOCK_SKEW.as_millis() as u64;
        let sharing_slots =
            config.count_slots(lead_ms + lane.bundle_lifetime_ms + lane.max_commit_age_ms);
        let end_slot = reader
            .require_block(pruned_height)?
            .slot()
            .saturating_sub(sharing_slots);

        // A peer that syncs from a snapshot verifies the certificates in the bodies of up to two epochs.
        let epoch = config.get_epoch(reader.require_block(self.confirmed_height)?.slot());
        let body_end_slot = epoch.saturating_sub(1) * config.consensus.epoch_length_slots;

        let mut batch = tables.engine.batch();
        remove_objects(
            &mut batch,
            &reader,
            Prefix::PruneCursor,
            end_slot,
            list_eb_keys,
        )?;
        remove_objects(
            &mut batch,
            &reader,
            Prefix::BodyPruneCursor,
            end_slot.min(body_end_slot),
            |_, block| vec![ObjectKey::Body(block.hash)],
        )?;
        batch.insert(
            &tables.chain,
            Prefix::Pruned.to_key(),
            codec::encode(&pruned_height),
        );
        Ok(batch.commit()?)
    }
}

/// Removes the objects of the blocks from the height that `cursor` stores up to `end_slot`.
fn remove_objects(
    batch: &mut OwnedWriteBatch,
    reader: &Reader,
    cursor: Prefix,
    end_slot: Slot,
    list_keys: fn(&Reader, &ConfirmedBlock) -> Vec<ObjectKey>,
) -> Result<()> {
    let (tables, max_length) = (&reader.tables, batch.len() + MAX_DELETION_COUNT);
    let mut height = reader
        .get_value(&tables.chain, cursor.to_key())?
        .unwrap_or(0);
    while batch.len() < max_length
        && let record = reader.require_block(height)?
        && record.slot() < end_slot
    {
        for key in list_keys(reader, &record.block) {
            batch.remove(&tables.objects, codec::encode(&key));
        }
        height += 1;
    }
    batch.insert(&tables.chain, cursor.to_key(), codec::encode(&height));
    Ok(())
}

fn list_eb_keys(reader: &Reader, block: &ConfirmedBlock) -> Vec<ObjectKey> {
    let mut keys = Vec::new();
    for hash in block.iter_eb_hashes() {
        if let Some(Object::Manifest(manifest)) = reader.get_object(&ObjectKey::Manifest(hash)) {
            keys.extend(ObjectKey::iter_endorser_block(&manifest));
        }
    }
    keys
}
