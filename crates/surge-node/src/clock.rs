//! The wall clock.

use std::time::{SystemTime, UNIX_EPOCH};

use surge_consensus::Timestamp;

/// Reads the system's wall clock.
pub fn get_time() -> Timestamp {
    Timestamp(0)
        + SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default()
}
