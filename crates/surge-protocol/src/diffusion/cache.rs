//! The verified bundles in memory, and the short ids of all that need no second download.
//!
//! The cache also reports to [`Origins`] whether each bundle was certified or skipped.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Weak},
    time::Duration,
};

use foldhash::{HashMap, HashSet};
use surge_consensus::{
    Bundle, BundleHash, ChainConfig, Manifest, ManifestEntry, Timestamp, VerifiedBundle,
};
use surge_core::MAX_CLOCK_SKEW;
use surge_ledger::TransactionId;

use super::{
    SERVICE_RETENTION, ShortId,
    origins::{Origins, compute_charge},
};
use crate::Effects;

/// Time for which a bundle stays in memory after an EB references it, unless it is committed first.
const REFERENCED_RETENTION: Duration = Duration::from_secs(30);
/// An unreferenced bundle was skipped once an EB is certified whose median bundle was sealed this
/// long after the arrival of the former. Congestion delays both, so it does not shorten the margin.
const SKIP_MARGIN: Duration = Duration::from_secs(3);

#[derive(Debug)]
struct Entry {
    arrived_at: Timestamp,
    charge: i64,
    /// Whether the origin has paid `charge` in advance.
    is_prepaid: bool,
    /// The part of `charge` that became debt. `None` until the bundle is certified or skipped.
    wasted_charge: Option<i64>,
    bundle: Arc<VerifiedBundle>,
    evict_at: Timestamp,
    /// Whether no EB references the bundle, so that it is charged to its origin.
    is_unreferenced: bool,
    is_credited: bool,
    /// Whether the origin was paced when producers skipped the bundle.
    is_spam: bool,
}

#[derive(Debug)]
pub(super) struct BundleCache {
    config: Arc<ChainConfig>,
    pub origins: Origins,
    /// Of two bundles with one short id, only the first is cached. The other is read from disk.
    entries: HashMap<ShortId, Entry>,
    /// Committed bundles with unselected transactions, which a body may carry while the mempool holds them.
    partly_committed: HashMap<ShortId, Weak<VerifiedBundle>>,
    /// Short ids by the second after their eviction time. An id may also appear under former times.
    evictions: BTreeMap<u64, Vec<ShortId>>,
    frame_expiries: VecDeque<(Timestamp, ShortId)>,
    /// The bundles that arrived after `skip_horizon`, in order of arrival.
    arrivals: VecDeque<(Timestamp, ShortId)>,
    /// The urgent bundles that neither an EB nor ranking blocks had taken at the last block.
    urgent_hashes: Vec<BundleHash>,
    /// Producers have skipped the unreferenced bundles that arrived up to this time.
    skip_horizon: Timestamp,
    /// The transactions of recent ranking blocks. Each justifies its part of one skipped bundle.
    body_transactions: HashSet<TransactionId>,
    body_transaction_expiries: VecDeque<(Timestamp, TransactionId)>,
    known_ids: HashSet<ShortId>,
    known_id_expiries: VecDeque<(Timestamp, ShortId)>,
    known_id_retention: Duration,
}

fn round_up_to_second(time: Timestamp) -> u64 {
    time.0.div_ceil(1_000_000)
}

impl BundleCache {
    pub fn new(config: Arc<ChainConfig>, origins: Origins) -> Self {
        let bundle_lifetime = Duration::from_millis(config.lane.bundle_lifetime_ms);
        Self {
            config,
            origins,
            entries: HashMap::default(),
            partly_committed: HashMap::default(),
            evictions: BTreeMap::new(),
            frame_expiries: VecDeque::new(),
            arrivals: VecDeque::new(),
            urgent_hashes: Vec::new(),
            skip_horizon: Timestamp::default(),
            body_transactions: HashSet::default(),
            body_transaction_expiries: VecDeque::new(),
            known_ids: HashSet::default(),
            known_id_expiries: VecDeque::new(),
            known_id_retention: bundle_lifetime + MAX_CLOCK_SKEW,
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

    /// Returns a bundle that an outline, or a request for its strings, refers to.
    pub fn find_body_source(&self, id: ShortId) -> Option<Bundle> {
        let cached = self.get_by_id(id).cloned();
        let verified = cached.or_else(|| self.partly_committed.get(&id)?.upgrade())?;
        Some(verified.bundle.clone())
    }

    /// Adds an unreferenced bundle that expires at `evict_at`.
    pub fn insert_bundle(
        &mut self,
        now: Timestamp,
        bundle: Arc<VerifiedBundle>,
        evict_at: Timestamp,
        unresolved_bytes: u32,
    ) {
        let id = bundle.bundle.hash().into();
        self.entries.entry(id).or_insert_with(|| {
            self.frame_expiries.push_back((now + SERVICE_RETENTION, id));
            self.arrivals.push_back((now, id));
            if bundle.bundle.is_urgent() {
                self.urgent_hashes.push(bundle.bundle.hash());
            }
            let charge = compute_charge(&bundle, unresolved_bytes);
            self.origins.record_overhead(unresolved_bytes.into());
            let is_prepaid = self.origins.record_arrival(&bundle.bundle, charge);
            self.evictions
                .entry(round_up_to_second(evict_at))
                .or_default()
                .push(id);
            Entry {
                bundle,
                evict_at,
                arrived_at: now,
                charge,
                is_prepaid,
                wasted_charge: None,
                is_unreferenced: true,
                is_credited: false,
                is_spam: false,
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

    /// Records that the bundle `hash` belongs to a certified EB, so that it is no waste.
    pub fn mark_certified(&mut self, hash: BundleHash) {
        if let Some(entry) = self.entries.get_mut(&hash.into())
            && entry.bundle.bundle.hash() == hash
        {
            let wasted_charge = entry.wasted_charge.replace(0).unwrap_or(0);
            let prepaid_charge = entry.charge * i64::from(std::mem::take(&mut entry.is_prepaid));
            self.origins
                .refund_charges(&entry.bundle.bundle, wasted_charge, prepaid_charge);
        }
    }

    /// Credits each bundle of a certified EB to its origin, at most once.
    pub fn credit_bundles(&mut self, manifest: &Manifest) {
        let mut seal_times = Vec::new();
        for hash in manifest.entries().iter().map(|entry| entry.bundle) {
            // Urgent bundles overtake a valid backlog.
            if let Some(entry) = self.credit_bundle(hash)
                && !entry.bundle.bundle.is_urgent()
            {
                let (slot, arrived_at) = (entry.bundle.bundle.slot(), entry.arrived_at);
                seal_times.push(self.config.get_slot_start(slot).min(arrived_at));
            }
        }
        seal_times.sort_unstable();
        if let Some(&median_time) = seal_times.get(seal_times.len() / 2) {
            self.skip_horizon = self.skip_horizon.max(median_time - SKIP_MARGIN);
        }
    }

    /// Returns the entry of the bundle `hash`, unless it is not cached or was credited before.
    fn credit_bundle(&mut self, hash: BundleHash) -> Option<&Entry> {
        self.mark_certified(hash);
        let entry = self.entries.get_mut(&hash.into())?;
        if entry.bundle.bundle.hash() != hash || std::mem::replace(&mut entry.is_credited, true) {
            return None;
        }
        self.origins.credit_bundle(&entry.bundle.bundle);
        Some(entry)
    }

    /// Records the transactions of a block. No EB will reference an urgent bundle that blocks have
    /// carried whole, so it counts as certified.
    pub fn record_body_transactions(
        &mut self,
        now: Timestamp,
        ids: impl Iterator<Item = TransactionId>,
    ) {
        for id in ids {
            self.body_transactions.insert(id);
            self.body_transaction_expiries
                .push_back((now + self.known_id_retention, id));
        }
        for hash in std::mem::take(&mut self.urgent_hashes) {
            let Some(entry) =
                (self.entries.get(&hash.into())).filter(|entry| entry.is_unreferenced)
            else {
                continue;
            };
            let ids = (entry.bundle.transactions.iter()).map(|transaction| transaction.id());
            if ids.clone().all(|id| self.body_transactions.contains(&id)) {
                for id in ids {
                    self.body_transactions.remove(&id);
                }
                self.reference_bundle(now, hash);
                self.credit_bundle(hash);
            } else {
                self.urgent_hashes.push(hash);
            }
        }
    }

    /// Evicts the bundles of a committed EB.
    pub fn remove_committed(&mut self, manifest: &Manifest) {
        self.partly_committed
            .retain(|_, bundle| bundle.strong_count() > 0);
        for ManifestEntry {
            bundle, selection, ..
        } in manifest.entries()
        {
            let id = ShortId::from(*bundle);
            if let Some(verified) = self.get_by_id(id)
                && selection.iter_ones().count() < verified.transactions.len()
            {
                self.partly_committed.insert(id, Arc::downgrade(verified));
            }
            self.remove_bundle(id);
        }
    }

    pub fn remove_bundle(&mut self, id: ShortId) {
        // A reference by an EB that was never certified only postpones this.
        self.charge_if_skipped(id);
        if let Some(entry) = self.entries.remove(&id)
            && entry.is_unreferenced
        {
            self.origins
                .add_unreferenced_charge(&entry.bundle.bundle, -entry.charge);
        }
    }

    /// Charges the bundles that producers have skipped, and evicts what has expired.
    pub fn remove_expired(&mut self, effects: &Effects) {
        let now = effects.now;
        let horizon = self.skip_horizon.max(now - self.known_id_retention);
        while let Some((_, id)) = self.arrivals.pop_front_if(|(time, _)| *time <= horizon) {
            if self
                .entries
                .get(&id)
                .is_some_and(|entry| entry.is_unreferenced)
            {
                self.charge_if_skipped(id);
            }
        }
        while let Some((_, id)) = self
            .body_transaction_expiries
            .pop_front_if(|(time, _)| *time <= now)
        {
            self.body_transactions.remove(&id);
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

    /// Iterates over the bundles that no EB references, newest first. It omits those of origins that
    /// are paced or were at their skip, which would otherwise spread with every new connection until they expire.
    pub fn iter_unreferenced_bundles(&self) -> impl Iterator<Item = &Bundle> {
        let entries = self
            .evictions
            .values()
            .rev()
            .flatten()
            .filter_map(|id| self.entries.get(id));
        entries
            .filter(|entry| entry.is_unreferenced && !entry.is_spam)
            .map(|entry| &entry.bundle.bundle)
            .filter(|bundle| !self.origins.has_paced_origin(bundle))
    }

    pub fn count_bundles(&self) -> usize {
        self.entries.len()
    }

    fn charge_if_skipped(&mut self, id: ShortId) {
        if let Some(entry) = self.entries.get_mut(&id)
            && entry.wasted_charge.is_none()
            && entry.arrived_at <= self.skip_horizon
        {
            let transactions = &entry.bundle.transactions;
            let landed = transactions
                .iter()
                .filter(|transaction| self.body_transactions.remove(&transaction.id()));
            let landed_bytes: usize = landed.map(|transaction| transaction.size()).sum();
            let total_bytes: usize = transactions
                .iter()
                .map(|transaction| transaction.size())
                .sum();
            let wasted_charge =
                entry.charge - entry.charge * landed_bytes as i64 / total_bytes.max(1) as i64;
            let (bundle, origins) = (&entry.bundle.bundle, &mut self.origins);
            let unpaid_charge = wasted_charge * i64::from(!entry.is_prepaid);
            origins.add_debt(bundle, unpaid_charge);
            entry.wasted_charge = Some(unpaid_charge);
            entry.is_spam = origins.has_paced_origin(bundle);
        }
    }
}
