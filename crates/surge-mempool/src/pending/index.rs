//! Finds the uncommitted transactions of other nodes by id and by input.

use std::{
    hash::{BuildHasher, Hash},
    slice,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
};

use foldhash::{HashMap, fast::RandomState};
use imbl::{OrdMap, OrdSet};
use surge_consensus::{BundleHash, Timestamp, VerifiedBundle};
use surge_ledger::{OutputReference, TransactionId, VerifiedTransaction};

use super::PersistentMap;
use crate::pool::{Mask, iter_masked};

/// Where the transactions of a [`Group`] come from.
#[derive(Clone, Debug)]
pub(crate) enum Source {
    /// With its arrival time.
    Bundle(Arc<VerifiedBundle>, Timestamp),
    RolledBack(Arc<VerifiedTransaction>),
}

/// Transactions that arrived together, with the masks of their entry in the pool.
#[derive(Clone, Debug)]
pub(crate) struct Group {
    pub source: Source,
    pub uncommitted: Mask,
    pub unselected: Mask,
    pub unchecked: Mask,
}

/// Inserts, replaces or removes a group, by its sequence number in the order of arrival.
pub(crate) type GroupChange = (u64, Option<Group>);

/// One copy of a transaction. Copies with one id can differ in their witnesses, and so in validity.
#[derive(Clone, Copy)]
pub(crate) struct Bundled<'a> {
    pub transaction: &'a Arc<VerifiedTransaction>,
    /// Whether an EB of the live branch has this copy.
    pub is_selected: bool,
    pub has_unchecked_scripts: bool,
    /// Its bundle, and its index there.
    pub position: Option<(BundleHash, usize)>,
    /// That of its bundle.
    pub arrival_time: Option<Timestamp>,
}

impl PartialEq for Group {
    fn eq(&self, other: &Self) -> bool {
        let get_identity = |group: &Self| {
            let first = group.get_transactions().first().map(Arc::as_ptr);
            let hash = match &group.source {
                Source::Bundle(bundle, _) => Some(bundle.bundle.hash()),
                Source::RolledBack(_) => None,
            };
            let masks = [group.uncommitted, group.unselected, group.unchecked];
            (first, hash, masks)
        };
        get_identity(self) == get_identity(other)
    }
}

impl Group {
    pub fn get_transactions(&self) -> &[Arc<VerifiedTransaction>] {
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
            position: match &self.source {
                Source::Bundle(bundle, _) => Some((bundle.bundle.hash(), index)),
                Source::RolledBack(_) => None,
            },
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

/// A group's sequence number, and a transaction's index in that group.
pub(super) type Location = (u64, usize);

/// The lowest location of each hash.
#[derive(Clone, Debug)]
enum FirstLocations {
    /// A clone shares the contents.
    Persistent(PersistentMap<u64, Location>),
    /// An update has one cache miss instead of one per level.
    Flat(HashMap<u64, Location>),
}

/// Evaluates `$body` with `$map` bound to either variant's map.
macro_rules! with_map {
    ($first:expr, $map:ident => $body:expr) => {
        match $first {
            FirstLocations::Persistent($map) => $body,
            FirstLocations::Flat($map) => $body,
        }
    };
}

/// Locations by the hash of a key. Nearly every key has one, but a faulty pool can give it very many.
#[derive(Clone, Debug)]
struct LocationMap {
    first: FirstLocations,
    later: OrdSet<(u64, Location)>,
}

impl LocationMap {
    fn new(is_persistent: bool) -> Self {
        Self {
            first: match is_persistent {
                true => FirstLocations::Persistent(PersistentMap::default()),
                false => FirstLocations::Flat(HashMap::default()),
            },
            later: OrdSet::new(),
        }
    }

    fn len(&self) -> usize {
        with_map!(&self.first, map => map.len()) + self.later.len()
    }

    fn insert_location(&mut self, (hash, location): (u64, Location)) {
        let first = with_map!(&mut self.first, map => map.entry(hash).or_insert(location));
        if *first != location {
            self.later.insert((hash, location.max(*first)));
            *first = location.min(*first);
        }
    }

    fn remove_location(&mut self, (hash, location): (u64, Location)) {
        if self.later.remove(&(hash, location)).is_none() {
            with_map!(&mut self.first, map => map.remove(&hash));
            let next = self.iter_locations(hash).next();
            if let Some(next) = next {
                self.later.remove(&(hash, next));
                with_map!(&mut self.first, map => map.insert(hash, next));
            }
        }
    }

    /// Iterates in ascending order.
    fn iter_locations(&self, hash: u64) -> impl Iterator<Item = Location> {
        let keys = (hash, (0, 0))..=(hash, (u64::MAX, usize::MAX));
        let later = std::iter::once(keys).flat_map(|keys| self.later.range(keys));
        with_map!(&self.first, map => map.get(&hash))
            .into_iter()
            .chain(later.map(|(_, location)| location))
            .copied()
    }
}

/// A multimap that is built at its first lookup, so that only a node that has lookups pays for it.
#[derive(Clone, Debug)]
struct LazyIndex<Key> {
    /// Returns a transaction's key with the given index.
    get_key: fn(&VerifiedTransaction, usize) -> Option<Key>,
    hasher: RandomState,
    is_persistent: bool,
    entries: OnceLock<LocationMap>,
    /// Insertions since the last lookup in this index or in a clone.
    unread_count: Arc<AtomicUsize>,
}

impl<Key: Hash> LazyIndex<Key> {
    fn new(is_persistent: bool, get_key: fn(&VerifiedTransaction, usize) -> Option<Key>) -> Self {
        Self {
            get_key,
            is_persistent,
            hasher: RandomState::default(),
            entries: OnceLock::new(),
            unread_count: Arc::default(),
        }
    }

    fn iter_entries(
        &self,
        sequence: u64,
        group: &Group,
        mask: Mask,
    ) -> impl Iterator<Item = (u64, Location)> {
        iter_masked(group.get_transactions(), mask).flat_map(move |(index, transaction)| {
            let keys = (0..).map_while(move |key_index| (self.get_key)(transaction, key_index));
            keys.map(move |key| (self.hasher.hash_one(key), (sequence, index)))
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
            entries.remove_location(entry);
        }
        let previous_count = entries.len();
        for entry in self.iter_entries(sequence, group, new_mask & !old_mask) {
            entries.insert_location(entry);
        }
        let added_count = entries.len() - previous_count;
        let unread_count =
            self.unread_count.fetch_add(added_count, Ordering::Relaxed) + added_count;
        // Beyond this, maintaining the entries has cost more than building them again.
        if unread_count <= entries.len() {
            self.entries = entries.into();
        }
    }

    fn get_entries(&self, groups: &OrdMap<u64, Group>) -> &LocationMap {
        self.unread_count.store(0, Ordering::Relaxed);
        self.entries.get_or_init(|| {
            let mut entries = LocationMap::new(self.is_persistent);
            (groups.iter())
                .flat_map(|(sequence, group)| {
                    self.iter_entries(*sequence, group, group.uncommitted)
                })
                .for_each(|entry| entries.insert_location(entry));
            entries
        })
    }

    /// Iterates in order of arrival over the copies that have `key` or a key with the same hash.
    fn iter_matches<'a>(
        &'a self,
        groups: &'a OrdMap<u64, Group>,
        key: Key,
    ) -> impl Iterator<Item = Bundled<'a>> {
        let hash = self.hasher.hash_one(key);
        (self.get_entries(groups).iter_locations(hash))
            .map(|(sequence, index)| groups[&sequence].get_bundled(index))
    }
}

/// The uncommitted transactions of the pool. They have passed only the stateless checks.
#[derive(Clone, Debug)]
pub(crate) struct BundleIndex {
    groups: OrdMap<u64, Group>,
    by_id: LazyIndex<TransactionId>,
    by_input: LazyIndex<OutputReference>,
}

impl BundleIndex {
    /// Cloning the index costs O(1) only if it `is_persistent`, which makes updates slower.
    pub fn new(is_persistent: bool) -> Self {
        Self {
            groups: OrdMap::new(),
            by_id: LazyIndex::new(is_persistent, |transaction, index| {
                (index == 0).then(|| transaction.id())
            }),
            by_input: LazyIndex::new(is_persistent, |transaction, index| {
                transaction.inputs().get(index).copied()
            }),
        }
    }

    pub fn apply_change(&mut self, (sequence, new): GroupChange) {
        let old = self.groups.get(&sequence);
        self.by_id.replace_group(sequence, old, new.as_ref());
        self.by_input.replace_group(sequence, old, new.as_ref());
        match new {
            Some(group) => self.groups.insert(sequence, group),
            None => self.groups.remove(&sequence),
        };
    }

    pub fn build_indexes(&self) {
        self.by_id.get_entries(&self.groups);
        self.by_input.get_entries(&self.groups);
    }

    pub fn groups(&self) -> &OrdMap<u64, Group> {
        &self.groups
    }

    pub fn iter_copies(&self, id: TransactionId) -> impl Iterator<Item = Bundled<'_>> {
        (self.by_id.iter_matches(&self.groups, id)).filter(move |copy| copy.transaction.id() == id)
    }

    pub fn iter_spenders(&self, input: OutputReference) -> impl Iterator<Item = Bundled<'_>> {
        (self.by_input.iter_matches(&self.groups, input))
            .filter(move |copy| copy.transaction.inputs().contains(&input))
    }

    /// Returns the first copy of transaction `id` that no EB of the live branch has.
    pub fn find_unselected(&self, id: TransactionId) -> Option<Location> {
        let hash = self.by_id.hasher.hash_one(id);
        let mut locations = self.by_id.get_entries(&self.groups).iter_locations(hash);
        locations.find(|(sequence, index)| {
            let copy = self.groups[sequence].get_bundled(*index);
            copy.transaction.id() == id && !copy.is_selected
        })
    }

    /// Iterates in order of arrival over the results of [`Self::find_unselected`].
    pub fn iter_unselected_ids(&self) -> impl DoubleEndedIterator<Item = TransactionId> {
        self.groups.iter().flat_map(|(sequence, group)| {
            let copies = iter_masked(
                group.get_transactions(),
                group.uncommitted & group.unselected,
            );
            let ids = copies.filter_map(|(index, transaction)| {
                let id = transaction.id();
                (self.find_unselected(id) == Some((*sequence, index))).then_some(id)
            });
            Vec::from_iter(ids)
        })
    }

    /// Iterates over all copies in order of arrival.
    pub fn iter_all(&self) -> impl Iterator<Item = Bundled<'_>> {
        self.groups.values().flat_map(|group| {
            iter_masked(group.get_transactions(), group.uncommitted)
                .map(|(index, _)| group.get_bundled(index))
        })
    }
}
