//! The system's clocks.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};
use surge_consensus::Timestamp;

/// Reads the system's wall clock.
pub fn get_time() -> Timestamp {
    Timestamp(0)
        + SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default()
}

/// Returns the whole seconds since the Unix epoch.
pub fn get_unix_time_s() -> u64 {
    get_time().duration_since(Timestamp(0)).as_secs()
}

/// A clock that starts at the wall clock's time and never steps. It also counts suspensions of the host.
#[derive(Clone, Copy)]
pub struct MonotonicClock {
    boot_time: Timestamp,
}

impl MonotonicClock {
    pub fn start() -> Self {
        Self {
            boot_time: get_time() - get_uptime(),
        }
    }

    pub fn get_time(self) -> Timestamp {
        self.boot_time + get_uptime()
    }
}

/// Returns the time since the host's boot, including suspensions.
pub fn get_uptime() -> Duration {
    clock_gettime(ClockId::Boottime)
        .try_into()
        .unwrap_or_default()
}
