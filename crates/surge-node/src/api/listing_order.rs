//! Keeps the order of a client's list of outputs from its first page to its last.
//!
//! After a backfill, the order changes from one block to the next. A client that names no block, as
//! no Blockfrost SDK can, would then omit and repeat outputs that no transaction has touched.

use std::num::NonZero;
use std::ops::Range;

use lru::LruCache;
use parking_lot::Mutex;
use surge_consensus::{AppliedBlock, Height};
use surge_ledger::OutputKey;
use surge_storage::OutputOrder;

use super::access::ClientId;
use super::chain::Chain;
use super::error::ApiResult;

const MAX_LISTING_COUNT: NonZero<usize> = NonZero::new(65_536).unwrap();

type Listings = LruCache<(ClientId, OutputKey), Range<Height>>;

#[derive(Default)]
pub struct ListingOrders {
    by_block: OutputOrder,
    /// The unordered heights of each list whose latest first page had the provisional order.
    by_listing: Mutex<Option<Listings>>,
}

impl Chain<'_> {
    /// Returns the heights whose outputs every list under `block` sorts by reference.
    pub fn select_block_order(&self, block: &AppliedBlock) -> ApiResult<Range<Height>> {
        let by_block = &self.state.listing_orders.by_block;
        Ok(by_block.select_unordered_heights(&self.state.database, block)?)
    }

    /// Like [`Self::select_block_order`] at the tip, but a later page continues in the order of the
    /// first one that `client` read for `key`.
    pub fn select_listing_order(
        &self,
        client: ClientId,
        key: &OutputKey,
        is_first_page: bool,
    ) -> ApiResult<Range<Height>> {
        let heights = self.select_block_order(self.view.tip())?;
        let mut listings = self.state.listing_orders.by_listing.lock();
        let listing = (client, key.clone());
        if !heights.is_empty() {
            let listings = listings.get_or_insert_with(|| LruCache::new(MAX_LISTING_COUNT));
            listings.put(listing, heights.clone());
        } else if let Some(listings) = &mut *listings {
            if is_first_page {
                listings.pop(&listing);
            }
            return Ok(listings.get(&listing).cloned().unwrap_or(heights));
        }
        Ok(heights)
    }
}
