//! The load: phases or a trace become rows, and rows become real signed transactions.
//!
//! Everything derives from the seed, so each host of a distributed run computes the same
//! transactions and signs only its own.

mod exchange;
mod funds;
mod generator;
mod item;
mod phase;
mod row;
mod row_groups;
#[cfg(test)]
mod tests;
mod trace;
mod upgrade;
mod validators;

use std::{path::PathBuf, sync::LazyLock, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use rayon::prelude::*;
use serde::Deserialize;
use surge_consensus::{ChainConfig, Timestamp};
use surge_crypto::ed25519;
use surge_ledger::{Address, ExecutionParameters, GenesisOutput, costly::CostlyScript};

use self::{
    exchange::Exchange,
    funds::Funds,
    row::{Row, RowTable},
    row_groups::RowGroups,
};
pub use self::{
    exchange::ExchangeConfig,
    generator::{LoadGenerator, MAX_DEFERRAL_MS, MAX_REVISION, MarketEvent, RowFeedback, RowState},
    item::{LoadItem, LoadSubmission, RowEffects},
    phase::Phase,
    row::RowKind,
    upgrade::Upgrade,
};
use crate::scenario::check_range;

/// The script of a [`RowKind::Costly`] row.
pub(crate) static COSTLY_SCRIPT: LazyLock<CostlyScript> = LazyLock::new(|| {
    CostlyScript::create_succeeding(ExecutionParameters::default().get_max_units())
});

/// The script of a [`RowKind::Failing`] or [`RowKind::Forfeiture`] row.
static FAILING_SCRIPT: LazyLock<CostlyScript> =
    LazyLock::new(|| CostlyScript::create_failing(ExecutionParameters::default().get_max_units()));

/// The `[load]` table of a scenario.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct LoadConfig {
    pub trader_count: u32,
    /// Number of markets in `phases`. A trace names its own.
    pub market_count: u16,
    pub trader_zipf_exponent: f64,
    pub market_zipf_exponent: f64,
    /// Further genesis outputs, which no row spends.
    pub idle_output_count: u32,
    /// Age at which a client sends a copy of a row that is still pending to another node.
    pub resend_after_s: Option<u32>,
    /// Whether clients build on rows that no node has admitted, retry without backoff, and never
    /// raise a fee. Off, because their retries dominate an overload; turn it on to test a node
    /// against such clients (`journal/testbed-clients.md`).
    #[serde(alias = "impatient_clients")]
    pub disable_backoff: bool,
    /// Whether cancellations, settlements and liquidations run the example exchange's validators.
    pub use_validators: bool,
    /// Whether each transaction is padded to its row's size. Without padding, wallets have base
    /// addresses and a second token, payments vary, and a fifth of the traders use each key once.
    pub padding: bool,
    /// Adds batchers, cancellations and oracles, and implies `use_validators`.
    pub exchange: Option<ExchangeConfig>,
    pub trace: Option<PathBuf>,
    pub phases: Vec<Phase>,
    #[serde(skip)]
    pub upgrade: Upgrade,
    /// Genesis outputs that precede those of the load.
    #[serde(skip)]
    pub leading_outputs: Vec<GenesisOutput>,
    /// Nodes that are not among the default entry nodes.
    #[serde(skip)]
    pub unused_nodes: Vec<usize>,
    /// Nodes that no batcher or oracle has as its home.
    #[serde(skip)]
    pub byzantine_nodes: Vec<usize>,
}

impl Default for LoadConfig {
    fn default() -> Self {
        Self {
            trader_count: 40_000,
            market_count: 100,
            trader_zipf_exponent: 0.8,
            market_zipf_exponent: 1.0,
            idle_output_count: 0,
            resend_after_s: None,
            disable_backoff: false,
            use_validators: false,
            padding: true,
            exchange: None,
            trace: None,
            phases: Vec::new(),
            upgrade: Upgrade::default(),
            leading_outputs: Vec::new(),
            unused_nodes: Vec::new(),
            byzantine_nodes: Vec::new(),
        }
    }
}

impl LoadConfig {
    fn runs_validators(&self) -> bool {
        self.use_validators || self.exchange.is_some()
    }
}

/// The rows of a load, and the keys and genesis funds that they need.
#[derive(Debug)]
pub struct Workload {
    table: RowTable,
    groups: RowGroups,
    funds: Funds,
    upgrade: Upgrade,
    exchange: Option<Exchange>,
    uses_validators: bool,
    /// Whether the first transaction of each batcher registers its account.
    uses_accounts: bool,
    is_backoff_disabled: bool,
    has_padding: bool,
}

impl Workload {
    /// Reads the trace or expands the phases.
    pub fn new(config: &LoadConfig, seed: u64, node_count: usize) -> Result<Self> {
        check_range("load.trader_count", config.trader_count, 1..=1_000_000)?;
        ensure!(
            config.trace.is_some() == config.phases.is_empty(),
            "[load] must have exactly one of trace and phases"
        );
        let mut table = match &config.trace {
            Some(path) => trace::read_trace(path, config.trader_count, node_count)
                .with_context(|| format!("invalid trace {}", path.display()))?,
            None => phase::expand_phases(config, seed, node_count)?,
        };
        if let Some(row) = table.rows.iter().find(|row| row.kind.is_setup()) {
            bail!(
                "the load names the kind {}, which only load.use_validators may add",
                row.kind
            );
        }
        if config.use_validators && config.exchange.is_none() {
            validators::insert_setup_rows(&mut table)?;
        }
        config.upgrade.insert_rows(&mut table, node_count);
        let exchange = (config.exchange.as_ref())
            .map(|exchange| Exchange::insert_rows(&mut table, exchange, config, seed, node_count))
            .transpose()
            .context("load.exchange")?;
        let groups = RowGroups::new(node_count);
        Ok(Self {
            funds: Funds::new(&table.rows, groups, seed, config),
            groups,
            uses_accounts: table.rows.iter().any(|row| row.kind.needs_account()),
            table,
            upgrade: config.upgrade.clone(),
            exchange,
            uses_validators: config.runs_validators(),
            is_backoff_disabled: config.disable_backoff,
            has_padding: config.padding,
        })
    }

    fn list_signing_keys(&self, row: &Row) -> Vec<&ed25519::SecretKey> {
        let mut keys = vec![&self.funds.get_signer(row).key];
        if row.kind == RowKind::Endorsement {
            keys.push(&self.upgrade.pools[row.trader as usize].1);
        }
        keys
    }

    /// Returns the outputs with which the genesis's list must begin.
    pub fn get_genesis_outputs(&self) -> Vec<GenesisOutput> {
        self.funds.genesis_outputs.clone()
    }

    pub fn duration(&self) -> Duration {
        Duration::from_millis(self.table.duration_ms.into())
    }

    pub fn needs_plutus(&self) -> bool {
        self.table.rows.iter().any(|row| row.kind.needs_plutus())
    }

    /// Whether the load reacts to pending feeds, so that it cannot be signed in advance.
    pub fn has_exchange(&self) -> bool {
        self.exchange.is_some()
    }

    /// Iterates over the markets of `[load.exchange]`, each with the home node of its batcher.
    pub fn iter_batcher_nodes(&self) -> impl Iterator<Item = (u16, usize)> {
        let entry_sets = self
            .exchange
            .iter()
            .flat_map(|exchange| &exchange.batcher_entry_sets);
        entry_sets
            .map(|(&market, &index)| (market, self.table.entry_sets[index as usize][0].into()))
    }

    /// Returns the filter of the feed of `market`: the addresses of its orders, pool and oracle.
    pub fn list_market_addresses(&self, market: u16) -> Vec<Address> {
        let batcher = self.funds.batchers[&market.into()].key_hash;
        let oracle = self.funds.operators.get(&market.into());
        [&validators::ORDER_VALIDATOR, &validators::POOL_VALIDATOR]
            .into_iter()
            .map(|validator| validator.get_market_address(batcher))
            .chain(oracle.map(|oracle| oracle.address.clone()))
            .collect()
    }

    /// Indexes from [`Self::row_count`] on belong to the settlements of `[load.exchange]`.
    fn get_row(&self, row_index: u32) -> &Row {
        match &self.exchange {
            Some(exchange) if row_index as usize >= self.row_count() => &exchange.settlement,
            _ => &self.table.rows[row_index as usize],
        }
    }

    /// The number of scheduled rows.
    pub fn row_count(&self) -> usize {
        self.table.rows.len()
    }

    /// Returns the time to live of the row at `row_index`.
    pub fn get_ttl(&self, row_index: u32) -> Duration {
        Duration::from_secs(self.get_row(row_index).ttl_s.into())
    }

    /// Returns the fee of a revision of the row at `row_index`, in percent of the minimum fee.
    pub fn get_fee_percent(&self, row_index: u32, revision: u8) -> u32 {
        self.get_row(row_index).compute_fee_percent(revision)
    }

    /// Returns the number of rows in the busiest second.
    pub fn compute_peak_rate(&self) -> usize {
        let seconds = self
            .table
            .rows
            .chunk_by(|left, right| left.offset_ms / 1_000 == right.offset_ms / 1_000);
        seconds.map(<[_]>::len).max().unwrap_or(0)
    }

    /// The sum of the rows' sizes.
    pub fn total_bytes(&self) -> u64 {
        self.table
            .rows
            .iter()
            .map(|row| u64::from(row.size_bytes))
            .sum()
    }

    /// Returns the transactions in order of time. Each builds on the feedback given until then.
    pub fn generate(&self, config: &ChainConfig, load_start: Timestamp) -> LoadGenerator<'_> {
        LoadGenerator::new(self, config, load_start, |_| true).with_feedback()
    }

    /// Returns the transactions of the rows whose first entry node `is_selected` accepts.
    pub fn generate_shard(
        &self,
        config: &ChainConfig,
        load_start: Timestamp,
        is_selected: impl Fn(usize) -> bool + Sync,
    ) -> Vec<LoadItem> {
        let mut generator = LoadGenerator::new(self, config, load_start, |row| {
            is_selected(self.table.get_entry_nodes(row)[0].into())
        });
        let windows = self.iter_window_ends();
        windows
            .flat_map(|end_ms| generator.generate_until(end_ms))
            .collect()
    }

    /// Divides the load into windows, whose rows are signed in parallel.
    fn iter_window_ends(&self) -> impl Iterator<Item = u64> {
        const WINDOW_MS: u64 = 1_000;
        (0..=u64::from(self.table.duration_ms) / WINDOW_MS).map(|window| (window + 1) * WINDOW_MS)
    }

    /// Builds the groups in parallel, and returns the result of `convert` for each row in order.
    pub fn map_rows<T: Send>(
        &self,
        config: &ChainConfig,
        load_start: Timestamp,
        convert: fn(&LoadItem) -> T,
    ) -> impl Iterator<Item = T> {
        let map_group = |group| {
            let mut generator = LoadGenerator::new(self, config, load_start, |row| {
                self.groups.get_group(row) == group
            });
            self.iter_window_ends()
                .flat_map(|end_ms| generator.generate_until(end_ms))
                .map(|item| (item.row_index, convert(&item)))
                .collect_vec()
        };
        let groups: Vec<_> = (0..self.groups.group_count())
            .into_par_iter()
            .map(map_group)
            .collect();
        groups
            .into_iter()
            .kmerge_by(|left, right| left.0 < right.0)
            .map(|(_, value)| value)
    }
}
