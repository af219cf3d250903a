//! The devnet and the faucet of a benchmark.

use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::Result;
use surge_api::types::UnspentOutput;
use surge_client::{
    NodeApi,
    key_file::{KeyRole, read_signing_key},
};
use surge_crypto::ed25519::SecretKey;
use surge_ledger::{Output, OutputReference};
use surge_testbed::devnet::DevnetManifest;

/// Its nodes end with it.
pub struct Devnet {
    process: Child,
    pub manifest: DevnetManifest,
    directory: tempfile::TempDir,
}

impl Devnet {
    /// Runs `binary devnet` with `arguments`, in a new directory under `parent_directory`.
    pub async fn start(binary: &Path, parent_directory: &Path, arguments: &[&str]) -> Result<Self> {
        let directory = tempfile::tempdir_in(parent_directory)?;
        let mut command = Command::new(binary);
        command.arg("devnet").args(arguments);
        command.arg("--dir").arg(directory.path());
        let mut process = command.stdout(Stdio::null()).spawn()?;
        let manifest_path = directory.path().join("devnet.json");
        while !manifest_path.exists() {
            anyhow::ensure!(process.try_wait()?.is_none(), "surge devnet exited");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        Ok(Self {
            process,
            manifest: surge_node::read_json(&manifest_path)?,
            directory,
        })
    }

    /// Returns the faucet's key and its first output.
    pub async fn read_faucet(&self) -> Result<(SecretKey, (OutputReference, Output))> {
        let faucet = &self.manifest.faucet;
        let key_path = self.directory.path().join(&faucet.signing_key_file);
        let api = NodeApi::connect(&self.manifest.nodes[0].api_url, None)?;
        let path = format!("/v1/addresses/{}/utxos?count=1", faucet.address);
        let [funds]: [UnspentOutput; 1] = api.get_json(&path).await?;
        let reference = funds.transaction_id.get_output_reference(funds.index);
        Ok((
            read_signing_key(&key_path, KeyRole::Payment)?,
            (reference, Output::from_bytes(&funds.cbor.0)?),
        ))
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        (self.process.kill())
            .and_then(|()| self.process.wait())
            .expect("the devnet stops");
    }
}
