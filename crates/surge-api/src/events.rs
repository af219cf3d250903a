//! Serves the steps of one client's [`Cursor`] as server-sent events.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use serde_json::{Value, json};
use surge_consensus::{BlockHash, Height};
use surge_core::ChainView;
use surge_runtime::clock::get_time;
use tokio::sync::watch;
use tokio::time::timeout;

use super::chain::Chain;
use super::chunked_text::{ChunkedText, LazyArray};
use super::cursor::{Cursor, CursorSource, CursorStep};
use super::error::{ApiError, ApiResult};
use super::quota::{BodyKind, ClientQuota, Reservation};
use super::state::{ApiState, NodeView, QueryClass, to_unix_ms};
use super::types::{BlockPoint, ChainEvent};

/// Time for which one client's events are computed before other clients get a turn.
pub const BATCH_DURATION: Duration = Duration::from_millis(5);
/// Most events of one client that are in memory.
const MAX_BATCH_COUNT: usize = 64;
pub const STREAM_HEADERS: [(&str, &str); 3] = [
    ("content-type", "text/event-stream"),
    ("cache-control", "no-cache"),
    // nginx otherwise holds events back until its buffer is full.
    ("x-accel-buffering", "no"),
];
pub const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(15);
pub const KEEP_ALIVE_MESSAGE: &str = ":\n\n";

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

/// The data of one event.
pub struct EventData {
    /// An object, whose `type` becomes the event's name.
    pub fields: Value,
    /// The value of the further field `transactions`, which can have any size.
    pub transactions: Option<LazyArray>,
}

impl From<ChainEvent> for EventData {
    fn from(event: ChainEvent) -> Self {
        Self {
            fields: json!(event),
            transactions: None,
        }
    }
}

/// What distinguishes one kind of stream.
pub trait EventFormat: Send + Sync + 'static {
    const QUERY_CLASS: QueryClass;

    /// Fails if the node can never describe a step after `cursor`.
    fn check_start(&self, _chain: &Chain, _cursor: Cursor) -> ApiResult<()> {
        Ok(())
    }

    /// Returns the event's data, or `None` to omit the step.
    fn describe_step(&self, chain: &Chain, step: CursorStep) -> ApiResult<Option<EventData>>;
}

struct Subscription<F> {
    state: Arc<ApiState>,
    quota: ClientQuota,
    format: Arc<F>,
    receiver: watch::Receiver<NodeView>,
    cursor: Cursor,
    /// The last value sent.
    is_synced: Option<bool>,
    /// The chain and the sync status for which every event has been sent.
    completed: Option<(Weak<ChainView>, bool)>,
}

struct Batch {
    events: ChunkedText,
    cursor: Cursor,
    /// The id that the client has after `events`.
    sent_cursor: Cursor,
    /// Whether a further step is possible without a change of the chain.
    has_more: ApiResult<bool>,
}

fn append_event(text: &mut ChunkedText, cursor: Cursor, data: EventData) {
    let (name, mut object) = (
        data.fields["type"].as_str().unwrap_or_default(),
        data.fields.to_string(),
    );
    // The closing brace follows the transactions.
    object.pop();
    text.append_text(&format!("event: {name}\nid: {cursor}\ndata: {object}"));
    if let Some(transactions) = data.transactions {
        text.append_text(r#","transactions":"#);
        text.append_array(transactions);
    }
    text.append_text("}\n\n");
}

impl Batch {
    /// A step that fails leaves the cursor unchanged, so that it can be repeated.
    fn fill(
        &mut self,
        chain: &Chain,
        is_synced: bool,
        format: &impl EventFormat,
    ) -> ApiResult<bool> {
        let (start, mut cursor, mut event_count) = (Instant::now(), self.cursor, 0);
        while let Some(step) = cursor.advance(chain, is_synced)? {
            if let Some(data) = format.describe_step(chain, step)? {
                append_event(&mut self.events, cursor, data);
                event_count += 1;
                self.sent_cursor = cursor;
            }
            self.cursor = cursor;
            if event_count == MAX_BATCH_COUNT
                || self.events.is_full()
                || start.elapsed() > BATCH_DURATION
            {
                return Ok(true);
            }
        }
        self.cursor = cursor;
        Ok(false)
    }
}

impl<F: EventFormat> Subscription<F> {
    /// Waits for the next events. Returns `None` when the node stops or can never compute them.
    async fn wait_for_events(&mut self) -> Option<(ChunkedText, Option<Reservation>)> {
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
                let Ok(reservation) = batch.events.try_reserve(&self.quota) else {
                    // The cursor is unchanged, so the events can be computed again.
                    drop(batch);
                    self.quota.wait_for_capacity(BodyKind::Response).await;
                    continue;
                };
                self.cursor = batch.cursor;
                match batch.has_more {
                    _ if !batch.events.is_empty() => return Some((batch.events, reservation)),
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
                let mut text = ChunkedText::default();
                append_event(&mut text, self.cursor, event.into());
                return Some((text, None));
            }
            self.receiver.changed().await.ok()?;
        }
    }

    async fn compute_batch(&self, view: NodeView) -> ApiResult<Batch> {
        let (state, cursor, format) = (self.state.clone(), self.cursor, self.format.clone());
        let compute = move || {
            let mut batch = Batch {
                events: ChunkedText::default(),
                cursor,
                sent_cursor: cursor,
                has_more: Ok(false),
            };
            let is_synced = view.readiness.may_report_chain();
            batch.has_more =
                Chain::new(&state, view).and_then(|chain| batch.fill(&chain, is_synced, &*format));
            if batch.cursor != batch.sent_cursor {
                // A message without data advances a client's `Last-Event-ID`, and is no event.
                batch
                    .events
                    .append_text(&format!(": position\nid: {}\n\n", batch.cursor));
            }
            batch
        };
        self.quota.run_blocking(F::QUERY_CLASS, compute).await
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
    let resumed = last_id
        .map(|id| Cursor::parse_resumed(&String::from_utf8_lossy(id.as_bytes()), &state.config));
    let resumed = resumed.transpose().map_err(ApiError::bad_request)?;
    let find_start = move |state: &ApiState| {
        let chain = Chain::new(state, state.get_view())?;
        let previous_height = from_height.unwrap_or(Height::MAX).saturating_sub(1);
        let start = chain.get_point(previous_height.min(chain.view.confirmed.height))?;
        let cursor =
            resumed.unwrap_or(Cursor::new(start, from_height.unwrap_or(0)).with_era(&state.config));
        format.check_start(&chain, cursor)?;
        Ok((cursor, Arc::new(format)))
    };
    let (cursor, format) = state
        .clone()
        .run_blocking(F::QUERY_CLASS, find_start)
        .await?;
    let quota = state.get_request_quota();
    let subscription = Subscription {
        receiver: state.view.subscribe(),
        quota: quota.clone(),
        state,
        format,
        cursor,
        is_synced: None,
        completed: None,
    };
    let batches = stream::unfold(subscription, |mut subscription| async move {
        Some((subscription.wait_for_events().await?, subscription))
    });
    // A timeout does not cancel the computation of a batch, which `batches` owns.
    let messages = stream::unfold(Box::pin(batches), |mut batches| async move {
        let message = timeout(KEEP_ALIVE_INTERVAL, batches.next())
            .await
            .unwrap_or_else(|_| {
                let mut text = ChunkedText::default();
                text.append_text(KEEP_ALIVE_MESSAGE);
                Some((text, None))
            });
        Some((message?, batches))
    });
    let chunks = messages.flat_map(move |(text, reservation)| {
        text.into_stream(quota.clone(), F::QUERY_CLASS, reservation)
    });
    Ok((STREAM_HEADERS, Body::from_stream(chunks)).into_response())
}
