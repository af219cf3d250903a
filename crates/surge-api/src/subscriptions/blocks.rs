//! The recent blocks of the router's chain, indexed by search term.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use surge_consensus::Height;
use surge_core::ChainView;
use surge_crypto::Hash28;
use surge_ledger::{Address, OutputReference, TransactionId, VerifiedTransaction};
use surge_storage::Posting;

use super::events::{Contents, Item, Summary, UnconfirmedSummary};
use crate::ApiState;
use crate::chain::{Chain, report_missing_data};
use crate::cursor::Cursor;
use crate::error::ApiResult;
use crate::history::{hash_transaction_terms, search_postings};
use crate::state::NodeView;
use crate::types::BlockPoint;

/// Confirmed blocks that stay in memory, so that a client that reconnects soon needs no history index.
const RETAINED_CONFIRMED_COUNT: Height = 64;

/// A transaction with the hashes of its search terms.
#[derive(Clone)]
pub struct IndexedTransaction {
    pub contents: Arc<Contents>,
    pub terms: Arc<[Hash28]>,
}

impl IndexedTransaction {
    pub fn new(transaction: &Arc<VerifiedTransaction>, spent_addresses: &[Address]) -> Self {
        Self {
            terms: hash_transaction_terms(transaction, spent_addresses).into(),
            contents: Contents::new(transaction.clone()),
        }
    }
}

/// Iterates over each term of `transactions`, with the index of its transaction.
pub fn iter_terms(transactions: &[IndexedTransaction]) -> impl Iterator<Item = (&Hash28, u32)> {
    (transactions.iter().zip(0..))
        .flat_map(|(indexed, index)| indexed.terms.iter().map(move |term| (term, index)))
}

/// Returns the transactions of the unconfirmed block at `height`. It decodes and resolves only
/// those that `find_known` lacks, which is rare: the pending feed has done that.
pub fn read_transactions(
    chain: &Chain,
    height: Height,
    find_known: impl Fn(&TransactionId) -> Option<IndexedTransaction>,
) -> ApiResult<Vec<IndexedTransaction>> {
    let parent = (chain.view.get_block(height - 1)).ok_or_else(|| report_missing_data(height))?;
    let (record, ids) = (chain.get_block(height)?, chain.get_transaction_ids(height)?);
    let failed_indexes = record.failed_indexes.as_deref().unwrap_or_default();
    // The id does not cover `is_valid`.
    let known = Vec::from_iter(ids.iter().zip(0..).map(|(id, index)| {
        let is_valid = failed_indexes.binary_search(&index).is_err();
        find_known(id).filter(|known| known.contents.transaction.is_valid() == is_valid)
    }));
    let missing_indexes = (known.iter().zip(0..)).filter(|(known, _)| known.is_none());
    let missing_indexes = Vec::from_iter(missing_indexes.map(|(_, index)| index));
    if missing_indexes.is_empty() {
        return Ok(known.into_iter().flatten().collect());
    }
    let mut missing = (chain.select_transactions(&record, &missing_indexes)?).into_iter();
    let (indexes, get_output) = (
        HashMap::from_iter(ids.iter().zip(0..)),
        parent.ledger.create_output_lookup(),
    );
    let mut transactions = Vec::<IndexedTransaction>::with_capacity(ids.len());
    for known in known {
        let get_address = |input: &OutputReference| {
            let creator = indexes.get(&input.transaction_id);
            let output = match creator.and_then(|index: &usize| transactions.get(*index)) {
                Some(creator) => creator.contents.transaction.get_output(input.index),
                None => get_output(input),
            };
            Some(output?.address())
        };
        let transaction = known.or_else(|| {
            let transaction = missing.next()?;
            let addresses = transaction.inputs().iter().map(get_address);
            let addresses = addresses.collect::<Option<Vec<_>>>()?;
            Some(IndexedTransaction::new(&transaction, &addresses))
        });
        transactions.push(transaction.ok_or_else(|| report_missing_data(height))?);
    }
    Ok(transactions)
}

/// What the later events of a block need: about 230 B per transaction.
pub struct BlockIndex {
    point: BlockPoint,
    pub summaries: Vec<Summary>,
    /// Sorted.
    postings: Vec<Posting>,
}

impl BlockIndex {
    pub fn new(point: BlockPoint, transactions: &[IndexedTransaction]) -> Self {
        let mut postings = Vec::from_iter(iter_terms(transactions).map(|(term, index)| Posting {
            term: *term,
            transaction_index: index,
            amount: None,
        }));
        postings.sort_unstable();
        postings.shrink_to_fit();
        let summaries = transactions.iter();
        Self {
            point,
            summaries: Vec::from_iter(summaries.map(|own| Summary::new(&own.contents.transaction))),
            postings,
        }
    }

    pub fn iter_terms(&self) -> impl Iterator<Item = (&Hash28, u32)> {
        (self.postings.iter()).map(|posting| (&posting.term, posting.transaction_index))
    }

    /// Returns the sorted indexes of the transactions that match any of the sorted `terms`.
    pub fn search_terms(&self, terms: &[Hash28]) -> Vec<u32> {
        search_postings(&self.postings, terms)
    }
}

/// The chain up to which all subscribers have their events.
#[derive(Clone)]
pub struct FollowedChain {
    pub view: Arc<ChainView>,
    pub cursor: Cursor,
    /// Consecutive blocks, which end at the cursor.
    blocks: VecDeque<Arc<BlockIndex>>,
}

impl FollowedChain {
    /// Starts after the confirmed block of `view`.
    pub fn new(state: &ApiState, view: Arc<ChainView>) -> Self {
        Self {
            cursor: Cursor::new(view.confirmed.as_ref().into(), 0).with_era(&state.config),
            view,
            blocks: VecDeque::new(),
        }
    }

    pub fn begin_query<'a>(&self, state: &'a ApiState) -> ApiResult<Chain<'a>> {
        let view = NodeView {
            chain: self.view.clone(),
            ..state.get_view()
        };
        Chain::new(state, view)
    }

    pub fn get_tip(&self) -> BlockPoint {
        self.view.tip().as_ref().into()
    }

    pub fn find_block(&self, height: Height) -> Option<&BlockIndex> {
        let offset = height.checked_sub(self.blocks.front()?.point.height)?;
        self.blocks.get(offset as usize).map(Arc::as_ref)
    }

    pub fn append_block(&mut self, block: BlockIndex) {
        let confirmed_height = self.view.confirmed.height;
        let is_old = |old: &mut Arc<BlockIndex>| {
            old.point.height + RETAINED_CONFIRMED_COUNT <= confirmed_height
        };
        while self.blocks.pop_front_if(is_old).is_some() {}
        self.blocks.push_back(block.into());
    }

    /// Removes and returns the blocks above `height`.
    pub fn roll_back(&mut self, height: Height) -> VecDeque<Arc<BlockIndex>> {
        let count = (self.blocks).partition_point(|block| block.point.height <= height);
        self.blocks.split_off(count)
    }

    /// Lists the unconfirmed transactions that match `terms` and none of `excluded_terms`.
    pub fn list_unconfirmed(&self, terms: &[Hash28], excluded_terms: &[Hash28]) -> Vec<Item> {
        let (mut items, confirmed_height) = (Vec::new(), self.view.confirmed.height);
        for block in (self.blocks.iter()).filter(|block| block.point.height > confirmed_height) {
            let mut indexes = block.search_terms(terms);
            if !indexes.is_empty() {
                let excluded = block.search_terms(excluded_terms);
                indexes.retain(|index| excluded.binary_search(index).is_err());
            }
            items.extend(indexes.into_iter().map(|index| {
                Item::Unconfirmed(UnconfirmedSummary {
                    summary: block.summaries[index as usize],
                    block_height: block.point.height,
                    block_hash: block.point.hash,
                })
            }));
        }
        items
    }
}
