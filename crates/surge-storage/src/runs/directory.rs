//! Creates, merges and deletes the runs of one directory.
//!
//! A merge needs free space for its result. One that would take over half of the free space is
//! postponed, and lookups then probe more runs.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::{fs, mem};

use super::entry::{Entry, EntryBuffer, Span};
use super::run::{Run, RunSize, is_filtered};
use super::{RunList, Scan};
use crate::error::{Result, StorageError};

/// The memory at which a [`RunBuilder`] writes a run.
const MAX_BUFFER_BYTES: usize = if cfg!(test) { 16 << 10 } else { 16 << 20 };
/// Fewest runs that a merge reads. More would save rewrites, and add a read to each short scan.
pub(super) const MIN_MERGED_RUN_COUNT: usize = 5;
/// The same within a [`RunBuilder`], which merges only to bound its open files and its filters.
const MIN_BUILDER_MERGED_RUN_COUNT: usize = 32;
/// Assumed for a stream of unknown length. It results in blocks of 4 kB and no filter.
const UNKNOWN_SIZE: RunSize = RunSize {
    byte_count: 4 << 30,
    filtered_key_count: u64::MAX,
};

pub struct RunDirectory {
    pub path: PathBuf,
    next_number: AtomicU64,
    is_cancelled: AtomicBool,
}

impl RunDirectory {
    pub fn new(path: PathBuf) -> Self {
        Self {
            path,
            next_number: AtomicU64::default(),
            is_cancelled: AtomicBool::default(),
        }
    }

    pub fn get_run_path(&self, number: u64) -> PathBuf {
        self.path.join(format!("{number}.run"))
    }

    /// Opens existing runs. Call it for all of them before any run is created.
    pub fn open_runs(&self, numbers: &[u64]) -> Result<RunList> {
        let runs = numbers.iter().map(|&number| {
            self.next_number.fetch_max(number + 1, Ordering::Relaxed);
            Run::open(&self.get_run_path(number), number)
        });
        runs.collect::<Result<_>>().map(RunList)
    }

    /// While `is_cancelled`, the creation of a run fails with [`StorageError::Closed`].
    pub fn set_cancelled(&self, is_cancelled: bool) {
        self.is_cancelled.store(is_cancelled, Ordering::Relaxed);
    }

    pub fn check_cancellation(&self) -> Result<()> {
        match self.is_cancelled.load(Ordering::Relaxed) {
            true => Err(StorageError::Closed),
            false => Ok(()),
        }
    }

    /// Writes `entries`, whose keys must ascend strictly.
    pub fn import_entries(
        &self,
        mut entries: impl Iterator<Item = Result<Entry>>,
    ) -> Result<RunList> {
        let run = self.create_run(UNKNOWN_SIZE, |entry| {
            let next = entries.next().transpose()?;
            Ok(next.map(|next| *entry = next).is_some())
        })?;
        Ok(RunList(Vec::from_iter(run)))
    }

    /// Writes the next merge of `runs`, if one is due and fits in half of the free space.
    pub fn merge_runs(&self, runs: &RunList) -> Result<Option<Merge>> {
        self.merge_suffix(runs, MIN_MERGED_RUN_COUNT)
    }

    fn merge_suffix(&self, runs: &RunList, min_run_count: usize) -> Result<Option<Merge>> {
        let sizes = Vec::from_iter(runs.0.iter().map(|run| run.size().byte_count));
        let max_bytes = fs4::available_space(&self.path)? / 2;
        let Some(indexes) = select_merge(&sizes, min_run_count, max_bytes) else {
            return Ok(None);
        };
        let inputs = RunList(runs.0[indexes.clone()].into());
        let key_counts = inputs.0.iter().map(|run| run.size().filtered_key_count);
        let max_size = RunSize {
            byte_count: sizes[indexes.clone()].iter().sum(),
            filtered_key_count: key_counts.sum(),
        };
        let mut scan = inputs.scan_prefix(&[], false);
        let input_paths = inputs.0.iter().map(|run| self.get_run_path(run.number));
        Ok(Some(Merge {
            output: self.create_run(max_size, |entry| scan.read_entry(entry))?,
            input_paths: input_paths.collect(),
            indexes,
        }))
    }

    /// `read_entry` works like [`Scan::read_entry`]. Returns `None` if it has no entry.
    fn create_run(
        &self,
        max_size: RunSize,
        mut read_entry: impl FnMut(&mut Entry) -> Result<bool>,
    ) -> Result<Option<Arc<Run>>> {
        let mut first = Entry::default();
        if !read_entry(&mut first)? {
            return Ok(None);
        }
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let path = self.get_run_path(number);
        let run = Run::create(&path, number, max_size, first, |entry| {
            self.check_cancellation()?;
            read_entry(entry)
        });
        run.map(Some)
    }
}

/// A durable run that can replace others.
pub struct Merge {
    indexes: Range<usize>,
    input_paths: Vec<PathBuf>,
    output: Option<Arc<Run>>,
}

impl Merge {
    /// `runs` is the merged list, to which further runs may have been appended.
    pub fn replace_inputs(&self, runs: &mut RunList) {
        runs.0.splice(self.indexes.clone(), self.output.clone());
    }

    /// Deletes the files of the inputs. No durable manifest may name them.
    pub fn remove_inputs(self) -> Result<()> {
        Ok(self.input_paths.iter().try_for_each(fs::remove_file)?)
    }
}

/// Returns the longest suffix of runs with these `sizes` that has at most `max_bytes`, and whose
/// oldest run is at most half of it. So an entry is rewritten only when its run doubles.
pub(super) fn select_merge(
    sizes: &[u64],
    min_run_count: usize,
    max_bytes: u64,
) -> Option<Range<usize>> {
    let is_due =
        |start: &usize| (2 * sizes[*start]..=max_bytes).contains(&sizes[*start..].iter().sum());
    Some((0..=sizes.len().checked_sub(min_run_count)?).find(is_due)?..sizes.len())
}

/// Sorts any number of entries into runs, in bounded memory.
pub struct RunBuilder<'a> {
    directory: &'a RunDirectory,
    buffer: EntryBuffer,
    runs: RunList,
}

impl<'a> RunBuilder<'a> {
    pub fn new(directory: &'a RunDirectory) -> Self {
        Self {
            directory,
            buffer: EntryBuffer::default(),
            runs: RunList::default(),
        }
    }

    /// Adds the newest entry. Its key and its value are the concatenations of these parts.
    pub fn add_entry(
        &mut self,
        key_parts: &[&[u8]],
        weight: i64,
        value_parts: &[&[u8]],
    ) -> Result<()> {
        self.buffer.push_entry(key_parts, weight, value_parts);
        let EntryBuffer { bytes, spans } = &self.buffer;
        if bytes.len() + spans.len() * size_of::<Span>() >= MAX_BUFFER_BYTES {
            self.flush_buffer()?;
        }
        Ok(())
    }

    /// Makes the entries durable, and returns their runs.
    pub fn write_runs(mut self) -> Result<RunList> {
        self.flush_buffer()?;
        Ok(self.runs)
    }

    fn flush_buffer(&mut self) -> Result<()> {
        let (directory, buffer) = (self.directory, mem::take(&mut self.buffer));
        let keys = buffer.spans.iter().map(|span| span.get_key(&buffer.bytes));
        let max_size = RunSize {
            byte_count: buffer.bytes.len() as u64,
            filtered_key_count: keys.filter(|key| is_filtered(key)).count() as u64,
        };
        let mut scan = Scan::from_buffer(buffer);
        let run = directory.create_run(max_size, move |entry| scan.read_entry(entry))?;
        self.runs.0.extend(run);
        if let Some(merge) = directory.merge_suffix(&self.runs, MIN_BUILDER_MERGED_RUN_COUNT)? {
            merge.replace_inputs(&mut self.runs);
            merge.remove_inputs()?;
        }
        Ok(())
    }
}
