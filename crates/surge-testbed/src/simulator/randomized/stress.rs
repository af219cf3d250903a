//! The draws that strain selection, admission and the hosts.
//!
//! Each method uses its own random stream, so that a further draw changes nothing else of a seed.

use std::ops::RangeInclusive;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use surge_consensus::{ChainRule, Genesis};
use toml::{Table, toml};

use super::case::Generator;
use crate::scenario::{ChainSettings, FaultKind};

/// Large transactions fill a link with few signatures.
const OVERLOAD_SIZE_BYTES: u32 = 15_000;
/// An overload of a larger byte budget costs too much.
const MAX_OVERLOADED_RATE_BYTES_S: u64 = 300_000;
/// The duration of the shortest load.
const PHASE_DURATION_S: u32 = 20;

/// With longer epochs, a gap applies from the genesis, because a change would take too long.
const MAX_CHANGED_EPOCH_MS: u64 = 100_000;
/// The run time by which the endorsements of a change have landed.
const ENDORSEMENT_DEADLINE_MS: u64 = 60_000;

/// Stream 0 has the draws of `case`.
enum Stream {
    Faults = 2,
    Chains,
    Overload,
    Forfeitures,
    Clients,
    Gap,
    Siblings,
}

pub(super) struct StressGenerator {
    seed: u32,
}

impl StressGenerator {
    pub fn new(seed: u32) -> Self {
        Self { seed }
    }

    /// Returns the generator of `stream` for the given share of all seeds.
    fn open_stream(&self, stream: Stream, seed_fraction: f64) -> Option<Generator> {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed.into());
        rng.set_stream(stream as u64);
        rng.random_bool(seed_fraction).then_some(Generator(rng))
    }

    pub fn generate_fault(
        &self,
        minority: &[u32],
        node_count: u32,
        period_s: &RangeInclusive<u32>,
    ) -> Option<Table> {
        let mut generator = self.open_stream(Stream::Faults, 0.45)?;
        let all_nodes = Vec::from_iter(0..node_count);
        let options = [
            (FaultKind::StalePosition, minority, Table::new()),
            (
                FaultKind::SlowCpu,
                &all_nodes,
                toml! { core_count = (generator.choose(&[0.01, 0.03, 0.1])) },
            ),
            (
                FaultKind::SlowDisk,
                &all_nodes,
                toml! { sync_ms = (generator.choose(&[100, 300, 1_000])) },
            ),
        ];
        let (kind, candidates, settings) = generator.choose(&options);
        let mut fault = generator.generate_fault(kind, candidates, period_s)?;
        fault.extend(settings);
        Some(fault)
    }

    /// Gives `chain` a minimum gap and another round length, from the genesis or from a later epoch.
    pub fn add_gap(&self, chain: &mut Table) -> Option<()> {
        let mut generator = self.open_stream(Stream::Gap, 0.5)?;
        let settings: ChainSettings = chain.clone().try_into().ok()?;
        if settings.rule == ChainRule::Cip164 || settings.protocol_version.is_some() {
            return None;
        }
        let mut genesis = Genesis::new(settings.rule, 0, Default::default());
        settings.apply_overrides(&mut genesis);
        let mut timing = genesis.get_timing();
        timing.min_gap_slots = (4 * timing.delta_slots).div_ceil(3) + generator.choose(&[0, 1]);
        timing.slots_per_block = timing.min_gap_slots + generator.choose(&[3, 3, 6]);
        timing.checkpoint_round_ms = generator.choose(&[3_000, 3_000, 12_000]);
        let slot_length_ms = genesis.consensus.slot_length_ms;
        let epoch_slots = (genesis.consensus.epoch_length_slots)
            .max(timing.compute_min_epoch_slots(slot_length_ms));
        let mut values = toml! {
            min_gap_slots = (timing.min_gap_slots as u32)
            slots_per_block = (timing.slots_per_block as u32)
            checkpoint_round_ms = (timing.checkpoint_round_ms as u32)
        };
        chain.extend(toml! { epoch_length_slots = (epoch_slots as u32) });
        let epoch_ms = epoch_slots * slot_length_ms;
        if epoch_ms <= MAX_CHANGED_EPOCH_MS {
            values.extend(toml! {
                epoch = (2 + (ENDORSEMENT_DEADLINE_MS / epoch_ms) as u32)
                follow_up_interval_ms = (generator.choose(&[500, 1_000, 2_000]))
            });
            values = toml! { timing_change = values };
        }
        chain.extend(values);
        Some(())
    }

    pub fn generate_sibling_fault(
        &self,
        minority: &[u32],
        period_s: &RangeInclusive<u32>,
    ) -> Option<Table> {
        let mut generator = self.open_stream(Stream::Siblings, 0.25)?;
        let kind = generator.choose(&[
            FaultKind::SiblingBlocks,
            FaultKind::LateRelease,
            FaultKind::LateFullRelease,
            FaultKind::HiddenBodies,
        ]);
        generator.generate_fault(kind, minority, period_s)
    }

    pub fn generate_phases(
        &self,
        chain: &ChainSettings,
        period_s: &RangeInclusive<u32>,
    ) -> Vec<Table> {
        let phases = [
            self.generate_chains(),
            self.generate_overload(chain),
            self.generate_forfeitures(),
        ];
        let schedule_phase = |(mut generator, mut phase): (Generator, Table)| {
            phase.extend(toml! {
                start_s = (generator.draw(*period_s.start()..=period_s.end() - PHASE_DURATION_S))
                duration_s = PHASE_DURATION_S
            });
            phase
        };
        phases.into_iter().flatten().map(schedule_phase).collect()
    }

    pub fn generate_client_settings(&self) -> Table {
        toml! { disable_backoff = (self.open_stream(Stream::Clients, 0.3).is_some()) }
    }

    /// Chains of up to about 200 transactions, in which descendants may outbid their ancestors.
    fn generate_chains(&self) -> Option<(Generator, Table)> {
        let mut generator = self.open_stream(Stream::Chains, 0.35)?;
        let mix = toml! {
            chain = 4
            withdrawal = (generator.choose(&[0, 1, 20]))
            certificate = (generator.choose(&[0.0, 0.0, 0.1, 4.0]))
        };
        let phase = toml! {
            tx_per_s = (generator.choose(&[5, 20]))
            size_bytes = 350
            max_fee_multiplier = (generator.choose(&[1, 10]))
            mix = mix
        };
        Some((generator, phase))
    }

    /// A load above the byte budget, with equal, mixed or rising fees.
    fn generate_overload(&self, chain: &ChainSettings) -> Option<(Generator, Table)> {
        let mut generator = self.open_stream(Stream::Overload, 0.25)?;
        let rate_bytes_s = chain.budget_rate_bytes_s.filter(|&rate| {
            rate <= MAX_OVERLOADED_RATE_BYTES_S && chain.rule == ChainRule::Pipelined
        })?;
        let capacity_tx_per_s = rate_bytes_s as f64 / f64::from(OVERLOAD_SIZE_BYTES);
        let phase = toml! {
            tx_per_s = (capacity_tx_per_s * generator.choose(&[2.5, 5.0]))
            size_bytes = OVERLOAD_SIZE_BYTES
            max_fee_multiplier = (generator.choose(&[1, 10, 10]))
            fee_growth_factor = (generator.choose(&[1, 4]))
            copy_count = (generator.choose(&[1, 3]))
            ttl_s = 100
        };
        Some((generator, phase))
    }

    /// Two transactions whose scripts fail.
    fn generate_forfeitures(&self) -> Option<(Generator, Table)> {
        let generator = self.open_stream(Stream::Forfeitures, 0.1)?;
        let phase = toml! {
            tx_per_s = 0.1
            mix = { forfeiture = 1 }
        };
        Some((generator, phase))
    }
}
