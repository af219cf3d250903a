//! Writes files that hold no secret.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
};

use anyhow::{Context, Result};
use serde::Serialize;

/// Replaces the file at `path` atomically and durably.
pub fn replace_file(path: &Path, bytes: &[u8]) -> Result<()> {
    let temporary_path = path.with_added_extension("tmp");
    let mut file = File::create(&temporary_path)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(&temporary_path, path)?;
    Ok(File::open(path.with_file_name("."))?.sync_all()?)
}

/// Replaces the file at `path` with `value`, atomically and durably.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    replace_file(path, &serde_json::to_vec_pretty(value)?)
        .with_context(|| format!("cannot write {}", path.display()))
}
