//! The lowest fee that the node admits.
//!
//! Any fee is admitted until the predicted wait reaches [`MAX_BURST_WAIT`]. That refusal begins an
//! overload. The floor is then the level above which the node's admissions equal what its share of
//! the lane drains, less a part that reduces the wait to its target.

use std::time::Duration;

use super::{
    fees::{FeeHistogram, FeeLevel},
    lane::{LaneMonitor, LaneState, MAX_WAIT},
    local::Rank,
};

/// The longest predicted wait. The rest of the minute that users accept is for the highest fees to
/// overtake, and for a gap between blocks.
pub(super) const MAX_BURST_WAIT: Duration = Duration::from_secs(40);
/// The wait that begins an overload if all fees are urgent. Half of the lane then overtakes.
pub(super) const MAX_URGENT_BURST_WAIT: Duration = Duration::from_secs(16);
/// The time in which an overload reduces a wait to its target. A shorter one makes the floor overshoot.
const SETTLING_TIME: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(super) struct OverloadControl {
    /// The node's admissions, which decay with a period of half of the certification delay.
    admitted_bytes: FeeHistogram,
    urgent_bytes: f64,
    /// The lowest admitted surplus per byte.
    floor_surplus: f64,
    /// The time until the overload ends, unless a refusal prolongs it.
    remaining_time: Duration,
    /// The time for which the overload has lasted although the lane has no price.
    time_alone: Duration,
}

impl OverloadControl {
    pub fn is_overloaded(&self) -> bool {
        !self.remaining_time.is_zero()
    }

    pub fn get_floor(&self) -> FeeLevel {
        FeeLevel::from_surplus(self.floor_surplus as u64)
    }

    pub fn record_admission(&mut self, rank: Rank, size: u64) {
        self.admitted_bytes.add_amount(rank.level, size);
        self.urgent_bytes += size as f64 * f64::from(rank.is_urgent);
    }

    /// `drain_rate` is the node's share of the capacity, in transaction bytes per second.
    pub fn update_floor(
        &mut self,
        lane: &LaneMonitor,
        interval: Duration,
        wait: Duration,
        drain_rate: f64,
        has_price: bool,
    ) {
        let delay = lane.limits().certification_delay;
        let period = delay / 2;
        let total_bytes = self.admitted_bytes.sum_amounts() as f64;
        let urgent_fraction = (self.urgent_bytes / total_bytes.max(1.0)).min(1.0);
        let max_wait =
            MAX_BURST_WAIT - (MAX_BURST_WAIT - MAX_URGENT_BURST_WAIT).mul_f64(urgent_fraction);
        let decay = period.div_duration_f64(period + interval);
        self.urgent_bytes *= decay;
        (self.admitted_bytes).limit_total((total_bytes * decay) as u64);
        let target_wait = (delay * 3 / 2).min(MAX_BURST_WAIT / 2);
        let max_load = 1.0
            + (target_wait.as_secs_f64() - wait.min(MAX_BURST_WAIT).as_secs_f64())
                / SETTLING_TIME.as_secs_f64();
        let max_bytes = max_load * drain_rate * period.as_secs_f64();
        let is_alone = self.is_overloaded() && !has_price && lane.state() == LaneState::Working;
        self.time_alone = (self.time_alone + interval) * u32::from(is_alone);
        // A share follows what the node admits, so an overload of this node alone would never end.
        let is_idle = wait < delay / 2 && lane.has_spare_capacity()
            || lane.state() == LaneState::Outage
            || self.time_alone > MAX_WAIT && wait < MAX_WAIT;
        let has_excess = total_bytes > max_bytes && !is_idle;
        self.remaining_time = match wait >= max_wait
            || self.is_overloaded() && self.get_floor() > FeeLevel::default()
        {
            true => MAX_WAIT,
            false => self.remaining_time.saturating_sub(interval),
        };
        if is_idle || !self.is_overloaded() {
            self.floor_surplus = 0.0;
        } else if has_excess {
            let refused_level = self.admitted_bytes.find_level(max_bytes as u64);
            self.floor_surplus =
                (self.floor_surplus).max(refused_level.get_outbidding_surplus() as f64);
        } else {
            // Nothing shows how much is offered below the floor, so it falls gradually.
            let unused_fraction = 1.0 - total_bytes / max_bytes;
            self.floor_surplus *= 1.0 - unused_fraction * interval.div_duration_f64(period);
        }
    }
}

#[cfg(test)]
mod tests {
    use surge_consensus::{ChainRule, testing::TestNetwork};

    use super::*;
    use crate::testing::TestHost;

    #[test]
    fn an_overload_of_one_node_ends_although_certificates_are_slow() {
        let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
        let effects = TestHost::new(&network.config);
        let lane = LaneMonitor::new(effects.now, effects.limits.mempool);
        let interval = Duration::from_millis(100);
        let is_overloaded = [true, false].map(|has_price| {
            // Like a share, the rate follows the admissions.
            let (mut control, mut drain_rate) = (OverloadControl::default(), 500.0);
            for step in 0..900 {
                let level = FeeLevel::from_surplus(16 * (step % 10));
                let size = 500 * u64::from(level >= control.get_floor());
                control.record_admission(
                    Rank {
                        level,
                        ..Rank::default()
                    },
                    size,
                );
                drain_rate += (10.0 * size as f64 - drain_rate).min(drain_rate) / 80.0;
                let wait = Duration::from_secs(if step == 20 { 40 } else { 16 });
                control.update_floor(&lane, interval, wait, drain_rate, has_price);
            }
            control.is_overloaded()
        });
        assert_eq!(is_overloaded, [true, false]);
    }
}
