//! The manifest, which names the current runs of the UTxO set and of the transaction index.

use std::fs::{self, File};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use minicbor::{Decode, Encode};
use surge_consensus::Height;
use surge_ledger::{Output, OutputReference, Position};

use super::change::TableChange;

use super::table::{Table, TableContext};
use crate::directory::{create_directory, remove_directory, replace_file, sync_directory};
use crate::error::Result;
use crate::frame::{read_frame, write_frame};
use crate::reader::{CorruptionFlag, require};
use crate::runs::{RunDirectory, RunList};

const DIRECTORY_NAME: &str = "outputs";
const MANIFEST_NAME: &str = "manifest";
/// Where a manifest waits until the batch that confirms its block is durable.
const NEXT_MANIFEST_NAME: &str = "next-manifest";

/// Which blocks some runs hold.
#[derive(Clone, Default, Encode, Decode)]
pub struct Progress {
    /// The block whose outputs they are.
    #[n(0)]
    pub height: Height,
    /// The blocks that a snapshot has skipped, and whose transactions may have no location.
    #[n(1)]
    pub unindexed_heights: Range<Height>,
    /// Whether the outputs of those blocks have their positions. Absent in disk formats 3 to 5.
    #[n(2)]
    pub has_positions: Option<bool>,
}

impl Progress {
    /// Returns the blocks whose outputs may have a provisional position.
    pub fn get_unpositioned_heights(&self) -> Range<Height> {
        match self.has_positions {
            Some(true) => 0..0,
            _ => self.unindexed_heights.clone(),
        }
    }

    pub fn has_locations(&self, height: Height) -> bool {
        height <= self.height && !self.unindexed_heights.contains(&height)
    }
}

/// The optional fields are absent in disk format 3, whose runs always have the index.
#[derive(Encode, Decode)]
pub struct Manifest {
    #[n(0)]
    pub progress: Progress,
    #[n(1)]
    pub output_runs: Vec<u64>,
    #[n(2)]
    pub location_runs: Option<Vec<u64>>,
    #[n(3)]
    pub has_index: Option<bool>,
}

/// A manifest whose runs are open.
#[derive(Clone)]
pub struct Version {
    pub progress: Progress,
    pub table: Table,
    pub locations: RunList,
}

impl From<&Version> for Manifest {
    fn from(version: &Version) -> Self {
        Self {
            progress: version.progress.clone(),
            output_runs: version.table.runs.list_numbers(),
            location_runs: Some(version.locations.list_numbers()),
            has_index: Some(version.table.has_index),
        }
    }
}

pub struct OutputFiles {
    pub directory: RunDirectory,
    pub(super) context: Arc<TableContext>,
}

impl OutputFiles {
    pub fn new(store_path: &Path, corruption: Arc<CorruptionFlag>) -> Result<Self> {
        Ok(Self {
            directory: RunDirectory::new(create_directory(store_path, DIRECTORY_NAME)?),
            context: Arc::new(TableContext::new(corruption)),
        })
    }

    /// Deletes every run and manifest of the store at `store_path`.
    pub fn remove_all(store_path: &Path) -> Result<()> {
        Ok(remove_directory(&store_path.join(DIRECTORY_NAME))?)
    }

    pub fn has_format_3_manifest(store_path: &Path) -> Result<bool> {
        let manifest = read_manifest(&store_path.join(DIRECTORY_NAME).join(MANIFEST_NAME))?;
        Ok(manifest.is_some_and(|manifest| manifest.location_runs.is_none()))
    }

    /// Opens the current runs, and deletes what a crash has left behind.
    pub fn recover_version(&self, confirmed_height: Height) -> Result<Version> {
        let directory = &self.directory;
        let [path, next_path] =
            [MANIFEST_NAME, NEXT_MANIFEST_NAME].map(|name| directory.path.join(name));
        if read_manifest(&next_path)?.is_some_and(|next| next.progress.height == confirmed_height) {
            fs::rename(next_path, &path)?;
        }
        // The rename of the manifest must be durable before the previous one's runs are deleted.
        sync_directory(&directory.path)?;
        let manifest = require(read_manifest(&path)?, "the manifest of the UTxO set")?;
        require(
            confirmed_height.checked_sub(manifest.progress.height),
            "the block of the UTxO set",
        )?;
        let location_runs = manifest.location_runs.unwrap_or_default();
        let numbers = manifest.output_runs.iter().chain(&location_runs);
        let run_paths = Vec::from_iter(numbers.map(|&number| directory.get_run_path(number)));
        for entry in fs::read_dir(&directory.path)? {
            let entry_path = entry?.path();
            if entry_path != path && !run_paths.contains(&entry_path) {
                fs::remove_file(entry_path)?;
            }
        }
        Ok(Version {
            progress: manifest.progress.clone(),
            table: Table {
                unpositioned_heights: manifest.progress.get_unpositioned_heights(),
                runs: directory.open_runs(&manifest.output_runs)?,
                ..self.create_empty_table(manifest.has_index.unwrap_or(true))
            },
            locations: directory.open_runs(&location_runs)?,
        })
    }

    pub fn create_empty_table(&self, has_index: bool) -> Table {
        Table {
            runs: RunList::default(),
            has_index,
            unpositioned_heights: 0..0,
            context: self.context.clone(),
        }
    }

    /// Writes `outputs`. The result has no effect until it is committed or staged.
    pub fn import_outputs(
        &self,
        outputs: impl Iterator<Item = (OutputReference, Position, Output)>,
        has_index: bool,
    ) -> Result<Table> {
        let table = self.create_empty_table(has_index);
        let mut change = TableChange::new(&table, &self.directory);
        for (reference, position, output) in outputs {
            change.insert_output(&reference, &position, &output)?;
        }
        let runs = change.write_runs()?;
        Ok(Table { runs, ..table })
    }

    /// Makes `manifest` the current one.
    pub fn commit_manifest(&self, manifest: &Manifest) -> Result<()> {
        self.write_manifest(MANIFEST_NAME, manifest)
    }

    /// Makes `manifest` the current one at the next recovery, if its block is the confirmed one then.
    pub fn stage_manifest(&self, manifest: &Manifest) -> Result<()> {
        self.write_manifest(NEXT_MANIFEST_NAME, manifest)
    }

    fn write_manifest(&self, name: &str, manifest: &Manifest) -> Result<()> {
        let path = self.directory.path.join(name);
        replace_file(&path, |file| write_frame(file, manifest))
    }
}

fn read_manifest(path: &Path) -> Result<Option<Manifest>> {
    path.try_exists()?
        .then(|| read_frame(&mut File::open(path)?))
        .transpose()
}
