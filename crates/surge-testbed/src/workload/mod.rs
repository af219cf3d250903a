//! The load: phases or a trace become rows, and rows become real signed transactions.
//!
//! Everything derives from the seed, so each host of a distributed run computes the same
//! transactions and signs only its own.

mod funds;
mod generator;
mod phase;
mod row;
#[cfg(test)]
mod tests;
mod trace;

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use surge_consensus::{ChainConfig, Timestamp};
use surge_ledger::GenesisOutput;

use self::{funds::Funds, row::RowTable};
pub use self::{
    generator::{LoadGenerator, LoadItem, LoadSubmission},
    phase::Phase,
    row::RowKind,
};
use crate::scenario::check_range;

/// The `[load]` table of a scenario.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct LoadConfig {
    pub trader_count: u32,
    /// Number of markets in `phases`. A trace names its own.
    pub market_count: u16,
    pub trader_zipf_exponent: f64,
    pub market_zipf_exponent: f64,
    pub trace: Option<PathBuf>,
    pub phases: Vec<Phase>,
}

impl Default for LoadConfig {
    fn default() -> Self {
        Self {
            trader_count: 40_000,
            market_count: 100,
            trader_zipf_exponent: 0.8,
            market_zipf_exponent: 1.0,
            trace: None,
            phases: Vec::new(),
        }
    }
}

/// The rows of a load, and the keys and genesis funds that they need.
#[derive(Debug)]
pub struct Workload {
    table: RowTable,
    funds: Funds,
}

impl Workload {
    /// Reads the trace or expands the phases.
    pub fn new(config: &LoadConfig, seed: u64, node_count: usize) -> Result<Self> {
        check_range("load.trader_count", config.trader_count, 1..=1_000_000)?;
        ensure!(
            config.trace.is_some() == config.phases.is_empty(),
            "[load] must have exactly one of trace and phases"
        );
        let table = match &config.trace {
            Some(path) => trace::read_trace(path, config.trader_count, node_count)
                .with_context(|| format!("invalid trace {}", path.display()))?,
            None => phase::expand_phases(config, seed, node_count)?,
        };
        Ok(Self {
            funds: Funds::new(&table.rows, seed),
            table,
        })
    }

    /// Returns the outputs with which the genesis's list must begin.
    pub fn get_genesis_outputs(&self) -> Vec<GenesisOutput> {
        self.funds.genesis_outputs.clone()
    }

    pub fn duration(&self) -> Duration {
        Duration::from_millis(self.table.duration_ms.into())
    }

    pub fn row_count(&self) -> usize {
        self.table.rows.len()
    }

    /// The sum of the rows' sizes.
    pub fn total_bytes(&self) -> u64 {
        self.table
            .rows
            .iter()
            .map(|row| u64::from(row.size_bytes))
            .sum()
    }

    /// Returns the transactions in order of time.
    pub fn generate(&self, config: &ChainConfig, load_start: Timestamp) -> LoadGenerator<'_> {
        LoadGenerator::new(self, config, load_start)
    }
}
