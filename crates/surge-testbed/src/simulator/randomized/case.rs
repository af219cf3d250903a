//! Derives a scenario and host settings from a seed.
//!
//! Networks, blocks and loads are small, because signatures dominate the cost of a seed. Small
//! block bodies make such a load enough to switch the second lane on.

use std::{ops::RangeInclusive, time::Duration};

use anyhow::Result;
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use surge_consensus::{ChainRule, Genesis, Timing};
use surge_ledger::Coin;
use toml::{Table, Value, toml};

use super::stress::StressGenerator;
use crate::{
    network::{LOAD_START_MS, distribute_stake},
    scenario::{ChainSettings, Fault, FaultKind},
    simulator::Settings,
};

/// Covers the longest TTL, the commit window after it, and confirmation.
const DRAIN_TIMEOUT_S: u32 = 1_200;

/// Time from the end of the load and the faults to the probe: a last burst, which shows that both
/// lanes work again.
const PROBE_DELAY_S: u32 = 15;
pub(super) const PROBE_DURATION_S: u32 = 10;
pub(super) const PROBE_TTL_S: u32 = 600;

const FAULT_KINDS: [FaultKind; 18] = {
    use FaultKind::*;
    [
        Kill,
        Kill,
        Pause,
        Partition,
        Partition,
        Partition,
        WipeDisk,
        OldDisk,
        CorruptDisk,
        Equivocate,
        WithholdVotes,
        WithholdData,
        ConflictingBlock,
        Spam,
        ClockSkew,
        UnseenBodies,
        VoidBodies,
        LateData,
    ]
};

/// Everything that one seed determines.
pub struct Case {
    /// A scenario file.
    pub scenario_text: String,
    pub settings: Settings,
}

impl Case {
    /// Generates the case of `seed`.
    pub fn from_seed(seed: u32) -> Result<Self> {
        let mut generator = Generator(ChaCha8Rng::seed_from_u64(seed.into()));
        let link_mbit_s = generator.choose(&[3, 10, 10, 30, 100]);
        let stress = StressGenerator::new(seed);
        let mut chain = generator.generate_chain(link_mbit_s);
        stress.add_gap(&mut chain);
        let chain_settings = chain.clone().try_into()?;
        let mut network = generator.generate_network(link_mbit_s);
        // These loads never reach the default threshold.
        if seed % 3 == 2 {
            network.insert("snapshot_threshold_s".into(), 0.into());
        }
        let load_duration_s = generator.draw(20..=70);
        // The load and the faults overlap the activation of a new protocol version or timing.
        let start_s = compute_upgrade_time_s(&chain_settings).map_or(0, |time_s| {
            time_s.saturating_sub(generator.draw(0..=load_duration_s))
        });
        let load_period_s = start_s..=start_s + load_duration_s;
        let stakes = distribute_stake(&network.clone().try_into()?);
        let (minority, majority) = generator.split_nodes(&stakes);
        let mut faults = generator.generate_faults(&minority, majority, &load_period_s);
        faults.extend(stress.generate_fault(&minority, stakes.len() as u32, &load_period_s));
        faults.extend(stress.generate_sibling_fault(&minority, &load_period_s));
        let parsed_faults: Vec<Fault> = Value::from(faults.clone()).try_into()?;
        let end_times_s = parsed_faults
            .iter()
            .map(|fault| (fault.at_s + fault.duration_s) as u32);
        let probe_start_s = end_times_s.fold(*load_period_s.end(), u32::max) + PROBE_DELAY_S;
        let stress_phases = stress.generate_phases(&chain_settings, &load_period_s);
        let mut load = generator.generate_load(
            stakes.len() as u32,
            &load_period_s,
            probe_start_s,
            stress_phases,
        );
        load.extend(stress.generate_client_settings());
        network.insert(
            "cores_per_node".into(),
            generator.choose(&[4.0, 4.0, 1.0, 0.25]).into(),
        );
        network.insert(
            "disk_sync_ms".into(),
            generator.choose(&[1, 10, 150]).into(),
        );
        let scenario = toml! {
            seed = seed
            drain_timeout_s = DRAIN_TIMEOUT_S
            chain = chain
            network = network
            load = load
            faults = faults
        };
        Ok(Self {
            scenario_text: scenario.to_string(),
            settings: generator.generate_settings(),
        })
    }
}

/// Returns the start of `upgrade_epoch` or of the change of timing, from the start of the load.
fn compute_upgrade_time_s(chain: &ChainSettings) -> Option<u32> {
    let change_epoch = chain.timing_change.as_ref().map(|change| change.epoch);
    let time_ms =
        chain.upgrade_epoch.or(change_epoch)? * chain.epoch_length_slots? * chain.slot_length_ms?;
    Some((time_ms as u32).saturating_sub(LOAD_START_MS) / 1_000)
}

pub(super) struct Generator(pub ChaCha8Rng);

impl Generator {
    pub fn draw(&mut self, range: RangeInclusive<u32>) -> u32 {
        self.0.random_range(range)
    }

    pub fn choose<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.0.random_range(0..options.len())].clone()
    }

    fn generate_chain(&mut self, link_mbit_s: u32) -> Table {
        let rule = self.choose(&[
            ChainRule::Cip164,
            ChainRule::Pipelined,
            ChainRule::Pipelined,
            ChainRule::Pipelined,
        ]);
        let (slot_length_ms, delta_slots, slots_per_block): (u32, u32, u32) = match rule {
            ChainRule::Cip164 => (1_000, 2, self.draw(8..=14)),
            ChainRule::Pipelined => self.choose(&[
                (125, 5, 20),
                (250, 5, 20),
                (500, 1, 4),
                (500, 2, 8),
                (1_000, 1, 4),
                (1_000, 1, 6),
            ]),
        };
        let confirmation_depth = self.draw(1..=5);
        let epoch_length_blocks = self.choose(&[3, 6, 12, 30, 20_000]);
        let max_eb_bytes = self.choose(&[400_000, 12_000_000]);
        let vote_deadline_ms = self.choose(&[5_000, 7_000, 11_000]);
        let security_parameter = confirmation_depth * self.draw(1..=3);
        let kes_period_slots = self.draw(30_000..=200_000) / slot_length_ms;
        let checkpoint_round_ms: u32 = self.choose(&[5_000, 10_000]);
        let timing = Timing {
            slots_per_block: slots_per_block.into(),
            confirmation_depth: confirmation_depth.into(),
            checkpoint_round_ms: checkpoint_round_ms.into(),
            ..Genesis::new(rule, 0, Default::default()).get_timing()
        };
        let min_epoch_slots = timing.compute_min_epoch_slots(slot_length_ms.into()) as u32;
        let mut chain = toml! {
            rule = (rule.to_string())
            slot_length_ms = slot_length_ms
            delta_slots = delta_slots
            slots_per_block = slots_per_block
            confirmation_depth = confirmation_depth
            security_parameter = security_parameter
            epoch_length_slots = (u32::max(epoch_length_blocks * slots_per_block, min_epoch_slots))
            kes_period_slots = kes_period_slots
            checkpoint_round_ms = checkpoint_round_ms
            vote_deadline_ms = vote_deadline_ms
            min_commit_age_ms = (vote_deadline_ms + self.choose(&[2_000, 7_000]))
            max_commit_age_ms = (self.choose(&[45_000, 180_000]))
            bundle_lifetime_ms = (self.choose(&[40_000, 120_000]))
            max_body_bytes = (self.choose(&[17_000, 17_000, 30_000, 90_112]))
            max_eb_bytes = max_eb_bytes
            max_commit_bytes = (max_eb_bytes * self.draw(1..=2))
            budget_depth_bytes = (self.choose(&[200_000, 12_000_000]))
            budget_rate_bytes_s = (self.choose(&[30_000, 200_000, link_mbit_s * 100_000]))
            follow_up_interval_ms = (self.choose(&[1_000, 3_000]))
        };
        match self.draw(0..=5) {
            1 | 2 if epoch_length_blocks <= 30 => chain.extend(toml! {
                protocol_version = 4
                upgrade_epoch = 2
            }),
            0 | 2 => chain.extend(toml! { protocol_version = 4 }),
            _ => {}
        }
        chain
    }

    fn generate_network(&mut self, link_mbit_s: u32) -> Table {
        let node_count = if self.0.random_bool(0.04) {
            self.draw(9..=20)
        } else {
            self.draw(3..=7)
        };
        let region_count = self.draw(1..=3) as usize;
        let positions_ms: Vec<_> = (0..region_count).map(|_| self.draw(0..=280)).collect();
        let local_rtt_ms = self.draw(20..=60);
        let list_rtts = |from: &u32| {
            positions_ms
                .iter()
                .map(|to| local_rtt_ms + to.abs_diff(*from))
                .collect()
        };
        let region_rtt_ms: Vec<Vec<u32>> = positions_ms.iter().map(list_rtts).collect();
        toml! {
            node_count = node_count
            relay_count = (self.choose(&[0, 0, 1]))
            link_mbit_s = link_mbit_s
            loss_percent = (self.choose(&[0.0, 0.05, 1.0]))
            region_weights = (vec![1; region_count])
            region_rtt_ms = region_rtt_ms
            stake_distribution = "zipf"
            stake_zipf_exponent = (self.choose(&[0.0, 0.4, 1.0]))
            target_peer_count = (self.choose(&[5, 8, 12]))
        }
    }

    fn generate_load(
        &mut self,
        node_count: u32,
        period_s: &RangeInclusive<u32>,
        probe_start_s: u32,
        stress_phases: Vec<Table>,
    ) -> Table {
        let (start_s, duration_s) = (*period_s.start(), period_s.end() - period_s.start());
        let first_entry_node = self.choose(&[0, 0, node_count - 2]);
        let mix = toml! {
            transfer = 10
            order = (self.draw(0..=10))
            cancel = (self.draw(0..=2))
            settle = (self.draw(0..=3))
            liquidation = (self.draw(0..=1))
            double_spend = (self.draw(0..=2))
        };
        let surge = toml! {
            start_s = start_s
            duration_s = duration_s
            tx_per_s = (self.choose(&[1, 6, 10, 15]))
            size_bytes = (self.choose(&[300, 1_500]))
            max_size_bytes = (self.choose(&[6_000, 16_000]))
            ttl_s = (self.choose(&[6, 30, 120, 120, 600]))
            copy_count = (self.choose(&[1, 1, 2]))
            entry_nodes = (Vec::from_iter(first_entry_node..node_count))
            mix = mix
        };
        let high_fees = toml! {
            start_s = start_s
            duration_s = duration_s
            tx_per_s = 0.5
            fee_multiplier = 10
        };
        // A liquidation spends only a genesis output, so it cannot fail because of an earlier row.
        let probe = toml! {
            start_s = probe_start_s
            duration_s = PROBE_DURATION_S
            tx_per_s = 2
            size_bytes = 12_000
            ttl_s = PROBE_TTL_S
            mix = { liquidation = 1 }
        };
        // A resend could land a transaction that its node has stopped forwarding.
        toml! {
            resend_after_s = (u32::MAX)
            trader_count = (self.choose(&[10, 100]))
            market_count = 3
            phases = ([vec![surge, high_fees, probe], stress_phases].concat())
        }
    }

    fn generate_faults(
        &mut self,
        minority: &[u32],
        mut majority: Vec<u32>,
        load_period_s: &RangeInclusive<u32>,
    ) -> Vec<Table> {
        // If no fault hits one node, it keeps the history, and all others may lose their disks.
        let has_intact_node = self.0.random_bool(0.3) && majority.pop().is_some();
        let all_nodes = [minority, &majority].concat();
        let fault_count = self.draw(1..=5);
        let generate_fault = |_| {
            let kind = *FAULT_KINDS.choose(&mut self.0)?;
            // A node that loses both its disk and its clock cannot know what it has signed.
            let candidates = match kind {
                FaultKind::Kill | FaultKind::Pause | FaultKind::Partition => &all_nodes,
                FaultKind::WipeDisk | FaultKind::OldDisk if has_intact_node => &all_nodes,
                FaultKind::ClockSkew if has_intact_node => return None,
                FaultKind::ClockSkew => &majority,
                _ => minority,
            };
            self.generate_fault(kind, candidates, load_period_s)
        };
        (0..fault_count).filter_map(generate_fault).collect()
    }

    pub fn generate_fault(
        &mut self,
        kind: FaultKind,
        candidates: &[u32],
        load_period_s: &RangeInclusive<u32>,
    ) -> Option<Table> {
        let target_count = self.draw(1..=candidates.len().max(1) as u32) as usize;
        let nodes = candidates
            .iter()
            .copied()
            .choose_multiple(&mut self.0, target_count);
        if nodes.is_empty() {
            return None;
        }
        let max_duration_ms = self.choose(&[3_000, 15_000, 40_000, 90_000]);
        let mut fault = toml! {
            kind = (kind.to_string())
            nodes = nodes
            at_s = (f64::from(self.draw(load_period_s.start() * 1_000..=(load_period_s.end() + 10) * 1_000)) / 1e3)
            duration_s = (f64::from(self.draw(max_duration_ms / 10..=max_duration_ms)) / 1e3)
        };
        if kind == FaultKind::ClockSkew {
            let max_skew_ms: i64 = self.choose(&[500, 3_000, 30_000, 3_600_000]);
            fault.insert(
                "skew_ms".into(),
                self.0.random_range(-max_skew_ms..=max_skew_ms).into(),
            );
        }
        Some(fault)
    }

    /// Splits the nodes at random into a set with at most a third of the stake, and the rest.
    fn split_nodes(&mut self, stakes: &[Coin]) -> (Vec<u32>, Vec<u32>) {
        let mut nodes: Vec<_> = (0..stakes.len() as u32).collect();
        nodes.shuffle(&mut self.0);
        let mut available_stake = stakes.iter().sum::<Coin>().div_ceil(3);
        nodes.into_iter().partition(|&node| {
            let remaining_stake = available_stake.checked_sub(stakes[node as usize]);
            remaining_stake
                .inspect(|&stake| available_stake = stake)
                .is_some()
        })
    }

    fn generate_settings(&mut self) -> Settings {
        Settings {
            thread_count: Some(std::num::NonZeroUsize::MIN),
            shares_job_results: self.0.random_bool(0.85),
            max_clock_offset: Duration::from_millis(self.choose(&[1, 20, 200])),
            ..Settings::default()
        }
    }
}
