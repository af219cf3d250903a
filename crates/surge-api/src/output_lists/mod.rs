//! Keeps the lists of outputs whose scans are slow, such as an exchange's wallet or a token's holders.
//!
//! A scan of the ledger passes every earlier output of its key, and a sum or a sorted list needs all
//! of them. A cached list has any page at the same cost. It follows the chain through the diffs of
//! new blocks, without reading its outputs again.

mod aggregates;
mod list;
#[cfg(test)]
mod tests;

use std::any::{Any, TypeId};
use std::sync::Arc;
use std::time::{Duration, Instant};

use itertools::Itertools;
use surge_consensus::{AppliedBlock, BlockHash, Height};
use surge_core::ChainView;
use surge_ledger::OutputReference;

pub use self::aggregates::{Balance, Holders};
pub use self::list::OutputList;
use self::list::{Aggregate, AnyList};
use crate::cache::SizedCache;
use crate::chain::{Chain, get_blocks_after};
use crate::listing_order::{Listing, ListingOrder, Selection};

/// A list is cached after a scan that takes this long.
const SLOW_SCAN_DURATION: Duration = Duration::from_millis(2);
/// An output takes 34 B in a plain list, and about 200 B in a list of holders.
const MAX_CACHE_BYTES: usize = 128 << 20;
/// A list is dropped after this time without a query.
const IDLE_TIMEOUT: Duration = Duration::from_mins(10);

/// One list after one block.
#[derive(Clone)]
struct Version {
    height: Height,
    block_hash: BlockHash,
    list: Arc<dyn AnyList>,
    /// The last query of this version, or else of an earlier one.
    read_at: Instant,
    is_read: bool,
}

#[derive(Clone, Default)]
struct Entry {
    /// If it is empty, the next query builds the list.
    versions: Vec<Version>,
    /// The list exceeds the whole cache.
    is_too_long: bool,
}

/// The type of an [`Aggregate`], and its outputs.
type ListKey = (TypeId, Selection);

pub struct OutputLists(SizedCache<ListKey, Entry>);

impl Default for OutputLists {
    fn default() -> Self {
        Self(SizedCache::new(MAX_CACHE_BYTES))
    }
}

impl Chain<'_> {
    /// Applies `consume` to the outputs of `listing`, in its order or the reverse.
    pub fn read_references<T>(
        &self,
        listing: &Listing,
        is_reversed: bool,
        consume: impl FnOnce(&mut dyn Iterator<Item = OutputReference>) -> T,
    ) -> T {
        let cache = &self.state.output_lists.0;
        let key = (TypeId::of::<()>(), listing.selection.clone());
        let entry = cache.get_value(&key);
        // A scan in chain order ends with its page.
        if listing.selection.order == ListingOrder::Chain
            && entry.is_none_or(|entry| entry.is_too_long)
        {
            let started_at = Instant::now();
            let result = consume(&mut listing.iter_references(is_reversed));
            if started_at.elapsed() >= SLOW_SCAN_DURATION {
                cache.update_value(&key, |entry| {
                    Some(entry.cloned().unwrap_or_default().attach_size())
                });
            }
            return result;
        }
        let list = self.get_list::<()>(listing);
        match is_reversed {
            false => consume(&mut list.references.iter().copied()),
            true => consume(&mut list.references.iter().copied().rev()),
        }
    }

    /// Returns the outputs of `listing` with their aggregate.
    pub fn get_list<A: Aggregate>(&self, listing: &Listing) -> Arc<OutputList<A>> {
        (self.state.output_lists).get_list(&self.view, listing, SLOW_SCAN_DURATION)
    }
}

impl OutputLists {
    fn get_list<A: Aggregate>(
        &self,
        view: &ChainView,
        listing: &Listing,
        min_cached_duration: Duration,
    ) -> Arc<OutputList<A>> {
        let (key, started_at) = (
            (TypeId::of::<A>(), listing.selection.clone()),
            Instant::now(),
        );
        let entry = self.0.get_value(&key);
        let source = (entry.as_ref()).and_then(|entry| entry.find_ancestor(view, listing.block));
        let list = match source {
            Some(source) => source.advance_list(view, listing.block, &key.1),
            None => Arc::new(OutputList::<A>::scan_ledger(listing)),
        };
        if entry.is_some() || started_at.elapsed() >= min_cached_duration {
            let version = Version {
                height: listing.block.height,
                block_hash: listing.block.hash,
                list: list.clone(),
                read_at: started_at,
                is_read: true,
            };
            self.0.update_value(&key, |entry| {
                Some(Entry::add_version(entry, version).attach_size())
            });
        }
        let list: Arc<dyn Any + Send + Sync> = list;
        list.downcast().expect("the key has the aggregate's type")
    }

    /// Advances each list to the tip of `view`, so that queries rarely have to.
    pub fn follow_chain(&self, view: &ChainView, now: Instant) {
        let tip = view.tip();
        for (key, entry) in self.0.list_entries() {
            let Some(read_at) = entry.versions.iter().map(|version| version.read_at).max() else {
                continue;
            };
            let source = entry.find_ancestor(view, tip);
            let Some(source) = source.filter(|_| now < read_at + IDLE_TIMEOUT) else {
                self.0.update_value(&key, |_| None);
                continue;
            };
            if source.block_hash != tip.hash {
                let version = Version {
                    height: tip.height,
                    block_hash: tip.hash,
                    list: source.advance_list(view, tip, &key.1),
                    read_at,
                    is_read: false,
                };
                self.0.update_value(&key, |entry| {
                    Some(Entry::add_version(Some(entry?), version).attach_size())
                });
            }
        }
    }
}

impl Version {
    /// Returns the list after `block`, which descends from this version's block in `view`.
    fn advance_list(
        &self,
        view: &ChainView,
        block: &AppliedBlock,
        selection: &Selection,
    ) -> Arc<dyn AnyList> {
        let blocks = &get_blocks_after(view, self.height)[..(block.height - self.height) as usize];
        (self.list.apply_blocks(selection, blocks)).unwrap_or_else(|| self.list.clone())
    }
}

impl Entry {
    /// Returns the newest version at `block` or at one of its ancestors in `view`.
    fn find_ancestor(&self, view: &ChainView, block: &AppliedBlock) -> Option<&Version> {
        let is_ancestor = |version: &&Version| {
            version.height <= block.height
                && (view.get_block(version.height))
                    .is_some_and(|own| own.hash == version.block_hash)
        };
        (self.versions.iter().filter(is_ancestor)).max_by_key(|version| version.height)
    }

    /// Keeps `new`; the highest other version, which survives a rollback of `new`; and the most
    /// recently read of the rest, at whose block a client may be paging.
    fn add_version(entry: Option<&Self>, new: Version) -> Self {
        let old = entry.into_iter().flat_map(|entry| &entry.versions);
        let mut others = Vec::from_iter(old.filter(|old| old.block_hash != new.block_hash));
        others.sort_by_key(|version| version.height);
        let highest = others.pop();
        let pinned = (others.into_iter().filter(|version| version.is_read))
            .max_by_key(|version| version.read_at);
        let others = highest.into_iter().chain(pinned).cloned();
        Self {
            versions: [new].into_iter().chain(others).collect(),
            is_too_long: false,
        }
    }

    /// Drops versions until the entry fits in the cache, and returns it with its size in bytes.
    fn attach_size(mut self) -> (Self, usize) {
        loop {
            let lists = self.versions.iter().map(|version| &version.list);
            let lists = lists.unique_by(|list| Arc::as_ptr(list).addr());
            let byte_count = lists.map(|list| list.get_byte_count()).sum();
            if byte_count <= MAX_CACHE_BYTES {
                return (self, byte_count);
            }
            self.versions.pop();
            self.is_too_long = self.versions.is_empty();
        }
    }
}
