//! Connects the batchers of `[load.exchange]` to their feeds, and builds their settlements.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use surge_ledger::TransactionId;

use super::{
    LoadGenerator, RowFeedback, RowState, UnsignedRow,
    batcher::{Batcher, ChainTip, OpenOrder, Role},
    holdings::{ExpectedOutput, iter_genesis_outputs},
};
use crate::workload::{Workload, row::Row};

/// Time from a transaction's last outcome until its batcher assumes that no rollback changes it.
const RETENTION_MS: u64 = 60_000;

/// What a node's pending feed tells one market's batcher.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MarketEvent {
    /// A new subscription begins, which lists every pending transaction again.
    Connected,
    Pending(TransactionId),
    Retracted(TransactionId),
    Included(TransactionId),
}

/// The batchers of a load. It has none without `[load.exchange]`.
#[derive(Default)]
pub(super) struct Markets {
    batchers: BTreeMap<u16, Batcher>,
    rows_by_id: HashMap<TransactionId, u32>,
    markets_by_row: HashMap<u32, u16>,
    /// The orders that a row cancels, by their own row. `None` until the order is built.
    pub cancelled_orders: HashMap<u32, Option<ExpectedOutput>>,
    /// The offset at which each row is retired.
    retirements: VecDeque<(u64, u32)>,
    settlement_count: usize,
}

impl Markets {
    pub fn new(workload: &Workload) -> Self {
        let Some(exchange) = &workload.exchange else {
            return Self::default();
        };
        let create_batcher = |&market: &u16| {
            iter_genesis_outputs(workload, &workload.funds.batchers[&market.into()])
                .map(move |funds| (market, Batcher::new(funds, exchange.settlement_interval_ms)))
        };
        Self {
            batchers: exchange
                .batcher_entry_sets
                .keys()
                .flat_map(create_batcher)
                .collect(),
            cancelled_orders: exchange
                .cancelled_orders
                .values()
                .map(|&row| (row, None))
                .collect(),
            ..Self::default()
        }
    }

    /// Lets the batcher of `market` recognize the transaction that creates `output`.
    pub fn register_transaction(&mut self, market: u16, output: &ExpectedOutput, role: Role) {
        if let Some((batcher, row)) = self.batchers.get_mut(&market).zip(output.row_index) {
            self.rows_by_id.insert(output.reference.transaction_id, row);
            self.markets_by_row.insert(row, market);
            batcher.insert_entry(row, role);
        }
    }

    /// Returns whether the liquidator of `market` has yet to learn of the price in `price_row`.
    pub fn is_price_unknown(&self, market: u16, price_row: u32) -> bool {
        self.batchers
            .get(&market)
            .is_some_and(|batcher| !batcher.is_visible(price_row))
    }

    pub fn apply_feedback(&mut self, now_ms: u64, row: u32, feedback: RowFeedback) {
        let (RowFeedback::StateChanged(state), Some(batcher)) = (feedback, self.find_batcher(row))
        else {
            return;
        };
        if state.has_landed() {
            batcher.set_visibility(row, true, true);
        } else {
            batcher.handle_refusal(row);
        }
        if state != RowState::Included {
            self.retirements.push_back((now_ms + RETENTION_MS, row));
        }
    }

    fn find_batcher(&mut self, row: u32) -> Option<&mut Batcher> {
        self.batchers.get_mut(self.markets_by_row.get(&row)?)
    }
}

impl LoadGenerator<'_> {
    /// Passes an event of its node's pending feed to the batcher and the liquidator of `market`.
    pub fn apply_feed_event(&mut self, market: u16, event: MarketEvent) {
        let Some(batcher) = self.markets.batchers.get_mut(&market) else {
            return;
        };
        let (MarketEvent::Pending(id) | MarketEvent::Retracted(id) | MarketEvent::Included(id)) =
            event
        else {
            return batcher.reset_feed();
        };
        if let Some(&row) = self.markets.rows_by_id.get(&id) {
            batcher.set_visibility(
                row,
                event != MarketEvent::Retracted(id),
                event == MarketEvent::Included(id),
            );
            self.release_blocked_rows(row);
        }
    }

    /// Returns the settlements that are due, at most one per market.
    pub(super) fn build_due_settlements(&mut self) -> Vec<UnsignedRow> {
        let (Some(exchange), now_ms) = (&self.workload.exchange, self.now_ms) else {
            return Vec::new();
        };
        while let Some((_, row)) = self
            .markets
            .retirements
            .pop_front_if(|(due_ms, _)| *due_ms <= now_ms)
        {
            if let Some(batcher) = self.markets.find_batcher(row) {
                batcher.retire_entry(row);
            }
        }
        let build_settlement = |(&market, &entry_set)| {
            let (tip, orders) = self
                .markets
                .batchers
                .get_mut(&market)?
                .select_batch(now_ms)?;
            let row = Row {
                offset_ms: now_ms as u32,
                market,
                entry_set,
                ..exchange.settlement
            };
            Some(self.build_batch(row, tip, &orders))
        };
        exchange
            .batcher_entry_sets
            .iter()
            .filter_map(build_settlement)
            .collect()
    }

    fn build_batch(&mut self, row: Row, tip: ChainTip, orders: &[OpenOrder]) -> UnsignedRow {
        self.row_index = self.workload.row_count() + self.markets.settlement_count;
        self.markets.settlement_count += 1;
        let (traders, mut inputs): (Vec<_>, Vec<_>) = orders
            .iter()
            .map(|order| (order.trader, order.output.clone()))
            .unzip();
        let order_rows = Vec::from_iter(inputs.iter().filter_map(|order| order.row_index));
        let parent_row = tip.change.row_index;
        inputs.extend(tip.pool.iter().cloned().chain([tip.change]));
        let builder = self.begin_validated_settlement(&row, &traders, &inputs);
        let builder = self.add_pool_purchase(
            builder,
            &row,
            tip.pool.as_ref(),
            &inputs,
            orders.len() as u64,
        );
        let (mut draft, mut outputs) = self.balance_transaction(&row, &inputs, builder);
        draft.effects.settled_rows = order_rows[..].into();
        let change = outputs.remove(outputs.len() - 1);
        let tip = ChainTip {
            pool: outputs.pop(),
            change: change.clone(),
        };
        self.markets.register_transaction(
            row.market,
            &change,
            Role::Settlement {
                parent_row,
                order_rows,
                tip,
            },
        );
        UnsignedRow {
            row,
            row_index: self.row_index,
            offset_ms: self.now_ms,
            drafts: vec![draft],
        }
    }
}
