//! Spreads the events of a large block or a rollback over several dispatches, so that they delay
//! only the new transactions that depend on them.

use std::collections::{VecDeque, hash_map::Entry};

use foldhash::HashMap;
use surge_ledger::TransactionId;
use surge_mempool::FeedEvent;

use crate::types::BlockPoint;

/// A dispatch sends this many deferred events, which takes about a millisecond, and a share of the rest.
const MIN_DEFERRED_EVENT_COUNT: usize = 200;
const BACKLOG_DIVISOR: usize = 64;

/// An event, and the tip of the update that produced it.
type EventAtTip = (FeedEvent, BlockPoint);

#[derive(Default)]
pub struct EventPacer {
    backlog: VecDeque<EventAtTip>,
    subjects: HashMap<TransactionId, DeferredSubject>,
}

/// A transaction that has events in the backlog.
#[derive(Default)]
struct DeferredSubject {
    event_count: usize,
    defers_children: bool,
}

impl EventPacer {
    /// Returns the events to send now, or all of them if `needs_all` is set. The events of one
    /// transaction keep their order, and so do a parent and its child, and inclusions and baselines.
    pub fn select_events(
        &mut self,
        events: Vec<FeedEvent>,
        tip: BlockPoint,
        needs_all: bool,
    ) -> Vec<EventAtTip> {
        if needs_all || matches!(events.first(), Some(FeedEvent::Reset)) {
            let backlog = std::mem::take(self).backlog.into_iter();
            return Vec::from_iter(backlog.chain(events.into_iter().map(|event| (event, tip))));
        }
        let has_baseline = matches!(events.last(), Some(FeedEvent::Baseline));
        let mut selected = Vec::new();
        for event in events {
            match self.should_defer(&event, has_baseline) {
                true => self.defer_event(event, tip),
                false => selected.push((event, tip)),
            }
        }
        let count = MIN_DEFERRED_EVENT_COUNT + self.backlog.len() / BACKLOG_DIVISOR;
        selected.extend((0..count).map_while(|_| self.pop_event()));
        selected
    }

    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    fn should_defer(&self, event: &FeedEvent, has_baseline: bool) -> bool {
        let Some(subject) = event.subject() else {
            return true;
        };
        self.subjects.contains_key(&subject.transaction.id())
            || match event {
                FeedEvent::Included(..) => true,
                FeedEvent::Pending(_) => {
                    has_baseline
                        || (subject.transaction.iter_dependencies())
                            .filter_map(|input| self.subjects.get(&input.transaction_id))
                            .any(|parent| parent.defers_children)
                }
                _ => false,
            }
    }

    fn defer_event(&mut self, event: FeedEvent, tip: BlockPoint) {
        if let Some(subject) = event.subject() {
            let subject = self.subjects.entry(subject.transaction.id()).or_default();
            subject.event_count += 1;
            subject.defers_children |= matches!(event, FeedEvent::Pending(_));
        }
        self.backlog.push_back((event, tip));
    }

    fn pop_event(&mut self) -> Option<EventAtTip> {
        let (event, tip) = self.backlog.pop_front()?;
        if let Some(subject) = event.subject()
            && let Entry::Occupied(mut entry) = self.subjects.entry(subject.transaction.id())
        {
            entry.get_mut().event_count -= 1;
            if entry.get().event_count == 0 {
                entry.remove();
            }
        }
        Some((event, tip))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use surge_consensus::{ChainRule, testing::TestNetwork};
    use surge_mempool::FeedTransaction;

    use super::*;

    /// Returns a payment, its child and an unrelated payment.
    fn create_subjects() -> [Arc<FeedTransaction>; 3] {
        let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
        let parent = network.create_payment(0);
        let child = network.create_child(&parent);
        [parent, child, network.create_payment(1)].map(|transaction| {
            Arc::new(FeedTransaction {
                transaction,
                spent_addresses: Vec::new(),
                bundle_arrival_time: None,
            })
        })
    }

    fn create_tip(height: u64) -> BlockPoint {
        BlockPoint {
            height,
            slot: 0,
            hash: Default::default(),
            state_hash: Default::default(),
        }
    }

    #[test]
    fn a_new_transaction_overtakes_inclusions_but_a_baseline_does_not() {
        let ([parent, child, _], mut pacer) = (create_subjects(), EventPacer::default());
        let inclusions = (0..5_000).map(|height| FeedEvent::Included(parent.clone(), height));
        let events = inclusions.chain([FeedEvent::Pending(child)]).collect();
        let mut sent = pacer.select_events(events, create_tip(1), false);
        assert!(matches!(sent[0].0, FeedEvent::Pending(_)) && sent.len() < 500);
        sent.extend(pacer.select_events(vec![FeedEvent::Baseline], create_tip(2), false));
        sent.extend(pacer.select_events(Vec::new(), create_tip(3), true));
        assert!(matches!(
            sent[..],
            [.., (FeedEvent::Baseline, BlockPoint { height: 2, .. })]
        ));
        let heights = sent.iter().filter_map(|(event, _)| match event {
            FeedEvent::Included(_, height) => Some(*height),
            _ => None,
        });
        assert!(heights.eq(0..5_000) && !pacer.has_backlog());
    }

    #[test]
    fn a_rollback_delays_only_the_children_of_its_transactions() {
        let ([parent, child, other], mut pacer) = (create_subjects(), EventPacer::default());
        let mut events = vec![FeedEvent::Pending(parent); 5_000];
        events.push(FeedEvent::Baseline);
        assert!(pacer.select_events(events, create_tip(1), false).len() < 500);
        let events = [&child, &other].map(|subject| FeedEvent::Pending(subject.clone()));
        let mut sent = pacer.select_events(events.into(), create_tip(1), false);
        while pacer.has_backlog() {
            sent.extend(pacer.select_events(Vec::new(), create_tip(1), false));
        }
        assert!(Arc::ptr_eq(sent[0].0.subject().unwrap(), &other));
        assert!(Arc::ptr_eq(
            sent.last().unwrap().0.subject().unwrap(),
            &child
        ));
        assert!(pacer.subjects.is_empty());
    }
}
