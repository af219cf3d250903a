//! The thread that writes to the store, with group commit.

use std::{
    sync::{
        atomic::{AtomicBool, Ordering},
        mpsc::{Receiver, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant},
};

use surge_core::{Record, WriteTicket, get_sync_interval};
use surge_protocol::{Event, finality::SigningRecord};
use surge_storage::{Database, StorageError};

use crate::{SigningRecordFile, metrics::Metrics};

const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// Admission stops below this much free space, which leaves room to follow the chain for minutes.
const RESERVED_DISK_BYTES: u64 = 512 << 20;

/// An [`Output::Write`](surge_protocol::Output::Write).
pub struct WriteRequest {
    pub ticket: WriteTicket,
    pub records: Vec<Record>,
    pub is_urgent: bool,
    /// The newest signing record that the state machine emitted since the previous request.
    pub signing_record: Option<SigningRecord>,
}

/// The writes since the last sync.
struct Group {
    last_ticket: WriteTicket,
    is_urgent: bool,
    /// The newest signing record among them.
    signing_record: Option<SigningRecord>,
}

/// Applies write requests in order, and reports [`Event::Written`] and [`Event::HostProblem`].
pub struct DiskWriter<'a> {
    database: &'a Database,
    signing_record_file: &'a SigningRecordFile,
    metrics: &'a Metrics,
    is_stopping: &'a AtomicBool,
    deliver_event: &'a dyn Fn(Event),
    before_sync: &'a (dyn Fn() + Sync),
    group: Option<Group>,
    last_sync_start: Instant,
    last_sync_duration: Duration,
    last_indexing_duration: Duration,
    is_space_low: bool,
}

impl<'a> DiskWriter<'a> {
    pub fn new(
        database: &'a Database,
        signing_record_file: &'a SigningRecordFile,
        metrics: &'a Metrics,
        is_stopping: &'a AtomicBool,
        deliver_event: &'a dyn Fn(Event),
        before_sync: &'a (dyn Fn() + Sync),
    ) -> Self {
        Self {
            database,
            signing_record_file,
            metrics,
            is_stopping,
            deliver_event,
            before_sync,
            group: None,
            last_sync_start: Instant::now(),
            last_sync_duration: Duration::ZERO,
            last_indexing_duration: Duration::ZERO,
            is_space_low: false,
        }
    }

    /// Runs until `requests` is closed and all of them are durable, or the store is unusable.
    pub fn run(mut self, requests: &Receiver<Vec<WriteRequest>>) -> Result<(), StorageError> {
        let mut next_space_check = Instant::now();
        loop {
            if Instant::now() >= next_space_check {
                next_space_check = Instant::now() + SPACE_CHECK_INTERVAL;
                let free_bytes =
                    self.retry_operation("get_free_bytes", Database::get_free_bytes)?;
                self.metrics.disk_free_bytes.set(free_bytes as i64);
                self.set_space_low(free_bytes < RESERVED_DISK_BYTES);
            }
            let deadline = self.get_sync_deadline().unwrap_or(next_space_check);
            match requests.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(first) => {
                    let mut queued =
                        Vec::from_iter([first].into_iter().chain(requests.try_iter()).flatten());
                    merge_admissions(&mut queued);
                    queued
                        .into_iter()
                        .try_for_each(|request| self.write_records(request))?;
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return self.database.sync(),
            }
            if self
                .get_sync_deadline()
                .is_some_and(|deadline| deadline <= Instant::now())
            {
                self.sync_group()?;
            }
        }
    }

    fn write_records(&mut self, request: WriteRequest) -> Result<(), StorageError> {
        let is_confirmation = request.records.iter().any(|record| {
            matches!(
                record,
                Record::Confirm(_) | Record::SnapshotImport(_) | Record::IndexSnapshotBlock(_)
            )
        });
        // An earlier urgent write does not wait for a block's indexing, unless a sync of its own
        // would delay the later writes by more than that.
        if is_confirmation
            && self.last_sync_duration < self.last_indexing_duration
            && self.group.as_ref().is_some_and(|group| group.is_urgent)
        {
            self.sync_group()?;
        }
        let name = if is_confirmation { "confirm" } else { "write" };
        let start_time = Instant::now();
        self.retry_operation(name, |database| database.write(&request.records))?;
        if is_confirmation {
            self.last_indexing_duration = start_time.elapsed();
        }
        let group = self.group.take();
        self.group = Some(Group {
            last_ticket: request.ticket,
            is_urgent: request.is_urgent || group.as_ref().is_some_and(|group| group.is_urgent),
            signing_record: request.signing_record.or_else(|| group?.signing_record),
        });
        Ok(())
    }

    fn get_sync_deadline(&self) -> Option<Instant> {
        Some(self.last_sync_start + get_sync_interval(self.group.as_ref()?.is_urgent))
    }

    fn sync_group(&mut self) -> Result<(), StorageError> {
        let Some(group) = self.group.take() else {
            return Ok(());
        };
        self.last_sync_start = Instant::now();
        let (file, before_sync) = (self.signing_record_file, self.before_sync);
        let record_duration = (self.metrics.disk_seconds).with_label_values(&["signing_record"]);
        let write_record = |record| {
            // The file and its directory.
            (0..2).for_each(|_| before_sync());
            file.write_record(record).map_err(StorageError::Io)
        };
        let mut failed_record = None;
        thread::scope(|scope| {
            if let Some(record) = &group.signing_record {
                scope.spawn(|| {
                    let result = record_duration.observe_closure_duration(|| write_record(record));
                    failed_record = result.is_err().then_some(&*record);
                });
            }
            // The store and its replica.
            (0..2).for_each(|_| before_sync());
            self.retry_operation("sync", Database::sync)
        })?;
        if let Some(record) = failed_record {
            self.retry_operation("signing_record", |_| write_record(record))?;
        }
        self.last_sync_duration = self.last_sync_start.elapsed();
        (self.deliver_event)(Event::Written(group.last_ticket));
        Ok(())
    }

    /// Repeats `operation` while it fails with an I/O error. Admission stops in the meantime.
    fn retry_operation<T>(
        &mut self,
        name: &str,
        operation: impl Fn(&Database) -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        let duration = self.metrics.disk_seconds.with_label_values(&[name]);
        loop {
            match duration.observe_closure_duration(|| operation(self.database)) {
                Err(StorageError::Io(error)) if !self.is_stopping.load(Ordering::Relaxed) => {
                    tracing::error!(operation = name, %error, "disk operation failed; retrying");
                    self.metrics.disk_errors.inc();
                    self.set_space_low(true);
                    thread::sleep(RETRY_INTERVAL);
                }
                result => return result,
            }
        }
    }

    fn set_space_low(&mut self, is_low: bool) {
        if is_low == self.is_space_low {
            return;
        }
        self.is_space_low = is_low;
        (self.deliver_event)(Event::HostProblem {
            problem: surge_core::Problem::DiskFull,
            is_present: is_low,
        });
        if is_low {
            tracing::error!(
                RESERVED_DISK_BYTES,
                "the disk is full or failing; admission has stopped"
            );
        } else {
            tracing::info!("the disk has space again; admission has resumed");
        }
    }
}

/// Joins consecutive requests that have only admissions, so that they share one batch.
fn merge_admissions(requests: &mut Vec<WriteRequest>) {
    let has_only_admissions = |request: &WriteRequest| {
        let is_admission = |record: &Record| matches!(record, Record::Admission(_));
        request.signing_record.is_none() && request.records.iter().all(is_admission)
    };
    requests.dedup_by(|later, earlier| {
        let is_joined = has_only_admissions(later) && has_only_admissions(earlier);
        if is_joined {
            earlier.records.append(&mut later.records);
            earlier.ticket = later.ticket;
            earlier.is_urgent |= later.is_urgent;
        }
        is_joined
    });
}
