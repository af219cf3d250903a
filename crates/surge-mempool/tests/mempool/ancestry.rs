//! A transaction is admitted only if some order of blocks can apply it with its pending ancestors.

use surge_core::SubmitError;
use surge_mempool::{FeedEvent, PendingFeed};

use crate::node::*;

#[track_caller]
fn assert_conflict(node: &mut TestNode, transaction: &Transaction) {
    let result = node.submit_transaction(transaction);
    assert!(
        matches!(result, Err(SubmitError::Conflict(_))),
        "{result:?}"
    );
    assert!(!node.has_admission(transaction));
}

#[test]
fn a_descendant_of_both_sides_of_a_conflict_is_refused() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let (active, suspended) = (create_bid(&network, 0, 200), create_bid(&network, 0, 100));
    let untracked = [100, 200].map(|fee_percent| create_bid(&network, 1, fee_percent));
    let children = [100, 200].map(|fee_percent| {
        network.sign_transaction(begin_child(&[&suspended]).set_fee_percent(fee_percent))
    });
    node.submit_transaction(&active).unwrap();
    node.receive_transactions(std::slice::from_ref(&suspended));
    node.receive_transactions(&untracked);
    for transaction in [&suspended, &children[0], &children[1]] {
        node.submit_transaction(transaction).unwrap();
    }
    let active_child = network.create_child(&active);
    node.submit_transaction(&active_child).unwrap();
    for parents in [
        children.each_ref(),
        untracked.each_ref(),
        [&active_child, &children[0]],
    ] {
        assert_conflict(&mut node, &network.sign_transaction(begin_child(&parents)));
    }
    node.submit_transaction(&network.create_child(&children[1]))
        .unwrap();
}

#[test]
fn a_read_of_what_an_ancestor_spends_is_refused() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let spender = network.create_payment(0);
    let child = network.create_child(&spender);
    node.submit_transaction(&spender).unwrap();
    node.submit_transaction(&child).unwrap();
    let (reference, output) = &network.funds[0];
    let [descendant, unrelated] = [begin_child(&[&child]), network.begin_payment(1)]
        .map(|builder| network.sign_transaction(builder.add_reference_input(*reference, output)));
    assert_conflict(&mut node, &descendant);
    node.submit_transaction(&unrelated).unwrap();
}

#[test]
fn of_two_transactions_that_read_each_others_input_only_one_is_listed() {
    let network = create_network();
    let pair = [0, 1].map(|index| {
        let (reference, output) = &network.funds[1 - index];
        network.sign_transaction(
            network
                .begin_payment(index)
                .add_reference_input(*reference, output),
        )
    });
    for is_first_tracked in [true, false] {
        let mut node = TestNode::new(&network);
        if is_first_tracked {
            node.submit_transaction(&pair[0]).unwrap();
            assert_conflict(&mut node, &pair[1]);
        }
        node.receive_transactions(&pair);
        node.process_outputs();
        assert_eq!(node.list_pending(), [pair[0].id()]);
        for transaction in &pair {
            node.submit_transaction(transaction).unwrap();
        }
        node.advance_seconds(6);
        assert_eq!(node.list_pending(), [pair[0].id()]);
    }
}

#[test]
fn a_bundled_child_that_reads_what_its_parent_spends_is_not_reported() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let (parent, (reference, output)) = (network.create_payment(0), &network.funds[0]);
    let child =
        network.sign_transaction(begin_child(&[&parent]).add_reference_input(*reference, output));
    node.receive_transactions(&[parent.clone(), child]);
    let events = crate::feed::Subscriber::new(&node).read_events(&mut node);
    assert_eq!(events, [("pending", Some(parent.id()), None)]);
    assert_eq!(node.list_pending(), [parent.id()]);
}

#[test]
fn a_long_chain_may_read_what_an_unrelated_transaction_spends() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    node.submit_transaction(&network.create_payment(0)).unwrap();
    let (mut parent, (reference, output)) = (network.create_payment(1), &network.funds[0]);
    for _ in 0..1_000 {
        node.submit_transaction(&parent).unwrap();
        parent = network
            .sign_transaction(begin_child(&[&parent]).add_reference_input(*reference, output));
    }
}

#[test]
fn a_child_of_both_sides_of_a_conflict_is_refused_if_an_eb_has_one_side() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let rivals = [100, 200].map(|fee_percent| create_bid(&network, 0, fee_percent));
    node.submit_transaction(&rivals[0]).unwrap();
    node.announce_endorser_block(&network.create_endorser_block(0, &rivals[1..]));
    let child = network.sign_transaction(begin_child(&rivals.each_ref()));
    assert!(
        node.submit_transaction(&child).is_err(),
        "the child was admitted"
    );
}

#[test]
fn the_feed_reports_the_conflict_of_transactions_that_read_each_others_input() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let mut feed = PendingFeed::new(&node.pending);
    node.receive_transactions(&[0, 1].map(|index| {
        let (reference, output) = &network.funds[1 - index];
        network.sign_transaction(
            network
                .begin_payment(index)
                .add_reference_input(*reference, output),
        )
    }));
    node.process_outputs();
    let events = feed.collect_events(&node.pending, &network.config, node.get_slot());
    for events in [events, feed.list_initial_events()] {
        let inputs = events.iter().filter_map(|event| match event {
            FeedEvent::Conflict(subject, conflict) => {
                assert_eq!(subject.transaction.reference_inputs(), [conflict.input]);
                Some(conflict.input)
            }
            _ => None,
        });
        assert_eq!(std::collections::BTreeSet::from_iter(inputs).len(), 2);
    }
}

#[test]
fn a_descendant_of_both_sides_is_refused_if_an_eb_has_one_side_and_its_child() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let [loser, winner] = [100, 200].map(|fee_percent| create_bid(&network, 0, fee_percent));
    let announced = [
        winner.clone(),
        network.create_child(&winner),
        network.create_payment(1),
    ];
    node.submit_transaction(&loser).unwrap();
    let data = network.create_endorser_block(0, &announced);
    node.add_bundle(data.bundles[0].clone());
    node.announce_endorser_block(&data);
    let [conflicting, unrelated] =
        [1, 2].map(|index| network.sign_transaction(begin_child(&[&loser, &announced[index]])));
    assert_conflict(&mut node, &conflicting);
    node.submit_transaction(&unrelated).unwrap();
}

#[test]
fn a_long_chain_may_read_what_a_transaction_with_a_child_and_a_read_spends() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let (reference, output) = &network.funds[2];
    let spender = network.sign_transaction(
        network
            .begin_payment(0)
            .add_reference_input(*reference, output),
    );
    node.submit_transaction(&spender).unwrap();
    node.submit_transaction(&network.create_child(&spender))
        .unwrap();
    let (mut parent, (reference, output)) = (network.create_payment(1), &network.funds[0]);
    for _ in 0..1_000 {
        node.submit_transaction(&parent).unwrap();
        parent = network
            .sign_transaction(begin_child(&[&parent]).add_reference_input(*reference, output));
    }
}
