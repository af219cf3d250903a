//! The `[expect]` table of a scenario: thresholds on the report, and on selections of the rows.

use itertools::Itertools;
use serde::Deserialize;

use super::{Percentiles, Report, load::is_healthy_row, statistics::convert_to_load_time_s};
use crate::{
    client::{Outcome, Timeline},
    record::{Mode, RowRecord, RunRecord},
    workload::RowKind,
};

/// The thresholds that only real processes can be measured against.
const PROCESS_KEYS: [&str; 2] = ["max_cpu_cores_per_node", "max_peak_rss_mib"];

/// A key that starts with `min_` or `max_`, its value in the scenario, and the measured figure.
type Threshold = (&'static str, Option<f64>, Option<f64>);

macro_rules! define_expectations {
    (|$report:ident| $($key:ident: $figure:expr,)*) => {
        /// Thresholds on the report. A run that misses one exits with 1.
        #[derive(Clone, Debug, Default, Deserialize)]
        #[serde(deny_unknown_fields)]
        pub struct Expectations {
            $(pub $key: Option<f64>,)*
            /// Upper bounds on the mean of each stage, by its name.
            #[serde(default)]
            pub max_stage_mean_s: std::collections::BTreeMap<String, f64>,
            #[serde(default)]
            pub rows: Vec<RowExpectations>,
        }

        impl Expectations {
            fn list_thresholds(&self, $report: &Report) -> Vec<Threshold> {
                vec![$((stringify!($key), self.$key, $figure.into()),)*]
            }
        }
    };
}

define_expectations! { |report|
    max_latency_p50_s: report.load.latency_s.p50,
    max_latency_p99_s: report.load.latency_s.p99,
    max_healthy_node_latency_p99_s: report.load.healthy_node_latency_s.p99,
    max_confirmation_latency_p99_s: report.load.confirmation_latency_s.p99,
    max_price_to_liquidation_p99_s: report.load.price_to_liquidation_s.p99,
    max_answer_latency_p50_s: report.load.answer_latency_s.p50,
    max_answer_latency_p99_s: report.load.answer_latency_s.p99,
    max_refused_count: report.load.refused_count as f64,
    max_expired_count: report.load.expired_count as f64,
    max_resent_count: report.load.resent_count as f64,
    min_landed_tx_per_s: report.load.landed_tx_per_s,
    min_within_60_s_fraction: report.load.within_60_s_fraction,
    min_ranking_block_fraction: report.load.ranking_block_fraction,
    min_unspent_output_growth: report.load.unspent_output_growth as f64,
    max_block_adoption_p95_s: report.chain.block_adoption_s.p95,
    max_block_rate_times_delta: report.chain.block_rate_times_delta,
    max_delta_max_s: report.chain.delta_s.max,
    max_execution_lag_p99_s: report.chain.execution_lag_s.p99,
    max_lag_empty_block_fraction: report.chain.lag_empty_block_fraction,
    max_lost_leader_slot_count: report.chain.lost_leader_slot_count as f64,
    max_orphaned_block_fraction: report.chain.orphaned_block_fraction,
    max_rollback_block_count: report.chain.max_rollback_block_count as f64,
    min_void_block_count: report.chain.void_block_count as f64,
    min_honest_turnout_fraction: report.chain.honest_turnout_fraction,
    max_convergence_s: report.chain.max_convergence_s,
    min_backfill_spare_link_fraction: report.chain.backfill_spare_link_fraction,
    max_wire_bytes_per_payload_byte: report.resources.wire_bytes_per_payload_byte,
    max_cpu_cores_per_node: report.resources.cpu_cores_per_node,
    max_peak_rss_mib: report.resources.peak_rss_mib,
}

/// Thresholds on the rows that pass every given filter.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct RowExpectations {
    pub kinds: Option<Vec<RowKind>>,
    /// Bounds on the scheduled time, from the start of the load.
    pub start_s: f64,
    pub end_s: Option<f64>,
    pub admitted_only: bool,
    pub healthy_nodes_only: bool,
    /// Applies the thresholds to each period of this length by itself.
    pub window_s: Option<std::num::NonZeroU32>,
    pub max_latency_p50_s: Option<f64>,
    pub max_latency_p99_s: Option<f64>,
    pub max_refused_count: Option<f64>,
    pub max_missed_count: Option<f64>,
    pub min_landed_count: Option<f64>,
    /// Counts the orders that landed settlements spend, because a settlement may spend none.
    pub min_settled_order_count: Option<f64>,
}

impl Expectations {
    /// Returns one sentence per missed threshold.
    pub(super) fn list_misses(
        &self,
        report: &Report,
        record: &RunRecord,
        timeline: &Timeline,
    ) -> Vec<String> {
        let thresholds = self.list_thresholds(report).into_iter();
        let thresholds = thresholds
            .filter(|(key, ..)| record.mode == Mode::Processes || !PROCESS_KEYS.contains(key));
        let mut misses = thresholds.filter_map(describe_miss).collect_vec();
        for (name, &limit) in &self.max_stage_mean_s {
            let stage = report.stages.iter().find(|stage| stage.name == name);
            let miss = describe_miss((
                "max_stage_mean_s",
                Some(limit),
                stage.map(|stage| stage.mean_s),
            ));
            misses.extend(miss.map(|miss| format!("stage {name}: {miss}")));
        }
        for (index, rows) in self.rows.iter().enumerate() {
            let row_misses = rows.list_misses(record, timeline).into_iter();
            misses.extend(row_misses.map(|miss| format!("rows[{index}] {miss}")));
        }
        misses
    }
}

impl RowExpectations {
    fn is_selected(&self, record: &RunRecord, row: &RowRecord) -> bool {
        let period_s = self.start_s..self.end_s.unwrap_or(f64::INFINITY);
        period_s.contains(&convert_to_load_time_s(row.scheduled_ms))
            && self
                .kinds
                .as_ref()
                .is_none_or(|kinds| kinds.contains(&row.kind))
            && (!self.admitted_only || Outcome::of_row(row) != Outcome::Refused)
            && (!self.healthy_nodes_only || is_healthy_row(record, row))
    }

    fn list_misses(&self, record: &RunRecord, timeline: &Timeline) -> Vec<String> {
        let mut rows = record
            .rows
            .iter()
            .filter(|row| self.is_selected(record, row))
            .peekable();
        if rows.peek().is_none() {
            return vec!["selects no row".into()];
        }
        let window_s = f64::from(self.window_s.map_or(u32::MAX, u32::from));
        let get_window_start_s = |row: &&RowRecord| {
            let elapsed_s = convert_to_load_time_s(row.scheduled_ms) - self.start_s;
            self.start_s + (elapsed_s / window_s).floor() * window_s
        };
        let mut misses = Vec::new();
        for (start_s, rows) in &rows.chunk_by(get_window_start_s) {
            let rows = rows.collect_vec();
            let latencies = rows.iter().map(|row| timeline.get_latency_ms(row));
            let landed_count = latencies.clone().flatten().count();
            let latency_s: Percentiles = latencies.collect();
            let refused_count = rows
                .iter()
                .filter(|row| Outcome::of_row(row) == Outcome::Refused)
                .count();
            let settled_order_count: usize = rows
                .iter()
                .filter(|row| Outcome::of_row(row) == Outcome::Landed)
                .map(|row| row.effects.settled_rows.len())
                .sum();
            let thresholds = [
                ("max_latency_p50_s", self.max_latency_p50_s, latency_s.p50),
                ("max_latency_p99_s", self.max_latency_p99_s, latency_s.p99),
                (
                    "max_refused_count",
                    self.max_refused_count,
                    Some(refused_count as f64),
                ),
                (
                    "max_missed_count",
                    self.max_missed_count,
                    Some((rows.len() - landed_count) as f64),
                ),
                (
                    "min_landed_count",
                    self.min_landed_count,
                    Some(landed_count as f64),
                ),
                (
                    "min_settled_order_count",
                    self.min_settled_order_count,
                    Some(settled_order_count as f64),
                ),
            ];
            let window_misses = thresholds.into_iter().filter_map(describe_miss);
            misses.extend(window_misses.map(|miss| format!("from {start_s} s: {miss}")));
        }
        misses
    }
}

fn describe_miss((key, limit, actual): Threshold) -> Option<String> {
    let limit = limit?;
    let is_met = actual.is_some_and(|actual| match key.starts_with("min_") {
        true => actual >= limit,
        false => actual <= limit,
    });
    let actual = serde_json::Value::from(actual);
    (!is_met).then(|| format!("{key} is {limit}, but the run measured {actual}"))
}
