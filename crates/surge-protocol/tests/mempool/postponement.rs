//! Submissions that exceed the work budget of the moment.

use surge_protocol::{ClientKey, SubmissionId, SubmitError};

use crate::node::*;

/// Submits `batch` at once, and returns the answers that the node gives within 2 s.
fn submit_batch(node: &mut TestNode, batch: Vec<Transaction>) -> Vec<Result<(), SubmitError>> {
    for (id, transaction) in (0..).map(SubmissionId).zip(batch) {
        (node.mempool).submit(&mut node.effects, id, ClientKey(0), transaction);
    }
    node.advance_seconds(2);
    std::mem::take(&mut node.answers)
}

#[test]
fn an_idle_node_admits_a_batch_with_many_references() {
    let network = create_network();
    let mut batch = Vec::from_iter((0..60).map(|index| create_costly(&network, index)));
    batch.extend([network.create_child(&batch[59]), network.create_payment(59)]);
    let answers = submit_batch(&mut TestNode::new(&network), batch);
    assert!(answers[..61].iter().all(Result::is_ok), "{answers:?}");
    assert!(matches!(answers[61..], [Err(SubmitError::Conflict(_))]));
}

#[test]
fn a_flood_of_costly_submissions_is_answered_within_two_seconds() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let mut parent = network.create_payment(0);
    for _ in 0..1_000 {
        node.submit_transaction(&parent).unwrap();
        parent = network.create_child(&parent);
    }
    // Each attempt follows the whole chain to find its conflict.
    node.submit_transaction(&parent).unwrap();
    let (reference, output) = &network.funds[0];
    let costly =
        network.sign_transaction(begin_child(&[&parent]).add_reference_input(*reference, output));
    let answers = submit_batch(&mut node, vec![costly; 2_500]);
    assert_eq!(answers.len(), 2_500);
    assert!((answers.iter()).any(|answer| matches!(answer, Err(SubmitError::Overloaded { .. }))));
}
