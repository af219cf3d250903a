//! `[[expect.rates]]`: a lower bound on the landed rate in every window of a period.

use std::{iter, num::NonZeroU32};

use itertools::Itertools;
use serde::Deserialize;

use super::Threshold;
use crate::{
    network::NetworkPlan,
    record::{RowRecord, RunRecord},
    report::statistics::convert_to_load_time_s,
};

const DEFAULT_WINDOW_S: u32 = 60;

/// A threshold on each whole window from `start_s` to `end_s`, which count from the start of the load.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RateExpectation {
    /// The name of a `[[periods]]` table that sets `start_s` and `end_s`.
    pub period: Option<String>,
    #[serde(default)]
    pub start_s: f64,
    /// Default: the end of the load.
    pub end_s: Option<f64>,
    pub window_s: Option<NonZeroU32>,
    pub min_landed_tx_per_s: f64,
}

impl RateExpectation {
    pub(super) fn list_misses(&self, plan: &NetworkPlan, record: &RunRecord) -> Vec<String> {
        let window_s = f64::from(self.window_s.map_or(DEFAULT_WINDOW_S, u32::from));
        let end_s = self
            .end_s
            .unwrap_or(convert_to_load_time_s(plan.load_end_ms()));
        let window_count = ((end_s - self.start_s) / window_s) as u32;
        if window_count == 0 || end_s > convert_to_load_time_s(plan.drain_deadline_ms()) {
            return vec![format!(
                "needs a window of {window_s} s within the run, but covers {} s to {end_s} s",
                self.start_s
            )];
        }
        let totals = list_landed_totals(plan, record);
        let check_window = |index| {
            let start_s = self.start_s + f64::from(index) * window_s;
            let row_count = interpolate_total(&totals, start_s + window_s)
                - interpolate_total(&totals, start_s);
            let threshold = Threshold {
                key: "min_landed_tx_per_s",
                subject: "the landing rate",
                limit: Some(self.min_landed_tx_per_s),
                actual: Some(row_count.round() / window_s),
            };
            let miss = threshold.describe_miss(0, 0)?;
            Some(format!("from {start_s} s: {miss}"))
        };
        (0..window_count).filter_map(check_window).collect()
    }
}

/// Returns the time of the genesis and of each winning block, with the number of rows landed by then.
fn list_landed_totals(plan: &NetworkPlan, record: &RunRecord) -> Vec<(f64, f64)> {
    let row_counts = record
        .rows
        .iter()
        .filter_map(RowRecord::find_landing)
        .counts_by(|landing| u64::from(landing.position.height));
    let totals = record.chain.iter().scan(0, |total, block| {
        *total += row_counts.get(&block.point.height).unwrap_or(&0);
        Some((
            convert_to_load_time_s(plan.get_slot_start_ms(block.point.slot)),
            *total as f64,
        ))
    });
    iter::once((convert_to_load_time_s(0), 0.0))
        .chain(totals)
        .collect()
}

/// Spreads each block's rows over the time since its parent. Otherwise the random block times at
/// the edges of a minute would change its rate by about 12%.
fn interpolate_total(totals: &[(f64, f64)], time_s: f64) -> f64 {
    let index = totals
        .partition_point(|&(block_s, _)| block_s <= time_s)
        .max(1);
    let (start_s, start_total) = totals[index - 1];
    totals.get(index).map_or(start_total, |(end_s, end_total)| {
        start_total + (end_total - start_total) * (time_s - start_s).max(0.0) / (end_s - start_s)
    })
}
