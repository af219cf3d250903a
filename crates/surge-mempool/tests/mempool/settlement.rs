//! Statuses across conflicts, rollbacks, expiry and restarts.

use surge_consensus::{ChainRule, testing::TestNetwork};
use surge_core::SubmitError;
use surge_ledger::ProtocolVersion;

use crate::node::*;

#[test]
fn a_lost_conflict_is_reversible_until_it_is_confirmed() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let (loser, winner) = (
        network.create_payment(0),
        network.sign_transaction(network.begin_payment(0)),
    );
    let child = network.create_child(&loser);
    node.submit_transaction(&loser).unwrap();
    node.submit_transaction(&child).unwrap();
    let get_finality = |node: &TestNode| {
        [&loser, &child]
            .map(|transaction| node.get_expiry(transaction).map(|expiry| expiry.is_final))
    };

    node.add_body(&[&winner]);
    assert_eq!(get_finality(&node), [Some(false); 2]);
    node.roll_back_chain();
    assert_eq!(get_finality(&node), [None; 2]);
    assert_eq!(node.get_metric("mempool_pending_transactions"), 2);
    node.add_body(&[&winner]);
    node.confirm_tip();
    assert_eq!(get_finality(&node), [Some(true); 2]);
    assert!(
        node.get_expiry(&loser)
            .unwrap()
            .reason
            .contains(&winner.id().to_string())
    );
}

#[test]
fn transactions_of_an_orphaned_commit_return_and_land_once() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let payments: Vec<_> = (0..100)
        .map(|index| network.create_payment(index))
        .collect();
    payments
        .iter()
        .for_each(|payment| node.submit_transaction(payment).unwrap());
    node.advance_seconds(1);
    node.announce_endorser_block(&node.select_endorser_block(1_000_000).unwrap());
    node.commit_branch();
    // Deep and old enough that only the store has the transactions and their bundles.
    (0..3).for_each(|_| node.add_body(&[]));
    node.advance_seconds(1);
    assert_eq!(node.select_all(), []);
    assert_eq!(node.get_metric("mempool_pending_transactions"), 0);

    node.roll_back_chain();
    assert_eq!(node.get_metric("mempool_pending_transactions"), 100);
    assert_eq!(node.select_all(), collect_ids(&payments));
}

#[test]
fn a_bundle_that_producers_never_saw_is_sent_again() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let payment = network.create_payment(0);
    node.submit_transaction(&payment).unwrap();
    node.advance_seconds(60);
    assert_eq!(node.sealed.len(), 1, "no block has skipped it yet");
    node.add_body(&[]);
    node.advance_seconds(6);
    assert_eq!(node.get_sealed_ids(), [payment.id(); 2]);
}

#[test]
fn a_bundle_is_not_sent_again_while_producers_select_old_ones() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    node.submit_transaction(&network.create_payment(0)).unwrap();
    node.advance_seconds(30);
    let data = network.create_endorser_block(node.get_slot(), &create_payments(&network, 1..9));
    node.advance_seconds(30);
    node.add_bundle(data.bundles[0].clone());
    node.announce_endorser_block(&data);
    node.advance_seconds(10);
    assert_eq!(node.sealed.len(), 1);
}

#[test]
fn a_passed_ttl_is_final_once_no_endorser_block_can_be_committed() {
    for version in ProtocolVersion::iter_supported() {
        let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1; 3], |genesis| {
            genesis.reset_to_version(version)
        });
        let mut node = TestNode::new(&network);
        let parent = network.sign_transaction(network.begin_payment(0).set_ttl(40));
        let child = network.create_child(&parent);
        node.submit_transaction(&parent).unwrap();
        node.submit_transaction(&child).unwrap();
        let get_finality = |node: &TestNode| {
            [&parent, &child].map(|transaction| node.get_expiry(transaction).unwrap().is_final)
        };
        node.advance_seconds(30);
        assert_eq!(get_finality(&node), [false; 2]);
        for (seconds, is_final) in [(0, version >= ProtocolVersion::V2), (180, true)] {
            node.advance_seconds(seconds);
            node.add_body(&[]);
            node.confirm_tip();
            node.advance_seconds(6);
            assert_eq!(get_finality(&node), [is_final; 2]);
        }
    }
}

#[test]
fn an_expiry_becomes_final_when_confirmation_resumes_after_hours() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let payment = network.sign_transaction(network.begin_payment(0).set_ttl(40));
    node.submit_transaction(&payment).unwrap();
    node.advance_seconds(7_200);
    node.add_body(&[]);
    node.confirm_tip();
    node.advance_seconds(6);
    assert!(node.get_expiry(&payment).unwrap().is_final);
}

/// Advances the confirmed history past the time for which an expiry stays in memory.
pub fn evict_expiries(node: &mut TestNode) {
    node.advance_seconds(3_700);
    node.add_body(&[]);
    node.confirm_tip();
    node.advance_seconds(20);
}

#[test]
fn an_evicted_expiry_becomes_final_or_pending() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let parents = create_payments(&network, 0..4);
    let begin_child = |index: usize| {
        let (reference, output) = parents[index].iter_outputs().last().unwrap();
        surge_ledger::TransactionBuilder::new().add_input(reference, &output.to_output())
    };
    let (contested_reference, contested_output) = &network.funds[4];
    let with_ttl = network.sign_transaction(
        begin_child(0).set_ttl(node.get_slot() + network.config.count_slots(3_800_000)),
    );
    let descendant = network.create_child(&with_ttl);
    let contested =
        network.sign_transaction(begin_child(1).add_input(*contested_reference, contested_output));
    let [readmitted, undecided] = [2, 3].map(|index| network.create_child(&parents[index]));
    let orphans = [&with_ttl, &descendant, &contested, &readmitted, &undecided];
    let get_finality = |node: &TestNode| {
        orphans.map(|orphan| node.get_expiry(orphan).map(|expiry| expiry.is_final))
    };

    node.add_body(&Vec::from_iter(&parents));
    for orphan in orphans {
        node.submit_transaction(orphan).unwrap();
    }
    // After the restart, the node has no copy of the parents.
    for parent in &parents {
        node.store.admissions.remove(&parent.id());
    }
    node.restart_mempool();
    node.roll_back_chain();
    node.restart_mempool();
    node.set_problems([]);
    evict_expiries(&mut node);
    assert_eq!(get_finality(&node), [Some(false); 5]);

    node.advance_seconds(100);
    node.add_body(&[&network.create_payment(4), &parents[2]]);
    node.confirm_tip();
    node.advance_seconds(10);
    assert_eq!(
        get_finality(&node),
        [Some(true), Some(true), Some(true), None, Some(false)]
    );
    assert_eq!(node.select_all(), [readmitted.id()]);
}

#[test]
fn a_restart_resolves_every_admission() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let payments = [0, 1, 2, 3].map(|index| network.create_payment(index));
    payments
        .iter()
        .for_each(|payment| node.submit_transaction(payment).unwrap());
    let [confirmed, outbid, included, pending] = &payments;
    node.restart_mempool();
    node.add_body(&[
        confirmed,
        &network.sign_transaction(network.begin_payment(1)),
    ]);
    node.confirm_tip();
    node.add_body(&[included]);
    node.set_problems([]);
    node.advance_seconds(15);
    assert_eq!(node.get_sealed_ids(), [pending.id()]);
    assert!(node.get_expiry(outbid).unwrap().is_final);

    node.roll_back_chain();
    node.advance_seconds(15);
    assert_eq!(node.get_sealed_ids(), [pending.id(), included.id()]);
}

#[test]
fn child_of_an_admission_that_is_still_loading_is_not_invalid() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let parent = network.create_payment(0);
    let child = network.create_child(&parent);
    node.submit_transaction(&parent).unwrap();
    node.restart_mempool();
    node.set_problems([]);
    let early_result = node.submit_transaction(&child);
    assert!(
        matches!(early_result, Err(SubmitError::NotSynced)),
        "{early_result:?}"
    );

    node.submit_transaction(&child).unwrap();
    let orphan = network.create_child(&network.create_payment(1));
    let orphan_result = node.submit_transaction(&orphan);
    assert!(matches!(orphan_result, Err(SubmitError::Invalid(_))));
}

#[test]
fn a_readmitted_parent_is_bundled_before_its_child() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let parent = network.create_payment(0);
    let child = network.create_child(&parent);
    node.submit_transaction(&parent).unwrap();
    node.submit_transaction(&child).unwrap();
    while node.sealed.is_empty() {
        node.advance_step();
    }
    node.add_body(&[&parent]);
    node.roll_back_chain();
    node.advance_seconds(30);
    node.add_body(&[]);
    node.advance_seconds(6);
    assert_eq!(node.get_sealed_ids(), [parent.id(), child.id()].repeat(2));
}

#[test]
fn a_readmitted_transaction_whose_bundle_has_expired_is_sent_again() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let payment = network.create_payment(0);
    node.submit_transaction(&payment).unwrap();
    node.advance_seconds(1);
    node.add_body(&[&payment]);
    node.advance_seconds(120);
    node.roll_back_chain();
    node.advance_seconds(13);
    assert_eq!(node.get_sealed_ids(), [payment.id(); 2]);
}

#[test]
fn a_lost_genesis_input_is_final_although_the_crash_preceded_that_record() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let loser = network.create_payment(0);
    node.submit_transaction(&loser).unwrap();
    node.restart_mempool();
    node.add_body(&[&network.sign_transaction(network.begin_payment(0))]);
    node.confirm_tip();
    node.restart_mempool();
    node.set_problems([]);
    node.process_outputs();
    assert!(node.get_expiry(&loser).unwrap().is_final);
}

#[test]
fn replayed_confirmed_parent_does_not_expire_its_valid_child() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let grandparent = network.create_payment(0);
    let (reference, output) = grandparent.iter_outputs().last().unwrap();
    let (read_reference, read_output) = &network.funds[1];
    let builder = surge_ledger::TransactionBuilder::new()
        .add_input(reference, &output.to_output())
        .add_reference_input(*read_reference, read_output);
    let parent = network.sign_transaction(builder);
    node.add_body(&[&grandparent, &parent]);
    node.confirm_tip();

    node.receive_transactions(&[grandparent]);
    node.submit_transaction(&parent).unwrap();
    let child = network.create_child(&parent);
    node.submit_transaction(&child).unwrap();
    node.add_body(&[&network.create_payment(1)]);
    node.confirm_tip();
    assert_eq!(node.get_expiry(&child), None);
}

#[test]
fn skipped_transaction_is_not_admitted_through_an_unreferenced_copy_of_its_parent() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let parent = network.create_payment(0);
    let landed = network.create_child(&parent);
    node.skip_body(&[&parent, &landed, &network.create_child(&landed)]);
    node.receive_transactions(&[parent]);
    let result = node.submit_transaction(&landed);
    assert!(
        matches!(result, Err(SubmitError::HistoryIncomplete(_))),
        "{result:?}"
    );
    assert!(!node.has_admission(&landed));
}

#[test]
fn child_of_an_uncommitted_parent_does_not_wait_for_the_backfill() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let parent = network.create_payment(0);
    let child = network.create_child(&parent);
    for transaction in [&parent, &child] {
        node.submit_transaction(transaction).unwrap();
    }
    node.skip_body(&[]);
    node.announce_endorser_block(&network.create_endorser_block(node.get_slot(), &[parent]));
    node.restart_mempool();
    node.publish_views();
    node.set_problems([]);
    node.advance_seconds(10);
    assert_eq!(node.get_sealed_ids(), [child.id()]);
}

#[test]
fn resubmission_is_invalid_only_once_its_expiry_is_durable() {
    use surge_core::{ClientKey, SubmissionId};

    let network = create_network();
    let mut node = TestNode::new(&network);
    let payment = network.create_payment(0);
    node.submit_transaction(&payment).unwrap();
    node.is_disk_paused = true;
    node.add_body(&[&create_bid(&network, 0, 200)]);
    node.advance_step();
    (node.mempool).submit(
        &mut node.effects,
        SubmissionId(0),
        ClientKey(0),
        payment.clone(),
    );
    node.is_disk_paused = false;
    node.process_outputs();
    assert!(matches!(
        node.answers[..],
        [Err(SubmitError::ExecutionPending(_))]
    ));
    assert!(matches!(
        node.submit_transaction(&payment),
        Err(SubmitError::Invalid(_))
    ));
}
