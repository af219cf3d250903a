//! The file that holds a node's [`SigningRecord`].

use std::{
    fs, io,
    os::unix::fs::{MetadataExt, lchown},
    path::PathBuf,
};

use surge_consensus::ChainConfig;
use surge_crypto::{Hash32, codec};
use surge_protocol::{RecoveredState, Store, finality::SigningRecord};
use surge_storage::Database;

use crate::{NodeConfig, NodeError, files};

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

    /// Returns an empty record if the file does not exist.
    pub fn read_record(&self) -> Result<SigningRecord, NodeError> {
        self.read_intact_record()?.ok_or_else(|| {
            let cause =
                "the signing record is corrupt or belongs to another chain; replace it with `surge reset-signing-record`";
            NodeError::in_file(&self.path, io::Error::other(cause))
        })
    }

    /// Like [`Self::read_record`], but returns `None` if the file is corrupt or of another chain.
    pub fn read_intact_record(&self) -> Result<Option<SigningRecord>, NodeError> {
        // A write replaces a link and leaves its target outdated, and a missing target reads as no record.
        if self.path.is_symlink() {
            let cause =
                "the signing record is a symbolic link; set signing_record_file to its target";
            return Err(NodeError::in_file(&self.path, io::Error::other(cause)));
        }
        let bytes = match fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Ok(Some(SigningRecord::default()));
            }
            result => result.map_err(|error| NodeError::in_file(&self.path, error))?,
        };
        let content = bytes
            .split_first_chunk()
            .filter(|(checksum, content)| self.compute_checksum(content).0 == **checksum);
        Ok(content.and_then(|(_, content)| codec::decode(content).ok()))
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
        let content = codec::encode(record);
        files::replace_file(
            &self.path,
            &[self.compute_checksum(&content).as_ref(), &content].concat(),
        )
    }

    fn compute_checksum(&self, content: &[u8]) -> Hash32 {
        Hash32::digest_parts(
            "surge/signing-record",
            &[self.genesis_hash.as_ref(), content],
        )
    }

    /// Reads the record and writes it back, so that a node that could not update it does not start.
    pub(crate) fn open_record(&self) -> Result<SigningRecord, NodeError> {
        let record = self.read_record()?;
        self.write_record(&record).map_err(|error| {
            let cause = format!(
                "{error}; set signing_record_file to a writable path outside data_directory"
            );
            NodeError::in_file(&self.path, io::Error::other(cause))
        })?;
        Ok(record)
    }
}

/// Completes a reset of `record`. That happens at the start, so that it also covers a later restore.
pub(crate) fn discard_lost_certificates(
    config: &NodeConfig,
    record: &SigningRecord,
    database: &Database,
    recovered: &mut RecoveredState,
) -> Result<(), NodeError> {
    let records = (record.discard_lost_certificates(recovered, database))
        .map_err(|error| NodeError::in_file(&config.data_directory, error))?;
    if !records.is_empty() {
        tracing::warn!(
            proof_count = records.len(),
            "deleting the finality proofs of the lost history"
        );
        database.write(&records)?;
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
    use super::*;

    #[test]
    fn symbolic_link_is_refused_as_a_record_and_never_followed() {
        let directory = tempfile::tempdir().unwrap();
        let [path, target] = ["link", "target"].map(|name| directory.path().join(name));
        std::os::unix::fs::symlink(&target, &path).unwrap();
        let genesis_hash = Hash32::default();
        let file = SigningRecordFile { path, genesis_hash };
        // A volume that is not mounted must not pass for a missing record.
        let error = file.open_record().unwrap_err();
        assert!(error.to_string().contains("symbolic link"), "{error}");
        fs::write(&target, "another file").unwrap();
        file.read_intact_record().unwrap_err();
        // Root may write in a directory in which the node's user can create a link at any time.
        file.write_record(&SigningRecord::default()).unwrap();
        assert_eq!(fs::read_to_string(&target).unwrap(), "another file");
    }

    #[test]
    fn record_starts_empty_persists_and_is_refused_when_corrupt() {
        let directory = tempfile::tempdir().unwrap();
        let file = SigningRecordFile {
            genesis_hash: Hash32::default(),
            path: directory.path().join("record"),
        };
        let mut record = file.open_record().unwrap();
        assert_eq!(record, SigningRecord::default());
        record.cool_down_end_round = 7;
        file.write_record(&record).unwrap();
        assert_eq!(file.open_record().unwrap(), record);

        let mut bytes = fs::read(&file.path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(&file.path, bytes).unwrap();
        assert!(
            file.open_record()
                .unwrap_err()
                .to_string()
                .contains("corrupt")
        );
    }
}
