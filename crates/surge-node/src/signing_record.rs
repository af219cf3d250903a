//! The file that holds a node's [`SigningRecord`].

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::{MetadataExt, lchown},
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use surge_consensus::{ChainConfig, Timestamp};
use surge_core::{RecoveredState, Store};
use surge_crypto::Hash32;
use surge_protocol::finality::SigningRecord;
use surge_storage::Database;

use crate::{NodeConfig, NodeError, files};

const UNUSED_MARKER_EXTENSION: &str = "unused";
/// A marker serves a launch, so it counts only this long after its creation or the chain's start.
/// Later, a copy of its keys may have voted on another machine.
const UNUSED_MARKER_LIFETIME: Duration = Duration::from_hours(24);

/// The signing record of one key file on one chain. A checksum of both chain and encoding comes first.
#[derive(Clone, Debug)]
pub struct SigningRecordFile {
    pub path: PathBuf,
    genesis_hash: Hash32,
}

impl SigningRecordFile {
    pub fn new(config: &NodeConfig, chain: &ChainConfig) -> Self {
        let extension = format!("{:.16}.signing-record", chain.genesis_hash.to_string());
        let path = config.signing_record_file.clone();
        Self {
            genesis_hash: chain.genesis_hash,
            path: path.unwrap_or_else(|| config.keys_file.with_added_extension(extension)),
        }
    }

    /// Returns [`SigningRecord::with_unknown_votes`] if the file does not exist.
    pub fn read_record(&self) -> Result<SigningRecord, NodeError> {
        // A write replaces a link and leaves its target outdated, and a missing target reads as no record.
        if self.path.is_symlink() {
            let cause =
                "the signing record is a symbolic link; set signing_record_file to its target";
            return Err(NodeError::in_file(&self.path, io::Error::other(cause)));
        }
        let bytes = match fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Ok(SigningRecord::with_unknown_votes());
            }
            result => result.map_err(|error| NodeError::in_file(&self.path, error))?,
        };
        let record = bytes.split_first_chunk().and_then(|(checksum, content)| {
            let record = SigningRecord::from_bytes(content).ok()?;
            (self.compute_checksum(&record, content).0 == *checksum).then_some(record)
        });
        record.ok_or_else(|| {
            let cause = "the signing record is corrupt or belongs to another chain; delete it, and the pool votes again once one of its new blocks is justified";
            NodeError::in_file(&self.path, io::Error::other(cause))
        })
    }

    /// Writes `record` for the owner of `config.keys_file`, who runs the node and may not be the caller.
    pub fn install_record(
        &self,
        config: &NodeConfig,
        record: &SigningRecord,
    ) -> Result<(), NodeError> {
        let keys = fs::metadata(&config.keys_file)
            .map_err(|error| NodeError::in_file(&config.keys_file, error))?;
        self.write_record(record)
            .and_then(|()| lchown(&self.path, Some(keys.uid()), None))
            .map_err(|error| NodeError::in_file(&self.path, error))
    }

    pub(crate) fn write_record(&self, record: &SigningRecord) -> io::Result<()> {
        let content = record.to_bytes();
        files::replace_file(
            &self.path,
            &[self.compute_checksum(record, &content).as_ref(), &content].concat(),
        )
    }

    /// An earlier release would delete the restart from `record` and return to era 0, so such a record
    /// has a checksum that it refuses.
    fn compute_checksum(&self, record: &SigningRecord, content: &[u8]) -> Hash32 {
        let domain = match record.restart {
            Some(_) => "surge/signing-record/restart",
            None => "surge/signing-record",
        };
        Hash32::digest_parts(domain, &[self.genesis_hash.as_ref(), content])
    }

    /// Reads the record and writes it back, so that a node that could not update it does not start.
    pub(crate) fn open_record(
        &self,
        keys_file: &Path,
        chain_start: Timestamp,
    ) -> Result<SigningRecord, NodeError> {
        let mut record = self.read_record()?;
        let chain_start = UNIX_EPOCH + Duration::from_micros(chain_start.0);
        if claim_unused_marker(keys_file, self.genesis_hash)
            .is_some_and(|time| SystemTime::now() < time.max(chain_start) + UNUSED_MARKER_LIFETIME)
        {
            record.has_unknown_votes = false;
        }
        self.write_record(&record).map_err(|error| {
            let cause = format!(
                "{error}; set signing_record_file to a writable path outside data_directory"
            );
            NodeError::in_file(&self.path, io::Error::other(cause))
        })?;
        Ok(record)
    }
}

/// Records that no node has run with the new `keys_file`, so that its first start on each chain needs no signing record.
///
/// The marker holds a hash of its own creation time and of the keys. So a copy of it has no effect,
/// and neither has the original once older keys replace the new ones.
pub fn mark_keys_unused(keys_file: &Path) -> Result<(), NodeError> {
    let path = keys_file.with_added_extension(UNUSED_MARKER_EXTENSION);
    let write_marker = || {
        let keys = fs::read(keys_file)?;
        // A file system without creation times gets a marker that has no effect.
        let time = fs::File::create(&path)?.metadata()?.created();
        let content = time.map(|time| format_marker(time, &keys));
        fs::write(&path, content.unwrap_or_default())
    };
    write_marker().map_err(|error| NodeError::in_file(&path, error))
}

/// Appends `genesis_hash` to the marker of [`mark_keys_unused`]. Returns the marker's creation time if it
/// is the original, and did not list that chain yet.
fn claim_unused_marker(keys_file: &Path, genesis_hash: Hash32) -> Option<SystemTime> {
    let path = keys_file.with_added_extension(UNUSED_MARKER_EXTENSION);
    let (content, chain_line) = (fs::read_to_string(&path).ok()?, format!("\n{genesis_hash}"));
    if content.contains(&chain_line) {
        return None;
    }
    let mut file = fs::File::options().append(true).open(&path).ok()?;
    (file.write_all(chain_line.as_bytes()))
        .and_then(|()| file.sync_all())
        .ok()?;
    let time = file
        .metadata()
        .and_then(|metadata| metadata.created())
        .ok()?;
    let expected = format_marker(time, &fs::read(keys_file).ok()?);
    content.starts_with(&expected).then_some(time)
}

fn format_marker(creation_time: SystemTime, keys: &[u8]) -> String {
    let elapsed = creation_time.duration_since(UNIX_EPOCH).unwrap_or_default();
    let parts = [&elapsed.as_nanos().to_be_bytes(), keys];
    Hash32::digest_parts("surge/unused-keys", &parts).to_string()
}

/// Moves the store to the era of `chain`. That happens at the start, so that it also covers a restore
/// after the installation of the restart.
pub(crate) fn enter_era(
    config: &NodeConfig,
    chain: &ChainConfig,
    database: &Database,
    recovered: &mut RecoveredState,
) -> Result<(), NodeError> {
    let records = (recovered.enter_era(chain, database))
        .map_err(|error| NodeError::in_file(&config.data_directory, error))?;
    if !records.is_empty() {
        tracing::info!(era_id = %chain.get_era_id(), "moving the store to a new era");
        database.write(&records)?;
        database.sync()?;
    }
    Ok(())
}

/// Refuses a store that has confirmed another block than `record` or `trusted_checkpoint` names.
pub(crate) fn check_stored_chain(
    config: &NodeConfig,
    record: &SigningRecord,
    store: &dyn Store,
) -> Result<(), NodeError> {
    let recorded =
        (record.find_finalized()).map(|point| ("the signing record", point.height, point.block));
    let trusted = (config.trusted_checkpoint)
        .map(|point| ("trusted_checkpoint", point.height.get(), point.hash));
    for (source, height, expected) in recorded.into_iter().chain(trusted) {
        if let Some(block) = store
            .get_confirmed_block(height)
            .map_err(|error| NodeError::in_file(&config.data_directory, io::Error::other(error)))?
            .filter(|block| block.hash != expected)
        {
            let cause = format!(
                "its block at height {height} is {}, but {source} names {expected}",
                block.hash
            );
            return Err(NodeError::in_file(
                &config.data_directory,
                io::Error::other(cause),
            ));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use surge_consensus::{ChainRule, testing::TestNetwork};

    use super::*;

    #[test]
    fn symbolic_link_is_refused_as_a_record_and_never_followed() {
        let directory = tempfile::tempdir().unwrap();
        let [path, target, keys_file] =
            ["link", "target", "keys.json"].map(|name| directory.path().join(name));
        std::os::unix::fs::symlink(&target, &path).unwrap();
        let genesis_hash = Hash32::default();
        let file = SigningRecordFile { path, genesis_hash };
        // A volume that is not mounted must not pass for a missing record.
        let error = file.open_record(&keys_file, Timestamp(0)).unwrap_err();
        assert!(error.to_string().contains("symbolic link"), "{error}");
        fs::write(&target, "another file").unwrap();
        file.read_record().unwrap_err();
        // Root may write in a directory in which the node's user can create a link at any time.
        file.write_record(&SigningRecord::default()).unwrap();
        assert_eq!(fs::read_to_string(&target).unwrap(), "another file");
    }

    #[test]
    fn only_the_original_marker_of_new_keys_replaces_a_missing_record_and_only_once() {
        let directory = tempfile::tempdir().unwrap();
        let [path, keys_file, marker, copy] = ["record", "keys.json", "keys.json.unused", "copy"]
            .map(|name| directory.path().join(name));
        let genesis_hash = Hash32::default();
        let file = SigningRecordFile { path, genesis_hash };
        fs::write(&keys_file, "new keys").unwrap();
        mark_keys_unused(&keys_file).unwrap();
        // Creation times have the resolution of the kernel's tick.
        std::thread::sleep(std::time::Duration::from_millis(50));
        fs::copy(&marker, &copy).unwrap();
        for _ in 0..2 {
            assert!(
                !file
                    .open_record(&keys_file, Timestamp(0))
                    .unwrap()
                    .has_unknown_votes
            );
        }
        fs::remove_file(&file.path).unwrap();
        assert!(
            file.open_record(&keys_file, Timestamp(0))
                .unwrap()
                .has_unknown_votes
        );
        fs::rename(copy, marker).unwrap();
        assert!(
            file.open_record(&keys_file, Timestamp(0))
                .unwrap()
                .has_unknown_votes
        );
    }

    #[test]
    fn marker_does_not_apply_to_older_keys_that_replace_the_new_ones() {
        let directory = tempfile::tempdir().unwrap();
        let [path, keys_file] = ["record", "keys.json"].map(|name| directory.path().join(name));
        let genesis_hash = Hash32::default();
        let file = SigningRecordFile { path, genesis_hash };
        fs::write(&keys_file, "new keys").unwrap();
        mark_keys_unused(&keys_file).unwrap();
        fs::write(&keys_file, "keys from a backup").unwrap();
        let record = file.open_record(&keys_file, Timestamp(0)).unwrap();
        assert!(record.has_unknown_votes);
    }

    /// An earlier release would delete the restart, and vote in era 0 with a record without certificates.
    #[test]
    fn only_a_record_without_a_restart_has_the_checksum_of_earlier_releases() {
        let directory = tempfile::tempdir().unwrap();
        let (path, genesis_hash) = (directory.path().join("record"), Hash32::default());
        let file = SigningRecordFile { path, genesis_hash };
        let network = TestNetwork::new(ChainRule::Pipelined, &[1_000_000_000]);
        for restart in [
            None,
            Some(network.sign_restart(&network.genesis_block, 1, [0])),
        ] {
            let record = SigningRecord {
                restart,
                ..SigningRecord::default()
            };
            file.write_record(&record).unwrap();
            assert_eq!(file.read_record().unwrap(), record);
            let bytes = fs::read(&file.path).unwrap();
            let (checksum, content) = bytes.split_first_chunk().unwrap();
            let parts = [genesis_hash.as_ref(), content];
            let is_accepted = Hash32::digest_parts("surge/signing-record", &parts).0 == *checksum;
            assert_eq!(is_accepted, record.restart.is_none());
        }
    }

    #[test]
    fn record_starts_with_unknown_votes_persists_and_is_refused_when_corrupt() {
        let directory = tempfile::tempdir().unwrap();
        let keys_file = directory.path().join("keys.json");
        let file = SigningRecordFile {
            genesis_hash: Hash32::default(),
            path: directory.path().join("record"),
        };
        let mut record = file.open_record(&keys_file, Timestamp(0)).unwrap();
        assert_eq!(record, SigningRecord::with_unknown_votes());
        record.cool_down_end_round = 7;
        file.write_record(&record).unwrap();
        assert_eq!(file.open_record(&keys_file, Timestamp(0)).unwrap(), record);

        let mut bytes = fs::read(&file.path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(&file.path, bytes).unwrap();
        assert!(
            file.open_record(&keys_file, Timestamp(0))
                .unwrap_err()
                .to_string()
                .contains("corrupt")
        );
    }
}
