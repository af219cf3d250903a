//! Serves a page of outputs only if it has the same items as that page of the chain order.
//!
//! A page is an offset into a list, so pages form one list only if all of them have one order,
//! whichever node serves them and whenever. After a snapshot sync, a node lacks the chain order among
//! the outputs of the skipped blocks. Those are adjacent in every list, so the node knows each page
//! that neither starts nor ends among them.
//!
//! Two cases cannot take a 503 for the other pages, and get the node's provisional order: a stalled
//! backfill, and a listing that starts under `/api/v0`, where Mesh reads any error as an empty list.

use std::num::NonZero;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use lru::LruCache;
use parking_lot::Mutex;
use surge_consensus::{AppliedBlock, Height};
use surge_ledger::{OutputKey, OutputReference};
use surge_protocol::Problem;
use surge_storage::ListingOrder;
use tokio::time::Instant;

use super::access::ClientId;
use super::chain::Chain;
use super::error::{ApiError, ApiResult};
use super::paging::Paging;
use super::state::{ApiState, QueryClass};

/// Time for which a query waits for the chain order, which the store builds just after the backfill.
const ORDER_TIMEOUT: Duration = Duration::from_secs(2);
const ORDER_POLL_INTERVAL: Duration = Duration::from_millis(50);

const MAX_SDK_LISTING_COUNT: NonZero<usize> = NonZero::new(65_536).unwrap();
/// A client that has requested no page of a list for this long has no listing in progress. Page
/// numbers cannot tell: requests overlap, and several programs can share an address or a token.
const SDK_IDLE_TIMEOUT: Duration = Duration::from_mins(10);

struct SdkListing {
    unordered_heights: Range<Height>,
    requested_at: Instant,
}

/// The listings under `/api/v0` that have started during a backfill. They cannot name a block.
#[derive(Default)]
pub struct SdkListings(Mutex<Option<LruCache<(ClientId, OutputKey), SdkListing>>>);

impl SdkListings {
    /// Replaces `order` with that of the listing of `key` that `client` continues or starts.
    fn adjust_order(
        &self,
        order: &mut ListingOrder,
        client: ClientId,
        key: &OutputKey,
        is_first_page: bool,
    ) {
        let (mut listings, listing_key) = (self.0.lock(), (client, key.clone()));
        let heights = &mut order.unordered_heights;
        let previous = listings
            .as_ref()
            .and_then(|listings| listings.peek(&listing_key));
        // A higher end belongs to a later import.
        match previous.filter(|listing| {
            listing.requested_at.elapsed() < SDK_IDLE_TIMEOUT
                && heights.end <= listing.unordered_heights.end
        }) {
            Some(listing) => *heights = listing.unordered_heights.clone(),
            None if is_first_page && heights.start < heights.end => {}
            None => return,
        }
        order.is_provisional = true;
        let listing = SdkListing {
            unordered_heights: heights.clone(),
            requested_at: Instant::now(),
        };
        let listings = listings.get_or_insert_with(|| LruCache::new(MAX_SDK_LISTING_COUNT));
        listings.put(listing_key, listing);
    }
}

/// The list of the outputs with `key` after `block`.
pub struct Listing<'a> {
    pub block: &'a AppliedBlock,
    pub key: &'a OutputKey,
    pub order: ListingOrder,
}

impl Chain<'_> {
    /// `sdk_client` is the client of a request under `/api/v0`.
    pub fn begin_listing<'a, const MAX_SIZE: usize>(
        &self,
        block: &'a AppliedBlock,
        key: &'a OutputKey,
        sdk_client: Option<ClientId>,
        paging: Paging<MAX_SIZE>,
    ) -> ApiResult<Listing<'a>> {
        // Every peer may have pruned the skipped blocks, so the chain order may never be known.
        let is_backfill_stalled = (self.readiness.problems().iter())
            .any(|problem| matches!(problem, Problem::BackfillStalled(_)));
        let mut order = self.state.output_order.select_order(
            &self.state.database,
            block,
            self.view.confirmed.height,
            is_backfill_stalled,
        )?;
        if let Some(client) = sdk_client {
            (self.state.sdk_listings).adjust_order(
                &mut order,
                client,
                key,
                paging.get_offset() == 0,
            );
        }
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
