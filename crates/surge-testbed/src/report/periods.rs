//! `[[periods]]`: parts of a run that the report also describes separately.

use serde::{Deserialize, Serialize};

use super::{
    BodyFigures, ChainFigures, Percentiles, TimeFigures, TradeFigures, chain::Analysis,
    stake_bound::compute_stake_bound, window::Window,
};
use crate::record::RowRecord;

/// A `[[periods]]` table of a scenario. Times count from the start of the load.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Period {
    pub name: String,
    pub start_s: f64,
    pub end_s: f64,
    /// Whether to omit the rows whose entry node is Byzantine at any time.
    #[serde(default)]
    pub honest_nodes_only: bool,
}

/// The figures of the rows that were scheduled, and the blocks that were forged, in one period.
#[derive(Clone, Debug, Serialize)]
pub struct PeriodFigures {
    #[serde(flatten)]
    pub period: Period,
    pub submitted_count: usize,
    pub missed_count: usize,
    pub latency_s: Percentiles,
    pub confirmation_latency_s: Percentiles,
    pub delta_s: Percentiles,
    pub block_rate_times_delta: Option<f64>,
    pub stake_bound: Option<f64>,
    #[serde(flatten)]
    pub bodies: BodyFigures,
    #[serde(flatten)]
    pub time: TimeFigures,
    #[serde(flatten)]
    pub trades: TradeFigures,
}

impl PeriodFigures {
    pub(super) fn new(period: &Period, analysis: &Analysis, chain: &ChainFigures) -> Self {
        let Analysis {
            plan,
            record,
            timeline,
            ..
        } = *analysis;
        let times_s = period.start_s..period.end_s;
        let window = Window {
            record,
            times_s: times_s.clone(),
            honest_nodes_only: period.honest_nodes_only,
        };
        let is_selected = |row: &RowRecord| window.contains_row(row);
        let rows = record.iter_counted_rows().filter(|row| is_selected(row));
        let latencies = Vec::from_iter(rows.clone().map(|row| timeline.get_latency_ms(row)));
        let delta_s: Percentiles = (chain.blocks.iter())
            .filter(|block| block.is_honest && times_s.contains(&block.forged_s))
            .map(|block| block.adoption_ms)
            .collect();
        Self {
            period: period.clone(),
            submitted_count: latencies.len(),
            missed_count: latencies.iter().filter(|latency| latency.is_none()).count(),
            latency_s: latencies.into_iter().collect(),
            confirmation_latency_s: rows
                .map(|row| timeline.get_confirmation_latency_ms(row, 0))
                .collect(),
            delta_s,
            block_rate_times_delta: super::chain::multiply_by_block_rate(plan, delta_s),
            stake_bound: compute_stake_bound(analysis, &chain.blocks, &times_s),
            bodies: BodyFigures::from_blocks(plan, &chain.blocks, &times_s),
            time: TimeFigures::new(analysis, &window),
            trades: TradeFigures::new(record, timeline, is_selected),
        }
    }
}
