//! Divides the order-independent parts of a large batch among the threads of a driver.
//!
//! Callers combine the parts so that the result is the same for every division. A thread without a
//! pool, such as any of the simulator's, computes everything itself.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use rayon::ThreadPool;
use rayon::prelude::*;

thread_local! {
    static THREAD_POOL: RefCell<Option<Arc<ThreadPool>>> = const { RefCell::new(None) };
}

/// Makes the calling thread's large batches run on `pool`.
pub fn set_thread_pool(pool: Option<Arc<ThreadPool>>) {
    THREAD_POOL.set(pool);
}

/// Applies `operation` to consecutive ranges that cover `0..item_count`, and returns the results in
/// order. There are no more ranges than threads, and than multiples of `min_range_length`.
pub fn map_ranges<R: Send>(
    item_count: usize,
    min_range_length: usize,
    operation: impl Fn(Range<usize>) -> R + Sync,
) -> Vec<R> {
    let max_range_count = item_count.checked_div(min_range_length).unwrap_or(0);
    let Some(pool) = (THREAD_POOL.with_borrow(Clone::clone)).filter(|_| max_range_count > 1) else {
        return vec![operation(0..item_count)];
    };
    let range_length = item_count.div_ceil(max_range_count.min(pool.current_num_threads()));
    let starts = (0..item_count).into_par_iter().step_by(range_length);
    let map_range =
        |start: usize| operation(start..item_count.min(start.saturating_add(range_length)));
    pool.install(|| starts.map(map_range).collect())
}

/// Like [`map_ranges`] for slices of `items`, whose results it concatenates.
#[expect(clippy::indexing_slicing, reason = "the ranges are within `items`")]
pub fn map_slices<T: Sync, R: Send>(
    items: &[T],
    min_slice_length: usize,
    operation: impl Fn(&[T]) -> Vec<R> + Sync,
) -> impl Iterator<Item = R> {
    let results = map_ranges(items.len(), min_slice_length, |range| {
        operation(&items[range])
    });
    results.into_iter().flatten()
}
