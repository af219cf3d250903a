//! One list of outputs, and its update by new blocks.

use std::any::Any;
use std::sync::Arc;

use itertools::Itertools;
use surge_consensus::AppliedBlock;
use surge_ledger::{Output, OutputKey, OutputReference};

use crate::listing_order::{Listing, ListingOrder, Selection};

/// A function of a whole list of outputs. The aggregate of a plain list is `()`.
pub trait Aggregate: Send + Sync + 'static {
    /// What the aggregate needs of one output.
    type Row: Clone + Send + Sync;

    fn extract_row(
        key: &OutputKey,
        get_output: impl FnOnce() -> Option<Output>,
    ) -> Option<Self::Row>;

    fn from_rows(rows: &[Self::Row]) -> Self;

    /// Returns the heap memory of the aggregate and of its `rows`.
    fn estimate_heap_bytes(&self, rows: &[Self::Row]) -> usize;
}

pub struct OutputList<A: Aggregate> {
    pub references: Vec<OutputReference>,
    /// Parallel to `references`.
    pub rows: Vec<A::Row>,
    pub aggregate: A,
    byte_count: usize,
}

impl<A: Aggregate> OutputList<A> {
    fn new(entries: impl Iterator<Item = (OutputReference, A::Row)>) -> Self {
        let (mut references, mut rows): (Vec<_>, Vec<_>) = entries.unzip();
        references.shrink_to_fit();
        rows.shrink_to_fit();
        let aggregate = A::from_rows(&rows);
        Self {
            byte_count: size_of_val(&references[..])
                + size_of_val(&rows[..])
                + aggregate.estimate_heap_bytes(&rows),
            references,
            rows,
            aggregate,
        }
    }

    pub(super) fn scan_ledger(listing: &Listing) -> Self {
        let references = listing.iter_references(false);
        Self::new(Self::iter_entries(
            listing.block,
            &listing.selection,
            references,
        ))
    }

    fn iter_entries(
        block: &AppliedBlock,
        selection: &Selection,
        references: impl Iterator<Item = OutputReference>,
    ) -> impl Iterator<Item = (OutputReference, A::Row)> {
        let get_output = block.ledger.create_output_lookup();
        references.filter_map(move |reference| {
            let row = A::extract_row(&selection.key, || get_output(&reference))?;
            Some((reference, row))
        })
    }
}

/// An [`OutputList`] of any aggregate.
pub(super) trait AnyList: Any + Send + Sync {
    fn get_byte_count(&self) -> usize;

    /// Returns the list after the next `blocks`, or `None` if they do not change it.
    fn apply_blocks(
        &self,
        selection: &Selection,
        blocks: &[Arc<AppliedBlock>],
    ) -> Option<Arc<dyn AnyList>>;
}

impl<A: Aggregate> AnyList for OutputList<A> {
    fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    fn apply_blocks(
        &self,
        selection: &Selection,
        blocks: &[Arc<AppliedBlock>],
    ) -> Option<Arc<dyn AnyList>> {
        let block = blocks.last()?;
        let diffs = Vec::from_iter(blocks.iter().flat_map(|block| block.diffs()));
        let spent = foldhash::HashSet::from_iter(diffs.iter().flat_map(|diff| diff.inputs()));
        let created = (diffs
            .iter()
            .flat_map(|diff| diff.find_created(&selection.key)))
        .filter(|reference| !spent.contains(reference));
        let created = selection.filter_by_asset(block, created);
        let mut created = Vec::from_iter(Self::iter_entries(block, selection, created));
        if created.is_empty() && !(self.references.iter()).any(|old| spent.contains(old)) {
            return None;
        }
        let kept = (self.references.iter().zip(&self.rows))
            .filter(|(reference, _)| !spent.contains(reference))
            .map(|(reference, row)| (*reference, row.clone()));
        Some(Arc::new(match selection.order {
            ListingOrder::Chain => Self::new(kept.chain(created)),
            ListingOrder::Reference => {
                created.sort_unstable_by_key(|(reference, _)| *reference);
                Self::new(kept.merge_by(created, |left, right| left.0 < right.0))
            }
        }))
    }
}
