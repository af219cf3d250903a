//! A node's Prometheus metrics over time, in a form that compresses well.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Values by metric name with its labels.
pub type MetricValues = BTreeMap<String, i64>;

/// Samples of one node's metrics, as its current process reported them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetricSeries {
    /// Time of each sample, in milliseconds since the start of slot 0.
    pub times_ms: Vec<u32>,
    /// Each sample's difference from the previous one. A metric that was always zero is absent.
    differences: BTreeMap<String, Vec<i64>>,
}

impl MetricSeries {
    /// Appends a sample. A metric that `values` lacks counts as zero.
    pub fn add_sample(&mut self, at_ms: u32, values: &MetricValues) {
        for (name, _) in values.iter().filter(|(_, value)| **value != 0) {
            let differences = self.differences.entry(name.clone()).or_default();
            differences.resize(self.times_ms.len(), 0);
        }
        for (name, differences) in &mut self.differences {
            let previous: i64 = differences.iter().sum();
            differences.push(values.get(name).unwrap_or(&0) - previous);
        }
        self.times_ms.push(at_ms);
    }

    /// Returns the names of the metrics that were ever nonzero.
    pub fn iter_names(&self) -> impl Iterator<Item = &str> {
        self.differences.keys().map(String::as_str)
    }

    /// Returns the value of `name` in the sample at `index`.
    pub fn get_value(&self, name: &str, index: usize) -> i64 {
        self.differences
            .get(name)
            .into_iter()
            .flatten()
            .take(index + 1)
            .sum()
    }

    /// Returns the value of `name` in the newest sample, or zero.
    pub fn get_last_value(&self, name: &str) -> i64 {
        self.get_value(name, self.times_ms.len())
    }
}
