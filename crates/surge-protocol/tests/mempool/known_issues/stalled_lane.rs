//! Selection while no EB is certified.

use crate::{node::*, selection::create_node_with_stalled_lane};

#[test]
#[should_panic(expected = "the EB has the parent")]
fn an_eb_of_a_stalled_lane_leaves_the_parent_of_an_urgent_child_to_bodies() {
    let network = create_network();
    let mut node = create_node_with_stalled_lane(&network);
    let payments = create_payments(&network, 100..700);
    let parent = payments.last().unwrap();
    let child = network.sign_transaction(begin_child(&[parent]).set_fee_percent(1_000));
    node.receive_transactions(&payments);
    node.receive_transactions(&[child]);
    assert!(
        !node.select_all().contains(&parent.id()),
        "the EB has the parent"
    );
}
