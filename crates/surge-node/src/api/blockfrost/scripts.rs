//! Scripts and datums by hash.

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::Response;
use serde_json::json;
use surge_crypto::{Hash28, Hash32, codec};

use super::json::{convert_datum, convert_native_script};
use crate::api::chain::Chain;
use crate::api::error::{ApiError, ApiResult};
use crate::api::routes::SharedState;
use crate::api::scripts::{find_datum, find_script};
use crate::api::state::QueryClass;

/// Returns the language and the size of a script.
#[utoipa::path(get, path = "/api/v0/scripts/{hash}", tag = "blockfrost", params(("hash" = String, Path)), responses((status = 200, body = Object)))]
pub async fn describe_script(
    State(state): SharedState,
    Path(hash): Path<Hash28>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        let script = find_script(chain, hash)?;
        let (language, size) = match script.language {
            None => ("timelock".into(), None),
            Some(language) => (
                format!("plutusV{}", language as u8),
                Some(script.bytes.len()),
            ),
        };
        Ok(json!({"script_hash": hash, "type": language, "serialised_size": size}))
    };
    state.query_json(QueryClass::Address, describe).await
}

/// Returns a native script as JSON, and null for a Plutus script.
#[utoipa::path(get, path = "/api/v0/scripts/{hash}/json", tag = "blockfrost", params(("hash" = String, Path)), responses((status = 200, body = Object)))]
pub async fn get_script_json(
    State(state): SharedState,
    Path(hash): Path<Hash28>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        let script = find_script(chain, hash)?;
        let expression = script
            .language
            .is_none()
            .then(|| codec::decode(&script.bytes));
        let expression = expression.transpose().map_err(report_missing_json_form)?;
        Ok(json!({"json": expression.as_ref().map(convert_native_script)}))
    };
    state.query_json(QueryClass::Address, describe).await
}

/// Returns the bytes of a Plutus script, and null for a native script.
#[utoipa::path(get, path = "/api/v0/scripts/{hash}/cbor", tag = "blockfrost", params(("hash" = String, Path)), responses((status = 200, body = Object)))]
pub async fn get_script_cbor(
    State(state): SharedState,
    Path(hash): Path<Hash28>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        let script = find_script(chain, hash)?;
        Ok(json!({"cbor": script.language.map(|_| hex::encode(script.bytes))}))
    };
    state.query_json(QueryClass::Address, describe).await
}

/// Returns a datum as JSON.
#[utoipa::path(get, path = "/api/v0/scripts/datum/{hash}", tag = "blockfrost", params(("hash" = String, Path)), responses((status = 200, body = Object)))]
pub async fn get_datum_json(
    State(state): SharedState,
    Path(hash): Path<Hash32>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        let datum = codec::decode(&find_datum(chain, hash)?).map_err(report_missing_json_form)?;
        let value = convert_datum(&datum)
            .ok_or_else(|| report_missing_json_form("an integer exceeds 64 bits"))?;
        Ok(json!({"json_value": value}))
    };
    state.query_json(QueryClass::History, describe).await
}

/// Returns the bytes of a datum.
#[utoipa::path(get, path = "/api/v0/scripts/datum/{hash}/cbor", tag = "blockfrost", params(("hash" = String, Path)), responses((status = 200, body = Object)))]
pub async fn get_datum_cbor(
    State(state): SharedState,
    Path(hash): Path<Hash32>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| Ok(json!({"cbor": hex::encode(find_datum(chain, hash)?)}));
    state.query_json(QueryClass::History, describe).await
}

fn report_missing_json_form(cause: impl std::fmt::Display) -> ApiError {
    ApiError::new(
        StatusCode::NOT_IMPLEMENTED,
        format!("this value has no JSON form ({cause}); request its CBOR"),
    )
}
