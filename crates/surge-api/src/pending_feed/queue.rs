//! The events that one subscriber has not read yet.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::events::SharedEvent;
use crate::quota::UNMETERED_BODY_BYTES;

/// Subscribers share their events, so this bounds the transactions that all queues together retain.
const MAX_DELAY: Duration = Duration::from_secs(30);
/// Most queued events besides the initial ones. Each takes 24 B per subscriber.
const MAX_EVENT_COUNT: usize = 1 << 17;
/// Largest chunk. One above [`UNMETERED_BODY_BYTES`] would end the stream if it got no quota.
const CHUNK_BYTES: usize = UNMETERED_BODY_BYTES / 2;

#[derive(Default)]
pub struct EventQueue {
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    initial: VecDeque<(Instant, Arc<SharedEvent>)>,
    later: VecDeque<(Instant, Arc<SharedEvent>)>,
    close_reason: Option<String>,
    /// The event in which the last chunk ended, and the offset of the rest of its message.
    partial: Option<(Arc<SharedEvent>, usize)>,
    first_flush_time: Option<Instant>,
    has_started: bool,
}

impl EventQueue {
    pub(super) fn push_event(&self, now: Instant, event: Arc<SharedEvent>, is_initial: bool) {
        let mut state = self.state.lock();
        state.has_started = true;
        match is_initial {
            true => state.initial.push_back((now, event)),
            false => state.later.push_back((now, event)),
        }
    }

    /// Wakes the reader if it has events, or closes the queue if it is beyond a limit. Returns
    /// whether the queue is open.
    pub(super) fn flush_events(&self, now: Instant) -> bool {
        let mut state = self.state.lock();
        if !state.has_started && now >= *state.first_flush_time.get_or_insert(now) + MAX_DELAY {
            drop(state);
            self.close_queue(&format!(
                "the node still lacks some pending transactions after {MAX_DELAY:?}"
            ));
            return false;
        }
        let Some(&(time, _)) = state.initial.front().or(state.later.front()) else {
            return true;
        };
        let is_open = now < time + MAX_DELAY && state.later.len() <= MAX_EVENT_COUNT;
        drop(state);
        match is_open {
            true => self.changed.notify_one(),
            false => self.close_queue(&format!(
                "the client is {MAX_DELAY:?} or {MAX_EVENT_COUNT} events behind"
            )),
        }
        is_open
    }

    /// Discards the unread events.
    pub(super) fn close_queue(&self, reason: &str) {
        let mut state = self.state.lock();
        *state = State {
            partial: state.partial.take(),
            close_reason: Some(reason.into()),
            ..State::default()
        };
        self.changed.notify_one();
    }

    /// Waits for the next messages. Fails with the reason once the queue is closed.
    pub(super) async fn read_chunk(&self, includes_cbor: bool) -> Result<Vec<u8>, String> {
        let mut chunk = Vec::new();
        while chunk.len() < CHUNK_BYTES {
            match self.pop_event() {
                Ok(Some((event, offset))) => {
                    let message = event.get_message(includes_cbor);
                    let end = message.len().min(offset + CHUNK_BYTES - chunk.len());
                    chunk.extend_from_slice(&message[offset..end]);
                    if end < message.len() {
                        self.state.lock().partial = Some((event, end));
                    }
                }
                _ if !chunk.is_empty() => break,
                Ok(None) => self.changed.notified().await,
                Err(reason) => return Err(reason),
            }
        }
        Ok(chunk)
    }

    /// Returns the next event, and how many bytes of its message have been read.
    fn pop_event(&self) -> Result<Option<(Arc<SharedEvent>, usize)>, String> {
        let state = &mut *self.state.lock();
        if state.partial.is_some() {
            return Ok(state.partial.take());
        }
        if let Some(reason) = &state.close_reason {
            return Err(reason.clone());
        }
        let entry = (state.initial.pop_front()).or_else(|| state.later.pop_front());
        if entry.is_none() {
            // Releases the capacity of a burst.
            (state.initial, state.later) = Default::default();
        }
        Ok(entry.map(|(_, event)| (event, 0)))
    }
}

#[cfg(test)]
mod tests {
    use surge_mempool::FeedEvent;

    use super::*;
    use crate::types::BlockPoint;

    fn create_queue(now: Instant, event_count: usize, is_initial: bool) -> EventQueue {
        let tip = BlockPoint {
            height: 10,
            slot: 0,
            hash: Default::default(),
            state_hash: Default::default(),
        };
        let event = Arc::new(SharedEvent::new(FeedEvent::Baseline, tip));
        let queue = EventQueue::default();
        (0..event_count).for_each(|_| queue.push_event(now, event.clone(), is_initial));
        queue
    }

    #[tokio::test]
    async fn a_queue_beyond_a_limit_is_closed_and_emptied() {
        let now = Instant::now();
        for (event_count, is_initial, delay, is_open) in [
            (MAX_EVENT_COUNT, false, MAX_DELAY / 2, true),
            (MAX_EVENT_COUNT + 1, true, Duration::ZERO, true),
            (MAX_EVENT_COUNT + 1, false, Duration::ZERO, false),
            (1, false, MAX_DELAY, false),
            (1, true, MAX_DELAY, false),
        ] {
            let queue = create_queue(now, event_count, is_initial);
            assert_eq!(queue.flush_events(now + delay), is_open);
            assert_eq!(queue.read_chunk(false).await.is_ok(), is_open);
            let state = queue.state.lock();
            assert_eq!(state.initial.len() + state.later.len() > 0, is_open);
        }
    }

    #[tokio::test]
    async fn chunks_are_too_small_to_wait_for_quota() {
        let queue = create_queue(Instant::now(), 1_000, false);
        let expected = queue.state.lock().later[0]
            .1
            .get_message(false)
            .repeat(1_000);
        let mut actual = Vec::new();
        while actual.len() < expected.len() {
            let chunk = queue.read_chunk(false).await.unwrap();
            assert!(chunk.len() <= CHUNK_BYTES);
            actual.extend(chunk);
        }
        assert_eq!(actual, expected);
    }

    #[tokio::test]
    async fn only_a_queue_that_never_had_an_event_times_out_while_empty() {
        let now = Instant::now();
        let [waiting, served] = [0, 1].map(|event_count| create_queue(now, event_count, true));
        assert!(waiting.flush_events(now) && served.flush_events(now));
        served.read_chunk(false).await.unwrap();
        assert!(served.flush_events(now + MAX_DELAY));
        assert!(!waiting.flush_events(now + MAX_DELAY));
        waiting.read_chunk(false).await.unwrap_err();
    }
}
