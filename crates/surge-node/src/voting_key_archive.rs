//! Every voting key that a pool has had, in `voting-keys/POOL_ID/` beside its key file.
//!
//! A committee expects a key for two epochs after its replacement, and confirmation never resumes if
//! over 25% of stake loses one. Operators replace the key file, so it must not hold the only copy.
//! Each key has a file of its own that never changes, so concurrent writers need no lock.

use std::{
    fs::{self, File},
    io,
    path::{self, Path, PathBuf},
};

use surge_consensus::PoolKeys;
use surge_crypto::{Hash28, bls};

use crate::{NodeError, files::replace_file, read_json};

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

/// Durably adds the voting keys of `pool` to the archive beside `keys_file`.
pub fn archive_voting_keys(keys_file: &Path, pool: &PoolKeys) -> Result<(), NodeError> {
    let directory = get_archive_directory(keys_file, pool);
    let write_key = |path: &Path, key| -> io::Result<()> {
        fs::create_dir_all(&directory)?;
        for parent in path::absolute(&directory)?.ancestors().skip(1).take(2) {
            File::open(parent)?.sync_all()?;
        }
        replace_file(path, &serde_json::to_vec(key)?)
    };
    for key in &pool.voting_keys {
        let path = get_key_path(&directory, key);
        if !path.exists() {
            write_key(&path, key).map_err(|error| NodeError::in_file(&path, error))?;
        }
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
            pool.voting_keys.insert(0, read_json(&path)?);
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
            let actual = load_keys(&path).unwrap().pool.unwrap().voting_keys;
            let expected = expected_seeds
                .iter()
                .map(|&seed| create_key(seed).public_key());
            assert!(actual.iter().map(|key| key.public_key()).eq(expected));
        }
    }
}
