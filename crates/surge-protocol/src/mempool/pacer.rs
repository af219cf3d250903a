//! The limit of release: one token bucket for each order in which the queue is served.

use std::time::Duration;

use super::{
    SERVICE_INTERVAL,
    lane::{GAIN_TOLERANCE, MAX_WAIT},
    local::QueueOrder,
};

/// The bytes that may be released now, and the rate at which they accrued.
#[derive(Debug, Default)]
struct Allowance {
    bytes: f64,
    bytes_per_s: f64,
}

/// The allowance of each [`QueueOrder`].
#[derive(Debug, Default)]
pub(super) struct ReleasePacer([Allowance; 2]);

impl ReleasePacer {
    /// Adds `interval` at `rates`, which are in bytes per second.
    pub fn refill_allowances(&mut self, interval: Duration, rates: [f64; 2]) {
        let burst_s = (2 * SERVICE_INTERVAL).max(interval).as_secs_f64();
        for (allowance, bytes_per_s) in self.0.iter_mut().zip(rates) {
            let bytes =
                (allowance.bytes + bytes_per_s * interval.as_secs_f64()).min(bytes_per_s * burst_s);
            *allowance = Allowance { bytes, bytes_per_s };
        }
    }

    /// Takes `size` bytes for a transaction whose rate is `bytes_per_s`, if `order` has any left.
    pub fn try_take(&mut self, order: QueueOrder, size: u64, bytes_per_s: f64) -> bool {
        let allowance = &mut self.0[order as usize];
        // A transaction must not inherit the rate of a higher fee before it.
        if allowance.bytes > 0.0 && bytes_per_s < allowance.bytes_per_s {
            allowance.bytes *= bytes_per_s / allowance.bytes_per_s;
            allowance.bytes_per_s = bytes_per_s;
        }
        let is_due = allowance.bytes > 0.0;
        if is_due {
            allowance.bytes -= size as f64;
        }
        is_due
    }

    /// Takes half of `bytes` from each allowance, but adds no debt beyond `max_debt_bytes`.
    pub fn charge_bytes(&mut self, bytes: u64, max_debt_bytes: f64) {
        for allowance in &mut self.0 {
            allowance.bytes =
                (allowance.bytes - bytes as f64 / 2.0).max(allowance.bytes.min(-max_debt_bytes));
        }
    }
}

/// Returns the weights of release by fee and by age, from the ages of the next transactions and the
/// ratio of this node's wait to that of its peers.
pub(super) fn compute_release_weights(ages: [Duration; 2], relative_wait: f64) -> [f64; 2] {
    let [fee_age, oldest_age] = ages.map(|age| age.div_duration_f64(MAX_WAIT));
    let age_fraction = (oldest_age / 3.0).clamp(0.5, 2.0 / 3.0);
    // Nodes measure different waits. One that is losing the share at which it admitted its queue presses harder.
    let lateness = (fee_age + oldest_age) / 1.6;
    let total = ((lateness * lateness * lateness).max(1.0) * relative_wait)
        .clamp(0.5, 2.0 * GAIN_TOLERANCE);
    [total * (1.0 - age_fraction), total * age_fraction]
}
