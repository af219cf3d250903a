//! Protocol metrics, summed over nodes and restarts.

use std::{collections::BTreeMap, fmt};

use surge_core::Metric;

type MetricKey = (&'static str, Option<(&'static str, String)>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Total {
    sum: u64,
    /// The largest value of any one process.
    max: u64,
}

/// Counters of all processes of a run, and gauges of those that ran at its end.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MetricTotals(BTreeMap<MetricKey, Total>);

impl MetricTotals {
    /// Returns the sum of the metric `name` over all its labels.
    pub fn get_sum(&self, name: &str) -> u64 {
        self.0
            .iter()
            .filter(|(key, _)| key.0 == name)
            .map(|(_, total)| total.sum)
            .sum()
    }

    /// Returns the sum of the metric `name` whose label has the value `label`.
    pub fn get_labeled_sum(&self, name: &str, label: &str) -> u64 {
        let is_selected = |key: &MetricKey| {
            key.0 == name && key.1.as_ref().is_some_and(|(_, value)| value == label)
        };
        self.0
            .iter()
            .find(|(key, _)| is_selected(key))
            .map_or(0, |(_, total)| total.sum)
    }

    pub(super) fn add_metric(&mut self, metric: Metric) {
        self.add_total(
            (metric.name, metric.label),
            Total {
                sum: metric.value,
                max: metric.value,
            },
        );
    }

    pub(super) fn merge(&mut self, other: &Self) {
        for (key, &total) in &other.0 {
            self.add_total(key.clone(), total);
        }
    }

    fn add_total(&mut self, key: MetricKey, added: Total) {
        let total = self.0.entry(key).or_default();
        *total = Total {
            sum: total.sum.saturating_add(added.sum),
            max: total.max.max(added.max),
        };
    }
}

/// One line per metric and label.
impl fmt::Display for MetricTotals {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0
            .iter()
            .try_for_each(|((name, label), Total { sum, max })| {
                let label = label
                    .as_ref()
                    .map(|(key, value)| format!("{{{key}={value}}}"))
                    .unwrap_or_default();
                writeln!(formatter, "{name}{label} sum={sum} max={max}")
            })
    }
}
