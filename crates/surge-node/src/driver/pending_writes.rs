//! Detects a disk that has stopped completing writes.

#[cfg(test)]
mod tests;

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use surge_protocol::{SUSPENSION_THRESHOLD, WriteTicket};

/// While a write has waited this long, the node takes no messages, which bounds the write queue.
const MAX_WRITE_DELAY: Duration = Duration::from_secs(30);

/// The writes that the disk thread has not completed.
pub struct PendingWrites {
    /// In ticket order, each with the `running_time` at which it was queued.
    writes: VecDeque<(WriteTicket, Duration)>,
    /// Excludes suspensions of the process, during which the disk thread could not run either.
    running_time: Duration,
    updated_at: Instant,
}

impl PendingWrites {
    pub fn new(now: Instant) -> Self {
        Self {
            writes: VecDeque::new(),
            running_time: Duration::ZERO,
            updated_at: now,
        }
    }

    /// Must be called on every tick, because a long interval counts as a suspension.
    pub fn advance_time(&mut self, now: Instant) {
        let interval = now - std::mem::replace(&mut self.updated_at, now);
        if interval < SUSPENSION_THRESHOLD {
            self.running_time += interval;
        }
    }

    pub fn add_write(&mut self, ticket: WriteTicket) {
        self.writes.push_back((ticket, self.running_time));
    }

    /// Removes the writes up to `written_ticket`.
    pub fn complete_writes(&mut self, written_ticket: WriteTicket) {
        self.writes.retain(|(ticket, _)| *ticket > written_ticket);
    }

    pub fn is_disk_stalled(&self) -> bool {
        self.get_delay() > MAX_WRITE_DELAY
    }

    /// Returns how long the oldest write has waited.
    pub fn get_delay(&self) -> Duration {
        let oldest_write = self.writes.front();
        oldest_write.map_or(Duration::ZERO, |(_, queued_at)| {
            self.running_time - *queued_at
        })
    }
}
