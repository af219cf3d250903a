//! Finds out why a transaction stays in the pool, so that selections do not try it again and again.
//!
//! Nearly every transaction is selected within seconds and is never examined. One that remains is
//! valid, *blocked* on an output that the live branch lacks, or *rejected* by another ledger rule.

use std::{collections::VecDeque, time::Duration};

use itertools::{Either, Itertools};
use surge_consensus::{BundleHash, Timestamp};
use surge_core::TokenBucket;
use surge_ledger::{
    Lane, LedgerBatch, OutputReference, TransactionError, TransactionId, VerifiedTransaction, Work,
};

use super::{BundleTable, Mask, entry::PoolEntry, iter_masked};
use crate::{
    batches::{Change, Views},
    pending::PendingState,
    selection::begin_batch,
    validation::WORK_PER_S,
};

/// Time in the pool after which a working lane has selected a valid transaction.
pub(super) const EXAMINATION_DELAY: Duration = Duration::from_secs(3);

/// A blocked transaction, and the index of the dependency that it lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Waiter {
    pub bundle: BundleHash,
    pub transaction_index: usize,
    pub dependency_index: usize,
}

/// The blocked transactions, by the output that each one lacks. A clone shares the contents.
#[derive(Clone, Debug, Default)]
pub(crate) struct BlockedTransactions(imbl::OrdSet<(OutputReference, Option<Waiter>)>);

impl BlockedTransactions {
    /// Iterates over the transactions that lack an output of `parent`, with that output.
    pub fn iter_children(
        &self,
        parent: TransactionId,
    ) -> impl Iterator<Item = (OutputReference, Waiter)> {
        (self.0.range((parent.get_output_reference(0), None)..))
            .take_while(move |(reference, _)| reference.transaction_id == parent)
            .filter_map(|(reference, waiter)| Some((*reference, (*waiter)?)))
    }
}

/// Returns the first dependency of `transaction`, from `start_index` on, that `batch` lacks.
pub(crate) fn find_missing_dependency(
    batch: &LedgerBatch,
    transaction: &VerifiedTransaction,
    start_index: usize,
) -> Option<(usize, OutputReference)> {
    let dependencies = transaction.iter_dependencies().copied().enumerate();
    (dependencies.skip(start_index)).find(|(_, reference)| batch.get_output(reference).is_none())
}

#[derive(Debug)]
pub(super) struct BundleRevalidator {
    pub blocked: BlockedTransactions,
    /// New bundles, in order of their first examination.
    arrivals: VecDeque<(Timestamp, BundleHash)>,
    /// Blocked transactions whose output may exist now.
    released: VecDeque<Waiter>,
    budget: TokenBucket,
    /// Multiplies all work, so that a slow machine gives it no more of the thread than a fast one.
    slowdown: f64,
}

impl BundleRevalidator {
    pub fn new() -> Self {
        Self {
            blocked: BlockedTransactions::default(),
            arrivals: VecDeque::new(),
            released: VecDeque::new(),
            budget: TokenBucket::new(WORK_PER_S / 2, WORK_PER_S / 20),
            slowdown: 1.0,
        }
    }

    pub fn add_bundle(&mut self, now: Timestamp, hash: BundleHash) {
        self.arrivals.push_back((now + EXAMINATION_DELAY, hash));
    }

    pub fn remove_bundle(&mut self, entry: &mut PoolEntry) {
        while entry.blocked != 0 {
            self.unblock_transaction(entry, entry.blocked.trailing_zeros() as usize);
        }
    }

    /// Releases the transactions that lack an output which `change` creates or makes unspent.
    pub fn apply_change(&mut self, change: &Change) {
        if self.blocked.0.is_empty() {
            return;
        }
        let blocked = self.blocked.clone();
        let added_ids = change.iter_added().flat_map(|batch| {
            let ids = batch.diff.transaction_ids();
            match ids.len() <= blocked.0.len() {
                true => Either::Left(ids.iter()),
                false => Either::Right(
                    (blocked
                        .0
                        .iter()
                        .map(|(reference, _)| &reference.transaction_id))
                    .dedup()
                    .filter(|id| ids.contains(id)),
                ),
            }
        });
        let unspent = change.iter_removed().flat_map(|batch| batch.diff.spent());
        let children = added_ids.flat_map(|id| blocked.iter_children(*id));
        let rivals = unspent.flat_map(|input| {
            (blocked.0.range((input, None)..))
                .take_while(move |(reference, _)| *reference == input)
                .filter_map(move |(_, waiter)| Some((input, (*waiter)?)))
        });
        for (reference, waiter) in children.chain(rivals) {
            if self.blocked.0.remove(&(reference, Some(waiter))).is_some() {
                self.released.push_back(waiter);
            }
        }
    }

    /// Returns the index of the dependency on which the transaction was blocked.
    fn unblock_transaction(&mut self, entry: &mut PoolEntry, index: usize) -> Option<usize> {
        entry.blocked &= !(1 << index);
        let (reference, waiter) = entry.waiters.remove(&index)?;
        self.blocked.0.remove(&(reference, Some(waiter)));
        Some(waiter.dependency_index)
    }

    fn examine_transaction(
        &mut self,
        now: Timestamp,
        batch: &LedgerBatch,
        entry: &mut PoolEntry,
        (index, transaction): (usize, &VerifiedTransaction),
    ) {
        entry.rejected &= !(1 << index);
        let work = transaction.get_application_work() as f64 * self.slowdown;
        self.budget.take(now, work as Work);
        // Resuming at the previous dependency keeps the cost linear when parents land one by one.
        let missing = (self.unblock_transaction(entry, index))
            .and_then(|start_index| find_missing_dependency(batch, transaction, start_index));
        let result = match missing {
            Some((_, reference)) => Err(TransactionError::MissingInput(reference)),
            None => PendingState::new(batch, |_| None).check_transaction(transaction),
        };
        match result {
            Ok(_) => {}
            Err(TransactionError::MissingInput(reference)) => {
                let mut dependencies = transaction.iter_dependencies();
                let waiter = Waiter {
                    bundle: entry.bundle.bundle.hash(),
                    transaction_index: index,
                    dependency_index: dependencies
                        .position(|dependency| *dependency == reference)
                        .unwrap_or(0),
                };
                entry.blocked |= 1 << index;
                entry.waiters.insert(index, (reference, waiter));
                self.blocked.0.insert((reference, Some(waiter)));
            }
            Err(_) => entry.rejected |= 1 << index,
        }
    }
}

impl BundleTable {
    /// Sets the node's [`Host::get_slowdown`](crate::Host::get_slowdown).
    pub fn set_slowdown(&mut self, slowdown: f64) {
        self.revalidator.slowdown = slowdown;
    }

    /// Examines released transactions and then new bundles, until the budget is exhausted.
    pub(super) fn examine_queued(&mut self, now: Timestamp, views: &Views) {
        let mut batch = None;
        while self.revalidator.budget.has_tokens(now) {
            let revalidator = &mut self.revalidator;
            let (hash, released) = match revalidator.released.pop_front() {
                Some(waiter) => (waiter.bundle, Some(waiter.transaction_index)),
                None => match revalidator.arrivals.pop_front_if(|(time, _)| *time <= now) {
                    Some((_, hash)) => (hash, None),
                    None => return,
                },
            };
            self.examine_bundle(now, views, &mut batch, hash, released);
        }
    }

    /// Examines the transaction at `released_index`, or else all that are not blocked, if the
    /// budget permits. `batch` caches an empty batch on the live branch between calls.
    pub(super) fn examine_bundle(
        &mut self,
        now: Timestamp,
        views: &Views,
        batch: &mut Option<LedgerBatch>,
        hash: BundleHash,
        released_index: Option<usize>,
    ) {
        let Some(entry) = self.entries.get_mut(&hash) else {
            return;
        };
        let mask: Mask = entry.get_open_mask()
            & released_index.map_or(!entry.blocked & !entry.unchecked, |index| 1 << index);
        if mask == 0 || !self.revalidator.budget.has_tokens(now) {
            if let Some(index) = released_index {
                self.revalidator.unblock_transaction(entry, index);
            }
            return;
        }
        let (config, context) = (&self.config, views.get_context());
        let slot = config.get_slot(now);
        let batch = batch.get_or_insert_with(|| {
            begin_batch(config, context, &views.branch.ledger, slot, Lane::Ranking)
        });
        let min_ttl = config.get_min_eb_ttl(&context.parameters, slot);
        let bundle = entry.bundle.clone();
        if released_index.is_none() {
            let transactions = iter_masked(&bundle.transactions, mask);
            batch.prefetch_transactions(transactions.map(|(_, next)| &**next), std::iter::empty());
        }
        for (index, transaction) in iter_masked(&bundle.transactions, mask) {
            if transaction.ttl().is_some_and(|ttl| ttl < min_ttl) {
                entry.ranking_only |= 1 << index;
            }
            self.revalidator
                .examine_transaction(now, batch, entry, (index, transaction));
        }
    }
}
