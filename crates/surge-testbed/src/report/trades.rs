//! Figures about trades, each of which takes several transactions.
//!
//! A settlement or cancellation is *superseded* if other landed rows have spent all its orders. It
//! stays a miss if it got 425, or if it is an early cancellation.

use itertools::Itertools;
use serde::Serialize;

use super::{Percentiles, statistics::compute_ratio};
use crate::{
    client::{OrderHistory, Timeline, was_revision_refused},
    record::{RowRecord, RunRecord},
    workload::RowKind,
};

/// How long traders and liquidators waited.
#[derive(Clone, Debug, Serialize)]
pub struct TradeFigures {
    /// The latency of transfers.
    pub payment_latency_s: Percentiles,
    /// From an order's scheduled time until its settlement has landed. A cancelled order is no
    /// sample, and any other unsettled or refused one is a miss.
    pub order_to_settlement_s: Percentiles,
    pub order_count: usize,
    pub cancelled_order_count: usize,
    pub missed_order_count: usize,
    /// Orders that a node admitted, in any revision, and that no landed row spends.
    pub unsettled_order_count: usize,
    /// Rows that lost their race. No other count or latency includes them.
    pub superseded_settlement_count: usize,
    pub superseded_cancellation_count: usize,
    /// Cancellations that were sent at least 5 s before any settlement of their order.
    pub early_cancellation_count: usize,
    pub landed_early_cancellation_fraction: Option<f64>,
    /// From a price's scheduled time until a liquidation that reads it has landed.
    pub price_to_liquidation_s: Percentiles,
    pub landed_liquidation_fraction: Option<f64>,
}

impl TradeFigures {
    /// Computes the figures of the rows that `is_selected` accepts. Their settlements may be any rows.
    pub(super) fn new(
        record: &RunRecord,
        timeline: &Timeline,
        is_selected: impl Fn(&RowRecord) -> bool,
    ) -> Self {
        let history = OrderHistory::new(&record.rows);
        let rows_by_kind = (0..)
            .zip(&record.rows)
            .filter(|(_, row)| is_selected(row))
            .into_group_map_by(|(_, row)| row.kind);
        let iter_indexed = |kind| rows_by_kind.get(&kind).into_iter().flatten().copied();
        let iter_rows = |kind| iter_indexed(kind).map(|(_, row)| row);
        let get_response_ms = |cause: &RowRecord, row: &RowRecord| {
            Some(
                (row.scheduled_ms + timeline.get_latency_ms(row)?)
                    .saturating_sub(cause.scheduled_ms),
            )
        };
        let compute_landed_fraction = |rows: &[&RowRecord]| {
            let landed = rows.iter().filter_map(|row| timeline.get_latency_ms(row));
            compute_ratio(landed.count() as f64, rows.len() as f64)
        };
        let count_superseded = |kind| iter_rows(kind).filter(|row| row.is_superseded).count();
        let settlement_times = iter_indexed(RowKind::Order)
            .map(|(index, order)| {
                (
                    order,
                    history
                        .get_landed_spender(index)
                        .map(|index| &record.rows[index]),
                )
            })
            .filter(|(_, spender)| spender.is_none_or(|row| row.kind != RowKind::Cancel))
            .map(|(order, spender)| {
                get_response_ms(order, spender.filter(|_| !was_revision_refused(order, 0))?)
            })
            .collect_vec();
        let early_cancellations = iter_rows(RowKind::Cancel)
            .filter(|row| history.is_early_cancellation(row))
            .collect_vec();
        let order_count = iter_rows(RowKind::Order).count();
        Self {
            payment_latency_s: iter_rows(RowKind::Transfer)
                .map(|row| timeline.get_latency_ms(row))
                .collect(),
            order_to_settlement_s: settlement_times.iter().copied().collect(),
            order_count,
            cancelled_order_count: order_count - settlement_times.len(),
            missed_order_count: settlement_times
                .iter()
                .filter(|time| time.is_none())
                .count(),
            unsettled_order_count: iter_indexed(RowKind::Order)
                .filter(|&(index, order)| {
                    !was_revision_refused(order, order.get_revision())
                        && history.get_landed_spender(index).is_none()
                })
                .count(),
            superseded_settlement_count: count_superseded(RowKind::Settle),
            superseded_cancellation_count: count_superseded(RowKind::Cancel),
            early_cancellation_count: early_cancellations.len(),
            landed_early_cancellation_fraction: compute_landed_fraction(&early_cancellations),
            price_to_liquidation_s: iter_rows(RowKind::Liquidation)
                .map(|row| get_response_ms(&record.rows[row.effects.price_row? as usize], row))
                .collect(),
            landed_liquidation_fraction: compute_landed_fraction(
                &iter_rows(RowKind::Liquidation).collect_vec(),
            ),
        }
    }

    /// Returns by how much the p99 of `times_s` exceeds that of payments.
    pub(super) fn compute_excess_s(&self, times_s: Percentiles) -> Option<f64> {
        Some(times_s.p99? - self.payment_latency_s.p99?)
    }
}
