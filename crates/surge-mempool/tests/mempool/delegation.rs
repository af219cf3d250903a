//! Delegation of staged transactions to the peer that seals next.

use std::sync::LazyLock;

use surge_consensus::{ChainRule, testing::TestNetwork};
use surge_core::PeerId;
use surge_ledger::costly::CostlyScript;
use surge_mempool::{EncodedTransaction, MempoolMessage};

use crate::node::*;

/// With this many pools, a turn comes every 14 steps.
static NETWORK: LazyLock<TestNetwork> =
    LazyLock::new(|| TestNetwork::new(ChainRule::Pipelined, &[1; 256]));
const TURN_STEP_COUNT: usize = 14;

/// Creates a node on busy links, with the pools 1 and 2 as peers, whose turn has just passed.
fn create_node() -> TestNode {
    let mut node = TestNode::new(&NETWORK);
    for index in [1, 2] {
        let identity = NETWORK.pools[index].keys.node_key.public_key();
        let info = surge_core::testing::create_peer_info(identity, true, STEP / 2);
        (node.mempool).add_peer(&mut node.effects, PeerId(index as u64), &info);
    }
    node.mempool.update_peer_origins(|_| true);
    wait_for_turn(&mut node, 1_000);
    node
}

/// Makes the links busy with 1,000 payments from `fund_index` on, and runs until a turn has passed.
fn wait_for_turn(node: &mut TestNode, fund_index: usize) {
    let (traffic, max_slot) = (
        create_payments(&NETWORK, fund_index..fund_index + 1_000),
        node.get_slot() + 100,
    );
    node.receive_transactions(&traffic[..500]);
    for _ in 0..2 {
        node.sent.clear();
        while !has_announced_turn(node) {
            assert!(node.get_slot() < max_slot, "the node announces no turn");
            node.advance_step();
        }
    }
    node.sent.clear();
    node.receive_transactions(&traffic[500..]);
}

fn has_announced_turn(node: &TestNode) -> bool {
    (node.sent.iter()).any(|(_, message)| matches!(message, MempoolMessage::Turn { .. }))
}

fn deliver_message(node: &mut TestNode, sender: u64, message: MempoolMessage) {
    (node.mempool).handle_message(&mut node.effects, PeerId(sender), message);
    node.process_outputs();
}

fn announce_turn(node: &mut TestNode, sender: u64, delay_ms: u16) {
    deliver_message(node, sender, MempoolMessage::Turn { delay_ms });
}

fn delegate_to_node(node: &mut TestNode, transactions: &[Transaction]) {
    let encodings = (transactions.iter()).map(|tx| EncodedTransaction(tx.bytes().clone()));
    deliver_message(node, 1, MempoolMessage::Delegate(encodings.collect()));
}

/// Submits `transaction`, and returns the peer to which the next step delegates it.
fn submit_and_find_peer(node: &mut TestNode, transaction: &Transaction) -> Option<u64> {
    node.submit_transaction(transaction).unwrap();
    node.advance_step();
    node.sent.iter().find_map(|sent| match sent {
        (peer, MempoolMessage::Delegate(batch)) => (batch.iter())
            .any(|encoded| encoded.0 == transaction.bytes())
            .then_some(peer.0),
        _ => None,
    })
}

fn advance_steps(node: &mut TestNode, step_count: usize) {
    (0..step_count).for_each(|_| node.advance_step());
}

fn count_refused(node: &TestNode) -> usize {
    let counts = node.sent.iter().map(|sent| match sent {
        (_, MempoolMessage::Refuse(ids)) => ids.len(),
        _ => 0,
    });
    counts.sum()
}

#[test]
fn a_transaction_goes_to_the_first_turn_that_it_can_reach_and_is_sealed_once() {
    for (delays_ms, expected) in [([500, 300], 2), ([500, 150], 1)] {
        let (mut node, payment) = (create_node(), NETWORK.create_payment(0));
        announce_turn(&mut node, 1, delays_ms[0]);
        announce_turn(&mut node, 2, delays_ms[1]);
        assert_eq!(submit_and_find_peer(&mut node, &payment), Some(expected));
        advance_steps(&mut node, 5);
        node.receive_bundle(expected as usize, None, &[payment]);
        node.advance_seconds(3);
        assert_eq!(node.get_sealed_ids(), []);
    }
}

#[test]
fn an_idle_queue_delegates_at_the_next_tick() {
    let mut node = create_node();
    announce_turn(&mut node, 1, 300);
    node.submit_transaction(&NETWORK.create_payment(0)).unwrap();
    node.effects.now += surge_core::TICK_INTERVAL;
    node.mempool.handle_tick(&mut node.effects, node.load);
    assert_eq!(node.get_metric("mempool_delegated_total"), 1);
}

#[test]
fn a_child_follows_its_delegated_parent() {
    let (mut node, parent) = (create_node(), NETWORK.create_payment(0));
    announce_turn(&mut node, 1, 600);
    assert_eq!(submit_and_find_peer(&mut node, &parent), Some(1));
    announce_turn(&mut node, 2, 300);
    let child = NETWORK.create_child(&parent);
    assert_eq!(submit_and_find_peer(&mut node, &child), Some(1));
}

#[test]
fn a_reader_and_the_spend_of_what_it_reads_keep_their_order() {
    let (mut node, (reference, output)) = (create_node(), &NETWORK.funds[1]);
    let reader = NETWORK
        .begin_payment(0)
        .add_reference_input(*reference, output);
    let transactions = [NETWORK.sign_transaction(reader), NETWORK.create_payment(1)];
    announce_turn(&mut node, 1, 600);
    for transaction in &transactions {
        assert_eq!(submit_and_find_peer(&mut node, transaction), None);
    }
    advance_steps(&mut node, TURN_STEP_COUNT);
    assert_eq!(node.get_sealed_ids(), collect_ids(&transactions));
}

#[test]
fn a_silent_peer_delays_one_transaction_by_about_a_second() {
    let (mut node, payment) = (create_node(), NETWORK.create_payment(0));
    announce_turn(&mut node, 1, 300);
    assert_eq!(submit_and_find_peer(&mut node, &payment), Some(1));
    // The node's own turn is near when the timeout ends.
    advance_steps(&mut node, TURN_STEP_COUNT - 1);
    assert_eq!(node.get_sealed_ids(), [payment.id()]);
    announce_turn(&mut node, 1, 300);
    announce_turn(&mut node, 2, 500);
    let next = NETWORK.create_payment(1);
    assert_eq!(submit_and_find_peer(&mut node, &next), Some(2));
}

#[test]
fn only_a_peer_whose_bundle_was_late_is_soon_used_again() {
    for (origin_index, expected) in [(1, Some(1)), (2, None)] {
        let (mut node, payment) = (create_node(), NETWORK.create_payment(0));
        announce_turn(&mut node, 1, 300);
        assert_eq!(submit_and_find_peer(&mut node, &payment), Some(1));
        node.advance_seconds(2);
        node.receive_bundle(origin_index, None, &[payment]);
        node.commit_pool();
        node.advance_seconds(11);
        wait_for_turn(&mut node, 2_000);
        announce_turn(&mut node, 1, 300);
        let next = NETWORK.create_payment(1);
        assert_eq!(submit_and_find_peer(&mut node, &next), expected);
    }
}

#[test]
fn a_refused_transaction_is_sealed_at_once() {
    let (mut node, payment) = (create_node(), NETWORK.create_payment(0));
    announce_turn(&mut node, 1, 300);
    announce_turn(&mut node, 2, 500);
    assert_eq!(submit_and_find_peer(&mut node, &payment), Some(1));
    deliver_message(&mut node, 1, MempoolMessage::Refuse(vec![payment.id()]));
    node.advance_step();
    assert_eq!(node.get_sealed_ids(), [payment.id()]);
}

#[test]
fn an_irregular_origin_is_delegated_nothing() {
    let mut node = create_node();
    node.mempool.update_peer_origins(|_| false);
    announce_turn(&mut node, 1, 300);
    let payment = NETWORK.create_payment(0);
    assert_eq!(submit_and_find_peer(&mut node, &payment), None);
}

#[test]
fn frequent_announcements_attract_no_further_transactions() {
    let mut node = create_node();
    announce_turn(&mut node, 1, 100);
    node.advance_step();
    announce_turn(&mut node, 1, 200);
    announce_turn(&mut node, 2, 400);
    let payment = NETWORK.create_payment(0);
    assert_eq!(submit_and_find_peer(&mut node, &payment), Some(2));
}

#[test]
fn delegated_and_own_transactions_share_the_bundle_of_the_turn() {
    let (mut node, payments) = (create_node(), create_payments(&NETWORK, 0..3));
    advance_steps(&mut node, TURN_STEP_COUNT - 4);
    delegate_to_node(&mut node, &payments[..2]);
    node.submit_transaction(&payments[2]).unwrap();
    advance_steps(&mut node, 3);
    assert!(node.sealed.is_empty());
    node.advance_step();
    assert_eq!(node.sealed.len(), 1);
    assert_eq!(node.get_sealed_ids(), collect_ids(&payments));
}

#[test]
fn a_pool_refuses_invalid_transactions_and_those_beyond_the_allowance_of_a_peer() {
    let mut node = create_node();
    advance_steps(&mut node, TURN_STEP_COUNT - 4);
    let orphan = NETWORK.create_child(&NETWORK.create_payment(500));
    delegate_to_node(&mut node, &[orphan]);
    assert_eq!(count_refused(&node), 1);
    for batch in create_payments(&NETWORK, 0..100).chunks(25) {
        delegate_to_node(&mut node, batch);
    }
    advance_steps(&mut node, TURN_STEP_COUNT);
    let sealed_count = node.get_sealed_ids().len();
    assert!((45..=50).contains(&sealed_count), "{sealed_count}");
    assert_eq!(sealed_count + count_refused(&node), 101);
}

#[test]
fn a_pool_refuses_a_transaction_that_has_missed_its_turn() {
    let mut node = create_node();
    delegate_to_node(&mut node, &[NETWORK.create_payment(0)]);
    assert_eq!(count_refused(&node), 1);
    advance_steps(&mut node, TURN_STEP_COUNT);
    assert_eq!(node.get_sealed_ids(), []);
}

#[test]
fn a_node_that_has_paused_pushes_waits_for_the_bundle_of_its_peer() {
    let (mut node, payment) = (create_node(), NETWORK.create_payment(0));
    announce_turn(&mut node, 1, 300);
    assert_eq!(submit_and_find_peer(&mut node, &payment), Some(1));
    node.mempool.update_peer_origins(|_| false);
    node.advance_seconds(3);
    assert_eq!(node.get_sealed_ids(), []);
}

#[test]
fn a_node_with_a_backlog_neither_delegates_nor_announces_turns() {
    let mut node = create_node();
    node.load.download_backlog_bytes = 2_000_000;
    announce_turn(&mut node, 1, 300);
    let payment = NETWORK.create_payment(0);
    assert_eq!(submit_and_find_peer(&mut node, &payment), None);
    advance_steps(&mut node, 2 * TURN_STEP_COUNT);
    assert!(!has_announced_turn(&node));
    assert_eq!(node.get_sealed_ids(), [payment.id()]);
}

#[test]
fn a_backlog_of_downloads_makes_partial_bundles_rarer() {
    let mut node = create_node();
    node.load.download_backlog_bytes = 2_000_000;
    advance_steps(&mut node, TURN_STEP_COUNT);
    for index in 0..50 {
        node.receive_transactions(&create_payments(
            &NETWORK,
            2_000 + 20 * index..2_020 + 20 * index,
        ));
        node.submit_transaction(&NETWORK.create_payment(index))
            .unwrap();
        node.advance_step();
    }
    // One every 1.8 s instead of every 1.1 s.
    assert_eq!(node.sealed.len(), 3);
}

#[test]
fn a_chain_of_scripts_does_not_wait_for_a_turn() {
    let mut node = create_node();
    let [mut tip, _] = crate::scripts::create_mints(&NETWORK);
    node.submit_transaction(&tip).unwrap();
    for _ in 0..3 {
        let script = CostlyScript::create_succeeding(crate::scripts::UNITS);
        tip = NETWORK.sign_transaction(script.add_to(begin_child(&[&tip]), NETWORK.funds[5].0));
        node.submit_transaction(&tip).unwrap();
        (0..5).for_each(|_| node.advance_step());
        assert!(node.get_sealed_ids().contains(&tip.id()));
    }
}
