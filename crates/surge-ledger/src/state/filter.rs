//! A Bloom filter, which lets a lookup skip a layer or a file with one memory access.
#![expect(
    clippy::arithmetic_side_effects,
    clippy::indexing_slicing,
    reason = "a 32-bit position, scaled by the word count, is below that count"
)]

use std::hash::BuildHasher;
use std::sync::LazyLock;

use foldhash::quality::RandomState;
use minicbor::{Decode, Encode};

use crate::OutputReference;

/// About 0.5% of absent keys pass a filter of this density.
const KEYS_PER_WORD: usize = 4;
const BITS_PER_KEY: u32 = 4;

/// One hasher serves every filter, so that a lookup hashes once for all layers.
pub(super) static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);

/// The word and the bits that stand for one key in any filter.
#[derive(Clone, Copy)]
pub struct FilterKey {
    position: u64,
    mask: u64,
}

impl FilterKey {
    pub(super) fn new(reference: &OutputReference) -> Self {
        Self::from_hash(HASHER.hash_one(reference))
    }

    /// Stores keep filters, so this mapping must not change.
    pub fn from_hash(hash: u64) -> Self {
        let mask = (0..BITS_PER_KEY).fold(0, |mask, index| mask | 1 << (hash >> (6 * index) & 63));
        Self {
            position: hash >> 32,
            mask,
        }
    }

    pub(super) fn position(self) -> u64 {
        self.position
    }

    fn get_word_index(self, word_count: usize) -> usize {
        ((self.position * word_count as u64) >> 32) as usize
    }
}

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(transparent)]
pub struct BloomFilter(Vec<u64>);

impl Extend<FilterKey> for BloomFilter {
    fn extend<I: IntoIterator<Item = FilterKey>>(&mut self, keys: I) {
        let word_count = self.0.len();
        for key in keys {
            self.0[key.get_word_index(word_count)] |= key.mask;
        }
    }
}

impl BloomFilter {
    /// Creates an empty filter that is sized for `max_key_count` keys.
    pub fn new(max_key_count: usize) -> Self {
        Self(vec![0; max_key_count / KEYS_PER_WORD + 1])
    }

    #[inline]
    pub fn may_contain(&self, key: FilterKey) -> bool {
        self.0
            .get(key.get_word_index(self.0.len()))
            .is_some_and(|word| word & key.mask == key.mask)
    }
}
