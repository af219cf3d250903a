//! Looks up the inputs of a group of transactions together.
//!
//! Applying one transaction takes about twenty cache misses, most of which depend on the previous
//! one. Here every step runs for the whole group in a short loop, so that its misses overlap.

use std::hint::black_box;
use std::iter;

use super::LedgerBatch;
use crate::{EncodedOutput, OutputReference, VerifiedTransaction, parallel};

const CACHE_LINE_BYTES: usize = 64;
/// Bounds on the inputs that are looked up ahead. A long window reads each layer's filter once for
/// many inputs, but is wasted if the batch ends early, so it grows with the batch.
const MIN_WINDOW_LENGTH: usize = 1_024;
const MAX_WINDOW_LENGTH: usize = 16_384;
const WINDOW_GROWTH_FACTOR: usize = 4;
/// This many take about 2 ms, which pays for waking a thread.
const MIN_LOOKUPS_PER_THREAD: usize = 1_024;

impl LedgerBatch {
    /// Speeds up the checks of `transactions` until the next call, and changes no result. A group
    /// should have some tens of transactions, such as those of one bundle. `upcoming` has those that
    /// are likely to follow, in order.
    pub fn prefetch_transactions<'a>(
        &mut self,
        transactions: impl Iterator<Item = &'a VerifiedTransaction>,
        upcoming: impl Iterator<Item = &'a VerifiedTransaction>,
    ) {
        let transactions = Vec::from_iter(transactions);
        for transaction in &transactions {
            black_box((
                transaction.id(),
                transaction.ttl(),
                transaction.inputs().first().copied(),
            ));
        }
        let dependencies = (transactions.iter()).flat_map(|next| next.iter_dependencies());
        self.look_up_inputs(dependencies.copied().collect(), upcoming);

        let mut outputs = Vec::with_capacity(transactions.len().saturating_mul(4));
        for transaction in transactions {
            let spent = (transaction.inputs().iter())
                .map_while(|input| self.prefetched_outputs.get(input)?.as_ref());
            let previous_count = outputs.len();
            outputs.extend(spent.map(|found| EncodedOutput::from(&found.output)));
            // The check of a transaction in conflict ends before it reads anything else.
            if outputs.len().saturating_sub(previous_count) == transaction.inputs().len() {
                black_box(transaction.signers().first().copied());
                outputs.extend(transaction.encoded_outputs());
            }
        }
        outputs.into_iter().for_each(prefetch_output);
    }

    /// Looks up those of `references` that the current window lacks, or else starts the next window.
    fn look_up_inputs<'a>(
        &mut self,
        mut references: Vec<OutputReference>,
        upcoming: impl Iterator<Item = &'a VerifiedTransaction>,
    ) {
        let is_window_open = self.remaining_window_length > 0;
        self.remaining_window_length =
            (self.remaining_window_length).saturating_sub(references.len());
        if is_window_open {
            references.retain(|reference| !self.prefetched_outputs.contains_key(reference));
        } else {
            let max_length = (self.transaction_ids().len())
                .saturating_mul(WINDOW_GROWTH_FACTOR)
                .clamp(MIN_WINDOW_LENGTH, MAX_WINDOW_LENGTH);
            let window = upcoming.flat_map(VerifiedTransaction::iter_dependencies);
            let group_length = references.len();
            references.extend(window.take(max_length));
            self.remaining_window_length = references.len().saturating_sub(group_length);
            self.prefetched_outputs.clear();
        }
        if !references.is_empty() {
            let view = &self.view;
            let outputs = parallel::map_slices(&references, MIN_LOOKUPS_PER_THREAD, |slice| {
                view.get_outputs(slice)
            });
            (self.prefetched_outputs).extend(iter::zip(references.iter().copied(), outputs));
        }
    }
}

/// Reads the cache lines of a typical output.
pub(super) fn prefetch_output(EncodedOutput(bytes): EncodedOutput) {
    black_box(
        [bytes.first(), bytes.get(CACHE_LINE_BYTES), bytes.last()].map(Option::<&u8>::copied),
    );
}
