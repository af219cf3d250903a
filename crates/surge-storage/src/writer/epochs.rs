//! Stores the proof of each epoch, and the committees of the epochs that a snapshot skips.

use std::sync::Arc;

use minicbor::bytes::ByteSlice;
use surge_consensus::{AppliedBlock, EpochContext, EpochProof, EpochSummary};
use surge_crypto::codec;
use surge_ledger::Slot;

use super::BatchBuilder;
use crate::error::Result;
use crate::reader::require;
use crate::schema::Prefix;

impl BatchBuilder<'_> {
    /// Stores the proof of the epoch of `block`, if this is its first block with a suitable certificate.
    /// No node confirms a block of a later epoch without such a certificate.
    pub(super) fn add_epoch_proof(&mut self, block: &AppliedBlock) -> Result<()> {
        let index = block.praos.context().snapshot_index;
        if self.writer.proved_snapshot_index == Some(index) {
            return Ok(());
        }
        let certificate = self.find_finality_proof(block.height)?;
        if let Some(proof) = certificate.and_then(|certificate| EpochProof::new(block, certificate))
        {
            self.store_epoch_proof(index, &codec::encode(&proof));
            self.writer.proved_snapshot_index = Some(index);
        }
        Ok(())
    }

    pub(super) fn store_epoch_proof(&mut self, snapshot_index: u64, proof: &[u8]) {
        let key = Prefix::EpochProof.join_number(snapshot_index);
        (self.batch).insert(
            &self.reader.tables.objects,
            key,
            codec::encode(<&ByteSlice>::from(proof)),
        );
    }

    pub(super) fn store_epoch(&mut self, summary: &EpochSummary) {
        let (tables, index) = (&self.reader.tables, summary.snapshot_index);
        (self.batch).insert(
            &tables.chain,
            Prefix::Epoch.join_number(summary.epoch),
            codec::encode(summary),
        );
        if !self.writer.stake_snapshots.contains_key(&index) {
            let version = codec::encode(&summary.parameters.protocol_version);
            (self.batch).insert(
                &tables.chain,
                Prefix::SnapshotVersion.join_number(index),
                version,
            );
            (self.batch).insert(
                &tables.objects,
                Prefix::Stake.join_number(index),
                codec::encode(&summary.stake),
            );
        }
    }

    /// Returns the context of a skipped block at `slot`, or of one of its anchors.
    pub(super) fn read_context(&mut self, slot: Slot) -> Result<Arc<EpochContext>> {
        let writer = &mut *self.writer;
        let epoch = writer.config.get_epoch(slot);
        if let Some(context) =
            (writer.indexed_epoch.clone()).filter(|context| context.epoch == epoch)
        {
            return Ok(context);
        }
        let summary = require(
            self.reader.get_epoch(epoch)?,
            format_args!("the summary of epoch {epoch}"),
        )?;
        Ok((writer.indexed_epoch)
            .insert(summary.to_context(&writer.config))
            .clone())
    }
}
