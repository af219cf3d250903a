//! The part of Kupo's API that transaction builders use beside Ogmios, at the base URL.
//!
//! Kupo also indexes spent outputs by address. This node does not, and refuses those queries.

mod matches;
mod pattern;

use axum::Extension;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::Response;
use serde::Serialize;
use serde_json::json;
use surge_crypto::{Hash28, Hash32};
use surge_ledger::Language;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::access::Client;
use super::chain::Chain;
use super::error::ApiResult;
use super::ogmios::get_language_name;
use super::routes::{RouterState, SharedState};
use super::scripts::{find_datum, find_script};
use super::state::QueryClass;

pub fn create_router() -> OpenApiRouter<RouterState> {
    OpenApiRouter::new()
        .routes(routes!(matches::list_matches))
        .routes(routes!(matches::list_credential_matches))
        .routes(routes!(get_datum))
        .routes(routes!(get_script))
}

#[derive(Serialize)]
struct ScriptDescription {
    language: &'static str,
    script: String,
}

impl ScriptDescription {
    fn new(language: Option<Language>, bytes: &[u8]) -> Self {
        Self {
            language: get_language_name(language),
            script: const_hex::encode(bytes),
        }
    }
}

/// Kupo answers null instead of 404, so that needs the same evidence.
fn convert_absence<T>(chain: &Chain, result: ApiResult<T>) -> ApiResult<Option<T>> {
    match result {
        Err(error) if error.status == StatusCode::NOT_FOUND => {
            chain.require_evidence().map(|()| None)
        }
        result => result.map(Some),
    }
}

/// Returns `{datum}`, or null if no transaction contains it.
#[utoipa::path(get, path = "/datums/{hash}", tag = "kupo", params(("hash" = String, Path)), responses((status = 200, body = Object)))]
async fn get_datum(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Path(hash): Path<Hash32>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        let datum = convert_absence(chain, find_datum(chain, &client, hash))?;
        Ok(datum.map(|bytes| json!({"datum": const_hex::encode(bytes)})))
    };
    state.query_json(QueryClass::History, describe).await
}

/// Returns `{language, script}`, or null if no transaction contains it.
#[utoipa::path(get, path = "/scripts/{hash}", tag = "kupo", params(("hash" = String, Path)), responses((status = 200, body = Object)))]
async fn get_script(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Path(hash): Path<Hash28>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        let script = convert_absence(chain, find_script(chain, &client, hash))?;
        Ok(script.map(|script| ScriptDescription::new(script.language, &script.bytes)))
    };
    state.query_json(QueryClass::Address, describe).await
}
