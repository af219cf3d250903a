//! An append-only set whose keys keep their order of insertion.
#![expect(
    clippy::indexing_slicing,
    reason = "`indexes` holds only indexes of `keys`"
)]

use std::hash::{BuildHasher, Hash};
use std::ops::Deref;
use std::slice;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use minicbor::{Decode, Decoder, Encode, Encoder};

/// A set that dereferences to the slice of its keys.
///
/// A node holds a million such keys. `indexmap` would add about 23 bytes to each, for a stored hash
/// and a 64-bit index; this adds about 8.
#[derive(Clone, Debug)]
pub struct IndexedSet<K> {
    keys: Vec<K>,
    indexes: HashTable<u32>,
    hasher: RandomState,
}

impl<K: Hash + Eq> IndexedSet<K> {
    /// Returns the position of `key` in the order of insertion.
    pub fn get_index_of(&self, key: &K) -> Option<usize> {
        if self.keys.is_empty() {
            return None;
        }
        let is_match = |&index: &u32| self.keys[index as usize] == *key;
        Some(*self.indexes.find(self.hasher.hash_one(key), is_match)? as usize)
    }

    /// Returns whether the set has `key`, in constant time.
    pub fn contains(&self, key: &K) -> bool {
        self.get_index_of(key).is_some()
    }

    /// Appends `key`, which must be absent.
    pub(super) fn push(&mut self, key: K) {
        let (hash, index) = (self.hasher.hash_one(&key), self.keys.len() as u32);
        self.indexes
            .insert_unique(hash, index, create_index_hasher(&self.hasher, &self.keys));
        self.keys.push(key);
    }

    pub(super) fn shrink_to_fit(&mut self) {
        release_capacity(&mut self.keys);
    }
}

/// Moves `values` to an allocation of their size. After `Vec::shrink_to_fit`, mimalloc keeps a block
/// that is up to twice as large.
pub(super) fn release_capacity<T>(values: &mut Vec<T>) {
    let mut exact = Vec::with_capacity(values.len());
    exact.append(values);
    *values = exact;
}

fn create_index_hasher<K: Hash>(hasher: &RandomState, keys: &[K]) -> impl Fn(&u32) -> u64 {
    |&index| hasher.hash_one(&keys[index as usize])
}

impl<K> Default for IndexedSet<K> {
    fn default() -> Self {
        Self {
            keys: Vec::new(),
            indexes: HashTable::new(),
            hasher: RandomState::default(),
        }
    }
}

impl<C, K: Encode<C>> Encode<C> for IndexedSet<K> {
    fn encode<W: minicbor::encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), minicbor::encode::Error<W::Error>> {
        self.keys.encode(encoder, context)
    }
}

impl<'b, C, K: Decode<'b, C> + Hash + Eq> Decode<'b, C> for IndexedSet<K> {
    fn decode(decoder: &mut Decoder<'b>, context: &mut C) -> Result<Self, minicbor::decode::Error> {
        let keys: Vec<K> = decoder.decode_with(context)?;
        let mut set = Self {
            keys: Vec::with_capacity(keys.len()),
            indexes: HashTable::with_capacity(keys.len()),
            hasher: RandomState::default(),
        };
        keys.into_iter().for_each(|key| set.push(key));
        Ok(set)
    }
}

impl<K> Deref for IndexedSet<K> {
    type Target = [K];

    fn deref(&self) -> &[K] {
        &self.keys
    }
}

impl<'a, K> IntoIterator for &'a IndexedSet<K> {
    type Item = &'a K;
    type IntoIter = slice::Iter<'a, K>;

    fn into_iter(self) -> Self::IntoIter {
        self.keys.iter()
    }
}
