//! Answers and statuses for which the mempool lacks the information.

use crate::node::*;

#[test]
#[should_panic(expected = "the child was admitted")]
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
#[should_panic(expected = "the expiry is not final")]
fn an_expiry_whose_bytes_were_deleted_becomes_final_after_a_restart() {
    crate::stake::assert_expiry_without_bytes_becomes_final(|node| {
        node.restart_mempool();
        node.set_problems([]);
    });
}
