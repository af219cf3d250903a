//! The verified bundles in memory, and the short ids of all that need no second download.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use foldhash::{HashMap, HashSet};
use surge_consensus::{Bundle, BundleHash, Timestamp, VerifiedBundle};

use super::{
    ShortId,
    origins::{Origins, compute_charge},
};
use crate::Effects;

/// Time for which a bundle stays in memory after an EB references it, unless it is committed first.
const REFERENCED_RETENTION: Duration = Duration::from_secs(30);
/// Time for which a bundle keeps its compressed form. Later requests for it are rare.
const FRAME_RETENTION: Duration = Duration::from_secs(10);
/// Time for which a short id outlives its bundle, to cover clock skew.
const KNOWN_ID_MARGIN: Duration = Duration::from_secs(10);

/// An unreferenced bundle is overdue once one that arrived this much later has been certified.
const OVERDUE_MARGIN: Duration = Duration::from_secs(3);
/// Download backlog, as time at rate R, from which the links are congested. Admission allows a little more.
const CONGESTED_BACKLOG: Duration = Duration::from_secs(4);
/// Time for which the bundles of such a backlog may still wait for an EB.
const CONGESTION_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug)]
struct Entry {
    arrived_at: Timestamp,
    charge: i64,
    is_overdue: bool,
    bundle: Arc<VerifiedBundle>,
    evict_at: Timestamp,
    /// Whether no EB references the bundle, so that it is charged to its origin.
    is_unreferenced: bool,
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
    /// The bundles that are not overdue yet, in order of arrival.
    arrivals: VecDeque<(Timestamp, ShortId)>,
    /// The latest arrival of a bundle that has been certified.
    certified_arrival: Timestamp,
    congested_until: Timestamp,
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
            arrivals: VecDeque::new(),
            certified_arrival: Timestamp::default(),
            congested_until: Timestamp::default(),
            known_ids: HashSet::default(),
            known_id_expiries: VecDeque::new(),
            known_id_retention: bundle_lifetime + KNOWN_ID_MARGIN,
        }
    }

    pub fn set_download_backlog(&mut self, effects: &Effects, bytes: u64) {
        if bytes > effects.limits.base.count_budget_bytes(CONGESTED_BACKLOG) {
            self.congested_until = effects.now + CONGESTION_TIMEOUT;
        }
    }

    /// Returns whether nodes receive bundles at such different times that neither a bundle that EBs
    /// omit, nor an EB with unseen bundles, indicates misbehaviour.
    pub fn is_congested(&self, now: Timestamp) -> bool {
        now < self.congested_until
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

    /// Reverts [`Self::mark_known`].
    pub fn forget_id(&mut self, id: ShortId) {
        self.known_ids.remove(&id);
    }

    pub fn get_by_id(&self, id: ShortId) -> Option<&Arc<VerifiedBundle>> {
        self.entries.get(&id).map(|entry| &entry.bundle)
    }

    pub fn get_by_hash(&self, hash: BundleHash) -> Option<&Arc<VerifiedBundle>> {
        self.get_by_id(hash.into())
            .filter(|verified| verified.bundle.hash() == hash)
    }

    /// Adds an unreferenced bundle that expires at `evict_at`.
    pub fn insert_bundle(
        &mut self,
        now: Timestamp,
        bundle: Arc<VerifiedBundle>,
        evict_at: Timestamp,
    ) {
        let id = bundle.bundle.hash().into();
        self.entries.entry(id).or_insert_with(|| {
            self.frame_expiries.push_back((now + FRAME_RETENTION, id));
            self.arrivals.push_back((now, id));
            let charge = compute_charge(&bundle);
            self.origins.add_unreferenced_charge(&bundle.bundle, charge);
            self.evictions
                .entry(round_up_to_second(evict_at))
                .or_default()
                .push(id);
            Entry {
                bundle,
                evict_at,
                arrived_at: now,
                charge,
                is_overdue: false,
                is_unreferenced: true,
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
        if std::mem::take(&mut entry.is_unreferenced) {
            self.origins
                .add_unreferenced_charge(&entry.bundle.bundle, -entry.charge);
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
            self.certified_arrival = self.certified_arrival.max(entry.arrived_at);
            if std::mem::take(&mut entry.is_overdue) {
                self.origins
                    .add_overdue_charge(&entry.bundle.bundle, -entry.charge);
            }
        }
    }

    pub fn remove_bundle(&mut self, id: ShortId) {
        if let Some(entry) = self.entries.remove(&id) {
            let bundle = &entry.bundle.bundle;
            self.origins
                .add_unreferenced_charge(bundle, -entry.charge * i64::from(entry.is_unreferenced));
            self.origins
                .add_overdue_charge(bundle, -entry.charge * i64::from(entry.is_overdue));
        }
    }

    /// Charges the bundles that have become overdue, and evicts what has expired.
    pub fn remove_expired(&mut self, effects: &Effects) {
        let now = effects.now;
        if self.is_congested(now) {
            self.certified_arrival = Timestamp::default();
        }
        let overdue_arrival =
            (self.certified_arrival - OVERDUE_MARGIN).max(now - self.known_id_retention);
        while let Some((_, id)) = self
            .arrivals
            .pop_front_if(|(time, _)| *time <= overdue_arrival)
        {
            if let Some(entry) = self.entries.get_mut(&id)
                && entry.is_unreferenced
                && !std::mem::replace(&mut entry.is_overdue, true)
            {
                self.origins
                    .add_overdue_charge(&entry.bundle.bundle, entry.charge);
            }
        }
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
        while let Some((_, id)) = self.known_id_expiries.pop_front_if(|(expires_at, _)| {
            *expires_at <= now || self.known_ids.len() > effects.limits.diffusion.max_known_id_count
        }) {
            self.known_ids.remove(&id);
        }
    }

    /// Iterates over the bundles that no EB references, newest first.
    pub fn iter_unreferenced_bundles(&self) -> impl Iterator<Item = &Bundle> {
        let entries = self
            .evictions
            .values()
            .rev()
            .flatten()
            .filter_map(|id| self.entries.get(id));
        entries
            .filter(|entry| entry.is_unreferenced)
            .map(|entry| &entry.bundle.bundle)
    }

    pub fn count_bundles(&self) -> usize {
        self.entries.len()
    }
}
