//! The layout, the lock and the format file of a data directory.

use std::fs::{self, File, TryLockError};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use minicbor::{Decode, Encode};
use surge_crypto::{Hash32, codec};

use crate::error::{Result, StorageError};
use crate::reader::require;

const FORMAT_FILE_NAME: &str = "format";
/// Versions 5 and 6 have the layout of version 4. Version 5 may hold a state of protocol version 4, and
/// version 6 one of protocol version 5 or of a later era.
const FORMAT_VERSION: u32 = 6;
/// The oldest version that a start migrates.
const MIN_FORMAT_VERSION: u32 = 2;

/// Binds a data directory or a backup to a format version and a chain.
#[derive(Clone, Copy, Encode, Decode)]
pub struct Format {
    #[n(0)]
    version: u32,
    #[n(1)]
    genesis_hash: Hash32,
    /// Distinguishes a damaged file from the intact file of another chain or version.
    #[n(2)]
    checksum: Hash32,
}

impl Format {
    pub fn new(genesis_hash: Hash32) -> Self {
        Self {
            version: FORMAT_VERSION,
            genesis_hash,
            checksum: compute_checksum(FORMAT_VERSION, genesis_hash),
        }
    }

    /// Checks that the stored format `actual` is this one, or can be migrated to it.
    pub fn check(&self, actual: &Self) -> Result<()> {
        if actual.checksum != compute_checksum(actual.version, actual.genesis_hash) {
            Err(StorageError::Corrupt(
                "the format record has a wrong checksum".into(),
            ))
        } else if !(MIN_FORMAT_VERSION..=self.version).contains(&actual.version) {
            Err(StorageError::UnsupportedVersion {
                actual: actual.version,
                expected: self.version,
            })
        } else if actual.genesis_hash != self.genesis_hash {
            Err(StorageError::GenesisMismatch {
                actual: actual.genesis_hash,
                expected: self.genesis_hash,
            })
        } else {
            Ok(())
        }
    }
}

fn compute_checksum(version: u32, genesis_hash: Hash32) -> Hash32 {
    Hash32::digest(&codec::encode(&(version, genesis_hash)))
}

/// Excludes every other process from the data directory at `path` until the result is dropped.
pub fn lock_directory(path: &Path) -> Result<File> {
    let lock = File::open(path)?;
    lock.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => StorageError::Locked(path.into()),
        TryLockError::Error(error) => error.into(),
    })?;
    Ok(lock)
}

/// The paths and the format of a data directory.
pub struct Directory {
    pub root: PathBuf,
    pub store: PathBuf,
    pub replica: PathBuf,
    /// The format that this program writes.
    pub format: Format,
}

impl Directory {
    pub fn new(root: &Path, genesis_hash: Hash32) -> Self {
        Self {
            format: Format::new(genesis_hash),
            root: root.into(),
            store: root.join("store"),
            replica: root.join("replica"),
        }
    }

    /// Creates the directory or checks its format. It stays locked until the result is dropped.
    pub fn lock(&self) -> Result<File> {
        let (lock, has_format) = self.lock_without_binding()?;
        if !has_format {
            self.write_format()?;
        }
        Ok(lock)
    }

    /// Like [`Self::lock`], but writes no format file. Also returns whether an intact one exists.
    pub fn lock_without_binding(&self) -> Result<(File, bool)> {
        create_directory_tree(&self.root)?;
        let lock = lock_directory(&self.root)?;
        let path = self.root.join(FORMAT_FILE_NAME);
        if path.try_exists()? {
            let actual = codec::decode(&fs::read(&path)?).map_err(StorageError::from);
            match actual.and_then(|actual| self.format.check(&actual)) {
                Err(StorageError::Corrupt(cause)) => {
                    tracing::warn!(cause, "replacing a damaged format file")
                }
                result => return result.map(|()| (lock, true)),
            }
        }
        sync_parent(&self.root)?;
        Ok((lock, false))
    }

    /// Declares the current format. From then on, an older program refuses the directory.
    pub fn write_format(&self) -> Result<()> {
        let bytes = codec::encode(&self.format);
        replace_file(&self.root.join(FORMAT_FILE_NAME), |file| {
            Ok(file.write_all(&bytes)?)
        })
    }

    /// Like [`Self::write_format`], but needs no free space if the format is already the current one.
    pub fn upgrade_format(&self) -> Result<()> {
        if fs::read(self.root.join(FORMAT_FILE_NAME))? != codec::encode(&self.format) {
            self.write_format()?;
        }
        Ok(())
    }

    /// Returns the file whose presence makes the next start set the store aside.
    pub fn get_corruption_flag(&self) -> PathBuf {
        self.store.join("corrupt")
    }

    /// Creates the store atomically from what `populate` writes to a temporary directory.
    pub fn create_store<T>(&self, populate: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
        let temporary_path = self.store.with_extension("tmp");
        remove_directory(&temporary_path)?;
        fs::create_dir(&temporary_path)?;
        // If the removal fails too, the next call repeats it.
        let result =
            populate(&temporary_path).inspect_err(|_| drop(remove_directory(&temporary_path)))?;
        sync_directory(&temporary_path)?;
        self.write_format()?;
        fs::rename(temporary_path, &self.store)?;
        sync_parent(&self.store)?;
        Ok(result)
    }
}

/// Renames `path` to the first unused one of `NAME.corrupt`, `NAME.corrupt.1` and so on, and
/// returns that. An earlier directory stays, because it may hold the only copy of some data.
pub fn set_directory_aside(path: &Path) -> Result<PathBuf> {
    rename_directory(path, "corrupt")
}

/// Like [`set_directory_aside`], with `extension` in place of `corrupt`.
pub fn rename_directory(path: &Path, extension: &str) -> Result<PathBuf> {
    let (mut destination, mut number) = (path.with_extension(extension), 0);
    while destination.try_exists()? {
        number += 1;
        destination = path.with_extension(format!("{extension}.{number}"));
    }
    fs::rename(path, &destination)?;
    sync_parent(&destination)?;
    Ok(destination)
}

pub fn get_history_path(parent: &Path) -> PathBuf {
    parent.join("history")
}

/// Durably creates the directory `name` in `parent` unless it exists, and returns its path.
pub fn create_directory(parent: &Path, name: &str) -> io::Result<PathBuf> {
    let path = parent.join(name);
    fs::create_dir_all(&path)?;
    sync_parent(&path)?;
    Ok(path)
}

/// Durably creates the directory `path` and its missing ancestors.
pub fn create_directory_tree(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing_count = path.ancestors().take_while(|path| !path.exists()).count();
    fs::create_dir_all(&path)?;
    (path.ancestors().take(missing_count)).try_for_each(sync_parent)
}

/// Opens a file whose absence means that the store is corrupt.
pub fn open_required_file(path: &Path) -> Result<File> {
    let file = path.try_exists()?.then(|| File::open(path));
    Ok(require(file, path.display())??)
}

/// Removes the directory `path` if it exists.
pub fn remove_directory(path: &Path) -> io::Result<()> {
    if path.try_exists()? {
        fs::remove_dir_all(path)
    } else {
        Ok(())
    }
}

/// Makes the entries of the directory `path` durable.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    #[cfg(test)]
    crate::tests::directory_syncs::record_sync(path);
    File::open(path)?.sync_all()
}

/// Makes the directory entry of `path` durable.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    path.canonicalize()?.parent().map_or(Ok(()), sync_directory)
}

/// Replaces the file at `path` atomically and durably.
pub fn replace_file<T>(
    path: &Path,
    write_content: impl FnOnce(&mut BufWriter<File>) -> Result<T>,
) -> Result<T> {
    // A fixed name, so that the next attempt overwrites what a crash leaves behind.
    let temporary_path = tempfile::TempPath::try_from_path(path.with_extension("tmp"))?;
    let mut file = BufWriter::with_capacity(128 << 10, File::create(&temporary_path)?);
    let result = write_content(&mut file)?;
    file.flush()?;
    file.get_ref().sync_all()?;
    temporary_path.persist(path).map_err(io::Error::from)?;
    sync_parent(path)?;
    Ok(result)
}
