//! The record of one host on disk: a version and a [`HostRecord`], in postcard and Zstandard.

use std::{fs::File, path::Path};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use surge_client::replace_file;
use surge_crypto::Hash32;

use crate::{client::StoredHistory, record::RunTime};

const FORMAT_VERSION: u32 = 5;

/// What the clients on one host have sent and seen.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct HostRecord {
    pub genesis_hash: Hash32,
    pub start_time_s: u64,
    pub host_index: usize,
    pub end_ms: RunTime,
    /// Whether the host has drained and made its final status queries.
    pub is_complete: bool,
    pub cpu_fraction: Option<f64>,
    pub history: StoredHistory,
}

impl HostRecord {
    pub fn read(path: &Path) -> Result<Self> {
        let decode_file = || {
            let bytes = zstd::decode_all(File::open(path)?)?;
            let (version, body) = postcard::take_from_bytes::<u32>(&bytes)?;
            ensure!(
                version == FORMAT_VERSION,
                "its version is {version}; expected {FORMAT_VERSION}"
            );
            Ok(postcard::from_bytes(body)?)
        };
        decode_file().with_context(|| format!("cannot read the host record {}", path.display()))
    }

    /// Replaces the file at `path`. A power loss leaves either the old or the new record.
    pub fn write(&self, path: &Path, compression_level: i32) -> Result<()> {
        let bytes = postcard::to_stdvec(&(FORMAT_VERSION, self))?;
        replace_file(path, &zstd::bulk::compress(&bytes, compression_level)?)
            .with_context(|| format!("cannot write the host record {}", path.display()))
    }

    /// Fails if the record is from another chain.
    pub fn check_genesis(&self, expected_hash: Hash32) -> Result<()> {
        ensure!(
            self.genesis_hash == expected_hash,
            "the record of host {} has genesis {}, but this scenario, host list and start time yield {expected_hash}",
            self.host_index,
            self.genesis_hash
        );
        Ok(())
    }
}
