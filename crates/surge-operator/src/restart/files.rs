//! The JSON files that operators exchange during a restart.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use surge_consensus::{ChainConfig, RestartError, RestartStatement, SignedRestart};
use surge_crypto::{Hash32, bls, codec};
use surge_ledger::PoolId;
use surge_node::read_json;

const RESTART_FILE_VERSION: u32 = 1;

/// The output of `create`, and with a certificate that of `combine`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestartFile {
    version: u32,
    /// All restarts of the chain, oldest first.
    pub statements: Vec<RestartStatement>,
    /// The hexadecimal CBOR of the quorum's signatures on the newest statement.
    certificate: Option<String>,
}

impl RestartFile {
    pub fn new(statements: Vec<RestartStatement>) -> Self {
        Self {
            version: RESTART_FILE_VERSION,
            statements,
            certificate: None,
        }
    }

    pub fn from_signed(restart: SignedRestart) -> Self {
        Self {
            certificate: Some(hex::encode(codec::encode(&restart.certificate))),
            ..Self::new(restart.statements)
        }
    }

    /// Reads a file whose statements belong to `chain`. Also returns the newest one.
    pub fn read(path: &Path, chain: &ChainConfig) -> Result<(Self, RestartStatement)> {
        let file: Self = read_json(path)?;
        let check_file = || {
            ensure!(
                file.version == RESTART_FILE_VERSION,
                "version is {}; expected {RESTART_FILE_VERSION}",
                file.version
            );
            chain.with_restarts(&file.statements)?;
            Ok(*file.statements.last().ok_or(RestartError::NoStatement)?)
        };
        let statement = check_file().with_context(|| path.display().to_string())?;
        Ok((file, statement))
    }

    pub fn into_signed(self) -> Result<SignedRestart> {
        let text = (self.certificate)
            .context("the file has no certificate; use the output of `surge restart combine`")?;
        let decode_certificate = || anyhow::Ok(codec::decode(&hex::decode(text)?)?);
        Ok(SignedRestart {
            statements: self.statements,
            certificate: decode_certificate().context("certificate is malformed")?,
        })
    }
}

/// The output of `sign`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignatureFile {
    /// Identifies the signed statement.
    pub era_id: Hash32,
    pub pool_id: PoolId,
    pub signature: bls::Signature,
}
