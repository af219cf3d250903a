//! The effects of the EBs that unconfirmed blocks commit, as files named `ANNOUNCEMENT_ID.HEIGHT`.
//!
//! They only shorten a restart, and live for about two minutes. So they bypass the LSM tree, whose
//! journal would write them twice and make the next vote wait for megabytes. A file that is missing
//! or fails its checksum costs only the validation of its EB.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use surge_consensus::{AnnouncementId, Height, ValidatedEb};

use crate::error::Result;
use crate::frame::{read_frame, write_frame};
use crate::worker::Worker;

/// Most changes that wait for the disk. Further ones are dropped.
const MAX_QUEUED_CHANGE_COUNT: usize = 128;

/// A change to the files.
pub enum FileChange {
    /// Stores an EB that a block at this height commits.
    Write(Height, AnnouncementId, Arc<ValidatedEb>),
    /// Deletes the EBs of the blocks up to this height.
    RemoveConfirmed(Height),
}

/// Changes the files on a thread of its own. Dropping it waits for the queued changes.
pub struct CommittedEbFiles {
    directory: PathBuf,
    worker: Worker<FileChange>,
}

impl CommittedEbFiles {
    pub fn open(store_path: &Path) -> Result<Self> {
        let directory = store_path.join("committed");
        fs::create_dir_all(&directory)?;
        let path = directory.clone();
        let worker = Worker::spawn("eb-files", MAX_QUEUED_CHANGE_COUNT, move |change| {
            log_error(&path, apply_change(&path, change));
        })?;
        Ok(Self { directory, worker })
    }

    pub fn queue_change(&self, change: FileChange) {
        self.worker.try_send(change);
    }

    /// Returns every intact EB.
    pub fn read_ebs(&self) -> Result<BTreeMap<AnnouncementId, Arc<ValidatedEb>>> {
        let paths = list_paths(&self.directory)?;
        let ebs = paths
            .iter()
            .filter_map(|path| log_error(path, read_eb(path)));
        Ok(ebs.collect())
    }
}

fn read_eb(path: &Path) -> Result<(AnnouncementId, Arc<ValidatedEb>)> {
    let (id, manifest, diff, scope) = read_frame(&mut File::open(path)?)?;
    let diff = Arc::new(diff);
    Ok((
        id,
        Arc::new(ValidatedEb {
            manifest,
            diff,
            scope,
        }),
    ))
}

fn apply_change(directory: &Path, change: FileChange) -> Result<()> {
    match change {
        FileChange::Write(height, id, eb) => {
            let mut file = File::create(directory.join(format!("{id}.{height}")))?;
            write_frame(&mut file, &(id, &eb.manifest, &*eb.diff, eb.scope))?;
            file.sync_data()?;
        }
        FileChange::RemoveConfirmed(confirmed_height) => {
            let parse_height = |path: &Path| path.extension()?.to_str()?.parse().ok();
            for path in list_paths(directory)? {
                if parse_height(&path) <= Some(confirmed_height) {
                    fs::remove_file(path)?;
                }
            }
        }
    }
    Ok(())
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
