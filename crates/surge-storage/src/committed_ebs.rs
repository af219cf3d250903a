//! The effects of committed EBs, as files named `ANNOUNCEMENT_ID.HEIGHT`.
//!
//! They live for about two minutes. So they bypass the LSM tree, whose journal would write them twice
//! and make the next vote wait for megabytes.
//!
//! A file in `committed` belongs to an unconfirmed block and only shortens a restart. If it is missing
//! or fails its checksum, its EB is validated again. The confirmation moves it to `confirmed`, where
//! it is a part of the block's delta until the runs have that block.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use surge_consensus::{AnnouncementId, AppliedBlock, Height, ValidatedEb};
use surge_ledger::LedgerDiff;

use crate::directory::{create_directory, open_required_file};
use crate::error::Result;
use crate::frame::{MAX_FRAME_BYTES, read_frame, write_frame};
use crate::reader::require;
use crate::worker::Worker;

const UNCONFIRMED_DIRECTORY_NAME: &str = "committed";
pub const CONFIRMED_DIRECTORY_NAME: &str = "confirmed";
/// Most changes that wait for the disk. Further ones are dropped.
const MAX_QUEUED_CHANGE_COUNT: usize = 128;
/// A confirmation copies a smaller diff, which is faster than a sync of the directory.
const MIN_MOVED_FILE_BYTES: u64 = if cfg!(test) { 0 } else { 128 << 10 };

/// A change to the files.
pub enum FileChange {
    /// Stores an EB that a block at this height commits.
    Write(Height, AnnouncementId, Arc<ValidatedEb>),
    /// Deletes the files that neither an unconfirmed block nor a delta above `flushed_height` needs.
    RemoveObsolete {
        confirmed_height: Height,
        flushed_height: Height,
    },
}

struct Directories {
    unconfirmed: PathBuf,
    confirmed: PathBuf,
    /// By name, the files in `unconfirmed` that this process has synced and that may be moved.
    movable_files: Mutex<HashMap<String, Weak<LedgerDiff>>>,
}

/// Changes the files on a thread of its own. Dropping it waits for the queued changes.
pub struct CommittedEbFiles {
    directories: Arc<Directories>,
    worker: Worker<FileChange>,
}

impl CommittedEbFiles {
    pub fn open(store_path: &Path) -> Result<Self> {
        let directories = Arc::new(Directories {
            unconfirmed: create_directory(store_path, UNCONFIRMED_DIRECTORY_NAME)?,
            confirmed: create_directory(store_path, CONFIRMED_DIRECTORY_NAME)?,
            movable_files: Mutex::default(),
        });
        Ok(Self {
            directories: directories.clone(),
            worker: Worker::spawn("eb-files", MAX_QUEUED_CHANGE_COUNT, move |change| {
                log_error(&directories.unconfirmed, directories.apply_change(change));
            })?,
        })
    }

    pub fn queue_change(&self, change: FileChange) {
        self.worker.try_send(change);
    }

    /// Returns every intact EB of an unconfirmed block.
    pub fn read_ebs(&self) -> Result<BTreeMap<AnnouncementId, Arc<ValidatedEb>>> {
        let paths = list_paths(&self.directories.unconfirmed)?;
        let ebs = paths
            .iter()
            .filter_map(|path| log_error(path, read_eb(path)));
        Ok(ebs.collect())
    }

    /// Durably moves the files of the EBs of `block`. For each EB, it returns the id with which
    /// [`read_confirmed_diff`] finds its diff, or `None` if it has no file to move.
    pub fn confirm_ebs(&self, block: &AppliedBlock) -> Result<Vec<Option<AnnouncementId>>> {
        let mut ids = Vec::new();
        for applied in &block.endorser_blocks {
            let name = get_file_name(applied.id, block.height);
            let is_moved = self.directories.move_file(&name, &applied.eb.diff)?;
            ids.push(is_moved.then_some(applied.id));
        }
        if ids.iter().any(Option::is_some) {
            File::open(&self.directories.confirmed)?.sync_all()?;
        }
        Ok(ids)
    }

    /// Returns the name and the open file of each confirmed EB above `flushed_height`.
    pub fn open_confirmed_files(&self, flushed_height: Height) -> Result<Vec<(String, File)>> {
        let mut paths = list_paths(&self.directories.confirmed)?;
        paths.retain(|path| parse_height(path) > Some(flushed_height));
        let open_file = |path: &PathBuf| {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            Ok((name.into(), File::open(path)?))
        };
        paths.iter().map(open_file).collect()
    }

    #[cfg(test)]
    pub fn count_movable_files(&self) -> usize {
        self.directories.movable_files.lock().len()
    }
}

impl Directories {
    /// Returns false unless the file `name` is durable and has `diff`.
    fn move_file(&self, name: &str, diff: &Arc<LedgerDiff>) -> Result<bool> {
        // The lock keeps the worker from rewriting the file before it has moved.
        let mut files = self.movable_files.lock();
        if files.remove(name).as_ref().map(Weak::as_ptr) != Some(Arc::as_ptr(diff)) {
            return Ok(false);
        }
        match fs::rename(self.unconfirmed.join(name), self.confirmed.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            result => Ok(result.map(|()| true)?),
        }
    }

    fn apply_change(&self, change: FileChange) -> Result<()> {
        match change {
            FileChange::Write(height, id, eb) => {
                let name = get_file_name(id, height);
                self.movable_files.lock().remove(&name);
                let mut file = File::create(self.unconfirmed.join(&name))?;
                write_frame(&mut file, &(id, &eb.manifest, &*eb.diff, eb.scope))?;
                file.sync_data()?;
                if (MIN_MOVED_FILE_BYTES..=MAX_FRAME_BYTES).contains(&file.metadata()?.len()) {
                    let diff = Arc::downgrade(&eb.diff);
                    self.movable_files.lock().insert(name, diff);
                }
                Ok(())
            }
            FileChange::RemoveObsolete {
                confirmed_height,
                flushed_height,
            } => {
                (self.movable_files.lock())
                    .retain(|name, _| parse_height(name.as_ref()) > Some(confirmed_height));
                remove_files(&self.unconfirmed, confirmed_height)?;
                remove_files(&self.confirmed, flushed_height)
            }
        }
    }
}

/// Reads a file that [`CommittedEbFiles::confirm_ebs`] has moved.
pub fn read_confirmed_diff(
    store_path: &Path,
    id: AnnouncementId,
    height: Height,
) -> Result<Arc<LedgerDiff>> {
    let directory = store_path.join(CONFIRMED_DIRECTORY_NAME);
    let (stored_id, eb) = read_eb(&directory.join(get_file_name(id, height)))?;
    let diff = (stored_id == id).then(|| eb.diff.clone());
    require(diff, format_args!("the diff of EB {id}"))
}

fn get_file_name(id: AnnouncementId, height: Height) -> String {
    format!("{id}.{height}")
}

fn parse_height(path: &Path) -> Option<Height> {
    path.extension()?.to_str()?.parse().ok()
}

fn read_eb(path: &Path) -> Result<(AnnouncementId, Arc<ValidatedEb>)> {
    let (id, manifest, diff, scope) = read_frame(&mut open_required_file(path)?)?;
    let eb = ValidatedEb {
        manifest,
        diff: Arc::new(diff),
        scope,
    };
    Ok((id, Arc::new(eb)))
}

fn remove_files(directory: &Path, max_height: Height) -> Result<()> {
    let mut paths = list_paths(directory)?;
    paths.retain(|path| parse_height(path) <= Some(max_height));
    Ok(paths.iter().try_for_each(fs::remove_file)?)
}

fn list_paths(directory: &Path) -> Result<Vec<PathBuf>> {
    fs::read_dir(directory)?
        .map(|entry| Ok(entry?.path()))
        .collect()
}

fn log_error<T>(path: &Path, result: Result<T>) -> Option<T> {
    result
        .inspect_err(
            |error| tracing::warn!(path = %path.display(), %error, "cannot access a stored EB"),
        )
        .ok()
}
