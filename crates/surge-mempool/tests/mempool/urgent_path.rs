//! How ranking blocks and EBs divide the highest fees, in each state of the lane.

use surge_consensus::{Manifest, testing::TestNetwork};
use surge_ledger::TransactionId;

use crate::{node::*, selection::create_node_in_surge};

const BODY_BYTES: u64 = 40_000;

fn create_urgent_child(network: &TestNetwork, parent: &Transaction) -> Transaction {
    network.sign_transaction(begin_child(&[parent]).set_fee_percent(1_000))
}

/// Selects the body of a block that builds on the unvalidated EBs of `manifests`.
fn select_awaiting_body(node: &TestNode, manifests: &[Option<Manifest>]) -> Vec<TransactionId> {
    let (config, tip, slot) = (&node.network.config, node.chain.tip(), node.get_slot());
    let (context, pending) = (tip.praos.context(), &node.branch);
    let snapshot = node.mempool.get_snapshot();
    let snapshot = snapshot.await_endorser_blocks(config, context, slot, pending, manifests);
    collect_ids(&snapshot.select_body(config, context, slot, &tip.ledger, pending, BODY_BYTES))
}

#[test]
fn a_body_avoids_the_transactions_of_an_awaited_manifest_and_their_rivals() {
    let network = create_network();
    let (mut node, _) = create_node_in_surge(&network);
    let (reference, output) = &network.funds[1];
    let reader = network
        .begin_payment(0)
        .add_reference_input(*reference, output);
    let announced = [
        network.sign_transaction(reader),
        create_bid(&network, 2, 900),
    ];
    node.receive_transactions(&announced);
    let manifest = network
        .create_endorser_block(0, &announced)
        .manifest
        .clone();
    let [rival, spender, independent] = [0, 1, 3].map(|index| create_bid(&network, index, 1_000));
    let child = create_urgent_child(&network, &announced[0]);
    node.receive_transactions(&[rival, spender, child, independent.clone()]);
    assert_eq!(
        select_awaiting_body(&node, &[Some(manifest)]),
        [independent.id()]
    );
}

#[test]
fn a_body_that_lacks_a_manifest_takes_only_what_an_eb_leaves_to_it() {
    let network = create_network();
    let (mut node, _) = create_node_in_surge(&network);
    let [liquidation, order] = [0, 1].map(|index| create_bid(&network, index, 1_000));
    let settlement = network.create_child(&order);
    node.receive_transactions(&[liquidation.clone(), order.clone(), settlement]);
    assert!(node.select_all().contains(&order.id()));
    assert_eq!(select_awaiting_body(&node, &[None]), [liquidation.id()]);
}

#[test]
fn an_urgent_child_of_a_pending_eb_lands_in_the_block_that_commits_it() {
    let network = create_network();
    let (mut node, _) = create_node_in_surge(&network);
    let parent = network.create_payment(0);
    node.announce_endorser_block(&network.create_endorser_block(0, std::slice::from_ref(&parent)));
    let child = create_urgent_child(&network, &parent);
    node.receive_transactions(std::slice::from_ref(&child));
    assert!(
        !node.select_all().contains(&child.id()),
        "the EB has the child"
    );
    assert_eq!(node.select_body(BODY_BYTES), []);
    node.commit_branch();
    assert_eq!(node.select_body(BODY_BYTES)[0], child.id());
}

#[test]
fn an_urgent_child_takes_its_parent_out_of_a_backlog_while_the_lane_works() {
    let network = create_network();
    let (mut node, _) = create_node_in_surge(&network);
    (node.mempool).record_certificate(node.effects.now, Default::default());
    let parent = network.create_payment(0);
    let chain = [parent.clone(), create_urgent_child(&network, &parent)];
    node.receive_transactions(&chain);
    assert_eq!(node.select_body(BODY_BYTES), collect_ids(&chain));
}

#[test]
fn an_eb_takes_an_urgent_transaction_that_blocks_keep_skipping() {
    let network = create_network();
    let (mut node, _) = create_node_in_surge(&network);
    let liquidation = create_bid(&network, 0, 1_000);
    node.receive_transactions(std::slice::from_ref(&liquidation));
    node.advance_seconds(9);
    node.receive_transactions(&create_payments(&network, 700..1_300));
    assert!(!node.select_all().contains(&liquidation.id()));
    node.add_body(&[]);
    node.receive_transactions(&create_payments(&network, 1_300..1_900));
    assert!(node.select_all().contains(&liquidation.id()));
}

#[test]
fn a_body_is_not_empty_while_an_eb_without_a_quorum_has_the_backlog() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    node.reserves_for_bodies = true;
    node.receive_transactions(&create_payments(&network, 0..700));
    let data = node.select_endorser_block(12_000_000).unwrap();
    node.announce_endorser_block(&data);
    node.advance_seconds(4);
    assert_eq!(node.select_body(BODY_BYTES), []);
    node.advance_seconds(4);
    assert_eq!(node.select_body(BODY_BYTES).len(), 79);
}

#[test]
fn a_body_fills_with_the_highest_fees_beside_an_overdue_eb() {
    let network = create_network();
    let (mut node, announced_ids) = create_node_in_surge(&network);
    node.announce_endorser_block(&node.select_endorser_block(12_000_000).unwrap());
    node.advance_seconds(7);
    let bid = create_bid(&network, 0, 200);
    node.receive_transactions(&create_payments(&network, 700..1_500));
    node.receive_transactions(std::slice::from_ref(&bid));
    assert!(!node.select_all().contains(&bid.id()), "the EB has the bid");
    let ids = node.select_body(BODY_BYTES);
    assert_eq!((ids.first(), ids.len()), (Some(&bid.id()), 80));
    assert!(!ids.iter().any(|id| announced_ids.contains(id)));
}

#[test]
fn at_a_low_load_an_eb_takes_a_payment_that_blocks_keep_skipping() {
    let network = create_network();
    let (mut node, payment) = (TestNode::new(&network), network.create_payment(0));
    node.reserves_for_bodies = true;
    node.receive_transactions(std::slice::from_ref(&payment));
    node.advance_seconds(9);
    assert!(!node.should_announce());
    node.add_body(&[]);
    assert!(node.should_announce());
    assert_eq!(node.select_all(), [payment.id()]);
}

#[test]
fn under_a_gap_an_eb_takes_an_urgent_parent_only_once_the_next_leader_has_its_child() {
    let network = surge_consensus::testing::TestNetwork::with_genesis(
        surge_consensus::ChainRule::Pipelined,
        &[1],
        |genesis| genesis.set_min_gap(8),
    );
    let mut node = TestNode::new(&network);
    node.reserves_for_bodies = true;
    node.advance_seconds(1);
    node.receive_transactions(&create_payments(&network, 100..1_500));
    let parent = create_bid(&network, 0, 400);
    node.receive_transactions(std::slice::from_ref(&parent));
    node.receive_transactions(&[network.create_child(&parent)]);
    assert!(!node.select_all().contains(&parent.id()));
    node.advance_seconds(1);
    assert!(node.select_all().contains(&parent.id()));
}
