//! The clients' rules for `[load.exchange]`: which node each batcher follows, and who won each race.

use foldhash::HashMap;
use surge_ledger::Address;

use super::{Client, submission::SETTLED_DEPTH};
use crate::{
    record::{Answer, RowRecord, RunTime},
    workload::RowKind,
};

/// A cancellation must land if it precedes every settlement of its order by this time.
const EARLY_CANCELLATION_LEAD_MS: RunTime = 5_000;

/// The rows that tried to spend one order.
#[derive(Clone, Copy, Default)]
struct Spenders {
    first_settlement_ms: Option<RunTime>,
    landed_row: Option<usize>,
}

/// What became of each order. Rows are identified by their index in the record.
pub struct OrderHistory(HashMap<u32, Spenders>);

impl OrderHistory {
    pub fn new(rows: &[RowRecord]) -> Self {
        let mut orders = HashMap::<_, Spenders>::default();
        for (index, row) in rows.iter().enumerate() {
            for order in row.effects.iter_spent_orders() {
                let spenders = orders.entry(order).or_default();
                if row.kind != RowKind::Cancel {
                    spenders.first_settlement_ms.get_or_insert(row.scheduled_ms);
                }
                if row.find_landing().is_some() {
                    spenders.landed_row = Some(index);
                }
            }
        }
        Self(orders)
    }

    /// Returns the landed settlement or cancellation of `order`.
    pub fn get_landed_spender(&self, order: u32) -> Option<usize> {
        self.0.get(&order)?.landed_row
    }

    /// Returns whether `row` is a cancellation that no settlement of its order follows closely or precedes.
    pub fn is_early_cancellation(&self, row: &RowRecord) -> bool {
        let settlement_ms = row
            .effects
            .cancelled_row
            .and_then(|order| self.0[&order].first_settlement_ms);
        row.kind == RowKind::Cancel
            && settlement_ms
                .is_none_or(|time_ms| row.scheduled_ms + EARLY_CANCELLATION_LEAD_MS <= time_ms)
    }
}

impl Client {
    /// Returns the markets whose batcher must now subscribe to the feed of another node, with that node
    /// and the addresses to follow.
    pub fn take_subscription_changes(&mut self, now: RunTime) -> Vec<(u16, usize, Vec<Address>)> {
        let workload = self.workload.clone();
        let select_change = |(market, entry_node)| {
            let node = self.select_node(entry_node, now)?;
            (self.feed_nodes.insert(market, node) != Some(node))
                .then(|| (market, node, workload.list_market_addresses(market)))
        };
        workload
            .iter_batcher_nodes()
            .filter_map(select_change)
            .collect()
    }

    /// Returns the index that `record` has or gets in `rows`, and converts the rows that its effects
    /// name likewise. Settlements are not scheduled, so they shift the rows after them.
    pub(super) fn locate_row(&mut self, record: &mut RowRecord) -> u32 {
        if !self.workload.has_exchange() {
            return record.row_index;
        }
        let (indexes, row_index) = (&mut self.record_indexes, record.row_index as usize);
        indexes.resize(indexes.len().max(row_index + 1), u32::MAX);
        for row in record.effects.iter_rows_mut() {
            *row = indexes[*row as usize];
        }
        indexes[row_index] = indexes[row_index].min(self.rows.len() as u32);
        indexes[row_index]
    }

    /// Returns whether another row may spend the order of `row` first.
    pub(super) fn is_racing(&self, row: &RowRecord) -> bool {
        self.workload.has_exchange() && matches!(row.kind, RowKind::Settle | RowKind::Cancel)
    }

    /// Returns whether a node may lack the order that `cancellation` spends.
    pub(super) fn may_lack_order(&self, cancellation: &RowRecord) -> bool {
        cancellation.effects.cancelled_row.is_some_and(|order| {
            (self.rows[order as usize].find_landing()).is_none_or(|landing| {
                self.chain.len() < landing.position.height as usize + SETTLED_DEPTH
            })
        })
    }

    /// Sets each [`RowRecord::is_superseded`].
    pub(super) fn mark_superseded_rows(&mut self) {
        let history = OrderHistory::new(&self.rows);
        for index in 0..self.rows.len() {
            let row = &self.rows[index];
            self.rows[index].is_superseded = self.is_racing(row)
                && row.find_landing().is_none()
                && !history.is_early_cancellation(row)
                && row
                    .iter_attempts()
                    .all(|attempt| attempt.answer != Answer::Overloaded)
                && row
                    .effects
                    .iter_spent_orders()
                    .all(|order| history.get_landed_spender(order).is_some());
        }
    }
}
