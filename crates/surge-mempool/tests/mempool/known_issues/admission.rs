//! Children that are checked at their own fee level, and counted at that of their package.

use crate::congestion::{count_admitted, create_congested_node, create_padded_bid};
use crate::node::*;

#[test]
#[should_panic(expected = "the children exceed the queue's limit")]
fn children_of_cheap_queued_parents_count_against_each_other() {
    const FEE_PERCENT: u64 = 150;
    let network = create_slow_network_of(3);
    let [mut node, mut control] = [(); 2].map(|()| create_congested_node(&network));
    let [parent_count, _] = [&mut node, &mut control].map(|node| count_admitted(node, 0..600));
    let bids = (1_000..2_000).map(|index| create_padded_bid(&network, index, FEE_PERCENT));
    let bid_count = (bids.take_while(|bid| control.submit_transaction(bid).is_ok())).count();
    assert!(parent_count > 0 && bid_count < 1_000);

    let mut tips = Vec::from_iter((0..parent_count).map(|index| network.create_payment(index)));
    let mut child_count = 0;
    for _ in 0..10 {
        for tip in &mut tips {
            let builder = begin_child(&[tip]).set_fee_percent(FEE_PERCENT).pad_to(500);
            let child = network.sign_transaction(builder);
            if node.submit_transaction(&child).is_ok() {
                (*tip, child_count) = (child, child_count + 1);
            }
        }
    }
    assert!(
        child_count <= 2 * (parent_count + bid_count),
        "the children exceed the queue's limit: {child_count}, against {bid_count} independent bids"
    );
}
