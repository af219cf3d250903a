//! Indexes of the tracked transactions, of which a busy gateway has a million.

use std::collections::{BTreeMap, BTreeSet, hash_map::Entry};

use foldhash::{HashMap, fast::RandomState};
use indexmap::IndexSet;
use itertools::Either;
use surge_ledger::TransactionId;

use super::batches::BatchId;

/// The children of each parent. Most parents have one, which then costs one cache miss and no allocation.
#[derive(Debug, Default)]
pub(super) struct ChildIndex(
    HashMap<TransactionId, Either<TransactionId, BTreeSet<TransactionId>>>,
);

impl ChildIndex {
    pub fn insert_child(&mut self, parent: TransactionId, child: TransactionId) {
        let children = self.0.entry(parent).or_insert(Either::Left(child));
        match children {
            Either::Left(only) if *only == child => {}
            Either::Left(only) => *children = Either::Right([*only, child].into()),
            Either::Right(ids) => drop(ids.insert(child)),
        }
    }

    pub fn remove_child(&mut self, parent: TransactionId, child: TransactionId) {
        if let Entry::Occupied(mut entry) = self.0.entry(parent)
            && match entry.get_mut() {
                Either::Left(only) => *only == child,
                Either::Right(ids) => ids.remove(&child) && ids.is_empty(),
            }
        {
            entry.remove();
        }
    }

    /// Iterates in order of id.
    pub fn iter_children(&self, parent: TransactionId) -> impl Iterator<Item = TransactionId> {
        let children = self.0.get(&parent).into_iter();
        children.flat_map(|ids| ids.as_ref().map_left(std::iter::once).into_iter().copied())
    }
}

/// The transactions of each EB or body, and under `None` those that none has. Most wait only for
/// their confirmation, so a change of the chain must not visit all.
#[derive(Debug, Default)]
pub(super) struct BatchIndex(BTreeMap<Option<BatchId>, IndexSet<TransactionId, RandomState>>);

impl BatchIndex {
    pub fn insert_id(&mut self, batch: Option<BatchId>, id: TransactionId) {
        self.0.entry(batch).or_default().insert(id);
    }

    pub fn remove_id(&mut self, batch: Option<BatchId>, id: &TransactionId) {
        if (self.0.get_mut(&batch)).is_some_and(|ids| ids.swap_remove(id) && ids.is_empty()) {
            self.0.remove(&batch);
        }
    }

    pub fn count_ids(&self, batch: Option<BatchId>) -> usize {
        self.0.get(&batch).map_or(0, IndexSet::len)
    }

    pub fn iter_ids(&self, batch: Option<BatchId>) -> impl Iterator<Item = &TransactionId> {
        self.0.get(&batch).into_iter().flatten()
    }
}
