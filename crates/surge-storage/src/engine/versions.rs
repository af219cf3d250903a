//! Checks the files that list each keyspace's tables, which the engine trusts.

use std::fs;
use std::io::Read;
use std::path::Path;

use xxhash_rust::xxh3::xxh3_128;

use crate::directory::{open_required_file, sync_directory};
use crate::error::{Result, StorageError};

/// Verifies the current version of each keyspace of the closed engine at `path`, and makes it
/// durable, because opening deletes the files of the previous version.
pub fn check_versions(path: &Path) -> Result<()> {
    let keyspaces = path.join("keyspaces");
    open_required_file(&keyspaces)?;
    for entry in fs::read_dir(keyspaces)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() && is_initialized(&entry.path())? {
            check_version(&entry.path())?;
            sync_directory(&entry.path())?;
        }
    }
    Ok(())
}

/// The engine deletes a keyspace without `current` as an incomplete one, even if it has tables.
fn is_initialized(keyspace: &Path) -> Result<bool> {
    let tables = keyspace.join("tables");
    Ok(keyspace.join("current").try_exists()?
        || tables.try_exists()? && fs::read_dir(tables)?.next().is_some())
}

fn check_version(keyspace: &Path) -> Result<()> {
    let (mut number, mut checksum, mut content) = ([0; 8], [0; 16], Vec::new());
    let mut current = open_required_file(&keyspace.join("current"))?;
    current.read_exact(&mut number)?;
    current.read_exact(&mut checksum)?;
    let path = keyspace.join(format!("v{}", u64::from_le_bytes(number)));
    open_required_file(&path)?.read_to_end(&mut content)?;
    if xxh3_128(&content) != u128::from_le_bytes(checksum) {
        return Err(StorageError::Corrupt(format!(
            "{} has a wrong checksum",
            path.display()
        )));
    }
    Ok(())
}
