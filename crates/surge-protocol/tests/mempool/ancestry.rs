//! A transaction is admitted only if some order of blocks can apply it with its pending ancestors.

use surge_protocol::SubmitError;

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
