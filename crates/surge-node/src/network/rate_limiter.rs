//! A token bucket, expressed as the time at which the bytes consumed so far have been serialized.

use std::time::{Duration, Instant};

/// Unused capacity is kept for this long, so that a thread that wakes late loses no throughput.
pub const BURST_DURATION: Duration = Duration::from_millis(15);

#[derive(Debug)]
pub struct RateLimiter {
    bytes_per_s: u64,
    ready_at: Instant,
}

impl RateLimiter {
    pub fn new(bytes_per_s: u64, now: Instant) -> Self {
        Self {
            bytes_per_s,
            ready_at: now,
        }
    }

    /// The time from which more bytes may pass.
    pub fn ready_at(&self) -> Instant {
        self.ready_at
    }

    pub fn set_rate(&mut self, bytes_per_s: u64) {
        self.bytes_per_s = bytes_per_s;
    }

    pub fn consume_bytes(&mut self, now: Instant, byte_count: u64) {
        let start = self.ready_at.max(now - BURST_DURATION);
        self.ready_at = start + Duration::from_nanos(byte_count * 1_000_000_000 / self.bytes_per_s);
    }
}
