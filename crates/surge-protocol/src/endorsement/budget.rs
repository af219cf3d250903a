//! The token bucket of a branch as voters and producers apply it, with reuse credit.

use std::{collections::BTreeSet, ops::RangeInclusive};

use foldhash::HashSet;
use surge_consensus::{
    AnnouncementId, BundleHash, ChainConfig, ChainRule, EbData, Manifest, Parameters, budget,
};
use surge_ledger::{Slot, Work};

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
                let validated = entry.validated().map(|eb| &eb.manifest);
                manifests.extend(validated.or(entry.manifest.as_ref()).cloned());
                stack.extend(self.get_certified_replacement(entry));
            }
        }
        manifests
    }

    /// Returns the bundles of its `manifest` that `entry` need not pay for.
    pub fn collect_paid_bundles(
        &self,
        entry: &PendingEb,
        manifest: &Manifest,
    ) -> HashSet<BundleHash> {
        let roots = [
            entry.announcement.parent,
            self.get_certified_replacement(entry),
        ];
        let own_bundles: HashSet<_> = manifest
            .entries()
            .iter()
            .map(|entry| &entry.bundle)
            .collect();
        let manifests = self.collect_paid_manifests(roots, 0);
        let bundles = manifests
            .iter()
            .flat_map(Manifest::entries)
            .map(|entry| entry.bundle);
        bundles.filter(|hash| own_bundles.contains(hash)).collect()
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

/// The levels of the token buckets after an EB.
#[derive(Clone, Copy, Debug)]
pub(super) struct BudgetState {
    pub slot: Slot,
    pub byte_level: u64,
    pub work_level: Option<Work>,
}

impl BudgetState {
    /// Returns the levels from which a child of `parent` that is announced at `slot` pays.
    pub fn refill(
        config: &ChainConfig,
        parameters: &Parameters,
        parent: Option<Self>,
        slot: Slot,
    ) -> Self {
        let bytes = parent.map(|parent| (parent.slot, parent.byte_level));
        let work = parent.and_then(|parent| Some((parent.slot, parent.work_level?)));
        Self {
            slot,
            byte_level: budget::get_available_bytes(config, parameters, bytes, slot),
            work_level: budget::get_available_work(config, parameters, work, slot),
        }
    }
}

impl PendingEb {
    /// Returns whether the EB declares no higher bucket level than it has left after paying. Nor
    /// may it declare a payment that its transactions do not justify, which would drain the bucket.
    pub fn is_within_budget(
        &self,
        config: &ChainConfig,
        data: &EbData,
        parent: Option<BudgetState>,
        paid: &HashSet<BundleHash>,
    ) -> bool {
        let parameters = &self.anchor.context.parameters;
        let available = BudgetState::refill(config, parameters, parent, self.slot);
        let Ok(charge) = budget::compute_charge(parameters, data, |hash| paid.contains(hash))
        else {
            return false;
        };
        // That rule has no bucket, so nothing reads the declared level.
        if config.chain_rule == ChainRule::Cip164 {
            return charge <= available.byte_level;
        }
        let proposal = &self.announcement.proposal;
        let max_charge =
            budget::compute_max_charge(parameters, proposal.eb.transaction_bytes.into());
        let is_work_paid = |level| {
            let work = self.validated().and_then(|eb| eb.diff.work());
            work.zip(proposal.work_level)
                .is_some_and(|(work, declared_level)| {
                    is_payment_within(
                        level,
                        declared_level,
                        work..=budget::compute_max_work_charge(parameters, work),
                    )
                })
        };
        is_payment_within(
            available.byte_level,
            proposal.budget_level,
            charge..=max_charge,
        ) && available.work_level.is_none_or(is_work_paid)
    }
}

fn is_payment_within(level: u64, declared_level: u64, range: RangeInclusive<u64>) -> bool {
    level
        .checked_sub(declared_level)
        .is_some_and(|payment| range.contains(&payment))
}
