//! The file that holds a node's [`SigningRecord`].

use std::{fs, io, path::PathBuf};

use surge_consensus::ChainConfig;
use surge_crypto::{Hash32, codec};
use surge_protocol::finality::SigningRecord;

use crate::{NodeConfig, NodeError, files};

/// The signing record of one key file on one chain. A checksum precedes its encoding.
#[derive(Clone, Debug)]
pub struct SigningRecordFile {
    pub path: PathBuf,
}

impl SigningRecordFile {
    pub fn new(config: &NodeConfig, chain: &ChainConfig) -> Self {
        let extension = format!("{:.16}.signing-record", chain.genesis_hash.to_string());
        let path = config.signing_record_file.clone();
        Self {
            path: path.unwrap_or_else(|| config.keys_file.with_added_extension(extension)),
        }
    }

    /// Returns an empty record if the file does not exist.
    pub fn read_record(&self) -> Result<SigningRecord, NodeError> {
        let bytes = match fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Ok(SigningRecord::default());
            }
            result => result.map_err(|error| NodeError::in_file(&self.path, error))?,
        };
        let content = bytes
            .split_first_chunk()
            .filter(|(checksum, content)| Hash32::digest(content).0 == **checksum);
        content
            .and_then(|(_, content)| codec::decode(content).ok())
            .ok_or_else(|| {
                let cause =
                    "the signing record is corrupt; delete it with `surge reset-signing-record`";
                NodeError::in_file(&self.path, io::Error::other(cause))
            })
    }

    pub(crate) fn write_record(&self, record: &SigningRecord) -> io::Result<()> {
        let content = codec::encode(record);
        files::replace_file(
            &self.path,
            &[Hash32::digest(&content).as_ref(), &content].concat(),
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_starts_empty_persists_and_is_refused_when_corrupt() {
        let directory = tempfile::tempdir().unwrap();
        let file = SigningRecordFile {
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
