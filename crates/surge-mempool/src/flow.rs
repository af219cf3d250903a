//! Decides which transactions are admitted, and which overtake the others.
//!
//! It combines the state of the `lane`, the node's `pacer`, its `overload` control and the `price`s.

use std::time::Duration;

use surge_consensus::{QueueReport, Timestamp};
use surge_core::limits::MempoolLimits;

use super::{
    batches::Views,
    fees::{FeeHistogram, FeeLevel},
    lane::{LaneMonitor, LaneState, MAX_OUTAGE, MAX_WAIT},
    local::{QueueClass, Rank, Sizes},
    overload::{MAX_BURST_WAIT, MAX_URGENT_BURST_WAIT, OverloadControl},
    pacer::{PRIORITY_FRACTION, QueueState, ReleasePacer},
    pool::ResourceQueue,
    price::{PriceEstimator, Prices},
};

/// A share lags behind a rising load, so a wait counts only up to this multiple of the queue's age.
/// At a load of L times the capacity, the true multiple is L.
const MAX_WAIT_PER_QUEUE_AGE: u32 = 8;

/// The measurements of one service interval.
pub(super) struct Measurements<'a> {
    pub views: &'a Views,
    pub sizes: &'a Sizes,
    pub selection_horizon: Timestamp,
    /// The time since the admission of the oldest queued transaction outside the backlog.
    pub queue_age: Duration,
    /// The same for those with an ancestor in the backlog.
    pub dependent_age: Duration,
    /// Size of the node's transactions, relative to that of its bundles.
    pub compression_ratio: f64,
    pub has_stake: bool,
    pub is_synced: bool,
}

#[derive(Debug)]
pub(super) struct AdmissionController {
    pub lane: LaneMonitor,
    pub pacer: ReleasePacer,
    pub price_estimator: PriceEstimator,
    overload: OverloadControl,
    queue_age: Duration,
    has_stake: bool,
}

impl AdmissionController {
    pub fn new(now: Timestamp, limits: MempoolLimits, measurements: &Measurements) -> Self {
        let mut controller = Self {
            lane: LaneMonitor::new(now, limits),
            pacer: ReleasePacer::default(),
            price_estimator: PriceEstimator::default(),
            overload: OverloadControl::default(),
            queue_age: Duration::ZERO,
            has_stake: false,
        };
        controller.update_estimates(now, limits, measurements);
        controller
    }

    pub fn limits(&self) -> &MempoolLimits {
        self.lane.limits()
    }

    pub fn prices(&self) -> &Prices {
        &self.price_estimator.prices
    }

    pub fn record_admission(&mut self, rank: Rank, size: u64) {
        self.overload.record_admission(rank, size);
        self.pacer.record_admission(size);
    }

    pub fn update_estimates(
        &mut self,
        now: Timestamp,
        limits: MempoolLimits,
        measurements: &Measurements,
    ) {
        let Measurements { views, sizes, .. } = *measurements;
        (self.queue_age, self.has_stake) = (measurements.queue_age, measurements.has_stake);
        let interval = self.lane.advance_time(now, limits);
        let is_overloaded = self.overload.is_overloaded();
        let horizon = measurements.selection_horizon;
        (self.lane).update_state(
            interval,
            views,
            horizon,
            is_overloaded,
            measurements.is_synced,
        );
        (self.pacer).update_share(&self.lane, views.get_context().committee.seats().len());
        let wait = self.predict_wait(sizes);
        let queue = QueueState {
            drain_time: self.compute_drain_time(sizes, QueueClass::New),
            age: self.queue_age,
            dependent_age: measurements.dependent_age,
        };
        let ratio = measurements.compression_ratio;
        (self.pacer).refill_allowances(&self.lane, interval, sizes, queue, ratio);
        let (drain_rate, has_price) = (self.get_drain_rate(), self.prices().lane_surplus > 0);
        (self.overload).update_floor(&self.lane, interval, wait, drain_rate, has_price);
    }

    /// Returns the node's transaction bytes that the network certifies per second under a backlog.
    pub fn get_drain_rate(&self) -> f64 {
        self.pacer.share() * self.lane.get_capacity()
    }

    fn compute_drain_time(&self, sizes: &Sizes, class: QueueClass) -> Duration {
        Duration::from_secs_f64(
            sizes.get_queued_bytes(class) as f64 / self.get_drain_rate().max(1.0),
        )
    }

    /// Returns the time until a new transaction without priority is certified. It omits an outage and
    /// its backlog, which must not cause a refusal.
    pub fn predict_wait(&self, sizes: &Sizes) -> Duration {
        if self.lane.state() != LaneState::Working {
            return Duration::ZERO;
        }
        let network_wait = self.lane.get_network_wait();
        let share_wait = (self.compute_drain_time(sizes, QueueClass::New))
            .div_f64(self.pacer.get_speedup())
            + network_wait.max(self.lane.get_lag().min(self.limits().certification_delay));
        let queued_bytes = sizes.get_queued_bytes(QueueClass::New) as f64;
        let min_wait = network_wait
            + Duration::from_secs_f64(queued_bytes / self.pacer.max_bytes_per_s().max(1.0));
        (share_wait.clamp(min_wait, min_wait + MAX_WAIT_PER_QUEUE_AGE * self.queue_age))
            .saturating_sub(self.lane.load.throttle_delay)
    }

    /// Returns whether `rank` pays more than most of what the lane has recently carried.
    pub fn has_priority(&self, rank: Rank) -> bool {
        let ordinary_level = self.prices().ordinary_level;
        rank.level > ordinary_level || rank.is_urgent && rank.level == ordinary_level
    }

    /// Returns whether `rank` may leave before older transactions. Once those have waited long, only
    /// the highest fees may, or the oldest would miss the minute.
    pub fn may_overtake(&self, rank: Rank) -> bool {
        rank.level > FeeLevel::default() && (self.queue_age < MAX_WAIT || self.has_priority(rank))
    }

    /// Returns the bytes of the highest fees that may be uncommitted without waiting for each other.
    fn get_urgent_bytes(&self) -> f64 {
        let limits = self.limits();
        let body_period = if self.lane.is_paused() {
            MAX_WAIT
        } else {
            limits.certification_delay
        };
        (self.lane.get_window_bytes() / 32.0)
            .max(limits.body_bytes_per_s as f64 * body_period.as_secs_f64())
    }

    /// Returns whether `rank` is among the few highest fees of the whole network, behind `own_bytes`
    /// of this node. Those need no share. Without a quorum, they are what ranking blocks carry next.
    pub fn is_among_highest(&self, rank: Rank, own_bytes: &FeeHistogram) -> bool {
        let count_bytes = |bytes: &FeeHistogram| bytes.sum_from(rank.level) as f64;
        self.has_priority(rank)
            && (rank.is_urgent || self.lane.is_paused())
            && count_bytes(&self.lane.backlog.uncommitted).max(count_bytes(own_bytes))
                < self.get_urgent_bytes()
    }

    /// Returns whether `rank` is among the highest fees of this node's share, behind `own_bytes`.
    /// Declared fees in other nodes' bundles cannot take that away.
    fn is_among_own_highest(&self, rank: Rank, own_bytes: &FeeHistogram) -> bool {
        self.has_priority(rank)
            && (own_bytes.sum_from(rank.level) as f64)
                < 2.0 * self.pacer.share() * self.get_urgent_bytes()
    }

    /// Returns the lowest level that is admitted without priority. Pools leave a margin below the
    /// common floor, so that it can fall. Most of them must admit what a node without stake forwards.
    fn get_floor(&self) -> FeeLevel {
        let common_surplus = self.prices().floor.get_surplus();
        let margin = common_surplus.div_ceil(8) * u64::from(self.has_stake);
        let (mut own_floor, ordinary_level) =
            (self.overload.get_floor(), self.prices().ordinary_level);
        // One node's floor is noisy, and must not refuse the highest fees of the network.
        if ordinary_level > FeeLevel::default() {
            own_floor = own_floor.min(FeeLevel::from_surplus(
                ordinary_level.get_outbidding_surplus(),
            ));
        }
        FeeLevel::from_surplus(common_surplus - margin).max(own_floor)
    }

    /// Returns a level below which every new transaction is refused.
    pub fn get_published_floor(&self, sizes: &Sizes) -> FeeLevel {
        let max_floor = self.prices().ordinary_level.max(FeeLevel::LOWEST_BID);
        match self.is_queue_full(sizes) {
            true => max_floor,
            false => self.get_floor().min(max_floor),
        }
    }

    /// Returns what the node states in its bundles, or `None` unless its clients wait.
    pub fn get_queue_report(&self, sizes: &Sizes) -> Option<QueueReport> {
        let wait = self.compute_drain_time(sizes, QueueClass::New);
        let report = QueueReport {
            wait_s: wait.min(MAX_BURST_WAIT * 2).as_secs() as u8,
            floor: self.overload.get_floor().to_code(),
        };
        (report != QueueReport::default()).then_some(report)
    }

    /// Returns whether this node and the median origin refuse more than the minimum fee.
    pub fn has_common_floor(&self) -> bool {
        self.overload.is_overloaded() && self.prices().floor > FeeLevel::default()
    }

    fn is_queue_full(&self, sizes: &Sizes) -> bool {
        match self.lane.state() {
            LaneState::LongOutage => true,
            _ => {
                self.predict_wait(sizes) >= MAX_BURST_WAIT
                    || self.compute_drain_time(sizes, QueueClass::Dependent) >= 2 * MAX_OUTAGE
            }
        }
    }

    /// The rule of admission. Returns the longest time for which a new transaction of `rank` is
    /// expected to wait beyond the certification delay, or `None` if it is refused.
    pub fn check_admission(&self, rank: Rank, sizes: &Sizes) -> Option<Duration> {
        let resource_wait = self.predict_resource_wait(rank, sizes);
        let lane_wait = if self.is_among_highest(rank, &sizes.unselected_bytes)
            || self.is_among_own_highest(rank, &sizes.unselected_bytes)
        {
            Duration::ZERO
        } else if rank.level >= self.get_floor() && !self.is_queue_full(sizes) {
            // The highest fees overtake it.
            (self.predict_wait(sizes) * 5 / 4).saturating_sub(self.limits().certification_delay)
        } else {
            self.predict_overtaking_wait(rank, sizes)?
        };
        (resource_wait < MAX_WAIT).then(|| lane_wait.max(2 * resource_wait))
    }

    /// Returns the wait of an urgent transaction behind those of this node that pay as much, or
    /// `None` if they fill the part of its share that overtakes.
    fn predict_overtaking_wait(&self, rank: Rank, sizes: &Sizes) -> Option<Duration> {
        // Higher fees that arrive later take the rest.
        let bytes_per_s = self.get_drain_rate() * (PRIORITY_FRACTION * 2.0 / 3.0);
        let wait_s = sizes.unselected_bytes.sum_from(rank.level) as f64 / bytes_per_s.max(1.0);
        let wait = Duration::from_secs_f64(wait_s);
        let can_overtake = rank.is_urgent && self.has_priority(rank) && !self.lane.is_paused();
        (can_overtake && rank.level >= self.get_floor() && wait < MAX_URGENT_BURST_WAIT)
            .then_some(wait)
    }

    /// Returns the wait behind all nodes' bundles for ranking blocks or script work, if `rank` needs them.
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
        let (backlog, limits, mut wait) = (&self.lane.backlog, self.limits(), Duration::ZERO);
        if rank.is_ranking_only {
            let (own, rate) = (&sizes.ranking_only_bytes, limits.body_bytes_per_s);
            wait = predict_queue_wait(&backlog.bodies, own, rate);
        }
        if rank.has_scripts {
            let (own, rate) = (&sizes.script_work, limits.script_work_per_s);
            wait = wait.max(predict_queue_wait(&backlog.scripts, own, rate));
        }
        wait
    }

    pub fn log_estimates(&self, sizes: &Sizes, slowdown: f64) {
        tracing::debug!(
            state = ?self.lane.state(),
            capacity = self.lane.get_capacity() as u64,
            share = self.pacer.share(),
            lag_ms = self.lane.get_lag().as_millis(),
            is_late = self.lane.is_late(),
            has_spare_capacity = self.lane.has_spare_capacity(),
            is_quorum_slow = self.lane.is_quorum_slow(),
            is_reported_slow = self.lane.slow_quorum.is_quorum_slow(),
            slowdown,
            download_backlog_bytes = self.lane.load.download_backlog_bytes,
            job_wait_ms = self.lane.load.job_wait.as_millis(),
            unselected_bytes = self.lane.backlog.unselected_bytes,
            uncertified_bytes = self.lane.uncertified_bytes(),
            queued_bytes = sizes.count_queued_bytes(),
            new_bytes = sizes.get_queued_bytes(QueueClass::New),
            requested_bytes = sizes.get_queued_bytes(QueueClass::Requested),
            dependent_bytes = sizes.get_queued_bytes(QueueClass::Dependent),
            backlog_bytes = sizes.get_queued_bytes(QueueClass::Backlog),
            in_flight_bytes = sizes.in_flight_bytes.sum_amounts(),
            wait_ms = self.predict_wait(sizes).as_millis(),
            own_floor = self.overload.get_floor().get_surplus(),
            common_floor = self.prices().floor.get_surplus(),
            lane_surplus = self.prices().lane_surplus,
            "measured the backlog"
        );
    }
}
