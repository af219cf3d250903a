//! Confirms the blocks up to a snapshot, and indexes their transactions once they have arrived.

use itertools::Itertools;
use surge_crypto::codec;
use surge_protocol::{BlockData, ObjectKey, SnapshotImport};

use super::{BatchBuilder, store_summary};
use crate::error::Result;
use crate::indexing::{advance_markers, store_block_record, store_transaction_ids};
use crate::schema::{BlockRecord, CommitRecord, Prefix};
use crate::spenders::index_spends;

impl BatchBuilder<'_> {
    pub(super) fn import_snapshot(&mut self, import: &SnapshotImport) -> Result<()> {
        if !self.is_next_height(import.heights().start)? {
            return Ok(());
        }
        let (tables, target) = (&self.reader.tables.clone(), &import.target);
        self.writer.outputs.stage_replacement(target)?;
        self.skip_target = Some(target.clone());
        for (skipped, block) in import.iter_entries() {
            self.keep_object(ObjectKey::Body(block.hash));
            let commits = skipped.commits.iter().zip(skipped.body.commits());
            let commits = commits.map(|(verified, commit)| CommitRecord {
                slot: verified.slot,
                snapshot_index: verified.context.snapshot_index,
                certificate: commit.certificate.clone(),
            });
            let record = BlockRecord {
                block,
                commits: commits.collect(),
                failed_indexes: None,
                partial_outcomes: None,
            };
            store_block_record(&mut self.batch, tables, &record);
        }
        let old_height = std::mem::replace(&mut self.writer.confirmed_height, target.height);
        advance_markers(&mut self.batch, tables, Some(old_height), target.height);
        store_summary(
            &mut self.batch,
            tables,
            target,
            &mut self.writer.stake_snapshots,
        );
        self.end_leases(target);
        self.remove_headers(..=target.height);
        self.writer.history_gap.add_snapshot_import(import);
        self.store_history_gap();
        Ok(())
    }

    pub(super) fn index_skipped_block(&mut self, data: &BlockData) -> Result<()> {
        let (tables, height) = (&self.reader.tables.clone(), data.height);
        if !self.writer.history_gap.remove_first(height) {
            return Ok(());
        }
        let transactions = data.list_transactions();
        let ids: Vec<_> = transactions
            .iter()
            .map(|transaction| transaction.id())
            .collect();
        let mut record = self.reader.require_block(height)?;
        record.block.transaction_count = ids.len() as u64;
        let failed_indexes = transactions
            .iter()
            .positions(|transaction| !transaction.is_valid());
        record.failed_indexes = Some(failed_indexes.map(|index| index as u32).collect());
        for (entry, eb) in record
            .block
            .endorser_blocks
            .iter_mut()
            .zip(&data.endorser_blocks)
        {
            entry.transaction_count = eb.manifest.count_transactions() as u64;
        }
        store_block_record(&mut self.batch, tables, &record);
        store_transaction_ids(&mut self.batch, tables, height, ids.iter());
        tables.locations.add_ids(height, &ids);
        let spends = transactions
            .iter()
            .enumerate()
            .flat_map(|(index, transaction)| {
                transaction.inputs().iter().map(move |input| (input, index))
            });
        index_spends(&mut self.batch, tables, height, spends);
        ids.iter().for_each(|id| self.close_admission(id));
        self.store_history_gap();
        Ok(())
    }

    fn store_history_gap(&mut self) {
        let gap = codec::encode(&self.writer.history_gap);
        self.batch
            .insert(&self.reader.tables.chain, Prefix::HistoryGap.to_key(), gap);
    }
}
