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
    capacity::MovingRatio,
    congestion::HostLoad,
    fees::{FeeHistogram, FeeLevel},
    lane::{GAIN_TOLERANCE, LaneMonitor, MAX_OUTAGE, MAX_WAIT, TARGET_WAIT},
    local::{QueueOrder, Rank, Sizes},
    pacer::{ReleasePacer, compute_release_weights},
    pool::ResourceQueue,
};
use crate::{Effects, limits::MempoolLimits};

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

#[derive(Debug)]
pub(super) struct AdmissionController {
    limits: MempoolLimits,
    pub lane: LaneMonitor,
    /// Limits release to a third of its highest rate.
    pub is_lending_uplink: bool,
    /// The mean wait that the age of the queue implies. It exceeds the prediction while a share falls.
    observed_wait: Duration,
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
    pacer: ReleasePacer,
}

impl AdmissionController {
    pub fn new(now: Timestamp, limits: MempoolLimits) -> Self {
        Self {
            limits,
            is_lending_uplink: false,
            observed_wait: Duration::ZERO,
            unlimited_time: now,
            selected_share: MovingRatio::default(),
            share: 1.0,
            in_flight_bytes: 0,
            release_weights: [0.5; 2],
            admitted_fees: FeeHistogram::default(),
            compression_ratio: 1.0,
            selected_fees: FeeHistogram::default(),
            median_level: FeeLevel::default(),
            pacer: ReleasePacer::default(),
            lane: LaneMonitor::new(now, limits),
        }
    }

    pub fn limits(&self) -> &MempoolLimits {
        &self.limits
    }

    pub fn median_level(&self) -> FeeLevel {
        self.median_level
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
        let interval = self.lane.advance_time(now, limits);
        self.limits = limits;
        self.compression_ratio = measurements.compression_ratio.max(1.0);
        self.selected_fees
            .limit_total(self.get_window_bytes() as u64);
        self.median_level = self.selected_fees.find_median();
        let own_wait = self.compute_drain_wait(measurements.sizes, Rank::default());
        self.lane.update_capacity(
            interval,
            measurements.views,
            measurements.selection_horizon,
            own_wait,
        );
        self.lane
            .update_waits(interval, measurements.selection_horizon);
        self.update_share(now, measurements);
        self.update_release(interval, measurements);
    }

    fn update_share(&mut self, now: Timestamp, measurements: &Measurements) {
        // A node whose load has just risen has bytes in flight before it has any in an EB. Later,
        // many bytes in flight only mean that its bundles spread slowly.
        if measurements.sizes.queued_bytes == 0 || !self.lane.is_saturated() {
            self.unlimited_time = now;
        }
        let is_load_new = now < self.unlimited_time + self.limits.certification_delay;
        let in_flight_bytes = measurements.sizes.count_in_flight_bytes();
        self.in_flight_bytes = in_flight_bytes;
        let network_bytes = self.lane.count_backlog_bytes().max(in_flight_bytes).max(1);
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
    }

    fn update_release(&mut self, interval: Duration, measurements: &Measurements) {
        let limits = self.limits;
        let ages = measurements
            .queue_ages
            .map(|age| age.saturating_sub(self.lane.outage_credit()));
        // A transaction that is queued again is old too, but leaves at once unless the network is saturated.
        self.observed_wait = (ages[QueueOrder::Age as usize] * 2 / 3).min(MAX_WAIT * 3 / 2)
            * self.lane.is_saturated().into();
        let relative_wait = (self
            .compute_drain_wait(measurements.sizes, Rank::default())
            .min(MAX_OUTAGE)
            + limits.certification_delay)
            .div_duration_f64(self.lane.waits.get_median_drain_wait() + limits.certification_delay);
        self.release_weights = compute_release_weights(ages, relative_wait);
        let period = limits.certification_delay / 2;
        self.admitted_fees.limit_total(
            (self.admitted_fees.sum_amounts() as f64 * period.div_duration_f64(period + interval))
                as u64,
        );

        let rates = [QueueOrder::Fee, QueueOrder::Age]
            .map(|order| self.get_release_rate(order, measurements.highest_rank));
        self.pacer.refill_allowances(interval, rates);
    }

    /// Returns the bundle bytes over which shares and fees are averaged.
    fn get_window_bytes(&self) -> f64 {
        2.0 * self.limits.certification_delay.as_secs_f64() * self.lane.get_capacity()
    }

    /// Returns whether the next ranking blocks can carry an urgent transaction that EBs cannot,
    /// behind `own_bytes`.
    fn bypasses_lane(&self, rank: Rank, own_bytes: u64) -> bool {
        rank.is_urgent
            && self.lane.is_lane_paused()
            && self.lane.backlog().uncommitted.sum_from(rank.level) + own_bytes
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
            // A cheaper backlog of other nodes delays nothing. The node's own
            // must not starve, so it limits the gain to 1.
            let own_wait = self
                .lane
                .compute_lane_wait((self.in_flight_bytes as f64 / self.share) as u64)
                .min(2 * TARGET_WAIT);
            self.lane
                .compute_lane_wait(self.lane.backlog().priority_bytes)
                .max(own_wait)
                .min(self.lane.lane_wait())
        } else {
            self.lane.lane_wait()
        }
    }

    fn get_gain(&self, rank: Rank) -> f64 {
        self.lane.compute_gain(self.get_lane_wait(rank))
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
        (weight * self.share * self.lane.get_capacity() * self.get_gain(rank)).min(max_rate / 2.0)
    }

    /// Releases `size` bytes if the half of the release rate that belongs to `order` permits it.
    pub fn try_release(&mut self, order: QueueOrder, size: u64, rank: Rank) -> bool {
        let bytes_per_s = self.get_release_rate(order, rank);
        self.pacer.try_take(order, size, bytes_per_s)
    }

    /// Counts queued transactions as released, because another node has bundled its copies.
    pub fn charge_copies(&mut self, bytes: u64) {
        let max_debt = self.share * self.lane.get_capacity() * TARGET_WAIT.as_secs_f64();
        self.pacer.charge_bytes(bytes, max_debt);
    }

    /// Returns the node's transaction bytes that the network certifies per second.
    pub fn get_drain_rate(&self, rank: Rank) -> f64 {
        let gain = self.get_gain(rank);
        let share = self.share
            * 1.0_f64.clamp(
                gain / GAIN_TOLERANCE,
                gain * GAIN_TOLERANCE * GAIN_TOLERANCE,
            );
        self.lane.get_capacity() * share.min(self.compression_ratio)
    }

    /// Returns the wait behind all of the node's transactions.
    fn compute_drain_wait(&self, sizes: &Sizes, rank: Rank) -> Duration {
        let own_bytes = sizes.unselected_bytes.sum_amounts() as f64;
        self.lane.compute_excess(
            own_bytes / self.get_drain_rate(rank)
                + self.lane.uncertified_bytes() as f64 / self.lane.get_capacity(),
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
        let tolerance = if self.lane.waits.exceeds_median_floor(rank.level) {
            MAX_WAIT * 3 / 2
        } else {
            self.lane.burst_tolerance()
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
        self.lane
            .waits
            .set_own_load(effects, load, drain_wait, outbid_level);
    }

    /// Returns the wait of a new transaction of `rank` behind the node's others.
    pub fn predict_own_wait(&self, rank: Rank, sizes: &Sizes) -> Duration {
        // No EB updates the share during an outage, so its error grows with the outage's backlog.
        let wait = (self
            .compute_drain_wait(sizes, rank)
            .saturating_sub(self.lane.outage_credit()))
        .min(MAX_OUTAGE);
        // If the queues of other nodes are shorter, this node's share will grow once they are empty.
        let min_wait =
            wait.mul_f64((self.get_drain_rate(rank) / self.lane.get_capacity()).min(1.0));
        ((wait + self.lane.waits.get_median_drain_wait()) / 2)
            .max(min_wait)
            .min(wait)
            .max(self.observed_wait + self.lane.transport_wait())
    }

    /// Returns its wait behind all nodes' bundles, for the scarcest resource that it needs.
    pub fn predict_resource_wait(&self, rank: Rank, sizes: &Sizes) -> Duration {
        let predict_queue_wait = |queue: &ResourceQueue, own: &FeeHistogram, max_rate: u64| {
            let (amount, rate) = queue.measure_queue(rank.level, max_rate);
            // The node's own demand is in `queue` too, unless it is new.
            // Its cheaper part counts half, so that rising fees reach a bound.
            let own_amount = (own.sum_amounts() + own.sum_from(rank.level)) as f64 / 2.0;
            Duration::from_secs_f64(
                amount / rate + (own_amount - amount).max(0.0) / max_rate.max(1) as f64,
            )
        };
        let mut wait = self.get_lane_wait(rank);
        if rank.is_ranking_only {
            wait = wait.max(predict_queue_wait(
                &self.lane.backlog().bodies,
                &sizes.ranking_only_bytes,
                self.limits.body_bytes_per_s,
            ));
        }
        if rank.has_scripts {
            wait = wait.max(predict_queue_wait(
                &self.lane.backlog().scripts,
                &sizes.script_work,
                self.limits.script_work_per_s,
            ));
        }
        wait
    }

    /// Returns a level up to which every new transaction is refused, if there is one.
    pub fn find_refused_level(&self, sizes: &Sizes) -> Option<FeeLevel> {
        let levels = std::iter::once(FeeLevel::default())
            .chain(self.admitted_fees.iter_levels())
            .chain([FeeLevel::MAX]);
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

    /// Logs the estimates.
    pub fn log_estimates(&self, sizes: &Sizes) {
        tracing::debug!(
            capacity = self.lane.get_capacity() as u64,
            share = self.share,
            transport_wait_ms = self.lane.transport_wait().as_millis(),
            lane_wait_ms = self.lane.lane_wait().as_millis(),
            lag_ms = self.lane.get_certification_lag().as_millis(),
            credit_ms = self.lane.outage_credit().as_millis(),
            unselected_bytes = self.lane.backlog().unselected_bytes,
            uncertified_bytes = self.lane.uncertified_bytes(),
            queued_bytes = sizes.queued_bytes,
            in_flight_bytes = sizes.count_in_flight_bytes(),
            median_level = ?self.median_level,
            refused_level = ?self.find_refused_level(sizes),
            "measured the backlog"
        );
    }
}
