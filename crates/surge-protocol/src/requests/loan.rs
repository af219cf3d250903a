//! Decides when a gateway holds back its own bundles for a peer that catches up from it.
//!
//! Such a peer gets only spare uplink. At a gateway that is too little for it to converge within a
//! minute, and the only other traffic is the gateway's own, which can wait in its mempool without
//! delaying a block or a vote. See `journal/snapshots.md`.

use std::time::Duration;

use surge_consensus::Timestamp;

use crate::token_bucket::TokenBucket;

/// The longest loan, which bounds the delay that any peers can cause. It takes ten times as long to
/// earn it back.
const MAX_LOAN_MS: u64 = 45_000;

#[derive(Debug)]
pub(crate) struct UplinkLoan {
    allowance_ms: TokenBucket,
    /// A fifth of the uplink, which is spare in a surge and lets a peer follow it by write sets.
    spare_us: TokenBucket,
    end_time: Timestamp,
}

impl Default for UplinkLoan {
    fn default() -> Self {
        Self {
            allowance_ms: TokenBucket::new(100, MAX_LOAN_MS),
            spare_us: TokenBucket::new(200_000, 1_000_000),
            end_time: Timestamp::default(),
        }
    }
}

impl UplinkLoan {
    /// Records a snapshot part or a write set segment that occupies the uplink for `transfer_time`.
    /// The loan is continuous once such replies take over a third of the uplink. A peer with other
    /// sources causes none.
    pub fn record_reply(&mut self, now: Timestamp, transfer_time: Duration) {
        let duration = 6 * transfer_time;
        if !self
            .spare_us
            .try_take(now, transfer_time.as_micros() as u64)
            && self.end_time < now + super::MIN_TIMEOUT
            && (self.allowance_ms).try_take(now, duration.as_micros().div_ceil(1_000) as u64)
        {
            self.end_time = self.end_time.max(now) + duration;
        }
    }

    pub fn is_active(&self, now: Timestamp) -> bool {
        now < self.end_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loan_follows_the_served_bytes_and_is_bounded() {
        for (uplink_percent, expected_s) in [(0, 0), (15, 0), (40, 65), (100, 65)] {
            let (mut loan, mut active_count) = (UplinkLoan::default(), 0_u64);
            for time_ms in 0..200_000 {
                let now = Timestamp(1_000 * time_ms);
                if time_ms % 100 == 0 {
                    loan.record_reply(now, Duration::from_millis(uplink_percent));
                }
                active_count += u64::from(loan.is_active(now));
            }
            assert!(
                active_count.abs_diff(1_000 * expected_s) < 2_000,
                "{active_count}"
            );
        }
    }
}
