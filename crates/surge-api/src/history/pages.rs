//! Finds a page of a history without reading the rows before it each time.
//!
//! A page is named by its offset, and the index has no counts. So a scan records how many rows each
//! span of the chain has, and later queries skip whole spans, in either direction.

use std::ops::RangeInclusive;

use imbl::OrdMap;
use surge_consensus::{BlockHash, Height};
use surge_core::TransactionLocation;
use surge_crypto::Hash28;

use super::History;
use crate::cache::SizedCache;
use crate::error::ApiResult;
use crate::paging::Paging;

/// A span ends once its scan has passed this many rows and transactions.
const SPAN_WEIGHT: usize = 128;
/// The memory of one span in an [`OrdMap`].
const SPAN_BYTES: usize = 48;
const MAX_CACHE_BYTES: usize = 8 << 20;

/// A transaction's height and index as one number, so that adjacent ranges differ by 1.
pub type Position = u128;

pub const ALL_POSITIONS: RangeInclusive<Position> = 0..=get_position(Height::MAX, u32::MAX);

pub const fn get_position(height: Height, index: u32) -> Position {
    (height as Position) << u32::BITS | index as Position
}

pub fn get_location(position: Position) -> TransactionLocation {
    TransactionLocation {
        height: (position >> u32::BITS) as Height,
        index: position as u32,
    }
}

/// Names a history by the kind of its rows and the hash of a term.
pub type HistoryKey = (&'static str, Hash28);

/// Disjoint spans by their first position, each with its last position and its number of rows.
#[derive(Clone, Default)]
struct Spans(OrdMap<Position, (Position, usize)>);

#[derive(Clone)]
struct CachedSpans {
    spans: Spans,
    /// The chain on which they were counted.
    confirmed_height: Height,
    tip: (Height, BlockHash),
}

pub struct SpanCache(SizedCache<HistoryKey, CachedSpans>);

impl Default for SpanCache {
    fn default() -> Self {
        Self(SizedCache::new(MAX_CACHE_BYTES))
    }
}

impl History<'_> {
    /// Returns one page of the rows at `positions`. `scan_rows` must yield each matching transaction
    /// in its argument with its rows, in the direction of `paging`.
    pub fn select_page<Row, Rows, Scan, const MAX_SIZE: usize>(
        &self,
        key: HistoryKey,
        positions: RangeInclusive<Position>,
        paging: Paging<MAX_SIZE>,
        scan_rows: impl Fn(RangeInclusive<Position>) -> Scan,
    ) -> ApiResult<Vec<Row>>
    where
        Rows: IntoIterator<Item = Row>,
        Scan: Iterator<Item = ApiResult<(Position, Rows)>>,
    {
        let (first, last) = positions.into_inner();
        self.require_heights(&(get_location(first).height..=get_location(last).height))?;
        let (view, cache) = (&self.chain.view, &self.chain.state.history_spans.0);
        let mut spans = (cache.get_value(&key))
            .map_or_else(Spans::default, |cached| self.select_valid_spans(cached));
        let old_count = spans.0.len();
        let last = last.min(get_position(view.tip().height, u32::MAX));
        let page = Page {
            offset: paging.get_offset(),
            size: paging.get_size(),
            is_reversed: paging.is_reversed(),
        };
        // A scan that fails or times out keeps its progress.
        let result = spans.select_page(first..=last, page, scan_rows);
        if spans.0.len() > old_count {
            let byte_count = spans.0.len() * SPAN_BYTES;
            let cached = CachedSpans {
                spans,
                confirmed_height: view.confirmed.height,
                tip: (view.tip().height, view.tip().hash),
            };
            cache.insert_value(&key, cached, byte_count);
        }
        result
    }

    /// Drops the spans that reach into blocks which this chain may not have.
    fn select_valid_spans(&self, mut cached: CachedSpans) -> Spans {
        let (height, hash) = cached.tip;
        if self.chain.get_block_hash(height).ok() != Some(hash) {
            let last = get_position(
                cached
                    .confirmed_height
                    .min(self.chain.view.confirmed.height),
                u32::MAX,
            );
            while (cached.spans.0.get_max()).is_some_and(|(_, span)| span.0 > last) {
                cached.spans.0 = cached.spans.0.without_max().1;
            }
        }
        cached.spans
    }
}

#[derive(Clone, Copy)]
struct Page {
    offset: usize,
    size: usize,
    is_reversed: bool,
}

impl Page {
    /// Splits `positions` after `position`, in the page's direction.
    fn split_range(
        self,
        positions: &RangeInclusive<Position>,
        position: Position,
    ) -> [RangeInclusive<Position>; 2] {
        let (first, last) = (*positions.start(), *positions.end());
        match (self.is_reversed, position.checked_sub(1)) {
            (false, _) => [first..=position, position + 1..=last],
            (true, Some(previous)) => [position..=last, first..=previous],
            (true, None) => [position..=last, RangeInclusive::new(1, 0)],
        }
    }
}

impl Spans {
    /// Returns the first span in the direction of `page` that overlaps `positions`, with its row count.
    fn find_span(
        &self,
        positions: &RangeInclusive<Position>,
        page: Page,
    ) -> Option<(RangeInclusive<Position>, usize)> {
        let (first, last) = (*positions.start(), *positions.end());
        let find_previous =
            |position| (self.0.get_prev(&position)).filter(|(_, span)| span.0 >= first);
        let (start, (end, row_count)) = match page.is_reversed {
            true => find_previous(last),
            false => find_previous(first)
                .or_else(|| self.0.get_next(&first).filter(|(start, _)| **start <= last)),
        }?;
        Some((*start..=*end, *row_count))
    }

    /// Returns the rows of `page`, and adds the spans that it scans.
    fn select_page<Row, Rows, Scan>(
        &mut self,
        mut remaining: RangeInclusive<Position>,
        mut page: Page,
        scan_rows: impl Fn(RangeInclusive<Position>) -> Scan,
    ) -> ApiResult<Vec<Row>>
    where
        Rows: IntoIterator<Item = Row>,
        Scan: Iterator<Item = ApiResult<(Position, Rows)>>,
    {
        let (mut rows, mut follows_span) = (Vec::new(), false);
        while !remaining.is_empty() {
            // The next segment is the covered part of a span, or the gap before one.
            let (first, last) = (*remaining.start(), *remaining.end());
            let span = self.find_span(&remaining, page);
            let (end, is_gap) = match (span.as_ref().map(|span| &span.0), page.is_reversed) {
                (None, is_reversed) => (if is_reversed { first } else { last }, true),
                (Some(span), false) if *span.start() > first => (span.start() - 1, true),
                (Some(span), true) if *span.end() < last => (span.end() + 1, true),
                (Some(span), false) => (last.min(*span.end()), false),
                (Some(span), true) => (first.max(*span.start()), false),
            };
            let mut segment;
            [segment, remaining] = page.split_range(&remaining, end);
            if let Some((span, row_count)) = &span
                && *span == segment
                && *row_count <= page.offset
            {
                (page.offset, follows_span) = (page.offset - row_count, true);
                continue;
            }
            let (mut row_count, mut weight) = (0, 0);
            for transaction in scan_rows(segment.clone()) {
                let (position, transaction_rows) = transaction?;
                let previous_count = row_count;
                for row in transaction_rows {
                    row_count += 1;
                    match page.offset.checked_sub(1) {
                        Some(offset) => page.offset = offset,
                        None => rows.push(row),
                    }
                    if rows.len() == page.size {
                        return Ok(rows);
                    }
                }
                weight += (row_count - previous_count).max(1);
                if is_gap && weight >= SPAN_WEIGHT {
                    let scanned;
                    [scanned, segment] = page.split_range(&segment, position);
                    self.insert_span(scanned, row_count);
                    (row_count, weight, follows_span) = (0, 0, true);
                }
            }
            // Only a gap between two spans is closed, because one at the tip would add a span per block.
            if is_gap && follows_span && span.is_some() {
                self.insert_span(segment, row_count);
            }
        }
        Ok(rows)
    }

    fn insert_span(&mut self, positions: RangeInclusive<Position>, row_count: usize) {
        if !positions.is_empty() {
            (self.0).insert(*positions.start(), (*positions.end(), row_count));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use itertools::{Either, Itertools};
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    /// Every third position has a transaction, with up to three rows.
    fn iter_transactions(
        positions: RangeInclusive<Position>,
        is_reversed: bool,
    ) -> impl Iterator<Item = (Position, Vec<(Position, u128)>)> {
        let positions = match is_reversed {
            false => Either::Left(positions),
            true => Either::Right(positions.rev()),
        };
        (positions.filter(|position| position % 3 == 0)).map(|position| {
            (
                position,
                (0..position % 4).map(|row| (position, row)).collect(),
            )
        })
    }

    /// Checks one page against a whole scan, and returns the number of transactions that it read.
    fn check_page(spans: &mut Spans, positions: RangeInclusive<Position>, page: Page) -> usize {
        let read_count = Cell::new(0);
        let actual = spans.select_page(positions.clone(), page, |positions| {
            let transactions = iter_transactions(positions, page.is_reversed);
            transactions
                .inspect(|_| read_count.set(read_count.get() + 1))
                .map(Ok)
        });
        let rows = iter_transactions(positions, page.is_reversed).flat_map(|(_, rows)| rows);
        assert_eq!(
            actual.unwrap(),
            rows.skip(page.offset).take(page.size).collect_vec()
        );
        read_count.get()
    }

    #[test]
    fn every_page_equals_that_of_a_whole_scan() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..50 {
            let mut spans = Spans::default();
            for _ in 0..40 {
                let first = random.random_range(0..3_000) * random.random_range(0..2);
                let page = Page {
                    offset: random.random_range(0..1_500),
                    size: random.random_range(1..=100),
                    is_reversed: random.random(),
                };
                check_page(&mut spans, first..=random.random_range(0..6_000), page);
            }
        }
    }

    #[test]
    fn a_deep_page_skips_the_scanned_rows_while_the_history_grows() {
        let mut spans = Spans::default();
        let page = Page {
            offset: 14_000,
            size: 100,
            is_reversed: false,
        };
        assert!(check_page(&mut spans, 0..=30_000, page) > 9_000);
        for (step, is_reversed) in itertools::iproduct!(0..40, [true, false]) {
            let page = Page {
                is_reversed,
                ..page
            };
            let read_count = check_page(&mut spans, 0..=30_000 + 50 * step, page);
            assert!(step == 0 || read_count < 3 * SPAN_WEIGHT, "{read_count}");
        }
    }
}
