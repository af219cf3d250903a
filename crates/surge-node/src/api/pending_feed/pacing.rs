//! Spreads the `included` events of a large block over several dispatches, so that they delay no
//! new transaction.

use std::collections::VecDeque;

use surge_protocol::mempool::FeedEvent;

/// A dispatch sends this many `included` events, which takes about a millisecond, and a share of the rest.
const MIN_INCLUSION_COUNT: usize = 200;
const BACKLOG_DIVISOR: usize = 64;

#[derive(Default)]
pub struct InclusionPacer {
    backlog: VecDeque<FeedEvent>,
}

impl InclusionPacer {
    /// Returns the events to send now. None stays behind if `needs_all` is set, or if `events` has a
    /// baseline, because the subscribers must then have the feed's exact state.
    pub fn select_events(&mut self, mut events: Vec<FeedEvent>, needs_all: bool) -> Vec<FeedEvent> {
        if needs_all || events.iter().any(|event| event.subject().is_none()) {
            return self.backlog.drain(..).chain(events).collect();
        }
        self.backlog
            .extend(events.extract_if(.., |event| matches!(event, FeedEvent::Included(..))));
        let count = MIN_INCLUSION_COUNT + self.backlog.len() / BACKLOG_DIVISOR;
        events.extend(self.backlog.drain(..count.min(self.backlog.len())));
        events
    }

    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use surge_consensus::{ChainRule, testing::TestNetwork};
    use surge_protocol::mempool::FeedTransaction;

    use super::*;

    #[test]
    fn a_new_transaction_overtakes_inclusions_but_a_baseline_does_not() {
        let subject = Arc::new(FeedTransaction {
            transaction: TestNetwork::new(ChainRule::Pipelined, &[1]).create_payment(0),
            spent_addresses: Vec::new(),
            bundle_arrival_time: None,
        });
        let (mut pacer, pending) = (
            InclusionPacer::default(),
            FeedEvent::Pending(subject.clone()),
        );
        let inclusions = (0..5_000).map(|height| FeedEvent::Included(subject.clone(), height));
        let first = pacer.select_events(inclusions.chain([pending.clone()]).collect(), false);
        assert!(matches!(first[0], FeedEvent::Pending(_)) && first.len() < 500);
        let second = pacer.select_events(vec![pending, FeedEvent::Baseline], false);
        assert!(matches!(
            second[..],
            [.., FeedEvent::Pending(_), FeedEvent::Baseline]
        ));
        let heights = first.iter().chain(&second).filter_map(|event| match event {
            FeedEvent::Included(_, height) => Some(*height),
            _ => None,
        });
        assert!(heights.eq(0..5_000) && !pacer.has_backlog());
    }
}
