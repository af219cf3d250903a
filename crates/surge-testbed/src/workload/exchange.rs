//! `[load.exchange]`: markets whose batchers and liquidators react to a node's pending feed.
//!
//! This file adds the rows that can be scheduled in advance. The generator adds the settlements.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;

use super::{
    LoadConfig,
    row::{MAX_FEE_MULTIPLIER, Row, RowKind, RowTable},
    validators::{SETUP_LEAD_MS, check_setup_lead},
};
use crate::scenario::check_range;

const TTL_S: u32 = 600;

/// The `[load.exchange]` table of a scenario.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct ExchangeConfig {
    /// Share of the orders that their traders try to cancel, although the batcher settles them.
    pub cancel_fraction: f64,
    /// Share of the orders whose price no batcher pays. Their traders cancel them too.
    pub resting_fraction: f64,
    /// A cancellation follows its order by a uniformly random time up to this.
    pub max_cancel_delay_ms: u32,
    pub price_interval_ms: u32,
    /// Least time between two settlements of one market, unless the second is full.
    pub settlement_interval_ms: u32,
    pub settlement_fee_multiplier: f64,
}

impl Default for ExchangeConfig {
    fn default() -> Self {
        Self {
            cancel_fraction: 0.03,
            resting_fraction: 0.02,
            max_cancel_delay_ms: 10_000,
            price_interval_ms: 2_000,
            settlement_interval_ms: 250,
            settlement_fee_multiplier: 2.0,
        }
    }
}

impl ExchangeConfig {
    pub(super) fn get_settlement_fee_percent(&self) -> u32 {
        (self.settlement_fee_multiplier * 100.0).round() as u32
    }

    fn check_ranges(&self) -> Result<()> {
        check_range("resting_fraction", self.resting_fraction, 0.0..=1.0)?;
        check_range(
            "cancel_fraction",
            self.cancel_fraction,
            0.0..=1.0 - self.resting_fraction,
        )?;
        check_range(
            "max_cancel_delay_ms",
            self.max_cancel_delay_ms,
            0..=TTL_S * 1_000,
        )?;
        check_range("price_interval_ms", self.price_interval_ms, 100..=60_000)?;
        check_range(
            "settlement_interval_ms",
            self.settlement_interval_ms,
            20..=60_000,
        )?;
        check_range(
            "settlement_fee_multiplier",
            self.settlement_fee_multiplier,
            1.0..=MAX_FEE_MULTIPLIER,
        )
    }
}

/// The markets of a load, and the relations between their rows.
#[derive(Debug)]
pub(super) struct Exchange {
    /// By market: the batcher's entry set, which has one node. The liquidator shares it.
    pub batcher_entry_sets: BTreeMap<u16, u32>,
    /// The row of the order, by the row of its cancellation.
    pub cancelled_orders: HashMap<u32, u32>,
    pub resting_orders: HashSet<u32>,
    /// What all settlements have in common.
    pub settlement: Row,
    pub settlement_interval_ms: u32,
}

impl Exchange {
    /// Adds the deployment, cancellations, positions and prices to `table`.
    pub fn insert_rows(
        table: &mut RowTable,
        config: &ExchangeConfig,
        load: &LoadConfig,
        seed: u64,
        node_count: usize,
    ) -> Result<Self> {
        config.check_ranges()?;
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(1);
        let mut nodes = (0..node_count).collect_vec();
        nodes.shuffle(&mut rng);
        // An exchange runs its own nodes, which can fail but follow the protocol.
        let nodes = nodes.into_iter().min_set_by_key(|node| {
            (
                load.unused_nodes.contains(node),
                load.byzantine_nodes.contains(node),
            )
        });
        let entry_sets = (nodes.into_iter())
            .map(|node| {
                table.intern_entry_nodes([node as u16][..].into(), RowKind::Settle, node_count)
            })
            .collect_vec();
        // With `step` 0, it is the batcher's node.
        let get_entry_set =
            |market: u16, step| entry_sets[(usize::from(market) + step) % entry_sets.len()];
        let get_next_price_ms = |market: u16, offset_ms: u32| {
            let phase_ms =
                u32::from(market) * config.price_interval_ms / u32::from(load.market_count.max(1));
            (offset_ms + phase_ms).next_multiple_of(config.price_interval_ms) - phase_ms
        };

        let (mut prices, mut positions, mut cancellations) = (Vec::new(), Vec::new(), Vec::new());
        let (mut batcher_entry_sets, mut oracles) = (BTreeMap::new(), BTreeMap::new());
        for (index, row) in table.rows.iter_mut().enumerate() {
            match row.kind {
                RowKind::Order => {
                    let draw: f64 = rng.random();
                    if draw < config.resting_fraction + config.cancel_fraction {
                        if row.entry_set == get_entry_set(row.market, 0) {
                            row.entry_set = get_entry_set(row.market, 1);
                        }
                        let cancellation = Row {
                            kind: RowKind::Cancel,
                            offset_ms: row.offset_ms
                                + rng.random_range(0..=config.max_cancel_delay_ms),
                            ..*row
                        };
                        cancellations.push((cancellation, index, draw < config.resting_fraction));
                    }
                }
                RowKind::Liquidation => {
                    row.offset_ms = get_next_price_ms(row.market, row.offset_ms);
                    row.entry_set = get_entry_set(row.market, 0);
                    positions.push(Row {
                        kind: RowKind::Position,
                        offset_ms: row.offset_ms.saturating_sub(SETUP_LEAD_MS),
                        fee_percent: 100,
                        ttl_s: TTL_S,
                        ..*row
                    });
                    let (first, last_ms) = oracles.entry(row.market).or_insert((*row, 0));
                    // A price expires with its transaction's TTL, and no earlier than its readers.
                    (first.ttl_s, *last_ms) = (first.ttl_s.max(row.ttl_s), row.offset_ms);
                }
                kind if kind == RowKind::Cancel || kind.spends_pool_output() => bail!(
                    "the load names the kind {kind}, but the exchange adds its own cancellations and settlements"
                ),
                _ => continue,
            }
            check_setup_lead(row, "load.exchange")?;
            batcher_entry_sets.insert(row.market, get_entry_set(row.market, 0));
        }
        for (first, last_ms) in oracles.into_values() {
            let offsets = (first.offset_ms..=last_ms).step_by(config.price_interval_ms as usize);
            prices.extend(offsets.map(|offset_ms| Row {
                kind: RowKind::Price,
                offset_ms,
                size_bytes: 1,
                entry_set: get_entry_set(first.market, 1),
                ..first
            }));
        }
        let Some((&market, &entry_set)) = batcher_entry_sets.first_key_value() else {
            bail!("the load has no order and no liquidation");
        };
        let settlement = Row {
            offset_ms: 0,
            trader: 0,
            market,
            kind: RowKind::Settle,
            size_bytes: 1,
            fee_percent: config.get_settlement_fee_percent(),
            ttl_s: TTL_S,
            entry_set,
        };

        // The sort is stable, so a price precedes its readers, and an order its cancellation.
        let (first_index, first_cancellation_index) =
            (prices.len(), prices.len() + table.rows.len());
        let deployment = Row {
            kind: RowKind::Deployment,
            ..settlement
        };
        let rows = (prices.into_iter())
            .chain(table.rows.drain(..))
            .chain(cancellations.iter().map(|(row, ..)| *row))
            .chain(positions)
            .chain([deployment])
            .enumerate()
            .sorted_by_key(|(_, row)| row.offset_ms);
        let mut sorted_indexes = vec![0; rows.len()];
        for (index, row) in rows {
            sorted_indexes[index] = table.rows.len() as u32;
            table.duration_ms = table.duration_ms.max(row.offset_ms);
            table.rows.push(row);
        }
        let mut exchange = Self {
            batcher_entry_sets,
            cancelled_orders: HashMap::default(),
            resting_orders: HashSet::default(),
            settlement,
            settlement_interval_ms: config.settlement_interval_ms,
        };
        for (&row_index, (_, order_index, is_resting)) in sorted_indexes[first_cancellation_index..]
            .iter()
            .zip(cancellations)
        {
            let order = sorted_indexes[first_index + order_index];
            exchange.cancelled_orders.insert(row_index, order);
            exchange.resting_orders.extend(is_resting.then_some(order));
        }
        Ok(exchange)
    }
}
