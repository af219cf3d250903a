//! The route table with its middleware, and the routes for operators.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, FromRef, State};
use axum::http::{Method, StatusCode, Uri, header};
use axum::middleware::{from_fn_with_state, map_response};
use axum::response::IntoResponse;
use axum::{Json, Router, routing::get};
use bytes::Bytes;
use parking_lot::RwLock;
use serde_json::{Value, json};
use tower_http::cors::{AllowHeaders, AllowOrigin, Any, CorsLayer};
use utoipa::OpenApi;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::access::{AccessControl, attach_client, check_access};
use super::error::{ApiError, ApiResult, adapt_error_to_lucid, convert_rejection};
use super::gateway_pool::synchronize_query;
use super::limits::enforce_limits;
use super::metrics::record_route;
use super::openapi::{Document, QueryParameters, add_error_responses, check_query_parameters};
use super::origin::is_public_route;
use super::quota::ClientQuotas;
use super::submit::Submitter;
use super::{ApiState, blockfrost, dashboard, kupo, ogmios, v1, wallet_readiness};

/// What a handler can extract with `State`.
#[derive(Clone, FromRef)]
pub struct RouterState {
    state: Arc<ApiState>,
    submitter: Submitter,
}

pub type SharedState = State<Arc<ApiState>>;

pub fn create_router(
    state: Arc<ApiState>,
    submitter: Submitter,
    access: Arc<RwLock<AccessControl>>,
    quotas: Arc<ClientQuotas>,
) -> Router {
    let api = OpenApiRouter::with_openapi(Document::openapi())
        .merge(v1::create_router())
        .merge(blockfrost::create_router())
        .merge(kupo::create_router())
        .routes(routes!(ogmios::call_method));
    let parameters = Arc::new(QueryParameters::new(api.get_openapi()));
    // A `route_layer` applies to the routes above it, so no client's load delays a health check.
    let (router, mut document) = api
        .route_layer((
            from_fn_with_state(parameters, check_query_parameters),
            from_fn_with_state(quotas, enforce_limits),
            from_fn_with_state(state.clone(), synchronize_query),
            DefaultBodyLimit::disable(),
        ))
        .routes(routes!(get_metrics))
        .route_layer(from_fn_with_state(access.clone(), check_access))
        .merge(
            OpenApiRouter::new()
                .routes(routes!(wallet_readiness::get_wallet_readiness))
                .route_layer(from_fn_with_state(access, attach_client)),
        )
        .routes(routes!(get_health))
        .routes(routes!(get_readiness))
        .split_for_parts();
    add_error_responses(&mut document);
    let document =
        serde_json::to_vec(&document).expect("every map of the document has string keys");
    let content_type = [(header::CONTENT_TYPE, "application/json")];
    router
        .merge(dashboard::create_router())
        .route("/openapi.json", get((content_type, Bytes::from(document))))
        // Never 404, which SDKs read as "this object does not exist".
        .fallback(async |uri: Uri| {
            let message = format!("no route matches {}; see /openapi.json", uri.path());
            ApiError::new(StatusCode::NOT_IMPLEMENTED, message)
        })
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            ApiError::new(
                StatusCode::METHOD_NOT_ALLOWED,
                format!("{} does not accept {method}", uri.path()),
            )
        })
        .layer((
            from_fn_with_state(state.clone(), record_route),
            create_cors_layer(),
            map_response(adapt_error_to_lucid),
            map_response(convert_rejection),
        ))
        .with_state(RouterState { state, submitter })
}

/// Any origin is allowed, because no route trusts a credential that a browser adds by itself.
fn create_cors_layer() -> CorsLayer {
    let allow_origin = AllowOrigin::predicate(|_, request| is_public_route(request.uri.path()));
    CorsLayer::new()
        .allow_origin(allow_origin)
        .allow_methods([Method::GET, Method::POST])
        .allow_headers(AllowHeaders::mirror_request())
        .expose_headers(Any)
        .max_age(Duration::from_hours(1))
}

/// Answers 200 while the process runs, with the fields of Ogmios's health check.
#[utoipa::path(get, path = "/health", tag = "operations", responses((status = 200, body = Object)))]
async fn get_health(State(state): SharedState) -> Json<Value> {
    let mut health = ogmios::describe_health(&state);
    health["is_healthy"] = true.into();
    Json(health)
}

/// Answers 200 while the node is synced and its store is readable, and 503 otherwise.
#[utoipa::path(get, path = "/ready", tag = "operations", responses((status = 200, body = Object)))]
async fn get_readiness(State(state): SharedState) -> ApiResult<Json<Value>> {
    super::v1::node::read_readiness(&state).check_ready()?;
    Ok(Json(json!({"is_ready": true})))
}

/// Returns the node's metrics in the Prometheus text format.
#[utoipa::path(get, path = "/metrics", tag = "operations", responses((status = 200, body = String)))]
async fn get_metrics(State(state): SharedState) -> impl IntoResponse {
    state
        .metrics
        .set_readiness(&super::v1::node::read_readiness(&state));
    (
        [(header::CONTENT_TYPE, "text/plain; version=0.0.4")],
        state.metrics.encode(),
    )
}

#[cfg(test)]
mod tests {
    use axum::body::{Body, to_bytes};
    use axum::http::Request;
    use hyper::service::Service;
    use hyper_util::service::TowerToHyperService;

    use super::*;
    use crate::{ApiConfig, testing::create_state};

    /// The route has no rate limit, so a request must not serialize or copy the document.
    #[tokio::test]
    async fn responses_share_one_buffer_with_the_openapi_document() {
        let (state, _, _directory) = create_state();
        let (submitter, _) = Submitter::new(state.clone());
        let access = Arc::new(RwLock::new(AccessControl::new(&ApiConfig::default())));
        let router = TowerToHyperService::new(create_router(
            state,
            submitter,
            access,
            Arc::new(ClientQuotas::new()),
        ));
        let get_document = async || {
            let request = Request::get("/openapi.json").body(Body::empty()).unwrap();
            let response = router.call(request).await.unwrap();
            assert_eq!(response.status(), StatusCode::OK);
            to_bytes(response.into_body(), usize::MAX).await.unwrap()
        };
        let (first, second) = (get_document().await, get_document().await);
        assert!(first.starts_with(b"{\"openapi\""));
        assert_eq!(first.as_ptr(), second.as_ptr());
    }
}
