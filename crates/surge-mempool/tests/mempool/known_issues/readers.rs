//! Spends that overtake the earlier readers of their inputs.

use crate::{node::*, postponement::submit_batch, scripts::create_script_reader};

#[test]
#[should_panic(expected = "the body omits the reader")]
fn an_urgent_spend_lands_after_the_reader_in_its_batch() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let batch = vec![
        create_script_reader(&network, 0, 1),
        create_bid(&network, 1, 400),
    ];
    submit_batch(&mut node, batch.clone());
    assert_eq!(
        node.select_body(40_000),
        collect_ids(&batch),
        "the body omits the reader"
    );
}

#[test]
#[should_panic(expected = "no other node knows the spend")]
fn a_spend_that_follows_a_reader_reaches_other_nodes_before_a_later_rival() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let batch = vec![
        create_script_reader(&network, 0, 1),
        network.create_payment(1),
    ];
    submit_batch(&mut node, batch.clone());
    assert_eq!(
        node.get_sealed_ids(),
        collect_ids(&batch),
        "no other node knows the spend"
    );
}
