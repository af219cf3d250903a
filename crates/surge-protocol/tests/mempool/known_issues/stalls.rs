//! Valid transactions that wait or are refused without an overload.

use crate::node::*;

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
