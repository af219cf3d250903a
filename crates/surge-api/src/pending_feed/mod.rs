//! Streams the network's pending transactions to subscribers.
//!
//! One task computes the events for all subscribers. The state machine only wakes that task.

mod dispatcher;
mod events;
mod pacing;
mod queue;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::response::{IntoResponse, Response};
use futures_util::stream;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use self::dispatcher::{Dispatcher, Subscriber};
pub use self::events::{PendingEvent, RESET_REASON};
use self::queue::EventQueue;
use super::ApiState;
use super::error::{ApiError, ApiResult};
use super::events::{KEEP_ALIVE_INTERVAL, KEEP_ALIVE_MESSAGE, STREAM_HEADERS};
use super::feed_filter::Filter;

/// Least time between two dispatches, and so between two writes to a subscriber's socket.
const MIN_DISPATCH_INTERVAL: Duration = Duration::from_millis(10);
/// Most time until the dispatcher notices a disconnection or a change of readiness.
const MAX_DISPATCH_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct PendingSubscriptions {
    joining: Mutex<Vec<Subscriber>>,
    joined: Notify,
    changed: Notify,
}

impl PendingSubscriptions {
    /// Never blocks, and wakes nothing while there is no subscriber.
    pub fn notify_change(&self) {
        self.changed.notify_one();
    }

    /// Starts the dispatcher unless it runs, and makes it dispatch.
    pub fn start_dispatcher(&self) {
        self.joined.notify_one();
        self.notify_change();
    }
}

/// A stream without events asserts an absence, so it needs a synced node.
pub fn check_availability(state: &ApiState) -> ApiResult<()> {
    match state.get_synced_view()? {
        view if view.is_stopping => Err(ApiError::unavailable("the node is stopping")),
        view if view.readiness.is_synced() => Ok(()),
        view => Ok(view.readiness.check_absence()?),
    }
}

/// Returns a stream of server-sent events about the transactions that match `filter`.
pub fn stream_pending(
    state: &ApiState,
    filter: Filter,
    includes_cbor: bool,
) -> ApiResult<Response> {
    check_availability(state)?;
    let (subscriptions, queue) = (&state.pending.subscriptions, Arc::<EventQueue>::default());
    subscriptions.joining.lock().push(Subscriber {
        filter,
        queue: Arc::downgrade(&queue),
    });
    subscriptions.start_dispatcher();
    let chunks = stream::unfold(Some(queue), move |queue| async move {
        let result = timeout(
            KEEP_ALIVE_INTERVAL,
            queue.as_ref()?.read_chunk(includes_cbor),
        )
        .await;
        let (chunk, queue) = match result {
            Ok(Ok(chunk)) => (chunk, queue),
            Ok(Err(reason)) => (
                PendingEvent::Closed { reason }.encode_message().into(),
                None,
            ),
            Err(_) => (KEEP_ALIVE_MESSAGE.into(), queue),
        };
        Some((Ok::<_, Infallible>(chunk), queue))
    });
    Ok((STREAM_HEADERS, Body::from_stream(chunks)).into_response())
}

/// Runs a dispatcher whenever there are subscribers.
pub async fn serve_subscribers(state: Arc<ApiState>) {
    let subscriptions = &state.pending.subscriptions;
    let mut running: Option<Dispatcher> = None;
    loop {
        match running {
            Some(_) => drop(timeout(MAX_DISPATCH_INTERVAL, subscriptions.changed.notified()).await),
            None => subscriptions.joined.notified().await,
        }
        let (interval, state) = (sleep(MIN_DISPATCH_INTERVAL), state.clone());
        let joining = std::mem::take(&mut *subscriptions.joining.lock());
        let task = tokio::task::spawn_blocking(move || {
            let mut dispatcher = running.unwrap_or_default();
            dispatcher.dispatch_events(&state, joining);
            if dispatcher.has_subscribers() || state.subscriptions.is_active() {
                return Some(dispatcher);
            }
            (state.subscriptions).reset_router(&state, "the pending feed has stopped");
            None
        });
        running = task.await.ok().flatten();
        interval.await;
    }
}
