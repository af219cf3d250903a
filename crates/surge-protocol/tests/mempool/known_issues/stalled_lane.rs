//! Selection while no EB is certified.

use crate::node::*;

#[test]
#[should_panic(expected = "the body is empty")]
fn a_body_is_not_empty_while_an_eb_without_a_quorum_has_the_backlog() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    node.reserves_for_bodies = true;
    node.receive_transactions(&create_payments(&network, 0..700));
    let data = node.select_endorser_block(12_000_000).unwrap();
    node.announce_endorser_block(&data);
    node.advance_seconds(8);
    assert!(!node.select_body(40_000).is_empty(), "the body is empty");
}
