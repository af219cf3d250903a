//! `[[periods]]`: parts of a run that the report also describes separately.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{
    BodyFigures, ChainFigures, Percentiles, TradeFigures, statistics::convert_to_load_time_s,
};
use crate::{
    client::Timeline,
    network::NetworkPlan,
    record::{RowRecord, RunRecord},
};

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
    #[serde(flatten)]
    pub bodies: BodyFigures,
    #[serde(flatten)]
    pub trades: TradeFigures,
}

impl PeriodFigures {
    pub(super) fn new(
        period: &Period,
        plan: &NetworkPlan,
        record: &RunRecord,
        timeline: &Timeline,
        chain: &ChainFigures,
    ) -> Self {
        let times_s: Range<f64> = period.start_s..period.end_s;
        let is_selected = |row: &RowRecord| {
            times_s.contains(&convert_to_load_time_s(row.scheduled_ms))
                && (!period.honest_nodes_only || record.has_honest_entry_nodes(row))
        };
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
            bodies: BodyFigures::from_blocks(plan, &chain.blocks, &times_s),
            trades: TradeFigures::new(record, timeline, is_selected),
        }
    }
}
