//! The wall clock, as the time of a run.

use std::time::Duration;

use surge_consensus::Timestamp;
use surge_node::get_time;

use crate::record::{RunTime, convert_to_run_time};

/// Measures time from the start of slot 0.
#[derive(Clone, Copy, Debug)]
pub struct RunClock {
    pub start_time_s: u64,
}

impl RunClock {
    /// The current time, or 0 before the chain starts.
    pub fn now(self) -> RunTime {
        convert_to_run_time(get_time().duration_since(Timestamp::from_secs(self.start_time_s)))
    }

    /// Converts milliseconds since the Unix epoch.
    pub fn convert_unix_ms(self, unix_ms: u64) -> RunTime {
        convert_to_run_time(
            Duration::from_millis(unix_ms).saturating_sub(Duration::from_secs(self.start_time_s)),
        )
    }

    /// Returns the duration until `time_ms`, or zero if it has passed.
    pub fn get_remaining(self, time_ms: RunTime) -> Duration {
        let time = Timestamp::from_secs(self.start_time_s) + Duration::from_millis(time_ms.into());
        time.duration_since(get_time())
    }
}
