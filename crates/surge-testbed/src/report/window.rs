//! The part of a run that a set of figures describes.

use std::ops::Range;

use itertools::Itertools;

use super::statistics::{compute_ratio, convert_to_load_time_s};
use crate::{
    client::is_honest,
    record::{Counter, CounterSample, RowRecord, RunRecord, RunTime},
};

/// A period of a run, and its rows and counters.
#[derive(Clone)]
pub(super) struct Window<'a> {
    pub record: &'a RunRecord,
    /// From the start of the load.
    pub times_s: Range<f64>,
    /// Whether to omit the rows whose entry node is Byzantine at any time.
    pub honest_nodes_only: bool,
}

/// The samples of one node that are nearest to the start and the end of a window.
#[derive(Clone, Copy)]
pub(super) struct SampleSpan<'a> {
    pub node: usize,
    start: &'a CounterSample,
    end: &'a CounterSample,
}

impl<'a> Window<'a> {
    pub fn contains_time(&self, time_ms: RunTime) -> bool {
        self.times_s.contains(&convert_to_load_time_s(time_ms))
    }

    pub fn overlaps(&self, times_ms: Range<RunTime>) -> bool {
        convert_to_load_time_s(times_ms.start) < self.times_s.end
            && self.times_s.start < convert_to_load_time_s(times_ms.end)
    }

    pub fn contains_row(&self, row: &RowRecord) -> bool {
        self.contains_time(row.scheduled_ms)
            && (!self.honest_nodes_only || self.record.has_honest_entry_nodes(row))
    }

    /// Returns `None` if `node` has too few samples.
    pub fn find_span(&self, node: usize) -> Option<SampleSpan<'a>> {
        let find_nearest = |samples: &[CounterSample], time_s: f64| {
            let get_distance_s =
                |sample: &CounterSample| (convert_to_load_time_s(sample.at_ms) - time_s).abs();
            samples
                .iter()
                .map(get_distance_s)
                .position_min_by(f64::total_cmp)
        };
        let samples = &self.record.nodes[node].samples;
        let (start, later) = samples[find_nearest(samples, self.times_s.start)?..].split_first()?;
        let end = &later[find_nearest(later, self.times_s.end)?];
        Some(SampleSpan { node, start, end })
    }

    pub fn iter_honest_spans(&self) -> impl Iterator<Item = SampleSpan<'a>> {
        let nodes =
            (0..self.record.nodes.len()).filter(|&node| is_honest(&self.record.faults, node));
        nodes.filter_map(|node| self.find_span(node))
    }

    /// Returns the quotient of the increases of two counters, each summed over the honest nodes.
    pub fn compute_counter_ratio(&self, numerator: Counter, denominator: Counter) -> Option<f64> {
        let sum_counter = |counter| {
            self.iter_honest_spans()
                .map(|span| span.get_count(counter))
                .sum()
        };
        compute_ratio(sum_counter(numerator), sum_counter(denominator))
    }
}

impl SampleSpan<'_> {
    pub fn get_count(&self, counter: Counter) -> f64 {
        self.get_increase(|sample| sample.get_counter(counter))
    }

    pub fn compute_rate_per_ms(&self, get_value: impl Fn(&CounterSample) -> u64) -> Option<f64> {
        compute_ratio(
            self.get_increase(get_value),
            self.get_increase(|sample| sample.at_ms.into()),
        )
    }

    fn get_increase(&self, get_value: impl Fn(&CounterSample) -> u64) -> f64 {
        get_value(self.end).saturating_sub(get_value(self.start)) as f64
    }
}
