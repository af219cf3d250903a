//! `[[expect.blocks]]`: thresholds on the bodies of the honest pools' winning blocks in a period.

use serde::Deserialize;

use super::{Threshold, list_thresholds};
use crate::{
    network::NetworkPlan,
    record::RunRecord,
    report::{
        BlockFigures,
        chain::{BodyFigures, sum_body_bytes},
        statistics::convert_to_load_time_s,
    },
};

/// Thresholds on the blocks forged from `start_s` to `end_s`, which count from the start of the load.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct BlockExpectations {
    /// The name of a `[[periods]]` table that sets `start_s` and `end_s`.
    pub period: Option<String>,
    pub start_s: f64,
    /// Default: the end of the load.
    pub end_s: Option<f64>,
    /// Counts only the transactions that pay at least this multiple of the minimum fee.
    pub min_fee_multiplier: Option<f64>,
    pub min_body_fill_fraction: Option<f64>,
    pub max_empty_body_fraction: Option<f64>,
}

impl BlockExpectations {
    pub(super) fn list_misses(
        &self,
        plan: &NetworkPlan,
        record: &RunRecord,
        blocks: &[BlockFigures],
    ) -> Vec<String> {
        let end_s = (self.end_s).unwrap_or(convert_to_load_time_s(plan.load_end_ms()));
        let min_fee_percent = (self.min_fee_multiplier.unwrap_or(0.0) * 100.0).round();
        let body_sizes = sum_body_bytes(record, |row, submission| {
            f64::from((plan.workload).get_fee_percent(row.row_index, submission.revision))
                >= min_fee_percent
        });
        let selected_sizes = (blocks.iter().zip(body_sizes))
            .filter(|(block, _)| block.is_honest && (self.start_s..end_s).contains(&block.forged_s))
            .map(|(_, size_bytes)| size_bytes);
        let bodies = BodyFigures::new(plan, selected_sizes);
        let thresholds = list_thresholds! { self;
            min_body_fill_fraction, "the mean fill of bodies": bodies.body_fill_fraction,
            max_empty_body_fraction, "the share of empty bodies": bodies.empty_body_fraction,
        };
        let misses = thresholds
            .iter()
            .filter_map(|threshold| threshold.describe_miss(0, 0));
        misses
            .map(|miss| format!("from {} s: {miss}", self.start_s))
            .collect()
    }
}
