//! The messages that one socket has not sent yet.

use std::sync::Arc;
use std::time::Duration;

use itertools::Either;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, timeout_at};

use super::events::Event;
use crate::chunked_text::ChunkedText;
use crate::metrics::ApiMetrics;
use crate::quota::{BodyKind, ClientQuota, QuotaExhausted, Reservation};

/// Subscribers share their events, so this bounds the transactions that all mailboxes together retain.
const MAX_DELAY: Duration = Duration::from_secs(30);
/// A mailbox counts against its client's quota only beyond this size: 48 messages, or 1,500 matches.
const UNMETERED_BYTES: usize = 6 << 10;

/// Why the node closes a socket. The client can resume after each.
#[derive(Clone, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum CloseCause {
    SlowReader,
    QuotaExhausted,
    Unavailable(String),
}

impl CloseCause {
    pub const ALL: [Self; 3] = [
        Self::SlowReader,
        Self::QuotaExhausted,
        Self::Unavailable(String::new()),
    ];

    pub fn describe_cause(&self) -> String {
        match self {
            Self::SlowReader => format!("the client is {MAX_DELAY:?} behind"),
            Self::QuotaExhausted => "the client's unread messages exceed its memory quota".into(),
            Self::Unavailable(reason) => reason.clone(),
        }
    }
}

pub struct Message {
    event: Arc<Event>,
    indexes: Vec<u32>,
    created_at: Instant,
    _memory: Either<OwnedSemaphorePermit, Reservation>,
    /// Dropped once the message is written.
    receipt: Option<oneshot::Sender<()>>,
}

impl Message {
    /// Returns a future that completes once the message is written or discarded.
    pub fn request_receipt(&mut self) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.receipt = Some(sender);
        receiver
    }
}

pub struct Mailbox {
    pub quota: ClientQuota,
    allowance: Arc<Semaphore>,
    messages: Mutex<Result<Vec<Message>, CloseCause>>,
    filled: Notify,
    closed: Notify,
}

impl Mailbox {
    pub fn new(quota: ClientQuota) -> Arc<Self> {
        Arc::new(Self {
            quota,
            allowance: Arc::new(Semaphore::new(UNMETERED_BYTES)),
            messages: Mutex::new(Ok(Vec::new())),
            filled: Notify::new(),
            closed: Notify::new(),
        })
    }

    fn create_message(
        &self,
        event: Arc<Event>,
        indexes: Vec<u32>,
        event_bytes: usize,
        created_at: Instant,
    ) -> Result<Message, QuotaExhausted> {
        let byte_count = size_of::<Message>() + indexes.capacity() * size_of::<u32>() + event_bytes;
        let permit_count = byte_count.try_into().unwrap_or(u32::MAX);
        let memory = match self.allowance.clone().try_acquire_many_owned(permit_count) {
            Ok(permit) => Either::Left(permit),
            Err(_) => Either::Right(
                (self.quota.try_reserve(BodyKind::Response, byte_count)).ok_or(QuotaExhausted)?,
            ),
        };
        Ok(Message {
            event,
            indexes,
            created_at,
            _memory: memory,
            receipt: None,
        })
    }

    /// Reserves the memory of an event that no other mailbox gets.
    pub fn prepare_message(&self, event: Arc<Event>) -> Result<Message, QuotaExhausted> {
        let (indexes, byte_count) = (event.list_indexes(), event.estimate_bytes());
        self.create_message(event, indexes, byte_count, Instant::now())
    }

    pub fn push_message(&self, message: Message) {
        if let Ok(messages) = &mut *self.messages.lock() {
            messages.push(message);
        }
        self.filled.notify_one();
    }

    /// Queues the items of a shared `event` at `indexes`. Without memory for them, it closes the
    /// mailbox and returns false.
    pub fn push_shared_event(&self, event: &Arc<Event>, indexes: Vec<u32>, now: Instant) -> bool {
        match self.create_message(event.clone(), indexes, 0, now) {
            Ok(message) => self.push_message(message),
            Err(QuotaExhausted) => self.close_mailbox(CloseCause::QuotaExhausted),
        }
        self.messages.lock().is_ok()
    }

    /// Discards the queued messages, so the client has read a prefix of its events.
    pub fn close_mailbox(&self, cause: CloseCause) {
        let mut messages = self.messages.lock();
        if messages.is_ok() {
            *messages = Err(cause);
            self.closed.notify_one();
        }
    }

    /// Passes each message to `send_text`, until that fails or the mailbox closes.
    pub async fn write_messages<E, F: Future<Output = Result<(), E>>>(
        &self,
        metrics: &ApiMetrics,
        send_text: impl Fn(ChunkedText, Option<Reservation>) -> F,
    ) -> Result<CloseCause, E> {
        let write_messages = async {
            loop {
                self.filled.notified().await;
                let messages = self.messages.lock().as_mut().map(std::mem::take).ok();
                for message in messages.into_iter().flatten() {
                    let (kind, deadline) = (message.event.kind, message.created_at + MAX_DELAY);
                    let text = message.event.encode_message(message.indexes);
                    let Ok(reservation) = text.try_reserve(&self.quota) else {
                        return Ok(CloseCause::QuotaExhausted);
                    };
                    match timeout_at(deadline, Box::pin(send_text(text, reservation))).await {
                        Ok(result) if Instant::now() < deadline => result?,
                        _ => return Ok(CloseCause::SlowReader),
                    }
                    metrics.record_subscription_event(kind.into(), message.created_at.elapsed());
                }
            }
        };
        let cause = tokio::select! {
            result = write_messages => result?,
            () = self.closed.notified() => {
                (self.messages.lock().as_ref().err().cloned()).expect("a mailbox never reopens")
            }
        };
        self.close_mailbox(cause.clone());
        Ok(cause)
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use serde_json::Value;

    use super::*;
    use crate::access::ClientId;
    use crate::quota::ClientQuotas;
    use crate::subscriptions::events::EventKind;

    fn create_mailboxes() -> [Arc<Mailbox>; 2] {
        let quota = ClientQuotas::new().get_quota(ClientId::Token(Default::default()));
        [(); 2].map(|()| Mailbox::new(quota.clone()))
    }

    /// Runs a socket that takes `duration` for each message.
    async fn write_messages(mailbox: &Mailbox, duration: Duration) -> CloseCause {
        let send_text = async |_, _| {
            tokio::time::sleep(duration).await;
            Ok::<_, Infallible>(())
        };
        let Ok(cause) =
            (mailbox.write_messages(&ApiMetrics::new(&Default::default()), send_text)).await;
        cause
    }

    #[tokio::test(start_paused = true)]
    async fn a_stalled_or_slow_reader_is_closed_when_a_message_is_too_old() {
        let event = Event::new(EventKind::Position, Value::Null, None);
        for (mailbox, duration_s) in create_mailboxes().into_iter().zip([1_000, 4]) {
            let start = Instant::now();
            for _ in 0..10 {
                assert!(mailbox.push_shared_event(&event, Vec::new(), start));
            }
            let cause = write_messages(&mailbox, Duration::from_secs(duration_s)).await;
            assert_eq!(
                (cause, start.elapsed()),
                (CloseCause::SlowReader, MAX_DELAY)
            );
            assert_eq!(mailbox.allowance.available_permits(), UNMETERED_BYTES);
        }
    }

    #[tokio::test]
    async fn an_exhausted_quota_closes_only_the_mailbox_that_needs_it() {
        let ([full, other], now) = (create_mailboxes(), Instant::now());
        let event = Event::new(EventKind::Position, Value::Null, None);
        let push_event = |mailbox: &Mailbox, item_count: usize| {
            mailbox.push_shared_event(&event, vec![0; item_count], now)
        };
        assert!((0..8).all(|_| push_event(&full, 1 << 20)));
        assert!(push_event(&other, 1));
        assert!(!push_event(&full, 1 << 20));
        assert!(push_event(&other, 1 << 20));
        let cause = write_messages(&full, Duration::ZERO).await;
        assert_eq!(cause, CloseCause::QuotaExhausted);
    }
}
