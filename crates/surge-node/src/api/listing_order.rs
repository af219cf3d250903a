//! Serves a page of outputs only if it has the same items as that page of the chain order.
//!
//! A page is an offset into a list, so pages form one list only if all of them have one order,
//! whichever node serves them and whenever. After a snapshot sync, a node lacks the chain order among
//! the outputs of the skipped blocks. Those are adjacent in every list, so the node knows each page
//! that neither starts nor ends among them.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use surge_consensus::AppliedBlock;
use surge_ledger::{OutputKey, OutputReference};
use surge_protocol::Problem;
use surge_storage::ListingOrder;
use tokio::time::Instant;

use super::chain::Chain;
use super::error::{ApiError, ApiResult};
use super::paging::Paging;
use super::state::{ApiState, QueryClass};

/// Time for which a query waits for the chain order, which the store builds just after the backfill.
const ORDER_TIMEOUT: Duration = Duration::from_secs(2);
const ORDER_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The list of the outputs with `key` after `block`.
pub struct Listing<'a> {
    pub block: &'a AppliedBlock,
    pub key: &'a OutputKey,
    pub order: ListingOrder,
}

impl Chain<'_> {
    pub fn begin_listing<'a>(
        &self,
        block: &'a AppliedBlock,
        key: &'a OutputKey,
    ) -> ApiResult<Listing<'a>> {
        // Every peer may have pruned the skipped blocks, so the chain order may never be known.
        let is_backfill_stalled = (self.readiness.problems().iter())
            .any(|problem| matches!(problem, Problem::BackfillStalled(_)));
        let order = self.state.output_order.select_order(
            &self.state.database,
            block,
            self.view.confirmed.height,
            is_backfill_stalled,
        )?;
        Ok(Listing { block, key, order })
    }
}

impl Listing<'_> {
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
        if self.order.is_provisional || self.order.unordered_heights.is_empty() {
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
        let (ledger, heights) = (&self.block.ledger, &self.order.unordered_heights);
        let is_unordered = |reference: &_| ledger.is_unordered(reference, heights);
        if ![left, right].iter().all(is_unordered) {
            return true;
        }
        // The outputs of one transaction are in chain order, unless another one may precede them.
        let id = left.transaction_id;
        id == right.transaction_id
            && !(ledger.iter_references(self.key, false))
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
    /// It then waits for the chain order without a thread, and fails with 503 after [`ORDER_TIMEOUT`].
    pub(super) async fn query_page<T: Send + 'static>(
        self: Arc<Self>,
        class: QueryClass,
        query: impl FnOnce(&Chain) -> ApiResult<Option<T>> + Clone + Send + 'static,
    ) -> ApiResult<T> {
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
        self.query_chain(class, query).await?.ok_or_else(|| {
            ApiError::unavailable(
                "this page starts or ends among the outputs of blocks that this node has not backfilled yet, \
                 so their order is unknown; raise `count`, or ask another node",
            )
        })
    }
}
