//! Decides when a gateway holds back its own bundles for a peer that catches up from it.
//!
//! Such a peer gets only spare uplink. At a gateway that is too little for it to converge within a
//! minute, and the only other traffic is the gateway's own, which can wait in its mempool without
//! delaying a block or a vote. See `journal/snapshots.md`.
//!
//! Any peer can make a gateway do so, because a node cannot prove that it catches up. Admission
//! discounts up to about 30 s of the resulting wait. Such peers then keep a fifth of the uplink for
//! about two minutes, so the wait at a gateway with less spare capacity grows to about a minute.

use std::time::Duration;

use surge_consensus::Timestamp;
use surge_core::TokenBucket;

/// The longest throttle, which bounds the delay that any peers can cause. It takes ten times as long to
/// earn it back.
const MAX_THROTTLE_MS: u64 = 45_000;

#[derive(Debug)]
pub(crate) struct ReleaseThrottle {
    allowance_ms: TokenBucket,
    /// A fifth of the uplink, which is spare in a surge and lets a peer follow it by write sets.
    spare_us: TokenBucket,
    /// Uplink time for which replies may overtake the backlog that a throttle has left.
    priority_us: u64,
    end_time: Timestamp,
    /// When the gateway has sent the backlog that throttles have caused.
    recovery_time: Timestamp,
}

impl Default for ReleaseThrottle {
    fn default() -> Self {
        Self {
            allowance_ms: TokenBucket::new(100, MAX_THROTTLE_MS),
            spare_us: TokenBucket::new(200_000, 1_000_000),
            priority_us: 0,
            end_time: Timestamp::default(),
            recovery_time: Timestamp::default(),
        }
    }
}

impl ReleaseThrottle {
    /// Records a snapshot part or a write set segment that occupies the uplink for `transfer_time`.
    /// A throttle starts once such replies exceed the spare uplink, which a peer with other sources does
    /// not cause. It then lasts until they have stayed below a sixth for seconds: the gateway's
    /// backlog fills the uplink afterwards, and a peer that starves cannot start another throttle.
    pub fn record_reply(&mut self, now: Timestamp, transfer_time: Duration) {
        let duration = 6 * transfer_time;
        let is_spare = self
            .spare_us
            .try_take(now, transfer_time.as_micros() as u64);
        if (!is_spare || self.is_active(now))
            && self.end_time < now + super::MAX_TIMEOUT
            && (self.allowance_ms).try_take(now, duration.as_micros().div_ceil(1_000) as u64)
        {
            self.end_time = self.end_time.max(now) + duration;
            self.recovery_time = self.recovery_time.max(now) + 6 * duration;
            // That backlog takes about twice the throttle to drain, during which the peer needs a fifth.
            self.priority_us =
                (self.priority_us + duration.as_micros() as u64 * 2 / 5).min(400 * MAX_THROTTLE_MS);
        }
    }

    /// Returns whether a reply overtakes the gateway's bundles, so that the peer keeps following
    /// the chain while they fill the uplink. Such a reply is not recorded otherwise.
    pub fn try_take_priority(&mut self, now: Timestamp, transfer_time: Duration) -> bool {
        let transfer_us = transfer_time.as_micros() as u64;
        let has_priority = !self.is_active(now)
            && transfer_us < self.priority_us
            && self.spare_us.try_take(now, transfer_us);
        self.priority_us -= transfer_us * u64::from(has_priority);
        has_priority
    }

    /// Returns the wait that throttles have added to the gateway's own transactions. A throttle holds back
    /// about two thirds of them, and a surge leaves an eighth of the link to recover with.
    pub fn get_delay(&self, now: Timestamp) -> Duration {
        self.recovery_time.duration_since(now) / 8
    }

    pub fn is_active(&self, now: Timestamp) -> bool {
        now < self.end_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn throttle_outlasts_a_pause_and_earns_bounded_priority() {
        let mut throttle = ReleaseThrottle::default();
        for time_ms in (0..10_000).step_by(100) {
            throttle.record_reply(Timestamp(1_000 * time_ms), Duration::from_millis(50));
        }
        assert!(throttle.is_active(Timestamp::from_secs(17)));
        assert!(!throttle.is_active(Timestamp::from_secs(19)));
        let has_priority = |&time_s: &u64| {
            throttle.try_take_priority(Timestamp::from_secs(time_s), Duration::from_millis(200))
        };
        assert!((28..=31).contains(&(19..200).filter(has_priority).count()));
    }

    #[test]
    fn delay_is_bounded_and_ends_although_requests_continue() {
        let mut throttle = ReleaseThrottle::default();
        let delays_s = Vec::from_iter((0..9_000).map(|step| {
            let now = Timestamp(100_000 * step);
            throttle.record_reply(now, Duration::from_millis(50));
            throttle.get_delay(now).as_secs()
        }));
        assert!((28..=32).contains(delays_s.iter().max().unwrap()));
        assert_eq!(delays_s.last(), Some(&0));
    }

    #[test]
    fn throttle_follows_the_served_bytes_and_is_bounded() {
        for (uplink_percent, expected_s) in [(0, 0), (15, 0), (40, 65), (100, 65)] {
            let (mut throttle, mut active_count) = (ReleaseThrottle::default(), 0_u64);
            for time_ms in 0..200_000 {
                let now = Timestamp(1_000 * time_ms);
                if time_ms % 100 == 0 {
                    throttle.record_reply(now, Duration::from_millis(uplink_percent));
                }
                active_count += u64::from(throttle.is_active(now));
            }
            assert!(
                active_count.abs_diff(1_000 * expected_s) < 2_000,
                "{active_count}"
            );
        }
    }
}
