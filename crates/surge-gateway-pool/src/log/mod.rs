//! The Raft log. It is small, so all of it is also in memory.

mod files;

use std::{collections::BTreeMap, fmt::Debug, io, ops::RangeBounds, sync::Arc};

use openraft::{
    EntryPayload, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

pub use self::files::LogFiles;
use crate::message::{Entry, FIRST_LOG_ID, LogId, Types, Vote};

/// Estimates the memory of an entry beyond its changes.
const ENTRY_OVERHEAD_BYTES: u64 = 150;
/// The size from which a request takes no further entries.
const MAX_REQUEST_BYTES: u64 = 1 << 20;

/// The state beside the entries.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LogHeader {
    pub vote: Option<Vote>,
    pub purged: LogId,
    /// The host has stored every change up to this entry.
    pub applied: LogId,
    /// Whether the log has every entry that the member has ever acknowledged, or its effect.
    pub is_complete: bool,
}

impl Default for LogHeader {
    fn default() -> Self {
        Self {
            vote: None,
            purged: FIRST_LOG_ID,
            applied: FIRST_LOG_ID,
            is_complete: false,
        }
    }
}

/// One change of the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LogRecord {
    Header(LogHeader),
    Append(Entry),
    /// Removes the entries from this index on.
    Truncate(u64),
}

pub type WriteCallback = Box<dyn FnOnce() + Send>;

/// Stores the records of a log.
pub trait LogDisk: Send + Sync + 'static {
    /// Appends `records` after all earlier ones, and calls `callback` once they are durable.
    fn write_records(&self, records: Vec<LogRecord>, callback: WriteCallback);
}

fn estimate_size(entry: &Entry) -> u64 {
    let change_bytes = match &entry.payload {
        EntryPayload::Normal(proposal) => proposal.changes.iter().map(|change| change.len()).sum(),
        _ => 0,
    };
    ENTRY_OVERHEAD_BYTES + change_bytes as u64
}

#[derive(Default)]
struct LogContent {
    header: LogHeader,
    entries: BTreeMap<u64, Entry>,
    size_bytes: u64,
}

impl LogContent {
    fn apply_record(&mut self, record: LogRecord) {
        let removed = match record {
            LogRecord::Header(header) => {
                self.header = header;
                let retained = self.entries.split_off(&(header.purged.index + 1));
                std::mem::replace(&mut self.entries, retained)
            }
            LogRecord::Append(entry) => {
                self.size_bytes += estimate_size(&entry);
                let replaced = self.entries.insert(entry.log_id.index, entry);
                return self.size_bytes -= replaced.as_ref().map_or(0, estimate_size);
            }
            LogRecord::Truncate(index) => self.entries.split_off(&index),
        };
        self.size_bytes -= removed.values().map(estimate_size).sum::<u64>();
    }
}

#[derive(Clone)]
pub struct Log {
    content: Arc<Mutex<LogContent>>,
    disk: Arc<dyn LogDisk>,
}

impl Log {
    /// Continues the log whose `records` `disk` has.
    pub fn new(disk: Arc<dyn LogDisk>, records: Vec<LogRecord>) -> Self {
        let mut content = LogContent::default();
        (records.into_iter()).for_each(|record| content.apply_record(record));
        Self {
            content: Arc::new(Mutex::new(content)),
            disk,
        }
    }

    pub fn get_header(&self) -> LogHeader {
        self.content.lock().header
    }

    pub fn get_last_id(&self) -> LogId {
        let content = self.content.lock();
        (content.entries.last_key_value()).map_or(content.header.purged, |(_, entry)| entry.log_id)
    }

    pub fn get_size(&self) -> u64 {
        self.content.lock().size_bytes
    }

    /// Returns the last index of the oldest entries that have `size_bytes` in total.
    pub fn find_prefix_end(&self, mut size_bytes: u64) -> Option<u64> {
        let content = self.content.lock();
        let last_entry = content.entries.values().find(|entry| {
            size_bytes = size_bytes.saturating_sub(estimate_size(entry));
            size_bytes == 0
        });
        last_entry.map(|entry| entry.log_id.index)
    }

    /// Changes the header at once. The result completes once that is durable.
    pub fn update_header(&self, update: impl FnOnce(&mut LogHeader)) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        let mut content = self.content.lock();
        let mut header = content.header;
        update(&mut header);
        let callback = Box::new(move || _ = sender.send(()));
        self.write_records(&mut content, vec![LogRecord::Header(header)], callback);
        receiver
    }

    fn write_records(
        &self,
        content: &mut LogContent,
        records: Vec<LogRecord>,
        callback: WriteCallback,
    ) {
        (records.iter()).for_each(|record| content.apply_record(record.clone()));
        self.disk.write_records(records, callback);
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let content = self.content.lock();
        let entries = content
            .entries
            .range((range.start_bound(), std::ops::Bound::Unbounded));
        let entries = entries.take_while(|(index, _)| range.contains(index));
        Ok(entries.map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let (mut entries, mut size_bytes) = (self.try_get_log_entries(start..end).await?, 0);
        entries.retain(|entry| {
            size_bytes += estimate_size(entry);
            size_bytes - estimate_size(entry) < MAX_REQUEST_BYTES
        });
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.get_header().vote)
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        Ok(LogState {
            last_purged_log_id: Some(self.get_header().purged),
            last_log_id: Some(self.get_last_id()),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let write = self.update_header(|header| header.vote = Some(*vote));
        write.await.map_err(io::Error::other)
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let records = entries.into_iter().map(LogRecord::Append).collect();
        let callback = Box::new(move || callback.io_completed(Ok(())));
        self.write_records(&mut self.content.lock(), records, callback);
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        let record = LogRecord::Truncate(last_log_id.map_or(0, |id| id.index + 1));
        self.write_records(&mut self.content.lock(), vec![record], Box::new(|| {}));
        Ok(())
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        // Only a snapshot permits a purge, and the host has stored that.
        drop(self.update_header(|header| {
            (header.purged, header.applied) = (log_id, header.applied.max(log_id))
        }));
        Ok(())
    }
}
