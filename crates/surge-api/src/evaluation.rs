//! Computes the execution units of a transaction's redeemers.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::Deserialize;
use surge_crypto::Hash32;
use surge_ledger::{
    Address, Datum, ExUnits, Output, OutputReference, RedeemerPointer, Script, TransactionError,
    Value, collect_inputs, evaluate_transaction,
};

use super::chain::Chain;
use super::error::{ApiError, ApiResult};
use super::scripts::OwnedScript;
use super::types::HexBytes;

pub type Evaluation = Result<Vec<(RedeemerPointer, ExUnits)>, TransactionError>;

/// An output that a client supplies because the node may not know it. `S` is the form of a script.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdditionalOutput<S> {
    address: Address,
    value: BTreeMap<String, Amounts>,
    #[serde(alias = "datumHash")]
    datum_hash: Option<Hash32>,
    datum: Option<HexBytes>,
    script: Option<S>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Amounts {
    Single(u64),
    ByName(BTreeMap<String, u64>),
}

impl<S: TryInto<OwnedScript, Error = ApiError>> AdditionalOutput<S> {
    /// Blockfrost documents `{coins, assets: {"policy.name": n}}`. Mesh nests each name under its
    /// policy instead, and Lucid also sends `{ada: {lovelace}}`.
    fn parse_value(&self) -> ApiResult<Value> {
        let quantities = self.value.iter().flat_map(|(key, amounts)| match amounts {
            Amounts::Single(quantity) => vec![(key.clone(), *quantity)],
            Amounts::ByName(names) => Vec::from_iter(
                names
                    .iter()
                    .map(|(name, quantity)| (format!("{key}.{name}"), *quantity)),
            ),
        });
        let mut value = Value::default();
        for (path, quantity) in quantities {
            if matches!(path.as_str(), "coins" | "ada.lovelace") {
                value.coin = quantity;
            } else {
                let unit = path.trim_start_matches("assets.").replace('.', "");
                let asset = unit.parse().map_err(|error| {
                    ApiError::bad_request(format!("invalid asset `{path}`: {error}"))
                })?;
                value = value.with_asset(asset, quantity);
            }
        }
        Ok(value)
    }

    pub fn into_output(self) -> ApiResult<Output> {
        let value = self.parse_value()?;
        let datum = self.datum.as_ref().map(|bytes| Datum::Inline(&bytes.0));
        let owned = self.script.map(S::try_into).transpose()?;
        let script = owned.as_ref().map(|script| Script {
            language: script.language,
            bytes: &script.bytes,
        });
        let datum = datum.or(self.datum_hash.map(Datum::Hash));
        Output::with_script(&self.address, &value, datum, script).map_err(ApiError::bad_request)
    }
}

/// Evaluates the transaction `bytes`, which may be unsigned and may spend pending outputs.
pub fn evaluate_scripts(
    chain: &Chain,
    bytes: Bytes,
    additional: &BTreeMap<OutputReference, Output>,
) -> ApiResult<Evaluation> {
    let parameters = &chain.state.get_epoch_context()?.parameters;
    let (ledger, version) = (&parameters.ledger, parameters.protocol_version);
    let schedule = chain.state.config.get_slot_schedule();
    run_with_inputs(chain, &bytes, additional, |inputs| {
        let resolve_input = |reference: &_| inputs.get(reference).cloned();
        evaluate_transaction(&bytes, resolve_input, ledger, version, schedule)
    })
}

/// Calls `run_scripts` with those inputs of the transaction `bytes` that exist.
fn run_with_inputs<T>(
    chain: &Chain,
    bytes: &Bytes,
    additional: &BTreeMap<OutputReference, Output>,
    run_scripts: impl FnOnce(&BTreeMap<OutputReference, Output>) -> Result<T, TransactionError>,
) -> ApiResult<Result<T, TransactionError>> {
    let pending = chain.state.pending.read_view();
    let mut query = chain.state.begin_pending_query(&pending);
    // Mesh omits the datum and the script of an additional output, so the node's copy prevails.
    let resolve_input = |reference: &_| {
        (query.find_output(reference))
            .or_else(|| pending.chain().tip().ledger.get_output(reference))
            .or_else(|| additional.get(reference).cloned())
    };
    let inputs = collect_inputs(bytes, resolve_input);
    let evidence = (chain.align_with(&pending)).and_then(|chain| chain.require_evidence());
    let result = run_scripts(&inputs);
    if matches!(result, Err(TransactionError::MissingInput(_))) {
        evidence?;
    }
    Ok(result)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::create_state;

    #[test]
    fn scripts_run_without_a_lock_on_the_pending_view() {
        let (state, network, _directory) = create_state();
        let chain = Chain::new(&state, state.get_view()).unwrap();
        let payment = network.create_payment(0);
        let result = run_with_inputs(&chain, payment.bytes(), &BTreeMap::new(), |inputs| {
            assert!(!state.pending.is_view_locked());
            Ok(Vec::from_iter(inputs.keys().copied()))
        });
        assert_eq!(result.unwrap().unwrap(), [network.funds[0].0]);
    }
}
