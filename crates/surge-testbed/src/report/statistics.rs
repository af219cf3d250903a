//! Percentiles that count misses, and unit conversions.

use serde::Serialize;

use crate::{network::LOAD_START_MS, record::RunTime};

/// Nearest-rank percentiles in seconds. One that falls on a miss, or has no sample, is `None`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: Option<f64>,
    pub p95: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
}

impl FromIterator<Option<RunTime>> for Percentiles {
    /// Collects durations in milliseconds. `None` is a miss, which ranks above every duration.
    fn from_iter<I: IntoIterator<Item = Option<RunTime>>>(samples: I) -> Self {
        let mut sample_count: usize = 0;
        let mut durations: Vec<RunTime> = samples
            .into_iter()
            .inspect(|_| sample_count += 1)
            .flatten()
            .collect();
        durations.sort_unstable();
        let select = |percent: usize| {
            let index = (sample_count * percent).div_ceil(100).checked_sub(1)?;
            durations.get(index).copied().map(convert_to_seconds)
        };
        Self {
            p50: select(50),
            p95: select(95),
            p99: select(99),
            max: select(100),
        }
    }
}

/// Returns the nearest-rank percentile of `sorted_values`.
pub(super) fn select_percentile<T: Copy>(sorted_values: &[T], percent: usize) -> Option<T> {
    let index = (sorted_values.len() * percent)
        .div_ceil(100)
        .checked_sub(1)?;
    Some(sorted_values[index])
}

pub(super) fn convert_to_seconds(duration_ms: RunTime) -> f64 {
    f64::from(duration_ms) / 1_000.0
}

/// Converts a time of the run to seconds from the start of the load.
pub(super) fn convert_to_load_time_s(time_ms: RunTime) -> f64 {
    (f64::from(time_ms) - f64::from(LOAD_START_MS)) / 1_000.0
}

/// Returns the quotient, or `None` if `denominator` is zero.
pub(super) fn compute_ratio(numerator: f64, denominator: f64) -> Option<f64> {
    (denominator > 0.0).then(|| numerator / denominator)
}
