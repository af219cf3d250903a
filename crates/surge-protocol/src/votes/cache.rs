//! Remembers valid votes, so that the nodes of one process verify each vote once.

use std::sync::{Mutex, MutexGuard, PoisonError};

use foldhash::HashSet;
use indexmap::IndexMap;
use surge_consensus::Vote;
use surge_crypto::Hash32;

/// The cache holds the votes of this many most recently added subjects.
const MAX_CACHED_SUBJECTS: usize = 64;

/// Valid votes by the signing digest of their subject, which also determines the committee.
#[derive(Debug, Default)]
pub struct VoteCache(Mutex<IndexMap<Hash32, HashSet<Vote>>>);

impl VoteCache {
    /// Removes from `votes` those that are known to be valid.
    pub(super) fn remove_known(&self, digest: &Hash32, votes: &mut Vec<Vote>) {
        if let Some(valid_votes) = self.lock().get(digest) {
            votes.retain(|vote| !valid_votes.contains(vote));
        }
    }

    /// Records votes that are valid for the signing digest `digest`.
    pub fn insert(&self, digest: Hash32, valid_votes: Vec<Vote>) {
        let mut subjects = self.lock();
        subjects.entry(digest).or_default().extend(valid_votes);
        if subjects.len() > MAX_CACHED_SUBJECTS {
            subjects.shift_remove_index(0);
        }
    }

    fn lock(&self) -> MutexGuard<'_, IndexMap<Hash32, HashSet<Vote>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
