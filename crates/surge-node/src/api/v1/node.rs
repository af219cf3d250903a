//! The routes that describe the node itself. They also answer while it catches up.

use axum::Json;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use futures_util::StreamExt;
use serde::Deserialize;
use utoipa::IntoParams;

use crate::api::chain::Chain;
use crate::api::error::ApiResult;
use crate::api::events::{Cursor, subscribe};
use crate::api::routes::SharedState;
use crate::api::state::{ApiState, QueryClass, to_unix_ms};
use crate::api::types::{ActivityReport, BlockPoint, ChainEvent, NodeStatus, Peer};

/// Returns the tip, the confirmed block and whether the node is synced.
#[utoipa::path(get, path = "/v1/status", responses((status = 200, body = NodeStatus)))]
pub async fn get_status(State(state): SharedState) -> Json<NodeStatus> {
    let (view, config, current_slot) = (state.get_view(), &state.config, state.get_current_slot());
    Json(NodeStatus {
        synced: view.is_synced,
        lane_active: !view.branch.endorser_blocks.is_empty(),
        pending_count: state
            .metrics
            .get_protocol_metric("mempool_pending_transactions")
            .unwrap_or(0),
        backfill_block_count: view.backfill_block_count,
        tip: view.chain.tip().as_ref().into(),
        confirmed: view.chain.confirmed.as_ref().into(),
        current_slot,
        epoch: config.get_epoch(current_slot),
        genesis_hash: config.genesis_hash,
        chain_rule: config.chain_rule,
        start_time_ms: to_unix_ms(config.start_time),
        slot_length_ms: config.consensus.slot_length_ms,
        confirmation_depth: config.consensus.confirmation_depth,
    })
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EventQuery {
    /// Replays the confirmed blocks from this height. The unconfirmed blocks are always sent.
    from_height: Option<u64>,
}

/// Streams blocks, rollbacks and confirmations as server-sent events.
#[utoipa::path(
    get,
    path = "/v1/events",
    params(EventQuery, ("Last-Event-ID" = Option<String>, Header, description = "Resumes after this event of any node")),
    responses((status = 200, body = ChainEvent, content_type = "text/event-stream"))
)]
pub async fn get_events(
    State(state): SharedState,
    Query(query): Query<EventQuery>,
    headers: HeaderMap,
) -> ApiResult<impl IntoResponse> {
    let find_start = move |state: &ApiState| {
        let chain = Chain::new(state, state.get_view().chain)?;
        let height = query
            .from_height
            .unwrap_or(u64::MAX)
            .saturating_sub(1)
            .min(chain.view.confirmed.height);
        Ok(Cursor::from(BlockPoint::from(&chain.get_block(height)?)))
    };
    let cursor = match headers.get("last-event-id").filter(|id| !id.is_empty()) {
        Some(id) => String::from_utf8_lossy(id.as_bytes()).parse()?,
        None => {
            state
                .clone()
                .run_blocking(QueryClass::Lookup, find_start)
                .await?
        }
    };
    let events = subscribe(state, cursor).map(|(cursor, event)| {
        let name = match event {
            ChainEvent::Block(_) => "block",
            ChainEvent::Rollback(_) => "rollback",
            ChainEvent::Confirmation(_) => "confirmation",
            ChainEvent::Sync { .. } => "sync",
        };
        Event::default()
            .event(name)
            .id(cursor.to_string())
            .json_data(event)
    });
    Ok(Sse::new(events).keep_alive(KeepAlive::default()))
}

/// Returns the recent endorser blocks, the inclusion latency and the peers.
#[utoipa::path(get, path = "/v1/activity", responses((status = 200, body = ActivityReport)))]
pub async fn get_activity(State(state): SharedState) -> ApiResult<Json<ActivityReport>> {
    let create_report = |state: &ApiState| {
        let endorser_blocks = state.activity.lock().endorser_blocks.clone().into();
        let peers = state.metrics.get_peers().into_iter().map(|peer| Peer {
            node_key: peer.identity.to_string(),
            address: peer.address.to_string(),
            outbound: peer.is_outbound,
            round_trip_ms: peer.round_trip_time.as_millis() as u64,
        });
        Ok(Json(ActivityReport {
            endorser_blocks,
            latency: state.pending.get_latency(),
            peers: peers.collect(),
        }))
    };
    state.run_blocking(QueryClass::Bulk, create_report).await
}
