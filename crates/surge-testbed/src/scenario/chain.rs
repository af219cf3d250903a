//! The `[chain]` table: the chain rule and overrides of its genesis parameters.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::Deserialize;
use surge_consensus::{
    ChainConfig, ChainRule, Genesis, PRAOS_GAP_SLOTS, TIMING_PREFIX, Timing, WorkLimits,
};
use surge_ledger::{Epoch, ParameterProposal, ProtocolVersion, Slot};

use crate::network::LOAD_START_MS;

/// The `[chain.timing_change]` table: a proposal that every pool endorses during the load.
#[derive(Clone, Debug, Deserialize)]
pub struct TimingChange {
    /// The first epoch with the new timing.
    pub epoch: Epoch,
    /// By the names of the fields of [`Timing`].
    #[serde(flatten)]
    pub values: BTreeMap<String, u64>,
}

/// The `[chain.work]` table: overrides of the [`WorkLimits`] of the same names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkSettings {
    pub max_body_ns: Option<u64>,
    pub max_eb_ns: Option<u64>,
    pub budget_depth_ns: Option<u64>,
    pub budget_rate_ns_s: Option<u64>,
}

impl WorkSettings {
    fn apply_overrides(&self, limits: &mut WorkLimits) {
        limits.max_body_ns = self.max_body_ns.unwrap_or(limits.max_body_ns);
        limits.max_eb_ns = self.max_eb_ns.unwrap_or(limits.max_eb_ns);
        limits.budget_depth_ns = self.budget_depth_ns.unwrap_or(limits.budget_depth_ns);
        limits.budget_rate_ns_s = self.budget_rate_ns_s.unwrap_or(limits.budget_rate_ns_s);
    }
}

impl TimingChange {
    fn create_proposal(&self) -> ParameterProposal {
        let changes =
            (self.values.iter()).map(|(name, &value)| (format!("{TIMING_PREFIX}{name}"), value));
        ParameterProposal {
            epoch: self.epoch,
            changes: changes.collect(),
        }
    }
}

impl ChainSettings {
    /// Returns the proposals that every pool endorses, each with its offset from the start of the load.
    pub(crate) fn list_proposals(&self, genesis: &Genesis) -> Vec<(u32, ParameterProposal)> {
        let upgrade = self.upgrade_epoch.map(|epoch| {
            let changes = [("protocol_version".into(), ProtocolVersion::LATEST.0.into())].into();
            (0, ParameterProposal { epoch, changes })
        });
        // An endorsement replaces the previous one, so it waits until that has been counted.
        let timing_change = self.timing_change.as_ref().map(|change| {
            let epoch_ms = genesis.consensus.epoch_length_slots * genesis.consensus.slot_length_ms;
            let time_ms = (self.upgrade_epoch).map_or(0, |epoch| {
                (epoch.saturating_sub(1).saturating_mul(epoch_ms)).saturating_add(epoch_ms / 4)
            });
            let offset_ms = time_ms.saturating_sub(LOAD_START_MS.into());
            (
                offset_ms.try_into().unwrap_or(u32::MAX),
                change.create_proposal(),
            )
        });
        upgrade.into_iter().chain(timing_change).collect()
    }

    /// Checks `timing_change`, and returns its first slot and the resulting timing.
    pub(crate) fn compute_changed_timing(
        &self,
        config: &ChainConfig,
    ) -> Result<Option<(Slot, Timing)>> {
        let Some(change) = &self.timing_change else {
            return Ok(None);
        };
        let min_epoch = self.upgrade_epoch.map_or(2, |epoch| epoch + 1);
        ensure!(
            change.epoch >= min_epoch,
            "epoch is {}; the minimum is {min_epoch}",
            change.epoch
        );
        let mut parameters = config.initial_parameters.as_ref().clone();
        if self.upgrade_epoch.is_some() {
            parameters = parameters.with_version(ProtocolVersion::LATEST);
        }
        let parameters = parameters.apply_proposal(
            &config.get_timing_constraints(),
            &change.create_proposal().changes,
        )?;
        let first_slot = (change.epoch).saturating_mul(config.consensus.epoch_length_slots);
        Ok(Some((first_slot, config.get_timing(&parameters))))
    }
}

macro_rules! define_chain_settings {
    ($($group:ident.$field:ident: $type:ty,)*) => {
        /// The chain rule, and the genesis parameters that differ from that rule's defaults.
        #[derive(Clone, Debug, Default, Deserialize)]
        #[serde(deny_unknown_fields)]
        pub struct ChainSettings {
            #[serde(default)]
            pub rule: ChainRule,
            pub protocol_version: Option<ProtocolVersion>,
            /// The epoch for which every pool endorses the newest version when the load starts.
            pub upgrade_epoch: Option<u64>,
            pub timing_change: Option<TimingChange>,
            #[serde(default)]
            pub work: WorkSettings,
            $(pub $field: Option<$type>,)*
        }

        impl ChainSettings {
            pub(crate) fn apply_overrides(&self, genesis: &mut Genesis) {
                if let Some(version) = self.protocol_version {
                    genesis.reset_to_version(version);
                }
                // As in a genesis file, a block rate without a gap is that of plain Praos.
                let implied_gap_slots = self.slots_per_block.map(|_| PRAOS_GAP_SLOTS);
                if let Some(min_gap_slots) = self.min_gap_slots.or(implied_gap_slots) {
                    genesis.set_min_gap(min_gap_slots);
                }
                $(if let Some(value) = self.$field {
                    genesis.$group.$field = value;
                })*
                if let Some(limits) = &mut genesis.parameters.work {
                    self.work.apply_overrides(limits);
                }
                // A scenario may shorten the cool-down, which lasts `security_parameter` blocks.
                genesis.consensus.allow_weak_settlement = self.security_parameter.is_some_and(|depth| {
                    genesis.parameters.rules().has_endorsed_timing
                        && depth < genesis.get_timing().compute_min_security_parameter(self.rule)
                });
            }
        }
    };
}

define_chain_settings! {
    consensus.slot_length_ms: u64,
    consensus.slots_per_block: u64,
    consensus.min_gap_slots: u64,
    consensus.epoch_length_slots: u64,
    consensus.security_parameter: u64,
    consensus.confirmation_depth: u64,
    consensus.checkpoint_round_ms: u64,
    consensus.committee_size: u16,
    consensus.delta_slots: u64,
    consensus.kes_period_slots: u64,
    lane.header_diffusion_ms: u64,
    lane.vote_deadline_ms: u64,
    lane.min_commit_age_ms: u64,
    lane.max_commit_age_ms: u64,
    lane.follow_up_interval_ms: u64,
    lane.bundle_lifetime_ms: u64,
    parameters.max_body_bytes: u64,
    parameters.max_eb_bytes: u64,
    parameters.max_commit_bytes: u64,
    parameters.budget_depth_bytes: u64,
    parameters.budget_rate_bytes_s: u64,
    parameters.budget_allowance_bytes: u64,
    parameters.budget_burst_bytes: u64,
}
