//! A node calls a transaction invalid only if it knows that the chain lacks its id.

use surge_core::{Problem, SubmitError};

use crate::node::*;

#[test]
fn a_conflict_or_a_broken_rule_is_asserted_only_with_evidence_of_the_majority() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    node.submit_transaction(&create_bid(&network, 0, 200))
        .unwrap();
    let premature = network.sign_transaction(network.begin_payment(1).set_valid_from(1_000));
    for transaction in [create_bid(&network, 0, 100), premature] {
        for problem in [
            Some(Problem::NoMajorityEvidence),
            Some(Problem::Lagging),
            None,
        ] {
            node.set_problems(problem.clone());
            let error = node.submit_transaction(&transaction).unwrap_err();
            let is_asserted = matches!(error, SubmitError::Invalid(_) | SubmitError::Conflict(_));
            assert_eq!(is_asserted, problem.is_none(), "{error}");
        }
    }
}

#[test]
fn a_confirmed_transaction_is_accepted_whichever_rule_it_breaks_now() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let payment = network.sign_transaction(network.begin_payment(0).set_valid_from(1));
    node.add_body(&[&payment]);
    node.confirm_tip();
    // Like the limits on work, the validity interval is checked before the inputs.
    node.effects.now = network.config.start_time;
    node.submit_transaction(&payment).unwrap();
}
