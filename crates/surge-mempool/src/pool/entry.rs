//! One bundle of the pool, with the state of each of its transactions as a bit mask.

use std::{collections::BTreeMap, sync::Arc};

use surge_consensus::{MAX_BUNDLE_TRANSACTIONS, ManifestEntry, Timestamp, VerifiedBundle};
use surge_ledger::{OutputReference, Slot, VerifiedTransaction};

use super::examination::Waiter;
use crate::{
    batches::Views,
    fees::Summary,
    pending::{Group, GroupChange, Source},
};

/// Blocks against which a check compares. Far fewer arrive between two checks.
const CHECK_BLOCK_COUNT: usize = 12;

/// One bit per transaction of a bundle.
pub(crate) type Mask = u128;
const _: () = assert!(MAX_BUNDLE_TRANSACTIONS <= Mask::BITS as usize);

pub(crate) fn get_selection_mask(entry: &ManifestEntry) -> Mask {
    entry
        .selection
        .iter_ones()
        .fold(0, |mask, index| mask | 1 << index)
}

/// A bundle, with the transactions that are worth trying.
#[derive(Clone, Debug)]
pub(crate) struct Candidate {
    pub bundle: Arc<VerifiedBundle>,
    pub arrival_time: Timestamp,
    pub mask: Mask,
    /// Transactions that are worth trying once a parent is selected.
    pub blocked: Mask,
    /// Transactions that are worth trying once their Plutus scripts have passed.
    pub unchecked: Mask,
    /// Transactions that no EB can carry.
    pub ranking_only: Mask,
    pub summary: Summary,
}

/// Iterates over the `transactions` that are in `mask`, with their indexes.
pub(crate) fn iter_masked(
    transactions: &[Arc<VerifiedTransaction>],
    mut mask: Mask,
) -> impl Iterator<Item = (usize, &Arc<VerifiedTransaction>)> {
    std::iter::from_fn(move || {
        let index = mask.trailing_zeros() as usize;
        mask &= mask.checked_sub(1)?;
        Some((index, transactions.get(index)?))
    })
}

#[derive(Debug)]
pub(super) struct PoolEntry {
    pub bundle: Arc<VerifiedBundle>,
    pub arrival_time: Timestamp,
    pub sequence: u64,
    pub summary: Summary,
    /// Transactions that no EB of the chain selects.
    pub uncommitted: Mask,
    /// Transactions that no EB of the chain or of the live branch selects.
    pub unselected: Mask,
    /// Transactions that landed by another path, lost a conflict or expired.
    pub obsolete: Mask,
    /// Transactions whose Plutus scripts have not passed their check.
    pub unchecked: Mask,
    /// Transactions that need an output which the live branch lacks.
    pub blocked: Mask,
    /// By transaction index, the entries of those in the pool's set of blocked transactions.
    pub waiters: BTreeMap<usize, (OutputReference, Waiter)>,
    /// Transactions that broke another ledger rule at their last examination.
    pub rejected: Mask,
    /// Transactions that no EB can carry.
    pub ranking_only: Mask,
    /// The last check at which the live branch selected from the bundle.
    pub selection_time: Timestamp,
}

impl PoolEntry {
    pub fn count_memory_bytes(&self) -> u64 {
        let transaction_bytes: usize = self
            .bundle
            .bundle
            .transactions()
            .iter()
            .map(|bytes| bytes.len())
            .sum();
        u64::from(self.bundle.bundle.size())
            + (surge_core::ENTRY_OVERHEAD_BYTES + transaction_bytes) as u64
    }

    pub fn to_group_change(&self) -> GroupChange {
        let group = (self.uncommitted != 0).then(|| Group {
            source: Source::Bundle(self.bundle.clone(), self.arrival_time),
            uncommitted: self.uncommitted,
            unselected: self.unselected,
            unchecked: self.unchecked,
        });
        (self.sequence, group)
    }

    pub fn get_open_mask(&self) -> Mask {
        self.unselected & !self.obsolete
    }

    /// Returns whether EBs can carry less than half of the transactions that keep the bundle in the pool.
    pub fn is_stalled(&self) -> bool {
        let stalled = self.blocked | self.rejected | self.ranking_only | self.unchecked;
        let remaining = self.uncommitted & !self.obsolete;
        2 * (remaining & self.unselected & stalled).count_ones() > remaining.count_ones()
    }

    /// Marks leading transactions as obsolete. It stops at the first selectable one, which keeps
    /// the bundle in the pool anyway, so the cost per check is constant when amortized.
    pub fn mark_obsolete(&mut self, slot: Slot, views: &Views) {
        for (index, transaction) in iter_masked(&self.bundle.transactions, self.get_open_mask()) {
            let is_obsolete = transaction.ttl().is_some_and(|ttl| ttl <= slot)
                || has_spent_input(transaction, views);
            if !is_obsolete {
                return;
            }
            self.obsolete |= 1 << index;
        }
    }
}

pub(super) fn has_spent_input(transaction: &VerifiedTransaction, views: &Views) -> bool {
    let mut batches = views.iter_recent(CHECK_BLOCK_COUNT).rev();
    batches.any(|batch| batch.find_spent_input(transaction).is_some())
}
