//! The effect of fees that are declared and never paid.

use crate::{
    dependencies::add_registration,
    node::{TestNode, create_network},
};

#[test]
#[should_panic(expected = "conflicting registrations raised the surplus")]
fn registrations_of_one_account_do_not_raise_the_recommended_surplus() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    // At most one of them can land and pay.
    for index in 0..1_000 {
        let builder = add_registration(network.begin_payment(index), &network);
        let registration = network.sign_transaction(builder.pad_to(5_000).set_fee_percent(150));
        if node.submit_transaction(&registration).is_err() {
            break;
        }
        node.advance_step();
    }
    assert_eq!(
        node.get_metric("mempool_ranking_surplus_per_byte"),
        0,
        "conflicting registrations raised the surplus"
    );
}
