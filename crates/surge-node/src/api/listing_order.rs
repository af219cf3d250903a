//! Keeps the order of a client's list of outputs from its first page to its last.
//!
//! After a backfill, the order changes from one block to the next. A client that names no block, as
//! no Blockfrost SDK can, would then omit and repeat outputs that no transaction has touched.

use std::num::NonZero;
use std::ops::Range;
use std::time::{Duration, Instant};

use lru::LruCache;
use parking_lot::Mutex;
use surge_consensus::{AppliedBlock, Height};
use surge_ledger::OutputKey;
use surge_storage::OutputOrder;

use super::access::ClientId;
use super::chain::Chain;
use super::error::ApiResult;

const MAX_LISTING_COUNT: NonZero<usize> = NonZero::new(65_536).unwrap();
/// A client that has requested no page of a list for this long has no listing in progress. Page
/// numbers cannot tell: requests overlap, and several programs can share an address or a token.
const IDLE_TIMEOUT: Duration = Duration::from_mins(10);

type Listings = LruCache<(ClientId, OutputKey), (Range<Height>, Instant)>;

#[derive(Default)]
pub struct ListingOrders {
    by_block: OutputOrder,
    /// The unordered heights and the last request of each list that was read in the provisional order.
    by_listing: Mutex<Option<Listings>>,
}

impl Chain<'_> {
    /// Returns the heights whose outputs every list under `block` sorts by reference.
    pub fn select_block_order(&self, block: &AppliedBlock) -> ApiResult<Range<Height>> {
        let by_block = &self.state.listing_orders.by_block;
        Ok(by_block.select_unordered_heights(&self.state.database, block)?)
    }

    /// Like [`Self::select_block_order`] at the tip, but `client` keeps the provisional order of
    /// `key` until it has been idle for [`IDLE_TIMEOUT`].
    pub fn select_listing_order(
        &self,
        client: ClientId,
        key: &OutputKey,
    ) -> ApiResult<Range<Height>> {
        let (heights, now) = (self.select_block_order(self.view.tip())?, Instant::now());
        let mut listings = self.state.listing_orders.by_listing.lock();
        let listing = (client, key.clone());
        if !heights.is_empty() {
            let listings = listings.get_or_insert_with(|| LruCache::new(MAX_LISTING_COUNT));
            listings.put(listing, (heights.clone(), now));
        } else if let Some(listings) = &mut *listings
            && let Some((heights, requested_at)) = listings.get_mut(&listing)
            && now < *requested_at + IDLE_TIMEOUT
        {
            *requested_at = now;
            return Ok(heights.clone());
        }
        Ok(heights)
    }
}
