//! The scenario file: a network, a load, faults and optional thresholds. `scenarios/reference.toml`
//! explains every key.

mod chain;
mod fault;

use std::{fmt::Display, fs, ops::RangeInclusive, path::Path};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::{
    report::{Expectations, Period},
    workload::LoadConfig,
};
pub use chain::ChainSettings;
pub use fault::{Fault, FaultKind};

/// Upper bound on `network.node_count`.
pub const MAX_NODE_COUNT: usize = 10_000;
/// All other nodes discover their peers from this many of the first ones.
const BOOTSTRAP_NODE_COUNT: usize = 3;
/// Upper bound on every time in a scenario, so that the times of a run fit a `RunTime`.
const MAX_DURATION_S: f64 = 604_800.0;
const CORE_COUNT_RANGE: RangeInclusive<f64> = 0.001..=1_024.0;
const LINK_MBIT_S_RANGE: RangeInclusive<f64> = 0.1..=100_000.0;
const MAX_SYNC_MS: u64 = 60_000;

/// Everything that defines a run of `bench`, `simulate` or the commands for many hosts.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// Determines the keys, the stake, the load and the targets of the faults.
    #[serde(default)]
    pub seed: u64,
    /// Longest wait for confirmation after the load and the last fault have ended.
    pub drain_timeout_s: Option<f64>,
    #[serde(default)]
    pub chain: ChainSettings,
    #[serde(default)]
    pub network: NetworkSettings,
    pub load: LoadConfig,
    #[serde(default)]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub expect: Expectations,
    #[serde(default)]
    pub periods: Vec<Period>,
}

/// The nodes, their stake and their links.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct NetworkSettings {
    pub node_count: usize,
    /// Number of nodes without stake. They have the highest indexes.
    pub relay_count: usize,
    /// If not empty, the only nodes to which the relays connect.
    pub relay_peers: Vec<usize>,
    /// The nodes that form a pool of gateways.
    pub gateway_pool_nodes: Vec<usize>,
    /// If it is positive, it sets `relay_count`, and each pool connects only to its own relays.
    pub relays_per_pool: usize,
    /// Whether those relays are in the region of their pool.
    pub colocate_relays: bool,
    /// Capacity of each node in each direction, in IP bytes of peer traffic.
    pub link_mbit_s: f64,
    /// Replaces `link_mbit_s` for the nodes without stake.
    pub relay_link_mbit_s: Option<f64>,
    /// Replaces `link_mbit_s` for `slow_link_nodes`, also in their configuration.
    pub slow_link_mbit_s: Option<f64>,
    pub slow_link_nodes: Vec<usize>,
    pub loss_percent: f64,
    /// The CPU of each simulated host. It may be a fraction.
    pub cores_per_node: f64,
    /// Duration of one `fsync` on each simulated host.
    pub disk_sync_ms: f64,
    /// Each region's share of the nodes and of the stake.
    pub region_weights: Vec<f64>,
    /// Round-trip time between each pair of regions.
    pub region_rtt_ms: Vec<Vec<f64>>,
    pub stake_distribution: StakeDistribution,
    pub stake_zipf_exponent: f64,
    pub target_peer_count: usize,
    pub snapshot_threshold_s: u64,
    /// If it is set, every node but the first `archive_node_count` prunes older confirmed blocks.
    pub retained_block_count: Option<u64>,
    pub archive_node_count: usize,
    /// The region of each node, from a host list. If it is not empty, it replaces `region_weights`.
    #[serde(skip)]
    pub node_regions: Vec<usize>,
}

impl Default for NetworkSettings {
    fn default() -> Self {
        Self {
            node_count: 5,
            relay_count: 0,
            relays_per_pool: 0,
            colocate_relays: false,
            relay_peers: Vec::new(),
            gateway_pool_nodes: Vec::new(),
            link_mbit_s: 10.0,
            relay_link_mbit_s: None,
            slow_link_mbit_s: None,
            slow_link_nodes: Vec::new(),
            loss_percent: 0.0,
            cores_per_node: 4.0,
            disk_sync_ms: 1.5,
            region_weights: vec![0.4, 0.4, 0.2],
            region_rtt_ms: vec![
                vec![30.0, 100.0, 300.0],
                vec![100.0, 40.0, 200.0],
                vec![300.0, 200.0, 60.0],
            ],
            stake_distribution: StakeDistribution::Uniform,
            stake_zipf_exponent: 0.4,
            target_peer_count: 12,
            snapshot_threshold_s: surge_core::DEFAULT_SNAPSHOT_THRESHOLD.as_secs(),
            retained_block_count: None,
            archive_node_count: 1,
            node_regions: Vec::new(),
        }
    }
}

/// How stake is divided among the pools.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StakeDistribution {
    Uniform,
    /// Node `i` has a share proportional to `(i + 1)^-stake_zipf_exponent`.
    Zipf,
}

impl Scenario {
    /// Reads the file at `path`, applies `override_settings` and validates the result.
    pub fn load(path: &Path, override_settings: impl FnOnce(&mut Self)) -> Result<Self> {
        let text = fs::read_to_string(path)
            .with_context(|| format!("cannot read the scenario {}", path.display()))?;
        Self::parse(&text, |scenario| {
            if let (Some(trace), Some(directory)) = (&mut scenario.load.trace, path.parent()) {
                *trace = directory.join(&trace);
            }
            override_settings(scenario);
        })
        .with_context(|| format!("invalid scenario {}", path.display()))
    }

    /// Parses TOML, applies `override_settings` and validates the result.
    pub fn parse(text: &str, override_settings: impl FnOnce(&mut Self)) -> Result<Self> {
        let mut scenario: Self = toml::from_str(text)?;
        override_settings(&mut scenario);
        scenario.network.assign_relays()?;
        scenario.expect.resolve_periods(&scenario.periods)?;
        scenario.validate()?;
        Ok(scenario)
    }

    /// Checks the network and the faults. `NetworkPlan::new` checks the load and the chain.
    pub fn validate(&self) -> Result<()> {
        if let Some(timeout_s) = self.drain_timeout_s {
            check_range("drain_timeout_s", timeout_s, 0.0..=MAX_DURATION_S)?;
        }
        self.network.validate()?;
        for period in &self.periods {
            check_range(
                &format!("end_s of the period {}", period.name),
                period.end_s,
                period.start_s..=MAX_DURATION_S,
            )?;
        }
        for (index, fault) in self.faults.iter().enumerate() {
            fault
                .validate(index, &self.network)
                .with_context(|| format!("faults[{index}]"))?;
        }
        Ok(())
    }
}

impl NetworkSettings {
    fn assign_relays(&mut self) -> Result<()> {
        if self.relays_per_pool > 0 {
            check_range(
                "network.node_count",
                self.node_count,
                self.relays_per_pool.saturating_add(1)..=MAX_NODE_COUNT,
            )?;
            let pool_count = self.node_count / (self.relays_per_pool + 1);
            self.relay_count = self.node_count - pool_count;
        }
        Ok(())
    }

    /// Returns the capacity of the link of `node`.
    pub fn get_link_mbit_s(&self, node: usize) -> f64 {
        let is_relay = node >= self.node_count - self.relay_count;
        let is_slow = self.slow_link_nodes.contains(&node);
        (self.slow_link_mbit_s.filter(|_| is_slow))
            .or(self.relay_link_mbit_s.filter(|_| is_relay))
            .unwrap_or(self.link_mbit_s)
    }

    /// Returns the number of confirmed blocks whose data `node` keeps, or `None` if it does not prune.
    pub fn get_retained_block_count(&self, node: usize) -> Option<u64> {
        self.retained_block_count
            .filter(|_| node >= self.archive_node_count)
    }

    /// Returns the nodes from which `node` starts peer discovery.
    pub fn iter_bootstrap_nodes(&self, node: usize) -> impl Iterator<Item = usize> {
        let is_public = |&index: &usize| self.iter_fixed_peers(index).next().is_none();
        let count = if is_public(&node) {
            BOOTSTRAP_NODE_COUNT
        } else {
            0
        };
        (0..self.node_count)
            .filter(is_public)
            .take(count)
            .filter(move |&index| index != node)
    }

    /// Iterates over the nodes to which `node` is restricted, if any.
    pub(crate) fn iter_fixed_peers(&self, node: usize) -> impl Iterator<Item = usize> {
        let pool_count = self.node_count - self.relay_count;
        let own_relays = (1..=self.relays_per_pool).map(move |index| node + index * pool_count);
        let relay_peers = self
            .relay_peers
            .iter()
            .copied()
            .filter(move |_| node >= pool_count);
        relay_peers.chain(own_relays.filter(move |_| node < pool_count))
    }

    pub(crate) fn check_no_gateway_pool(&self) -> Result<()> {
        ensure!(
            self.gateway_pool_nodes.is_empty(),
            "only `surge bench` on one machine supports network.gateway_pool_nodes"
        );
        Ok(())
    }

    pub(crate) fn validate(&self) -> Result<()> {
        check_range("network.node_count", self.node_count, 1..=MAX_NODE_COUNT)?;
        let members = std::collections::BTreeSet::from_iter(&self.gateway_pool_nodes);
        if let Some(&&last) = members.last() {
            check_range(
                "an element of network.gateway_pool_nodes",
                last,
                0..=self.node_count - 1,
            )?;
            check_range(
                "the number of network.gateway_pool_nodes",
                members.len() as f64,
                surge_node::GATEWAY_POOL_SIZE_RANGE,
            )?;
        }
        check_range(
            "network.relay_count",
            self.relay_count,
            0..=self.node_count - 1,
        )?;
        for &node in &self.relay_peers {
            check_range(
                "an element of network.relay_peers",
                node,
                0..=self.node_count - self.relay_count - 1,
            )?;
        }

        check_range("network.link_mbit_s", self.link_mbit_s, LINK_MBIT_S_RANGE)?;
        if let Some(mbit_s) = self.relay_link_mbit_s {
            check_range("network.relay_link_mbit_s", mbit_s, LINK_MBIT_S_RANGE)?;
        }
        ensure!(
            self.slow_link_mbit_s.is_none() == self.slow_link_nodes.is_empty(),
            "network.slow_link_mbit_s and network.slow_link_nodes must be set together"
        );
        if let Some(mbit_s) = self.slow_link_mbit_s {
            check_range("network.slow_link_mbit_s", mbit_s, LINK_MBIT_S_RANGE)?;
        }
        for &node in &self.slow_link_nodes {
            check_range(
                "an element of network.slow_link_nodes",
                node,
                0..=self.node_count - 1,
            )?;
        }
        ensure!(
            !self.colocate_relays || self.relays_per_pool > 0,
            "network.colocate_relays is true, but network.relays_per_pool is 0"
        );
        check_range(
            "network.cores_per_node",
            self.cores_per_node,
            CORE_COUNT_RANGE,
        )?;
        check_range(
            "network.disk_sync_ms",
            self.disk_sync_ms,
            0.0..=MAX_SYNC_MS as f64,
        )?;
        check_range("network.loss_percent", self.loss_percent, 0.0..=100.0)?;
        check_range(
            "network.stake_zipf_exponent",
            self.stake_zipf_exponent,
            0.0..=3.0,
        )?;
        // The checker replays the chain from these nodes.
        check_range(
            "network.archive_node_count",
            self.archive_node_count,
            1..=self.node_count,
        )?;
        check_range("network.target_peer_count", self.target_peer_count, 1..=64)?;
        let region_count = self.region_weights.len();
        check_range("the length of network.region_weights", region_count, 1..=64)?;
        for &weight in &self.region_weights {
            check_range(
                "an element of network.region_weights",
                weight,
                0.000_001..=1e6,
            )?;
        }
        for &region in &self.node_regions {
            check_range("the region of a host", region, 0..=region_count - 1)?;
        }
        let row_lengths: Vec<_> = self.region_rtt_ms.iter().map(Vec::len).collect();
        ensure!(
            row_lengths == vec![region_count; region_count],
            "network.region_rtt_ms has rows of lengths {row_lengths:?}, but must be \
             {region_count} by {region_count} to match network.region_weights"
        );
        for &rtt_ms in self.region_rtt_ms.iter().flatten() {
            check_range("an element of network.region_rtt_ms", rtt_ms, 0.0..=4_000.0)?;
        }
        Ok(())
    }
}

pub(crate) fn check_range<T: PartialOrd + Display>(
    key: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<()> {
    ensure!(
        range.contains(&value),
        "{key} is {value}, but must be from {} to {}",
        range.start(),
        range.end()
    );
    Ok(())
}
