//! Every voting key that a pool has had, in `voting-keys/POOL_ID/` beside its key file.
//!
//! A committee expects a key for two epochs after its replacement, and confirmation never resumes if
//! over 25% of stake loses one. Operators replace the key file, so it must not hold the only copy.
//! Each key has a file of its own with a fixed content, so concurrent writers need no lock.

use std::{
    fs::{self, File},
    io,
    path::{self, Path, PathBuf},
};

use surge_consensus::PoolKeys;
use surge_crypto::{Hash28, bls};

use crate::{
    NodeError,
    files::{parse_json, replace_file},
};

fn get_archive_directory(keys_file: &Path, pool: &PoolKeys) -> PathBuf {
    keys_file
        .with_file_name("voting-keys")
        .join(pool.pool_id.to_string())
}

fn get_key_path(directory: &Path, key: &bls::SecretKey) -> PathBuf {
    directory.join(format!(
        "{}.json",
        Hash28::digest(&key.public_key().to_bytes())
    ))
}

/// Durably adds the voting keys of `pool` to the archive beside `keys_file`, or repairs their files.
pub fn archive_voting_keys(keys_file: &Path, pool: &PoolKeys) -> Result<(), NodeError> {
    let directory = get_archive_directory(keys_file, pool);
    let write_key = |path: &Path, key| -> io::Result<()> {
        let bytes = serde_json::to_vec(key)?;
        if fs::read(path).is_ok_and(|stored_bytes| stored_bytes == bytes) {
            return Ok(());
        }
        fs::create_dir_all(&directory)?;
        for parent in path::absolute(&directory)?.ancestors().skip(1).take(2) {
            File::open(parent)?.sync_all()?;
        }
        replace_file(path, &bytes)
    };
    for key in &pool.voting_keys {
        let path = get_key_path(&directory, key);
        write_key(&path, key).map_err(|error| NodeError::in_file(&path, error))?;
    }
    Ok(())
}

/// Prepends the archived voting keys that `pool` lacks, so that the key file's newest stays last.
pub(crate) fn restore_voting_keys(keys_file: &Path, pool: &mut PoolKeys) -> Result<(), NodeError> {
    let directory = get_archive_directory(keys_file, pool);
    if !directory.exists() {
        return Ok(());
    }
    let convert_error = |error| NodeError::in_file(&directory, error);
    let known_paths = Vec::from_iter(
        pool.voting_keys
            .iter()
            .map(|key| get_key_path(&directory, key)),
    );
    for entry in fs::read_dir(&directory).map_err(convert_error)? {
        let path = entry.map_err(convert_error)?.path();
        if path.extension() == Some("json".as_ref()) && !known_paths.contains(&path) {
            let bytes = fs::read(&path).map_err(|error| NodeError::in_file(&path, error))?;
            match parse_json(&String::from_utf8_lossy(&bytes)) {
                Ok(key) => pool.voting_keys.insert(0, key),
                // If a committee expects this key, the node reports `voting_key_mismatch`.
                Err(error) => {
                    tracing::warn!(%error, path = %path.display(), "skipping a damaged voting key; restore or delete its file");
                }
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use surge_consensus::{NodeKeys, generate_pool};

    use super::*;
    use crate::files::{load_keys, write_keys};

    #[test]
    fn replacing_the_key_file_loses_no_voting_key_of_the_same_pool() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("keys.json");
        let create_key = |seed| bls::SecretKey::from_seed(&[seed; 32]);
        for (pool_seed, key_seed, expected_seeds) in [
            (1, 1, &[1][..]),
            (1, 2, &[1, 2]),
            (1, 1, &[2, 1]),
            (2, 3, &[3]),
        ] {
            let mut keys: NodeKeys = generate_pool(&[pool_seed; 32], 1).keys;
            keys.pool.as_mut().unwrap().voting_keys = vec![create_key(key_seed)];
            write_keys(&path, &keys).unwrap();
            let actual = load_keys(&path, &mut Default::default())
                .unwrap()
                .pool
                .unwrap()
                .voting_keys;
            let expected = expected_seeds
                .iter()
                .map(|&seed| create_key(seed).public_key());
            assert!(actual.iter().map(|key| key.public_key()).eq(expected));
        }
    }

    /// Returns keys with the voting key of `seed`, and the path of its archived copy.
    fn install_voting_key(keys_file: &Path, seed: u8) -> (NodeKeys, PathBuf) {
        let mut keys: NodeKeys = generate_pool(&[1; 32], 1).keys;
        let pool = keys.pool.as_mut().unwrap();
        pool.voting_keys = vec![bls::SecretKey::from_seed(&[seed; 32])];
        let directory = get_archive_directory(keys_file, pool);
        let key_path = get_key_path(&directory, &pool.voting_keys[0]);
        write_keys(keys_file, &keys).unwrap();
        (
            load_keys(keys_file, &mut Default::default()).unwrap(),
            key_path,
        )
    }

    #[test]
    fn a_damaged_archived_key_costs_only_that_key() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("keys.json");
        let (_, key_path) = install_voting_key(&path, 1);
        install_voting_key(&path, 2);
        fs::write(&key_path, [0xff; 66]).unwrap();
        let (keys, _) = install_voting_key(&path, 3);
        assert_eq!(keys.pool.unwrap().voting_keys.len(), 2);
        // A read error can be transient, so it is no proof of damage.
        fs::remove_file(&key_path).unwrap();
        fs::create_dir(&key_path).unwrap();
        assert!(load_keys(&path, &mut Default::default()).is_err());
    }

    #[test]
    fn a_damaged_archived_key_is_repaired_from_the_key_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("keys.json");
        let (_, key_path) = install_voting_key(&path, 1);
        let expected = fs::read(&key_path).unwrap();
        fs::write(&key_path, []).unwrap();
        load_keys(&path, &mut Default::default()).unwrap();
        assert_eq!(fs::read(&key_path).unwrap(), expected);
    }
}
