//! The genesis file and the key file.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{self, Path},
};

use serde::de::DeserializeOwned;
use surge_consensus::{ChainConfig, NodeKeys};
use surge_crypto::bls;
use surge_ledger::{PoolId, Slot};
use tempfile::NamedTempFile;

use crate::NodeError;
use crate::voting_key_archive::{archive_voting_keys, restore_voting_keys};

/// The mode of a file that holds a secret.
pub const PRIVATE_FILE_MODE: u32 = 0o600;
/// The mode, before the umask, of any other file.
pub const PUBLIC_FILE_MODE: u32 = 0o666;

/// Reads a JSON file, which may start with the byte order mark that Windows editors write.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, NodeError> {
    let text = fs::read_to_string(path).map_err(|error| NodeError::in_file(path, error))?;
    parse_json(&text).map_err(|error| NodeError::in_file(path, error))
}

pub(crate) fn parse_json<T: DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    serde_json::from_str(text.trim_start_matches('\u{feff}'))
}

/// Reads a key file with its archived voting keys, and refuses one to which other users have access.
pub fn read_keys(path: &Path) -> Result<NodeKeys, NodeError> {
    let metadata = fs::metadata(path).map_err(|error| NodeError::in_file(path, error))?;
    let mode = metadata.permissions().mode() & 0o777;
    if mode & 0o077 != 0 {
        return Err(NodeError::KeyFileMode {
            path: path.into(),
            mode,
        });
    }
    let mut keys: NodeKeys = read_json(path)?;
    if let Some(pool) = &mut keys.pool {
        restore_voting_keys(path, pool)?;
    }
    Ok(keys)
}

/// The voting keys that this process has loaded. It may hold the only intact copy of one.
pub(crate) type LoadedVotingKeys = BTreeMap<PoolId, Vec<bls::SecretKey>>;

/// Reads the keys with which the node is about to run, adds the voting keys of its pool in
/// `loaded_keys`, and archives them all.
pub(crate) fn load_keys(
    path: &Path,
    loaded_keys: &mut LoadedVotingKeys,
) -> Result<NodeKeys, NodeError> {
    let mut keys = read_keys(path)?;
    if let Some(pool) = &mut keys.pool {
        let earlier_keys = loaded_keys.entry(pool.pool_id).or_default();
        let public_keys = Vec::from_iter(pool.voting_keys.iter().map(bls::SecretKey::public_key));
        earlier_keys.retain(|key| !public_keys.contains(&key.public_key()));
        earlier_keys.append(&mut pool.voting_keys);
        pool.voting_keys = earlier_keys.clone();
    }
    // A full disk or a read-only secret mount must not stop a pool from voting.
    if let Some(Err(error)) = keys
        .pool
        .as_ref()
        .map(|pool| archive_voting_keys(path, pool))
    {
        tracing::warn!(%error, "cannot archive the voting keys; keep a copy of keys_file before you replace it");
    }
    Ok(keys)
}

/// Creates or replaces a key file, atomically and with mode 0600.
pub fn write_keys(path: &Path, keys: &NodeKeys) -> Result<(), NodeError> {
    let bytes = serde_json::to_vec_pretty(keys).map_err(|error| NodeError::in_file(path, error))?;
    replace_file(path, &bytes).map_err(|error| NodeError::in_file(path, error))
}

/// Replaces a key file with the result of `change_keys`, unless that is `None`. A lock excludes
/// concurrent updates, whose keys would otherwise be overwritten.
pub fn update_keys<E: From<NodeError>>(
    path: &Path,
    change_keys: impl FnOnce(NodeKeys) -> Result<Option<NodeKeys>, E>,
) -> Result<(), E> {
    let convert_error = |error| NodeError::in_file(path, error);
    // Replacing a symbolic link would leave the old keys in its target.
    let target_path = path.canonicalize().map_err(convert_error)?;
    let _lock = lock_replaceable_file(&target_path).map_err(convert_error)?;
    // A copy holds KES periods that the key file erases. The lock proves that its writer has ended.
    if let Err(error) = remove_temporary_files(&target_path) {
        tracing::warn!(%error, "cannot delete the temporary copies of keys_file");
    }
    if let Some(keys) = change_keys(read_keys(path)?)? {
        write_keys(&target_path, &keys)?;
    }
    Ok(())
}

/// Locks the file that is at `path` once the previous holder, which may replace it, has finished.
fn lock_replaceable_file(path: &Path) -> io::Result<File> {
    loop {
        let file = File::open(path)?;
        file.lock()?;
        if file.metadata()?.ino() == fs::metadata(path)?.ino() {
            return Ok(file);
        }
    }
}

/// Creates or replaces a file, atomically, durably and with mode 0600.
pub fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let (file, directory) = write_temporary_file(path, bytes, PRIVATE_FILE_MODE)?;
    file.persist(path)?;
    directory.sync_all()
}

/// Creates a file atomically and durably. Fails if `path` exists.
pub fn create_file(path: &Path, bytes: &[u8], mode: u32) -> Result<(), NodeError> {
    write_temporary_file(path, bytes, mode)
        .and_then(|(file, directory)| {
            file.persist_noclobber(path)?;
            directory.sync_all()
        })
        .map_err(|error| NodeError::in_file(path, error))
}

/// Returns a synced file beside `path`, and their directory.
fn write_temporary_file(path: &Path, bytes: &[u8], mode: u32) -> io::Result<(NamedTempFile, File)> {
    let path = path::absolute(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let mut file = tempfile::Builder::new()
        .prefix(&get_temporary_prefix(&path))
        .permissions(fs::Permissions::from_mode(mode))
        .tempfile_in(directory)?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    Ok((file, File::open(directory)?))
}

fn get_temporary_prefix(path: &Path) -> String {
    format!(".{}.tmp-", path.file_name().unwrap_or_default().display())
}

/// Deletes the files that interrupted calls of [`write_temporary_file`] have left for `path`.
fn remove_temporary_files(path: &Path) -> io::Result<()> {
    let prefix = get_temporary_prefix(path);
    for entry in fs::read_dir(path.with_file_name("."))? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(&prefix) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// Erases the KES periods before that of `slot` from the key file, so that a stolen file cannot
/// sign old blocks. It reads the file again, because the operator may have installed new keys.
pub(crate) fn evolve_key_file(
    path: &Path,
    config: &ChainConfig,
    slot: Slot,
) -> Result<(), NodeError> {
    update_keys(path, |mut keys| {
        let Some(pool) = &mut keys.pool else {
            return Ok(None);
        };
        let old_period = pool.kes.period();
        // A key that is not valid at `slot`, such as a newly installed one, stays as it is.
        if pool.evolve_kes_key(config, slot).is_err() || pool.kes.period() <= old_period {
            return Ok(None);
        }
        tracing::info!(period = pool.kes.period(), "evolving the KES key on disk");
        Ok(Some(keys))
    })
}

#[cfg(test)]
mod tests {
    use surge_consensus::generate_pool;

    use super::*;

    #[test]
    fn an_update_deletes_the_copy_of_a_key_file_that_a_crash_has_left() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("keys.json");
        write_keys(&path, &generate_pool(&[1; 32], 1).keys).unwrap();
        let copy_paths = ["keys.json", "keys.json.old"].map(|name| {
            let (bytes, path) = (fs::read(&path).unwrap(), path.with_file_name(name));
            let (file, _) = write_temporary_file(&path, &bytes, PRIVATE_FILE_MODE).unwrap();
            file.keep().unwrap().1
        });
        update_keys::<NodeError>(&path, |_| Ok(None)).unwrap();
        assert_eq!(copy_paths.map(|path| path.exists()), [false, true]);
        read_keys(&path).unwrap();
    }
}
