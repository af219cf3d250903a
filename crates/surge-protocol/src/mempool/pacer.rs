//! The limit of release: one token bucket for each order in which the queue is served.

use std::time::Duration;

use super::{SERVICE_INTERVAL, lane::TARGET_WAIT, local::QueueOrder};

/// The bytes that may be released now, and the rate at which they accrued.
#[derive(Debug, Default)]
struct Allowance {
    bytes: f64,
    bytes_per_s: f64,
}

impl Allowance {
    fn refill_bytes(&mut self, interval: Duration, bytes_per_s: f64) {
        let burst_s = (2 * SERVICE_INTERVAL).max(interval).as_secs_f64();
        self.bytes = (self.bytes + bytes_per_s * interval.as_secs_f64()).min(bytes_per_s * burst_s);
        self.bytes_per_s = bytes_per_s;
    }

    /// Takes `bytes`, but adds no debt beyond `max_debt_bytes`.
    fn charge_bytes(&mut self, bytes: f64, max_debt_bytes: f64) {
        self.bytes = (self.bytes - bytes).max(self.bytes.min(-max_debt_bytes));
    }
}

#[derive(Debug, Default)]
pub(super) struct ReleasePacer {
    /// By [`QueueOrder`].
    ordinary: [Allowance; 2],
    /// For the fees whose rate is higher. They also use up the ordinary allowance of [`QueueOrder::Fee`].
    priority: Allowance,
}

impl ReleasePacer {
    /// Adds `interval` at the rates of the highest queued fee and of the minimum fee, in bytes per second.
    pub fn refill_allowances(&mut self, interval: Duration, [highest_rate, rate]: [f64; 2]) {
        self.priority.refill_bytes(interval, highest_rate);
        for allowance in &mut self.ordinary {
            allowance.refill_bytes(interval, rate);
        }
    }

    /// Takes `size` bytes for a transaction whose rate is `bytes_per_s`, if `order` has any left.
    pub fn try_take(&mut self, order: QueueOrder, size: u64, bytes_per_s: f64) -> bool {
        let (ordinary, priority) = (&mut self.ordinary[order as usize], &mut self.priority);
        let is_by_fee = order == QueueOrder::Fee;
        // A transaction must not inherit the rate of a higher fee before it.
        if is_by_fee && priority.bytes > 0.0 && bytes_per_s < priority.bytes_per_s {
            priority.bytes *= bytes_per_s / priority.bytes_per_s;
            priority.bytes_per_s = bytes_per_s;
        }
        let has_priority = is_by_fee && bytes_per_s > ordinary.bytes_per_s;
        let is_due = if has_priority {
            priority.bytes > 0.0
        } else {
            ordinary.bytes > 0.0
        };
        if is_due {
            let size = size as f64;
            priority.bytes -= size * f64::from(has_priority);
            ordinary.charge_bytes(
                size,
                size + ordinary.bytes_per_s * TARGET_WAIT.as_secs_f64(),
            );
        }
        is_due
    }

    pub fn refund_bytes(&mut self, order: QueueOrder, bytes: u64) {
        self.ordinary[order as usize].bytes += bytes as f64;
    }

    /// Takes half of `bytes` from each ordinary allowance, but adds no debt beyond `max_debt_bytes`.
    pub fn charge_bytes(&mut self, bytes: u64, max_debt_bytes: f64) {
        for allowance in &mut self.ordinary {
            allowance.charge_bytes(bytes as f64 / 2.0, max_debt_bytes);
        }
    }
}
