//! The thread that writes to the store, with group commit.

use std::{
    sync::{
        atomic::{AtomicBool, Ordering},
        mpsc::{Receiver, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant},
};

use surge_protocol::{Event, Record, WriteTicket};
use surge_storage::{Database, StorageError};

use crate::metrics::Metrics;

/// A write that is not urgent is synced this long after the previous sync, or at once on an idle disk.
const GROUP_COMMIT_INTERVAL: Duration = Duration::from_millis(250);
const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// Admission stops below this much free space, which leaves room to follow the chain for minutes.
const RESERVED_DISK_BYTES: u64 = 512 << 20;

/// An [`Output::Write`](surge_protocol::Output::Write).
pub struct WriteRequest {
    pub ticket: WriteTicket,
    pub records: Vec<Record>,
    pub is_urgent: bool,
}

/// The writes since the last sync.
struct Group {
    last_ticket: WriteTicket,
    sync_deadline: Instant,
}

/// Applies write requests in order, and reports [`Event::Written`] and [`Event::HostProblem`].
pub struct DiskWriter<'a> {
    database: &'a Database,
    metrics: &'a Metrics,
    is_stopping: &'a AtomicBool,
    deliver_event: &'a dyn Fn(Event),
    group: Option<Group>,
    last_sync_time: Instant,
    is_space_low: bool,
}

impl<'a> DiskWriter<'a> {
    pub fn new(
        database: &'a Database,
        metrics: &'a Metrics,
        is_stopping: &'a AtomicBool,
        deliver_event: &'a dyn Fn(Event),
    ) -> Self {
        Self {
            database,
            metrics,
            is_stopping,
            deliver_event,
            group: None,
            last_sync_time: Instant::now(),
            is_space_low: false,
        }
    }

    /// Runs until `requests` is closed and all of them are durable, or the store is unusable.
    pub fn run(mut self, requests: &Receiver<WriteRequest>) -> Result<(), StorageError> {
        let mut next_space_check = Instant::now();
        loop {
            if Instant::now() >= next_space_check {
                next_space_check = Instant::now() + SPACE_CHECK_INTERVAL;
                let free_bytes =
                    self.retry_operation("get_free_bytes", Database::get_free_bytes)?;
                self.metrics.disk_free_bytes.set(free_bytes as i64);
                self.set_space_low(free_bytes < RESERVED_DISK_BYTES);
            }
            let deadline = self
                .group
                .as_ref()
                .map_or(next_space_check, |group| group.sync_deadline);
            match requests.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(first) => {
                    let queued: Vec<_> = requests.try_iter().collect();
                    [first]
                        .into_iter()
                        .chain(queued)
                        .try_for_each(|request| self.write_records(request))?;
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return self.database.sync(),
            }
            self.sync_if_due()?;
        }
    }

    fn write_records(&mut self, request: WriteRequest) -> Result<(), StorageError> {
        let is_confirmation = request.records.iter().any(|record| {
            matches!(
                record,
                Record::Confirm(_) | Record::Skip(_) | Record::IndexSkipped(_)
            )
        });
        if is_confirmation {
            // Indexing a block is slow, and an earlier urgent write must not wait for it.
            self.sync_if_due()?;
        }
        let name = if is_confirmation { "confirm" } else { "write" };
        self.retry_operation(name, |database| database.write(&request.records))?;
        let sync_deadline = match &self.group {
            _ if request.is_urgent => Instant::now(),
            Some(group) => group.sync_deadline,
            None => self.last_sync_time + GROUP_COMMIT_INTERVAL,
        };
        self.group = Some(Group {
            last_ticket: request.ticket,
            sync_deadline,
        });
        Ok(())
    }

    fn sync_if_due(&mut self) -> Result<(), StorageError> {
        if let Some(group) = self
            .group
            .take_if(|group| group.sync_deadline <= Instant::now())
        {
            self.retry_operation("sync", Database::sync)?;
            self.last_sync_time = Instant::now();
            (self.deliver_event)(Event::Written(group.last_ticket));
        }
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
            problem: surge_protocol::Problem::DiskFull,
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
