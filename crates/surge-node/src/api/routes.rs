//! The route table, its OpenAPI document, and the routes for operators.

use std::sync::Arc;
use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::{DefaultBodyLimit, FromRef, Request, State};
use axum::http::{Method, StatusCode, Uri, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router, routing::get};
use serde_json::{Value, json};
use tokio::sync::Semaphore;
use utoipa::OpenApi;
use utoipa::openapi::{self, Content, Ref, ResponseBuilder};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::access::{AccessControl, check_access};
use super::error::{ApiError, ApiResult, convert_rejection};
use super::submit::Submitter;
use super::types::ErrorBody;
use super::{ApiState, blockfrost, dashboard, v1};

const MAX_REQUEST_BYTES: usize = 4 << 20;
/// Bounds the bodies of all running requests together. Further requests wait unread.
const MAX_BUFFERED_BYTES: usize = 128 << 20;
/// Time from the request's headers to the response's headers.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// What a handler can extract with `State`.
#[derive(Clone, FromRef)]
pub struct RouterState {
    state: Arc<ApiState>,
    submitter: Submitter,
}

pub type SharedState = State<Arc<ApiState>>;

#[derive(OpenApi)]
#[openapi(
    info(title = "surge", description = "The HTTP API of a surge node."),
    components(schemas(ErrorBody))
)]
struct Document;

pub fn create_router(
    state: Arc<ApiState>,
    submitter: Submitter,
    access: Arc<AccessControl>,
) -> Router {
    let (router, mut document) = OpenApiRouter::with_openapi(Document::openapi())
        .merge(v1::create_router())
        .merge(blockfrost::create_router())
        .routes(routes!(get_metrics))
        .route_layer(middleware::from_fn_with_state(access, check_access))
        .routes(routes!(get_health))
        .routes(routes!(get_readiness))
        .split_for_parts();
    add_error_responses(&mut document);
    router
        .merge(dashboard::create_router())
        .route("/openapi.json", get(Json(Arc::new(document))))
        .fallback(async |uri: Uri| ApiError::not_found(format!("no route matches {}", uri.path())))
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            ApiError::new(
                StatusCode::METHOD_NOT_ALLOWED,
                format!("{} does not accept {method}", uri.path()),
            )
        })
        .layer((
            middleware::from_fn_with_state(
                Arc::new(Semaphore::new(MAX_BUFFERED_BYTES)),
                run_request,
            ),
            DefaultBodyLimit::max(MAX_REQUEST_BYTES),
        ))
        .with_state(RouterState { state, submitter })
}

async fn run_request(
    State(buffer_permits): State<Arc<Semaphore>>,
    request: Request,
    next: Next,
) -> Response {
    let body_bytes = request
        .body()
        .size_hint()
        .upper()
        .unwrap_or(u64::MAX)
        .min(MAX_REQUEST_BYTES as u64);
    let response = async {
        let _permit = buffer_permits.acquire_many(body_bytes as u32).await;
        next.run(request).await
    };
    match tokio::time::timeout(REQUEST_TIMEOUT, response).await {
        Ok(response) => convert_rejection(response).await,
        // Not 503, which tells a client that its submission was refused.
        Err(_) => ApiError::new(
            StatusCode::GATEWAY_TIMEOUT,
            format!("no result after {REQUEST_TIMEOUT:?}; repeat the request"),
        )
        .into_response(),
    }
}

fn add_error_responses(document: &mut openapi::OpenApi) {
    let content = Content::new(Some(Ref::from_schema_name("ErrorBody")));
    let response = ResponseBuilder::new()
        .description("An error")
        .content("application/json", content)
        .build();
    for path in document.paths.paths.values_mut() {
        for operation in path.get.iter_mut().chain(&mut path.post) {
            operation
                .responses
                .responses
                .insert("default".into(), response.clone().into());
        }
    }
}

/// Answers 200 while the process runs.
#[utoipa::path(get, path = "/health", tag = "operations", responses((status = 200, body = Object)))]
async fn get_health() -> Json<Value> {
    Json(json!({"is_healthy": true}))
}

/// Answers 200 while the node is synced and its store is readable, and 503 otherwise.
#[utoipa::path(get, path = "/ready", tag = "operations", responses((status = 200, body = Object)))]
async fn get_readiness(State(state): SharedState) -> ApiResult<Json<Value>> {
    let problems = state.get_view().problems;
    if let Some(problem) = problems.iter().find(|problem| problem.prevents_readiness()) {
        return Err(surge_protocol::SubmitError::Unavailable(problem.clone()).into());
    }
    state.get_synced_view()?;
    state.database.read()?;
    Ok(Json(json!({"is_ready": true})))
}

/// Returns the node's metrics in the Prometheus text format.
#[utoipa::path(get, path = "/metrics", tag = "operations", responses((status = 200, body = String)))]
async fn get_metrics(State(state): SharedState) -> impl IntoResponse {
    (
        [(header::CONTENT_TYPE, "text/plain; version=0.0.4")],
        state.metrics.encode(),
    )
}
