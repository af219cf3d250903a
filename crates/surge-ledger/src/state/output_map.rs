//! A persistent sorted map from references to outputs, whose leaves are packed pages.
#![expect(
    clippy::arithmetic_side_effects,
    clippy::indexing_slicing,
    reason = "no page is empty, and each index is limited by the length of its page or list"
)]

#[cfg(test)]
mod tests;

use std::array;
use std::hint::select_unpredictable;
use std::sync::Arc;

use imbl::OrdMap;

use super::output_list::OutputList;
use crate::{EncodedOutput, OutputReference};

/// Most entries of a page. An update copies its whole page.
const MAX_PAGE_LENGTH: usize = 64;
/// A shorter page is merged with its successor.
const MIN_PAGE_LENGTH: usize = 16;

/// The new value of a reference; `None` removes it.
pub(super) type Update<'a> = (OutputReference, Option<EncodedOutput<'a>>);

/// Consecutive entries, at least one.
struct Page {
    references: Box<[OutputReference]>,
    outputs: OutputList,
}

impl Page {
    fn iter_updates(&self) -> impl Iterator<Item = Update<'_>> {
        let references = self.references.iter().enumerate();
        references.map(|(index, reference)| (*reference, Some(self.outputs.get(index))))
    }
}

/// Clones share their pages.
#[derive(Clone, Default)]
pub(super) struct OutputMap {
    /// By their last reference.
    pages: OrdMap<OutputReference, Arc<Page>>,
}

impl OutputMap {
    pub fn get(&self, reference: &OutputReference) -> Option<EncodedOutput<'_>> {
        let (_, page) = self.pages.get_next(reference)?;
        let index = page.references.binary_search(reference).ok()?;
        Some(page.outputs.get(index))
    }

    /// Iterates in ascending order over the entries that are not below `start`.
    pub fn iter_from(
        &self,
        start: OutputReference,
    ) -> impl Iterator<Item = (OutputReference, EncodedOutput<'_>)> {
        self.pages.range(start..).flat_map(move |(_, page)| {
            let first_index = page.references.partition_point(|other| *other < start);
            (first_index..page.references.len())
                .map(|index| (page.references[index], page.outputs.get(index)))
        })
    }

    /// Returns [`Self::get`] for each of `references`. The binary searches of their pages advance
    /// in lockstep and without branches, so that their cache misses overlap.
    pub fn get_many<'a>(
        &self,
        references: impl Iterator<Item = &'a OutputReference>,
    ) -> Vec<Option<EncodedOutput<'_>>> {
        let mut searches = Vec::from_iter(references.map(|reference| {
            let (_, page) = self.pages.get_next(reference)?;
            Some((page, reference, 0usize))
        }));
        for step in (0..MAX_PAGE_LENGTH.ilog2())
            .rev()
            .map(|exponent| 1 << exponent)
        {
            for (page, reference, index) in searches.iter_mut().flatten() {
                let next_index = (*index + step).min(page.references.len() - 1);
                let is_passed =
                    get_sort_prefix(&page.references[next_index]) <= get_sort_prefix(reference);
                *index = select_unpredictable(is_passed, next_index, *index);
            }
        }
        let outputs = searches.into_iter().map(|search| match search? {
            (page, reference, index) if page.references[index] == *reference => {
                Some(page.outputs.get(index))
            }
            // The reference is absent, or shares its prefix with another.
            (_, reference, _) => self.get(reference),
        });
        outputs.collect()
    }

    /// Applies the result of [`sort_updates`], or a part of it.
    pub fn apply_updates(&mut self, mut updates: &[Update]) {
        let old_pages = self.pages.clone();
        let mut merged = Vec::new();
        while let Some(&(first, _)) = updates.first() {
            // The last page also takes the references beyond its end.
            let start = old_pages
                .get_max()
                .map_or(first, |(last, _)| first.min(*last));
            let mut pages = old_pages.range(start..).peekable();
            let mut has_next_page = true;
            while has_next_page && merged.len() < MIN_PAGE_LENGTH {
                let page = pages.next();
                has_next_page = pages.peek().is_some();
                let count = page
                    .filter(|_| has_next_page)
                    .map_or(updates.len(), |(last, _)| {
                        updates.iter().take_while(|(key, _)| key <= last).count()
                    });
                merged.extend_from_slice(&updates[..count]);
                updates = &updates[count..];
                if let Some((last, page)) = page {
                    merged.extend(page.iter_updates());
                    self.pages.remove(last);
                }
                sort_updates(&mut merged);
                merged.retain(|(_, output)| output.is_some());
            }
            let entries = merged
                .drain(..)
                .filter_map(|(key, output)| Some((key, output?)));
            self.insert_pages(&Vec::from_iter(entries));
        }
    }

    /// Divides sorted `entries` evenly among the fewest pages.
    fn insert_pages(&mut self, mut entries: &[(OutputReference, EncodedOutput)]) {
        for remaining_count in (1..=entries.len().div_ceil(MAX_PAGE_LENGTH)).rev() {
            let chunk;
            (chunk, entries) = entries.split_at(entries.len() / remaining_count);
            let page = Page {
                references: chunk.iter().map(|(reference, _)| *reference).collect(),
                outputs: OutputList::new(chunk.iter().map(|(_, output)| *output)),
            };
            self.pages.insert(chunk[chunk.len() - 1].0, Arc::new(page));
        }
    }
}

/// Returns an integer that orders references, unless their ids share the first 8 bytes.
fn get_sort_prefix(reference: &OutputReference) -> u128 {
    let id_prefix = u64::from_be_bytes(array::from_fn(|index| reference.transaction_id.0.0[index]));
    u128::from(id_prefix) << u64::BITS | u128::from(reference.index)
}

/// Sorts `updates` by reference, and keeps the first of each reference.
pub(super) fn sort_updates<T>(updates: &mut Vec<(OutputReference, T)>) {
    updates.sort_by_key(|(reference, _)| *reference);
    updates.dedup_by_key(|(reference, _)| *reference);
}
