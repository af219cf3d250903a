//! `surge transaction`: the steps after a build, for keys that stay offline.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use surge_client::{key_file::KeyRole, write_json};
use surge_crypto::ed25519;
use surge_ledger::{
    BuiltTransaction, Coin, Credential, StakeAction, VerifiedTransaction, verify_transaction,
};
use surge_node::read_json;

use super::effects::print_effects;
use super::pool_files::PoolDirectory;
use super::wallet::SubmitOptions;

/// A transaction, and the pool's keys that must still sign it.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransactionFile {
    #[serde(with = "hex")]
    pub cbor: Vec<u8>,
    pub missing_signers: Vec<KeyRole>,
    /// The sum of the inputs, as the builder saw them. It gives the deposits, which a transaction does not state.
    pub input_lovelace: Option<Coin>,
}

#[derive(clap::Subcommand)]
pub enum TransactionCommand {
    /// Signs the file of `surge pool ... --build FILE`, and prints what it does. It needs no node.
    ///
    /// It refuses a key that the transaction does not need, and then leaves the file unchanged.
    Sign {
        #[command(flatten)]
        pool: PoolDirectory,
        file: PathBuf,
    },
    /// Submits a signed file, and prints the transaction id. It needs no key.
    Submit {
        file: PathBuf,
        #[command(flatten)]
        options: SubmitOptions,
    },
}

impl TransactionCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Sign { pool, file } => sign_file(&pool, &file),
            Self::Submit { file, options } => {
                let TransactionFile {
                    cbor,
                    missing_signers,
                    ..
                } = read_json(&file)?;
                ensure!(
                    missing_signers.is_empty(),
                    "{} is not signed; run `surge transaction sign`",
                    file.display()
                );
                options.submit_transaction(cbor, None).await
            }
        }
    }
}

impl TransactionFile {
    /// Decodes the transaction. Placeholders stand for the missing signatures, because a key
    /// registration is valid only at its full size.
    pub fn decode_transaction(&self) -> Result<Arc<VerifiedTransaction>> {
        let placeholders = self
            .missing_signers
            .iter()
            .map(|&role| ed25519::SecretKey::from_seed(&[role as u8; 32]));
        let cbor = BuiltTransaction::add_signatures(&self.cbor, &Vec::from_iter(placeholders))?;
        Ok(verify_transaction(&cbor.into())?)
    }

    /// Adds the missing signatures. Fails if a key in `pool` is not one that the transaction needs.
    pub fn sign(&mut self, pool: &PoolDirectory) -> Result<()> {
        let transaction = self.decode_transaction()?;
        let authorizers = BTreeSet::from_iter(
            transaction
                .stake_actions()
                .iter()
                .flat_map(StakeAction::get_authorizers),
        );
        let mut keys = Vec::new();
        for &role in &self.missing_signers {
            let key = pool.read_offline_key(role)?;
            let credential = Credential::Key(key.public_key().hash());
            ensure!(
                authorizers.contains(&credential),
                "{} is the wrong key: it holds {credential}, and the transaction needs {}",
                pool.get_offline_key_file(role).display(),
                Vec::from_iter(authorizers.iter().map(Credential::to_string)).join(" and ")
            );
            keys.push(key);
        }
        self.cbor = BuiltTransaction::add_signatures(&self.cbor, &keys)?;
        self.missing_signers.clear();
        Ok(())
    }
}

fn sign_file(pool: &PoolDirectory, path: &Path) -> Result<()> {
    let mut file: TransactionFile = read_json(path)?;
    file.sign(pool)
        .with_context(|| format!("cannot sign {}", path.display()))?;
    print_effects(&*file.decode_transaction()?, file.input_lovelace);
    write_json(path, &file)
}
