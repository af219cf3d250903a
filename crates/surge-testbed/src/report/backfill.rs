//! Figures about the history that a node fetches after it has reached the common tip.

use std::ops::Range;

use itertools::Itertools;

use super::{resources::MBIT_S_PER_BYTE_MS, statistics::compute_ratio};
use crate::record::{Counter, CounterSample, NodeRecord, RunTime};

/// A real node's status is polled, so its backfill may be noticed this long after it converged.
const POLL_DELAY_MS: RunTime = 2_000;

/// Returns when a node that converged at `converged_ms` had its whole history, or `RunTime::MAX`.
pub(super) fn find_completion_ms(node: &NodeRecord, converged_ms: RunTime) -> RunTime {
    let periods = node.backfill_periods.iter();
    periods
        .filter(|period| period.start <= converged_ms + POLL_DELAY_MS)
        .map(|period| period.end)
        .fold(converged_ms, RunTime::max)
}

/// Returns backfill's share of the downlink that other traffic left unused, over all `backfills`.
/// Only the sample intervals that lie wholly within a backfill count.
pub(super) fn compute_spare_link_fraction<'a>(
    backfills: impl Iterator<Item = (&'a NodeRecord, Range<RunTime>)>,
    link_mbit_s: f64,
) -> Option<f64> {
    let (mut backfill_bytes, mut idle_bytes) = (0.0, 0.0);
    for (node, period) in backfills {
        let samples = node
            .samples
            .iter()
            .filter(|sample| period.contains(&sample.at_ms));
        for (start, end) in samples.tuple_windows() {
            let get_increase =
                |get: fn(&CounterSample) -> u64| get(end).saturating_sub(get(start)) as f64;
            let ip_bytes = get_increase(|sample| sample.received_ip_bytes);
            let message_bytes = get_increase(|sample| sample.received_bytes_by_kind.values().sum());
            // Backfill is charged the mean transport overhead.
            backfill_bytes += get_increase(|sample| sample.get_counter(Counter::BackfillBytes))
                * compute_ratio(ip_bytes, message_bytes).unwrap_or(0.0);
            idle_bytes += get_increase(|sample| sample.at_ms.into()) * link_mbit_s
                / MBIT_S_PER_BYTE_MS
                - ip_bytes;
        }
    }
    compute_ratio(backfill_bytes, backfill_bytes + idle_bytes)
}
