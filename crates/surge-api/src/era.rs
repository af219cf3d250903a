//! The chain's identity and time in Cardano's terms, in which it has one era.

use surge_consensus::{ChainConfig, Parameters};
use surge_ledger::{Epoch, Slot};

/// How far ahead a client may convert between slots and times.
pub struct EraHorizon {
    pub safe_zone_slots: u64,
    /// The first epoch after the safe zone.
    pub end_epoch: Epoch,
    pub end_slot: Slot,
    /// Since the start of the chain.
    pub end_time_s: u64,
}

impl EraHorizon {
    pub fn new(config: &ChainConfig, parameters: &Parameters, slot: Slot) -> Self {
        let consensus = &config.consensus;
        let safe_zone_slots = (parameters.ledger.execution.as_ref())
            .map_or(consensus.epoch_length_slots, |execution| {
                execution.forecast_slots
            });
        let end_epoch = (config.get_epoch(slot.saturating_add(safe_zone_slots))).saturating_add(1);
        let end_slot = end_epoch.saturating_mul(consensus.epoch_length_slots);
        Self {
            safe_zone_slots,
            end_epoch,
            end_slot,
            end_time_s: end_slot.saturating_mul(consensus.slot_length_ms) / 1_000,
        }
    }
}

pub fn get_network_magic(config: &ChainConfig) -> u32 {
    let [a, b, c, d, ..] = config.genesis_hash.0;
    u32::from_be_bytes([a, b, c, d])
}
