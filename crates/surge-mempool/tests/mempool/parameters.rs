//! Valid transactions land under accepted parameters that leave one lane almost no capacity.

use surge_consensus::{ChainRule, testing::TestNetwork};
use surge_core::SubmitError;
use surge_ledger::{ExUnits, costly::CostlyScript};

use crate::node::*;

#[test]
fn transaction_with_more_work_than_a_body_switches_the_lane_on() {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1; 3], |genesis| {
        genesis.reset_to_version(surge_ledger::ProtocolVersion::V3);
        let execution = genesis.parameters.ledger.execution.as_mut().unwrap();
        execution.max_transaction_work = 100_000_000;
        execution.max_step_units = 40_000_000_000;
    });
    let script = CostlyScript::create_succeeding(ExUnits {
        memory: 2_000_000,
        steps: 30_000_000_000,
    });
    let transaction =
        network.sign_transaction(script.add_to(network.begin_payment(0), network.funds[0].0));
    let mut node = TestNode::new(&network);
    node.reserves_for_bodies = true;
    node.submit_transaction(&transaction).unwrap();
    node.advance_seconds(8);
    assert_eq!(node.select_body(40_000), []);
    assert!(node.should_announce());
    assert_eq!(node.select_all(), [transaction.id()]);
}

#[test]
fn lowest_budget_rate_still_releases_payments_to_ranking_blocks() {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1; 3], |genesis| {
        genesis.parameters.budget_rate_bytes_s = 1;
    });
    let mut node = TestNode::new(&network);
    let payments = create_payments(&network, 0..30);
    for payment in &payments {
        node.submit_transaction(payment).unwrap();
        node.advance_step();
    }
    node.advance_seconds(1);
    assert_eq!(node.select_body(40_000), collect_ids(&payments));
}

#[test]
fn the_lowest_budget_rate_leaves_ranking_blocks_usable() {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1; 3], |genesis| {
        genesis.parameters.budget_rate_bytes_s = 1
    });
    let mut node = TestNode::new(&network);
    for payment in create_payments(&network, 0..10) {
        let result = node.submit_transaction(&payment);
        assert!(matches!(
            result,
            Ok(()) | Err(SubmitError::Overloaded { .. })
        ));
    }
    node.advance_seconds(60);
    let sealed_ids = std::collections::BTreeSet::from_iter(node.get_sealed_ids());
    assert_eq!(
        sealed_ids.len(),
        10,
        "payments were not released within a minute"
    );
}

#[test]
fn transactions_that_fit_no_body_do_not_hide_a_cheaper_payment() {
    const COSTLY_COUNT: usize = 300;
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1; 3], |genesis| {
        genesis.reset_to_version(surge_ledger::ProtocolVersion::V3);
        let execution = genesis.parameters.ledger.execution.as_mut().unwrap();
        execution.max_transaction_work = 100_000_000;
        execution.max_step_units = 40_000_000_000;
    });
    let script = CostlyScript::create_succeeding(ExUnits {
        memory: 2_000_000,
        steps: 30_000_000_000,
    });
    let mut node = TestNode::new(&network);
    let payment = create_payments(&network, COSTLY_COUNT..COSTLY_COUNT + 1);
    let costly = Vec::from_iter((0..COSTLY_COUNT).map(|index| {
        let builder = script.add_to(network.begin_payment(index), network.funds[index].0);
        network.sign_transaction(builder.set_fee_percent(2_000))
    }));
    node.receive_transactions(&costly);
    node.receive_transactions(&payment);
    node.advance_seconds(60);
    assert_eq!(node.select_body(40_000), collect_ids(&payment));
}
