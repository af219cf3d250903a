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
///
/// A transaction is reported once the node has checked it, with its Plutus scripts, against the
/// chain, the uncommitted endorser blocks and its pending ancestors. No event is final: after
/// `retraction` or `included`, a transaction can be `pending` again. `pending` always precedes
/// `included`. New transactions overtake the events of a large block or a rollback, unless they
/// depend on them. To follow the outputs of an address:
///
/// 1. Keep the pending transactions in their order. Remove one at its `retraction`.
/// 2. At each `baseline`, replace the chain's outputs with
///    `/v1/addresses/{address}/utxos?block=HASH`. One follows every rollback, and every block whose
///    transactions the node has not seen.
/// 3. At `included`, apply the transaction to the chain's outputs.
///
/// Each side of a conflict gets one `conflict` per input and `pending`, whether or not the other
/// matches the filter, so the retraction of the named rival does not end a conflict. It is also
/// sent if a transaction that must land first spends a reference input. A `retraction` means that a
/// block or an endorser block has a rival, the TTL has passed, the transaction was replaced or
/// dropped, or its parent was retracted or rolled back.
///
/// Events have no id: to resume, discard all state and connect again. A node that has just caught
/// up starts the stream once it has all uncommitted endorser blocks, and closes it if that takes 30
/// s. It also closes a stream when it is no longer synced, and when the client is 30 s or 131,072
/// events behind.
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
