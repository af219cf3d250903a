//! The events of the pending feed, and the details of a pending status.

use std::sync::Arc;

use indexmap::IndexMap;
use surge_ledger::{TransactionBuilder, TransactionId};
use surge_mempool::{Conflict, FeedEvent, FeedTransaction, PendingFeed, PendingStage};

use crate::node::*;

type Summary = (&'static str, Option<TransactionId>, Option<Conflict>);

/// A subscriber that checks the order of its events.
pub struct Subscriber {
    feed: PendingFeed,
    pub pending: IndexMap<TransactionId, Arc<FeedTransaction>>,
}

impl Subscriber {
    pub fn new(node: &TestNode) -> Self {
        Self {
            feed: PendingFeed::new(&node.pending),
            pending: IndexMap::new(),
        }
    }

    pub fn read_events(&mut self, node: &mut TestNode) -> Vec<Summary> {
        node.process_outputs();
        let events =
            (self.feed).collect_events(&node.pending, &node.network.config, node.get_slot());
        let summaries = Vec::from_iter(events.iter().map(|event| self.apply_event(node, event)));
        let initial = self.feed.list_initial_events();
        let initial_ids = initial.iter().filter_map(|event| match event {
            FeedEvent::Pending(pending) => Some(pending.transaction.id()),
            _ => None,
        });
        assert!(initial_ids.eq(self.pending.keys().copied()));
        for (index, pending) in self.pending.values().enumerate() {
            for input in pending.transaction.inputs() {
                let parent_index = self.pending.get_index_of(&input.transaction_id);
                assert!(
                    parent_index.is_some_and(|parent_index| parent_index < index)
                        || node.chain.tip().ledger.get_output(input).is_some()
                );
            }
        }
        summaries
    }

    fn apply_event(&mut self, node: &TestNode, event: &FeedEvent) -> Summary {
        let id = event.subject().map(|pending| pending.transaction.id());
        match event {
            FeedEvent::Pending(pending) => {
                assert!(self.pending.insert(id.unwrap(), pending.clone()).is_none());
                ("pending", id, None)
            }
            FeedEvent::Conflict(_, conflict) => {
                for id in [id.unwrap(), conflict.spender] {
                    assert!(
                        self.pending[&id]
                            .transaction
                            .inputs()
                            .contains(&conflict.input)
                    );
                }
                ("conflict", id, Some(*conflict))
            }
            FeedEvent::Retraction(_, retraction) => {
                self.pending.shift_remove(&id.unwrap()).unwrap();
                ("retraction", id, retraction.conflict)
            }
            FeedEvent::Included(_, height) => {
                self.pending.shift_remove(&id.unwrap()).unwrap();
                assert_eq!(
                    node.chain.find_transaction(&id.unwrap()).unwrap().height,
                    *height
                );
                ("included", id, None)
            }
            FeedEvent::Baseline => BASELINE,
            FeedEvent::Reset => {
                self.pending.clear();
                ("reset", None, None)
            }
        }
    }
}

const BASELINE: Summary = ("baseline", None, None);

fn summarize(
    name: &'static str,
    transaction: &Transaction,
    rival: Option<&Transaction>,
) -> Summary {
    let conflict = rival.map(|rival| Conflict {
        input: rival.inputs()[0],
        spender: rival.id(),
    });
    (name, Some(transaction.id()), conflict)
}

fn announce_transaction(node: &mut TestNode, transaction: &Transaction) {
    let data =
        (node.network).create_endorser_block(node.get_slot(), std::slice::from_ref(transaction));
    node.add_bundle(data.bundles[0].clone());
    node.announce_endorser_block(&data);
}

#[test]
fn a_race_is_reported_at_arrival_and_its_loser_is_retracted_until_a_rollback() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let mut subscriber = Subscriber::new(&node);
    let (own, rival) = (network.create_payment(0), create_bid(&network, 0, 150));
    let child = network.create_child(&own);
    let describe = |node: &TestNode, transaction: &Transaction| {
        let mut query = node.pending.begin_query(&network.config, node.get_slot());
        query.describe_transaction(transaction.id()).unwrap()
    };
    node.submit_transaction(&own).unwrap();
    node.submit_transaction(&child).unwrap();
    assert_eq!(describe(&node, &child).stage, PendingStage::Queued);
    node.advance_seconds(4);
    assert_eq!(describe(&node, &child).stage, PendingStage::Bundled);
    assert_eq!(
        subscriber.read_events(&mut node),
        [
            summarize("pending", &own, None),
            summarize("pending", &child, None)
        ]
    );

    node.receive_transactions(std::slice::from_ref(&rival));
    assert_eq!(
        subscriber.read_events(&mut node),
        [
            summarize("pending", &rival, None),
            summarize("conflict", &rival, Some(&own)),
            summarize("conflict", &own, Some(&rival))
        ]
    );
    assert!(describe(&node, &rival).is_suspended && !describe(&node, &own).is_suspended);

    announce_transaction(&mut node, &rival);
    let expected = [&own, &child].map(|loser| summarize("retraction", loser, Some(&rival)));
    assert_eq!(subscriber.read_events(&mut node), expected);
    assert_eq!(describe(&node, &child).conflict, expected[0].2);
    assert_eq!(
        describe(&node, &rival).stage,
        PendingStage::Announced(node.branch.endorser_blocks[0].0)
    );

    node.commit_branch();
    assert_eq!(
        subscriber.read_events(&mut node),
        [summarize("included", &rival, None)]
    );
    node.roll_back_chain();
    assert_eq!(subscriber.read_events(&mut node).last(), Some(&BASELINE));
    assert_eq!(subscriber.pending.len(), 3);
}

#[test]
fn an_invalid_transaction_is_withheld_until_it_is_valid() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let mut subscriber = Subscriber::new(&node);
    let (parent, rival) = (network.create_payment(0), create_bid(&network, 0, 150));
    let child = network.create_child(&parent);
    let premature = network.sign_transaction(network.begin_payment(2).set_valid_from(u64::MAX));
    let premature_child = network.create_child(&premature);
    let builder = [&parent, &rival]
        .iter()
        .fold(TransactionBuilder::new(), |builder, parent| {
            let (reference, output) = parent.iter_outputs().last().unwrap();
            builder.add_input(reference, &output.to_output())
        });
    let child_of_rivals = network.sign_transaction(builder);
    node.receive_transactions(&[child.clone(), premature, premature_child, child_of_rivals]);
    assert_eq!(subscriber.read_events(&mut node), []);
    node.receive_transactions(&[parent.clone(), rival.clone()]);
    subscriber.read_events(&mut node);
    assert!(
        subscriber
            .pending
            .keys()
            .eq(&collect_ids([&parent, &rival, &child]))
    );
}

#[test]
fn a_replacement_and_a_passed_ttl_are_retractions() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let mut subscriber = Subscriber::new(&node);
    let (replaced, replacement) = (network.create_payment(0), create_bid(&network, 0, 150));
    let expiring = network.sign_transaction(network.begin_payment(1).set_ttl(2));
    node.submit_transaction(&replaced).unwrap();
    node.receive_transactions(std::slice::from_ref(&expiring));
    assert_eq!(subscriber.read_events(&mut node).len(), 2);
    node.submit_transaction(&replacement).unwrap();
    assert_eq!(
        subscriber.read_events(&mut node).last(),
        Some(&summarize("retraction", &replaced, Some(&replacement)))
    );
    node.advance_seconds(2);
    let unbundled = network.create_payment(2);
    node.add_body(&[&unbundled]);
    assert_eq!(
        subscriber.read_events(&mut node),
        [
            summarize("pending", &unbundled, None),
            summarize("included", &unbundled, None),
            summarize("retraction", &expiring, None)
        ]
    );
}

#[test]
fn a_bundled_transaction_is_reported_only_if_its_script_passes() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let mut subscriber = Subscriber::new(&node);
    let [valid, failing] = crate::scripts::create_mints(&network);
    node.receive_transactions(&[network.create_child(&failing), failing, valid.clone()]);
    assert_eq!(
        subscriber.read_events(&mut node),
        [summarize("pending", &valid, None)]
    );
}

#[test]
fn an_announced_transaction_is_reported_before_its_child_once_its_bytes_arrive() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let parent = network.create_payment(0);
    let child = network.create_child(&parent);
    let data = network.create_endorser_block(0, std::slice::from_ref(&parent));
    crate::copies::restart_with_record(&mut node, &child);
    node.announce_endorser_block(&data);
    assert_eq!(node.list_pending(), [child.id()]);
    let mut subscriber = Subscriber::new(&node);
    assert_eq!(subscriber.read_events(&mut node), []);
    assert!(!subscriber.feed.is_complete());
    node.add_bundle(data.bundles[0].clone());
    subscriber.read_events(&mut node);
    assert!(subscriber.feed.is_complete());
    assert!(subscriber.pending.keys().eq(&[parent.id(), child.id()]));
}

#[test]
fn a_child_is_included_with_a_parent_that_moves_to_another_block_without_its_bundle() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let parent = network.create_payment(0);
    let child = network.create_child(&parent);
    node.add_body(&[&parent]);
    let bundles = [&parent, &child].map(|transaction| {
        network.create_bundle(node.get_slot(), std::slice::from_ref(transaction))
    });
    node.add_bundle(bundles[1].clone());
    let mut subscriber = Subscriber::new(&node);
    assert_eq!(
        subscriber.read_events(&mut node),
        [summarize("pending", &child, None)]
    );

    node.roll_back_chain();
    node.announce_endorser_block(&surge_consensus::testing::select_bundles(bundles.into()));
    node.commit_branch();
    let events = subscriber.read_events(&mut node);
    assert!(
        events.ends_with(&[summarize("included", &child, None), BASELINE]),
        "{events:?}"
    );
}

#[test]
fn a_child_waits_for_a_parent_that_moves_to_the_live_branch_without_its_bundle() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let parent = network.create_payment(0);
    let child = network.create_child(&parent);
    node.add_body(&[&parent]);
    let bundles = [&parent, &child].map(|transaction| {
        network.create_bundle(node.get_slot(), std::slice::from_ref(transaction))
    });
    node.add_bundle(bundles[1].clone());
    let mut subscriber = Subscriber::new(&node);
    subscriber.read_events(&mut node);

    node.roll_back_chain();
    node.announce_endorser_block(&surge_consensus::testing::select_bundles(bundles.to_vec()));
    assert_eq!(
        subscriber.read_events(&mut node),
        [summarize("retraction", &child, None), BASELINE]
    );
    node.add_bundle(bundles[0].clone());
    assert_eq!(
        subscriber.read_events(&mut node),
        [&parent, &child].map(|transaction| summarize("pending", transaction, None))
    );
}
