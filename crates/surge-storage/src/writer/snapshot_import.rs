//! Confirms the blocks up to a snapshot, and indexes their transactions once they have arrived.

use itertools::Itertools;
use surge_consensus::{BlockLink, TransactionTree};
use surge_core::{BlockData, ConfirmedEb, SnapshotImport};
use surge_crypto::codec;

use super::{BatchBuilder, store_summary};
use crate::error::Result;
use crate::indexing::{advance_markers, store_block_record, store_transaction_ids};
use crate::reader::require;
use crate::schema::{BlockRecord, CommitRecord, Prefix};
use crate::spenders::index_spends;

impl BatchBuilder<'_> {
    pub(super) fn import_snapshot(&mut self, import: &SnapshotImport) -> Result<()> {
        if !self.is_next_height(import.heights().start)? {
            return Ok(());
        }
        let (tables, target) = (&self.reader.tables.clone(), &import.target);
        self.writer
            .outputs
            .stage_replacement(&import.base, target)?;
        self.skip_target = Some(target.clone());
        self.store_links(&import.links);
        self.store_tree_peaks(target);
        // The newest record is that of the confirmed block.
        if let Some(link) = BlockLink::from_block(target) {
            store_block_record(&mut self.batch, tables, &link.into());
        }
        for summary in import.iter_epochs() {
            self.store_epoch(&summary);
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

    pub(super) fn store_links(&mut self, links: &[BlockLink]) {
        let chain = &self.reader.tables.chain;
        for link in links {
            let (height, hash) = (link.header.height, link.header.hash());
            (self.batch).insert(
                chain,
                Prefix::BlockLink.join_number(height),
                codec::encode(link),
            );
            (self.batch).insert(
                chain,
                Prefix::BlockHeight.join(hash),
                codec::encode(&height),
            );
        }
    }

    pub(super) fn index_skipped_block(&mut self, data: &BlockData) -> Result<()> {
        let (tables, height) = (&self.reader.tables.clone(), data.height);
        let is_in_order = self
            .writer
            .history_gap
            .is_commit_in_order(height, &data.body);
        if !self.writer.history_gap.remove_first(data) {
            return Ok(());
        }
        let transactions = data.list_transactions();
        let ids: Vec<_> = transactions
            .iter()
            .map(|transaction| transaction.id())
            .collect();
        let mut record = self.reader.require_block(height)?;
        // An earlier release stored the commits with the import.
        if record.block.linked_outcome.take().is_some() {
            self.add_commits(&mut record, data, is_in_order == Some(true))?;
        }
        record.block.transaction_count = ids.len() as u64;
        let failed_indexes = transactions
            .iter()
            .positions(|transaction| !transaction.is_valid());
        let tree = TransactionTree::new(ids.iter().copied(), failed_indexes.clone());
        self.add_skipped_leaf(height, record.block.hash, &tree)?;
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
        (self.batch).remove(&tables.chain, Prefix::BlockLink.join_number(height));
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

    /// Completes the `record` of a link with the commits of `data`.
    fn add_commits(
        &mut self,
        record: &mut BlockRecord,
        data: &BlockData,
        is_in_order: bool,
    ) -> Result<()> {
        let (applied, remaining) = data.body.commits().split_at(data.endorser_blocks.len());
        for commit in applied {
            let announcement = &commit.announcement;
            let height = self.reader.get_block_height(&announcement.anchor)?;
            let anchor_slot = self
                .reader
                .require_block(require(height, "the anchor of a commit")?)?
                .slot();
            let context = self.read_context(anchor_slot)?;
            record.block.endorser_blocks.push(ConfirmedEb {
                announcement_id: announcement.id(),
                hash: announcement.proposal.eb.hash,
                transaction_count: 0,
                signer_stake: context.committee.sum_stake(&commit.certificate.signers),
                total_stake: context.committee.total_stake(),
            });
            record.commits.push(CommitRecord {
                slot: (self.writer.config).get_announcement_slot(
                    &context.parameters,
                    anchor_slot,
                    announcement.index,
                ),
                snapshot_index: context.snapshot_index,
                certificate: commit.certificate.clone(),
            });
        }
        if let Some(hashes) = record.block.void_ebs.as_mut().filter(|_| is_in_order) {
            hashes.extend(
                remaining
                    .iter()
                    .map(|commit| commit.announcement.proposal.eb.hash),
            );
        }
        Ok(())
    }

    fn store_history_gap(&mut self) {
        let gap = codec::encode(&self.writer.history_gap);
        self.batch
            .insert(&self.reader.tables.chain, Prefix::HistoryGap.to_key(), gap);
    }
}
