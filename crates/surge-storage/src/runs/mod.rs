//! Sorted, immutable files, and lists of them that act as one map.
//!
//! A run is a change: weights add up across runs, and the newest value holds. A removal has the
//! opposite weight and no value. It so vanishes in the first merge that includes its insertion.

mod directory;
mod entry;
mod run;
mod scan;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;

pub use self::directory::{RunBuilder, RunDirectory};
pub use self::entry::Entry;
pub use self::run::{Run, UNFILTERED_TAG};
pub use self::scan::Scan;
use crate::error::Result;

/// Appended to a prefix, it exceeds every key that starts with that prefix.
const KEY_SUFFIX_BOUND: [u8; 43] = [u8::MAX; 43];

/// Runs, oldest first. A list is a value, so a reader needs neither a lock nor a snapshot.
#[derive(Clone, Default)]
pub struct RunList(pub Vec<Arc<Run>>);

impl RunList {
    /// Iterates over the entries with `key`, newest first.
    pub fn iter_entries(&self, key: &[u8]) -> impl Iterator<Item = Result<Entry>> {
        let filter_key = run::compute_filter_key(key);
        (self.0.iter().rev())
            .filter(move |run| run.may_contain(filter_key))
            .filter_map(|run| run.get_entry(key).transpose())
    }

    /// Iterates in key order, or its reverse, over the combined entries that have these `keys`.
    pub fn scan_range(&self, keys: Range<Vec<u8>>, is_reversed: bool) -> Scan {
        Scan::from_runs(&self.0, keys, is_reversed)
    }

    pub fn scan_prefix(&self, prefix: &[u8], is_reversed: bool) -> Scan {
        let end = [prefix, &KEY_SUFFIX_BOUND].concat();
        self.scan_range(prefix.into()..end, is_reversed)
    }

    pub fn list_numbers(&self) -> Vec<u64> {
        self.0.iter().map(|run| run.number).collect()
    }
}
