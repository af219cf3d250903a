//! Computes the execution units of a transaction's redeemers, in the format of Ogmios 5.

use axum::Json;
use axum::extract::{Query, State};
use axum::response::Response;
use bytes::Bytes;

use super::ogmios::{EvaluationRequest, ResponseFormat};
use crate::chain::Chain;
use crate::error::ApiResult;
use crate::routes::SharedState;
use crate::state::QueryClass;

/// Evaluates a transaction in base16 or base64, which may be unsigned and may spend pending outputs.
///
/// The result has the format of Ogmios 5, or of Ogmios 6 with `?version=6`. A failure has one
/// `message`, with the script's traces.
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
    let evaluate =
        move |chain: &Chain| Ok(format.describe_result(request.evaluate_scripts(chain)?));
    state.query_json(QueryClass::Evaluation, evaluate).await
}
