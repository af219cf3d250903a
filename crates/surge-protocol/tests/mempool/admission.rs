//! Answers to clients, replacement and overload.

use surge_consensus::{ChainRule, testing::TestNetwork, verify_bundles};
use surge_ledger::{Credential, RewardAddress, StakeAction, TransactionError, verify_transaction};
use surge_protocol::{SubmissionId, SubmitError};

use crate::node::*;

#[test]
fn a_submission_and_its_repetition_are_answered_only_when_durable() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let payment = network.create_payment(0);
    node.is_disk_paused = true;
    for id in 0..2 {
        node.mempool
            .submit(&mut node.effects, SubmissionId(id), payment.clone());
    }
    node.advance_seconds(1);
    assert!(node.answers.is_empty());
    node.is_disk_paused = false;
    node.process_outputs();
    assert!(matches!(node.answers[..], [Ok(()), Ok(())]));
    assert_eq!(node.get_sealed_ids(), [payment.id()]);
    assert!(
        verify_bundles(
            &network.config,
            std::slice::from_ref(&node.sealed[0].bundle)
        )[0]
        .is_ok()
    );
}

#[test]
fn a_child_needs_a_local_or_bundled_parent() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let parent = network.create_payment(0);
    let child = network.create_child(&parent);
    assert!(matches!(
        node.submit_transaction(&child),
        Err(SubmitError::Invalid(TransactionError::MissingInput(_)))
    ));
    assert!(!node.has_admission(&child));
    node.receive_transactions(&[parent]);
    node.submit_transaction(&child).unwrap();
    node.submit_transaction(&network.create_child(&child))
        .unwrap();
    node.advance_seconds(1);
    assert_eq!(node.select_all().len(), 3);
}

#[test]
fn a_transaction_on_the_chain_is_accepted_and_not_bundled() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let payment = network.create_payment(0);
    node.add_body(&[&payment]);
    node.submit_transaction(&payment).unwrap();
    node.confirm_tip();
    node.submit_transaction(&payment).unwrap();
    node.advance_seconds(1);
    assert!(node.sealed.is_empty());
}

#[test]
fn a_higher_fee_replaces_a_rival_and_its_child_until_it_is_bundled() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let create_rival =
        |percent| network.sign_transaction(network.begin_payment(0).set_fee_percent(percent));
    let first = create_rival(100);
    let child = network.create_child(&first);
    node.submit_transaction(&first).unwrap();
    node.submit_transaction(&child).unwrap();
    assert!(matches!(
        node.submit_transaction(&create_rival(210)),
        Err(SubmitError::Conflict(_))
    ));
    let winner = create_rival(230);
    node.submit_transaction(&winner).unwrap();
    node.advance_seconds(1);
    assert_eq!(node.get_sealed_ids(), [winner.id()]);
    assert!(
        node.get_expiry(&child)
            .unwrap()
            .reason
            .contains(&winner.id().to_string())
    );
    assert!(matches!(
        node.submit_transaction(&create_rival(900)),
        Err(SubmitError::Conflict(_))
    ));

    node.add_body(&[&winner]);
    node.confirm_tip();
    node.advance_seconds(6);
    assert!(node.get_expiry(&first).unwrap().is_final && node.get_expiry(&child).unwrap().is_final);
}

#[test]
fn a_stalled_lane_bounds_release_and_admission_but_not_high_fees() {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1; 3], |genesis| {
        genesis.parameters.budget_rate_bytes_s = 5_000
    });
    let mut node = TestNode::new(&network);
    let mut admitted_count = 0;
    for index in 0..3_000 {
        match node.submit_transaction(&network.create_payment(index)) {
            Ok(()) => admitted_count += 1,
            Err(error) => assert!(matches!(error, SubmitError::Overloaded { .. })),
        }
        if index % 5 == 0 {
            node.advance_step();
        }
    }
    // The network carries 10 of these transactions a second.
    assert!(
        (100..450).contains(&admitted_count),
        "{admitted_count} admitted"
    );
    assert!(node.get_sealed_ids().len() < 200);
    assert!(
        node.get_metric("mempool_fee_per_byte") > network.genesis.parameters.ledger.fee_per_byte
    );

    let liquidation = network.sign_transaction(network.begin_payment(3_000).set_fee_percent(1_000));
    node.submit_transaction(&liquidation).unwrap();
    node.advance_seconds(1);
    assert!(node.sealed.last().unwrap().bundle.is_urgent());
    assert_eq!(node.select_body(1_000)[0], liquidation.id());
    assert_eq!(node.select_all()[0], liquidation.id());
}

#[test]
fn new_rewards_can_be_withdrawn_before_the_first_block_of_the_epoch() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let mut node = TestNode::new(&network);
    node.add_body(&[&network.create_payment(0)]);
    node.effects.now = network
        .config
        .get_slot_start(network.config.consensus.epoch_length_slots);
    let (pool, parameters) = (&network.pools[0], &network.genesis.parameters.ledger);
    let address = RewardAddress {
        network_id: parameters.network_id,
        credential: Credential::Key(pool.genesis_pool.reward_key_hash),
    };
    let action = StakeAction::Withdraw {
        address,
        amount: network.create_payment(0).fee(),
    };
    let built = network.begin_payment(1).add_stake_action(action).build(
        parameters,
        &network.wallet_address,
        &[&network.wallet_key, &pool.cold_key],
    );
    assert!(
        node.submit_transaction(&verify_transaction(&built.unwrap().bytes).unwrap())
            .is_ok()
    );
}
