//! The disk thread of a process: group commit in virtual time.

use std::{collections::VecDeque, time::Duration};

use surge_consensus::Timestamp;
use surge_protocol::{Record, WriteTicket, get_sync_interval};

use super::{cost, event_queue::NEVER};

pub struct Write {
    pub ticket: WriteTicket,
    pub records: Vec<Record>,
    pub is_urgent: bool,
    pub has_signing_record: bool,
}

/// What a group of writes costs.
pub struct Group {
    pub cpu_time: Duration,
    pub sync_count: u32,
}

/// The writes that are not durable. One group of them is written and synced at a time.
#[derive(Default)]
pub struct DiskWriter {
    pub writes: VecDeque<Write>,
    /// The number of `writes` in the running group.
    group_length: usize,
    has_urgent_write: bool,
    last_start_time: Timestamp,
}

impl DiskWriter {
    pub fn push_write(&mut self, write: Write) {
        self.has_urgent_write |= write.is_urgent;
        self.writes.push_back(write);
    }

    /// Returns when the next group may start.
    pub fn get_next_time(&self) -> Timestamp {
        match self.group_length > 0 || self.writes.is_empty() {
            true => NEVER,
            false => self.last_start_time + get_sync_interval(self.has_urgent_write),
        }
    }

    /// Starts a group of all writes.
    pub fn start_group(&mut self, now: Timestamp) -> Group {
        (self.group_length, self.has_urgent_write) = (self.writes.len(), false);
        self.last_start_time = now;
        let mut records = self.writes.iter().flat_map(|write| &write.records);
        let cpu_time = records.clone().map(cost::estimate_write_cost).sum();
        let has_signing_record = self.writes.iter().any(|write| write.has_signing_record);
        let is_replicated = |record: &Record| {
            matches!(
                record,
                Record::Admission(_)
                    | Record::Confirm(_)
                    | Record::Justified(_)
                    | Record::Signed { .. }
            )
        };
        Group {
            cpu_time,
            // Replacing a file syncs it and its directory.
            sync_count: 1
                + u32::from(records.any(is_replicated))
                + 2 * u32::from(has_signing_record),
        }
    }

    /// Returns the writes of the running group.
    pub fn finish_group(&mut self) -> Vec<Write> {
        self.writes
            .drain(..std::mem::take(&mut self.group_length))
            .collect()
    }
}
