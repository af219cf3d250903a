//! No number of unselectable candidates keeps a valid transaction out of a block.

use surge_consensus::{ChainRule, testing::TestNetwork};
use surge_ledger::{Credential, StakeAction, TransactionBuilder};

use crate::node::*;

const CANDIDATE_COUNT: usize = 100_000;
/// Bundles repeat this many distinct transactions, which keeps the time to sign them short.
const DISTINCT_COUNT: usize = 2_000;

pub fn add_registration(builder: TransactionBuilder, network: &TestNetwork) -> TransactionBuilder {
    let credential: Credential = network.wallet_address.payment_credential();
    builder.add_stake_action(StakeAction::Register {
        credential,
        deposit: Some(2_000_000),
    })
}

/// Delivers `CANDIDATE_COUNT` candidates and then a payment, which it returns.
fn fill_pool(node: &mut TestNode, create_candidate: impl Fn(usize) -> Transaction) -> Transaction {
    let candidates = Vec::from_iter((0..DISTINCT_COUNT).map(create_candidate));
    for slot in 0..(CANDIDATE_COUNT / DISTINCT_COUNT) as u64 {
        for chunk in candidates.chunks(25) {
            node.add_bundle(node.network.create_bundle(slot, chunk));
        }
    }
    let payment = node.network.create_payment(DISTINCT_COUNT + 1);
    node.receive_transactions(std::slice::from_ref(&payment));
    payment
}

fn create_node() -> (TestNetwork, TestNode) {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let mut node = TestNode::new(&network);
    node.effects.limits.mempool.max_pool_bytes = u64::MAX;
    (network, node)
}

/// Returns the number of transactions that the selection of an EB reads.
fn count_reads(node: &TestNode) -> usize {
    let snapshot = node.mempool.get_snapshot();
    node.select_from(&snapshot, u64::MAX).unwrap();
    snapshot.read_count()
}

fn spend_last_output(parent: &Transaction) -> TransactionBuilder {
    let (reference, output) = parent.iter_outputs().last().unwrap();
    TransactionBuilder::new().add_input(reference, &output.to_output())
}

#[test]
fn candidates_with_missing_parents_are_not_read_until_a_parent_is_selected() {
    let (network, mut node) = create_node();
    let create_orphan = |index| {
        network.sign_transaction(
            spend_last_output(&network.create_payment(index)).set_fee_percent(900),
        )
    };
    let payment = fill_pool(&mut node, create_orphan);
    for _ in 0..2 {
        assert_eq!(node.select_all(), [payment.id()]);
        assert_eq!(node.select_body(40_000), [payment.id()]);
        node.advance_seconds(15);
    }
    assert_eq!(count_reads(&node), 1);
    let parent = network.create_payment(7);
    node.receive_transactions(std::slice::from_ref(&parent));
    let expected_ids = [payment.id(), parent.id(), create_orphan(7).id()];
    assert_eq!(node.select_all(), expected_ids);
    assert_eq!(
        node.select_body(40_000),
        [1, 2, 0].map(|index| expected_ids[index])
    );
    node.add_body(&[&parent]);
    assert_eq!(node.select_all(), [create_orphan(7).id(), payment.id()]);
}

#[test]
fn conflicting_candidates_are_not_read_while_their_input_is_spent() {
    let (network, mut node) = create_node();
    let create_rival = |index| create_bid(&network, 0, 200 + index as u64);
    let payment = fill_pool(&mut node, create_rival);
    assert_eq!(node.select_all(), [create_rival(0).id(), payment.id()]);
    assert_eq!(node.select_body(40_000)[1..], [payment.id()]);
    node.announce_endorser_block(&network.create_endorser_block(0, &[network.create_payment(0)]));
    node.advance_seconds(7);
    assert_eq!(count_reads(&node), 1);
    node.roll_back_chain();
    assert_eq!(node.select_all().len(), 2);
}

#[test]
fn an_eb_reads_neither_ranking_only_candidates_nor_their_descendants() {
    let (network, mut node) = create_node();
    let payment = fill_pool(&mut node, |index| {
        let root =
            network.sign_transaction(add_registration(network.begin_payment(index / 2), &network));
        match index % 2 {
            0 => root,
            _ => network.sign_transaction(spend_last_output(&root).set_fee_percent(900)),
        }
    });
    assert_eq!(node.select_all(), [payment.id()]);
    assert_eq!(node.select_body(40_000)[2..], [payment.id()]);
    node.advance_seconds(25);
    assert_eq!(count_reads(&node), 1);
}

#[test]
fn a_blocked_chain_is_selected_whole_and_in_order() {
    let (network, mut node) = create_node();
    let chain = std::iter::successors(Some(network.create_payment(0)), |parent| {
        Some(network.create_child(parent))
    });
    let chain = Vec::from_iter(chain.take(5_000));
    node.receive_transactions(&chain);
    node.advance_seconds(5);
    assert!(node.should_announce());
    assert_eq!(node.select_all(), collect_ids(&chain));
}

#[test]
fn a_full_pool_drops_blocked_bundles_for_a_new_one() {
    let (network, mut node) = create_node();
    node.effects.limits.mempool.max_pool_bytes = 200_000;
    let orphans = (0..1_000).map(|index| network.create_child(&network.create_payment(index)));
    node.receive_transactions(&Vec::from_iter(orphans));
    node.advance_seconds(4);
    let payments = create_payments(&network, 1_000..1_010);
    node.receive_transactions(&payments);
    assert_eq!(node.select_all(), collect_ids(&payments));
}

#[test]
fn a_chain_in_sparse_bundles_advances_faster_than_full_bundles_arrive() {
    const BUNDLE_COUNT: usize = 60;
    let (network, mut node) = create_node();
    let chain = std::iter::successors(Some(network.create_payment(0)), |parent| {
        Some(network.create_child(parent))
    });
    let chain = Vec::from_iter(chain.take(BUNDLE_COUNT + 1));
    let expired = network.sign_transaction(network.begin_payment(1).set_ttl(0).pad_to(15_000));
    for transaction in &chain {
        node.receive_transactions(&[transaction.clone(), expired.clone()]);
    }
    for payments in create_payments(&network, 2..2 + 32 * BUNDLE_COUNT).chunks(32) {
        node.add_bundle(network.create_bundle(0, payments));
    }
    assert_eq!(node.select_all().len(), chain.len() + 32 * BUNDLE_COUNT);
}

#[test]
fn the_claim_of_a_lost_batch_does_not_delay_its_rebuild() {
    let (network, mut node) = create_node();
    let [lost, rebuilt] = [1, 2].map(|index| {
        let (reference, output) = &network.funds[index];
        network.sign_transaction(network.begin_payment(0).add_input(*reference, output))
    });
    assert_eq!(
        (lost.inputs()[0], lost.fee()),
        (rebuilt.inputs()[0], rebuilt.fee())
    );
    node.submit_transaction(&lost).unwrap();
    node.advance_seconds(1);
    node.add_body(&[&network.create_payment(1)]);
    node.submit_transaction(&rebuilt).unwrap();
    node.advance_seconds(1);
    assert_eq!(node.get_sealed_ids(), [lost.id(), rebuilt.id()]);
}
