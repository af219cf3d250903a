//! Computes the pending feed once, and routes each event to the subscribers whose filter matches.

use std::sync::{Arc, Weak};
use std::time::Instant;

use foldhash::HashMap;
use surge_crypto::Hash28;
use surge_ledger::{OutputReference, TransactionId};
use surge_mempool::{FeedEvent, FeedTransaction, PendingFeed};

use super::events::{RESET_REASON, SharedEvent};
use super::pacing::EventPacer;
use super::queue::EventQueue;
use crate::ApiState;
use crate::feed_filter::Filter;
use crate::history::hash_transaction_terms;
use crate::term_index::TermIndex;
use crate::types::BlockPoint;

pub struct Subscriber {
    pub filter: Filter,
    /// The response owns it.
    pub queue: Weak<EventQueue>,
}

/// Subscribers by search term, so that the cost of an event follows the number of its receivers.
#[derive(Default)]
struct SubscriberTable {
    subscribers: HashMap<u64, Subscriber>,
    by_term: TermIndex,
    next_id: u64,
    /// By pending transaction and input, the greatest id of the subscribers that know its conflict.
    /// The feed repeats a conflict whenever a rival returns, for those that have joined meanwhile.
    conflict_receiver_ids: HashMap<TransactionId, HashMap<OutputReference, u64>>,
}

impl SubscriberTable {
    fn insert_subscribers(&mut self, subscribers: impl IntoIterator<Item = Subscriber>) {
        for subscriber in subscribers {
            self.next_id += 1;
            (self.by_term).insert_id(subscriber.filter.terms(), self.next_id);
            self.subscribers.insert(self.next_id, subscriber);
        }
    }

    /// Records that all current subscribers get `event`. Returns the least id of those for which it is new.
    fn record_event(&mut self, event: &FeedEvent) -> u64 {
        match event {
            FeedEvent::Conflict(pending, conflict) => {
                let inputs = self.conflict_receiver_ids.entry(pending.transaction.id());
                let receiver_id = inputs.or_default().insert(conflict.input, self.next_id);
                receiver_id.map_or(0, |id| id + 1)
            }
            FeedEvent::Included(pending, _) | FeedEvent::Retraction(pending, _) => {
                self.conflict_receiver_ids.remove(&pending.transaction.id());
                0
            }
            FeedEvent::Pending(_) | FeedEvent::Baseline | FeedEvent::Reset => 0,
        }
    }

    /// Returns the queues of those from `min_id` on that match one of `terms`, or all without `terms`.
    fn select_queues(&self, terms: Option<&[Hash28]>, min_id: u64) -> Vec<Arc<EventQueue>> {
        let ids = match terms {
            Some(terms) => self.by_term.select_ids(terms),
            None => self.subscribers.keys().copied().collect(),
        };
        let ids = ids.into_iter().filter(|id| *id >= min_id);
        Vec::from_iter(ids.filter_map(|id| self.subscribers[&id].queue.upgrade()))
    }

    /// Wakes the readers, and removes those that have disconnected or are too slow.
    fn flush_queues(&mut self, now: Instant) {
        let closed = self.subscribers.extract_if(|_, subscriber| {
            (subscriber.queue.upgrade()).is_none_or(|queue| !queue.flush_events(now))
        });
        for (id, subscriber) in closed {
            self.by_term.remove_id(subscriber.filter.terms(), id);
        }
    }

    fn close_queues(&mut self, reason: &str) {
        for queue in std::mem::take(self).select_queues(None, 0) {
            queue.close_queue(reason);
        }
    }
}

/// Exists only while the node has subscribers, of this feed or on WebSockets.
#[derive(Default)]
pub struct Dispatcher {
    feed: Option<PendingFeed>,
    /// Those of each transaction that `feed` reports as pending.
    terms: HashMap<TransactionId, Vec<Hash28>>,
    pacer: EventPacer,
    table: SubscriberTable,
    /// Subscribers that await their initial events.
    joining: SubscriberTable,
}

impl Dispatcher {
    pub fn has_subscribers(&self) -> bool {
        self.table.subscribers.len() + self.joining.subscribers.len() > 0
    }

    /// Sends the changes since the last call to the subscribers, and the whole state to `joining`.
    pub fn dispatch_events(&mut self, state: &ApiState, joining: Vec<Subscriber>) {
        self.joining.insert_subscribers(joining);
        if let Err(error) = super::check_availability(state) {
            state.subscriptions.stop_router(state, &error.message);
            return self.close_queues(&error.message);
        }
        let (view, has_subscribers) = (state.pending.read_view(), self.has_subscribers());
        let feed = self.feed.get_or_insert_with(|| PendingFeed::new(&view));
        let events = feed.collect_events(&view, &state.config, state.get_current_slot());
        let (tip, is_complete) = (BlockPoint::from(&**view.chain().tip()), view.is_complete());
        (state.subscriptions).dispatch_events(state, &view, feed, &events);
        drop(view);
        if !has_subscribers {
            *self = Self {
                feed: self.feed.take(),
                ..Self::default()
            };
            return;
        }
        let admits_subscribers =
            is_complete && feed.is_complete() && !self.joining.subscribers.is_empty();
        let events = self.pacer.select_events(events, tip, admits_subscribers);
        if self.pacer.has_backlog() {
            state.pending.subscriptions.notify_change();
        }
        let now = Instant::now();
        let send_event = |queues: Vec<Arc<EventQueue>>, event, tip, is_initial| {
            if !queues.is_empty() {
                let event = Arc::new(SharedEvent::new(event, tip));
                (queues.iter()).for_each(|queue| queue.push_event(now, event.clone(), is_initial));
            }
        };
        for (event, tip) in events {
            if let FeedEvent::Reset = event {
                self.terms.clear();
                self.table.close_queues(RESET_REASON);
            }
            let terms = event
                .subject()
                .map(|pending| get_terms(&mut self.terms, pending));
            let min_id = self.table.record_event(&event);
            let queues = self.table.select_queues(terms, min_id);
            if let FeedEvent::Included(pending, _) | FeedEvent::Retraction(pending, _) = &event {
                self.terms.remove(&pending.transaction.id());
            }
            send_event(queues, event, tip, false);
        }
        if admits_subscribers {
            self.table.flush_queues(now);
            let initial_events = feed.list_initial_events();
            for event in &initial_events {
                let terms = event
                    .subject()
                    .map(|pending| get_terms(&mut self.terms, pending));
                send_event(
                    self.joining.select_queues(terms, 0),
                    event.clone(),
                    tip,
                    true,
                );
            }
            let joined = std::mem::take(&mut self.joining).subscribers;
            self.table.insert_subscribers(joined.into_values());
            // The earlier subscribers got each of these conflicts when it arose.
            for event in &initial_events {
                self.table.record_event(event);
            }
        }
        self.joining.flush_queues(now);
        self.table.flush_queues(now);
    }

    fn close_queues(&mut self, reason: &str) {
        self.table.close_queues(reason);
        self.joining.close_queues(reason);
    }
}

/// Returns the hashes of the terms of `pending`, and adds them to `terms` if they are absent.
fn get_terms<'a>(
    terms: &'a mut HashMap<TransactionId, Vec<Hash28>>,
    pending: &FeedTransaction,
) -> &'a [Hash28] {
    let hash_terms = || hash_transaction_terms(&pending.transaction, &pending.spent_addresses);
    terms
        .entry(pending.transaction.id())
        .or_insert_with(hash_terms)
}
