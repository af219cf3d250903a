//! Makes sure that the history index describes the chain of the store.
//!
//! After a restore, or when the index has outlived its store, the index is ahead, and the chain can
//! continue with other blocks. The index keeps those blocks until the confirmed chain contradicts them.

use std::sync::Arc;

use surge_consensus::{AppliedBlock, Height};
use surge_storage::{HistoryIndex, IndexedRange, StorageError};

use super::{Indexer, hash_transaction_terms};
use crate::api::chain::Chain;
use crate::api::error::ApiResult;

impl Indexer {
    /// Compares the index with the confirmed blocks of `chain`, and removes what differs.
    /// `previous` is an earlier confirmed block, or the same. Returns whether the index is ahead.
    pub(super) fn reconcile_index(
        &self,
        chain: &Chain,
        index: &HistoryIndex,
        previous: &AppliedBlock,
    ) -> ApiResult<bool> {
        let report_failure = |error| self.report_failure(error);
        let Some(range) = index.get_range().map_err(report_failure)? else {
            return Ok(false);
        };
        let get_indexed_hash = |height| index.get_block_hash(height).map_err(report_failure);
        let is_shared = |height| {
            ApiResult::Ok(get_indexed_hash(height)? == Some(chain.get_block_hash(height)?))
        };
        let max_height = range.height.min(previous.height);
        let mut compared_height = range.height.min(chain.view.confirmed.height);
        if get_indexed_hash(range.height)?.is_none() {
            self.name_matching_block(
                chain,
                index,
                IndexedRange {
                    height: max_height,
                    ..range
                },
            )?;
            compared_height = range.height;
        }
        if compared_height <= chain.view.confirmed.height
            && is_shared(compared_height)?
            && compared_height >= range.base_height
        {
            return Ok(compared_height < range.height);
        }
        // The index of a pruned block cannot be rebuilt, so it is never deleted.
        let min_height = chain.store.get_pruned_height()?.max(range.base_height + 1);
        for height in (min_height..=max_height).rev() {
            if is_shared(height)? {
                tracing::warn!(
                    height,
                    range.height,
                    "truncating the history index to the chain of the store"
                );
                let outputs = previous.ledger.iter_outputs();
                let owners = outputs.map(|(reference, output)| (reference, output.address()));
                index
                    .truncate_blocks(height, owners)
                    .map_err(report_failure)?;
                return Ok(false);
            }
        }
        Err(report_failure(StorageError::Corrupt(format!(
            "the history index has none of the store's blocks from height {min_height} on"
        ))))
    }

    /// Returns whether the index has every term of the outputs and contents of the block at `height`.
    /// An unreadable block passes, like a pruned one: it is no evidence against the index.
    fn has_postings(&self, chain: &Chain, index: &HistoryIndex, height: Height) -> ApiResult<bool> {
        let postings = index
            .get_block_postings(height)
            .map_err(|error| self.report_failure(error))?;
        let Ok(transactions) = chain.decode_block_transactions(&chain.get_block(height)?) else {
            tracing::warn!(
                height,
                "comparing an unreadable block with the history index by its transaction count only"
            );
            return Ok(true);
        };
        Ok(transactions
            .iter()
            .zip(0..)
            .all(|(transaction, transaction_index)| {
                hash_transaction_terms(transaction, &[])
                    .into_iter()
                    .all(|term| {
                        postings
                            .binary_search_by_key(&(term, transaction_index), |posting| {
                                (posting.term, posting.transaction_index)
                            })
                            .is_ok()
                    })
            }))
    }

    /// Gives a hash to the last block of `range` up to which the index matches the store's
    /// transactions. An index of an earlier release has no other evidence of its chain.
    fn name_matching_block(
        &self,
        chain: &Chain,
        index: &HistoryIndex,
        range: IndexedRange,
    ) -> ApiResult<()> {
        if range.height < range.base_height {
            return Ok(());
        }
        let report_failure = |error| self.report_failure(error);
        let pruned_height = chain.store.get_pruned_height()?;
        let (mut matching_height, mut previous_count) = (range.base_height, 0);
        for height in range.base_height + 1..=range.height {
            let count = index
                .get_totals(height)
                .map_err(report_failure)?
                .transaction_count;
            let expected = u128::from(chain.get_block(height)?.block.transaction_count);
            let is_match = chain.gap.contains(height)
                || (count.checked_sub(previous_count) == Some(expected)
                    && (height <= pruned_height || self.has_postings(chain, index, height)?));
            if !is_match {
                break;
            }
            (matching_height, previous_count) = (height, count);
        }
        let hash = chain.get_block_hash(matching_height)?;
        index
            .set_block_hash(matching_height, hash)
            .map_err(report_failure)
    }
}

/// How far the index is known to agree with the confirmed chain.
pub(super) enum Agreement {
    /// Nothing has been compared. The node has started at this block.
    Unknown(Arc<AppliedBlock>),
    /// The index agrees up to this block, and has later ones.
    Partial(Arc<AppliedBlock>),
    Complete,
}

impl Agreement {
    /// Returns the block from which a comparison must continue before `height` may be read.
    pub fn find_comparison_start(&self, height: Height) -> Option<Arc<AppliedBlock>> {
        match self {
            Self::Unknown(block) => Some(block.clone()),
            Self::Partial(block) if block.height < height => Some(block.clone()),
            Self::Partial(_) | Self::Complete => None,
        }
    }
}
