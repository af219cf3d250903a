//! The disk thread of a process: group commit in virtual time.

use std::{collections::VecDeque, time::Duration};

use surge_consensus::Timestamp;
use surge_core::{Record, WriteTicket, get_sync_interval};
use surge_protocol::finality::SigningRecord;

use super::{cost, event_queue::NEVER};

pub struct Write {
    pub ticket: WriteTicket,
    pub records: Vec<Record>,
    pub is_urgent: bool,
    pub signing_record: Option<SigningRecord>,
}

/// What a group of writes costs.
pub struct Group {
    pub cpu_time: Duration,
    /// The syncs that run one after another.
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
        let cpu_time: Duration = records.clone().map(cost::estimate_write_cost).sum();
        let has_signing_record = self
            .writes
            .iter()
            .any(|write| write.signing_record.is_some());
        let is_replicated = |record: &Record| {
            matches!(
                record,
                Record::Admission(_)
                    | Record::Confirm(_)
                    | Record::Justified(_)
                    | Record::Signed { .. }
            )
        };
        let store_sync_count = 1 + u32::from(records.any(is_replicated));
        // Another thread replaces the signing record, which syncs the file and its directory.
        let record_sync_count = 2 * u32::from(has_signing_record);
        Group {
            cpu_time: cpu_time + cost::SYNC * (store_sync_count + record_sync_count),
            sync_count: store_sync_count.max(record_sync_count),
        }
    }

    /// Returns the writes of the running group.
    pub fn finish_group(&mut self) -> Vec<Write> {
        self.writes
            .drain(..std::mem::take(&mut self.group_length))
            .collect()
    }
}
