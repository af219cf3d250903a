//! Submissions that exceed the work budget of the moment.

use surge_core::{ClientKey, SubmissionId, SubmitError};

use crate::node::*;

/// Submits `batch` at once, and returns the answers that the node gives within 2 s.
pub fn submit_batch(node: &mut TestNode, batch: Vec<Transaction>) -> Vec<Result<(), SubmitError>> {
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

#[test]
fn a_submission_whose_script_job_is_starved_is_refused_once_and_never_admitted() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let [mint, _] = crate::scripts::create_mints(&network);
    (node.mempool).submit(
        &mut node.effects,
        SubmissionId(0),
        ClientKey(0),
        mint.clone(),
    );
    let jobs = Vec::from_iter(std::iter::from_fn(|| node.effects.poll_job()));
    node.advance_seconds(3);
    assert!(matches!(
        node.answers[..],
        [Err(SubmitError::Overloaded { .. })]
    ));
    for job in jobs {
        node.run_job(job);
    }
    node.process_outputs();
    assert_eq!(node.answers.len(), 1);
    assert!(!node.has_admission(&mint));
}

#[test]
fn a_refused_submission_is_not_admitted_when_its_parent_arrives_during_its_script_job() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let parent = network.create_payment(1);
    let mint = crate::scripts::create_child_mint(&network, &parent);
    (node.mempool).submit(
        &mut node.effects,
        SubmissionId(1),
        ClientKey(0),
        mint.clone(),
    );
    let jobs = Vec::from_iter(std::iter::from_fn(|| node.effects.poll_job()));
    node.advance_seconds(3);
    node.submit_transaction(&parent).unwrap();
    for job in jobs {
        node.run_job(job);
    }
    node.advance_seconds(1);
    assert!(!node.has_admission(&mint), "the refused mint was admitted");
    assert!(matches!(
        node.answers[..],
        [Err(SubmitError::Overloaded { .. })]
    ));
}

#[test]
fn a_batch_keeps_its_order_between_the_script_queue_and_the_work_budget() {
    let network = create_network();
    let mut batch = Vec::from_iter((1..40).map(|index| create_costly(&network, index)));
    let mut parent = crate::scripts::create_child_mint(&network, batch.last().unwrap());
    batch.push(parent.clone());
    for _ in 0..4 {
        let builder = network.funds[3_000..3_400]
            .iter()
            .fold(begin_child(&[&parent]), |builder, (reference, output)| {
                builder.add_reference_input(*reference, output)
            });
        parent = network.sign_transaction(builder);
        batch.push(parent.clone());
    }
    batch.extend((40..80).map(|index| create_costly(&network, index)));
    batch.push(network.sign_transaction(begin_child(&[&parent])));
    let answers = submit_batch(&mut TestNode::new(&network), batch.clone());
    assert_eq!(answers.iter().flatten().count(), batch.len(), "{answers:?}");
}

#[test]
fn a_spender_waits_for_the_earlier_readers_of_its_input() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let mut batch = Vec::from_iter((0..60).map(|index| create_costly(&network, index)));
    batch.push(network.create_payment(3_000));
    submit_batch(&mut node, batch.clone());
    assert!(
        node.list_pending() == collect_ids(&batch),
        "the order differs"
    );
}
