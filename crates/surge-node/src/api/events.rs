//! Serves the steps of one client's [`Cursor`] as server-sent events.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use axum::http::{HeaderMap, StatusCode};
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use serde_json::{Value, json};
use surge_consensus::{BlockHash, Height};
use surge_protocol::ChainView;
use tokio::sync::watch;

use super::chain::Chain;
use super::cursor::{Cursor, CursorSource, CursorStep};
use super::error::{ApiError, ApiResult};
use super::state::{ApiState, NodeView, QueryClass, to_unix_ms};
use super::types::{BlockPoint, ChainEvent};
use crate::get_time;

/// Time for which one client's events are computed before other clients get a turn.
const BATCH_DURATION: Duration = Duration::from_millis(5);
/// Most events of one client that are in memory.
const MAX_BATCH_COUNT: usize = 64;
/// nginx otherwise holds events back until its buffer is full.
pub const NO_BUFFERING_HEADER: (&str, &str) = ("x-accel-buffering", "no");

impl CursorSource for Chain<'_> {
    type Error = ApiError;

    fn view(&self) -> &ChainView {
        &self.view
    }

    fn get_stored_point(&self, height: Height) -> ApiResult<BlockPoint> {
        Ok(BlockPoint::from(&self.get_block(height)?.block))
    }

    fn find_parent_hash(&self, hash: &BlockHash) -> Option<BlockHash> {
        Some(self.state.activity.lock().get_adoption(hash)?.parent_hash)
    }
}

/// What distinguishes one kind of stream.
pub trait EventFormat: Send + Sync + 'static {
    const QUERY_CLASS: QueryClass;

    /// Fails if the node can never describe the block at `height`.
    fn check_start(&self, _chain: &Chain, _height: Height) -> ApiResult<()> {
        Ok(())
    }

    /// Returns the event's data, whose `type` becomes its name, or `None` to omit the step.
    fn describe_step(&self, chain: &Chain, step: CursorStep) -> ApiResult<Option<Value>>;
}

struct Subscription<F> {
    state: Arc<ApiState>,
    format: Arc<F>,
    receiver: watch::Receiver<NodeView>,
    cursor: Cursor,
    /// The last value sent.
    is_synced: Option<bool>,
    /// The chain and the sync status for which every event has been sent.
    completed: Option<(Weak<ChainView>, bool)>,
}

struct Batch {
    events: Vec<Event>,
    cursor: Cursor,
    /// The id that the client has after `events`.
    sent_cursor: Cursor,
    /// Whether a further step is possible without a change of the chain.
    has_more: ApiResult<bool>,
}

fn create_event(cursor: Cursor, data: &Value) -> Event {
    let event = Event::default().event(data["type"].as_str().unwrap_or_default());
    event.id(cursor.to_string()).data(data.to_string())
}

impl Batch {
    /// A step that fails leaves the cursor unchanged, so that it can be repeated.
    fn fill(
        &mut self,
        chain: &Chain,
        is_synced: bool,
        format: &impl EventFormat,
    ) -> ApiResult<bool> {
        let (start, mut cursor) = (Instant::now(), self.cursor);
        while let Some(step) = cursor.advance(chain, is_synced)? {
            if let Some(data) = format.describe_step(chain, step)? {
                self.events.push(create_event(cursor, &data));
                self.sent_cursor = cursor;
            }
            self.cursor = cursor;
            if self.events.len() == MAX_BATCH_COUNT || start.elapsed() > BATCH_DURATION {
                return Ok(true);
            }
        }
        self.cursor = cursor;
        Ok(false)
    }
}

impl<F: EventFormat> Subscription<F> {
    /// Waits for the next events. Returns `None` when the node stops or can never compute them.
    async fn wait_for_events(&mut self) -> Option<Vec<Event>> {
        loop {
            self.receiver.mark_unchanged();
            let view = Some(self.state.get_view()).filter(|view| !view.is_stopping)?;
            let is_synced = view.readiness.is_synced();
            let position = (
                Arc::downgrade(&view.chain),
                view.readiness.may_report_chain(),
            );
            let is_complete = self.completed.as_ref().is_some_and(|(chain, is_synced)| {
                chain.ptr_eq(&position.0) && *is_synced == position.1
            });
            if self.is_synced.is_some() && !is_complete {
                let batch = self.compute_batch(view).await.ok()?;
                self.cursor = batch.cursor;
                match batch.has_more {
                    _ if !batch.events.is_empty() => return Some(batch.events),
                    Ok(true) => continue,
                    Err(error) if error.status != StatusCode::SERVICE_UNAVAILABLE => return None,
                    Ok(false) => self.completed = Some(position),
                    // The next change of the node repeats the step.
                    Err(_) => {}
                }
            }
            if self.is_synced.replace(is_synced) != Some(is_synced) {
                let event = ChainEvent::Sync {
                    synced: is_synced,
                    at_ms: to_unix_ms(get_time()),
                };
                return Some(vec![create_event(self.cursor, &json!(event))]);
            }
            self.receiver.changed().await.ok()?;
        }
    }

    async fn compute_batch(&self, view: NodeView) -> ApiResult<Batch> {
        let (cursor, format) = (self.cursor, self.format.clone());
        let compute = move |state: &ApiState| {
            let mut batch = Batch {
                events: Vec::new(),
                cursor,
                sent_cursor: cursor,
                has_more: Ok(false),
            };
            let is_synced = view.readiness.may_report_chain();
            batch.has_more =
                Chain::new(state, view).and_then(|chain| batch.fill(&chain, is_synced, &*format));
            if batch.cursor != batch.sent_cursor {
                // A message without data advances a client's `Last-Event-ID`, and is no event.
                let message = Event::default().comment("position");
                batch.events.push(message.id(batch.cursor.to_string()));
            }
            Ok(batch)
        };
        self.state
            .clone()
            .run_blocking(F::QUERY_CLASS, compute)
            .await
    }
}

/// Starts after the event that `Last-Event-ID` names, else at `from_height`, else after the
/// confirmed block.
pub async fn stream_events<F: EventFormat>(
    state: Arc<ApiState>,
    headers: &HeaderMap,
    from_height: Option<Height>,
    format: F,
) -> ApiResult<Response> {
    let last_id = headers.get("last-event-id").filter(|id| !id.is_empty());
    let resumed = last_id.map(|id| String::from_utf8_lossy(id.as_bytes()).parse::<Cursor>());
    let resumed = resumed.transpose().map_err(ApiError::bad_request)?;
    let find_start = move |state: &ApiState| {
        let chain = Chain::new(state, state.get_view())?;
        let previous_height = from_height.unwrap_or(Height::MAX).saturating_sub(1);
        let start = chain.get_point(previous_height.min(chain.view.confirmed.height))?;
        let cursor = resumed.unwrap_or(Cursor::new(start, from_height.unwrap_or(0)));
        format.check_start(&chain, cursor.next_height())?;
        Ok((cursor, Arc::new(format)))
    };
    let (cursor, format) = state
        .clone()
        .run_blocking(F::QUERY_CLASS, find_start)
        .await?;
    let subscription = Subscription {
        receiver: state.view.subscribe(),
        state,
        format,
        cursor,
        is_synced: None,
        completed: None,
    };
    let batches = stream::unfold(subscription, |mut subscription| async move {
        let events = subscription.wait_for_events().await?;
        Some((stream::iter(events), subscription))
    });
    let events = Sse::new(batches.flatten().map(Ok::<_, Infallible>));
    let headers = [NO_BUFFERING_HEADER];
    Ok((headers, events.keep_alive(KeepAlive::default())).into_response())
}
