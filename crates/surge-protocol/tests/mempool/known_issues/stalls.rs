//! Valid transactions that wait or are refused without an overload.

use crate::{dependencies::add_registration, node::*};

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

#[test]
#[should_panic(expected = "the payment with a TTL of 20 s was refused: Overloaded")]
fn a_payment_with_a_short_ttl_is_admitted_during_a_flood_of_undecided_expiries() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    node.effects.limits.mempool.max_tracked_bytes = 160_000;
    let submit_payment = |node: &mut TestNode, fund_index| {
        let ttl = node.get_slot() + network.config.count_slots(20_000);
        let builder = network.begin_payment(fund_index).set_ttl(ttl);
        node.submit_transaction(&network.sign_transaction(builder))
    };
    submit_payment(&mut node, 2).unwrap();

    let [mut parent, winner] = [0, 1].map(|index| {
        network.sign_transaction(add_registration(network.begin_payment(index), &network))
    });
    for _ in 0..6 {
        node.submit_transaction(&parent).unwrap();
        parent = network.sign_transaction(begin_child(&[&parent]).pad_to(15_000));
    }
    node.add_body(&[&winner]);
    node.advance_seconds(1);
    node.submit_transaction(&network.create_payment(3)).unwrap();
    submit_payment(&mut node, 4).expect("the payment with a TTL of 20 s was refused");
}
