//! Two other rules of admission, for the comparison in journal/admission.md.
//!
//! `SURGE_ADMISSION_RULE` selects one: `window` or `dagor`. They are off by default because they lose
//! that comparison. Turn one on only to repeat it.

use std::{sync::LazyLock, time::Duration};

use surge_consensus::Timestamp;

use super::fees::{FeeHistogram, FeeLevel};

static RULE: LazyLock<String> =
    LazyLock::new(|| std::env::var("SURGE_ADMISSION_RULE").unwrap_or_default());

/// A window of uncertified bytes that certification clocks, as acknowledgements clock TCP.
#[derive(Debug)]
pub(super) struct Window {
    pub window_bytes: f64,
    pub in_flight_bytes: f64,
    threshold_bytes: f64,
    decrease_time: Timestamp,
}

impl Window {
    pub fn new() -> Option<Self> {
        (*RULE == "window").then(|| Self {
            window_bytes: 0.0,
            in_flight_bytes: 0.0,
            threshold_bytes: f64::MAX,
            decrease_time: Timestamp::default(),
        })
    }

    /// `equal_bytes` is the window with which all pools together fill the lane.
    pub fn update_window(
        &mut self,
        now: Timestamp,
        certified_bytes: f64,
        is_late: bool,
        equal_bytes: f64,
        round_trip: Duration,
    ) {
        if is_late && self.decrease_time + round_trip <= now {
            self.decrease_time = now;
            self.window_bytes /= 2.0;
            self.threshold_bytes = self.window_bytes;
        } else if !is_late && 2.0 * (self.in_flight_bytes + certified_bytes) > self.window_bytes {
            self.window_bytes += certified_bytes
                * match self.window_bytes < self.threshold_bytes {
                    true => 1.0,
                    false => equal_bytes / 4.0 / self.window_bytes,
                };
        }
        let min_bytes = match self.threshold_bytes == f64::MAX {
            true => equal_bytes,
            false => equal_bytes / 8.0,
        };
        self.window_bytes = self.window_bytes.max(min_bytes);
    }
}

/// One admission level that follows the queueing delay, after WeChat's DAGOR.
#[derive(Debug, Default)]
pub(super) struct AdmissionLevel {
    offered: FeeHistogram,
    admitted_bytes: u64,
    level: FeeLevel,
    /// The part of the transactions at exactly `level` that is refused.
    refused_fraction: f64,
    update_time: Timestamp,
}

impl AdmissionLevel {
    pub fn new() -> Option<Self> {
        (*RULE == "dagor").then(Self::default)
    }

    pub fn try_admit(&mut self, level: FeeLevel, size: u64, random_byte: u8) -> bool {
        self.offered.add_amount(level, size);
        let is_admitted = level > self.level
            || level == self.level && f64::from(random_byte) >= 256.0 * self.refused_fraction;
        self.admitted_bytes += size * u64::from(is_admitted);
        is_admitted
    }

    /// Each second, admits 5% less while `is_overloaded`, and otherwise 1% of the offered load more.
    pub fn update_level(&mut self, now: Timestamp, is_overloaded: bool) {
        if now < self.update_time + Duration::from_secs(1) {
            return;
        }
        let Self {
            offered,
            admitted_bytes,
            ..
        } = std::mem::take(self);
        self.update_time = now;
        let total_bytes = offered.sum_amounts() as f64;
        let target_bytes = match is_overloaded {
            true => 0.95 * admitted_bytes as f64,
            false => admitted_bytes as f64 + 0.01 * total_bytes,
        };
        let mut higher_bytes = 0.0;
        for level in Vec::from_iter(offered.iter_levels()).into_iter().rev() {
            let bytes = offered.sum_from(level) as f64;
            if bytes > target_bytes {
                (self.level, self.refused_fraction) =
                    (level, (bytes - target_bytes) / (bytes - higher_bytes));
                break;
            }
            higher_bytes = bytes;
        }
    }
}
