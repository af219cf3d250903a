//! Stands in for a node's `/v1/feed/pending`, with the same [`PendingFeed`]. It takes no CPU time.

use std::{collections::BTreeMap, sync::Arc};

use surge_consensus::ChainConfig;
use surge_core::ChainView;
use surge_ledger::{Address, Output, Slot};
use surge_mempool::{FeedEvent, PendingChange, PendingFeed, PendingView};

use crate::workload::MarketEvent;

/// The pending feed of one host.
#[derive(Default)]
pub struct FeedServer {
    /// The events that the clients have yet to collect, each with its market.
    pub events: Vec<(u16, MarketEvent)>,
    subscriptions: BTreeMap<u16, Subscription>,
    view: Option<PendingView>,
    changes: Vec<PendingChange>,
    feed: Option<PendingFeed>,
}

struct Subscription {
    addresses: Vec<Address>,
    is_connected: bool,
}

impl FeedServer {
    pub fn add_subscription(&mut self, market: u16, addresses: Vec<Address>) {
        self.subscriptions.insert(
            market,
            Subscription {
                addresses,
                is_connected: false,
            },
        );
    }

    pub fn remove_subscription(&mut self, market: u16) {
        self.subscriptions.remove(&market);
    }

    /// Forgets the state of a process that has ended. Its subscribers connect to the next one.
    pub fn reset_state(&mut self) {
        (self.view, self.feed, self.changes) = Default::default();
        for subscription in self.subscriptions.values_mut() {
            subscription.is_connected = false;
        }
    }

    pub fn handle_chain(&mut self, chain: &Arc<ChainView>) {
        self.view
            .get_or_insert_with(|| PendingView::new(chain.clone()));
    }

    pub fn add_change(&mut self, change: PendingChange) {
        self.changes.push(change);
    }

    /// Applies the changes since the previous call, and queues their events.
    pub fn publish_events(&mut self, config: &ChainConfig, slot: Slot) {
        let Some(view) = self.view.as_mut().filter(|_| !self.changes.is_empty()) else {
            return;
        };
        self.changes
            .drain(..)
            .for_each(|change| view.apply_change(change));
        if self.subscriptions.is_empty() {
            self.feed = None;
            return;
        }
        let feed = self.feed.get_or_insert_with(|| PendingFeed::new(view));
        let events = feed.collect_events(view, config, slot);
        for (&market, subscription) in &mut self.subscriptions {
            let initial_events = (!subscription.is_connected)
                .then(|| [vec![FeedEvent::Reset], feed.list_initial_events()].concat());
            subscription.is_connected = true;
            let events = initial_events.as_ref().unwrap_or(&events).iter();
            self.events.extend(
                events.filter_map(|event| Some((market, subscription.convert_event(event)?))),
            );
        }
    }
}

impl Subscription {
    fn convert_event(&self, event: &FeedEvent) -> Option<MarketEvent> {
        let create_event = match event {
            FeedEvent::Reset => return Some(MarketEvent::Connected),
            FeedEvent::Conflict(..) | FeedEvent::Baseline => return None,
            FeedEvent::Pending(_) => MarketEvent::Pending,
            FeedEvent::Retraction(..) => MarketEvent::Retracted,
            FeedEvent::Included(..) => MarketEvent::Included,
        };
        let subject = event.subject()?;
        let outputs = subject.transaction.decode_outputs();
        let is_match = subject
            .spent_addresses
            .iter()
            .any(|address| self.addresses.contains(address))
            || outputs.iter().map(Output::address_bytes).any(|bytes| {
                self.addresses
                    .iter()
                    .any(|address| address.bytes() == bytes)
            });
        is_match.then(|| create_event(subject.transaction.id()))
    }
}
