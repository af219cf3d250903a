//! Stores a log in numbered segments, and detects a log that has lost records.
//!
//! A segment is named by the sequence number of its first batch, and begins with the current header.
//! A batch is its length, its checksum and its records. A *marker* outside the data directory holds
//! the number of durable batches, so a restored or damaged directory has fewer than that.

#[cfg(test)]
mod tests;

use std::{
    collections::VecDeque,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    thread,
    time::Duration,
};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{LogDisk, LogHeader, LogRecord, WriteCallback};

/// The size from which a segment takes no further batch.
const SEGMENT_BYTES: u64 = 8 << 20;
const RETRY_DELAY: Duration = Duration::from_secs(1);

type Write = (Vec<LogRecord>, WriteCallback);

/// Writes a log on a thread of its own, which ends when this is dropped.
pub struct LogFiles {
    writes: Option<mpsc::Sender<Write>>,
    thread: Option<thread::JoinHandle<()>>,
    is_stopping: Arc<AtomicBool>,
}

impl LogFiles {
    /// Returns the log in `directory` and its records. It starts an empty one if that log is older than
    /// `marker_file`, is damaged or was written with another `pool_id`.
    pub fn open(
        directory: &Path,
        marker_file: &Path,
        pool_id: u64,
    ) -> io::Result<(Self, Vec<LogRecord>)> {
        let (writer, records) = Writer::open(directory, marker_file, pool_id)?;
        let (sender, receiver) = mpsc::channel();
        let is_stopping = writer.is_stopping.clone();
        let thread = thread::Builder::new()
            .name("pool-log".into())
            .spawn(move || writer.run(&receiver))?;
        let files = Self {
            writes: Some(sender),
            thread: Some(thread),
            is_stopping,
        };
        Ok((files, records))
    }
}

impl LogDisk for LogFiles {
    fn write_records(&self, records: Vec<LogRecord>, callback: WriteCallback) {
        // The thread ends only after this channel is dropped.
        drop(
            self.writes
                .as_ref()
                .map(|writes| writes.send((records, callback))),
        );
    }
}

impl Drop for LogFiles {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.writes = None;
        drop(self.thread.take().map(thread::JoinHandle::join));
    }
}

struct Segment {
    path: PathBuf,
    /// The greatest index of its entries.
    last_index: u64,
}

struct Writer {
    directory: PathBuf,
    marker: File,
    pool_id: u64,
    segments: VecDeque<Segment>,
    /// The last segment and its length, once this process has created one.
    tail: Option<(File, u64)>,
    header: LogHeader,
    next_sequence: u64,
    is_stopping: Arc<AtomicBool>,
}

impl Writer {
    fn open(
        directory: &Path,
        marker_file: &Path,
        pool_id: u64,
    ) -> io::Result<(Self, Vec<LogRecord>)> {
        fs::create_dir_all(directory)?;
        File::open(directory.join(".."))?.sync_all()?;
        let marker =
            (File::options().write(true).create(true).truncate(false)).open(marker_file)?;
        let marked_count =
            (fs::read(marker_file)?.first_chunk()).map_or(0, |bytes| u64::from_le_bytes(*bytes));
        let mut writer = Self {
            directory: directory.into(),
            marker,
            pool_id,
            segments: VecDeque::new(),
            tail: None,
            header: LogHeader::default(),
            next_sequence: 0,
            is_stopping: Arc::default(),
        };
        let (mut records, is_contiguous) = writer.read_segments()?;
        if !is_contiguous || writer.next_sequence < marked_count {
            tracing::warn!(
                directory = %directory.display(),
                "the gateway pool's log is missing, old, damaged or of other members; fetching it from the pool"
            );
            // Newest first, so that an interruption leaves a log that is older than the marker.
            writer.next_sequence = marked_count.max(writer.next_sequence) + 1;
            writer.write_marker()?;
            while let Some(segment) = writer.segments.pop_back() {
                fs::remove_file(segment.path)?;
            }
            (writer.header, records) = Default::default();
        }
        Ok((writer, records))
    }

    /// Returns the records, and whether no batch is missing before the last readable one.
    fn read_segments(&mut self) -> io::Result<(Vec<LogRecord>, bool)> {
        let mut sequences = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            sequences.extend(
                entry?
                    .file_name()
                    .to_str()
                    .and_then(|name| name.parse::<u64>().ok()),
            );
        }
        sequences.sort_unstable();
        let (mut records, mut is_contiguous) = (Vec::new(), true);
        for sequence in sequences {
            is_contiguous &= self.segments.is_empty() || sequence == self.next_sequence;
            self.next_sequence = sequence;
            let path = self.get_next_path();
            let bytes = fs::read(&path)?;
            // A crash may have come before the sync of a batch that the member will now rely on.
            File::open(&path)?.sync_data()?;
            self.segments.push_back(Segment {
                path,
                last_index: 0,
            });
            let mut remainder = &bytes[..];
            while let Some(batch) = self.decode_batch(&mut remainder) {
                self.record_batch(&batch);
                records.extend(batch);
            }
        }
        // A purge deletes only whole segments of purged entries.
        let first_index = records.iter().find_map(|record| match record {
            LogRecord::Append(entry) => Some(entry.log_id.index),
            _ => None,
        });
        is_contiguous &= first_index.is_none_or(|index| index <= self.header.purged.index + 1);
        Ok((records, is_contiguous))
    }

    fn get_next_path(&self) -> PathBuf {
        self.directory.join(format!("{:020}", self.next_sequence))
    }

    fn compute_checksum(&self, payload: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(payload, self.pool_id ^ self.next_sequence).to_le_bytes()
    }

    /// Returns `None` at the end of `bytes`, or at a batch whose write was interrupted.
    fn decode_batch(&self, bytes: &mut &[u8]) -> Option<Vec<LogRecord>> {
        let length = u64::from_le_bytes(*bytes.split_off(..8)?.first_chunk()?);
        let (checksum, payload) = (
            bytes.split_off(..8)?,
            bytes.split_off(..length.try_into().ok()?)?,
        );
        (checksum == self.compute_checksum(payload)).then(|| postcard::from_bytes(payload).ok())?
    }

    /// Updates the state after `batch` has become the last one of the last segment.
    fn record_batch(&mut self, batch: &[LogRecord]) {
        self.next_sequence += 1;
        for record in batch {
            match (record, self.segments.back_mut()) {
                (LogRecord::Header(header), _) => self.header = *header,
                (LogRecord::Append(entry), Some(segment)) => {
                    segment.last_index = segment.last_index.max(entry.log_id.index)
                }
                _ => {}
            }
        }
    }

    fn run(mut self, writes: &mpsc::Receiver<Write>) {
        while let Ok(first) = writes.recv() {
            let (records, callbacks): (Vec<_>, Vec<_>) =
                [first].into_iter().chain(writes.try_iter()).unzip();
            let batch = Vec::from_iter(records.into_iter().flatten());
            while let Err(error) = self.write_batch(&batch) {
                tracing::error!(%error, directory = %self.directory.display(), "cannot write the gateway pool's log");
                if self.is_stopping.load(Ordering::Relaxed) {
                    return;
                }
                thread::sleep(RETRY_DELAY);
            }
            if let Err(error) = self.write_marker() {
                tracing::warn!(%error, "cannot write the gateway pool's marker");
            }
            callbacks.into_iter().for_each(|callback| callback());
            if let Err(error) = self.delete_purged_segments() {
                tracing::warn!(%error, "cannot delete a segment of the gateway pool's log");
            }
        }
    }

    /// A repetition after an error writes the same bytes to the same offset.
    fn write_batch(&mut self, records: &[LogRecord]) -> io::Result<()> {
        if (self.tail.as_ref()).is_none_or(|(_, length)| *length >= SEGMENT_BYTES) {
            let path = self.get_next_path();
            let file = File::create(&path)?;
            File::open(&self.directory)?.sync_all()?;
            self.segments.pop_back_if(|segment| segment.path == path);
            self.segments.push_back(Segment {
                path,
                last_index: 0,
            });
            self.tail = Some((file, 0));
        }
        let header = (self.tail.iter().filter(|(_, length)| *length == 0))
            .map(|_| LogRecord::Header(self.header));
        let header = Vec::from_iter(header);
        let payload = postcard::to_stdvec(&Vec::from_iter(header.iter().chain(records)))
            .map_err(io::Error::other)?;
        let prefix = [
            (payload.len() as u64).to_le_bytes(),
            self.compute_checksum(&payload),
        ];
        let bytes = [prefix.as_flattened(), &payload].concat();
        if let Some((file, length)) = &mut self.tail {
            file.write_all_at(&bytes, *length)?;
            file.sync_data()?;
            *length += bytes.len() as u64;
        }
        self.record_batch(records);
        Ok(())
    }

    /// It needs no sync, because a marker that is too small only detects less.
    fn write_marker(&self) -> io::Result<()> {
        self.marker
            .write_all_at(&self.next_sequence.to_le_bytes(), 0)
    }

    fn delete_purged_segments(&mut self) -> io::Result<()> {
        while self.segments.len() > 1 && self.segments[0].last_index <= self.header.purged.index {
            fs::remove_file(&self.segments[0].path)?;
            self.segments.pop_front();
        }
        Ok(())
    }
}
