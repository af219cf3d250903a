//! The byte budget as voters and producers apply it: reuse credit along a branch, and the second
//! token bucket across all branches.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    time::Duration,
};

use surge_consensus::{
    AnnouncementId, BundleHash, ChainConfig, ChainRule, EbData, Manifest, Parameters, Timestamp,
    budget,
};
use surge_ledger::Slot;

use super::graph::{AnnouncementGraph, PendingEb};

impl AnnouncementGraph {
    /// Returns the manifests whose bundles are paid for after `roots`: those of their ancestors,
    /// and of every certified branch that one of these replaces, back to `min_slot`.
    pub fn collect_paid_manifests(
        &self,
        roots: [Option<AnnouncementId>; 2],
        min_slot: Slot,
    ) -> Vec<Manifest> {
        let mut stack: Vec<_> = roots.into_iter().flatten().collect();
        let mut visited = BTreeSet::new();
        let mut manifests = Vec::new();
        while let Some(id) = stack.pop() {
            let ancestry = self.iter_ancestry(Some(id));
            for entry in
                ancestry.take_while(|entry| entry.slot >= min_slot && visited.insert(entry.id))
            {
                manifests.extend(entry.validated().map(|eb| eb.manifest.clone()));
                stack.extend(self.get_certified_replacement(entry));
            }
        }
        manifests
    }

    /// Returns whether `entry` declares no higher bucket level than it has left after paying.
    /// `parent` is the slot and level of its parent.
    pub fn is_within_budget(
        &self,
        config: &ChainConfig,
        entry: &PendingEb,
        data: &EbData,
        parent: Option<(Slot, u64)>,
    ) -> bool {
        let parameters = &entry.anchor.context.parameters;
        let available_bytes = budget::get_available_bytes(config, parameters, parent, entry.slot);
        let is_affordable = |paid: &HashSet<BundleHash>| {
            let charge = budget::compute_charge(parameters, data, |hash| paid.contains(hash));
            let level = charge
                .ok()
                .and_then(|charge| available_bytes.checked_sub(charge));
            level.is_some_and(|level| entry.announcement.proposal.budget_level <= level)
        };
        let roots = [
            entry.announcement.parent,
            self.get_certified_replacement(entry),
        ];
        // Most EBs need no credit, and collecting it visits thousands of bundles.
        is_affordable(&HashSet::new())
            || is_affordable(&collect_bundles(&self.collect_paid_manifests(roots, 0)))
    }

    fn get_certified_replacement(&self, entry: &PendingEb) -> Option<AnnouncementId> {
        let replaced = self
            .entries
            .get(&entry.announcement.proposal.replaces.as_ref()?.id)?;
        replaced.certificate.is_some().then_some(replaced.id)
    }
}

/// Returns the bundles that any of `manifests` references.
pub(crate) fn collect_bundles(manifests: &[Manifest]) -> HashSet<BundleHash> {
    manifests
        .iter()
        .flat_map(Manifest::entries)
        .map(|entry| entry.bundle)
        .collect()
}

/// Counts each bundle once across all branches, so that abandoning a branch does not refill the
/// budget faster than the links can carry it.
#[derive(Debug, Default)]
pub(super) struct TrafficBucket {
    /// How far the bucket is below full.
    debt_bytes: u64,
    refill_time: Timestamp,
    /// When each counted bundle has certainly expired.
    counted_bundles: HashMap<BundleHash, Timestamp>,
}

impl TrafficBucket {
    /// Returns the fresh bytes that a producer may announce.
    pub fn get_available_bytes(
        &self,
        config: &ChainConfig,
        parameters: &Parameters,
        now: Timestamp,
    ) -> u64 {
        match config.chain_rule {
            ChainRule::Cip164 => u64::MAX,
            ChainRule::Pipelined => parameters
                .budget_depth_bytes
                .saturating_sub(self.get_debt(parameters, now)),
        }
    }

    /// Counts the fresh bundles of `manifest`, unless they exceed a voter's limit. That limit is
    /// twice a producer's, because nodes see branches in different orders.
    pub fn try_charge(
        &mut self,
        config: &ChainConfig,
        parameters: &Parameters,
        manifest: &Manifest,
        now: Timestamp,
    ) -> bool {
        if config.chain_rule == ChainRule::Cip164 {
            return true;
        }
        self.counted_bundles
            .retain(|_, expiry_time| *expiry_time > now);
        let entries = manifest
            .entries()
            .iter()
            .filter(|entry| !self.counted_bundles.contains_key(&entry.bundle));
        let fresh: BTreeSet<_> = entries
            .map(|entry| (entry.bundle, u64::from(entry.bundle_bytes)))
            .collect();
        let debt_bytes =
            self.get_debt(parameters, now) + fresh.iter().map(|(_, size)| size).sum::<u64>();
        if debt_bytes > 2 * parameters.budget_depth_bytes {
            return false;
        }
        (self.debt_bytes, self.refill_time) = (debt_bytes, now.max(self.refill_time));
        let expiry_time = now + Duration::from_millis(config.lane.bundle_lifetime_ms);
        self.counted_bundles
            .extend(fresh.into_iter().map(|(hash, _)| (hash, expiry_time)));
        true
    }

    fn get_debt(&self, parameters: &Parameters, now: Timestamp) -> u64 {
        let elapsed_ms = now.duration_since(self.refill_time).as_millis() as u64;
        self.debt_bytes
            .saturating_sub(elapsed_ms.saturating_mul(parameters.budget_rate_bytes_s) / 1_000)
    }
}
