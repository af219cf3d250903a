//! Computes each event once, and routes it by search term: the cost of a block follows its
//! transactions and their matches, not the number of subscribers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use itertools::Itertools;
use serde_json::Value;
use surge_crypto::Hash28;
use surge_ledger::TransactionId;
use surge_mempool::{FeedEvent, FeedTransaction, PendingFeed, PendingView};
use tokio::time::Instant;

use super::blocks::{BlockIndex, FollowedChain, IndexedTransaction, iter_terms, read_transactions};
use super::events::{Event, EventKind, Item, describe_position};
use super::mailbox::{CloseCause, Mailbox};
use crate::ApiState;
use crate::chain::report_missing_data;
use crate::cursor::CursorStep;
use crate::error::{ApiError, ApiResult};
use crate::pending_feed::RESET_REASON;
use crate::term_index::TermIndex;

/// A subscriber that got no position in this time gets one, which keeps its next resumption
/// short. It also replaces the ping of an idle socket, whose pong would cost more.
const POSITION_INTERVAL: Duration = Duration::from_secs(24);

struct Subscriber {
    mailbox: Arc<Mailbox>,
    /// Sorted.
    terms: Arc<[Hash28]>,
    has_recent_position: bool,
}

#[derive(Default)]
struct Subscribers {
    by_id: HashMap<u64, Subscriber>,
    by_term: TermIndex,
    /// When each subscriber is next due for a position, in ascending order.
    position_times: VecDeque<(Instant, u64)>,
}

impl Subscribers {
    fn remove_subscriber(&mut self, id: u64) {
        if let Some(subscriber) = self.by_id.remove(&id) {
            self.by_term.remove_id(&subscriber.terms, id);
        }
    }

    /// Sends each item of `event` to the subscribers that have one of its `terms`.
    fn route_event<'a>(
        &mut self,
        event: &Arc<Event>,
        terms: impl Iterator<Item = (&'a Hash28, u32)>,
        now: Instant,
    ) {
        // All subscribers may have one busy term, so each selection exists only once it gets quota.
        let matches = terms.filter(|(term, _)| self.by_term.contains_term(term));
        let mut matches = Vec::from_iter(matches);
        matches.sort_unstable();
        let mut receivers = Vec::new();
        for matches in matches.chunk_by(|left, right| left.0 == right.0) {
            receivers.extend(self.by_term.iter_ids(matches[0].0).map(|id| (id, matches)));
        }
        receivers.sort_unstable_by_key(|(id, _)| *id);
        for parts in receivers.chunk_by(|left, right| left.0 == right.0) {
            let matches = parts.iter().flat_map(|(_, matches)| *matches);
            let mut indexes = Vec::from_iter(matches.map(|(_, index)| *index));
            indexes.sort_unstable();
            indexes.dedup();
            self.send_event(parts[0].0, event, indexes, now);
        }
    }

    fn send_event(&mut self, id: u64, event: &Arc<Event>, indexes: Vec<u32>, now: Instant) {
        if let Some(subscriber) = self.by_id.get_mut(&id) {
            subscriber.has_recent_position |= event.has_position();
            if !subscriber.mailbox.push_shared_event(event, indexes, now) {
                self.remove_subscriber(id);
            }
        }
    }

    fn send_positions(&mut self, chain: &FollowedChain, now: Instant) {
        let create_event = || {
            let fields = describe_position(chain.cursor, chain.get_tip());
            Event::new(EventKind::Position, fields, None)
        };
        let event = std::cell::LazyCell::new(create_event);
        while let Some((_, id)) = self.position_times.pop_front_if(|(time, _)| *time <= now) {
            if (self.by_id.get(&id)).is_some_and(|subscriber| !subscriber.has_recent_position) {
                self.send_event(id, &event, Vec::new(), now);
            }
            if let Some(subscriber) = self.by_id.get_mut(&id) {
                subscriber.has_recent_position = false;
                (self.position_times).push_back((now + POSITION_INTERVAL, id));
            }
        }
    }
}

/// The transactions that the pending feed reports, by the sequence of their reports.
#[derive(Default)]
struct PendingIndex {
    by_sequence: HashMap<u64, IndexedTransaction>,
    sequences: HashMap<TransactionId, u64>,
    by_term: TermIndex,
    next_sequence: u64,
}

impl PendingIndex {
    fn insert_transaction(&mut self, pending: &FeedTransaction) -> IndexedTransaction {
        let indexed = IndexedTransaction::new(&pending.transaction, &pending.spent_addresses);
        self.next_sequence += 1;
        (self.sequences).insert(pending.transaction.id(), self.next_sequence);
        self.by_term.insert_id(&indexed.terms, self.next_sequence);
        self.by_sequence.insert(self.next_sequence, indexed.clone());
        indexed
    }

    fn remove_transaction(&mut self, id: &TransactionId) -> Option<IndexedTransaction> {
        let sequence = self.sequences.remove(id)?;
        let indexed = self.by_sequence.remove(&sequence)?;
        self.by_term.remove_id(&indexed.terms, sequence);
        Some(indexed)
    }

    fn find_transaction(&self, id: &TransactionId) -> Option<IndexedTransaction> {
        self.by_sequence.get(self.sequences.get(id)?).cloned()
    }
}

#[derive(Default)]
pub struct Router {
    /// `None` until the first dispatch.
    pub chain: Option<Arc<FollowedChain>>,
    pending: PendingIndex,
    subscribers: Subscribers,
}

impl Router {
    pub fn has_subscribers(&self) -> bool {
        !self.subscribers.by_id.is_empty()
    }

    pub fn count_terms(&self) -> usize {
        self.subscribers.by_term.count_terms()
    }

    pub fn remove_subscriber(&mut self, id: u64) {
        self.subscribers.remove_subscriber(id);
    }

    pub fn close_mailboxes(&self, reason: &str) {
        for subscriber in self.subscribers.by_id.values() {
            (subscriber.mailbox).close_mailbox(CloseCause::Unavailable(reason.into()));
        }
    }

    /// Gives subscriber `id` the sorted `terms`, which are its previous ones with `added` and
    /// without `removed`.
    pub fn set_terms(
        &mut self,
        (id, mailbox): (u64, &Arc<Mailbox>),
        terms: Arc<[Hash28]>,
        added: &[Hash28],
        removed: &[Hash28],
    ) {
        let subscribers = &mut self.subscribers;
        subscribers.by_term.insert_id(added, id);
        subscribers.by_term.remove_id(removed, id);
        let subscriber = Subscriber {
            mailbox: mailbox.clone(),
            terms,
            has_recent_position: false,
        };
        if subscribers.by_id.insert(id, subscriber).is_none() {
            (subscribers.position_times).push_back((Instant::now() + POSITION_INTERVAL, id));
        }
    }

    /// Lists the pending transactions that match `terms` and none of the sorted `excluded_terms`,
    /// parents first.
    pub fn list_pending(&self, terms: &[Hash28], excluded_terms: &[Hash28]) -> Vec<Item> {
        let sequences = self.pending.by_term.select_ids(terms).into_iter();
        let is_excluded = |term| excluded_terms.binary_search(term).is_ok();
        (sequences.map(|sequence| &self.pending.by_sequence[&sequence]))
            .filter(|indexed| !indexed.terms.iter().any(is_excluded))
            .map(|indexed| Item::Contents(indexed.contents.clone()))
            .collect()
    }

    /// Sends the changes of the chain, and then those of the pending transactions on top of it.
    /// Returns whether the chain has changed. After a failure, the router is unusable.
    pub fn follow_view(
        &mut self,
        state: &ApiState,
        view: &PendingView,
        feed: &PendingFeed,
        events: &[FeedEvent],
    ) -> ApiResult<bool> {
        let (now, initial_events) = (
            Instant::now(),
            self.chain.is_none().then(|| feed.list_initial_events()),
        );
        let events = initial_events.as_deref().unwrap_or(events);
        if matches!(events.first(), Some(FeedEvent::Reset)) {
            return Err(ApiError::unavailable(RESET_REASON));
        }
        let included = HashMap::from_iter(events.iter().filter_map(|event| match event {
            FeedEvent::Included(pending, _) => Some((pending.transaction.id(), pending.as_ref())),
            _ => None,
        }));
        let changed = match self.chain.as_deref() {
            None => Some(FollowedChain::new(state, view.chain().clone())),
            Some(chain) => (!Arc::ptr_eq(&chain.view, view.chain())).then(|| chain.clone()),
        };
        let has_changed = changed.is_some();
        if let Some(mut chain) = changed {
            chain.view = view.chain().clone();
            self.follow_chain(state, &mut chain, &included, now)?;
            self.chain = Some(chain.into());
        }
        let changes = events.iter().filter(|event| {
            matches!(event, FeedEvent::Pending(pending) | FeedEvent::Retraction(pending, _)
                if !included.contains_key(&pending.transaction.id()))
        });
        for (_, changes) in &changes.chunk_by(|event| std::mem::discriminant(*event)) {
            self.route_pending_changes(changes, now);
        }
        for id in included.keys() {
            self.pending.remove_transaction(id);
        }
        if let Some(chain) = &self.chain {
            self.subscribers.send_positions(chain, now);
        }
        Ok(has_changed)
    }

    /// Sends `changes`, which are all `Pending` or all `Retraction`, as one event.
    fn route_pending_changes<'a>(
        &mut self,
        changes: impl Iterator<Item = &'a FeedEvent>,
        now: Instant,
    ) {
        let mut kind = EventKind::Pending;
        let changes = changes.filter_map(|event| match event {
            FeedEvent::Retraction(pending, retraction) => {
                let id = pending.transaction.id();
                kind = EventKind::Expired;
                let indexed = self.pending.remove_transaction(&id)?;
                Some((Item::from_retraction(id, retraction), indexed))
            }
            _ => {
                let indexed = self.pending.insert_transaction(event.subject()?);
                Some((Item::Contents(indexed.contents.clone()), indexed))
            }
        });
        let (items, transactions): (_, Vec<_>) = changes.unzip();
        let event = Event::new(kind, Value::Null, Some(items));
        (self.subscribers).route_event(&event, iter_terms(&transactions), now);
    }

    fn follow_chain(
        &mut self,
        state: &ApiState,
        followed: &mut FollowedChain,
        included: &HashMap<TransactionId, &FeedTransaction>,
        now: Instant,
    ) -> ApiResult<()> {
        let chain = followed.begin_query(state)?;
        let find_known = |id: &TransactionId| {
            self.pending.find_transaction(id).or_else(|| {
                let pending = included.get(id)?;
                Some(IndexedTransaction::new(
                    &pending.transaction,
                    &pending.spent_addresses,
                ))
            })
        };
        while let Some(step) = followed.cursor.advance(&chain, true)? {
            let cursor = followed.cursor;
            let create_event = |kind, point, items| {
                Event::new(kind, describe_position(cursor, point), Some(items))
            };
            let list_summaries = |blocks: &[&BlockIndex]| {
                let summaries = blocks.iter().flat_map(|block| &block.summaries);
                Vec::from_iter(summaries.copied().map(Item::Summary))
            };
            let (kind, point, undone);
            let blocks = match step {
                CursorStep::Block { point, .. } => {
                    let transactions = read_transactions(&chain, point.height, find_known)?;
                    let items =
                        (transactions.iter()).map(|own| Item::Contents(own.contents.clone()));
                    let event = create_event(EventKind::Included, point, items.collect());
                    (self.subscribers).route_event(&event, iter_terms(&transactions), now);
                    followed.append_block(BlockIndex::new(point, &transactions));
                    continue;
                }
                CursorStep::Confirmation(confirmed) => {
                    (kind, point) = (EventKind::Confirmed, confirmed);
                    let block = followed.find_block(point.height);
                    vec![block.ok_or_else(|| report_missing_data(point.height))?]
                }
                CursorStep::Rollback(tip) => {
                    (kind, point) = (EventKind::RolledBack, tip);
                    undone = followed.roll_back(point.height);
                    Vec::from_iter(undone.iter().map(Arc::as_ref))
                }
            };
            let mut item_count = 0;
            let terms = blocks.iter().flat_map(|block| {
                let offset = item_count;
                item_count += block.summaries.len() as u32;
                (block.iter_terms()).map(move |(term, index)| (term, offset + index))
            });
            let event = create_event(kind, point, list_summaries(&blocks));
            self.subscribers.route_event(&event, terms, now);
        }
        Ok(())
    }
}
