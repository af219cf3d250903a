//! The JSON format of a vector.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};
use surge_crypto::codec;
use surge_ledger::{
    AccountStatus, BatchContext, Coin, Credential, Lane, LedgerParameters, LedgerState, Output,
    OutputReference, PoolId, ProtocolVersion, Slot, TEST_NETWORK_ID, TransactionError,
    verify_transaction,
};

#[derive(Deserialize)]
pub struct Vector {
    era_history: SharedDocument,
    protocol_parameters: SharedDocument,
    initial_state: InitialState,
    point: Point,
    #[serde(with = "hex")]
    transaction: Vec<u8>,
    pub expected: Expected,
}

#[derive(Deserialize)]
pub enum Expected {
    Pass,
    #[serde(untagged)]
    Failure {
        predicate: Option<String>,
    },
}

#[derive(Deserialize)]
struct SharedDocument {
    #[serde(rename = "$ref")]
    path: PathBuf,
    #[serde(rename = "$override", default)]
    overrides: Map<String, Value>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct InitialState {
    utxo: Vec<UtxoEntry>,
    pools: Vec<PoolId>,
    accounts: Vec<Account>,
}

#[derive(Deserialize)]
struct UtxoEntry {
    #[serde(with = "hex")]
    input: Vec<u8>,
    #[serde(with = "hex")]
    output: Vec<u8>,
}

#[derive(Deserialize)]
struct Account {
    #[serde(with = "hex")]
    credential: Vec<u8>,
    deposit: Coin,
    #[serde(default)]
    rewards: Coin,
    pool: Option<Delegation>,
}

#[derive(Deserialize)]
struct Delegation {
    id: PoolId,
}

#[derive(Deserialize)]
struct Point {
    slot: Slot,
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    Ok(serde_json::from_slice(&std::fs::read(path)?)?)
}

impl Expected {
    /// Returns the name of the expected failure, or `None` for a valid transaction.
    pub fn get_predicate(&self) -> Option<&str> {
        match self {
            Self::Pass => None,
            Self::Failure { predicate } => Some(
                predicate
                    .as_deref()
                    .unwrap_or(crate::verdict::DECODING_FAILURE),
            ),
        }
    }
}

impl SharedDocument {
    /// Reads the document and returns a function that looks up an integer by JSON pointer.
    fn load(&self, directory: &Path) -> Result<impl Fn(&str) -> Result<u64>> {
        let mut fields: Map<String, Value> = read_json(&directory.join(&self.path))?;
        fields.extend(self.overrides.clone());
        let document = Value::Object(fields);
        Ok(move |pointer: &str| {
            document
                .pointer(pointer)
                .and_then(Value::as_u64)
                .with_context(|| format!("{pointer} is not an integer"))
        })
    }
}

impl Account {
    fn decode(&self) -> Result<(Credential, AccountStatus)> {
        let pool_id = self.pool.as_ref().map(|delegation| delegation.id);
        Ok((
            codec::decode(&self.credential)?,
            AccountStatus {
                deposit: self.deposit,
                stake: 0,
                pool_id,
                rewards: self.rewards,
            },
        ))
    }
}

impl Vector {
    /// Returns the ledger's verdict. An initial output that the ledger cannot hold matters only if
    /// the transaction uses it, and the verdict is then the reason why it cannot.
    pub fn apply(&self, directory: &Path) -> Result<Result<(), TransactionError>> {
        let (mut outputs, mut refused_outputs) = (Vec::new(), Vec::new());
        for entry in &self.initial_state.utxo {
            let reference: OutputReference = codec::decode(&entry.input)?;
            match Output::from_bytes(&entry.output) {
                Ok(output) => outputs.push((reference, output)),
                Err(cause) => {
                    refused_outputs.push((TransactionError::MissingInput(reference), cause))
                }
            }
        }
        let accounts: Vec<_> = self
            .initial_state
            .accounts
            .iter()
            .map(Account::decode)
            .collect::<Result<_>>()?;
        let state = LedgerState::from_fixture(outputs, &self.initial_state.pools, &accounts)?;
        let epoch_length = self.era_history.load(directory)?("/eras/0/params/epoch_size_slots")?;
        let context = BatchContext {
            protocol_version: ProtocolVersion::LATEST,
            slot: self.point.slot,
            epoch: self.point.slot / epoch_length,
            lane: Lane::Ranking,
        };
        let mut batch = state.begin_batch(&self.read_parameters(directory)?, context);
        let verdict = verify_transaction(&self.transaction.clone().into())
            .and_then(|transaction| batch.apply(&transaction));
        Ok(verdict.map_err(|error| {
            refused_outputs
                .into_iter()
                .find(|(symptom, _)| *symptom == error)
                .map_or(error, |(_, cause)| cause)
        }))
    }

    fn read_parameters(&self, directory: &Path) -> Result<LedgerParameters> {
        let get = self.protocol_parameters.load(directory)?;
        Ok(LedgerParameters {
            network_id: TEST_NETWORK_ID,
            protocol_version: get("/version/major")?,
            fee_per_byte: get("/min_fee_coefficient")?,
            fee_constant: get("/min_fee_constant")?,
            fee_per_reference_script_byte: get("/min_fee_reference_scripts/base/numerator")?
                / get("/min_fee_reference_scripts/base/denominator")?,
            max_transaction_bytes: get("/max_transaction_size")?,
            max_value_bytes: get("/max_value_size")?,
            max_reference_script_bytes: get("/max_reference_scripts_size")?,
            coins_per_utxo_byte: get("/min_utxo_deposit_coefficient")?,
            key_deposit: get("/stake_credential_deposit")?,
            pool_deposit: get("/stake_pool_deposit")?,
            min_pool_cost: get("/min_stake_pool_cost")?,
            max_retirement_epochs: get("/stake_pool_retirement_epoch_bound")?,
        })
    }
}
