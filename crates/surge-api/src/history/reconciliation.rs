//! Makes sure that the history index describes the chain of the store.
//!
//! After a restore, or when the index has outlived its store, the index is ahead, and the chain can
//! continue with other blocks. The index keeps those blocks until the confirmed chain contradicts them.
//!
//! It is then truncated to the last common block, or rebuilt if there is none from the pruned
//! height on. An index of an earlier release has no block hashes, and is compared once with the
//! stored transactions and the unspent outputs. If a pruned block differs, the index continues at
//! the confirmed block, and a history that needs the blocks in between gets 410.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use axum::http::StatusCode;
use foldhash::HashMap;
use itertools::Itertools;
use surge_consensus::{AppliedBlock, Height};
use surge_ledger::restore_transaction;
use surge_storage::{HistoryIndex, StorageError};

use super::{Indexer, Term, hash_transaction_terms};
use crate::chain::Chain;
use crate::error::ApiResult;

/// Most transactions of a pruned block whose outputs are compared with the index.
const MAX_SAMPLE_COUNT: u8 = 64;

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
            if range.base_height <= max_height {
                let heights = range.base_height + 1..=max_height;
                let wrong_height = self.find_wrong_block(chain, index, heights)?;
                let height = wrong_height.map_or(max_height, |height| height - 1);
                if wrong_height.is_some() && height < chain.store.get_pruned_height()? {
                    skip_wrong_blocks(index, height, &chain.view.confirmed)
                        .map_err(report_failure)?;
                    return Ok(false);
                }
                let hash = chain.get_block_hash(height)?;
                index.set_block_hash(height, hash).map_err(report_failure)?;
            }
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
                match self.restore_owners(chain, index, height + 1..=previous.height) {
                    Err(error) if error.status == StatusCode::GONE => {
                        skip_wrong_blocks(index, height, &chain.view.confirmed)
                            .map_err(report_failure)?;
                        return Ok(false);
                    }
                    result => result?,
                }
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

    /// Adds the owners of the older outputs that the confirmed blocks at `heights` spend, which the
    /// blocks of another chain may have removed. Fails with 410 if such an output is pruned.
    fn restore_owners(
        &self,
        chain: &Chain,
        index: &HistoryIndex,
        heights: RangeInclusive<Height>,
    ) -> ApiResult<()> {
        let report_failure = |error| self.report_failure(error);
        for height in heights.clone() {
            let mut owners = Vec::new();
            for transaction in chain.decode_block_transactions(&chain.get_block(height)?)? {
                for reference in transaction.inputs() {
                    let creator = chain
                        .store
                        .get_transaction_location(&reference.transaction_id)?;
                    if creator.is_none_or(|creator| !heights.contains(&creator.height))
                        && !index.has_owner(reference).map_err(report_failure)?
                    {
                        let output = chain.resolve_input(&transaction, reference)?;
                        owners.push((*reference, output.address()));
                    }
                }
            }
            index
                .insert_owners(owners.into_iter())
                .map_err(report_failure)?;
        }
        Ok(())
    }

    /// Returns whether the index has every term of the outputs and contents of the block at `height`.
    /// A deleted or unreadable transaction is no evidence against the index.
    fn has_postings(&self, chain: &Chain, index: &HistoryIndex, height: Height) -> ApiResult<bool> {
        let block = chain.get_block(height)?.block;
        let encodings = (chain.store.read_stored_transactions(&block)).unwrap_or_else(|error| {
            tracing::warn!(height, %error, "comparing an unreadable block with the history index by its transaction count only");
            Vec::new()
        });
        if encodings.is_empty() {
            return Ok(true);
        }
        let postings = index
            .get_block_postings(height)
            .map_err(|error| self.report_failure(error))?;
        Ok(encodings
            .iter()
            .filter_map(|(index, bytes)| Some((restore_transaction(bytes).ok()?, *index)))
            .all(|(transaction, transaction_index)| {
                hash_transaction_terms(&transaction, &[])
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

    /// Returns the first of `heights`, which follow the base, at which the index differs from the
    /// store's transactions. An index of an earlier release has no other evidence of its chain.
    fn find_wrong_block(
        &self,
        chain: &Chain,
        index: &HistoryIndex,
        heights: RangeInclusive<Height>,
    ) -> ApiResult<Option<Height>> {
        let report_failure = |error| self.report_failure(error);
        let pruned_height = chain.store.get_pruned_height()?;
        let (mut wrong_height, mut previous_count) = (None, 0);
        for height in heights.clone() {
            let count = index
                .get_totals(height)
                .map_err(report_failure)?
                .transaction_count;
            let expected = u128::from(chain.get_block(height)?.block.transaction_count);
            let is_match = chain.gap.contains(height)
                || (count.checked_sub(previous_count) == Some(expected)
                    && self.has_postings(chain, index, height)?);
            if !is_match {
                wrong_height = Some(height);
                break;
            }
            previous_count = count;
        }
        let end_height = wrong_height
            .unwrap_or(heights.end() + 1)
            .min(pruned_height + 1);
        let earlier_height =
            self.find_unindexed_output(chain, index, *heights.start()..end_height)?;
        Ok(earlier_height.or(wrong_height))
    }

    /// Returns the first of `heights` that created an unspent output without a posting of its address.
    fn find_unindexed_output(
        &self,
        chain: &Chain,
        index: &HistoryIndex,
        mut heights: Range<Height>,
    ) -> ApiResult<Option<Height>> {
        let (mut sample_counts, mut wrong_height) = (HashMap::<Height, u8>::default(), None);
        let mut outputs = (chain.view.confirmed.ledger.iter_outputs())
            .dedup_by(|(left, _), (right, _)| left.transaction_id == right.transaction_id);
        while !heights.is_empty()
            && let Some((reference, output)) = outputs.next()
        {
            if let Some(location) = chain
                .store
                .get_transaction_location(&reference.transaction_id)?
                && heights.contains(&location.height)
                && let sample_count = sample_counts.entry(location.height).or_default()
                && *sample_count < MAX_SAMPLE_COUNT
            {
                *sample_count += 1;
                let term = Term::Address(output.address()).compute_hash();
                let is_indexed = index
                    .iter_postings(term, location.height..=location.height)
                    .process_results(|mut postings| {
                        postings.any(|(_, posting)| posting.transaction_index == location.index)
                    });
                if !is_indexed.map_err(|error| self.report_failure(error))? {
                    (heights.end, wrong_height) = (location.height, Some(location.height));
                }
            }
        }
        Ok(wrong_height)
    }
}

/// Continues `index` at `confirmed`, because its block after `max_valid_height` is wrong, and
/// indexing it again needs pruned data.
fn skip_wrong_blocks(
    index: &HistoryIndex,
    max_valid_height: Height,
    confirmed: &AppliedBlock,
) -> Result<(), StorageError> {
    tracing::error!(
        max_valid_height,
        confirmed.height,
        "the history index has blocks of another chain whose repair needs pruned data; continuing it at the confirmed block"
    );
    index.truncate_blocks(confirmed.height, std::iter::empty())?;
    let outputs = confirmed.ledger.iter_outputs();
    let owners = outputs.map(|(reference, output)| (reference, output.address()));
    index.move_base(max_valid_height, confirmed.height, owners)?;
    // Last, because this hash vouches for every block of the range.
    index.set_block_hash(confirmed.height, confirmed.hash)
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
