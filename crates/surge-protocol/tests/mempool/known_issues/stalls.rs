//! Valid transactions that wait or are refused without an overload.

use surge_consensus::{ChainRule, testing::TestNetwork};
use surge_protocol::SubmitError;

use crate::node::*;

#[test]
#[should_panic(expected = "payments were not released within a minute")]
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
#[should_panic(expected = "an idle node refused a valid transaction: Overloaded")]
fn an_idle_node_admits_a_batch_with_many_references() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    for index in 0..60 {
        node.submit_transaction(&create_costly(&network, index))
            .expect("an idle node refused a valid transaction");
    }
}
