//! Serves a page of outputs only if it has the same items as that page of the chain order.
//!
//! A page is an offset into a list, so pages form one list only if all of them have one order,
//! whichever node serves them and whenever. After a snapshot sync by an earlier release, a node lacks the chain order among
//! the outputs of the skipped blocks. Those are adjacent in every list, so the node knows each page
//! that neither starts nor ends among them.
//!
//! The other pages get 503, for good if the backfill cannot finish. A client that needs no chain order
//! selects [`ListingOrder::Reference`], which every node knows. Only the request selects the order,
//! because a node cannot tell which requests, at which nodes, form one list.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::response::{IntoResponse, Response};
use itertools::{Either, Itertools};
use surge_consensus::{AppliedBlock, Height};
use surge_ledger::{AssetId, Output, OutputKey, OutputReference};
use tokio::time::Instant;

use super::chain::Chain;
use super::error::{ApiError, ApiResult};
use super::paging::Paging;
use super::state::{ApiState, QueryClass};
use super::types::{REFERENCE_ORDER_PREFIX, UNKNOWN_ORDER_HEADER};

/// Time for which a query waits for the chain order, which the store builds just after the backfill.
const ORDER_TIMEOUT: Duration = Duration::from_secs(2);
const ORDER_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The order of a list of outputs.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum ListingOrder {
    #[default]
    Chain,
    /// By transaction id and index. Pending outputs follow the others.
    Reference,
}

/// An asset with up to this many outputs is listed by its own index, whoever holds them.
const MAX_RARE_ASSET_COUNT: usize = 256;

/// The outputs with `key` that hold `asset`, if it is given.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Selection {
    pub key: OutputKey,
    pub asset: Option<AssetId>,
    pub order: ListingOrder,
    /// The blocks among whose outputs the node does not know `order`.
    pub unordered_heights: Range<Height>,
}

impl Selection {
    /// Selects all outputs with `key`, for a result that does not depend on their order.
    pub fn new(key: OutputKey) -> Self {
        Self {
            key,
            asset: None,
            order: ListingOrder::Chain,
            unordered_heights: 0..0,
        }
    }

    pub fn has_asset(&self, output: &Output) -> bool {
        (self.asset.as_ref()).is_none_or(|asset| output.value().get_quantity(asset) > 0)
    }

    /// Keeps those of `references`, which are unspent after `block`, that hold the asset.
    pub fn filter_by_asset(
        &self,
        block: &AppliedBlock,
        references: impl Iterator<Item = OutputReference>,
    ) -> impl Iterator<Item = OutputReference> {
        let get_output = (self.asset.as_ref()).map(|_| block.ledger.create_output_lookup());
        references.filter(move |reference| {
            (get_output.as_ref()).is_none_or(|get_output| {
                get_output(reference).is_some_and(|output| self.has_asset(&output))
            })
        })
    }
}

/// The list of the selected outputs after `block`.
pub struct Listing<'a> {
    pub block: &'a AppliedBlock,
    pub selection: Selection,
}

impl Chain<'_> {
    pub fn begin_listing<'a>(
        &self,
        block: &'a AppliedBlock,
        key: &OutputKey,
        order: ListingOrder,
    ) -> ApiResult<Listing<'a>> {
        let unordered_heights = match order {
            ListingOrder::Chain => {
                (self.state.output_order).get_unordered_heights(&self.state.database, block)?
            }
            ListingOrder::Reference => 0..0,
        };
        let selection = Selection {
            order,
            unordered_heights,
            ..Selection::new(key.clone())
        };
        Ok(Listing { block, selection })
    }
}

impl Listing<'_> {
    /// Iterates over the list or its reverse, without the cache of lists.
    pub fn iter_references(&self, is_reversed: bool) -> impl Iterator<Item = OutputReference> {
        let (ledger, selection) = (&self.block.ledger, &self.selection);
        let iter_key = |key| {
            ledger.iter_provisional_references(
                key,
                selection.unordered_heights.clone(),
                is_reversed,
            )
        };
        let references = match self.list_rare_asset(is_reversed) {
            Some(references) => Either::Left(references.into_iter()),
            None => Either::Right(selection.filter_by_asset(self.block, iter_key(&selection.key))),
        };
        match (selection.order, is_reversed) {
            (ListingOrder::Chain, _) => Either::Left(references),
            (ListingOrder::Reference, false) => Either::Right(references.sorted_unstable()),
            (ListingOrder::Reference, true) => {
                Either::Right(references.sorted_unstable_by_key(|reference| Reverse(*reference)))
            }
        }
    }

    /// Returns the list in chain order or its reverse, if it selects a rare asset.
    fn list_rare_asset(&self, is_reversed: bool) -> Option<Vec<OutputReference>> {
        let (ledger, selection) = (&self.block.ledger, &self.selection);
        let (key, heights) = (
            OutputKey::Asset(selection.asset.clone()?),
            selection.unordered_heights.clone(),
        );
        if ledger
            .iter_references(&key, false)
            .nth(MAX_RARE_ASSET_COUNT)
            .is_some()
        {
            return None;
        }
        let get_output = ledger.create_output_lookup();
        let references = ledger.iter_provisional_references(&key, heights, is_reversed);
        Some(Vec::from_iter(references.filter(|reference| {
            get_output(reference).is_some_and(|output| selection.key.matches_output(&output))
        })))
    }

    /// Returns the page of `items`, or `None` if the node lacks the order that decides its items.
    /// They must be in the order of their references in this list, in the direction of `paging`.
    pub fn select_page<T, const MAX_SIZE: usize>(
        &self,
        paging: Paging<MAX_SIZE>,
        items: impl Iterator<Item = T>,
        get_reference: impl Fn(&T) -> OutputReference,
    ) -> Option<Vec<T>> {
        let mut items = items.fuse();
        let previous = (paging.get_offset().checked_sub(1)).and_then(|index| items.nth(index));
        let page = Vec::from_iter(items.by_ref().take(paging.get_size()));
        if self.selection.unordered_heights.is_empty() {
            return Some(page);
        }
        let next = items.next();
        let boundaries = [
            previous.as_ref().zip(page.first()),
            page.last().zip(next.as_ref()),
        ];
        let is_known = (boundaries.into_iter().flatten())
            .all(|(left, right)| self.is_boundary_known(get_reference(left), get_reference(right)));
        is_known.then_some(page)
    }

    /// Returns whether the chain order has the same outputs on each side of the boundary between
    /// `left` and `right`.
    fn is_boundary_known(&self, left: OutputReference, right: OutputReference) -> bool {
        let (ledger, heights) = (&self.block.ledger, &self.selection.unordered_heights);
        let is_unordered = |reference: &_| ledger.is_unordered(reference, heights);
        if ![left, right].iter().all(is_unordered) {
            return true;
        }
        // The outputs of one transaction are in chain order, unless another one may precede them.
        let id = left.transaction_id;
        id == right.transaction_id
            && !(ledger.iter_references(&self.selection.key, false))
                .dedup_by(|first, second| first.transaction_id == second.transaction_id)
                .tuple_windows()
                .filter(|(first, second)| {
                    [first.transaction_id, second.transaction_id].contains(&id)
                })
                .take(2)
                .any(|(first, second)| [first, second].iter().all(is_unordered))
    }
}

impl ApiState {
    /// Like [`Self::query_chain`], for a `query` that returns `None` if [`Listing::select_page`] does.
    /// It then waits for the chain order without a thread, and answers 503 after [`ORDER_TIMEOUT`].
    pub(super) async fn query_page(
        self: Arc<Self>,
        class: QueryClass,
        query: impl FnOnce(&Chain) -> ApiResult<Option<Response>> + Clone + Send + 'static,
    ) -> ApiResult<Response> {
        if let Some(page) = self.clone().query_chain(class, query.clone()).await? {
            return Ok(page);
        }
        let get_heights = || {
            self.get_view()
                .chain
                .tip()
                .ledger
                .get_unpositioned_heights()
        };
        let deadline = Instant::now() + ORDER_TIMEOUT;
        while !get_heights().is_empty() && Instant::now() < deadline {
            tokio::time::sleep(ORDER_POLL_INTERVAL).await;
        }
        Ok(self.query_chain(class, query).await?.unwrap_or_else(|| {
            let error = ApiError::unavailable(format!(
                "this page starts or ends among the outputs of blocks that this node has not backfilled yet, \
                 so their chain order is unknown; ask another node, or read all pages with \
                 `{REFERENCE_ORDER_PREFIX}` in the base URL"
            ));
            ([(UNKNOWN_ORDER_HEADER, "true")], error).into_response()
        }))
    }
}
