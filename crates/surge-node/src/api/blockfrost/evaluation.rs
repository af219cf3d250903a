//! Computes the execution units of a transaction's redeemers, in the format of Ogmios 5.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use bytes::Bytes;
use serde::Deserialize;
use serde_json::json;
use surge_crypto::Hash32;
use surge_ledger::{
    Address, Datum, Language, Output, Script, TransactionId, Value, evaluate_transaction,
};

use crate::api::chain::Chain;
use crate::api::error::{ApiError, ApiResult};
use crate::api::routes::SharedState;
use crate::api::state::QueryClass;
use crate::api::types::HexBytes;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct EvaluationRequest {
    cbor: HexBytes,
    #[serde(default)]
    additional_utxo_set: Vec<(AdditionalReference, AdditionalOutput)>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct AdditionalReference {
    tx_id: TransactionId,
    index: u16,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AdditionalOutput {
    address: Address,
    value: BTreeMap<String, Amounts>,
    #[serde(alias = "datumHash")]
    datum_hash: Option<Hash32>,
    datum: Option<HexBytes>,
    script: Option<AdditionalScript>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Amounts {
    Single(u64),
    ByName(BTreeMap<String, u64>),
}

#[derive(Deserialize)]
enum AdditionalScript {
    #[serde(rename = "plutus:v2")]
    V2(HexBytes),
    #[serde(rename = "plutus:v3")]
    V3(HexBytes),
}

impl AdditionalOutput {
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

    fn to_output(&self) -> ApiResult<Output> {
        let datum = self.datum.as_ref().map(|bytes| Datum::Inline(&bytes.0));
        let script = self.script.as_ref().map(|script| match script {
            AdditionalScript::V2(bytes) => Script::from_plutus(Language::V2, &bytes.0),
            AdditionalScript::V3(bytes) => Script::from_plutus(Language::V3, &bytes.0),
        });
        let datum = datum.or(self.datum_hash.map(Datum::Hash));
        Output::with_script(&self.address, &self.parse_value()?, datum, script)
            .map_err(ApiError::bad_request)
    }
}

/// Evaluates a hexadecimal transaction, which may be unsigned and may spend pending outputs.
#[utoipa::path(post, path = "/api/v0/utils/txs/evaluate", tag = "blockfrost", request_body(content = String, content_type = "application/cbor"), responses((status = 200, body = Object)))]
pub async fn evaluate_redeemers(state: SharedState, body: Bytes) -> ApiResult<Response> {
    let cbor = hex::decode(body.trim_ascii())
        .map_err(|error| ApiError::bad_request(format!("the body is not hexadecimal: {error}")))?;
    let request = EvaluationRequest {
        cbor: HexBytes(cbor),
        additional_utxo_set: Vec::new(),
    };
    evaluate_with_outputs(state, Json(request)).await
}

/// Evaluates `cbor`. `additionalUtxoSet` supplies the inputs that the node does not know.
#[utoipa::path(post, path = "/api/v0/utils/txs/evaluate/utxos", tag = "blockfrost", request_body = Object, responses((status = 200, body = Object)))]
pub async fn evaluate_with_outputs(
    State(state): SharedState,
    Json(request): Json<EvaluationRequest>,
) -> ApiResult<Response> {
    let evaluate = move |chain: &Chain| {
        let mut additional = BTreeMap::new();
        for (reference, output) in &request.additional_utxo_set {
            additional.insert(
                reference.tx_id.get_output_reference(reference.index),
                output.to_output()?,
            );
        }
        // Mesh omits the datum and the script of an additional output, so the node's copy prevails.
        let resolve_input = |reference: &_| {
            chain
                .find_live_output(reference)
                .or_else(|| additional.get(reference).cloned())
        };
        let parameters = &chain.state.get_epoch_context()?.parameters.ledger;
        let schedule = chain.state.config.get_slot_schedule();
        let result =
            match evaluate_transaction(&request.cbor.0.into(), resolve_input, parameters, schedule)
            {
                Ok(redeemers) => {
                    let entries = redeemers.iter().map(|(pointer, units)| {
                        (
                            pointer.to_string(),
                            json!({"memory": units.memory, "steps": units.steps}),
                        )
                    });
                    json!({"EvaluationResult": serde_json::Value::from_iter(entries)})
                }
                Err(error) => {
                    if matches!(error, surge_ledger::TransactionError::MissingInput(_)) {
                        chain.require_evidence()?;
                    }
                    json!({"EvaluationFailure": {"message": error.to_string()}})
                }
            };
        Ok(
            json!({"type": "jsonwsp/response", "version": "1.0", "servicename": "ogmios", "methodname": "EvaluateTx", "result": result}),
        )
    };
    state.query_json(QueryClass::Evaluation, evaluate).await
}
