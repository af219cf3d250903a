//! Answers and statuses for which the mempool lacks the information.

use crate::{dependencies::add_registration, node::*};

#[test]
#[should_panic(expected = "the expiry is not final")]
fn an_expiry_becomes_final_after_its_bytes_were_deleted() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let registrations = [0, 1, 2].map(|index| {
        network.sign_transaction(add_registration(network.begin_payment(index), &network))
    });
    for loser in &registrations[1..] {
        node.submit_transaction(loser).unwrap();
    }
    node.add_body(&[&registrations[0]]);
    node.confirm_tip();
    node.effects.limits.mempool.max_tracked_bytes = 400;
    node.advance_seconds(15);
    node.add_body(&Vec::from_iter(&create_payments(&network, 1..3)));
    node.confirm_tip();
    node.advance_seconds(15);
    for loser in &registrations[1..] {
        assert!(
            node.get_expiry(loser).unwrap().is_final,
            "the expiry is not final"
        );
    }
}

#[test]
#[should_panic(expected = "the replaced payment was revived")]
fn an_evicted_replacement_is_revived_before_the_payment_that_it_replaced() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let [original, replacement, rival] =
        [100, 200, 300].map(|fee_percent| create_bid(&network, 0, fee_percent));
    node.submit_transaction(&original).unwrap();
    node.submit_transaction(&replacement).unwrap();
    node.add_body(&[&rival]);
    node.effects.limits.mempool.max_tracked_bytes = 3 * original.size() as u64;
    node.advance_seconds(1);
    node.roll_back_chain();
    node.advance_seconds(6);
    assert!(
        node.get_expiry(&original).is_some(),
        "the replaced payment was revived"
    );
}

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
#[should_panic(expected = "the chain is not final")]
fn evicted_expiries_become_final_in_time() {
    crate::stake::assert_old_chain_becomes_final(150);
}

#[test]
#[should_panic(expected = "the cheaper rival was admitted")]
fn an_unreadable_admission_holds_its_inputs_against_a_cheaper_rival() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let [original, rival] = [200, 100].map(|fee_percent| create_bid(&network, 0, fee_percent));
    node.submit_transaction(&original).unwrap();
    node.submit_transaction(&rival).unwrap_err();
    node.restart_mempool();
    node.store.unreadable_ids = vec![original.id()];
    node.set_problems([]);
    node.advance_seconds(5);
    assert!(
        node.submit_transaction(&rival).is_err(),
        "the cheaper rival was admitted"
    );
}

#[test]
#[should_panic(expected = "the replaced payment was revived")]
fn a_replacement_with_an_expired_parent_is_revived_before_the_payment_that_it_replaced() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let (original, parent) = (create_bid(&network, 0, 120), create_bid(&network, 1, 100));
    let (reference, output) = &network.funds[0];
    let [replacement, rival] = [begin_child(&[&parent]), network.begin_payment(1)].map(|builder| {
        network.sign_transaction(builder.add_input(*reference, output).set_fee_percent(300))
    });
    for transaction in [&parent, &original, &replacement] {
        node.submit_transaction(transaction).unwrap();
    }
    assert!(node.get_expiry(&original).is_some());
    node.add_body(&[&rival]);
    node.roll_back_chain();
    node.advance_seconds(6);
    assert!(
        node.get_expiry(&original).is_some(),
        "the replaced payment was revived"
    );
}
