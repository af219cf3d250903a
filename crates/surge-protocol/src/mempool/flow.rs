//! One rule of admission, and one limit of release.
//!
//! The network's *capacity* is the rate at which it certifies a backlog. The node's *share* is its
//! part of what EBs select. A transaction is admitted if the node's backlog, queued or in flight,
//! drains soon at that share of the capacity, or if the fees that outbid it leave part of that rate.
//! The shares of all nodes add up to 1, so this bounds the whole backlog, although no node sees it.
//!
//! A backlog on the links or the CPUs delays votes, so most of it must wait at the entry nodes. A node
//! releases its share of the capacity times a *gain*, which is 1 when bundles wait [`TARGET_WAIT`] in
//! the network, and unlimited when they do not wait.

use std::time::Duration;

use surge_consensus::Timestamp;

use super::{
    batches::Views,
    capacity::{CapacityEstimator, DrainMeter, LaneState, MovingRatio},
    congestion::{HostLoad, WaitReports},
    fees::{FeeHistogram, FeeLevel},
    local::{QueueOrder, Rank, Sizes},
    pool::{Backlog, ResourceQueue},
};
use crate::{Effects, limits::MempoolLimits};

/// Predicted wait up to which a burst is admitted at any fee. Even the highest fee is refused at
/// twice this. The rest of the minute that users accept is for certification and a gap between blocks.
pub(super) const MAX_WAIT: Duration = Duration::from_secs(20);
/// Wait of bundles in the network that keeps its bottleneck busy.
const TARGET_WAIT: Duration = Duration::from_millis(750);
/// Longest loss of the quorum that counts as no overload: a minute, and the EBs that it made fail.
const MAX_OUTAGE: Duration = Duration::from_secs(80);
/// The gain varies by up to this factor around 1 while the network is saturated.
const GAIN_TOLERANCE: f64 = 4.0;

/// The measurements of one service interval.
pub(super) struct Measurements<'a> {
    pub views: &'a Views,
    pub sizes: &'a Sizes,
    pub selection_horizon: Timestamp,

    /// That of the highest fee in the queue.
    pub highest_rank: Rank,
    /// By [`QueueOrder`], the time since the admission of the next transaction.
    pub queue_ages: [Duration; 2],
    /// Size of the node's transactions, relative to that of its bundles.
    pub compression_ratio: f64,
}

/// The bytes that may be released now, and the rate at which they accrued.
#[derive(Debug, Default)]
struct Allowance {
    bytes: f64,
    bytes_per_s: f64,
}

#[derive(Debug)]
pub(super) struct AdmissionController {
    limits: MempoolLimits,
    now: Timestamp,
    pub waits: WaitReports,
    /// Limits release to a third of its highest rate.
    pub is_lending_uplink: bool,
    pub drain_meter: DrainMeter,
    estimator: CapacityEstimator,
    backlog: Backlog,
    uncertified_bytes: u64,
    /// The bundles that were sealed before this time are certified or skipped.
    drain_horizon: Timestamp,
    /// When an EB was last certified, or none was needed.
    drain_time: Timestamp,
    /// The part of the backlog that outages have caused, as time.
    outage_credit: Duration,
    /// The wait up to which any fee is admitted. It shrinks once a saturation outlasts a burst.
    burst_tolerance: Duration,
    /// The mean wait that the age of the queue implies. It exceeds the prediction while a share falls.
    observed_wait: Duration,
    /// Wait of bundles for links and workers, and for certification. Both fall gradually, or else
    /// one low sample would release the queues of all nodes at once.
    transport_wait: Duration,
    lane_wait: Duration,
    /// When the gain was last above [`GAIN_TOLERANCE`].
    unsaturated_time: Timestamp,
    /// When the release was last not limited by the node's share.
    unlimited_time: Timestamp,
    /// The node's transaction bytes, per bundle byte that EBs select.
    selected_share: MovingRatio,
    share: f64,
    in_flight_bytes: u64,
    /// By [`QueueOrder`], the factor on the node's share at which it is served.
    release_weights: [f64; 2],
    /// The node's admissions, which decay within half of the certification delay.
    admitted_fees: FeeHistogram,
    compression_ratio: f64,
    /// What EBs have recently selected. Spam, which can declare any fee, is never selected.
    selected_fees: FeeHistogram,
    median_level: FeeLevel,
    /// By [`QueueOrder`].
    allowances: [Allowance; 2],
}

impl AdmissionController {
    pub fn new(now: Timestamp, limits: MempoolLimits) -> Self {
        Self {
            limits,
            now,
            waits: WaitReports::default(),
            is_lending_uplink: false,
            drain_meter: DrainMeter::default(),
            estimator: CapacityEstimator::new(&limits),
            backlog: Backlog::default(),
            uncertified_bytes: 0,
            drain_horizon: now,
            drain_time: now,
            outage_credit: Duration::ZERO,
            burst_tolerance: MAX_WAIT,
            observed_wait: Duration::ZERO,
            transport_wait: Duration::ZERO,
            lane_wait: Duration::ZERO,
            unsaturated_time: now,
            unlimited_time: now,
            selected_share: MovingRatio::default(),
            share: 1.0,
            in_flight_bytes: 0,
            release_weights: [0.5; 2],
            admitted_fees: FeeHistogram::default(),
            compression_ratio: 1.0,
            selected_fees: FeeHistogram::default(),
            median_level: FeeLevel::default(),
            allowances: Default::default(),
        }
    }

    pub fn limits(&self) -> &MempoolLimits {
        &self.limits
    }

    pub fn backlog(&self) -> &Backlog {
        &self.backlog
    }

    pub fn median_level(&self) -> FeeLevel {
        self.median_level
    }

    pub fn set_backlog(&mut self, backlog: Backlog) {
        self.backlog = backlog;
    }

    pub fn record_admission(&mut self, level: FeeLevel, bytes: u64) {
        self.admitted_fees.add_amount(level, bytes);
    }

    pub fn record_selection(&mut self, level: FeeLevel, bytes: u64) {
        self.selected_fees.add_amount(level, bytes);
    }

    /// Records that an EB with `bundle_bytes` selected `own_bytes` of this node's transactions.
    pub fn record_share(&mut self, own_bytes: u64, bundle_bytes: u64) {
        let window_bytes = self.get_window_bytes();
        self.selected_share
            .add_sample(own_bytes, bundle_bytes, window_bytes);
    }

    /// Updates the estimates, and the allowances of release.
    pub fn update_estimates(
        &mut self,
        now: Timestamp,
        limits: MempoolLimits,
        measurements: &Measurements,
    ) {
        // Time in which the process did not run reveals nothing about the network.
        let interval = now.duration_since(self.now).min(TARGET_WAIT);
        (self.now, self.limits) = (now, limits);
        self.compression_ratio = measurements.compression_ratio.max(1.0);
        self.selected_fees
            .limit_total(self.get_window_bytes() as u64);
        self.median_level = self.selected_fees.find_median();
        self.update_capacity(interval, measurements);
        self.update_waits(interval, measurements);

        // A node whose load has just risen has bytes in flight before it has any in an EB. Later,
        // many bytes in flight only mean that its bundles spread slowly.
        if measurements.sizes.queued_bytes == 0 || !self.is_saturated() {
            self.unlimited_time = now;
        }
        let is_load_new = now < self.unlimited_time + limits.certification_delay;
        let in_flight_bytes = measurements.sizes.count_in_flight_bytes();
        self.in_flight_bytes = in_flight_bytes;
        let network_bytes = self.count_backlog_bytes().max(in_flight_bytes).max(1);
        let equal_share = 1.0
            / measurements
                .views
                .get_context()
                .committee
                .seats()
                .len()
                .max(1) as f64;
        // The first term slowly returns a small share to an equal one.
        self.share = ((equal_share + 7.0 * self.selected_share.get_ratio()) / 8.0)
            .max(in_flight_bytes as f64 / network_bytes as f64 / 2.0 * f64::from(is_load_new))
            .max(equal_share / 2.0);
        let ages = measurements
            .queue_ages
            .map(|age| age.saturating_sub(self.outage_credit));
        // A transaction that is queued again is old too, but leaves at once unless the network is saturated.
        self.observed_wait = (ages[QueueOrder::Age as usize] * 2 / 3).min(MAX_WAIT * 3 / 2)
            * self.is_saturated().into();
        let relative_wait = (self
            .compute_drain_wait(measurements.sizes, Rank::default())
            .min(MAX_OUTAGE)
            + limits.certification_delay)
            .div_duration_f64(self.waits.get_median_drain_wait() + limits.certification_delay);
        self.release_weights = compute_release_weights(ages, relative_wait);
        let period = limits.certification_delay / 2;
        self.admitted_fees.limit_total(
            (self.admitted_fees.sum_amounts() as f64 * period.div_duration_f64(period + interval))
                as u64,
        );

        let burst_s = (2 * super::SERVICE_INTERVAL).max(interval).as_secs_f64();
        let rates = [QueueOrder::Fee, QueueOrder::Age]
            .map(|order| self.get_release_rate(order, measurements.highest_rank));
        for (allowance, bytes_per_s) in self.allowances.iter_mut().zip(rates) {
            let bytes =
                (allowance.bytes + bytes_per_s * interval.as_secs_f64()).min(bytes_per_s * burst_s);
            *allowance = Allowance { bytes, bytes_per_s };
        }
    }

    fn update_capacity(&mut self, interval: Duration, measurements: &Measurements) {
        let (now, normal_delay) = (self.now, self.limits.certification_delay);
        let drain = self.drain_meter.measure_drain(
            now,
            measurements.views,
            measurements.selection_horizon,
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
        let is_saturated = now.duration_since(self.unsaturated_time) > normal_delay / 2;
        let is_late = !self.get_certification_lag().is_zero();
        let state = if !is_late && !is_saturated {
            LaneState::Idle
        } else if is_late && self.waits.get_quorum_job_wait() > TARGET_WAIT
            || self.drain_time + MAX_OUTAGE < now
        {
            LaneState::Exhausted
        } else if self.is_lane_paused()
            && self.outage_credit < MAX_OUTAGE
            // A network that is overloaded anyway must not admit more after each failed EB.
            && self.waits.get_median_drain_wait().min(self.compute_drain_wait(measurements.sizes, Rank::default())) < MAX_WAIT / 2
        {
            LaneState::Outage
        } else {
            LaneState::Busy
        };
        match state {
            LaneState::Idle => {
                self.outage_credit = Duration::ZERO;
                self.burst_tolerance = (self.burst_tolerance + interval / 2).min(MAX_WAIT);
            }
            LaneState::Outage => self.outage_credit += interval,
            LaneState::Busy | LaneState::Exhausted => {
                // A surge leaves about an eighth of the capacity to recover with.
                let decay = if state == LaneState::Busy {
                    interval / 8
                } else {
                    interval
                };
                self.outage_credit = self.outage_credit.saturating_sub(decay);
                self.burst_tolerance =
                    (self.burst_tolerance.saturating_sub(decay.max(interval / 3)))
                        .max(MAX_WAIT / 4);
            }
        }
        self.estimator
            .add_sample(&self.limits, state, interval, drain.certified_bytes);
    }

    fn update_waits(&mut self, interval: Duration, measurements: &Measurements) {
        let selection_delay = self.limits.certification_delay / 2;
        // With this bound, lies from a quarter of the peers cannot push the gain below 1.
        let selection_lag = self
            .now
            .duration_since(measurements.selection_horizon + selection_delay / 2)
            .min(4 * TARGET_WAIT);
        let retained_fraction = selection_delay.div_duration_f64(selection_delay + interval);
        // Slow peers matter only if the quorum needs them, and then certificates are late.
        let quorum_wait = self
            .waits
            .get_quorum_job_wait()
            .min(self.get_certification_lag());
        self.transport_wait = (self
            .transport_wait
            .min(TARGET_WAIT)
            .mul_f64(retained_fraction))
        .max(self.waits.get_mean_wait(selection_lag))
        .max(quorum_wait);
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

    /// Returns the bundle bytes over which shares and fees are averaged.
    fn get_window_bytes(&self) -> f64 {
        2.0 * self.limits.certification_delay.as_secs_f64() * self.get_capacity()
    }

    fn count_backlog_bytes(&self) -> u64 {
        self.backlog.unselected_bytes + self.uncertified_bytes
    }

    pub fn get_certification_lag(&self) -> Duration {
        self.now
            .duration_since(self.drain_horizon + self.limits.certification_delay)
    }

    fn is_lane_paused(&self) -> bool {
        self.drain_time + self.limits.certification_delay / 2 < self.now
    }

    /// Returns whether the lane is paused, or drains the backlog of an outage.
    pub fn is_recovering(&self) -> bool {
        self.is_lane_paused() || !self.outage_credit.is_zero()
    }

    /// Returns whether the node's share limits its release.
    pub fn is_saturated(&self) -> bool {
        self.get_gain(Rank::default()) < GAIN_TOLERANCE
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
    fn compute_excess(&self, drain_s: f64) -> Duration {
        let drain_time = Duration::try_from_secs_f64(drain_s).unwrap_or(Duration::MAX);
        drain_time.saturating_sub(self.limits.certification_delay + self.outage_credit)
    }

    fn compute_lane_wait(&self, unselected_bytes: u64) -> Duration {
        self.compute_excess(
            (unselected_bytes + self.uncertified_bytes) as f64 / self.get_capacity(),
        )
    }

    /// Returns whether the next ranking blocks can carry an urgent transaction that EBs cannot,
    /// behind `own_bytes`.
    fn bypasses_lane(&self, rank: Rank, own_bytes: u64) -> bool {
        rank.is_urgent
            && self.is_lane_paused()
            && self.backlog.uncommitted.sum_from(rank.level) + own_bytes
                < self.limits.body_bytes_per_s * MAX_WAIT.as_secs()
    }

    /// Returns whether bundles at `level` overtake others. While fees rise, all new ones exceed the
    /// median, so the level must also be in the highest third of the node's admissions.
    pub fn has_priority(&self, level: FeeLevel) -> bool {
        level > self.median_level
            && 3 * self.admitted_fees.sum_above(level) <= self.admitted_fees.sum_amounts()
    }

    /// Returns how long a bundle of `rank` waits behind those that have reached this node.
    fn get_lane_wait(&self, rank: Rank) -> Duration {
        if self.bypasses_lane(rank, 0) {
            Duration::ZERO
        } else if self.has_priority(rank.level) {
            // A cheaper backlog of other nodes delays nothing. The node's own must not starve, so it limits the gain to 1.
            let own_wait = self
                .compute_lane_wait((self.in_flight_bytes as f64 / self.share) as u64)
                .min(2 * TARGET_WAIT);
            self.compute_lane_wait(self.backlog.priority_bytes)
                .max(own_wait)
                .min(self.lane_wait)
        } else {
            self.lane_wait
        }
    }

    fn get_gain(&self, rank: Rank) -> f64 {
        let lane_wait = self.get_lane_wait(rank);
        // Bundles that have spread delay no vote, so they count half.
        let wait = self.transport_wait + lane_wait / 2;
        TARGET_WAIT.div_duration_f64(wait) * (1.0 - lane_wait.div_duration_f64(MAX_WAIT))
    }

    /// Returns the transaction bytes that the node releases per second in `order`.
    pub fn get_release_rate(&self, order: QueueOrder, rank: Rank) -> f64 {
        let weight = self.release_weights[order as usize];
        let rank = if order == QueueOrder::Fee {
            rank
        } else {
            Rank::default()
        };
        let divisor = if self.is_lending_uplink { 3.0 } else { 1.0 };
        let max_rate = self.limits.release_bytes_per_s as f64 * self.compression_ratio / divisor;
        (weight * self.share * self.get_capacity() * self.get_gain(rank)).min(max_rate / 2.0)
    }

    /// Releases `size` bytes if the half of the release rate that belongs to `order` permits it.
    pub fn try_release(&mut self, order: QueueOrder, size: u64, rank: Rank) -> bool {
        let bytes_per_s = self.get_release_rate(order, rank);
        let allowance = &mut self.allowances[order as usize];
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

    /// Counts queued transactions as released, because another node has bundled its copies.
    pub fn charge_copies(&mut self, bytes: u64) {
        let max_debt = self.share * self.get_capacity() * TARGET_WAIT.as_secs_f64();
        for allowance in &mut self.allowances {
            allowance.bytes =
                (allowance.bytes - bytes as f64 / 2.0).max(allowance.bytes.min(-max_debt));
        }
    }

    /// Returns the node's transaction bytes that the network certifies per second.
    pub fn get_drain_rate(&self, rank: Rank) -> f64 {
        let gain = self.get_gain(rank);
        let share = self.share
            * 1.0_f64.clamp(
                gain / GAIN_TOLERANCE,
                gain * GAIN_TOLERANCE * GAIN_TOLERANCE,
            );
        self.get_capacity() * share.min(self.compression_ratio)
    }

    /// Returns the wait behind all of the node's transactions.
    fn compute_drain_wait(&self, sizes: &Sizes, rank: Rank) -> Duration {
        let own_bytes = sizes.unselected_bytes.sum_amounts() as f64;
        self.compute_excess(
            own_bytes / self.get_drain_rate(rank)
                + self.uncertified_bytes as f64 / self.get_capacity(),
        )
    }

    /// The rule of admission. Returns the predicted wait of a new transaction of `rank`, or `None` if it is refused.
    pub fn check_admission(&self, rank: Rank, sizes: &Sizes) -> Option<Duration> {
        let resource_wait = self.predict_resource_wait(rank, sizes);
        let own_wait = match self.bypasses_lane(rank, sizes.unselected_bytes.sum_from(rank.level)) {
            true => Duration::ZERO,
            false => self.predict_own_wait(rank, sizes),
        };
        // A busy node must not refuse a fee that most others admit. Its share grows with its wait.
        let tolerance = if self.waits.exceeds_median_floor(rank.level) {
            MAX_WAIT * 3 / 2
        } else {
            self.burst_tolerance
        };
        let has_room = own_wait < tolerance || !self.is_outbid(rank, own_wait);
        (has_room && resource_wait < MAX_WAIT).then(|| own_wait.max(resource_wait))
    }

    /// Returns whether recent admissions ahead of `rank` use all of the node's rate. That rate falls slowly
    /// with `own_wait`, because each dip in it refuses fees that were admitted a moment before.
    fn is_outbid(&self, rank: Rank, own_wait: Duration) -> bool {
        let relative_wait = own_wait.div_duration_f64(2 * MAX_WAIT);
        let max_rate = self.get_drain_rate(rank) * (1.0 - relative_wait * relative_wait);
        self.admitted_fees.sum_ahead(rank.level) as f64
            >= max_rate * (self.limits.certification_delay / 2).as_secs_f64()
    }

    /// Reports the node's waits to its peers.
    pub fn report_load(&mut self, effects: &mut Effects, load: HostLoad, sizes: &Sizes) {
        let own_wait = self.predict_own_wait(Rank::default(), sizes);
        let outbid_levels = (self.admitted_fees.iter_levels()).take_while(|&level| {
            self.is_outbid(
                Rank {
                    level,
                    ..Rank::default()
                },
                own_wait,
            )
        });
        let outbid_level = outbid_levels.last();
        let drain_wait = self.compute_drain_wait(sizes, Rank::default());
        self.waits
            .set_own_load(effects, load, drain_wait, outbid_level);
    }

    /// Returns the wait of a new transaction of `rank` behind the node's others.
    pub fn predict_own_wait(&self, rank: Rank, sizes: &Sizes) -> Duration {
        // No EB updates the share during an outage, so its error grows with the outage's backlog.
        let wait = (self
            .compute_drain_wait(sizes, rank)
            .saturating_sub(self.outage_credit))
        .min(MAX_OUTAGE);
        // If the queues of other nodes are shorter, this node's share will grow once they are empty.
        let min_wait = wait.mul_f64((self.get_drain_rate(rank) / self.get_capacity()).min(1.0));
        ((wait + self.waits.get_median_drain_wait()) / 2)
            .max(min_wait)
            .min(wait)
            .max(self.observed_wait)
    }

    /// Returns its wait behind all nodes' bundles, for the scarcest resource that it needs.
    pub fn predict_resource_wait(&self, rank: Rank, sizes: &Sizes) -> Duration {
        let predict_queue_wait = |queue: &ResourceQueue, own: &FeeHistogram, max_rate: u64| {
            let (amount, rate) = queue.measure_queue(rank.level, max_rate);
            // The node's own demand is in `queue` too, unless it is new. Its cheaper part counts half, so that rising fees reach a bound.
            let own_amount = (own.sum_amounts() + own.sum_from(rank.level)) as f64 / 2.0;
            Duration::from_secs_f64(
                amount / rate + (own_amount - amount).max(0.0) / max_rate.max(1) as f64,
            )
        };
        let mut wait = self.get_lane_wait(rank);
        if rank.is_ranking_only {
            wait = wait.max(predict_queue_wait(
                &self.backlog.bodies,
                &sizes.ranking_only_bytes,
                self.limits.body_bytes_per_s,
            ));
        }
        if rank.has_scripts {
            wait = wait.max(predict_queue_wait(
                &self.backlog.scripts,
                &sizes.script_work,
                self.limits.script_work_per_s,
            ));
        }
        wait
    }

    /// Returns a level up to which every new transaction is refused, if there is one.
    pub fn find_refused_level(&self, sizes: &Sizes) -> Option<FeeLevel> {
        let levels = std::iter::once(FeeLevel::default()).chain(self.admitted_fees.iter_levels());
        let is_refused = |level: &FeeLevel| {
            let rank = Rank {
                level: *level,
                is_urgent: true,
                ..Rank::default()
            };
            self.check_admission(rank, sizes).is_none()
        };
        levels.take_while(is_refused).last()
    }

    /// Returns whether scripts wait for over one EB, so that they need bundles of their own.
    pub fn has_script_backlog(&self) -> bool {
        let (work, _) = self.backlog.scripts.measure_queue(FeeLevel::default(), 0);
        work >= self.limits.max_eb_script_work as f64
    }

    /// Logs the estimates.
    pub fn log_estimates(&self, sizes: &Sizes) {
        tracing::debug!(
            capacity = self.get_capacity() as u64,
            share = self.share,
            transport_wait_ms = self.transport_wait.as_millis(),
            lane_wait_ms = self.lane_wait.as_millis(),
            lag_ms = self.get_certification_lag().as_millis(),
            credit_ms = self.outage_credit.as_millis(),
            unselected_bytes = self.backlog.unselected_bytes,
            uncertified_bytes = self.uncertified_bytes,
            queued_bytes = sizes.queued_bytes,
            in_flight_bytes = sizes.count_in_flight_bytes(),
            median_level = ?self.median_level,
            refused_level = ?self.find_refused_level(sizes),
            "measured the backlog"
        );
    }
}

/// Returns the weights of release by fee and by age, from the ages of the next transactions and the
/// ratio of this node's wait to that of its peers.
fn compute_release_weights(ages: [Duration; 2], relative_wait: f64) -> [f64; 2] {
    let [fee_age, oldest_age] = ages.map(|age| age.div_duration_f64(MAX_WAIT));
    let age_fraction = (oldest_age / 3.0).clamp(0.5, 2.0 / 3.0);
    // Nodes measure different waits. One that is losing the share at which it admitted its queue presses harder.
    let lateness = (fee_age + oldest_age) / 1.6;
    let total = ((lateness * lateness * lateness).max(1.0) * relative_wait)
        .clamp(0.5, 2.0 * GAIN_TOLERANCE);
    [total * (1.0 - age_fraction), total * age_fraction]
}
