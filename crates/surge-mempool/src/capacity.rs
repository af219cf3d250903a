//! Measures the rate at which the network certifies a backlog, whichever resource limits it.

use std::{collections::BTreeMap, mem, time::Duration};

use surge_consensus::Timestamp;
use surge_core::limits::MempoolLimits;

use super::batches::{AppliedBatch, BatchId, Views};

/// The ratio of two byte counts over their recent history.
#[derive(Debug, Default)]
pub(super) struct MovingRatio {
    numerator: f64,
    denominator: f64,
}

impl MovingRatio {
    /// Adds a sample, and scales the history down to a denominator of at most `window`.
    pub fn add_sample(&mut self, numerator: u64, denominator: u64, window: f64) {
        let total = self.denominator + denominator as f64;
        let scale = window / total.max(window);
        self.numerator = (self.numerator + numerator as f64) * scale;
        self.denominator = total * scale;
    }

    /// Returns `None` before the first sample.
    pub fn get_ratio(&self) -> Option<f64> {
        (self.denominator > 0.0).then(|| self.numerator / self.denominator)
    }
}

#[derive(Debug, Default)]
struct EbProgress {
    creation_time: Timestamp,
    /// The pool's selection horizon when the EB had been validated.
    selection_horizon: Option<Timestamp>,
    is_certified: bool,
    is_drained: bool,
}

/// Counts each certified EB once. One that is invalid or on another branch drains nothing.
#[derive(Debug, Default)]
pub(super) struct DrainMeter {
    ebs: BTreeMap<BatchId, EbProgress>,
    drain: Drain,
}

/// The progress of certification.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Drain {
    /// Bundle bytes that were certified since the previous measurement.
    pub certified_bytes: u64,
    /// Bundle bytes of the live branch, from its first uncertified EB on.
    pub uncertified_bytes: u64,
    /// The newest selection horizon of those certified EBs.
    pub horizon: Timestamp,
}

impl DrainMeter {
    fn get_progress(&mut self, now: Timestamp, id: BatchId) -> &mut EbProgress {
        self.ebs.entry(id).or_insert_with(|| EbProgress {
            creation_time: now,
            ..EbProgress::default()
        })
    }

    pub fn record_certificate(&mut self, now: Timestamp, id: BatchId) {
        self.get_progress(now, id).is_certified = true;
    }

    /// Counts the validated `batch` if it is certified, and returns whether it is.
    pub fn drain_batch(
        &mut self,
        now: Timestamp,
        batch: AppliedBatch,
        selection_horizon: Timestamp,
    ) -> bool {
        let progress = self.get_progress(now, batch.id);
        let (horizon, is_certified) = (
            *progress.selection_horizon.get_or_insert(selection_horizon),
            progress.is_certified,
        );
        if is_certified && !mem::replace(&mut progress.is_drained, true) {
            self.drain.certified_bytes += batch.bundle_bytes;
            self.drain.horizon = self.drain.horizon.max(horizon);
        }
        is_certified
    }

    /// Returns the progress since the last call, and forgets the EBs that are older than `max_age`.
    pub fn measure_drain(
        &mut self,
        now: Timestamp,
        views: &Views,
        selection_horizon: Timestamp,
        max_age: Duration,
    ) -> Drain {
        self.ebs
            .retain(|_, progress| now <= progress.creation_time + max_age);
        self.drain.uncertified_bytes = (views.iter_uncommitted())
            .skip_while(|batch| self.drain_batch(now, *batch, selection_horizon))
            .map(|batch| batch.bundle_bytes)
            .sum();
        mem::take(&mut self.drain)
    }
}

/// What one service interval shows of the lane.
#[derive(Clone, Copy, Debug)]
pub(super) struct LaneSample {
    pub interval: Duration,
    pub certified_bytes: u64,
    /// The part of the base rate that the lag permits.
    pub gain: f64,
    /// Whether the quorum is lost, or has just returned.
    pub is_outage: bool,
    /// Whether bundles wait, and the quorum is short of CPU time.
    pub is_quorum_slow: bool,
}

/// The bundle bytes that the network can certify per second: the base rate times the recent gain.
///
/// The base rate is the node's limit, unless the quorum reports a CPU shortage. It does not follow the
/// certified rate, which release has throttled if certificates were late for any other reason.
#[derive(Debug)]
pub(super) struct CapacityEstimator {
    /// The moving average of the gain outside outages, up to 1.
    recent_gain: f64,
    /// The moving average of the certified rate, with or without a backlog.
    recent_rate: f64,
    /// The estimate while the quorum is slow, and the time since it last was.
    slow_quorum: Option<(f64, Duration)>,
}

impl CapacityEstimator {
    pub fn new() -> Self {
        Self {
            recent_gain: 1.0,
            recent_rate: 0.0,
            slow_quorum: None,
        }
    }

    pub fn recent_rate(&self) -> f64 {
        self.recent_rate
    }

    pub fn get_base_rate(&self, limits: &MempoolLimits) -> f64 {
        let slow_rate = self.slow_quorum.map_or(f64::INFINITY, |(rate, _)| rate);
        slow_rate.clamp(
            limits.min_capacity_bytes_per_s as f64,
            limits.release_bytes_per_s as f64,
        )
    }

    pub fn get_rate(&self, limits: &MempoolLimits) -> f64 {
        match self.slow_quorum {
            Some(_) => self.get_base_rate(limits),
            None => (self.get_base_rate(limits) * self.recent_gain)
                .max(limits.min_capacity_bytes_per_s as f64),
        }
    }

    pub fn add_sample(&mut self, limits: &MempoolLimits, sample: LaneSample) {
        let weight =
            (sample.interval).div_duration_f64(limits.certification_delay + sample.interval);
        self.recent_gain = match sample.is_outage {
            true => 1.0,
            false => (self.recent_gain + weight * (sample.gain - self.recent_gain)).min(1.0),
        };
        self.update_slow_rate(limits, sample);
    }

    /// A slow quorum would need a lag of minutes to throttle release, so its rate is measured. That is
    /// discarded with the reports, which may have hidden an outage.
    fn update_slow_rate(&mut self, limits: &MempoolLimits, sample: LaneSample) {
        let (delay, max_rate) = (
            limits.certification_delay,
            limits.release_bytes_per_s as f64,
        );
        let update_average = |rate: f64, period: Duration| {
            (rate * period.as_secs_f64() + sample.certified_bytes as f64)
                / (period + sample.interval).as_secs_f64()
        };
        self.recent_rate = update_average(self.recent_rate, delay);
        let current_rate = self.get_rate(limits);
        self.slow_quorum = match (self.slow_quorum, sample.is_quorum_slow) {
            (None, false) => None,
            (None, true) => Some((self.recent_rate.max(current_rate / 4.0), Duration::ZERO)),
            (Some((rate, age)), false) => (age < delay).then_some((rate, age + sample.interval)),
            (Some((rate, _)), true) => {
                // A slow network certifies few EBs, so its samples need a longer history.
                let period = delay.mul_f64((max_rate / current_rate / 2.0).clamp(1.0, 3.0));
                Some((update_average(rate, period), Duration::ZERO))
            }
        };
    }
}
