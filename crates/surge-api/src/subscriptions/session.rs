//! The requests of one socket.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use surge_crypto::Hash28;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::blocks::FollowedChain;
use super::events::{Contents, Event, EventKind, Item, Summary, describe_position};
use super::mailbox::{CloseCause, Mailbox, Message};
use crate::ApiState;
use crate::access::{Client, count_lookup_requests};
use crate::chain::Chain;
use crate::cursor::{Cursor, CursorStep};
use crate::error::{ApiError, ApiResult};
use crate::events::BATCH_DURATION;
use crate::feed_filter::{FeedFilter, Filter};
use crate::limits::acquire_quota;
use crate::metrics::UNKNOWN_ROUTE;
use crate::pending_feed::check_availability;
use crate::quota::{BodyKind, ClientQuota, QuotaExhausted, Reservation};
use crate::state::QueryClass;
use crate::types::ErrorBody;
use crate::websocket::{Closure, MessageReader, MessageWriter, isolate_wakeups};

/// The memory of one address of one subscriber, in the router's index.
const TERM_BYTES: usize = 256;
/// A socket's addresses count against its client's quota only beyond this number.
const UNMETERED_TERM_COUNT: usize = 32;
/// Time for which a request waits without progress, for the chain or for quota.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
/// Time for which a position above the tip counts as ahead of this node, and not as rolled back.
const LAG_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_REQUEST_ID_BYTES: usize = 128;
/// An error's message can quote the request.
const MAX_ERROR_BYTES: usize = 1_024;

#[derive(Clone, Copy, PartialEq, Eq, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
enum Method {
    Subscribe,
    Unsubscribe,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Request {
    r#type: Method,
    #[serde(default, rename = "id")]
    _id: serde::de::IgnoredAny,
    position: Option<String>,
    #[serde(default)]
    addresses: Vec<String>,
    #[serde(default)]
    assets: Vec<String>,
    #[serde(default)]
    policies: Vec<String>,
}

/// Returns the `id` of a request, even if the rest is invalid.
fn parse_request_id(message: &[u8]) -> ApiResult<Value> {
    #[derive(Deserialize)]
    struct Envelope<'a> {
        #[serde(borrow)]
        id: Option<&'a serde_json::value::RawValue>,
    }

    let envelope: Envelope = serde_json::from_slice(message).map_err(report_invalid_request)?;
    match envelope.id.map_or("null", |id| id.get()) {
        id if id.len() > MAX_REQUEST_ID_BYTES => Err(report_invalid_request(format!(
            "`id` has {} bytes; the maximum is {MAX_REQUEST_ID_BYTES}",
            id.len()
        ))),
        id => serde_json::from_str(id).map_err(report_invalid_request),
    }
}

fn report_invalid_request(error: impl std::fmt::Display) -> ApiError {
    ApiError::bad_request(format!("invalid request: {error}"))
}

/// A valid request.
struct Change {
    method: Method,
    id: Value,
    /// The sorted terms that it adds or removes.
    changed_terms: Vec<Hash28>,
    /// The socket's sorted terms before it.
    previous_terms: Arc<[Hash28]>,
    /// The socket's sorted terms after it.
    terms: Arc<[Hash28]>,
    /// The position of a client that resumes, up to which the mailbox has its events.
    cursor: Mutex<Option<Cursor>>,
    started_at: Instant,
}

/// The result of one turn on a query thread.
enum Progress {
    /// Has the receipt of the reply.
    Complete(oneshot::Receiver<()>),
    /// Has the receipt of the last queued message, if any.
    Partial(Option<oneshot::Receiver<()>>),
    NeedsQuota,
    NeedsChain,
}

struct Session {
    id: u64,
    state: Arc<ApiState>,
    client: Client,
    mailbox: Arc<Mailbox>,
    terms: Mutex<Arc<[Hash28]>>,
}

impl Drop for Session {
    fn drop(&mut self) {
        if self.state.subscriptions.is_active() {
            self.state.subscriptions.departed_ids.lock().push(self.id);
        }
    }
}

pub async fn serve_socket(
    state: Arc<ApiState>,
    client: Client,
    quota: ClientQuota,
    reader: MessageReader,
    writer: MessageWriter,
) -> Closure {
    static NEXT_ID: AtomicU64 = AtomicU64::new(0);
    let session = Arc::new(Session {
        id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
        mailbox: Mailbox::new(quota),
        state,
        client,
        terms: Mutex::default(),
    });
    let (mailbox, metrics) = (&session.mailbox, &session.state.api_metrics);
    let write_messages = mailbox.write_messages(metrics, |text, reservation| {
        writer.send_text(text.into_stream(mailbox.quota.clone(), QueryClass::Feed, reservation))
    });
    let cause = tokio::select! {
        Err(closure) = isolate_wakeups(session.serve_requests(reader)) => return closure,
        result = write_messages => match result {
            Ok(cause) => cause,
            Err(closure) => return closure,
        },
    };
    metrics.record_subscription_closure((&cause).into());
    let reason = format!("{}; resume at the last position", cause.describe_cause());
    match cause {
        CloseCause::Unavailable(_) => Closure::from_unavailability(&reason),
        _ => Closure::from_backlog(&reason),
    }
}

impl Session {
    /// Reads a request only once the previous reply is written, so a socket holds at most one.
    async fn serve_requests(
        self: &Arc<Self>,
        mut reader: MessageReader,
    ) -> Result<Infallible, Closure> {
        let mut term_memory = Vec::new();
        loop {
            let message = reader.read_message().await?;
            let client = reader.get_client();
            // Most sockets are idle, and should not hold the state of a request.
            Box::pin(self.answer_request(message, client, &mut term_memory)).await;
        }
    }

    async fn answer_request(
        self: &Arc<Self>,
        message: bytes::Bytes,
        client: Client,
        term_memory: &mut Vec<(usize, Reservation)>,
    ) {
        let (start, session) = (Instant::now(), self.clone());
        let parse_message = move || match parse_request_id(&message) {
            Ok(id) => (id.clone(), session.parse_change(&message, id, &client)),
            Err(error) => (Value::Null, Err(error)),
        };
        let parsed = (self.mailbox.quota).run_blocking(QueryClass::Feed, parse_message);
        let (id, change) = (parsed.await).unwrap_or_else(|error| (Value::Null, Err(error)));
        let route = (change.as_ref()).map_or(UNKNOWN_ROUTE, |change| change.method.into());
        let result = async {
            let change = change?;
            self.state.synchronize_with_pool().await?;
            self.reserve_terms(change.terms.len(), term_memory).await?;
            self.apply_change(change.into()).await
        };
        let result = result.await;
        let term_count = self.terms.lock().len();
        term_memory.retain(|(start_count, _)| *start_count < term_count);
        let status = (result.as_ref().err()).map_or(StatusCode::OK, |error| error.status);
        (self.state.api_metrics).record_request(route, status, Some(start));
        drop(
            result
                .unwrap_or_else(|error| self.send_error(id, error))
                .await,
        );
    }

    /// Makes `reservations` cover `term_count`. Each has the number of terms that precede its own.
    async fn reserve_terms(
        &self,
        term_count: usize,
        reservations: &mut Vec<(usize, Reservation)>,
    ) -> ApiResult<()> {
        const UNIT_TERM_COUNT: usize = 64;
        let start_count = UNMETERED_TERM_COUNT + reservations.len() * UNIT_TERM_COUNT;
        for count in (start_count..term_count).step_by(UNIT_TERM_COUNT) {
            let byte_count = UNIT_TERM_COUNT * TERM_BYTES;
            let result = acquire_quota(&self.mailbox.quota, BodyKind::Request, byte_count).await;
            let reservation = result.map_err(|error| ApiError {
                message: format!("the client's memory quota does not cover {term_count} addresses on this socket, at {TERM_BYTES} bytes each"),
                ..error
            })?;
            reservations.push((count, reservation));
        }
        Ok(())
    }

    fn send_error(&self, id: Value, mut error: ApiError) -> oneshot::Receiver<()> {
        (error.message).truncate(error.message.floor_char_boundary(MAX_ERROR_BYTES));
        let mut fields = json!(ErrorBody::from(error));
        fields["id"] = id;
        match (self.mailbox).prepare_message(Event::new(EventKind::Error, fields, None)) {
            Ok(message) => self.send_with_receipt(message),
            Err(QuotaExhausted) => {
                self.mailbox.close_mailbox(CloseCause::QuotaExhausted);
                oneshot::channel().1
            }
        }
    }

    fn send_with_receipt(&self, mut message: Message) -> oneshot::Receiver<()> {
        let receipt = message.request_receipt();
        self.mailbox.push_message(message);
        receipt
    }

    fn parse_change(&self, message: &[u8], id: Value, client: &Client) -> ApiResult<Change> {
        let deserializer = &mut serde_json::Deserializer::from_slice(message);
        let request: Request =
            serde_path_to_error::deserialize(deserializer).map_err(report_invalid_request)?;
        let count = request.addresses.len() + request.assets.len() + request.policies.len();
        client.charge_remainder(count_lookup_requests("the size of the filter", count)?)?;
        let filter = FeedFilter {
            addresses: request.addresses,
            assets: request.assets,
            policies: request.policies,
        };
        let filter = Filter::parse(&self.state, &Default::default(), &filter)?;
        let (method, previous_terms) = (request.r#type, self.terms.lock().clone());
        if request.position.is_some() && (method != Method::Subscribe || !previous_terms.is_empty())
        {
            return Err(report_invalid_request(
                "only a `subscribe` on a socket without subscriptions can have a `position`",
            ));
        }
        let cursor =
            (request.position).map(|text| Cursor::parse_resumed(&text, &self.state.config));
        let is_changed = |term: &Hash28| {
            previous_terms.binary_search(term).is_ok() == (method == Method::Unsubscribe)
        };
        let changed_terms = Vec::from_iter(filter.terms().iter().copied().filter(is_changed));
        let terms = (previous_terms.iter()).merge_join_by(&changed_terms, Ord::cmp);
        let terms = terms.filter(|pair| !pair.is_both());
        Ok(Change {
            terms: terms.map(|pair| *pair.into_left()).collect(),
            cursor: Mutex::new(cursor.transpose().map_err(ApiError::bad_request)?),
            method,
            id,
            changed_terms,
            previous_terms,
            started_at: Instant::now(),
        })
    }

    /// Returns the receipt of the reply.
    async fn apply_change(
        self: &Arc<Self>,
        change: Arc<Change>,
    ) -> ApiResult<oneshot::Receiver<()>> {
        let (hub, quota) = (&self.state.subscriptions, &self.mailbox.quota);
        let mut deadline = Instant::now() + PROGRESS_TIMEOUT;
        loop {
            check_availability(&self.state)?;
            hub.postpone_idle_deadline();
            let (session, change) = (self.clone(), change.clone());
            let mut chain_changes = hub.chain_changes.subscribe();
            let progress = quota.run_blocking(QueryClass::Feed, move || session.take_turn(&change));
            let error = match progress.await?? {
                Progress::Complete(receipt) => return Ok(receipt),
                Progress::Partial(receipt) => {
                    futures_util::future::OptionFuture::from(receipt).await;
                    deadline = Instant::now() + PROGRESS_TIMEOUT;
                    continue;
                }
                Progress::NeedsQuota => {
                    drop(timeout(POLL_INTERVAL, quota.wait_for_retry()).await);
                    let message = CloseCause::QuotaExhausted.describe_cause();
                    ApiError::new(StatusCode::TOO_MANY_REQUESTS, message)
                }
                Progress::NeedsChain => {
                    self.state.pending.subscriptions.start_dispatcher();
                    drop(timeout(POLL_INTERVAL, chain_changes.changed()).await);
                    ApiError::unavailable(format!(
                        "this node has not reached the requested position in {PROGRESS_TIMEOUT:?}"
                    ))
                }
            };
            if Instant::now() > deadline {
                return Err(error);
            }
        }
    }

    fn take_turn(&self, change: &Change) -> ApiResult<Progress> {
        let Some(followed) = self.state.subscriptions.router.lock().chain.clone() else {
            return Ok(Progress::NeedsChain);
        };
        if let Some(cursor) = &mut *change.cursor.lock()
            && let Some(progress) = self.replay_steps(change, &followed, cursor)?
        {
            return Ok(progress);
        }
        Ok((self.attach_to_router(change, &followed)).unwrap_or(Progress::NeedsQuota))
    }

    /// Moves `cursor` toward `followed`, and queues its events. Returns `None` once it is there.
    fn replay_steps(
        &self,
        change: &Change,
        followed: &FollowedChain,
        cursor: &mut Cursor,
    ) -> ApiResult<Option<Progress>> {
        let (chain, start) = (followed.begin_query(&self.state)?, Instant::now());
        let may_roll_back = change.started_at.elapsed() >= LAG_TIMEOUT;
        let (mut next, mut receipt) = (*cursor, None);
        while let Some(step) = next.advance(&chain, may_roll_back)? {
            if let Some(event) = self.describe_step(&chain, followed, &change.terms, step, next)? {
                match self.mailbox.prepare_message(event) {
                    Ok(message) => receipt = Some(self.send_with_receipt(message)),
                    Err(QuotaExhausted) => return Ok(Some(Progress::NeedsQuota)),
                }
            }
            *cursor = next;
            if start.elapsed() > BATCH_DURATION {
                return Ok(Some(Progress::Partial(receipt)));
            }
        }
        Ok((!next.has_position_of(&followed.cursor)).then_some(Progress::NeedsChain))
    }

    /// Returns the event that the router has sent, or would have sent, for `step` to `cursor`.
    fn describe_step(
        &self,
        chain: &Chain,
        followed: &FollowedChain,
        terms: &[Hash28],
        step: CursorStep,
        cursor: Cursor,
    ) -> ApiResult<Option<Arc<Event>>> {
        let create_event =
            |kind, point, items| Some(Event::new(kind, describe_position(cursor, point), items));
        let (kind, point) = match step {
            // This node may never have had the client's blocks, so it lists no transactions.
            CursorStep::Rollback(point) => {
                return Ok(create_event(EventKind::RolledBack, point, None));
            }
            CursorStep::Block { point, .. } => (EventKind::Included, point),
            CursorStep::Confirmation(point) => (EventKind::Confirmed, point),
        };
        let block = followed.find_block(point.height);
        let indexes = match block {
            Some(block) => block.search_terms(terms),
            None => {
                let history = chain.request_history(&self.client)?;
                history.require_height(point.height)?;
                history.search_block(point, terms)?
            }
        };
        if indexes.is_empty() {
            return Ok(None);
        }
        let items = match (kind, block) {
            (EventKind::Confirmed, Some(block)) => Vec::from_iter(
                (indexes.iter()).map(|index| Item::Summary(block.summaries[*index as usize])),
            ),
            _ => (chain.select_transactions(&chain.get_block(point.height)?, &indexes)?)
                .into_iter()
                .map(|transaction| match kind {
                    EventKind::Confirmed => Item::Summary(Summary::new(&transaction)),
                    _ => Item::Contents(Contents::new(transaction)),
                })
                .collect(),
        };
        Ok(create_event(kind, point, Some(items)))
    }

    /// Changes the terms and queues the reply between two dispatches, unless the router has left `followed`.
    fn attach_to_router(
        &self,
        change: &Change,
        followed: &Arc<FollowedChain>,
    ) -> Result<Progress, QuotaExhausted> {
        let (added, removed, kind) = match change.method {
            Method::Subscribe => (&change.changed_terms[..], &[][..], EventKind::Subscribed),
            Method::Unsubscribe => (&[][..], &change.changed_terms[..], EventKind::Unsubscribed),
        };
        let mut fields = describe_position(followed.cursor, followed.get_tip());
        fields["id"] = change.id.clone();
        let unconfirmed = (change.method == Method::Subscribe)
            .then(|| followed.list_unconfirmed(added, &change.previous_terms));
        let reply = (self.mailbox).prepare_message(Event::new(kind, fields, unconfirmed))?;
        let mut router = self.state.subscriptions.router.lock();
        if !(router.chain.as_ref()).is_some_and(|chain| Arc::ptr_eq(chain, followed)) {
            return Ok(Progress::Partial(None));
        }
        let pending = router.list_pending(added, &change.previous_terms);
        if !pending.is_empty() {
            let event = Event::new(EventKind::Pending, Value::Null, Some(pending));
            (self.mailbox).push_message(self.mailbox.prepare_message(event)?);
        }
        let subscriber = (self.id, &self.mailbox);
        router.set_terms(subscriber, change.terms.clone(), added, removed);
        *self.terms.lock() = change.terms.clone();
        Ok(Progress::Complete(self.send_with_receipt(reply)))
    }
}
