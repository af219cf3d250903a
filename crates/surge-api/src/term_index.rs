//! Finds subscribers or pending transactions by their search terms.

use std::collections::{BTreeSet, hash_map::Entry};

use foldhash::HashMap;
use surge_crypto::Hash28;

/// A removal takes logarithmic time even if all ids have the same term.
#[derive(Default)]
pub struct TermIndex(HashMap<Hash28, BTreeSet<u64>>);

impl TermIndex {
    pub fn insert_id(&mut self, terms: &[Hash28], id: u64) {
        for term in terms {
            self.0.entry(*term).or_default().insert(id);
        }
    }

    pub fn remove_id(&mut self, terms: &[Hash28], id: u64) {
        for term in terms {
            if let Entry::Occupied(mut ids) = self.0.entry(*term)
                && ids.get_mut().remove(&id)
                && ids.get().is_empty()
            {
                ids.remove();
            }
        }
    }

    pub fn contains_term(&self, term: &Hash28) -> bool {
        self.0.contains_key(term)
    }

    pub fn iter_ids(&self, term: &Hash28) -> impl Iterator<Item = u64> {
        self.0.get(term).into_iter().flatten().copied()
    }

    /// Returns the sorted, distinct ids that have any of `terms`.
    pub fn select_ids(&self, terms: &[Hash28]) -> Vec<u64> {
        let mut ids = Vec::from_iter(terms.iter().flat_map(|term| self.iter_ids(term)));
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    pub fn count_terms(&self) -> usize {
        self.0.len()
    }
}
