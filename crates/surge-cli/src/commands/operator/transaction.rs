//! `surge transaction`: the steps after a build, for keys that stay offline.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use surge_ledger::{BuiltTransaction, VerifiedTransaction, verify_transaction};
use surge_node::read_json;
use surge_testbed::key_file::KeyRole;
use surge_testbed::process::write_json;

use super::pool_files::PoolDirectory;
use super::wallet::SubmitOptions;

/// A transaction, and the pool's keys that must still sign it.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransactionFile {
    #[serde(with = "hex")]
    pub cbor: Vec<u8>,
    pub missing_signers: Vec<KeyRole>,
}

#[derive(clap::Subcommand)]
pub enum TransactionCommand {
    /// Signs the file of `surge pool ... --build FILE`, and prints what it does. It needs no node.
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
                } = read_json(&file)?;
                anyhow::ensure!(
                    missing_signers.is_empty(),
                    "{} is not signed; run `surge transaction sign`",
                    file.display()
                );
                options.submit_transaction(cbor).await
            }
        }
    }
}

impl TransactionFile {
    /// Adds the missing signatures, with the keys in `pool`.
    pub fn sign(&mut self, pool: &PoolDirectory) -> Result<()> {
        let keys = self
            .missing_signers
            .drain(..)
            .map(|role| pool.read_offline_key(role));
        self.cbor =
            BuiltTransaction::add_signatures(&self.cbor, &keys.collect::<Result<Vec<_>>>()?)?;
        Ok(())
    }
}

fn sign_file(pool: &PoolDirectory, path: &Path) -> Result<()> {
    let mut file: TransactionFile = read_json(path)?;
    file.sign(pool)?;
    let transaction = verify_transaction(&file.cbor.clone().into())
        .with_context(|| format!("{} is not a valid transaction of this pool", path.display()))?;
    print_effects(&transaction);
    write_json(path, &file)
}

fn print_effects(transaction: &VerifiedTransaction) {
    println!("Transaction: {}", transaction.id());
    println!("Fee: {} lovelace", transaction.fee());
    for output in transaction.decode_outputs() {
        println!("Output: {} lovelace to {}", output.coin(), output.address());
    }
    for action in transaction.stake_actions() {
        println!("Action: {action:?}");
    }
}
