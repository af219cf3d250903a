//! The verified bundles in memory, and the short ids of all that need no second download.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use foldhash::{HashMap, HashSet};
use surge_consensus::{Bundle, BundleHash, Timestamp, VerifiedBundle};

use super::{ShortId, origins::Origins};

/// Time for which a bundle stays in memory after an EB references it, unless it is committed first.
const REFERENCED_RETENTION: Duration = Duration::from_secs(30);
/// Time for which a bundle keeps its compressed form. Later requests for it are rare.
const FRAME_RETENTION: Duration = Duration::from_secs(10);
/// Time for which a short id outlives its bundle, to cover clock skew.
const KNOWN_ID_MARGIN: Duration = Duration::from_secs(10);

#[derive(Debug)]
struct Entry {
    bundle: Arc<VerifiedBundle>,
    evict_at: Timestamp,
    /// Whether no EB references the bundle, so that it is charged to its origin.
    is_loose: bool,
    is_credited: bool,
}

#[derive(Debug)]
pub(super) struct BundleCache {
    pub origins: Origins,
    /// Of two bundles with one short id, only the first is cached. The other is read from disk.
    entries: HashMap<ShortId, Entry>,
    /// Short ids by the second after their eviction time. An id may also appear under former times.
    evictions: BTreeMap<u64, Vec<ShortId>>,
    frame_expiries: VecDeque<(Timestamp, ShortId)>,
    known_ids: HashSet<ShortId>,
    known_id_expiries: VecDeque<(Timestamp, ShortId)>,
    known_id_retention: Duration,
}

fn round_up_to_second(time: Timestamp) -> u64 {
    time.0.div_ceil(1_000_000)
}

impl BundleCache {
    pub fn new(origins: Origins, bundle_lifetime: Duration) -> Self {
        Self {
            origins,
            entries: HashMap::default(),
            evictions: BTreeMap::new(),
            frame_expiries: VecDeque::new(),
            known_ids: HashSet::default(),
            known_id_expiries: VecDeque::new(),
            known_id_retention: bundle_lifetime + KNOWN_ID_MARGIN,
        }
    }

    pub fn is_known(&self, id: ShortId) -> bool {
        self.known_ids.contains(&id)
    }

    /// Makes the node ignore offers of `id`.
    pub fn mark_known(&mut self, now: Timestamp, id: ShortId) {
        if self.known_ids.insert(id) {
            self.known_id_expiries
                .push_back((now + self.known_id_retention, id));
        }
    }

    pub fn get_by_id(&self, id: ShortId) -> Option<&Arc<VerifiedBundle>> {
        self.entries.get(&id).map(|entry| &entry.bundle)
    }

    pub fn get_by_hash(&self, hash: BundleHash) -> Option<&Arc<VerifiedBundle>> {
        self.get_by_id(hash.into())
            .filter(|verified| verified.bundle.hash() == hash)
    }

    /// Adds a loose bundle that expires at `evict_at`.
    pub fn insert_bundle(
        &mut self,
        now: Timestamp,
        bundle: Arc<VerifiedBundle>,
        evict_at: Timestamp,
    ) {
        let id = bundle.bundle.hash().into();
        self.entries.entry(id).or_insert_with(|| {
            self.frame_expiries.push_back((now + FRAME_RETENTION, id));
            self.origins.charge_bundle(&bundle.bundle);
            self.evictions
                .entry(round_up_to_second(evict_at))
                .or_default()
                .push(id);
            Entry {
                bundle,
                evict_at,
                is_loose: true,
                is_credited: false,
            }
        });
    }

    /// Records that an EB references the bundle, and returns the bundle if it is cached.
    pub fn reference_bundle(
        &mut self,
        now: Timestamp,
        hash: BundleHash,
    ) -> Option<Arc<VerifiedBundle>> {
        let id = hash.into();
        let entry = self
            .entries
            .get_mut(&id)
            .filter(|entry| entry.bundle.bundle.hash() == hash)?;
        if std::mem::take(&mut entry.is_loose) {
            self.origins.refund_bundle(&entry.bundle.bundle);
        }
        entry.evict_at = now + REFERENCED_RETENTION;
        self.evictions
            .entry(round_up_to_second(entry.evict_at))
            .or_default()
            .push(id);
        Some(entry.bundle.clone())
    }

    /// Credits a bundle of a certified EB to its origin, at most once.
    pub fn credit_bundle(&mut self, hash: BundleHash) {
        if let Some(entry) = self.entries.get_mut(&hash.into())
            && entry.bundle.bundle.hash() == hash
            && !std::mem::replace(&mut entry.is_credited, true)
        {
            self.origins.credit_bundle(&entry.bundle.bundle);
        }
    }

    pub fn remove_bundle(&mut self, id: ShortId) {
        if let Some(entry) = self.entries.remove(&id)
            && entry.is_loose
        {
            self.origins.refund_bundle(&entry.bundle.bundle);
        }
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        while let Some(due) = self
            .evictions
            .first_entry()
            .filter(|due| Timestamp::from_secs(*due.key()) <= now)
        {
            for id in due.remove() {
                if self
                    .entries
                    .get(&id)
                    .is_some_and(|entry| entry.evict_at <= now)
                {
                    self.remove_bundle(id);
                }
            }
        }
        while let Some((_, id)) = self.frame_expiries.pop_front_if(|(time, _)| *time <= now) {
            if let Some(verified) = self.get_by_id(id) {
                verified.bundle.release_compressed_bytes();
            }
        }
        while let Some((_, id)) = self
            .known_id_expiries
            .pop_front_if(|(expires_at, _)| *expires_at <= now)
        {
            self.known_ids.remove(&id);
        }
    }

    /// Iterates over the bundles that no EB references, newest first.
    pub fn iter_loose_bundles(&self) -> impl Iterator<Item = &Bundle> {
        let entries = self
            .evictions
            .values()
            .rev()
            .flatten()
            .filter_map(|id| self.entries.get(id));
        entries
            .filter(|entry| entry.is_loose)
            .map(|entry| &entry.bundle.bundle)
    }

    pub fn count_bundles(&self) -> usize {
        self.entries.len()
    }
}
