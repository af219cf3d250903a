//! Finds the uncommitted transactions of other nodes by id and by input.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, Hash},
    slice,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
};

use foldhash::fast::RandomState;
use surge_consensus::{Timestamp, VerifiedBundle};
use surge_ledger::{OutputReference, TransactionId, VerifiedTransaction};

use crate::mempool::pool::{Mask, iter_masked};

/// Where the transactions of a [`Group`] come from.
#[derive(Clone, Debug)]
pub(in crate::mempool) enum Source {
    /// With its arrival time.
    Bundle(Arc<VerifiedBundle>, Timestamp),
    RolledBack(Arc<VerifiedTransaction>),
}

/// Transactions that arrived together, with the masks of their entry in the pool.
#[derive(Clone, Debug)]
pub(in crate::mempool) struct Group {
    pub source: Source,
    pub uncommitted: Mask,
    pub unselected: Mask,
    pub unchecked: Mask,
}

/// Inserts, replaces or removes a group, by its sequence number in the order of arrival.
pub(in crate::mempool) type GroupChange = (u64, Option<Group>);

/// One copy of a transaction. Copies with one id can differ in their witnesses, and so in validity.
#[derive(Clone, Copy)]
pub(in crate::mempool) struct Bundled<'a> {
    pub transaction: &'a Arc<VerifiedTransaction>,
    /// Whether an EB of the live branch has this copy.
    pub is_selected: bool,
    pub has_unchecked_scripts: bool,
    /// That of its bundle.
    pub arrival_time: Option<Timestamp>,
}

impl Group {
    fn get_transactions(&self) -> &[Arc<VerifiedTransaction>] {
        match &self.source {
            Source::Bundle(bundle, _) => &bundle.transactions,
            Source::RolledBack(transaction) => slice::from_ref(transaction),
        }
    }

    fn get_bundled(&self, index: usize) -> Bundled<'_> {
        Bundled {
            transaction: &self.get_transactions()[index],
            is_selected: self.unselected >> index & 1 == 0,
            has_unchecked_scripts: self.unchecked >> index & 1 == 1,
            arrival_time: match self.source {
                Source::Bundle(_, time) => Some(time),
                Source::RolledBack(_) => None,
            },
        }
    }

    pub fn iter_ids(&self, mask: Mask) -> impl Iterator<Item = TransactionId> {
        iter_masked(self.get_transactions(), mask).map(|(_, transaction)| transaction.id())
    }
}

/// A multimap that is built at its first lookup, so that only a node that has lookups pays for it.
#[derive(Debug)]
struct LazyIndex<Key> {
    list_keys: fn(&VerifiedTransaction) -> Vec<Key>,
    hasher: RandomState,
    /// The hash of a key, a group's sequence number and a transaction's index in that group.
    entries: OnceLock<BTreeSet<(u64, u64, usize)>>,
    /// Insertions since the last lookup.
    unread_count: AtomicUsize,
}

impl<Key: Hash> LazyIndex<Key> {
    fn new(list_keys: fn(&VerifiedTransaction) -> Vec<Key>) -> Self {
        Self {
            list_keys,
            hasher: RandomState::default(),
            entries: OnceLock::new(),
            unread_count: AtomicUsize::new(0),
        }
    }

    fn iter_entries(
        &self,
        sequence: u64,
        group: &Group,
        mask: Mask,
    ) -> impl Iterator<Item = (u64, u64, usize)> {
        iter_masked(group.get_transactions(), mask).flat_map(move |(index, transaction)| {
            let keys = (self.list_keys)(transaction).into_iter();
            keys.map(move |key| (self.hasher.hash_one(key), sequence, index))
        })
    }

    fn replace_group(&mut self, sequence: u64, old: Option<&Group>, new: Option<&Group>) {
        let Some(group) = new.or(old) else { return };
        let Some(mut entries) = self.entries.take() else {
            return;
        };
        let [old_mask, new_mask] =
            [old, new].map(|group| group.map_or(0, |group| group.uncommitted));
        for entry in self.iter_entries(sequence, group, old_mask & !new_mask) {
            entries.remove(&entry);
        }
        let previous_count = entries.len();
        entries.extend(self.iter_entries(sequence, group, new_mask & !old_mask));
        let unread_count = self.unread_count.get_mut();
        *unread_count += entries.len() - previous_count;
        // Beyond this, maintaining the entries has cost more than building them again.
        if *unread_count <= entries.len() {
            self.entries = entries.into();
        }
    }

    /// Iterates in order of arrival over the copies that have `key` or a key with the same hash.
    fn iter_matches<'a>(
        &'a self,
        groups: &'a BTreeMap<u64, Group>,
        key: Key,
    ) -> impl Iterator<Item = Bundled<'a>> {
        self.unread_count.store(0, Ordering::Relaxed);
        let entries = self.entries.get_or_init(|| {
            (groups.iter())
                .flat_map(|(sequence, group)| {
                    self.iter_entries(*sequence, group, group.uncommitted)
                })
                .collect()
        });
        let hash = self.hasher.hash_one(key);
        (entries.range((hash, 0, 0)..=(hash, u64::MAX, usize::MAX)))
            .map(|(_, sequence, index)| groups[sequence].get_bundled(*index))
    }
}

/// The uncommitted transactions of the pool. They have passed only the stateless checks.
#[derive(Debug)]
pub(in crate::mempool) struct BundleIndex {
    groups: BTreeMap<u64, Group>,
    by_id: LazyIndex<TransactionId>,
    by_input: LazyIndex<OutputReference>,
}

impl Default for BundleIndex {
    fn default() -> Self {
        Self {
            groups: BTreeMap::new(),
            by_id: LazyIndex::new(|transaction| vec![transaction.id()]),
            by_input: LazyIndex::new(|transaction| transaction.inputs().to_vec()),
        }
    }
}

impl BundleIndex {
    pub fn apply_change(&mut self, (sequence, new): GroupChange) {
        let old = self.groups.remove(&sequence);
        self.by_id
            .replace_group(sequence, old.as_ref(), new.as_ref());
        self.by_input
            .replace_group(sequence, old.as_ref(), new.as_ref());
        self.groups.extend(new.map(|group| (sequence, group)));
    }

    pub fn groups(&self) -> &BTreeMap<u64, Group> {
        &self.groups
    }

    pub fn iter_copies(&self, id: TransactionId) -> impl Iterator<Item = Bundled<'_>> {
        (self.by_id.iter_matches(&self.groups, id)).filter(move |copy| copy.transaction.id() == id)
    }

    pub fn iter_spenders(&self, input: OutputReference) -> impl Iterator<Item = Bundled<'_>> {
        (self.by_input.iter_matches(&self.groups, input))
            .filter(move |copy| copy.transaction.inputs().contains(&input))
    }

    /// Iterates over all copies in order of arrival.
    pub fn iter_all(&self) -> impl Iterator<Item = Bundled<'_>> {
        self.groups.values().flat_map(|group| {
            iter_masked(group.get_transactions(), group.uncommitted)
                .map(|(index, _)| group.get_bundled(index))
        })
    }
}
