//! Expands phases into rows.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, distr::weighted::WeightedIndex, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;
use serde::Deserialize;

use super::{
    LoadConfig,
    row::{self, MAX_FEE_MULTIPLIER, MAX_OFFSET_MS, MAX_ROW_COUNT, Row, RowKind, RowTable},
};
use crate::scenario::check_range;

/// A stream of rows at a constant mean rate, with independent, uniformly random arrival times.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub duration_s: f64,
    pub tx_per_s: f64,
    /// Default: the end of the previous phase. An earlier start overlays the phases.
    pub start_s: Option<f64>,
    /// Weight of each kind. Default: transfers only.
    pub mix: Option<BTreeMap<RowKind, f64>>,
    /// Default: 500.
    pub size_bytes: Option<u32>,
    /// Makes sizes log-uniform from `size_bytes` to this.
    pub max_size_bytes: Option<u32>,
    /// Default: 1.
    pub fee_multiplier: Option<f64>,
    /// Makes fees log-uniform from `fee_multiplier` to this.
    pub max_fee_multiplier: Option<f64>,
    /// The factor by which all fees rise, exponentially, until the end of the phase. Default: 1.
    pub fee_growth_factor: Option<f64>,
    /// Default: 600.
    pub ttl_s: Option<u32>,
    /// The nodes among which traders and markets have their home. Default: all.
    pub entry_nodes: Option<Vec<u16>>,
    /// Number of entry nodes that each row is sent to. Default: 1.
    pub copy_count: Option<usize>,
}

pub(super) fn expand_phases(config: &LoadConfig, seed: u64, node_count: usize) -> Result<RowTable> {
    check_range("load.market_count", config.market_count, 1..=u16::MAX)?;
    check_range(
        "load.trader_zipf_exponent",
        config.trader_zipf_exponent,
        0.0..=3.0,
    )?;
    check_range(
        "load.market_zipf_exponent",
        config.market_zipf_exponent,
        0.0..=3.0,
    )?;
    let mut expander = Expander {
        table: RowTable::default(),
        rng: ChaCha8Rng::seed_from_u64(seed),
        fee_rng: ChaCha8Rng::seed_from_u64(!seed),
        traders: Zipf::new(config.trader_count.into(), config.trader_zipf_exponent)?,
        markets: Zipf::new(config.market_count.into(), config.market_zipf_exponent)?,
        node_count,
        has_exchange: config.exchange.is_some(),
        default_nodes: (0..node_count as u16)
            .filter(|&node| !config.unused_nodes.contains(&node.into()))
            .collect(),
    };
    // Otherwise the busiest traders would use the pools with the most stake.
    expander.default_nodes.shuffle(&mut expander.rng);
    let mut end_s = 0.0;
    for (index, phase) in config.phases.iter().enumerate() {
        let start_s = phase.start_s.unwrap_or(end_s);
        end_s = start_s + phase.duration_s;
        expander
            .expand_phase(phase, start_s)
            .with_context(|| format!("load.phases[{index}]"))?;
    }
    expander.table.rows.sort_by_key(|row| row.offset_ms);
    Ok(expander.table)
}

struct Expander {
    table: RowTable,
    rng: ChaCha8Rng,
    /// Separate from `rng`, so that fees do not change the other fields of the rows.
    fee_rng: ChaCha8Rng,
    traders: Zipf<f64>,
    markets: Zipf<f64>,
    node_count: usize,
    /// Whether batchers follow feeds, so that an order can enter at its trader's node.
    has_exchange: bool,
    default_nodes: Vec<u16>,
}

impl Expander {
    fn expand_phase(&mut self, phase: &Phase, start_s: f64) -> Result<()> {
        let offsets = self.draw_offsets(phase, start_s)?;
        let min_size = row::check_size("size_bytes", phase.size_bytes.unwrap_or(500))?;
        let max_size = row::check_size(
            "max_size_bytes",
            phase.max_size_bytes.unwrap_or(min_size.into()),
        )?;
        check_range("size_bytes", min_size, 1..=max_size)?;
        let size_ratio = f64::from(max_size) / f64::from(min_size);
        let min_fee = phase.fee_multiplier.unwrap_or(1.0);
        let min_fee_percent = f64::from(row::convert_fee_multiplier(min_fee)?);
        let max_fee = phase.max_fee_multiplier.unwrap_or(min_fee);
        check_range("max_fee_multiplier", max_fee, min_fee..=MAX_FEE_MULTIPLIER)?;
        let fee_growth = phase.fee_growth_factor.unwrap_or(1.0);
        check_range(
            "fee_growth_factor",
            fee_growth,
            1.0..=MAX_FEE_MULTIPLIER / max_fee,
        )?;
        let ttl_s = row::check_ttl(phase.ttl_s.unwrap_or(600))?;
        let nodes = phase.entry_nodes.as_ref().unwrap_or(&self.default_nodes);
        row::check_entry_nodes(nodes, self.node_count)?;
        let copy_count = phase.copy_count.unwrap_or(1);
        check_range("copy_count", copy_count, 1..=nodes.len())?;
        let mix = phase
            .mix
            .clone()
            .unwrap_or_else(|| [(RowKind::Transfer, 1.0)].into());
        mix.values()
            .try_for_each(|&weight| check_range("a weight in mix", weight, 0.0..=1e6))?;
        let (kinds, weights): (Vec<_>, Vec<_>) = mix.into_iter().unzip();
        let kind_indexes = WeightedIndex::new(weights).context("mix has no positive weight")?;

        let mut order_books: BTreeMap<u16, VecDeque<u32>> = BTreeMap::new();
        for offset_ms in offsets {
            let elapsed_fraction =
                ((f64::from(offset_ms) / 1_000.0 - start_s) / phase.duration_s).max(0.0);
            let fee_factor =
                (max_fee / min_fee).powf(self.fee_rng.random()) * fee_growth.powf(elapsed_fraction);
            let mut row = Row {
                offset_ms,
                trader: self.rng.sample(self.traders) as u32 - 1,
                market: self.rng.sample(self.markets) as u16 - 1,
                kind: kinds[self.rng.sample(&kind_indexes)],
                size_bytes: (f64::from(min_size) * size_ratio.powf(self.rng.random())) as u16,
                fee_percent: (min_fee_percent * fee_factor) as u32,
                ttl_s,
                entry_set: 0,
            };
            update_order_book(order_books.entry(row.market).or_default(), &mut row);
            let home = match row.kind {
                RowKind::Order if self.has_exchange => row.trader as usize,
                kind if kind.spends_pool_output()
                    || matches!(kind, RowKind::Order | RowKind::Cancel) =>
                {
                    nodes.len() - 1 - usize::from(row.market) % nodes.len()
                }
                _ => row.trader as usize,
            };
            let entry_count = copy_count.max(if row.kind == RowKind::DoubleSpend {
                nodes.len().min(2)
            } else {
                1
            });
            let entry_nodes = (home..home + entry_count)
                .map(|index| nodes[index % nodes.len()])
                .collect();
            row.entry_set = self
                .table
                .intern_entry_nodes(entry_nodes, row.kind, self.node_count);
            self.table.rows.push(row);
        }
        Ok(())
    }

    fn draw_offsets(&mut self, phase: &Phase, start_s: f64) -> Result<Vec<u32>> {
        let max_s = f64::from(MAX_OFFSET_MS / 1_000);
        check_range("start_s", start_s, 0.0..=max_s)?;
        check_range("duration_s", phase.duration_s, 0.01..=max_s - start_s)?;
        let remaining_row_count = (MAX_ROW_COUNT - self.table.rows.len()) as f64;
        check_range(
            "tx_per_s",
            phase.tx_per_s,
            0.0..=(remaining_row_count / phase.duration_s).floor(),
        )?;
        let range = (start_s * 1_000.0) as u32..((start_s + phase.duration_s) * 1_000.0) as u32;
        self.table.duration_ms = self.table.duration_ms.max(range.end);
        let row_count = (phase.tx_per_s * phase.duration_s).round() as usize;
        let mut offsets: Vec<_> = (0..row_count)
            .map(|_| self.rng.random_range(range.clone()))
            .collect();
        offsets.sort_unstable();
        Ok(offsets)
    }
}

/// Tracks the owners of a market's open orders, so that a cancellation names a trader who has one.
fn update_order_book(owners: &mut VecDeque<u32>, row: &mut Row) {
    match row.kind {
        RowKind::Order => owners.push_back(row.trader),
        RowKind::Cancel => row.trader = owners.pop_back().unwrap_or(row.trader),
        RowKind::Settle => drop(owners.drain(..row.count_settled_orders().min(owners.len()))),
        _ => {}
    }
}
