//! Rows that are built after their scheduled time: those that wait for the admission of a parent,
//! and the replacements of refused rows.

use std::collections::BTreeSet;

use foldhash::HashMap;

use super::{LoadGenerator, RowFeedback, RowState, UnsignedRow};
use crate::workload::row::{Row, RowKind};

/// A refused row is replaced at most this many times.
pub const MAX_REVISION: u8 = 2;
/// A row is not built later than this after its scheduled time.
pub const MAX_DEFERRAL_MS: u32 = 60_000;
/// The first replacement follows its refusal by one to two times this. Each further delay doubles.
const REPLACEMENT_DELAY_MS: u64 = 1_000;

#[derive(Default)]
pub(super) struct DeferredRows {
    /// By the parent row that no node has admitted yet.
    blocked: HashMap<u32, Vec<u32>>,
    /// The offset from which each row may be built, and its index.
    due: BTreeSet<(u64, u32)>,
}

impl LoadGenerator<'_> {
    /// Defers the current row if it needs an output that no node has admitted, and returns whether it did.
    pub(super) fn defer_if_blocked(&mut self, row: &Row) -> bool {
        let parent = self.find_unseen_parent(row).or_else(|| {
            self.waits_for_admission
                .then(|| self.find_unadmitted_parent(row))?
        });
        if let Some(parent) = parent {
            self.deferred
                .blocked
                .entry(parent)
                .or_default()
                .push(self.row_index as u32);
        }
        parent.is_some()
    }

    /// In an exchange, returns the order or price to which `row` reacts, unless its sender has seen it.
    fn find_unseen_parent(&mut self, row: &Row) -> Option<u32> {
        let exchange = self.workload.exchange.as_ref()?;
        match row.kind {
            RowKind::Cancel => {
                let order = exchange.cancelled_orders[&(self.row_index as u32)];
                let state = self.holdings.states.get_state(order);
                (state == RowState::Sent || state.has_failed()).then_some(order)
            }
            RowKind::Liquidation => {
                let [_, price] = self.select_loan(row);
                price
                    .row_index
                    .filter(|&price| self.markets.is_price_unknown(row.market, price))
            }
            _ => None,
        }
    }

    fn find_unadmitted_parent(&mut self, row: &Row) -> Option<u32> {
        let own_order = (row.kind == RowKind::Cancel)
            .then(|| {
                self.holdings
                    .get_market(row.market)
                    .open_orders
                    .find_newest_of_trader(row.trader)
            })
            .flatten();
        let parents = match row.kind {
            RowKind::Cancel if self.workload.has_exchange() => return None,
            RowKind::Cancel if own_order.is_some() => [own_order, None],
            kind if kind.spends_pool_output() => {
                [self.holdings.find_blocking_settlement(row.market), None]
            }
            RowKind::Liquidation if self.workload.uses_validators => {
                self.select_loan(row).map(|output| output.row_index)
            }
            kind if kind.spends_position() || kind.is_setup() => return None,
            _ => [
                self.holdings
                    .select_wallet_output(self.row_index)
                    .0
                    .row_index,
                None,
            ],
        };
        parents
            .into_iter()
            .flatten()
            .find(|&parent| self.holdings.states.get_state(parent) == RowState::Sent)
    }

    /// Schedules the rows that wait for `row_index`.
    pub(super) fn release_blocked_rows(&mut self, row_index: u32) {
        let children = self
            .deferred
            .blocked
            .remove(&row_index)
            .into_iter()
            .flatten();
        self.deferred.due.extend(children.map(|child| (0, child)));
    }

    /// Schedules the rows that `feedback` unblocks or requests.
    pub(super) fn schedule_deferred_rows(&mut self, row_index: u32, feedback: RowFeedback) {
        self.release_blocked_rows(row_index);
        if feedback == RowFeedback::ReplacementRequested {
            let delay_ms = REPLACEMENT_DELAY_MS << self.holdings.states.get_revision(row_index);
            let jitter_ms = u64::from(row_index) % delay_ms;
            self.deferred
                .due
                .insert((self.now_ms + delay_ms + jitter_ms, row_index));
        }
    }

    pub(super) fn build_next_deferred_row(&mut self) -> Option<UnsignedRow> {
        while self.deferred.due.first()?.0 <= self.now_ms {
            let row_index = self.deferred.due.pop_first()?.1 as usize;
            let row = &self.workload.table.rows[row_index];
            let deadline_ms = row.offset_ms + MAX_DEFERRAL_MS.min(row.ttl_s * 1_000);
            if self.now_ms < deadline_ms.into() {
                let built = self.build_row(row_index, self.now_ms);
                if !built.drafts.is_empty() {
                    return Some(built);
                }
            }
        }
        None
    }
}
