//! Submission and status of transactions.

use axum::extract::{Path, State};
use axum::response::Response;
use axum::{Extension, Json};
use surge_ledger::compute_transaction_id;

use crate::access::{Client, count_lookup_requests};
use crate::chain::Chain;
use crate::error::{ApiError, ApiResult, check_count};
use crate::paths::TransactionPath;
use crate::routes::SharedState;
use crate::state::QueryClass;
use crate::submit::Submitter;
use crate::types::{
    MAX_SUBMIT_BATCH_COUNT, StatusBatchRequest, SubmitBatchRequest, SubmitOutcome,
    TransactionReport, TransactionStatus,
};

/// Submits up to 1,000 transactions in order. Each is admitted or refused by itself.
#[utoipa::path(post, path = "/v1/transactions", request_body = SubmitBatchRequest, responses((status = 200, body = Vec<SubmitOutcome>)))]
pub async fn submit_batch(
    State(submitter): State<Submitter>,
    Extension(client): Extension<Client>,
    Json(request): Json<SubmitBatchRequest>,
) -> ApiResult<Json<Vec<SubmitOutcome>>> {
    let transactions: Vec<&[u8]> = request
        .transactions
        .iter()
        .map(|bytes| &bytes.0[..])
        .collect();
    check_count(
        "the number of transactions",
        transactions.len(),
        MAX_SUBMIT_BATCH_COUNT,
    )?;
    client.charge_batch(transactions.len())?;
    let results = submitter.submit_batch(client.id, &transactions).await;
    let outcomes = results
        .into_iter()
        .zip(transactions)
        .map(|(result, bytes)| match result {
            Ok(id) => SubmitOutcome {
                id: Some(id),
                status_code: 200,
                message: None,
                retry_after_s: None,
            },
            Err(error) => SubmitOutcome {
                id: compute_transaction_id(bytes).ok(),
                status_code: error.status.as_u16(),
                message: Some(error.message),
                retry_after_s: error.retry_after_s,
            },
        });
    Ok(Json(outcomes.collect()))
}

/// Returns the status of a transaction that is on the chain, that this node has admitted, or that is
/// valid in a bundle of another node.
///
/// Only a node that admitted the transaction or a descendant reports `expired`; any other then
/// answers 404. A `pending` transaction always gets 200 when it is submitted again. One that is
/// `suspended` can still land. The next block can bypass a certified endorser block, whose
/// transactions are then `bundled` again. A void body confirms only the endorser blocks that it
/// applies.
///
/// A pruned node still knows every status, except in a block that a release without the status
/// `failed` confirmed, and whose bytes are lost. There, a transaction with one output may be a
/// failed script's collateral return. It is `unavailable` until a peer has supplied the block,
/// which the first query requests. This does not apply to protocol version 1 on a `pipelined`
/// chain.
#[utoipa::path(get, path = "/v1/transactions/{id}", params(TransactionPath), responses((status = 200, body = TransactionReport)))]
pub async fn get_transaction_status(
    State(state): SharedState,
    Path(TransactionPath { id }): Path<TransactionPath>,
) -> ApiResult<Json<TransactionReport>> {
    let query = move |chain: &Chain| Ok(chain.report_transactions(&[id])?.remove(0));
    let report = state.query_chain(QueryClass::Lookup, query).await?;
    match report.status {
        TransactionStatus::Unknown => Err(ApiError::not_found(format!(
            "transaction {id} is not on the chain, and this node has not admitted it"
        ))),
        TransactionStatus::Unavailable => Err(ApiError::unavailable(format!(
            "transaction {id} may be in a block whose data this node lacks, or is still being read from its disk; retry, or ask another node"
        ))),
        _ => Ok(Json(report)),
    }
}

/// Returns the status of up to 10,000 transactions at one tip.
#[utoipa::path(post, path = "/v1/transactions/status", request_body = StatusBatchRequest, responses((status = 200, body = Vec<TransactionReport>)))]
pub async fn get_batch_status(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Json(request): Json<StatusBatchRequest>,
) -> ApiResult<Response> {
    client.charge_batch(count_lookup_requests(
        "the number of ids",
        request.ids.len(),
    )?)?;
    let query = move |chain: &Chain| chain.report_transactions(&request.ids);
    state.query_json(QueryClass::Bulk, query).await
}

/// Returns a transaction that a block includes, with its metadata, in CBOR diagnostic notation.
#[utoipa::path(get, path = "/v1/transactions/{id}/diagnostic", params(TransactionPath), responses((status = 200, body = String)))]
pub async fn get_diagnostic_notation(
    State(state): SharedState,
    Path(path): Path<TransactionPath>,
) -> ApiResult<String> {
    let format_transaction = move |chain: &Chain| {
        Ok(minicbor::display(chain.get_transaction(&path.id)?.0.bytes()).to_string())
    };
    state
        .query_chain(QueryClass::Bulk, format_transaction)
        .await
}
