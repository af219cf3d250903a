//! Looks up the inputs of a group of transactions together.
//!
//! Applying one transaction takes about twenty cache misses, most of which depend on the previous
//! one. Here every step runs for the whole group in a short loop, so that its misses overlap.

use std::hint::black_box;
use std::iter;

use super::LedgerBatch;
use crate::{EncodedOutput, VerifiedTransaction};

const CACHE_LINE_BYTES: usize = 64;

impl LedgerBatch {
    /// Speeds up the checks of `transactions` until the next call, and changes no result. A group
    /// should have some tens of transactions, such as those of one bundle.
    #[expect(
        clippy::arithmetic_side_effects,
        clippy::indexing_slicing,
        reason = "every input has just been inserted, and the transactions are in memory"
    )]
    pub fn prefetch_transactions<'a>(
        &mut self,
        transactions: impl Iterator<Item = &'a VerifiedTransaction>,
    ) {
        let transactions = Vec::from_iter(transactions);
        for transaction in &transactions {
            black_box((
                transaction.id(),
                transaction.ttl(),
                transaction.inputs().first().copied(),
            ));
        }
        let dependencies = transactions
            .iter()
            .flat_map(|transaction| transaction.iter_dependencies());
        let references = Vec::from_iter(dependencies.copied());
        let outputs = self.view.get_outputs(&references);
        self.prefetched_outputs.clear();
        self.prefetched_outputs
            .extend(iter::zip(references, outputs));

        // The check of a transaction in conflict ends before it reads anything else.
        let has_inputs = |transaction: &&VerifiedTransaction| {
            (transaction.inputs().iter()).all(|input| self.prefetched_outputs[input].is_some())
        };
        let resolved = Vec::from_iter(transactions.into_iter().filter(has_inputs));
        let mut outputs = Vec::with_capacity(2 * resolved.len());
        for transaction in resolved {
            black_box(transaction.signers().first().copied());
            outputs.extend(transaction.encoded_outputs());
        }
        outputs.into_iter().for_each(prefetch_output);
    }
}

/// Reads the cache lines of a typical output.
pub(super) fn prefetch_output(EncodedOutput(bytes): EncodedOutput) {
    black_box(
        [bytes.first(), bytes.get(CACHE_LINE_BYTES), bytes.last()].map(Option::<&u8>::copied),
    );
}
