//! The stream of all blocks, rollbacks and confirmations.

use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::Response;
use serde::Deserialize;
use surge_runtime::clock::get_time;
use utoipa::IntoParams;

use crate::chain::Chain;
use crate::cursor::CursorStep;
use crate::error::ApiResult;
use crate::events::{EventData, EventFormat, stream_events};
use crate::routes::SharedState;
use crate::state::{QueryClass, to_unix_ms};
use crate::types::{BlockEvent, BlockPoint, ChainEvent, PointEvent};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EventQuery {
    /// The first block of the stream, even a future one. By default, the oldest unconfirmed block.
    from_height: Option<u64>,
}

/// Streams blocks, rollbacks and confirmations as server-sent events.
///
/// An event's id is a position on the chain, so `Last-Event-ID` resumes after any delay, after a
/// restart and on any node. A node that never saw the client's fork rolls it back to its last
/// confirmation. If a restart statement has undone a block that the client has confirmed, the
/// request gets 400 with the height.
///
/// `/v1/blocks/{hash}/transactions` includes an event's `failed_transactions`. If that field is
/// null, query the statuses.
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
) -> ApiResult<Response> {
    stream_events(state, &headers, query.from_height, AllBlocks).await
}

impl From<BlockPoint> for PointEvent {
    fn from(point: BlockPoint) -> Self {
        Self {
            point,
            at_ms: to_unix_ms(get_time()),
        }
    }
}

struct AllBlocks;

impl EventFormat for AllBlocks {
    const QUERY_CLASS: QueryClass = QueryClass::Events;

    fn describe_step(&self, chain: &Chain, step: CursorStep) -> ApiResult<Option<EventData>> {
        let event = match step {
            CursorStep::Rollback(point) => ChainEvent::Rollback(point.into()),
            CursorStep::Confirmation(point) => ChainEvent::Confirmation(point.into()),
            CursorStep::Block { point, parent_hash } => {
                let record = chain.get_block(point.height)?;
                let failed_transactions = chain.list_failed_transactions(&record)?;
                let activity = chain.state.activity.lock();
                let adoption = activity.get_adoption(&point.hash);
                ChainEvent::Block(BlockEvent {
                    point,
                    parent_hash,
                    transaction_count: (!chain.gap.contains(point.height))
                        .then_some(record.block.transaction_count),
                    failed_transactions,
                    adopted_at_ms: adoption.map(|adoption| adoption.adopted_at_ms),
                    selected_at_ms: activity.get_selection_time_ms(&point.hash),
                })
            }
        };
        Ok(Some(event.into()))
    }
}
