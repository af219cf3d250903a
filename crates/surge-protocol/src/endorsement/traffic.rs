//! The burst limit: how much endorsed data a link of rate R may still lack at an announcement.
//!
//! A voter models a link that starts to fetch each bundle when the voter received and offered it,
//! or at the announcement if that is earlier. Data that has diffused during a gap between EBs then
//! costs nothing, while data that was withheld until its announcement counts in full. So does
//! each manifest, which no node can fetch before its announcement.
//!
//! The limit bounds what any node lacks of a certified branch:
//!
//! 1. With an adversary below 50%, over 25% of all stake is honest, voted, and checked this limit.
//!    Abandoned branches can add as much again.
//! 2. Any further byte was at those voters early enough for a link of rate R to fetch it. They
//!    offer each bundle on receipt, so an adversary cannot both age a bundle there and withhold it.
//!
//! Step 2 assumes that a bundle which a quarter of the stake offers spreads at rate R. Unreferenced
//! bundles have a low priority, so a node whose link is saturated may lack the whole bucket. It
//! then fetches certified data first. Producers keep within two thirds of the limit, because voters
//! may have received a bundle later.

use std::{collections::BTreeMap, mem};

use foldhash::{HashMap, HashSet, HashSetExt};
use surge_consensus::{BundleHash, ChainConfig, Manifest, Parameters};
use surge_ledger::Slot;

/// Records of expired bundles are removed this many times per bundle lifetime.
const PRUNE_COUNT_PER_LIFETIME: u64 = 16;

/// Returns what the modelled link transfers in `slot_count` slots.
fn count_link_bytes(config: &ChainConfig, parameters: &Parameters, slot_count: u64) -> u64 {
    let elapsed_ms = slot_count.saturating_mul(config.consensus.slot_length_ms);
    elapsed_ms.saturating_mul(parameters.budget_rate_bytes_s) / 1_000
}

/// A producer leaves a third of the burst unused, because voters may have received a bundle later.
fn get_producer_burst(parameters: &Parameters) -> u64 {
    parameters.budget_burst_bytes / 3 * 2
}

/// The queue of the modelled link: bytes by the slot at which they became available.
#[derive(Clone, Debug, Default)]
pub(super) struct LinkQueue(BTreeMap<Slot, u64>);

impl LinkQueue {
    fn add_bytes(&mut self, slot: Slot, size: u32) {
        *self.0.entry(slot).or_default() += u64::from(size);
    }

    /// Returns the bytes that the link has not transferred by `slot`.
    pub fn compute_backlog(
        &self,
        config: &ChainConfig,
        parameters: &Parameters,
        slot: Slot,
    ) -> u64 {
        let mut later_bytes = 0;
        let backlogs = self.0.iter().rev().map(|(&start_slot, size)| {
            later_bytes += size;
            let slot_count = slot.saturating_sub(start_slot);
            u64::saturating_sub(
                later_bytes,
                count_link_bytes(config, parameters, slot_count),
            )
        });
        backlogs.max().unwrap_or(0)
    }

    /// Replaces the entries that precede every unexpired bundle at `slot` by their backlog.
    fn compact_entries(&mut self, config: &ChainConfig, parameters: &Parameters, slot: Slot) {
        let min_slot = slot.saturating_sub(config.count_slots(config.lane.bundle_lifetime_ms));
        let recent = Self(self.0.split_off(&(min_slot + 1)));
        let backlog = mem::replace(self, recent).compute_backlog(config, parameters, min_slot);
        self.0.insert(min_slot, backlog);
    }
}

#[derive(Clone, Copy, Debug)]
struct BundleRecord {
    arrival_slot: Slot,
    /// Includes the shared strings that this node had to download.
    size: u32,
    is_charged: bool,
}

/// The arrival of each unexpired bundle, and the queue of all branches together.
#[derive(Debug, Default)]
pub(super) struct TrafficModel {
    /// Bounded by what diffusion admits in one bundle lifetime.
    bundles: HashMap<BundleHash, BundleRecord>,
    /// Counts each bundle once, so that abandoning a branch does not permit another burst.
    total_queue: LinkQueue,
    next_prune_slot: Slot,
}

impl TrafficModel {
    pub fn record_arrival(
        &mut self,
        config: &ChainConfig,
        slot: Slot,
        hash: BundleHash,
        size: u32,
    ) {
        if slot >= self.next_prune_slot {
            let lifetime_slots = config.count_slots(config.lane.bundle_lifetime_ms);
            self.next_prune_slot = slot + lifetime_slots.div_ceil(PRUNE_COUNT_PER_LIFETIME);
            self.bundles
                .retain(|_, record| record.arrival_slot + lifetime_slots >= slot);
        }
        let record = self.bundles.entry(hash).or_insert(BundleRecord {
            arrival_slot: slot,
            size,
            is_charged: false,
        });
        record.size = record.size.max(size);
    }

    /// Returns `queue` plus the manifest and the unpaid bundles of an EB that is announced at `slot`.
    pub fn extend_queue(
        &self,
        config: &ChainConfig,
        parameters: &Parameters,
        mut queue: LinkQueue,
        slot: Slot,
        manifest: &Manifest,
        is_paid: impl Fn(&BundleHash) -> bool,
    ) -> LinkQueue {
        queue.add_bytes(slot, manifest.bytes().len() as u32);
        let mut added = HashSet::with_capacity(manifest.entries().len());
        for entry in manifest.entries() {
            if !is_paid(&entry.bundle) && added.insert(entry.bundle) {
                let record = self.bundles.get(&entry.bundle);
                let start_slot = record.map_or(slot, |record| record.arrival_slot.min(slot));
                let size = record
                    .map_or(0, |record| record.size)
                    .max(entry.bundle_bytes);
                queue.add_bytes(start_slot, size);
            }
        }
        queue.compact_entries(config, parameters, slot);
        queue
    }

    /// Adds an EB to the queue of all branches, unless that would exceed two bursts. One would be
    /// too few, because nodes see branches in different orders.
    pub fn try_charge(
        &mut self,
        config: &ChainConfig,
        parameters: &Parameters,
        slot: Slot,
        manifest: &Manifest,
    ) -> bool {
        let is_charged = |hash: &_| {
            self.bundles
                .get(hash)
                .is_some_and(|record| record.is_charged)
        };
        let queue = self.total_queue.clone();
        let queue = self.extend_queue(config, parameters, queue, slot, manifest, is_charged);
        if queue.compute_backlog(config, parameters, slot) > 2 * parameters.budget_burst_bytes {
            return false;
        }
        self.total_queue = queue;
        for entry in manifest.entries() {
            self.record_arrival(config, slot, entry.bundle, entry.bundle_bytes);
            self.bundles
                .entry(entry.bundle)
                .and_modify(|record| record.is_charged = true);
        }
        true
    }

    /// Returns the bytes that a producer may announce at `slot`, whichever bundles it selects.
    pub fn get_available_bytes(
        &self,
        config: &ChainConfig,
        parameters: &Parameters,
        slot: Slot,
    ) -> u64 {
        let mut arrivals = self.total_queue.clone();
        for record in self.bundles.values().filter(|record| !record.is_charged) {
            arrivals.add_bytes(record.arrival_slot, record.size);
        }
        let (mut arrived_bytes, mut charged_bytes) = (0, 0);
        let limits = arrivals.0.iter().rev().filter_map(|(start_slot, size)| {
            arrived_bytes += size;
            charged_bytes += self.total_queue.0.get(start_slot).unwrap_or(&0);
            let capacity = count_link_bytes(config, parameters, slot.saturating_sub(*start_slot))
                + get_producer_burst(parameters);
            (arrived_bytes > capacity).then(|| capacity.saturating_sub(charged_bytes))
        });
        limits.min().unwrap_or(u64::MAX)
    }
}
