//! The `[expect]` table of a scenario: thresholds on the report, and on selections of the rows.

mod blocks;
mod rates;
mod rows;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use serde::Deserialize;

use self::{blocks::BlockExpectations, rates::RateExpectation, rows::RowExpectations};
use super::{Period, Report};
use crate::{
    client::Timeline,
    network::NetworkPlan,
    record::{Mode, RunRecord},
};

/// The thresholds that only real processes can be measured against.
const PROCESS_KEYS: [&str; 2] = ["max_cpu_cores_per_node", "max_peak_rss_mib"];

/// A bound on one figure.
struct Threshold {
    /// Starts with `min_` or `max_`, and ends with the unit.
    key: &'static str,
    /// Names the figure in a sentence.
    subject: &'static str,
    limit: Option<f64>,
    actual: Option<f64>,
}

macro_rules! list_thresholds {
    ($limits:expr; $($key:ident, $subject:literal: $figure:expr,)*) => {
        vec![$(Threshold {
            key: stringify!($key),
            subject: $subject,
            limit: $limits.$key,
            actual: $figure.into(),
        },)*]
    };
}

use list_thresholds;

macro_rules! define_expectations {
    (|$report:ident| $($key:ident, $subject:literal: $figure:expr,)*) => {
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
            #[serde(default)]
            pub rates: Vec<RateExpectation>,
            #[serde(default)]
            pub blocks: Vec<BlockExpectations>,
        }

        impl Expectations {
            fn list_thresholds(&self, $report: &Report) -> Vec<Threshold> {
                list_thresholds!(self; $($key, $subject: $figure,)*)
            }
        }
    };
}

define_expectations! { |report|
    max_latency_p50_s, "the median latency": report.load.latency_s.p50,
    max_latency_p99_s, "the p99 latency": report.load.latency_s.p99,
    max_admitted_latency_p99_s, "the p99 latency of admitted transactions": report.load.admitted_latency_s.p99,
    max_healthy_node_latency_p99_s, "the p99 latency on healthy nodes": report.load.healthy_node_latency_s.p99,
    max_confirmation_latency_p99_s, "the p99 time to confirmation": report.load.confirmation_latency_s.p99,
    max_price_to_liquidation_p99_s, "the p99 time from a price to its liquidation": report.trades.price_to_liquidation_s.p99,
    max_payment_latency_p99_s, "the p99 latency of payments": report.trades.payment_latency_s.p99,
    max_order_to_settlement_p99_s, "the p99 time from an order to its settlement": report.trades.order_to_settlement_s.p99,
    max_settlement_excess_s, "the p99 time from an order to its settlement, beyond that of payments,": report.trades.compute_excess_s(report.trades.order_to_settlement_s),
    max_liquidation_excess_s, "the p99 time from a price to its liquidation, beyond that of payments,": report.trades.compute_excess_s(report.trades.price_to_liquidation_s),
    max_missed_order_count, "the number of orders that were neither settled nor cancelled": report.trades.missed_order_count as f64,
    max_unsettled_order_count, "the number of admitted orders that were neither settled nor cancelled": report.trades.unsettled_order_count as f64,
    min_landed_early_cancellation_fraction, "the share of early cancellations that landed": report.trades.landed_early_cancellation_fraction,
    min_landed_liquidation_fraction, "the share of liquidations that landed": report.trades.landed_liquidation_fraction,
    max_answer_latency_p50_s, "the median response time of a submission": report.load.answer_latency_s.p50,
    max_answer_latency_p99_s, "the p99 response time of a submission": report.load.answer_latency_s.p99,
    max_refused_count, "the number of refused transactions": report.load.refused_count as f64,
    max_expired_count, "the number of expired transactions": report.load.expired_count as f64,
    max_unavailable_count, "the number of transactions that got 503": report.load.unavailable_count as f64,
    max_unanswered_count, "the number of transactions that a running node did not answer": report.load.unanswered_count as f64,
    max_resent_count, "the number of resent transactions": report.load.resent_count as f64,
    min_landed_tx_per_s, "the landing rate": report.load.landed_tx_per_s,
    min_within_60_s_fraction, "the share that landed within 60 s": report.load.within_60_s_fraction,
    min_ranking_block_fraction, "the share that landed in ranking blocks": report.load.ranking_block_fraction,
    min_unspent_output_growth, "the growth of the UTxO set": report.load.unspent_output_growth as f64,
    max_block_adoption_p95_s, "the p95 time to adopt a block": report.chain.block_adoption_s.p95,
    max_block_rate_times_delta, "the block rate times Δ": report.chain.block_rate_times_delta,
    min_stake_bound, "the lowest stake bound of the run and its periods": report.compute_min_stake_bound(),
    max_withdrawn_inclusion_fraction, "the share of withdrawn inclusions": report.load.withdrawn_inclusion_fraction,
    max_delta_s, "Δ": report.chain.delta_s.p95,
    max_delta_max_s, "the longest Δ": report.chain.delta_s.max,
    max_execution_lag_p99_s, "the p99 execution lag": report.chain.execution_lag_s.p99,
    max_lag_empty_block_fraction, "the share of blocks that execution lag left empty": report.chain.lag_empty_block_fraction,
    max_lost_leader_slot_count, "the number of lost leader slots": report.chain.lost_leader_slot_count as f64,
    max_orphaned_block_fraction, "the share of orphaned blocks": report.chain.orphaned_block_fraction,
    max_rollback_block_count, "the number of blocks in the deepest rollback": report.chain.max_rollback_block_count as f64,
    min_void_block_count, "the number of void blocks": report.chain.void_block_count as f64,
    min_honest_turnout_fraction, "the turnout of honest stake": report.chain.honest_turnout_fraction,
    max_convergence_s, "the longest time to converge after a fault": report.chain.max_convergence_s,
    min_backfill_spare_link_fraction, "the share of the spare link that backfill used": report.chain.backfill_spare_link_fraction,
    max_wire_bytes_per_payload_byte, "the number of bytes received per landed byte": report.resources.wire_bytes_per_payload_byte,
    max_cpu_cores_per_node, "the number of cores that the busiest node used": report.resources.cpu_cores_per_node,
    max_peak_rss_mib, "the peak memory of the busiest node": report.resources.peak_rss_mib,
}

impl Expectations {
    /// Gives each table that names one of `periods` the times and the filter of that period.
    pub(crate) fn resolve_periods(&mut self, periods: &[Period]) -> Result<()> {
        let resolve_period = |name: &Option<String>, start_s: &mut f64, end_s: &mut Option<f64>| {
            let Some(name) = name else {
                return Ok(false);
            };
            ensure!(
                *start_s == 0.0 && end_s.is_none(),
                "a table of expect has the period {name:?}, so it must have no start_s or end_s"
            );
            let period = (periods.iter().find(|period| period.name == *name)).with_context(|| {
                format!("a table of expect has the period {name:?}, but no [[periods]] table has that name")
            })?;
            (*start_s, *end_s) = (period.start_s, Some(period.end_s));
            Ok(period.honest_nodes_only)
        };
        for rows in &mut self.rows {
            rows.honest_nodes_only |=
                resolve_period(&rows.period, &mut rows.start_s, &mut rows.end_s)?;
        }
        for rate in &mut self.rates {
            resolve_period(&rate.period, &mut rate.start_s, &mut rate.end_s)?;
        }
        for blocks in &mut self.blocks {
            resolve_period(&blocks.period, &mut blocks.start_s, &mut blocks.end_s)?;
        }
        Ok(())
    }

    /// Returns one sentence per missed threshold.
    pub(super) fn list_misses(
        &self,
        report: &Report,
        plan: &NetworkPlan,
        record: &RunRecord,
        timeline: &Timeline,
    ) -> Vec<String> {
        let thresholds = self.list_thresholds(report).into_iter();
        let thresholds = thresholds.filter(|threshold| {
            record.mode == Mode::Processes || !PROCESS_KEYS.contains(&threshold.key)
        });
        let (landed_count, row_count) = (report.load.landed_count, report.load.submitted_count);
        let mut misses = thresholds
            .filter_map(|threshold| threshold.describe_miss(landed_count, row_count))
            .collect_vec();
        for (name, &limit) in &self.max_stage_mean_s {
            let stage = report.time.stages.iter().find(|stage| stage.name == name);
            let threshold = Threshold {
                key: "max_stage_mean_s",
                subject: "the mean duration",
                limit: Some(limit),
                actual: stage.map(|stage| stage.mean_s),
            };
            let miss = threshold.describe_miss(landed_count, row_count);
            misses.extend(miss.map(|miss| format!("stage {name}: {miss}")));
        }
        for (index, rows) in self.rows.iter().enumerate() {
            let row_misses = rows.list_misses(plan, record, timeline).into_iter();
            misses.extend(row_misses.map(|miss| format!("rows[{index}] {miss}")));
        }
        for (index, rate) in self.rates.iter().enumerate() {
            let rate_misses = rate.list_misses(plan, record).into_iter();
            misses.extend(rate_misses.map(|miss| format!("rates[{index}] {miss}")));
        }
        for (index, blocks) in self.blocks.iter().enumerate() {
            let block_misses = blocks
                .list_misses(plan, record, &report.chain.blocks)
                .into_iter();
            misses.extend(block_misses.map(|miss| format!("blocks[{index}] {miss}")));
        }
        misses
    }
}

impl Threshold {
    /// Returns a sentence if the bound is missed. Of the `row_count` rows behind the figure,
    /// `landed_count` landed.
    fn describe_miss(&self, landed_count: usize, row_count: usize) -> Option<String> {
        let (Self { key, subject, .. }, limit) = (self, self.limit?);
        let (bound, is_met) = match key.starts_with("min_") {
            true => (
                "at least",
                self.actual.is_some_and(|actual| actual >= limit),
            ),
            false => ("at most", self.actual.is_some_and(|actual| actual <= limit)),
        };
        let finding = match (self.actual, row_count - landed_count) {
            (Some(actual), _) => {
                // Rounding away from the limit keeps a narrow miss from reading as the limit.
                let round = if actual > limit {
                    f64::ceil
                } else {
                    f64::floor
                };
                format!(
                    "was {}",
                    self.format_value(round((actual * 1e9).round() / 1e5) / 1e4)
                )
            }
            (None, miss_count @ 1..) if key.contains("_p50_") || key.contains("_p99_") => {
                format!("has no value, and {miss_count} of {row_count} transactions did not land")
            }
            (None, _) => "has no value: the event never occurred or never completed".to_owned(),
        };
        let limit = self.format_value(limit);
        (!is_met).then(|| format!("{subject} {finding}; {key} requires {bound} {limit}"))
    }

    fn format_value(&self, value: f64) -> String {
        match self.key {
            key if key.ends_with("_fraction") => format!("{}%", (value * 1e8).round() / 1e6),
            key if key.ends_with("_tx_per_s") => format!("{value} tx/s"),
            key if key.ends_with("_mbit_s") => format!("{value} Mb/s"),
            key if key.ends_with("_mib") => format!("{value} MiB"),
            key if key.ends_with("_s") => format!("{value} s"),
            _ => value.to_string(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Threshold;

    #[test]
    fn miss_names_the_figure_its_unit_and_why_it_has_no_value() {
        let describe_miss = |key, limit, actual| {
            let threshold = Threshold {
                key,
                subject: "it",
                limit: Some(limit),
                actual,
            };
            threshold.describe_miss(90, 100).unwrap_or_default()
        };
        assert_eq!(describe_miss("max_latency_p99_s", 20.0, Some(20.0)), "");
        assert_eq!(
            describe_miss("max_latency_p99_s", 20.0, Some(20.00001)),
            "it was 20.0001 s; max_latency_p99_s requires at most 20 s"
        );
        assert_eq!(
            describe_miss("max_latency_p99_s", 20.0, None),
            "it has no value, and 10 of 100 transactions did not land; max_latency_p99_s requires at most 20 s"
        );
        assert_eq!(
            describe_miss("min_within_60_s_fraction", 0.99, Some(0.57)),
            "it was 57%; min_within_60_s_fraction requires at least 99%"
        );
        assert_eq!(
            describe_miss("max_convergence_s", 60.0, None),
            "it has no value: the event never occurred or never completed; max_convergence_s requires at most 60 s"
        );
    }
}
