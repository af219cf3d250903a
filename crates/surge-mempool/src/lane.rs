//! The state of the lane as this node sees it: its capacity, its backlog, and whether it has an outage.

use std::time::Duration;

use surge_consensus::Timestamp;
use surge_core::limits::MempoolLimits;

use super::{
    batches::Views,
    capacity::{CapacityEstimator, DrainMeter, LaneSample},
    pool::Backlog,
    slow_quorum::SlowQuorumDetector,
};

/// The longest wait of bundles in the network: for a quorum, for ranking blocks, or for script work.
pub(super) const MAX_WAIT: Duration = Duration::from_secs(20);
/// Wait of bundles for a link or a worker that only keeps it busy. Any more is congestion.
pub(super) const TARGET_WAIT: Duration = Duration::from_millis(750);
/// The part of an outage in which nothing is refused: a minute, and the return of the quorum.
pub(super) const MAX_OUTAGE: Duration = Duration::from_secs(80);
/// A surge leaves about this fraction of the capacity for the backlog of an outage.
pub(super) const SPARE_DIVISOR: u32 = 8;

/// The lowest gain that this node's own link and workers can cause. Offers are only claims, and
/// nodes see different amounts of them.
const MIN_HOST_GAIN: f64 = 0.7;
/// The backlog of an outage fills the capacity only at a lag of three eighths of the certification delay.
const BACKLOG_GAIN_MARGIN: f64 = 0.45;

/// What other components have measured of this node's load.
#[derive(Clone, Copy, Debug, Default)]
pub struct HostLoad {
    /// Size of the bundles that peers hold and this node has not downloaded.
    pub download_backlog_bytes: u64,
    /// Time for which bundles and EBs wait for a worker.
    pub job_wait: Duration,
    /// Whether peers have little room left for this node's unreferenced bundles.
    pub is_near_origin_limit: bool,
    /// Whether a peer that catches up needs most of the uplink.
    pub is_release_throttled: bool,
    /// The wait that such peers have added to the node's queue. It is bounded, and no overload.
    pub throttle_delay: Duration,
    /// Time since the quorum last certified a checkpoint.
    pub checkpoint_age: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LaneState {
    /// The quorum certifies, at whatever rate.
    Working,
    /// The quorum is lost, or still certifies the bundles that waited for it. Admissions join the backlog.
    Outage,
    /// The quorum is lost, and the backlog has its greatest size.
    LongOutage,
}

#[derive(Debug)]
pub(super) struct LaneMonitor {
    limits: MempoolLimits,
    pub slow_quorum: SlowQuorumDetector,
    /// Whether peers report a slow quorum, and it is not absent.
    is_quorum_slow: bool,
    /// When the quorum was last absent, which stops checkpoints too.
    absence_time: Timestamp,
    pub drain_meter: DrainMeter,
    pub backlog: Backlog,
    pub load: HostLoad,
    estimator: CapacityEstimator,
    state: LaneState,
    /// The time in [`LaneState::Outage`] whose backlog may not have drained yet.
    outage_duration: Duration,
    /// The longest time for which the bundles that waited for the quorum may still drain.
    recovery_time: Duration,
    /// Whether the current outage is so long that its queue would delay new transactions for minutes.
    leaves_backlog: bool,
    uncertified_bytes: u64,
    /// The bundles that were sealed before this time are certified or skipped.
    drain_horizon: Timestamp,
    /// The age of the median bundle of the last certified EB, at its certification.
    certified_age: Duration,
    certificate_time: Timestamp,
    /// When the network last held more than ranking blocks carry.
    busy_time: Timestamp,
    /// When the node was last not synced.
    unsynced_time: Timestamp,
    /// The time for which the process has run since an EB was certified, or none was needed.
    pause: Duration,
    /// When the last outage ended.
    resume_time: Timestamp,
    now: Timestamp,
}

impl LaneMonitor {
    pub fn new(now: Timestamp, limits: MempoolLimits) -> Self {
        Self {
            limits,
            slow_quorum: SlowQuorumDetector::default(),
            is_quorum_slow: false,
            absence_time: Timestamp::default(),
            drain_meter: DrainMeter::default(),
            backlog: Backlog::default(),
            load: HostLoad::default(),
            estimator: CapacityEstimator::new(),
            state: LaneState::Working,
            outage_duration: Duration::ZERO,
            recovery_time: Duration::ZERO,
            leaves_backlog: false,
            uncertified_bytes: 0,
            drain_horizon: now,
            certified_age: Duration::ZERO,
            certificate_time: Timestamp::default(),
            busy_time: Timestamp::default(),
            unsynced_time: now,
            pause: Duration::ZERO,
            resume_time: Timestamp::default(),
            now,
        }
    }

    pub fn limits(&self) -> &MempoolLimits {
        &self.limits
    }

    pub fn state(&self) -> LaneState {
        self.state
    }

    pub fn is_quorum_slow(&self) -> bool {
        self.is_quorum_slow
    }

    /// Returns whether checkpoints have stopped, or have only just resumed.
    pub fn has_absent_voters(&self) -> bool {
        self.now < self.absence_time + self.limits.certification_delay
    }

    pub fn leaves_backlog(&self) -> bool {
        self.leaves_backlog
    }

    pub fn resume_time(&self) -> Timestamp {
        self.resume_time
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

    pub fn update_state(
        &mut self,
        interval: Duration,
        views: &Views,
        selection_horizon: Timestamp,
        is_overloaded: bool,
        is_synced: bool,
    ) {
        let (now, delay) = (self.now, self.limits.certification_delay);
        let drain =
            (self.drain_meter).measure_drain(now, views, selection_horizon, MAX_OUTAGE + delay);
        self.uncertified_bytes = drain.uncertified_bytes;
        self.drain_horizon = self.drain_horizon.max(drain.horizon);
        self.pause += interval;
        if drain.horizon > Timestamp::default() {
            self.certified_age = now.duration_since(drain.horizon);
        }
        if !is_synced {
            self.unsynced_time = now;
        }
        if drain.certified_bytes > 0 {
            (self.pause, self.certificate_time) = (Duration::ZERO, now);
        }
        // Unexamined bundles may be spam, which no producer announces.
        let is_certifying = now < self.certificate_time + delay;
        let unverified_bytes = self.backlog.unexamined_bytes * u64::from(!is_certifying);
        if self.count_network_bytes() - unverified_bytes
            > self.limits.min_capacity_bytes_per_s * delay.as_secs()
        {
            self.busy_time = now;
        } else if self.busy_time + delay / 4 < now {
            // Ranking blocks carry the load. A shorter gap is only the time between two EBs.
            (self.drain_horizon, self.pause) = (now, Duration::ZERO);
            self.certified_age = Duration::ZERO;
        }
        let is_quorum_slow = self.update_slow_verdict();
        // An overloaded network must not admit more after each failed EB.
        let is_quorum_lost = self.pause > delay * if is_overloaded { 3 } else { 1 };
        let is_quorum_lost = is_quorum_lost && !is_quorum_slow;
        // A node that was absent sees only the age of what the quorum certifies.
        let has_missed_outage = self.state == LaneState::Working
            && now < self.unsynced_time + MAX_WAIT
            && self.certified_age > MAX_WAIT;
        self.recovery_time = if is_quorum_lost || has_missed_outage {
            let outage_time = self
                .pause
                .max(self.certified_age * has_missed_outage.into());
            outage_time.clamp(self.recovery_time, 2 * MAX_WAIT)
        } else if !is_quorum_slow && self.get_network_wait().max(self.certified_age) > delay {
            self.recovery_time.saturating_sub(interval)
        } else {
            Duration::ZERO
        };
        self.state = match self.pause.max(self.outage_duration / 2) < MAX_OUTAGE {
            true if !self.recovery_time.is_zero() => LaneState::Outage,
            false if is_quorum_lost => LaneState::LongOutage,
            _ => LaneState::Working,
        };
        self.leaves_backlog = self.state != LaneState::Working
            && (self.leaves_backlog || self.recovery_time > 2 * delay);
        self.outage_duration = match self.state {
            LaneState::Outage => self.outage_duration + interval,
            LaneState::LongOutage => self.outage_duration,
            LaneState::Working => self
                .outage_duration
                .saturating_sub(interval / SPARE_DIVISOR),
        };
        if self.state != LaneState::Working {
            self.resume_time = now;
        }
        let sample = LaneSample {
            interval,
            certified_bytes: drain.certified_bytes,
            gain: match self.is_paused() && self.get_lag() < self.pause + delay {
                true => 1.0,
                false => self.compute_lag_gain(),
            },
            is_outage: self.state != LaneState::Working,
            is_quorum_slow: is_quorum_slow && self.count_network_bytes() > 0,
        };
        self.estimator.add_sample(&self.limits, sample);
    }

    /// Hosts are busy while nodes restart, and a slow quorum still votes for checkpoints. So reports
    /// of a shortage must not hide an outage that has stopped those.
    fn update_slow_verdict(&mut self) -> bool {
        let (now, delay) = (self.now, self.limits.certification_delay);
        if self.load.checkpoint_age > 2 * delay {
            self.absence_time = now;
        }
        let is_voting = !self.is_paused() || self.load.checkpoint_age + delay / 2 < self.pause;
        self.is_quorum_slow = self.slow_quorum.is_quorum_slow()
            && self.absence_time + MAX_WAIT < now
            && (self.is_quorum_slow || is_voting);
        self.is_quorum_slow
    }

    /// Returns the bundle bytes that the network can certify per second.
    pub fn get_capacity(&self) -> f64 {
        self.estimator.get_rate(&self.limits)
    }

    /// Returns the bundle bytes that the network may hold without delaying any certificate.
    pub fn get_window_bytes(&self) -> f64 {
        self.get_capacity() * self.limits.certification_delay.as_secs_f64()
    }

    /// Returns the size of the valid, uncertified bundles that have reached this node.
    pub fn count_network_bytes(&self) -> u64 {
        self.backlog.unselected_bytes + self.uncertified_bytes
    }

    /// Returns the time in which the quorum certifies those.
    pub fn get_network_wait(&self) -> Duration {
        Duration::from_secs_f64(self.count_network_bytes() as f64 / self.get_capacity())
    }

    /// Returns whether certification takes longer than it can without a backlog.
    pub fn is_late(&self) -> bool {
        self.get_lag() > self.limits.certification_delay
    }

    /// Returns the age of the bundles that the quorum certifies next.
    pub fn get_lag(&self) -> Duration {
        self.now.duration_since(self.drain_horizon)
    }

    pub fn is_paused(&self) -> bool {
        self.pause > self.limits.certification_delay / 2
    }

    /// Returns whether this node has seen an outage whose backlog may not have drained.
    pub fn follows_outage(&self) -> bool {
        self.now < self.resume_time + MAX_OUTAGE * SPARE_DIVISOR
    }

    /// Like [`Self::follows_outage`], but the node may also have missed that outage.
    pub fn may_have_backlog(&self) -> bool {
        self.follows_outage() || self.now < self.unsynced_time + MAX_OUTAGE * SPARE_DIVISOR
    }

    /// Returns the time for which bundles wait for this node's downlink.
    pub fn get_download_wait(&self) -> Duration {
        Duration::from_secs_f64(
            self.load.download_backlog_bytes as f64 / self.limits.release_bytes_per_s as f64,
        )
    }

    /// Returns the time for which bundles wait for this node's link or workers.
    fn get_host_wait(&self) -> Duration {
        self.get_download_wait().max(self.load.job_wait)
    }

    fn is_host_congested(&self) -> bool {
        self.get_host_wait() > TARGET_WAIT
    }

    /// Returns the rate that [`Self::compute_gains`] multiplies.
    pub fn get_base_rate(&self) -> f64 {
        self.estimator.get_base_rate(&self.limits)
    }

    /// Returns 1 at a lag of the certification delay, and 1/2 at three times that. A long lag may be
    /// latency and no queue, so it never stops release, but the network holds at most two windows.
    fn compute_lag_gain(&self) -> f64 {
        2.0 / (1.0 + (self.get_lag()).div_duration_f64(self.limits.certification_delay))
    }

    /// Returns the parts of the base rate that new transactions, and the backlog of an outage, may fill.
    /// The backlog yields before a link is congested, so that new transactions still leave at once.
    /// That ends once a dependent has waited for `dependent_age` > [`MAX_WAIT`], because the congestion
    /// may be this node's alone, which its release cannot reduce.
    pub fn compute_gains(&self, dependent_age: Duration) -> [f64; 2] {
        let (delay, spare) = (
            self.limits.certification_delay,
            1.0 / f64::from(SPARE_DIVISOR),
        );
        let lag_gain = match self.state {
            LaneState::Working => self.compute_lag_gain(),
            _ if self.is_paused() => 0.0,
            // The lag still measures the outage, so only the volume counts.
            _ => 2.0 * (1.0 - self.get_network_wait().div_duration_f64(delay)),
        };
        let host_fraction = self.get_host_wait().div_duration_f64(TARGET_WAIT);
        let min_host_gain = MIN_HOST_GAIN * f64::from(dependent_age > MAX_WAIT);
        let gains = [
            lag_gain.min((1.0 + spare * (2.0 - host_fraction)).max(MIN_HOST_GAIN)),
            (lag_gain - BACKLOG_GAIN_MARGIN).min((1.4 - 0.75 * host_fraction).max(min_host_gain)),
        ];
        // Only new bundles can show that the lag has ended.
        gains.map(|gain| gain.max(spare * f64::from(!self.is_paused())))
    }

    /// Returns whether the network holds almost no bundles, with or without a quorum.
    pub fn is_network_empty(&self) -> bool {
        !self.is_host_congested()
            && self.get_network_wait() < self.limits.certification_delay / SPARE_DIVISOR
    }

    /// Returns whether half of the capacity has recently been certified.
    pub fn is_half_full(&self) -> bool {
        2.0 * self.estimator.recent_rate() >= self.get_capacity()
    }

    /// Returns whether the network takes more than the nodes' shares. The links are idle in an outage,
    /// so they spread what the byte budget permits in one burst, unless checkpoints have stopped too:
    /// absent voters must download all of that before any new transaction.
    pub fn has_spare_capacity(&self) -> bool {
        let (delay, wait) = (self.limits.certification_delay, self.get_network_wait());
        !self.is_host_congested()
            && match (self.is_paused(), self.state) {
                (false, _) => wait.max(self.get_lag()) < delay,
                (true, LaneState::Working) => wait < delay,
                (true, _) if self.load.checkpoint_age > delay => wait < delay,
                (true, _) => wait < delay.max(MAX_WAIT) && self.pause < delay + MAX_WAIT,
            }
    }

    /// Returns whether requested parents may leave beyond the node's share. Any peer can request a whole
    /// backlog, and offers reveal that flood long before the certificates do.
    pub fn has_room_for_requests(&self) -> bool {
        !self.is_late() && !self.has_long_backlog() && self.get_host_wait() < 3 * TARGET_WAIT
    }

    /// Returns whether bundles wait, so that a higher fee gains time.
    pub fn has_backlog(&self) -> bool {
        self.is_late() || self.is_saturated()
    }

    /// Returns whether they wait for a link, a worker or the byte budget.
    pub fn is_saturated(&self) -> bool {
        self.is_host_congested() || self.has_long_backlog()
    }

    /// Returns whether the network holds most of what it certifies within the certification delay.
    pub fn has_long_backlog(&self) -> bool {
        self.get_network_wait() > self.limits.certification_delay * 3 / 4
    }

    /// Returns the time after which a bundle that has not arrived is lost rather than delayed.
    pub fn get_retry_timeout(&self) -> Duration {
        self.limits.diffusion_timeout * (1 + u32::from(self.is_saturated()))
    }

    /// Returns whether scripts wait for over one EB, so that they need bundles of their own.
    pub fn has_script_backlog(&self) -> bool {
        let (work, _) = self.backlog.scripts.measure_queue(Default::default(), 0);
        work >= self.limits.max_eb_script_work as f64
    }
}
