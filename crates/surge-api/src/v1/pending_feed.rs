//! The stream of the pending transactions that touch given addresses, credentials or assets.

use axum::Json;
use axum::extract::{Query, State};
use axum::response::Response;

use crate::error::ApiResult;
use crate::feed_filter::{FeedFilter, Filter, FilterQuery};
use crate::pending_feed::{PendingEvent, stream_pending};
use crate::routes::SharedState;
use crate::state::{ApiState, QueryClass};

/// Streams the network's pending transactions that match any element of the filter, as server-sent
/// events. Every connection starts with those that are pending already.
#[utoipa::path(get, path = "/v1/feed/pending", params(FilterQuery), responses((status = 200, body = PendingEvent, content_type = "text/event-stream")))]
pub async fn get_pending_feed(
    state: SharedState,
    query: Query<FilterQuery>,
) -> ApiResult<Response> {
    post_pending_feed(state, query, Json(FeedFilter::default())).await
}

/// Streams the pending feed of a filter that is too long for a URL.
#[utoipa::path(post, path = "/v1/feed/pending", params(FilterQuery), request_body = FeedFilter, responses((status = 200, body = PendingEvent, content_type = "text/event-stream")))]
pub async fn post_pending_feed(
    State(state): SharedState,
    Query(query): Query<FilterQuery>,
    Json(body): Json<FeedFilter>,
) -> ApiResult<Response> {
    let subscribe = move |state: &ApiState| {
        stream_pending(state, Filter::parse(state, &query, &body)?, query.cbor)
    };
    state.run_blocking(QueryClass::Address, subscribe).await
}
