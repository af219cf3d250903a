//! Computes the execution units of a transaction's redeemers, in the format of Ogmios 5.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::{Query, State};
use axum::response::Response;
use bytes::Bytes;
use surge_ledger::{
    Output, OutputReference, TransactionError, collect_inputs, evaluate_transaction,
};

use super::ogmios::{EvaluationRequest, ResponseFormat};
use crate::chain::Chain;
use crate::error::ApiResult;
use crate::routes::SharedState;
use crate::state::QueryClass;

/// Evaluates a transaction in base16 or base64, which may be unsigned and may spend pending outputs.
#[utoipa::path(post, path = "/api/v0/utils/txs/evaluate", tag = "blockfrost", params(ResponseFormat), request_body(content = String, content_type = "application/cbor"), responses((status = 200, body = Object)))]
pub async fn evaluate_redeemers(
    state: SharedState,
    format: Query<ResponseFormat>,
    body: Bytes,
) -> ApiResult<Response> {
    evaluate_with_outputs(state, format, Json(EvaluationRequest::from_text(&body)?)).await
}

/// Evaluates `cbor`. `additionalUtxoSet` supplies the inputs that the node does not know.
#[utoipa::path(post, path = "/api/v0/utils/txs/evaluate/utxos", tag = "blockfrost", params(ResponseFormat), request_body = Object, responses((status = 200, body = Object)))]
pub async fn evaluate_with_outputs(
    State(state): SharedState,
    Query(format): Query<ResponseFormat>,
    Json(request): Json<EvaluationRequest>,
) -> ApiResult<Response> {
    let evaluate = move |chain: &Chain| {
        let parameters = &chain.state.get_epoch_context()?.parameters.ledger;
        let schedule = chain.state.config.get_slot_schedule();
        let result = evaluate_request(chain, request, |bytes, inputs| {
            let resolve_input = |reference: &_| inputs.get(reference).cloned();
            evaluate_transaction(bytes, resolve_input, parameters, schedule)
        })?;
        Ok(format.describe_result(result))
    };
    state.query_json(QueryClass::Evaluation, evaluate).await
}

/// Calls `run_scripts` with the transaction of `request` and those of its inputs that exist.
fn evaluate_request<T>(
    chain: &Chain,
    request: EvaluationRequest,
    run_scripts: impl FnOnce(&Bytes, &BTreeMap<OutputReference, Output>) -> Result<T, TransactionError>,
) -> ApiResult<Result<T, TransactionError>> {
    let additional = request.decode_additional_outputs()?;
    let pending = chain.state.pending.read_view();
    let mut query = chain.state.begin_pending_query(&pending);
    // Mesh omits the datum and the script of an additional output, so the node's copy prevails.
    let resolve_input = |reference: &_| {
        (query.find_output(reference))
            .or_else(|| pending.chain().tip().ledger.get_output(reference))
            .or_else(|| additional.get(reference).cloned())
    };
    let bytes = Bytes::from(request.cbor.0);
    let inputs = collect_inputs(&bytes, resolve_input);
    let evidence = (chain.align_with(&pending)).and_then(|chain| chain.require_evidence());
    // Released before the scripts run, because every status query can wait for this lock.
    drop(query);
    drop(pending);
    let result = run_scripts(&bytes, &inputs);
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
        let text = hex::encode(network.create_payment(0).bytes());
        let request = EvaluationRequest::from_text(text.as_bytes()).unwrap();
        let result = evaluate_request(&chain, request, |_, inputs| {
            assert!(!state.pending.is_view_locked());
            Ok(Vec::from_iter(inputs.keys().copied()))
        });
        assert_eq!(result.unwrap().unwrap(), [network.funds[0].0]);
    }
}
