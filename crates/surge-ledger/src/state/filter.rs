//! A Bloom filter over output references, which lets a lookup skip a layer with one memory access.
#![expect(
    clippy::arithmetic_side_effects,
    clippy::indexing_slicing,
    reason = "a 32-bit position, scaled by the word count, is below that count"
)]

use std::hash::BuildHasher;
use std::sync::LazyLock;

use foldhash::quality::RandomState;

use crate::OutputReference;

/// About 0.5% of absent references pass a filter of this density.
const REFERENCES_PER_WORD: usize = 4;
const BITS_PER_REFERENCE: u32 = 4;

/// One hasher serves every filter, so that a lookup hashes once for all layers.
pub(super) static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);

/// The word and the bits that stand for one reference in any filter.
#[derive(Clone, Copy)]
pub(super) struct FilterKey {
    position: u64,
    mask: u64,
}

impl FilterKey {
    pub fn new(reference: &OutputReference) -> Self {
        let hash = HASHER.hash_one(reference);
        let mask =
            (0..BITS_PER_REFERENCE).fold(0, |mask, index| mask | 1 << (hash >> (6 * index) & 63));
        Self {
            position: hash >> 32,
            mask,
        }
    }

    fn get_word_index(self, word_count: usize) -> usize {
        ((self.position * word_count as u64) >> 32) as usize
    }
}

/// The default filter is empty.
#[derive(Clone, Debug, Default)]
pub(super) struct ReferenceFilter(Box<[u64]>);

impl ReferenceFilter {
    /// Creates a filter of `references`, sized for `max_count` of them.
    pub fn new(max_count: usize, references: impl Iterator<Item = OutputReference>) -> Self {
        let word_count = max_count / REFERENCES_PER_WORD + 1;
        let mut words = vec![0; word_count];
        for key in references.map(|reference| FilterKey::new(&reference)) {
            words[key.get_word_index(word_count)] |= key.mask;
        }
        Self(words.into())
    }

    pub fn may_contain(&self, key: FilterKey) -> bool {
        self.0
            .get(key.get_word_index(self.0.len()))
            .is_some_and(|word| word & key.mask == key.mask)
    }
}
