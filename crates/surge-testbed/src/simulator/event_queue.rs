//! A priority queue of values by virtual time.

use std::{cmp::Ordering, collections::BinaryHeap};

use surge_consensus::Timestamp;

/// The deadline of something that is not scheduled.
pub const NEVER: Timestamp = Timestamp(u64::MAX);

struct Entry<T> {
    key: (Timestamp, u64),
    value: T,
}

impl<T> Ord for Entry<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.key.cmp(&self.key)
    }
}

impl<T> PartialOrd for Entry<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Entry<T> {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl<T> Eq for Entry<T> {}

/// Yields values by time, and then by sequence number.
pub struct EventQueue<T> {
    entries: BinaryHeap<Entry<T>>,
    push_count: u64,
}

impl<T> Default for EventQueue<T> {
    fn default() -> Self {
        Self {
            entries: BinaryHeap::new(),
            push_count: 0,
        }
    }
}

impl<T> EventQueue<T> {
    /// Schedules `value` after all values that were pushed for the same time.
    pub fn push(&mut self, time: Timestamp, value: T) {
        self.push_count += 1;
        self.push_with_sequence(time, self.push_count, value);
    }

    /// Schedules `value` at a position that does not depend on the order of the calls.
    pub fn push_with_sequence(&mut self, time: Timestamp, sequence: u64, value: T) {
        self.entries.push(Entry {
            key: (time, sequence),
            value,
        });
    }

    pub fn get_next_time(&self) -> Timestamp {
        self.entries.peek().map_or(NEVER, |entry| entry.key.0)
    }

    /// Removes the first value that is due at `now`.
    pub fn pop_due(&mut self, now: Timestamp) -> Option<T> {
        (self.get_next_time() <= now)
            .then(|| self.entries.pop())?
            .map(|entry| entry.value)
    }
}
