//! Deletes the bodies, manifests and bundles of old blocks. Headers and indexes stay, so every
//! transaction keeps its status and its position.

use surge_consensus::ChainConfig;
use surge_crypto::codec;
use surge_protocol::{Object, ObjectKey, diffusion::MAX_CLOCK_SKEW};

use crate::error::Result;
use crate::reader::require;
use crate::schema::Prefix;
use crate::writer::Writer;

/// Bounds the time for which one call delays other writes.
const MAX_DELETION_COUNT: usize = 5_000;

impl Writer {
    /// Deletes objects that none of the newest `retained_block_count` confirmed blocks references.
    pub fn prune_history(&self, config: &ChainConfig, retained_block_count: u64) -> Result<()> {
        let (reader, tables) = (self.create_reader(), &self.tables);
        let get_block = |height| require(reader.get_block(height)?, format_args!("block {height}"));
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
        let end_slot = get_block(pruned_height)?
            .slot()
            .saturating_sub(sharing_slots);

        let mut batch = tables.engine.batch();
        let mut height = reader
            .get_value(&tables.chain, Prefix::PruneCursor.to_key())?
            .unwrap_or(0);
        while batch.len() < MAX_DELETION_COUNT
            && let record = get_block(height)?
            && record.slot() < end_slot
        {
            for hash in record.block.iter_eb_hashes() {
                if let Some(Object::Manifest(manifest)) =
                    reader.get_object(&ObjectKey::Manifest(hash))
                {
                    ObjectKey::iter_endorser_block(&manifest)
                        .for_each(|key| batch.remove(&tables.objects, codec::encode(&key)));
                }
            }
            batch.remove(
                &tables.objects,
                codec::encode(&ObjectKey::Body(record.block.hash)),
            );
            height += 1;
        }
        batch.insert(
            &tables.chain,
            Prefix::PruneCursor.to_key(),
            codec::encode(&height),
        );
        batch.insert(
            &tables.chain,
            Prefix::Pruned.to_key(),
            codec::encode(&pruned_height),
        );
        Ok(batch.commit()?)
    }
}
