//! The network's backlog as this node sees it: its capacity, its waits, and what outages explain.

use std::time::Duration;

use surge_consensus::Timestamp;

use super::{
    batches::Views,
    capacity::{CapacityEstimator, DrainMeter, LaneState},
    congestion::WaitReports,
    fees::FeeLevel,
    pool::Backlog,
};
use crate::limits::MempoolLimits;

/// The highest tolerance of admission. Even the highest fee is refused at 1.5 times this wait. The rest
/// of the minute that users accept is for overtaking, certification and a gap between blocks.
pub(super) const MAX_WAIT: Duration = Duration::from_secs(20);
/// Wait of bundles for a link or a worker that keeps it busy. Only the excess over it is congestion.
pub(super) const TARGET_WAIT: Duration = Duration::from_millis(750);
/// Longest loss of the quorum that counts as no overload: a minute, and the EBs that it made fail.
pub(super) const MAX_OUTAGE: Duration = Duration::from_secs(80);
/// The gain varies by up to this factor around 1 while the network is saturated.
pub(super) const GAIN_TOLERANCE: f64 = 4.0;

/// A period without a certificate that began while the quorum was reported as slow.
#[derive(Debug)]
struct SlowPause {
    start_time: Timestamp,
    last_report_time: Timestamp,
    /// The estimator at `start_time`.
    estimator: CapacityEstimator,
}

#[derive(Debug)]
pub(super) struct LaneMonitor {
    limits: MempoolLimits,
    pub waits: WaitReports,
    pub drain_meter: DrainMeter,
    estimator: CapacityEstimator,
    slow_pause: Option<SlowPause>,
    backlog: Backlog,
    uncertified_bytes: u64,
    /// The bundles that were sealed before this time are certified or skipped.
    drain_horizon: Timestamp,
    /// When an EB was last certified, or none was needed.
    drain_time: Timestamp,
    /// The part of the backlog that outages have caused, as time.
    outage_credit: Duration,
    /// Wait of bundles for links and workers, and for certification. Both fall gradually, or else
    /// one low sample would release the queues of all nodes at once.
    transport_wait: Duration,
    lane_wait: Duration,
    /// When the gain was last above [`GAIN_TOLERANCE`].
    unsaturated_time: Timestamp,
    now: Timestamp,
}

impl LaneMonitor {
    pub fn new(now: Timestamp, limits: MempoolLimits) -> Self {
        Self {
            limits,
            waits: WaitReports::default(),
            drain_meter: DrainMeter::default(),
            estimator: CapacityEstimator::new(&limits),
            slow_pause: None,
            backlog: Backlog::default(),
            uncertified_bytes: 0,
            drain_horizon: now,
            drain_time: now,
            outage_credit: Duration::ZERO,
            transport_wait: Duration::ZERO,
            lane_wait: Duration::ZERO,
            unsaturated_time: now,
            now,
        }
    }

    pub fn outage_credit(&self) -> Duration {
        self.outage_credit
    }

    pub fn lane_wait(&self) -> Duration {
        self.lane_wait
    }

    pub fn transport_wait(&self) -> Duration {
        self.transport_wait
    }

    pub fn uncertified_bytes(&self) -> u64 {
        self.uncertified_bytes
    }

    /// Returns the time since the last call in which the process ran. The rest reveals nothing.
    pub fn advance_time(&mut self, now: Timestamp, limits: MempoolLimits) -> Duration {
        let interval = now.duration_since(self.now).min(TARGET_WAIT);
        (self.now, self.limits) = (now, limits);
        interval
    }

    /// Returns the gain for bundles that wait `lane_wait` for certification.
    pub fn compute_gain(&self, lane_wait: Duration) -> f64 {
        // Bundles that have spread delay no vote, so they count half.
        let wait = self.transport_wait + lane_wait / 2;
        TARGET_WAIT.div_duration_f64(wait) * (1.0 - lane_wait.div_duration_f64(MAX_WAIT))
    }

    pub fn backlog(&self) -> &Backlog {
        &self.backlog
    }

    pub fn set_backlog(&mut self, backlog: Backlog) {
        self.backlog = backlog;
    }

    /// `own_wait` is the wait behind this node's transactions.
    pub fn update_capacity(
        &mut self,
        interval: Duration,
        views: &Views,
        selection_horizon: Timestamp,
        own_wait: Duration,
    ) {
        let (now, normal_delay) = (self.now, self.limits.certification_delay);
        let drain = self.drain_meter.measure_drain(
            now,
            views,
            selection_horizon,
            MAX_OUTAGE + normal_delay,
        );
        self.uncertified_bytes = drain.uncertified_bytes;
        self.drain_horizon = self.drain_horizon.max(drain.horizon);
        if self.count_backlog_bytes()
            <= self.limits.min_capacity_bytes_per_s * normal_delay.as_secs()
        {
            (self.drain_horizon, self.drain_time, self.unsaturated_time) = (now, now, now);
        } else if drain.certified_bytes > 0 {
            self.drain_time = now;
        }
        self.update_slow_pause(drain.certified_bytes);
        let is_saturated = now.duration_since(self.unsaturated_time) > normal_delay / 2;
        let is_late = !self.get_certification_lag().is_zero();
        let state = if self.waits.is_quorum_slow() && self.count_backlog_bytes() > 0 {
            LaneState::Exhausted
        } else if !is_late && !is_saturated {
            LaneState::Idle
        } else if self.drain_time + MAX_OUTAGE < now {
            LaneState::Exhausted
        } else if self.is_lane_paused()
            && self.outage_credit < MAX_OUTAGE
            // A network that is overloaded anyway must not admit more after each failed EB.
            && self.waits.get_median_drain_wait().min(own_wait) < MAX_WAIT / 2
        {
            LaneState::Outage
        } else {
            LaneState::Busy
        };
        match state {
            LaneState::Idle => self.outage_credit = Duration::ZERO,
            LaneState::Outage => self.outage_credit += interval,
            LaneState::Busy | LaneState::Exhausted => {
                // A surge leaves about an eighth of the capacity to recover with.
                let decay = if state == LaneState::Busy {
                    interval / 8
                } else {
                    interval
                };
                self.outage_credit = self.outage_credit.saturating_sub(decay);
            }
        }
        self.estimator
            .add_sample(&self.limits, state, interval, drain.certified_bytes);
    }

    /// A pause that outlasts the reports of a slow quorum was an outage, and so reveals no capacity.
    fn update_slow_pause(&mut self, certified_bytes: u64) {
        let (now, normal_delay) = (self.now, self.limits.certification_delay);
        if certified_bytes > 0 || self.count_backlog_bytes() == 0 {
            self.slow_pause = None;
        } else if self.waits.is_quorum_slow() {
            let pause = self.slow_pause.get_or_insert_with(|| SlowPause {
                start_time: now,
                last_report_time: now,
                estimator: self.estimator.clone(),
            });
            pause.last_report_time = now;
        } else if let Some(pause) =
            (self.slow_pause).take_if(|pause| pause.last_report_time + normal_delay < now)
            && now < pause.start_time + MAX_OUTAGE
        {
            self.estimator = pause.estimator;
            self.outage_credit = (self.outage_credit).max(now.duration_since(pause.start_time));
        }
    }

    pub fn update_waits(&mut self, interval: Duration, selection_horizon: Timestamp) {
        let selection_delay = self.limits.certification_delay / 2;
        // With this bound, lies from a quarter of the peers cannot push the gain below 1.
        let selection_lag = self
            .now
            .duration_since(selection_horizon + selection_delay / 2)
            .min(4 * TARGET_WAIT);
        let retained_fraction = selection_delay.div_duration_f64(selection_delay + interval);
        // Slow peers matter only if the quorum needs them, and then certificates are late.
        let quorum_wait = self
            .waits
            .get_quorum_job_wait()
            .min(self.get_certification_lag());
        // A slow quorum must not get the queues of all nodes whenever its own are empty.
        let min_wait = TARGET_WAIT / 2 * self.waits.is_quorum_slow().into();
        self.transport_wait = (self
            .transport_wait
            .min(TARGET_WAIT)
            .mul_f64(retained_fraction))
        .max(self.waits.get_mean_wait(selection_lag))
        .max(quorum_wait)
        .max(min_wait);
        self.lane_wait = (self.lane_wait.mul_f64(retained_fraction))
            .max(self.compute_lane_wait(self.backlog.unselected_bytes))
            .min(MAX_WAIT);
        if !self.is_saturated() {
            self.unsaturated_time = self.now;
        }
    }

    /// Returns the bundle bytes that the network can certify per second.
    pub fn get_capacity(&self) -> f64 {
        self.estimator.get_rate(&self.limits)
    }

    pub fn count_backlog_bytes(&self) -> u64 {
        self.backlog.unselected_bytes + self.uncertified_bytes
    }

    pub fn get_certification_lag(&self) -> Duration {
        self.now
            .duration_since(self.drain_horizon + self.limits.certification_delay)
    }

    pub fn is_lane_paused(&self) -> bool {
        self.drain_time + self.limits.certification_delay / 2 < self.now
    }

    /// Returns whether the lane is paused, or drains the backlog of an outage.
    pub fn is_recovering(&self) -> bool {
        self.is_lane_paused() || !self.outage_credit.is_zero()
    }

    /// Returns whether the node's share limits its release.
    pub fn is_saturated(&self) -> bool {
        self.compute_gain(self.lane_wait) < GAIN_TOLERANCE
    }

    /// Returns whether bundles wait, so that a higher fee gains time.
    pub fn has_backlog(&self) -> bool {
        self.is_saturated() || !self.get_certification_lag().is_zero()
    }

    /// Returns the time after which a bundle that has not arrived is lost rather than delayed.
    pub fn get_retry_timeout(&self) -> Duration {
        self.limits.diffusion_timeout
            + (self.transport_wait.mul_f64(2.0 * GAIN_TOLERANCE)).min(self.limits.diffusion_timeout)
    }

    /// Returns the part of `drain_s` that neither certification itself nor an outage explains.
    pub fn compute_excess(&self, drain_s: f64) -> Duration {
        let drain_time = Duration::try_from_secs_f64(drain_s).unwrap_or(Duration::MAX);
        drain_time.saturating_sub(self.limits.certification_delay + self.outage_credit)
    }

    pub fn compute_lane_wait(&self, unselected_bytes: u64) -> Duration {
        self.compute_excess(
            (unselected_bytes + self.uncertified_bytes) as f64 / self.get_capacity(),
        )
    }

    /// Returns whether scripts wait for over one EB, so that they need bundles of their own.
    pub fn has_script_backlog(&self) -> bool {
        let (work, _) = self.backlog.scripts.measure_queue(FeeLevel::default(), 0);
        work >= self.limits.max_eb_script_work as f64
    }
}
