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
use surge_storage::{Database, OutputOrder};

use super::access::ClientId;
use super::chain::Chain;
use super::error::ApiResult;

const MAX_LISTING_COUNT: NonZero<usize> = NonZero::new(65_536).unwrap();
/// A client that has requested no page of a list for this long has no listing in progress. Page
/// numbers cannot tell: requests overlap, and several programs can share an address or a token.
const IDLE_TIMEOUT: Duration = Duration::from_mins(10);

/// How a request relates to the other pages of its list.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PageKind {
    /// It names its block.
    Pinned,
    /// It could name a block but does not, and has this page number.
    Unpinned(u32),
    /// No page of its list can name a block. That is another list than one of the other kinds.
    Unpinnable,
}

/// The flag is set for [`PageKind::Unpinnable`].
type ListingKey = (ClientId, OutputKey, bool);

/// The order of the last page that a client has read of one list.
struct Listing {
    unordered_heights: Range<Height>,
    /// The greatest number of an unpinned page in that order, or `None` if it is unknown.
    max_page_number: Option<u32>,
    requested_at: Instant,
}

pub struct ListingOrders {
    by_block: OutputOrder,
    by_listing: Mutex<Option<LruCache<ListingKey, Listing>>>,
    /// Stands for every listing that the start of the node may have interrupted.
    interrupted: Listing,
}

impl ListingOrders {
    pub fn new(database: &Database, confirmed: &AppliedBlock) -> Self {
        // After a read error, the first query reads the order again.
        let (by_block, unordered_heights) =
            OutputOrder::recover(database, confirmed).unwrap_or_default();
        Self {
            by_block,
            by_listing: Mutex::default(),
            interrupted: Listing {
                unordered_heights,
                max_page_number: None,
                requested_at: Instant::now(),
            },
        }
    }
}

impl Chain<'_> {
    /// Returns the heights whose outputs a list under `block` sorts by reference.
    ///
    /// A pinned page has the order of its block, and so has a first page that pinned ones can follow.
    /// An unpinnable page, or the next unpinned one, has that of the last page that `client` has read.
    pub fn select_listing_order(
        &self,
        block: &AppliedBlock,
        client: ClientId,
        key: &OutputKey,
        kind: PageKind,
    ) -> ApiResult<Range<Height>> {
        let (orders, now) = (&self.state.listing_orders, Instant::now());
        let mut heights =
            (orders.by_block).select_unordered_heights(&self.state.database, block)?;
        if kind == PageKind::Pinned {
            return Ok(heights);
        }
        let listing_key = (client, key.clone(), kind == PageKind::Unpinnable);
        let mut listings = orders.by_listing.lock();
        let stored = listings
            .as_ref()
            .and_then(|listings| listings.peek(&listing_key));
        let previous = stored.unwrap_or(&orders.interrupted);
        let page_number = match kind {
            PageKind::Unpinned(number) => Some(number),
            PageKind::Pinned | PageKind::Unpinnable => None,
        };
        let is_continued = page_number.is_none_or(|number| {
            number > 1 && previous.max_page_number.is_none_or(|max| max == number - 1)
        });
        if !previous.unordered_heights.is_empty() && now < previous.requested_at + IDLE_TIMEOUT {
            if is_continued && heights.is_empty() {
                heights = previous.unordered_heights.clone();
            }
        } else if heights.is_empty() {
            return Ok(heights);
        }
        let listing = Listing {
            unordered_heights: heights.clone(),
            max_page_number: match page_number {
                Some(1) => page_number,
                _ => page_number.max(previous.max_page_number),
            },
            requested_at: now,
        };
        let listings = listings.get_or_insert_with(|| LruCache::new(MAX_LISTING_COUNT));
        listings.put(listing_key, listing);
        Ok(heights)
    }
}
