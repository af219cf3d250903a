//! `metrics.csv`: one line per node and sample, and one column per metric.

use std::{collections::BTreeSet, path::Path};

use anyhow::Result;

use super::statistics::convert_to_load_time_s;
use crate::record::RunRecord;

pub(super) fn write_metrics(record: &RunRecord, path: &Path) -> Result<()> {
    let all_series = record.nodes.iter().map(|node| &node.metrics);
    let names: BTreeSet<_> = all_series
        .clone()
        .flat_map(|series| series.iter_names())
        .collect();
    let mut writer = csv::Writer::from_path(path)?;
    writer.write_record(["node", "time_s"].iter().chain(&names))?;
    for (node, series) in all_series.enumerate() {
        for (index, &time_ms) in series.times_ms.iter().enumerate() {
            let values: Vec<_> = names
                .iter()
                .map(|name| series.get_value(name, index))
                .collect();
            writer.serialize((node, convert_to_load_time_s(time_ms).round(), values))?;
        }
    }
    Ok(writer.flush()?)
}
