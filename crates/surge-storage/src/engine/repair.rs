//! Finds and removes the cause of a background compaction that fails again after each reopening.

use std::fs::File;
use std::io::{self, BufReader};
use std::path::Path;

use fjall::{AbstractTree, Keyspace, KvSeparationOptions, SeqNo};
use lsm_tree::{BlobFile, InternalValue, SequenceNumberCounter, ValueType};
use xxhash_rust::xxh3::Xxh3;

use super::{Engine, MEMTABLE_BYTES};
use crate::error::{Result, StorageError};

const CACHE_BYTES: u64 = 4 << 20;
/// Its presence in the directory of a keyspace makes a repair check the value files.
const REQUEST_FILE_NAME: &str = "repair";

/// Records the loss of the value at a key of a keyspace. Returns false if the node needs that value.
pub type AcceptLoss = fn(&Keyspace, &[u8]) -> Result<bool>;

/// Records damage that a compaction has found, but that the next regular step may not reach.
pub(super) fn request_repair(keyspace: &Keyspace) {
    if let Err(error) = File::create(keyspace.path().join(REQUEST_FILE_NAME)) {
        tracing::warn!(keyspace = &keyspace.name()[..], %error, "cannot request a repair");
    }
}

/// Runs the next compaction step of each keyspace of the closed engine at `path`, because the
/// engine's thread does not report why it failed. It retires damaged value files, and fails with
/// [`StorageError::Corrupt`] if a table or a current value that is not replaceable is damaged.
pub fn repair_compaction(path: &Path, accept_loss: AcceptLoss) -> Result<()> {
    let engine = Engine::open_with_threads(path, CACHE_BYTES, 0)?;
    let mut tree_paths = Vec::new();
    for name in engine.list_keyspace_names() {
        let keyspace = engine.keyspace(&name, Default::default)?;
        let result = keyspace.compact().map_err(StorageError::from);
        let request_path = keyspace.path().join(REQUEST_FILE_NAME);
        let is_requested = request_path.try_exists()?;
        let is_suspect = is_requested || matches!(result, Err(StorageError::Corrupt(_)));
        match is_suspect && supersede_damaged_files(&keyspace, accept_loss)? {
            true => tree_paths.push(keyspace.path().to_owned()),
            false => result?,
        }
        if is_requested {
            std::fs::remove_file(request_path)?;
        }
    }
    let next_sequence = engine.seqno();
    drop(engine);
    tree_paths
        .iter()
        .try_for_each(|path| Ok(drop_superseded_entries(path, next_sequence)?))
}

/// Writes the current values of each damaged file again, and returns whether there was such a file.
fn supersede_damaged_files(keyspace: &Keyspace, accept_loss: AcceptLoss) -> Result<bool> {
    let (version, mut has_damage) = (keyspace.tree.current_version(), false);
    for file in version.blob_files.iter() {
        if is_intact(file)? {
            continue;
        }
        tracing::warn!(path = %file.path().display(), "retiring a damaged value file");
        has_damage = true;
        for entry in version.iter_tables().flat_map(|table| table.iter()) {
            let entry = entry.map_err(fjall::Error::from)?;
            if get_file_id(&entry) != Some(file.id()) {
                continue;
            }
            let key = entry.key.user_key;
            match keyspace.get(&key).map_err(StorageError::from) {
                Ok(Some(value)) => keyspace.insert(key, value)?,
                Ok(None) => keyspace.remove(key)?,
                Err(StorageError::Corrupt(_)) if accept_loss(keyspace, &key)? => {
                    keyspace.remove(key)?
                }
                Err(error) => return Err(error),
            }
        }
        keyspace.flush(true)?;
    }
    Ok(has_damage)
}

fn is_intact(file: &BlobFile) -> io::Result<bool> {
    let mut hasher = Xxh3::new();
    io::copy(&mut BufReader::new(File::open(file.path())?), &mut hasher)?;
    Ok(hasher.digest128() == file.checksum().into_u128())
}

/// Returns the file that has the value of `entry`. It is the second LEB128 number of a reference.
fn get_file_id(entry: &InternalValue) -> Option<u64> {
    let reference = (entry.key.value_type == ValueType::Indirection).then_some(&entry.value)?;
    let digits = reference.split_inclusive(|byte| *byte < 0x80).nth(1)?;
    Some(
        digits
            .iter()
            .rfold(0, |id, digit| id << 7 | u64::from(digit & 0x7f)),
    )
}

/// Merges all tables of the closed keyspace at `path` without reading a value file. Nothing then
/// references the damaged files, so the next compaction deletes them unread.
fn drop_superseded_entries(path: &Path, next_sequence: SeqNo) -> fjall::Result<()> {
    let [next, visible] = [next_sequence; 2].map(SequenceNumberCounter::new);
    let separation = KvSeparationOptions::default().age_cutoff(0.0);
    let tree = lsm_tree::Config::new(path, next, visible)
        .with_kv_separation(Some(separation))
        .open()?;
    Ok(tree.major_compact(MEMTABLE_BYTES, SeqNo::MAX)?)
}
