//! Derives a concrete network from a scenario's seed: regions, stake, keys, genesis and the
//! targets of each fault. `bench`, `simulate` and the commands for many hosts use the same plan.

mod faults;
#[cfg(test)]
mod tests;

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result};

use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use surge_consensus::{
    ChainConfig, ChainRule, GeneratedPool, Genesis, NodeKeys, Timestamp, Timing, generate_pool,
};
use surge_crypto::{Hash32, ed25519};
use surge_ledger::{Coin, GenesisPool, LedgerGenesis, PoolId, Slot};

use self::faults::plan_fault;
use crate::{
    client::{TARGET_LATENCY_MS, is_honest},
    faulty,
    record::{FaultRecord, RunTime, convert_to_run_time},
    scenario::{NetworkSettings, Scenario, StakeDistribution, check_range},
    workload::{LoadConfig, Upgrade, Workload},
};

/// The stake of all pools together, before rounding.
const TOTAL_STAKE: f64 = 1e15;

/// Time from the start of the chain to the start of the load, in which the mesh forms.
pub const LOAD_START_MS: RunTime = 15_000;

/// One node of a test network.
#[derive(Clone, Debug)]
pub struct PlannedNode {
    pub region: usize,
    /// Zero for a relay.
    pub stake: Coin,
    pub keys: NodeKeys,
    cold_key: ed25519::SecretKey,
}

/// A scenario with every random choice made.
#[derive(Clone)]
pub struct NetworkPlan {
    pub scenario: Scenario,
    pub nodes: Vec<PlannedNode>,
    /// The scenario's faults, in the same order, with their targets and scheduled times.
    pub faults: Vec<FaultRecord>,
    pub workload: Arc<Workload>,
    /// The equivocation wait of epoch 0.
    pub min_vote_age_ms: u64,
    genesis: Genesis,
    /// The timing of `chain.timing_change`, with its first slot.
    changed_timing: Option<(Slot, Timing)>,
}

impl NetworkPlan {
    /// Reads the scenario at `path`, applies `override_settings` and expands the result.
    pub fn load(path: &Path, override_settings: impl FnOnce(&mut Scenario)) -> Result<Self> {
        Self::new(&Scenario::load(path, override_settings)?)
            .with_context(|| format!("invalid scenario {}", path.display()))
    }

    /// Expands `scenario`. The keys derive from its seed, so they are fit for tests only.
    pub fn new(scenario: &Scenario) -> Result<Self> {
        let node_count = scenario.network.node_count;

        let (nodes, pools) = plan_nodes(&scenario.network, &scenario.seed.to_le_bytes());
        let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
        let mut faults = Vec::new();
        for fault in &scenario.faults {
            faults.push(plan_fault(fault, &faults, &nodes, scenario.seed, &mut rng));
        }
        let mut genesis = Genesis::new(
            scenario.chain.rule,
            0,
            LedgerGenesis {
                outputs: Vec::new(),
                pools,
            },
        );
        scenario.chain.apply_overrides(&mut genesis);
        anyhow::ensure!(
            genesis.parameters.work.is_some() || scenario.chain.work == Default::default(),
            "[chain.work] needs chain.protocol_version 2 or later"
        );
        let config = genesis.build_config().context("invalid [chain] table")?;
        let changed_timing = (scenario.chain.compute_changed_timing(&config))
            .context("invalid [chain.timing_change] table")?;
        let load = complete_load(scenario, &genesis, &nodes, &faults)?;
        let workload = Workload::new(&load, scenario.seed, node_count)?;
        anyhow::ensure!(
            genesis.parameters.ledger.execution.is_some() || !workload.needs_plutus(),
            "the load runs Plutus scripts, which need chain.protocol_version 2"
        );
        genesis.ledger.outputs = workload.get_genesis_outputs();
        Ok(Self {
            scenario: scenario.clone(),
            nodes,
            faults,
            workload: Arc::new(workload),
            changed_timing,
            min_vote_age_ms: config.get_min_vote_age_ms(&genesis.parameters),
            genesis,
        })
    }

    /// Returns the genesis of a chain whose slot 0 starts at the Unix time `start_time_s`.
    pub fn create_genesis(&self, start_time_s: u64) -> Genesis {
        Genesis {
            start_time_s,
            ..self.genesis.clone()
        }
    }

    /// Returns the one-way propagation delay between two nodes.
    pub fn get_delay(&self, sender: usize, receiver: usize) -> Duration {
        let rtts_ms = &self.scenario.network.region_rtt_ms[self.nodes[sender].region];
        Duration::from_secs_f64(rtts_ms[self.nodes[receiver].region] / 2_000.0)
    }

    /// Returns the faults that `node` must run in a wrapper around its state machine.
    pub fn list_wrapper_faults(&self, node: usize) -> Vec<FaultRecord> {
        let faults = self.faults.iter();
        faults
            .filter(|fault| !fault.kind.is_outage() && fault.nodes.contains(&node))
            .cloned()
            .collect()
    }

    /// Whether `pool_id` follows the protocol for the whole run.
    pub fn is_honest_pool(&self, pool_id: PoolId) -> bool {
        let has_id = |node: &PlannedNode| {
            node.keys
                .pool
                .as_ref()
                .is_some_and(|keys| keys.pool_id == pool_id)
        };
        self.nodes
            .iter()
            .position(has_id)
            .is_none_or(|node| is_honest(&self.faults, node))
    }

    /// The genesis, with a start time of 0.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Returns the timing that the scenario schedules for `slot`.
    pub fn get_timing(&self, slot: Slot) -> Timing {
        match self.changed_timing {
            Some((first_slot, timing)) if slot >= first_slot => timing,
            _ => self.genesis.get_timing(),
        }
    }

    /// The mean time between two ranking blocks.
    pub fn block_interval_ms(&self) -> u64 {
        self.slot_length_ms() * self.genesis.consensus.slots_per_block
    }

    /// The duration of one slot.
    pub fn slot_length_ms(&self) -> u64 {
        self.genesis.consensus.slot_length_ms
    }

    /// Returns the time at which `slot` begins.
    pub fn get_slot_start_ms(&self, slot: u64) -> RunTime {
        convert_to_run_time(Duration::from_millis(
            slot.saturating_mul(self.slot_length_ms()),
        ))
    }

    /// The age at which a client sends a copy of a pending row to another node.
    pub fn resend_after_ms(&self) -> RunTime {
        let default_ms = match self.scenario.chain.rule {
            ChainRule::Pipelined => TARGET_LATENCY_MS,
            // Waits of several minutes are normal under this rule.
            ChainRule::Cip164 => RunTime::MAX,
        };
        self.scenario
            .load
            .resend_after_s
            .map_or(default_ms, |seconds| seconds.saturating_mul(1_000))
    }

    /// The time at which the load ends.
    pub fn load_end_ms(&self) -> RunTime {
        LOAD_START_MS.saturating_add(convert_to_run_time(self.workload.duration()))
    }

    /// The time by which the load and every fault have ended.
    pub fn drain_start_ms(&self) -> RunTime {
        self.faults
            .iter()
            .map(|fault| fault.end_ms)
            .fold(self.load_end_ms(), RunTime::max)
    }

    /// The time at which a run ends even if transactions are still unconfirmed. By default it
    /// allows ten minutes for the backlog, and three times the mean time to bury a block.
    pub fn drain_deadline_ms(&self) -> RunTime {
        let depth_ms = self
            .block_interval_ms()
            .saturating_mul(3 * self.genesis.consensus.confirmation_depth);
        let default_timeout = Duration::from_secs(600) + Duration::from_millis(depth_ms);
        let timeout = self
            .scenario
            .drain_timeout_s
            .map_or(default_timeout, Duration::from_secs_f64);
        self.drain_start_ms()
            .saturating_add(convert_to_run_time(timeout))
    }
}

/// Returns the scenario's load with what its faults and its upgrade need.
fn complete_load(
    scenario: &Scenario,
    genesis: &Genesis,
    nodes: &[PlannedNode],
    faults: &[FaultRecord],
) -> Result<LoadConfig> {
    let mut load = scenario.load.clone();
    let proposals = scenario.chain.list_proposals(genesis);
    if !proposals.is_empty() {
        let pools = genesis
            .ledger
            .pools
            .iter()
            .zip(nodes)
            .map(|(pool, node)| (pool.id, node.cold_key.clone()));
        load.upgrade = Upgrade {
            proposals,
            pools: pools.collect(),
        };
    }
    let funded_faults = faults.iter().filter(|fault| fault.kind.needs_funds());
    if let Some(fault) = funded_faults.max_by_key(|fault| fault.end_ms) {
        let slot_count = u64::from(fault.end_ms).div_ceil(genesis.consensus.slot_length_ms);
        check_range(
            &format!("the last slot of the fault {}", fault.kind),
            slot_count,
            1..=u16::MAX.into(),
        )?;
        load.leading_outputs = faulty::list_genesis_outputs(slot_count as u16);
    }
    let attackers = faults
        .iter()
        .filter(|fault| fault.kind.takes_inbound_slots());
    let private_nodes =
        (0..nodes.len()).filter(|&node| scenario.network.iter_fixed_peers(node).next().is_some());
    load.unused_nodes = attackers
        .flat_map(|fault| fault.nodes.clone())
        .chain(private_nodes)
        .collect();
    load.byzantine_nodes = (0..nodes.len())
        .filter(|&node| !is_honest(faults, node))
        .collect();
    Ok(load)
}

/// Returns the time of offset 0 of the load.
pub fn get_load_start(config: &ChainConfig) -> Timestamp {
    config.start_time + Duration::from_millis(LOAD_START_MS.into())
}

/// Assigns regions and stake, and derives every key from `key_seed`.
pub(crate) fn plan_nodes(
    settings: &NetworkSettings,
    key_seed: &[u8],
) -> (Vec<PlannedNode>, Vec<GenesisPool>) {
    let stakes = distribute_stake(settings);
    let (regions, stakes) = match settings.node_regions.as_slice() {
        [] if settings.colocate_relays => {
            let pool_count = settings.node_count - settings.relay_count;
            let regions = assign_regions(&settings.region_weights, &stakes[..pool_count]);
            (
                regions.into_iter().cycle().take(stakes.len()).collect(),
                stakes,
            )
        }
        [] => (assign_regions(&settings.region_weights, &stakes), stakes),
        regions => (regions.to_vec(), assign_stakes(regions, &stakes)),
    };
    let (mut nodes, mut pools) = (Vec::new(), Vec::new());
    for (index, (stake, region)) in stakes.into_iter().zip(regions).enumerate() {
        let mut pool = derive_pool(key_seed, index, stake);
        match stake {
            0 => pool.keys.pool = None,
            _ => pools.push(pool.genesis_pool),
        }
        nodes.push(PlannedNode {
            region,
            stake,
            keys: pool.keys,
            cold_key: pool.cold_key,
        });
    }
    (nodes, pools)
}

pub(crate) fn derive_pool(key_seed: &[u8], node: usize, stake: Coin) -> GeneratedPool {
    let seed = Hash32::digest_parts(
        "surge/testbed/pool",
        &[key_seed, &(node as u64).to_le_bytes()],
    );
    generate_pool(&seed.0, stake)
}

/// Returns each node's stake, in descending order.
pub(crate) fn distribute_stake(settings: &NetworkSettings) -> Vec<Coin> {
    let exponent = match settings.stake_distribution {
        StakeDistribution::Uniform => 0.0,
        StakeDistribution::Zipf => settings.stake_zipf_exponent,
    };
    let pool_count = settings.node_count - settings.relay_count;
    // The platform's `powf` may round differently on each host, which would change the genesis.
    let weights: Vec<f64> = (1..=pool_count)
        .map(|rank| libm::pow(rank as f64, -exponent))
        .collect();
    let total_weight: f64 = weights.iter().sum();
    let mut stakes: Vec<Coin> = weights
        .iter()
        .map(|weight| (weight / total_weight * TOTAL_STAKE) as Coin)
        .collect();
    stakes.resize(settings.node_count, 0);
    stakes
}

/// Gives each region its share of the nodes, and as nearly as possible of the stake.
fn assign_regions(weights: &[f64], stakes: &[Coin]) -> Vec<usize> {
    let find_lowest = |get_cost: &dyn Fn(usize) -> f64| {
        (0..weights.len())
            .min_by(|&left, &right| get_cost(left).total_cmp(&get_cost(right)))
            .unwrap_or(0)
    };
    // Sainte-Laguë apportionment.
    let mut vacancies = vec![0u32; weights.len()];
    for _ in stakes {
        let region = find_lowest(&|region| (f64::from(vacancies[region]) + 0.5) / weights[region]);
        vacancies[region] += 1;
    }
    let total_weight: f64 = weights.iter().sum();
    let mut missing_stakes: Vec<f64> = weights
        .iter()
        .map(|weight| weight / total_weight * TOTAL_STAKE)
        .collect();
    let assign_region = |&stake: &Coin| {
        let region = find_lowest(&|region| match vacancies[region] {
            0 => f64::INFINITY,
            count => -missing_stakes[region] / f64::from(count),
        });
        vacancies[region] -= 1;
        missing_stakes[region] -= stake as f64;
        region
    };
    stakes.iter().map(assign_region).collect()
}

/// Permutes `stakes` over nodes whose `regions` are fixed. Each region's share of the stake is its
/// share of the nodes, and the order within a region is random.
fn assign_stakes(regions: &[usize], stakes: &[Coin]) -> Vec<Coin> {
    let mut nodes: Vec<usize> = (0..regions.len()).collect();
    nodes.shuffle(&mut ChaCha8Rng::seed_from_u64(0));
    nodes.sort_by_key(|&node| regions[node]);
    let mut groups: Vec<_> = nodes
        .chunk_by(|&left, &right| regions[left] == regions[right])
        .map(<[usize]>::iter)
        .collect();
    let weights: Vec<f64> = groups.iter().map(|group| group.len() as f64).collect();
    let mut assigned_stakes = vec![0; stakes.len()];
    for (group, &stake) in assign_regions(&weights, stakes).into_iter().zip(stakes) {
        if let Some(&node) = groups[group].next() {
            assigned_stakes[node] = stake;
        }
    }
    assigned_stakes
}
