//! Scripts and datums by hash.

use axum::Extension;
use axum::extract::{Path, State};
use axum::response::Response;
use serde_json::{json, value::RawValue};
use surge_crypto::{Hash28, Hash32, codec};

use super::json::{convert_native_script, decode_datum, format_datum, report_missing_json_form};
use crate::access::Client;
use crate::chain::Chain;
use crate::error::ApiResult;
use crate::routes::SharedState;
use crate::scripts::{find_datum, find_script};
use crate::state::QueryClass;

/// Returns the language and the size of a script.
///
/// A failure has the `type` `timelock`, without which Lucid would return an output without its
/// reference script. If the newest transaction with a script or a datum is pruned, the node
/// searches the unspent outputs of the older ones, and the outputs that retained blocks spend, for
/// up to 2 s.
#[utoipa::path(get, path = "/api/v0/scripts/{hash}", tag = "blockfrost", params(("hash" = String, Path)), responses((status = 200, body = Object)))]
pub async fn describe_script(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Path(hash): Path<Hash28>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        let script = find_script(chain, &client, hash)?;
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
    Extension(client): Extension<Client>,
    Path(hash): Path<Hash28>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        let script = find_script(chain, &client, hash)?;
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
    Extension(client): Extension<Client>,
    Path(hash): Path<Hash28>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        let script = find_script(chain, &client, hash)?;
        Ok(json!({"cbor": script.language.map(|_| hex::encode(script.bytes))}))
    };
    state.query_json(QueryClass::Address, describe).await
}

/// Returns a datum as JSON.
#[utoipa::path(get, path = "/api/v0/scripts/datum/{hash}", tag = "blockfrost", params(("hash" = String, Path)), responses((status = 200, body = Object)))]
pub async fn get_datum_json(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Path(hash): Path<Hash32>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        let datum =
            decode_datum(&find_datum(chain, &client, hash)?).map_err(report_missing_json_form)?;
        RawValue::from_string(format!(r#"{{"json_value":{}}}"#, format_datum(&datum)))
            .map_err(report_missing_json_form)
    };
    state.query_json(QueryClass::History, describe).await
}

/// Returns the bytes of a datum.
#[utoipa::path(get, path = "/api/v0/scripts/datum/{hash}/cbor", tag = "blockfrost", params(("hash" = String, Path)), responses((status = 200, body = Object)))]
pub async fn get_datum_cbor(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Path(hash): Path<Hash32>,
) -> ApiResult<Response> {
    let describe =
        move |chain: &Chain| Ok(json!({"cbor": hex::encode(find_datum(chain, &client, hash)?)}));
    state.query_json(QueryClass::History, describe).await
}
