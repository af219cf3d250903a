//! `[[expect.rows]]`: thresholds on a selection of the rows.

use std::num::NonZeroU32;

use itertools::Itertools;
use serde::Deserialize;

use super::{Threshold, list_thresholds};
use crate::{
    client::{TARGET_LATENCY_MS, Timeline, was_revision_refused},
    network::NetworkPlan,
    record::{RowRecord, RunRecord, RunTime},
    report::{
        Percentiles,
        load::is_healthy_row,
        statistics::{compute_ratio, convert_to_load_time_s},
    },
    workload::{RowKind, Workload},
};

/// Thresholds on the rows that pass every given filter.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct RowExpectations {
    pub kinds: Option<Vec<RowKind>>,
    /// The name of a `[[periods]]` table that sets `start_s`, `end_s` and `honest_nodes_only`.
    pub period: Option<String>,
    /// Bounds on the scheduled time, from the start of the load.
    pub start_s: f64,
    pub end_s: Option<f64>,
    pub admitted_only: bool,
    pub healthy_nodes_only: bool,
    pub honest_nodes_only: bool,
    /// Whether the row descends from one that was scheduled before `start_s`, and had not landed
    /// at the row's own scheduled time.
    pub has_backlog_ancestor: Option<bool>,
    /// Lower bound on the fee of a row's first revision.
    pub min_fee_multiplier: Option<f64>,
    /// Selects this share of each window's rows by their last fee, and all ties.
    pub highest_fee_fraction: Option<f64>,
    /// Ranks the fees within each period of this length, for a load whose fees rise.
    pub fee_window_s: Option<NonZeroU32>,
    /// Applies the thresholds to each period of this length by itself.
    pub window_s: Option<NonZeroU32>,
    pub max_latency_p50_s: Option<f64>,
    pub max_latency_p99_s: Option<f64>,
    pub max_latency_max_s: Option<f64>,
    pub max_confirmation_latency_p99_s: Option<f64>,
    pub max_refused_count: Option<f64>,
    pub max_missed_count: Option<f64>,
    /// Counts the misses, and the rows that took longer than [`TARGET_LATENCY_MS`].
    pub max_late_count: Option<f64>,
    pub min_landed_count: Option<f64>,
    /// Also counts the rows that landed after a refusal.
    pub min_landed_fraction: Option<f64>,
    /// Counts the orders that landed settlements spend, because a settlement may spend none.
    pub min_settled_order_count: Option<f64>,
}

/// A row, and the first of its revisions that passes the filters. Only a refusal of that one is a miss.
type SelectedRow<'a> = (&'a RowRecord, u8);

impl RowExpectations {
    pub(super) fn list_misses(
        &self,
        plan: &NetworkPlan,
        record: &RunRecord,
        timeline: &Timeline,
    ) -> Vec<String> {
        let backlog_ends_ms = list_backlog_ends_ms(plan, record, self.start_s);
        let mut rows = (record.rows.iter().zip(backlog_ends_ms))
            .filter(|&(row, backlog_end_ms)| {
                (self.has_backlog_ancestor)
                    .is_none_or(|expected| expected == (backlog_end_ms > row.scheduled_ms))
            })
            .map(|(row, _)| row)
            .filter(|row| !row.is_superseded && self.is_selected(&plan.workload, record, row))
            .peekable();
        // A network that has drained its backlog has no such row.
        if rows.peek().is_none() && self.has_backlog_ancestor != Some(true) {
            return vec!["selects no row".into()];
        }
        let window_s = f64::from(self.window_s.map_or(u32::MAX, u32::from));
        let get_window_start_s = |row: &&RowRecord| {
            let elapsed_s = convert_to_load_time_s(row.scheduled_ms) - self.start_s;
            self.start_s + (elapsed_s / window_s).floor() * window_s
        };
        let mut misses = Vec::new();
        for (start_s, rows) in &rows.chunk_by(get_window_start_s) {
            let fee_window_s = f64::from(self.fee_window_s.map_or(u32::MAX, u32::from));
            let fee_windows = rows.chunk_by(|row| {
                ((convert_to_load_time_s(row.scheduled_ms) - start_s) / fee_window_s) as u32
            });
            let rows = (fee_windows.into_iter())
                .flat_map(|(_, rows)| self.select_revisions(&plan.workload, &rows.collect_vec()))
                .collect_vec();
            let window_misses = self.check_thresholds(&rows, timeline).into_iter();
            misses.extend(window_misses.map(|miss| format!("from {start_s} s: {miss}")));
        }
        misses
    }

    fn is_selected(&self, workload: &Workload, record: &RunRecord, row: &RowRecord) -> bool {
        let period_s = self.start_s..self.end_s.unwrap_or(f64::INFINITY);
        period_s.contains(&convert_to_load_time_s(row.scheduled_ms))
            && self
                .kinds
                .as_ref()
                .is_none_or(|kinds| kinds.contains(&row.kind))
            && self.min_fee_multiplier.is_none_or(|multiplier| {
                f64::from(workload.get_fee_percent(row.row_index, 0))
                    >= (multiplier * 100.0).round()
            })
            && !(self.admitted_only && was_revision_refused(row, row.get_revision()))
            && (!self.healthy_nodes_only || is_healthy_row(record, row))
            && (!self.honest_nodes_only || record.has_honest_entry_nodes(row))
    }

    fn select_revisions<'a>(
        &self,
        workload: &Workload,
        rows: &[&'a RowRecord],
    ) -> Vec<SelectedRow<'a>> {
        let min_fee_percent = self.highest_fee_fraction.and_then(|fraction| {
            let fees = rows
                .iter()
                .map(|row| workload.get_fee_percent(row.row_index, row.get_revision()));
            fees.k_largest((rows.len() as f64 * fraction.min(1.0)).ceil() as usize)
                .next_back()
        });
        let select_revision = |&row: &&'a RowRecord| {
            let first_revision = if self.admitted_only {
                row.get_revision()
            } else {
                0
            };
            let revision = (first_revision..=row.get_revision()).find(|&revision| {
                min_fee_percent.is_none_or(|percent| {
                    workload.get_fee_percent(row.row_index, revision) >= percent
                })
            })?;
            Some((row, revision))
        };
        rows.iter().filter_map(select_revision).collect()
    }

    fn check_thresholds(&self, rows: &[SelectedRow], timeline: &Timeline) -> Vec<String> {
        let latencies = rows
            .iter()
            .map(|&(row, revision)| timeline.get_revision_latency_ms(row, revision))
            .collect_vec();
        let latency_s: Percentiles = latencies.iter().copied().collect();
        let confirmation_latency_s: Percentiles = rows
            .iter()
            .map(|&(row, revision)| timeline.get_confirmation_latency_ms(row, revision))
            .collect();
        let landed_count = latencies.iter().flatten().count();
        let on_time_count = latencies
            .iter()
            .flatten()
            .filter(|&&latency_ms| latency_ms <= TARGET_LATENCY_MS)
            .count();
        let refused_count = rows
            .iter()
            .filter(|&&(row, revision)| was_revision_refused(row, revision))
            .count();
        let rows_on_chain = rows.iter().filter(|(row, _)| row.find_landing().is_some());
        let landed_fraction =
            compute_ratio(rows_on_chain.clone().count() as f64, rows.len() as f64);
        let settled_order_count: usize = rows_on_chain
            .map(|(row, _)| row.effects.settled_rows.len())
            .sum();
        let thresholds = list_thresholds! { self;
            max_latency_p50_s, "the median latency": latency_s.p50,
            max_latency_p99_s, "the p99 latency": latency_s.p99,
            max_latency_max_s, "the longest latency": latency_s.max,
            max_confirmation_latency_p99_s, "the p99 time to confirmation": confirmation_latency_s.p99,
            max_refused_count, "the number of refused transactions": refused_count as f64,
            max_missed_count, "the number of misses": (rows.len() - landed_count) as f64,
            max_late_count, "the number of missed or late transactions": (rows.len() - on_time_count) as f64,
            min_landed_count, "the number of landed transactions": landed_count as f64,
            min_landed_fraction, "the share that landed": landed_fraction,
            min_settled_order_count, "the number of settled orders": settled_order_count as f64,
        };
        thresholds
            .iter()
            .filter_map(|threshold| threshold.describe_miss(landed_count, rows.len()))
            .collect()
    }
}

/// Returns, for each row, when the last of its ancestors from before `start_s` was forged into a
/// winning block: 0 without such an ancestor, and `RunTime::MAX` if one never landed.
fn list_backlog_ends_ms(plan: &NetworkPlan, record: &RunRecord, start_s: f64) -> Vec<RunTime> {
    let mut ends_ms: Vec<RunTime> = Vec::with_capacity(record.rows.len());
    for row in &record.rows {
        let get_end_ms = |&index: &u32| {
            let parent = record.rows.get(index as usize)?;
            if convert_to_load_time_s(parent.scheduled_ms) >= start_s {
                return ends_ms.get(index as usize).copied();
            }
            let block = (parent.find_landing())
                .and_then(|landing| record.chain.get(landing.position.height as usize - 1));
            Some(block.map_or(RunTime::MAX, |block| {
                plan.get_slot_start_ms(block.point.slot)
            }))
        };
        let end_ms = row.effects.parent_rows.iter().filter_map(get_end_ms).max();
        ends_ms.push(end_ms.unwrap_or(0));
    }
    ends_ms
}
