//! Submission and evaluation of transactions.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::Deserialize;
use serde_json::{Map, Value, json};
use surge_crypto::codec;
use surge_ledger::{ExUnits, Language, Output, OutputReference, RedeemerPointer, ScriptExpression};

use super::failures::{describe_evaluation_failure, describe_refusal};
use super::format::{Clause, Id, Reference, Units, Validator, get_language_name};
use super::rpc::{Parameters, Request, RpcResult};
use super::session::Caller;
use crate::chain::Chain;
use crate::chunked_text::ChunkedText;
use crate::error::{ApiError, ApiResult};
use crate::evaluation::{AdditionalOutput, evaluate_scripts};
use crate::scripts::OwnedScript;
use crate::state::QueryClass;
use crate::types::HexBytes;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Cbor {
    cbor: HexBytes,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SubmissionRequest {
    transaction: Cbor,
}

/// Submits the transactions of `requests` in their order, and returns the result of each.
pub async fn submit_transactions(caller: &Caller, requests: &[&Request]) -> Vec<RpcResult> {
    let transactions = Vec::from_iter(requests.iter().map(|request| {
        let SubmissionRequest { transaction } = request.parameters.decode()?;
        ApiResult::Ok(Bytes::from(transaction.cbor.0))
    }));
    let encodings = Vec::from_iter(transactions.iter().flatten().map(|bytes| &bytes[..]));
    let mut results = (caller.submitter.submit_batch(caller.client.id, &encodings))
        .await
        .into_iter();
    let describe_result = |bytes: ApiResult<Bytes>| {
        let bytes = bytes?;
        match results.next().expect("each transaction has a result") {
            Ok(id) => Ok(ChunkedText::from_json(&json!({"transaction": Id { id }}))),
            Err(error) => Err(describe_refusal(&caller.state, error, &bytes)),
        }
    };
    transactions.into_iter().map(describe_result).collect()
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct EvaluationRequest {
    transaction: Cbor,
    additional_utxo: Option<Vec<AdditionalEntry>>,
}

#[derive(Deserialize)]
struct AdditionalEntry {
    #[serde(flatten)]
    reference: Reference,
    /// An [`AdditionalOutput`], which could not refuse unknown fields if it were flattened.
    #[serde(flatten)]
    output: Map<String, Value>,
}

impl AdditionalEntry {
    fn into_output(self) -> ApiResult<(OutputReference, Output)> {
        let reference = OutputReference::from(self.reference);
        let output = AdditionalOutput::<AdditionalScript>::deserialize(Value::from(self.output))
            .map_err(|error| {
                ApiError::bad_request(format!("invalid additionalUtxo {reference}: {error}"))
            })?;
        Ok((reference, output.into_output()?))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AdditionalScript {
    language: String,
    cbor: Option<HexBytes>,
    json: Option<Clause>,
}

impl TryFrom<AdditionalScript> for OwnedScript {
    type Error = ApiError;

    fn try_from(script: AdditionalScript) -> ApiResult<Self> {
        let name = script.language;
        let language = [
            None,
            Some(Language::V1),
            Some(Language::V2),
            Some(Language::V3),
        ]
        .into_iter()
        .find(|language| get_language_name(*language) == name)
        .ok_or_else(|| ApiError::bad_request(format!("unknown script language `{name}`")))?;
        let bytes = match (script.cbor, script.json, language) {
            (Some(bytes), ..) => bytes.0,
            (None, Some(clause), None) => codec::encode(&ScriptExpression::from(clause)),
            _ => {
                return Err(ApiError::bad_request(format!(
                    "the {name} script lacks `cbor`"
                )));
            }
        };
        Ok(Self { language, bytes })
    }
}

pub async fn evaluate_transaction(caller: &Caller, parameters: &Parameters) -> RpcResult {
    let parameters = parameters.clone();
    let evaluate = move |chain: &Chain| {
        let request: EvaluationRequest = parameters.decode()?;
        let additional = (request.additional_utxo.into_iter().flatten())
            .map(AdditionalEntry::into_output)
            .collect::<ApiResult<BTreeMap<_, _>>>()?;
        evaluate_scripts(chain, request.transaction.cbor.0.into(), &additional)
    };
    match caller.query_chain(QueryClass::Evaluation, evaluate).await? {
        Ok(redeemers) => Ok(ChunkedText::from_json(&describe_budgets(&redeemers))),
        Err(error) => Err(describe_evaluation_failure(&error)),
    }
}

pub fn describe_budgets(redeemers: &[(RedeemerPointer, ExUnits)]) -> Value {
    let budgets = redeemers.iter().map(|&(pointer, units)| {
        json!({"validator": Validator::from(pointer), "budget": Units::from(units)})
    });
    budgets.collect()
}
