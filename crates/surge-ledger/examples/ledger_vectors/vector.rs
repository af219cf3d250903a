//! The JSON format of a vector.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};
use surge_crypto::codec;
use surge_ledger::{
    AccountStatus, BatchContext, Coin, CostModel, CostModels, Credential,
    EX_UNIT_PRICE_DENOMINATOR, ExecutionParameters, Lane, Language, LedgerParameters, LedgerState,
    Output, OutputReference, PoolId, ProtocolVersion, Slot, SlotSchedule, TEST_NETWORK_ID,
    TransactionError, verify_transaction,
};

/// The start of the network that the vectors use.
const PREPROD_START_TIME_MS: u64 = 1_654_041_600_000;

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
    fn read_value(&self, directory: &Path) -> Result<Value> {
        let mut fields: Map<String, Value> = read_json(&directory.join(&self.path))?;
        fields.extend(self.overrides.clone());
        Ok(Value::Object(fields))
    }

    /// Reads the document and returns a function that looks up an integer by JSON pointer.
    fn load(&self, directory: &Path) -> Result<impl Fn(&str) -> Result<u64>> {
        let document = self.read_value(directory)?;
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
        let get = self.era_history.load(directory)?;
        let epoch_length = get("/eras/0/params/epoch_size_slots")?;
        let horizon =
            (self.point.slot + get("/stability_window")? + 1).next_multiple_of(epoch_length);
        let context = BatchContext {
            protocol_version: ProtocolVersion::LATEST,
            slot: self.point.slot,
            epoch: self.point.slot / epoch_length,
            lane: Lane::Ranking,
            slot_schedule: SlotSchedule {
                start_time_ms: PREPROD_START_TIME_MS,
                slot_length_ms: get("/eras/0/params/slot_length")?,
            },
        };
        let parameters = self.read_parameters(directory, horizon - self.point.slot)?;
        let mut batch = state.begin_batch(&parameters, context);
        let verdict = verify_transaction(&self.transaction.clone().into())
            .and_then(|transaction| batch.apply(&transaction));
        Ok(verdict.map_err(|error| {
            refused_outputs
                .into_iter()
                .find(|(symptom, _)| *symptom == error)
                .map_or(error, |(_, cause)| cause)
        }))
    }

    fn read_cost_models(&self, directory: &Path) -> Result<CostModels> {
        let document = self.protocol_parameters.read_value(directory)?;
        let mut models = std::collections::BTreeMap::new();
        for language in Language::ALL {
            let name = format!("plutus_v{}", language as u8);
            let parameters =
                Option::<Vec<i64>>::deserialize(&document["plutus_cost_models"][name])?;
            models.extend(
                parameters.map(|parameters| (language, CostModel::new(language, &parameters))),
            );
        }
        Ok(CostModels(models.into()))
    }

    fn read_parameters(&self, directory: &Path, forecast_slots: u64) -> Result<LedgerParameters> {
        let get = self.protocol_parameters.load(directory)?;
        let get_price = |name: &str| -> Result<u64> {
            let [numerator, denominator] = ["numerator", "denominator"]
                .map(|part| get(&format!("/script_execution_prices/{name}/{part}")));
            Ok(numerator? * EX_UNIT_PRICE_DENOMINATOR / denominator?)
        };
        let execution = ExecutionParameters {
            max_memory_units: get("/max_execution_units_per_transaction/mem")?,
            max_step_units: get("/max_execution_units_per_transaction/steps")?,
            memory_price: get_price("mem_price")?,
            step_price: get_price("step_price")?,
            collateral_percent: get("/collateral_percentage")?,
            max_collateral_inputs: get("/max_collateral_inputs")?,
            forecast_slots,
            cost_models: self.read_cost_models(directory)?,
            ..ExecutionParameters::default()
        };
        Ok(LedgerParameters {
            execution: Some(execution),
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
