//! Keeps the output references of the keys whose scans are slow, such as a busy exchange's address.
//!
//! A scan of the ledger passes every earlier output of its key, including the recently spent ones. A
//! cached list has any page at the same cost, and follows the chain through the diffs of new blocks.

#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use indexmap::IndexMap;
use parking_lot::Mutex;
use surge_consensus::{BlockHash, Height};
use surge_ledger::{OutputKey, OutputReference};
use surge_protocol::ChainView;

use super::chain::{Chain, get_blocks_after};
use super::listing_order::{Listing, ListingOrder};

/// A key is cached after a scan that takes this long.
const SLOW_SCAN_DURATION: Duration = Duration::from_millis(2);
/// 34 MB in all lists.
const MAX_REFERENCE_COUNT: usize = 1_000_000;
const MAX_KEY_COUNT: usize = 256;

/// The references of one key after one block, in chain order outside `unordered_heights`.
struct ReferenceList {
    unordered_heights: Range<Height>,
    height: Height,
    block_hash: BlockHash,
    references: Vec<OutputReference>,
}

#[derive(Clone)]
enum Entry {
    /// The next query builds the list.
    Requested,
    Listed(Arc<ReferenceList>),
    TooLong,
}

/// Least recently used first.
#[derive(Default)]
pub struct ReferenceCache(Mutex<IndexMap<OutputKey, Entry>>);

impl Chain<'_> {
    /// Applies `consume` to the outputs of `listing`, in its order or the reverse.
    pub fn read_references<T>(
        &self,
        listing: &Listing,
        is_reversed: bool,
        consume: impl FnOnce(&mut dyn Iterator<Item = OutputReference>) -> T,
    ) -> T {
        let (block, key) = (listing.block, listing.key);
        let unordered_heights = listing.unordered_heights.clone();
        let cache = &self.state.reference_cache;
        let is_cacheable =
            listing.order == ListingOrder::Chain && block.hash == self.view.tip().hash;
        if is_cacheable && let Some(list) = cache.get_list(&self.view, key, unordered_heights) {
            let mut references = list.references.iter().copied();
            return match is_reversed {
                false => consume(&mut references),
                true => consume(&mut references.rev()),
            };
        }
        let started_at = Instant::now();
        let result = consume(&mut listing.iter_references(is_reversed));
        if is_cacheable
            && started_at.elapsed() >= SLOW_SCAN_DURATION
            && cache.get_entry(key).is_none()
        {
            cache.insert_entry(key, Entry::Requested);
        }
        result
    }
}

impl ReferenceCache {
    /// Returns the list at the tip of `view`, if `key` is cached.
    fn get_list(
        &self,
        view: &ChainView,
        key: &OutputKey,
        unordered_heights: Range<Height>,
    ) -> Option<Arc<ReferenceList>> {
        let tip = view.tip();
        let updated = match self.get_entry(key)? {
            Entry::TooLong => return None,
            Entry::Requested => None,
            Entry::Listed(list) if list.unordered_heights != unordered_heights => None,
            Entry::Listed(list) if list.block_hash == tip.hash => return Some(list),
            Entry::Listed(list) => list.apply_later_blocks(view, key),
        };
        let references = updated.unwrap_or_else(|| {
            tip.ledger
                .iter_provisional_references(key, unordered_heights.clone(), false)
                .take(MAX_REFERENCE_COUNT + 1)
                .collect()
        });
        let list = (references.len() <= MAX_REFERENCE_COUNT).then(|| {
            Arc::new(ReferenceList {
                unordered_heights,
                height: tip.height,
                block_hash: tip.hash,
                references,
            })
        });
        self.insert_entry(key, list.clone().map_or(Entry::TooLong, Entry::Listed));
        list
    }

    fn get_entry(&self, key: &OutputKey) -> Option<Entry> {
        let mut entries = self.0.lock();
        let (key, entry) = entries.shift_remove_entry(key)?;
        entries.insert(key, entry.clone());
        Some(entry)
    }

    fn insert_entry(&self, key: &OutputKey, entry: Entry) {
        let count_references = |entry: &Entry| match entry {
            Entry::Listed(list) => list.references.len(),
            Entry::Requested | Entry::TooLong => 0,
        };
        let mut entries = self.0.lock();
        entries.insert(key.clone(), entry);
        while entries.len() > MAX_KEY_COUNT
            || entries.values().map(count_references).sum::<usize>() > MAX_REFERENCE_COUNT
        {
            entries.shift_remove_index(0);
        }
    }
}

impl ReferenceList {
    /// Returns the references at the tip, or `None` if `view` lacks the list's block.
    fn apply_later_blocks(
        &self,
        view: &ChainView,
        key: &OutputKey,
    ) -> Option<Vec<OutputReference>> {
        view.get_block(self.height)
            .filter(|block| block.hash == self.block_hash)?;
        let mut references = self.references.clone();
        for diff in get_blocks_after(view, self.height)
            .iter()
            .flat_map(|block| block.diffs())
        {
            references.retain(|reference| diff.get_spender(reference).is_none());
            references.extend(diff.find_created(key));
        }
        Some(references)
    }
}
