//! The requests and responses of script evaluation, for which Blockfrost uses the formats of Ogmios.

use base64::prelude::{BASE64_STANDARD, Engine};
use itertools::Itertools;
use serde::Deserialize;
use serde_json::json;
use surge_crypto::codec;
use surge_ledger::{Language, ScriptExpression, TransactionId};
use utoipa::IntoParams;

use crate::chain::Chain;
use crate::error::{ApiError, ApiResult};
use crate::evaluation::{AdditionalOutput, Evaluation, evaluate_scripts};
use crate::ogmios::describe_budgets;
use crate::scripts::OwnedScript;
use crate::types::HexBytes;

/// The error code of Ogmios 6 for a failed script execution.
const EXECUTION_FAILURE_CODE: u32 = 3010;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct EvaluationRequest {
    cbor: HexBytes,
    #[serde(default)]
    additional_utxo_set: Vec<(AdditionalReference, AdditionalOutput<AdditionalScript>)>,
    /// Blaze misspells the name, and its outputs lack their assets. Blockfrost ignores them too.
    #[serde(default, rename = "additionalUtxoset")]
    _blaze_outputs: serde::de::IgnoredAny,
}

impl EvaluationRequest {
    /// Parses a transaction in base16 or base64.
    pub fn from_text(text: &[u8]) -> ApiResult<Self> {
        let text = text.trim_ascii();
        let cbor = hex::decode(text).or_else(|_| BASE64_STANDARD.decode(text));
        let cbor =
            cbor.map_err(|_| ApiError::bad_request("the body is neither base16 nor base64"))?;
        Ok(Self {
            cbor: HexBytes(cbor),
            additional_utxo_set: Vec::new(),
            _blaze_outputs: serde::de::IgnoredAny,
        })
    }

    pub fn evaluate_scripts(self, chain: &Chain) -> ApiResult<Evaluation> {
        let outputs = self
            .additional_utxo_set
            .into_iter()
            .map(|(reference, output)| {
                ApiResult::Ok((
                    reference.tx_id.get_output_reference(reference.index),
                    output.into_output()?,
                ))
            });
        evaluate_scripts(chain, self.cbor.0.into(), &outputs.try_collect()?)
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct AdditionalReference {
    tx_id: TransactionId,
    index: u16,
}

#[derive(Deserialize)]
enum AdditionalScript {
    #[serde(rename = "native")]
    Native(serde_json::Value),
    #[serde(rename = "plutus:v1")]
    V1(HexBytes),
    #[serde(rename = "plutus:v2")]
    V2(HexBytes),
    #[serde(rename = "plutus:v3")]
    V3(HexBytes),
}

impl TryFrom<AdditionalScript> for OwnedScript {
    type Error = ApiError;

    fn try_from(script: AdditionalScript) -> ApiResult<Self> {
        let (language, bytes) = match script {
            AdditionalScript::Native(script) => {
                let report_error =
                    || ApiError::bad_request(format!("invalid native script {script}"));
                (
                    None,
                    codec::encode(&parse_native_script(&script).ok_or_else(report_error)?),
                )
            }
            AdditionalScript::V1(bytes) => (Some(Language::V1), bytes.0),
            AdditionalScript::V2(bytes) => (Some(Language::V2), bytes.0),
            AdditionalScript::V3(bytes) => (Some(Language::V3), bytes.0),
        };
        Ok(Self { language, bytes })
    }
}

/// Parses the JSON form of Ogmios 5.
fn parse_native_script(script: &serde_json::Value) -> Option<ScriptExpression> {
    use ScriptExpression::*;
    if let Some(key_hash) = script.as_str() {
        return Some(ScriptPubkey(key_hash.parse().ok()?));
    }
    let (name, operand) = script.as_object()?.iter().exactly_one().ok()?;
    let parse_children = || {
        operand
            .as_array()?
            .iter()
            .map(parse_native_script)
            .collect::<Option<_>>()
    };
    Some(match name.as_str() {
        "all" => ScriptAll(parse_children()?),
        "any" => ScriptAny(parse_children()?),
        "startsAt" => InvalidBefore(operand.as_u64()?),
        "expiresAt" => InvalidHereafter(operand.as_u64()?),
        count => ScriptNOfK(count.parse().ok()?, parse_children()?),
    })
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ResponseFormat {
    /// The version of Ogmios whose response format to use: 5, the default, or 6.
    #[serde(default)]
    #[param(value_type = Option<u8>)]
    version: Version,
}

#[derive(Clone, Copy, Default, Deserialize)]
enum Version {
    #[default]
    #[serde(rename = "5")]
    V5,
    #[serde(rename = "6")]
    V6,
}

impl ResponseFormat {
    pub fn describe_result(&self, result: Evaluation) -> serde_json::Value {
        let wrap_v5 = |name: &str, content: serde_json::Value| json!({"type": "jsonwsp/response", "version": "1.0", "servicename": "ogmios", "methodname": "EvaluateTx", "result": {name: content}});
        let wrap_v6 = |name: &str, content: serde_json::Value| json!({"jsonrpc": "2.0", "method": "evaluateTransaction", name: content, "id": null});
        match (self.version, result) {
            (Version::V5, Ok(redeemers)) => {
                let entries = redeemers.iter().map(|(pointer, units)| {
                    (
                        pointer.to_string(),
                        json!({"memory": units.memory, "steps": units.steps}),
                    )
                });
                wrap_v5("EvaluationResult", entries.collect())
            }
            (Version::V5, Err(error)) => {
                wrap_v5("EvaluationFailure", json!({"message": error.to_string()}))
            }
            (Version::V6, Ok(redeemers)) => wrap_v6("result", describe_budgets(&redeemers)),
            (Version::V6, Err(error)) => wrap_v6(
                "error",
                json!({"code": EXECUTION_FAILURE_CODE, "message": error.to_string()}),
            ),
        }
    }
}
