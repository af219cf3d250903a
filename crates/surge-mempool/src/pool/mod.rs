//! The bundles of all origins that still hold a transaction which a block might select.

mod backlog;
mod entry;
mod examination;

use std::{
    collections::{BinaryHeap, VecDeque},
    sync::Arc,
    time::Duration,
};

use foldhash::fast::RandomState;
use indexmap::{IndexMap, IndexSet};
use surge_consensus::{
    AppliedBlock, BundleHash, ChainConfig, Manifest, Timestamp, Timing, VerifiedBundle,
};
use surge_crypto::ed25519;
use surge_ledger::{VerifiedTransaction, restore_transaction};

pub(super) use self::{
    backlog::{Backlog, ResourceQueue},
    entry::{Candidate, Mask, get_selection_mask, iter_masked},
    examination::{BlockedTransactions, find_missing_dependency},
};
use surge_core::{JobPriority, cost, restore_bundle};

use self::{
    entry::{PoolEntry, has_spent_input},
    examination::BundleRevalidator,
};
use super::{
    JobOutput, MempoolJobResult,
    batches::{AppliedBatch, Change, Views, iter_block_batches},
    fees::Summary,
    pending::{BundleIndex, Group, GroupChange, Source},
};
use crate::{Effects, Job};

/// Period at which each bundle is checked for transactions that can no longer be selected.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_secs(8);

/// Time for which an expired bundle outlives its selection by the live branch. If that EB is lost,
/// bodies can carry its transactions until their entry nodes have bundled them again.
const LOST_EB_RETENTION: Duration = Duration::from_secs(20);

#[derive(Debug)]
pub(super) struct BundleTable {
    config: Arc<ChainConfig>,
    entries: IndexMap<BundleHash, PoolEntry, RandomState>,
    /// Every entry once, in order of its next check.
    checks: VecDeque<(Timestamp, BundleHash)>,
    /// The origin, bundle and index of the unchecked transactions that no check has been queued for.
    new_unchecked: Vec<(ed25519::PublicKey, BundleHash, usize)>,
    revalidator: BundleRevalidator,
    total_bytes: u64,
    /// When the pool was last searched for stalled bundles.
    eviction_time: Option<Timestamp>,
    next_sequence: u64,
    /// Producers have taken what they could of the bundles that arrived before this time.
    selection_horizon: Timestamp,
    /// The time in which nine of ten bundles of an EB have arrived, as a moving mean over EBs.
    diffusion_time: Duration,
    is_lane_stalled: bool,
    last_certificate_time: Timestamp,
    /// The sequence numbers of the transactions of rolled-back bodies, with the time of the rollback.
    rolled_back: VecDeque<(Timestamp, u64)>,
    /// Those and the bundled transactions.
    index: BundleIndex,
    unpublished_changes: Vec<GroupChange>,
    /// The bundles of lost EBs that are yet to be read from the store.
    dropped_hashes: IndexSet<BundleHash>,
}

impl BundleTable {
    pub fn new(config: Arc<ChainConfig>) -> Self {
        Self {
            config,
            entries: IndexMap::default(),
            checks: VecDeque::new(),
            new_unchecked: Vec::new(),
            revalidator: BundleRevalidator::new(),
            total_bytes: 0,
            eviction_time: None,
            next_sequence: 0,
            selection_horizon: Timestamp::default(),
            diffusion_time: Duration::ZERO,
            is_lane_stalled: false,
            last_certificate_time: Timestamp::default(),
            rolled_back: VecDeque::new(),
            index: BundleIndex::new(false),
            unpublished_changes: Vec::new(),
            dropped_hashes: IndexSet::new(),
        }
    }

    /// Returns whether the bundle is new and was stored.
    pub fn insert_bundle(
        &mut self,
        effects: &Effects,
        bundle: Arc<VerifiedBundle>,
        views: &Views,
    ) -> bool {
        let (now, hash) = (effects.now(), bundle.bundle.hash());
        let limit = super::get_memory_limit(
            effects.limits().mempool.max_pool_bytes,
            bundle.bundle.is_urgent(),
        );
        if self.entries.contains_key(&hash) {
            return false;
        }
        if self.total_bytes >= limit {
            self.evict_stalled(now, limit / 4 * 3);
        }
        if self.total_bytes >= limit {
            return false;
        }
        self.next_sequence += 1;
        let all = !Mask::MAX.unbounded_shl(bundle.transactions.len() as u32);
        let sequence = self.next_sequence;
        let version = views.get_context().parameters.protocol_version;
        let (mut unchecked, mut ranking_only) = (0, 0);
        for (index, transaction) in bundle.transactions.iter().enumerate() {
            ranking_only |= Mask::from(!transaction.is_endorsable(version)) << index;
            if transaction.has_plutus_scripts() {
                unchecked |= 1 << index;
                self.new_unchecked
                    .push((*bundle.bundle.origin(), hash, index));
            }
        }
        let entry = PoolEntry {
            summary: Summary::new(&views.get_context().parameters.ledger, &bundle.transactions),
            bundle,
            arrival_time: now,
            sequence,
            uncommitted: all,
            unselected: all,
            obsolete: 0,
            unchecked,
            blocked: 0,
            waiters: Default::default(),
            rejected: 0,
            ranking_only,
            selection_time: Timestamp::default(),
        };
        self.total_bytes += entry.count_memory_bytes();
        self.update_index(entry.to_group_change());
        self.entries.insert(hash, entry);
        self.checks.push_back((now + CHECK_INTERVAL, hash));
        // Most transactions wait longer for a slow quorum, and examining them all would slow it further.
        if !effects.is_cpu_scarce() {
            self.revalidator.add_bundle(now, hash);
        }
        true
    }

    /// Drops stalled bundles until the pool has `target_bytes`, beginning with the newest ones of the
    /// origins that have the most. Their entry nodes bundle the valid transactions again.
    fn evict_stalled(&mut self, now: Timestamp, target_bytes: u64) {
        if self
            .eviction_time
            .is_some_and(|time| now < time + surge_core::TICK_INTERVAL)
        {
            return;
        }
        self.eviction_time = Some(now);
        let mut stalled = Vec::from_iter(self.entries.values().filter(|entry| entry.is_stalled()));
        stalled.sort_unstable_by_key(|entry| entry.sequence);
        let mut origin_bytes = foldhash::HashMap::<_, u64>::default();
        let mut queue = BinaryHeap::from_iter(stalled.into_iter().map(|entry| {
            let bytes = origin_bytes
                .entry(*entry.bundle.bundle.origin())
                .or_default();
            *bytes += entry.count_memory_bytes();
            (*bytes, entry.bundle.bundle.hash())
        }));
        while self.total_bytes > target_bytes
            && let Some((_, hash)) = queue.pop()
        {
            self.remove_bundle(hash);
        }
        self.checks
            .retain(|(_, hash)| self.entries.contains_key(hash));
    }

    fn remove_bundle(&mut self, hash: BundleHash) {
        if let Some(mut entry) = self.entries.swap_remove(&hash) {
            self.total_bytes -= entry.count_memory_bytes();
            self.revalidator.remove_bundle(&mut entry);
            self.update_index((entry.sequence, None));
        }
    }

    fn update_index(&mut self, change: GroupChange) {
        self.unpublished_changes.push(change.clone());
        self.index.apply_change(change);
    }

    /// Inserts the bundles of a lost EB, which a newer EB may have selected while they were read.
    /// An error has the hash of one to read again.
    pub fn restore_bundles(
        &mut self,
        effects: &Effects,
        results: Vec<Result<Arc<VerifiedBundle>, BundleHash>>,
        views: &Views,
    ) {
        self.dropped_hashes
            .extend(results.iter().filter_map(|result| result.as_ref().err()));
        for bundle in results.into_iter().flatten() {
            let (hash, seal_time) = (
                bundle.bundle.hash(),
                self.config.get_slot_start(bundle.bundle.slot()),
            );
            if self.insert_bundle(effects, bundle, views) {
                self.entries[&hash].arrival_time = seal_time.min(effects.now());
            }
        }
        self.update_entries(views.iter_uncommitted(), |entry, mask| {
            entry.unselected &= !mask
        });
    }

    pub fn apply_change(&mut self, effects: &mut Effects, change: &Change, views: &Views) {
        let encodings = change
            .old
            .blocks
            .iter()
            .flat_map(|block| block.body.transactions());
        for transaction in encodings.filter_map(|bytes| restore_transaction(bytes).ok()) {
            let group = Group {
                source: Source::RolledBack(transaction),
                uncommitted: 1,
                unselected: 1,
                unchecked: 0,
            };
            self.next_sequence += 1;
            self.rolled_back
                .push_back((effects.now(), self.next_sequence));
            self.update_index((self.next_sequence, Some(group)));
        }
        self.update_entries(iter_block_batches(&change.old.blocks), |entry, mask| {
            entry.uncommitted |= mask
        });
        self.update_entries(iter_block_batches(&change.new.blocks), |entry, mask| {
            entry.uncommitted &= !mask
        });
        for block in &change.new.blocks {
            self.record_block(block, views);
        }
        if change.iter_removed().next().is_some() {
            self.reopen_removed(effects, change);
        }
        let config = self.config.clone();
        for batch in change.iter_added() {
            let (mut arrival_times, mut ages) = (Vec::new(), Vec::new());
            self.update_entries([batch].into_iter(), |entry, mask| {
                entry.unselected &= !mask;
                // An overloaded node receives bundles long after the producers have.
                let seal_time = config.get_slot_start(entry.bundle.bundle.slot());
                ages.push(entry.arrival_time.duration_since(seal_time));
                arrival_times.extend(
                    (!entry.bundle.bundle.is_urgent()).then_some(entry.arrival_time.min(seal_time)),
                );
            });
            ages.sort_unstable();
            if let Some(&age) = ages.get(ages.len() * 9 / 10) {
                // A producer can select old bundles of its own, so one EB counts only so much.
                self.diffusion_time =
                    (3 * self.diffusion_time + age.min(super::SELECTION_TIMEOUT)) / 4;
            }
            arrival_times.sort_unstable();
            if let Some(median) = arrival_times.get(arrival_times.len() / 2) {
                self.selection_horizon = *median;
            }
        }
        self.revalidator.apply_change(change);
        self.examine_queued(effects.now(), views);
    }

    /// Forgets the transactions of the bodies that were rolled back [`LOST_EB_RETENTION`] ago.
    pub fn drop_rolled_back(&mut self, now: Timestamp) {
        while let Some((_, sequence)) = self
            .rolled_back
            .pop_front_if(|(time, _)| *time + LOST_EB_RETENTION <= now)
        {
            self.update_index((sequence, None));
        }
    }

    /// Checks the bundles that are due, and drops those with nothing left to select.
    pub fn check_bundles(&mut self, now: Timestamp, views: &Views) {
        self.examine_queued(now, views);
        let (slot, mut batch) = (self.config.get_slot(now), None);
        while let Some((_, hash)) = self.checks.pop_front_if(|(time, _)| *time <= now) {
            let entry = &mut self.entries[&hash];
            if entry.unselected != entry.uncommitted {
                entry.selection_time = now;
            }
            let is_expired = entry.bundle.bundle.is_expired(&self.config, slot)
                && entry.selection_time + LOST_EB_RETENTION < now;
            // Judged before this check's marks, so that a shallow rollback still finds the bundle.
            if entry.uncommitted & !entry.obsolete == 0 || is_expired {
                self.remove_bundle(hash);
                continue;
            }
            entry.mark_obsolete(slot, views);
            self.examine_bundle(now, views, &mut batch, hash, None);
            self.checks.push_back((now + CHECK_INTERVAL, hash));
        }
    }

    pub fn take_new_unchecked(&mut self) -> Vec<(ed25519::PublicKey, BundleHash, usize)> {
        std::mem::take(&mut self.new_unchecked)
    }

    pub fn get_bundle(&self, hash: BundleHash) -> Option<&VerifiedBundle> {
        Some(&self.entries.get(&hash)?.bundle)
    }

    /// Returns a transaction of the bundle `hash`, and whether a block could still select it.
    pub fn get_bundled(
        &self,
        hash: BundleHash,
        index: usize,
        views: &Views,
    ) -> Option<(Arc<VerifiedTransaction>, bool)> {
        let entry = self.entries.get(&hash)?;
        let transaction = &entry.bundle.transactions[index];
        let is_open = entry.get_open_mask() >> index & 1 == 1;
        Some((
            transaction.clone(),
            is_open && !has_spent_input(transaction, views),
        ))
    }

    /// Makes a transaction with Plutus scripts selectable.
    pub fn mark_checked(&mut self, hash: BundleHash, index: usize) {
        if let Some(entry) = self.entries.get_mut(&hash) {
            entry.unchecked &= !(1 << index);
            let change = entry.to_group_change();
            self.update_index(change);
        }
    }

    pub fn index(&self) -> &BundleIndex {
        &self.index
    }

    pub fn take_index_changes(&mut self) -> Vec<GroupChange> {
        std::mem::take(&mut self.unpublished_changes)
    }

    /// Returns the uncommitted transactions in order of arrival, including those of the live
    /// branch, which the producer may cut.
    pub fn collect_candidates(&self) -> Vec<Candidate> {
        let mut entries: Vec<_> = self.entries.values().collect();
        entries.sort_unstable_by_key(|entry| (entry.arrival_time, entry.sequence));
        let candidates = entries.into_iter().filter_map(|entry| {
            // An EB that selects a transaction proves that it was valid.
            let open = entry.uncommitted & !entry.obsolete & !entry.unchecked;
            let mask = open & !(entry.rejected & entry.unselected);
            let blocked = mask & entry.blocked & entry.unselected;
            let unchecked = entry.get_open_mask() & entry.unchecked;
            (mask | unchecked != 0).then(|| Candidate {
                bundle: entry.bundle.clone(),
                arrival_time: entry.arrival_time,
                mask: mask & !blocked,
                blocked,
                unchecked,
                ranking_only: entry.ranking_only,
                summary: entry.summary,
            })
        });
        candidates.collect()
    }

    pub fn blocked(&self) -> &BlockedTransactions {
        &self.revalidator.blocked
    }

    pub fn diffusion_time(&self) -> Duration {
        self.diffusion_time
    }

    pub fn selection_horizon(&self) -> Timestamp {
        self.selection_horizon
    }

    pub fn record_certificate(&mut self, now: Timestamp) {
        (self.is_lane_stalled, self.last_certificate_time) = (false, now);
    }

    pub fn last_certificate_time(&self) -> Timestamp {
        self.last_certificate_time
    }

    /// Returns whether EBs carry the load. A block often commits or bypasses all the pending ones.
    pub fn is_lane_active(&self, views: &Views) -> bool {
        let tip_time = self.config.get_slot_start(views.chain.tip().slot);
        let timing = self.config.get_block_timing(views.chain.tip());
        !views.branch.endorser_blocks.is_empty() || self.has_recent_certificate(&timing, tip_time)
    }

    fn has_recent_certificate(&self, timing: &Timing, time: Timestamp) -> bool {
        let max_age = 2 * Duration::from_millis(timing.get_equivocation_wait_ms());
        time < self.last_certificate_time + max_age
    }

    /// Whether the whole branch was lost since the last certificate or commit.
    pub fn is_lane_stalled(&self) -> bool {
        self.is_lane_stalled
    }

    fn record_block(&mut self, block: &AppliedBlock, views: &Views) {
        let has_commits = !block.endorser_blocks.is_empty();
        self.is_lane_stalled &= !has_commits;
        let has_announcement = block
            .header
            .as_ref()
            .is_some_and(|header| header.proposal.is_some());
        let is_lane_active = has_commits || has_announcement || self.is_lane_active(views);
        let has_free_space =
            u64::from(block.body.size()) < views.get_context().parameters.max_body_bytes / 2;
        if has_free_space && !is_lane_active {
            self.selection_horizon = self.config.get_slot_start(block.slot);
        }
    }

    /// Makes the transactions of rolled-back bodies and of lost EBs selectable again.
    fn reopen_removed(&mut self, effects: &mut Effects, change: &Change) {
        self.entries
            .values_mut()
            .for_each(|entry| entry.obsolete = 0);
        let mut horizon = self.selection_horizon;
        self.update_entries(change.iter_removed(), |entry, mask| {
            entry.unselected |= mask;
            horizon = horizon.min(entry.arrival_time);
        });
        self.selection_horizon = horizon;
        for manifest in change.iter_removed().filter_map(|batch| batch.manifest) {
            // A new block routinely bypasses the newest EB, while the older ones go on to commit.
            self.is_lane_stalled |= change.new.branch.endorser_blocks.is_empty()
                && !self.has_recent_certificate(&effects.limits().base.timing, effects.now());
            let hashes = manifest.entries().iter().map(|entry| entry.bundle);
            self.dropped_hashes
                .extend(hashes.filter(|hash| !self.entries.contains_key(hash)));
            self.load_dropped_bundles(effects);
        }
    }

    /// Also loads expired bundles, because tracked transactions may have ancestors in them.
    pub fn load_dropped_bundles(&mut self, effects: &mut Effects) {
        let hashes = std::mem::take(&mut self.dropped_hashes);
        if hashes.is_empty() {
            return;
        }
        let cost = (cost::READ_RECORD + cost::RESTORE_BUNDLE) * hashes.len() as u32;
        effects.spawn(Job::new(
            "load_lost_bundles",
            JobPriority::Unreferenced,
            cost,
            move |store| {
                let bundles = hashes
                    .iter()
                    .filter_map(|&hash| restore_bundle(store, hash).map_err(|_| hash).transpose());
                MempoolJobResult(JobOutput::Bundles(bundles.collect()))
            },
        ));
    }

    /// Calls `update` with each stored bundle that `batches` reference, and their selection from it.
    fn update_entries<'a>(
        &mut self,
        batches: impl Iterator<Item = AppliedBatch<'a>>,
        mut update: impl FnMut(&mut PoolEntry, Mask),
    ) {
        for manifest_entry in batches
            .filter_map(|batch| batch.manifest)
            .flat_map(Manifest::entries)
        {
            if let Some(entry) = self.entries.get_mut(&manifest_entry.bundle) {
                update(entry, get_selection_mask(manifest_entry));
                let change = entry.to_group_change();
                self.update_index(change);
            }
        }
    }
}
