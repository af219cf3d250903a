//! The `[chain]` table: the chain rule and overrides of its genesis parameters.

use serde::Deserialize;
use surge_consensus::{ChainRule, Genesis};
use surge_ledger::ProtocolVersion;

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
            $(pub $field: Option<$type>,)*
        }

        impl ChainSettings {
            pub(crate) fn apply_overrides(&self, genesis: &mut Genesis) {
                if let Some(version) = self.protocol_version {
                    genesis.reset_to_version(version);
                }
                $(if let Some(value) = self.$field {
                    genesis.$group.$field = value;
                })*
            }
        }
    };
}

define_chain_settings! {
    consensus.slot_length_ms: u64,
    consensus.slots_per_block: u64,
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
