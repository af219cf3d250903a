//! Reads the transactions of a block from its body, manifests and bundles.

use std::sync::Arc;

use axum::http::StatusCode;
use bytes::Bytes;
use surge_consensus::{BlockBody, Bundle, BundleHash, EbHash, Height, Manifest, ManifestEntry};
use surge_core::{Object, ObjectKey, TransactionLocation};
use surge_ledger::{VerifiedTransaction, restore_transaction};
use surge_storage::BlockRecord;

use super::chain::{Chain, report_missing_data};
use super::error::{ApiError, ApiResult};
use super::types::BlockObjects;

/// The signatures need no second verification: hashes link each stored object to its header.
fn decode_transaction(record: &BlockRecord, bytes: &Bytes) -> ApiResult<Arc<VerifiedTransaction>> {
    restore_transaction(bytes).map_err(|_| report_missing_data(record.height()))
}

impl Chain<'_> {
    pub fn decode_block_transactions(
        &self,
        record: &BlockRecord,
    ) -> ApiResult<Vec<Arc<VerifiedTransaction>>> {
        if self.gap.contains(record.height()) {
            return Err(report_missing_data(record.height()));
        }
        let transactions = self.get_block_transactions(record)?;
        transactions
            .iter()
            .map(|bytes| decode_transaction(record, bytes))
            .collect()
    }

    pub fn get_transaction_at(
        &self,
        location: TransactionLocation,
    ) -> ApiResult<Arc<VerifiedTransaction>> {
        let record = self.get_block(location.height)?;
        Ok(self
            .select_transactions(&record, &[location.index])?
            .swap_remove(0))
    }

    /// Returns the transactions at the ascending `indexes`. It reads only the bundles that hold them.
    pub fn select_transactions(
        &self,
        record: &BlockRecord,
        indexes: &[u32],
    ) -> ApiResult<Vec<Arc<VerifiedTransaction>>> {
        let mut selection = Selection {
            record,
            remaining: indexes,
            offset: 0,
            transactions: Vec::new(),
        };
        for eb in &record.block.endorser_blocks {
            if selection.try_skip(eb.transaction_count as usize) {
                continue;
            }
            for entry in self.get_manifest(record, eb.hash)?.entries() {
                if !selection.try_skip(entry.selection.count_ones()) {
                    selection.read_part(&self.get_selection(record, entry)?)?;
                }
            }
        }
        if !selection.remaining.is_empty() {
            selection.read_part(self.get_body(record)?.transactions())?;
        }
        match selection.remaining {
            [] => Ok(selection.transactions),
            _ => Err(report_missing_data(record.height())),
        }
    }

    /// Fails with 410 if the node has pruned the transactions at `height`.
    pub fn require_unpruned(&self, height: Height) -> ApiResult<()> {
        let pruned_height = self.store.get_pruned_height()?;
        if height > pruned_height {
            return Ok(());
        }
        let message = format!("this node has pruned the transactions up to height {pruned_height}");
        Err(ApiError::new(StatusCode::GONE, message))
    }

    /// Returns the body that the block applies, which is empty if the block is void.
    pub fn get_body(&self, record: &BlockRecord) -> ApiResult<BlockBody> {
        match record.block.is_void() {
            true => Ok(BlockBody::default()),
            false => self.get_signed_body(record),
        }
    }

    pub fn get_signed_body(&self, record: &BlockRecord) -> ApiResult<BlockBody> {
        if let Some(block) = self.view.get_block(record.height()) {
            return Ok(block.get_signed_body().clone());
        }
        let Some(header) = record
            .block
            .header
            .as_ref()
            .filter(|header| header.body_bytes > 0)
        else {
            return Ok(BlockBody::default());
        };
        // The store keeps bodies for longer, but only for peers that sync from a snapshot.
        self.require_unpruned(record.height())?;
        match self.read_object(record, &ObjectKey::Body(record.block.hash))? {
            Some(Object::Body(_, body)) if body.matches(header) => Ok(body),
            _ => Err(self.report_missing_object(record)),
        }
    }

    /// Returns the bytes of every transaction that a block applies, in ledger order.
    pub fn get_block_transactions(&self, record: &BlockRecord) -> ApiResult<Vec<Bytes>> {
        let mut transactions = Vec::new();
        for eb in &record.block.endorser_blocks {
            for entry in self.get_manifest(record, eb.hash)?.entries() {
                transactions.extend(self.get_selection(record, entry)?);
            }
        }
        transactions.extend_from_slice(self.get_body(record)?.transactions());
        Ok(transactions)
    }

    /// A read error also requests the block again, because a write replaces an unreadable sector.
    fn read_object(&self, record: &BlockRecord, key: &ObjectKey) -> ApiResult<Option<Object>> {
        let result = self.store.get_object(key);
        Ok(result.inspect_err(|_| drop(self.report_missing_object(record)))?)
    }

    fn get_manifest(&self, record: &BlockRecord, hash: EbHash) -> ApiResult<Manifest> {
        match self.read_object(record, &ObjectKey::Manifest(hash))? {
            Some(Object::Manifest(manifest)) => Ok(manifest),
            _ => Err(self.report_missing_object(record)),
        }
    }

    fn get_bundle(&self, record: &BlockRecord, hash: BundleHash) -> ApiResult<Bundle> {
        match self.read_object(record, &ObjectKey::Bundle(hash))? {
            Some(Object::Bundle(bundle)) => Ok(bundle),
            _ => Err(self.report_missing_object(record)),
        }
    }

    fn get_selection(&self, record: &BlockRecord, entry: &ManifestEntry) -> ApiResult<Vec<Bytes>> {
        let bundle = self.get_bundle(record, entry.bundle)?;
        Ok(entry.select_from(bundle.transactions()).cloned().collect())
    }

    /// Returns the header and body of a block, with the manifests and bundles that it commits.
    pub fn get_block_objects(&self, record: &BlockRecord) -> ApiResult<BlockObjects> {
        let header = record.block.header.clone();
        let header =
            header.ok_or_else(|| ApiError::not_found("the genesis block has no objects"))?;
        let endorser_blocks = record.block.iter_eb_hashes();
        let manifests = endorser_blocks
            .map(|hash| self.get_manifest(record, hash))
            .collect::<ApiResult<_>>()?;
        BlockObjects::collect(header, self.get_signed_body(record)?, manifests, |hash| {
            self.get_bundle(record, hash)
        })
    }

    fn report_missing_object(&self, record: &BlockRecord) -> ApiError {
        if let Err(error) = self.require_unpruned(record.height()) {
            return error;
        }
        if record.height() <= self.view.confirmed.height {
            self.state.damaged_height.send_replace(record.height());
        }
        report_missing_data(record.height())
    }
}

/// Collects the transactions at `remaining` from the consecutive parts of a block.
struct Selection<'a> {
    record: &'a BlockRecord,
    remaining: &'a [u32],
    /// The index of the next part's first transaction.
    offset: usize,
    transactions: Vec<Arc<VerifiedTransaction>>,
}

impl Selection<'_> {
    /// Skips a part of `count` transactions if none of them is selected.
    fn try_skip(&mut self, count: usize) -> bool {
        let is_skipped = self
            .remaining
            .first()
            .is_none_or(|index| *index as usize >= self.offset + count);
        if is_skipped {
            self.offset += count;
        }
        is_skipped
    }

    fn read_part(&mut self, part: &[Bytes]) -> ApiResult<()> {
        while let [index, rest @ ..] = self.remaining
            && let Some(bytes) = part.get(*index as usize - self.offset)
        {
            self.transactions
                .push(decode_transaction(self.record, bytes)?);
            self.remaining = rest;
        }
        self.offset += part.len();
        Ok(())
    }
}
