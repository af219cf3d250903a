//! Finds the transactions of the chain by address, credential, asset, script or datum.
//!
//! Pruning waits for the index and does not shrink it, and a backup includes it. A node that pruned
//! blocks before it indexed them starts the index at its confirmed block. It answers 410 where it
//! would need the older ones, which includes the totals of every account and asset.

mod indexer;
mod pages;
mod past_parameters;
mod reconciliation;
mod supplies;
mod terms;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
pub use indexer::{Indexer, enable_history, maintain_history, require_current_index};
use itertools::{Either, Itertools};
pub use pages::{ALL_POSITIONS, Position, SpanCache, get_location, get_position};
pub use supplies::SupplyCache;
use surge_consensus::Height;
use surge_core::TransactionLocation;
use surge_crypto::Hash28;
use surge_ledger::Credential;
use surge_storage::{HistoryIndex, IndexedBlock, IndexedRange, Posting, Totals};
pub use terms::{Term, compute_totals, hash_transaction_terms};

use super::access::Client;
use super::chain::Chain;
use super::error::{ApiError, ApiResult};
use super::paging::Paging;
use super::types::BlockPoint;

/// Time for which a query waits for the index to reach the confirmed block.
const INDEX_TIMEOUT: Duration = Duration::from_secs(2);
/// A search of a stored block for more terms reads all its postings instead.
const MAX_LOOKUP_TERM_COUNT: usize = 32;

/// A transaction that matches a term, with the amount that it mints or withdraws.
pub struct Match {
    pub location: TransactionLocation,
    pub quantity: i128,
    pub asset_name: Vec<u8>,
    /// See [`surge_storage::PostingAmount::token_metadata`].
    pub token_metadata: Option<(u8, String)>,
}

/// The history of one [`Chain`], up to its tip.
pub struct History<'a> {
    chain: &'a Chain<'a>,
    index: Arc<HistoryIndex>,
    range: IndexedRange,
    unconfirmed: Vec<(Height, Arc<IndexedBlock>)>,
}

impl Chain<'_> {
    /// Like [`Self::read_history`], and first creates the index if `client` may.
    pub fn request_history(&self, client: &Client) -> ApiResult<History<'_>> {
        enable_history(self.state, client)?;
        self.read_history()
    }

    /// Fails with 403 if the node has no index, and with 503 while it is being built.
    pub fn read_history(&self) -> ApiResult<History<'_>> {
        let (indexer, confirmed_height) = (&self.state.indexer, self.view.confirmed.height);
        let (index, range) = indexer.update_index(self, INDEX_TIMEOUT)?;
        let Some(range) = range.filter(|range| range.height >= confirmed_height) else {
            return Err(ApiError::unavailable(format!(
                "the history index has reached height {} of {confirmed_height}",
                range.map_or(0, |range| range.height)
            )));
        };
        let mut unconfirmed = Vec::new();
        for block in &self.view.unconfirmed {
            let indexed = indexer.get_recent_block(self, block.height, block.hash)?;
            unconfirmed.extend(indexed.map(|indexed| (block.height, indexed)));
        }
        Ok(History {
            chain: self,
            index,
            range,
            unconfirmed,
        })
    }
}

/// Returns those of the sorted `postings` that have `term`.
fn select_term<'a>(postings: &'a [Posting], term: &Hash28) -> &'a [Posting] {
    let postings = &postings[postings.partition_point(|posting| posting.term < *term)..];
    &postings[..postings.partition_point(|posting| posting.term == *term)]
}

/// Returns the sorted indexes of the transactions whose sorted `postings` have any of the sorted `terms`.
pub fn search_postings(postings: &[Posting], terms: &[Hash28]) -> Vec<u32> {
    let matches = match terms.len() < postings.len() {
        true => Either::Left(terms.iter().flat_map(|term| select_term(postings, term))),
        false => Either::Right(
            (postings.iter()).filter(|posting| terms.binary_search(&posting.term).is_ok()),
        ),
    };
    let indexes = matches.map(|posting| posting.transaction_index);
    indexes.sorted_unstable().dedup().collect()
}

impl History<'_> {
    /// Fails with 410 if a block from `height` on was pruned before it was indexed.
    pub fn require_height(&self, height: Height) -> ApiResult<()> {
        if height.max(1) > self.range.base_height {
            return Ok(());
        }
        let message = format!(
            "this node has pruned the history up to height {}",
            self.range.base_height
        );
        Err(ApiError::new(StatusCode::GONE, message))
    }

    /// Iterates in chain order over all transactions at `heights` that match `term`.
    pub fn iter_range(
        &self,
        term: &Term,
        heights: RangeInclusive<Height>,
    ) -> ApiResult<impl DoubleEndedIterator<Item = ApiResult<Match>> + use<'_>> {
        self.require_heights(&heights)?;
        Ok(self.iter_indexed(term.compute_hash(), heights))
    }

    /// Fails unless the index has every match at `heights`.
    fn require_heights(&self, heights: &RangeInclusive<Height>) -> ApiResult<()> {
        if *heights.end() > self.chain.view.confirmed.height {
            self.chain.require_evidence()?;
        }
        match self.range.has_earlier_blocks(heights) {
            true => Ok(()),
            false => self.require_height(*heights.start()),
        }
    }

    /// Iterates over the indexed matches of `term` at `positions`, for [`Self::select_page`].
    pub fn scan_matches(
        &self,
        term: &Term,
        positions: RangeInclusive<Position>,
    ) -> impl DoubleEndedIterator<Item = ApiResult<(Position, Match)>> + use<'_> {
        let [first, last] = [positions.start(), positions.end()].map(|end| get_location(*end));
        (self.iter_indexed(term.compute_hash(), first.height..=last.height))
            .map_ok(|found| {
                (
                    get_position(found.location.height, found.location.index),
                    found,
                )
            })
            .filter_ok(move |(position, _)| positions.contains(position))
    }

    /// Returns the height above which the index has the terms of certificates and endorsements.
    fn get_stake_base_height(&self) -> Height {
        self.range.stake_base_height.unwrap_or(self.range.height)
    }

    /// Like [`Self::scan_matches`], for at least the transactions with a certificate of `credential`.
    pub fn scan_certificates(
        &self,
        credential: Credential,
        positions: RangeInclusive<Position>,
    ) -> impl DoubleEndedIterator<Item = ApiResult<(Position, Match)>> + use<'_> {
        let (first, last) = positions.into_inner();
        let boundary = get_position(self.get_stake_base_height(), u32::MAX);
        let earlier = self.scan_matches(&Term::Stake(credential), first..=last.min(boundary));
        earlier.chain(self.scan_matches(
            &Term::Certificate(credential),
            first.max(boundary + 1)..=last,
        ))
    }

    /// Returns one page of the matches of `term` at `positions`. A transaction must have at most one.
    pub fn select_matches<const MAX_SIZE: usize>(
        &self,
        term: &Term,
        positions: RangeInclusive<Position>,
        paging: Paging<MAX_SIZE>,
    ) -> ApiResult<Vec<Match>> {
        self.select_page(
            ("matches", term.compute_hash()),
            positions,
            paging,
            |positions| {
                (paging.orient_items(self.scan_matches(term, positions)))
                    .map_ok(|(position, found)| (position, [found]))
            },
        )
    }

    /// Iterates in chain order over all transactions that match `term`.
    pub fn iter_matches(
        &self,
        term: &Term,
    ) -> ApiResult<impl DoubleEndedIterator<Item = ApiResult<Match>> + use<'_>> {
        self.iter_range(term, 0..=Height::MAX)
    }

    /// Returns the newest transaction that matches `term`.
    pub fn find_newest(&self, term: &Term) -> ApiResult<Option<TransactionLocation>> {
        self.iter_newest_first(term).next().transpose()
    }

    /// Iterates backwards over the transactions that match `term`. It skips the blocks that the index
    /// lacks, and then ends with 410.
    pub fn iter_newest_first(
        &self,
        term: &Term,
    ) -> impl Iterator<Item = ApiResult<TransactionLocation>> + use<'_> {
        let matches = self
            .iter_indexed(term.compute_hash(), 0..=Height::MAX)
            .rev();
        let is_valid = |&TransactionLocation { height, .. }: &_| {
            height > self.range.base_height
                || self.range.earlier_heights.is_none()
                || self.range.has_earlier_blocks(&(height..=height))
        };
        let locations = matches.map_ok(|found| found.location).filter_ok(is_valid);
        locations.chain(self.require_height(0).err().map(Err))
    }

    /// Fails with 410 if the node has pruned a transaction from `min_height` on that matches any of `terms`.
    pub fn require_unpruned_matches(&self, terms: &[Hash28], min_height: Height) -> ApiResult<()> {
        self.require_height(min_height)?;
        let heights = min_height..=self.chain.store.get_pruned_height()?;
        let mut matches = terms
            .iter()
            .flat_map(|term| self.iter_indexed(*term, heights.clone()));
        matches.next().map_or(Ok(()), |found| {
            self.chain.require_unpruned(found?.location.height)
        })
    }

    fn iter_indexed(
        &self,
        term: Hash28,
        heights: RangeInclusive<Height>,
    ) -> impl DoubleEndedIterator<Item = ApiResult<Match>> + use<'_> {
        let indexer = &self.chain.state.indexer;
        let stored_heights =
            *heights.start()..=self.chain.view.confirmed.height.min(*heights.end());
        let blocks = self
            .unconfirmed
            .iter()
            .filter(move |(height, _)| heights.contains(height));
        let unconfirmed = blocks.flat_map(move |(height, block)| {
            select_term(&block.postings, &term)
                .iter()
                .map(|posting| Ok((*height, posting.clone())))
        });
        self.index
            .iter_postings(term, stored_heights)
            .chain(unconfirmed)
            .map(|result| {
                let (height, posting) = result.map_err(|error| indexer.report_failure(error))?;
                let (quantity, asset_name, token_metadata) = posting
                    .amount
                    .map(|amount| {
                        (
                            amount.quantity.into(),
                            amount.asset_name,
                            amount.token_metadata,
                        )
                    })
                    .unwrap_or_default();
                let location = TransactionLocation {
                    height,
                    index: posting.transaction_index,
                };
                Ok(Match {
                    location,
                    quantity,
                    asset_name,
                    token_metadata,
                })
            })
    }

    /// Returns the sorted indexes of the transactions of `block` that match any of the sorted `terms`.
    pub fn search_block(&self, block: BlockPoint, terms: &[Hash28]) -> ApiResult<Vec<u32>> {
        let indexer = &self.chain.state.indexer;
        if let Some(indexed) = indexer.get_recent_block(self.chain, block.height, block.hash)? {
            return Ok(search_postings(&indexed.postings, terms));
        }
        let postings = match terms.len() {
            ..=MAX_LOOKUP_TERM_COUNT => (terms.iter())
                .flat_map(|term| (self.index).iter_postings(*term, block.height..=block.height))
                .map_ok(|(_, posting)| posting)
                .collect(),
            _ => self.index.get_block_postings(block.height),
        };
        let postings = postings.map_err(|error| indexer.report_failure(error))?;
        Ok(search_postings(&postings, terms))
    }

    /// Returns the sums over the block at `height`, if the index has it.
    pub fn find_block_totals(&self, height: Height) -> Option<Totals> {
        if height > self.chain.view.confirmed.height {
            let (_, block) = self.unconfirmed.iter().find(|block| block.0 == height)?;
            return Some(block.totals);
        }
        let get_totals = |height| self.index.get_totals(height).ok();
        let previous = get_totals(
            height
                .checked_sub(1)
                .filter(|_| height > self.range.base_height)?,
        )?;
        Some(get_totals(height)?.combine(previous, u128::strict_sub))
    }

    /// Returns the sums over the blocks from `min_height`, which is at least 1, to the tip.
    pub fn sum_totals(&self, min_height: Height) -> ApiResult<Totals> {
        self.require_height(min_height)?;
        let get_totals = |height: Height| {
            let totals = self
                .index
                .get_totals(height.min(self.chain.view.confirmed.height));
            totals.map_err(ApiError::unavailable)
        };
        let stored =
            get_totals(Height::MAX)?.combine(get_totals(min_height - 1)?, u128::strict_sub);
        let blocks = self
            .unconfirmed
            .iter()
            .filter(|(height, _)| *height >= min_height);
        Ok(blocks.fold(stored, |sum, (_, block)| {
            sum.combine(block.totals, u128::strict_add)
        }))
    }
}
