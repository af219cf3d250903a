//! Measures the rate at which the network certifies a backlog, whichever resource limits it.

use std::{collections::BTreeMap, mem, time::Duration};

use surge_consensus::Timestamp;

use super::{
    batches::{AppliedBatch, BatchId, Views},
    lane::GAIN_TOLERANCE,
};
use crate::limits::MempoolLimits;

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

/// What one interval reveals about the capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LaneState {
    /// There is no backlog, so the capacity exceeds the load.
    Idle,
    /// The quorum is lost, which reveals nothing.
    Outage,
    /// A backlog drains. A pause may be followed by a burst of certificates.
    Busy,
    /// A backlog drains, and a pause is lost for good.
    Exhausted,
}

/// The bundle bytes that the network can certify per second.
#[derive(Clone, Debug)]
pub(super) struct CapacityEstimator {
    /// May exceed the release ceiling, because clipping each burst of certificates would bias it.
    bytes_per_s: f64,
    /// Time under a backlog that no sample has covered yet.
    unmeasured_s: f64,
    /// The recent rate of certification, with or without a backlog.
    drained_bytes_per_s: f64,
    /// Whether the estimate has returned to the release ceiling for lack of a backlog.
    is_assumed: bool,
}

impl CapacityEstimator {
    pub fn new(limits: &MempoolLimits) -> Self {
        Self {
            bytes_per_s: limits.release_bytes_per_s as f64,
            unmeasured_s: 0.0,
            drained_bytes_per_s: 0.0,
            is_assumed: true,
        }
    }

    pub fn get_rate(&self, limits: &MempoolLimits) -> f64 {
        self.bytes_per_s.min(limits.release_bytes_per_s as f64)
    }

    /// Records that `drained_bytes` were certified in the last `interval`.
    pub fn add_sample(
        &mut self,
        limits: &MempoolLimits,
        state: LaneState,
        interval: Duration,
        drained_bytes: u64,
    ) {
        let (period_s, interval_s) = (
            limits.certification_delay.as_secs_f64(),
            interval.as_secs_f64(),
        );
        let drained_bytes = drained_bytes as f64;
        self.drained_bytes_per_s =
            (self.drained_bytes_per_s * period_s + drained_bytes) / (period_s + interval_s);
        // While an assumption decays over several periods, the node admits minutes of backlog.
        self.is_assumed |= self.bytes_per_s >= limits.release_bytes_per_s as f64;
        if state == LaneState::Exhausted && mem::take(&mut self.is_assumed) {
            self.bytes_per_s = (self.bytes_per_s / GAIN_TOLERANCE).max(self.drained_bytes_per_s);
        }
        let unmeasured_s = std::mem::take(&mut self.unmeasured_s) + interval_s;
        let (sample_bytes, sample_s) = match state {
            LaneState::Idle => (self.bytes_per_s * interval_s, 0.0),
            LaneState::Outage => (0.0, 0.0),
            // A failed EB causes a pause. Spreading it over later samples keeps the estimate steady.
            LaneState::Busy => {
                let sample_s = unmeasured_s.min(4.0 * drained_bytes / self.bytes_per_s);
                self.unmeasured_s = unmeasured_s - sample_s;
                (drained_bytes, sample_s)
            }
            LaneState::Exhausted => (drained_bytes, unmeasured_s),
        };
        let period_s = period_s
            * match state {
                LaneState::Busy => 2.0,
                // A slow network certifies few EBs, so its samples need a longer history.
                LaneState::Exhausted => {
                    (limits.release_bytes_per_s as f64 / self.bytes_per_s / 2.0).clamp(1.0, 3.0)
                }
                _ => 1.0,
            };
        let max_rate =
            limits.release_bytes_per_s as f64 * if state == LaneState::Busy { 1.25 } else { 1.0 };
        self.bytes_per_s = ((self.bytes_per_s * period_s + sample_bytes) / (period_s + sample_s))
            .clamp(limits.min_capacity_bytes_per_s as f64, max_rate);
    }
}
