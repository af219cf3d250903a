//! The directory of runs, and the manifest that names the current ones.

use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use minicbor::{Decode, Encode};
use surge_consensus::{AppliedBlock, Height};
use surge_ledger::{Output, OutputReference};

use super::delta::TableChange;
use super::entry::{Entry, EntryBuffer, Position};
use super::run::{Run, get_run_path};
use super::table::Table;
use crate::directory::{remove_directory, replace_file, sync_parent};
use crate::error::Result;
use crate::frame::{read_frame, write_frame};
use crate::reader::{CorruptionFlag, require};

const DIRECTORY_NAME: &str = "outputs";
const MANIFEST_NAME: &str = "manifest";
/// Where a manifest waits until the batch that confirms its block is durable.
const NEXT_MANIFEST_NAME: &str = "next-manifest";

/// Which UTxO set some runs hold.
#[derive(Clone, Default, Encode, Decode)]
pub struct Progress {
    /// The block whose outputs they are.
    #[n(0)]
    pub height: Height,
    /// The blocks whose outputs may have a provisional position, because they came from a snapshot.
    #[n(1)]
    pub unpositioned_heights: Range<Height>,
}

/// The content of a manifest.
#[derive(Clone)]
pub struct Version {
    pub progress: Progress,
    pub table: Table,
}

pub struct OutputFiles {
    directory: PathBuf,
    corruption: Arc<CorruptionFlag>,
    next_run_number: AtomicU64,
}

impl OutputFiles {
    pub fn new(store_path: &Path, corruption: Arc<CorruptionFlag>) -> Result<Self> {
        let directory = store_path.join(DIRECTORY_NAME);
        fs::create_dir_all(&directory)?;
        sync_parent(&directory)?;
        Ok(Self {
            directory,
            corruption,
            next_run_number: AtomicU64::default(),
        })
    }

    /// Deletes every run and manifest of the store at `store_path`.
    pub fn remove_all(store_path: &Path) -> Result<()> {
        Ok(remove_directory(&store_path.join(DIRECTORY_NAME))?)
    }

    /// Opens the current runs, and deletes what a crash has left behind.
    pub(super) fn recover_version(&self, confirmed_height: Height) -> Result<Version> {
        let next = self.read_manifest(NEXT_MANIFEST_NAME)?;
        if next.is_some_and(|(progress, _)| progress.height == confirmed_height) {
            self.commit_staged_version()?;
        }
        let (progress, numbers) = require(
            self.read_manifest(MANIFEST_NAME)?,
            "the manifest of the UTxO set",
        )?;
        require(
            confirmed_height.checked_sub(progress.height),
            "the block of the UTxO set",
        )?;
        let run_paths = Vec::from_iter(
            numbers
                .iter()
                .map(|&number| get_run_path(&self.directory, number)),
        );
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            if !path.ends_with(MANIFEST_NAME) && !run_paths.contains(&path) {
                fs::remove_file(path)?;
            }
        }
        let next_number = numbers.iter().max().map_or(0, |number| number + 1);
        self.next_run_number.store(next_number, Ordering::Relaxed);
        let runs = numbers
            .into_iter()
            .map(|number| Run::open(&self.directory, number));
        Ok(self.create_version(progress, runs.collect::<Result<_>>()?))
    }

    /// Writes the outputs of `block`. The result has no effect until it is committed or staged.
    pub fn import_block(
        &self,
        block: &AppliedBlock,
        unpositioned_heights: Range<Height>,
        mut find_position: impl FnMut(&OutputReference) -> Result<Position>,
    ) -> Result<Version> {
        let (mut outputs, mut runs) = (block.ledger.iter_outputs().peekable(), Vec::new());
        while outputs.peek().is_some() {
            let mut buffer = EntryBuffer::default();
            while !buffer.is_full()
                && let Some((reference, output)) = outputs.next()
            {
                buffer.insert_output(&reference, &find_position(&reference)?, &output);
            }
            runs.extend(self.create_run(buffer.into_sorted_entries())?);
        }
        Ok(self.create_version(
            Progress {
                height: block.height,
                unpositioned_heights,
            },
            runs,
        ))
    }

    /// Like [`Self::import_block`], for all entries of another table.
    pub fn import_entries(
        &self,
        progress: Progress,
        entries: impl Iterator<Item = Result<Entry>>,
    ) -> Result<Version> {
        Ok(self.create_version(progress, Vec::from_iter(self.create_run(entries)?)))
    }

    /// Like [`Self::import_block`], for the set that results from inserting or removing each of
    /// `updates`. It ignores the insertion of a present output and the removal of an absent one.
    pub fn import_updates(
        &self,
        progress: Progress,
        updates: impl Iterator<Item = Result<(OutputReference, Option<Output>)>>,
        mut find_position: impl FnMut(&OutputReference) -> Result<Position>,
    ) -> Result<Version> {
        let mut version = self.create_version(progress, Vec::new());
        let (mut updates, mut max_reference) = (updates.peekable(), None);
        while updates.peek().is_some() {
            let mut change = TableChange::new(&version.table);
            while !change.buffer.is_full()
                && let Some((reference, output)) = updates.next().transpose()?
            {
                // While the references ascend, none needs a lookup.
                let is_present =
                    Some(reference) <= max_reference && change.contains_output(&reference)?;
                max_reference = max_reference.max(Some(reference));
                match output {
                    Some(output) if !is_present => {
                        change.insert_output(reference, find_position(&reference)?, output)
                    }
                    None if is_present => change.remove_output(reference)?,
                    _ => {}
                }
            }
            let run = self.create_run(change.buffer.into_sorted_entries())?;
            version.table.runs.extend(run);
        }
        Ok(version)
    }

    /// Returns `None` if there are no `entries`.
    pub(super) fn create_run(
        &self,
        entries: impl Iterator<Item = Result<Entry>>,
    ) -> Result<Option<Arc<Run>>> {
        let mut entries = entries.peekable();
        let number = self.next_run_number.fetch_add(1, Ordering::Relaxed);
        (entries.peek().is_some())
            .then(|| Run::create(&self.directory, number, entries))
            .transpose()
    }

    /// Makes `version` the current one.
    pub fn commit_version(&self, version: &Version) -> Result<()> {
        self.write_manifest(MANIFEST_NAME, version)
    }

    /// Makes `version` the current one at the next recovery, if its block is the confirmed one then.
    pub fn stage_version(&self, version: &Version) -> Result<()> {
        self.write_manifest(NEXT_MANIFEST_NAME, version)
    }

    pub(super) fn remove_run(&self, run: &Run) -> Result<()> {
        Ok(fs::remove_file(get_run_path(&self.directory, run.number))?)
    }

    pub(super) fn get_free_bytes(&self) -> Result<u64> {
        Ok(fs4::available_space(&self.directory)?)
    }

    fn commit_staged_version(&self) -> Result<()> {
        let path = self.directory.join(MANIFEST_NAME);
        fs::rename(self.directory.join(NEXT_MANIFEST_NAME), &path)?;
        Ok(sync_parent(&path)?)
    }

    fn create_version(&self, progress: Progress, runs: Vec<Arc<Run>>) -> Version {
        let corruption = self.corruption.clone();
        Version {
            progress,
            table: Table { runs, corruption },
        }
    }

    fn read_manifest(&self, name: &str) -> Result<Option<(Progress, Vec<u64>)>> {
        let path = self.directory.join(name);
        path.try_exists()?
            .then(|| read_frame(&mut File::open(path)?))
            .transpose()
    }

    fn write_manifest(&self, name: &str, version: &Version) -> Result<()> {
        let numbers = Vec::from_iter(version.table.runs.iter().map(|run| run.number));
        replace_file(&self.directory.join(name), |file| {
            write_frame(file, &(&version.progress, numbers))
        })
    }
}
