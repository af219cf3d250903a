//! An admission takes part in every rule, also while it is only on disk.

use surge_core::SubmitError;
use surge_mempool::TransactionState;

use crate::{node::*, scripts::create_mints};

#[test]
fn a_deep_rollback_does_not_readmit_a_replaced_payment() {
    let network = create_network();
    let [mint, _] = create_mints(&network);
    for replacement in [create_bid(&network, 0, 200), mint] {
        let mut node = TestNode::new(&network);
        let original = create_bid(&network, 0, 100);
        node.submit_transaction(&original).unwrap();
        node.submit_transaction(&replacement).unwrap();
        node.add_body(&[&replacement]);
        (0..2).for_each(|_| node.add_body(&[]));
        // The node forgets that the scripts have passed.
        node.advance_seconds(125);
        node.roll_back_chain();
        node.advance_seconds(6);
        assert_eq!(node.list_pending(), [replacement.id()]);
        assert!(node.get_expiry(&original).is_some());
    }
}

#[test]
fn a_cheaper_rival_is_refused_until_an_admission_is_loaded_and_revalidated() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    // Their revalidation exceeds the work budget.
    for index in 0..150 {
        node.submit_transaction(&create_costly(&network, index))
            .unwrap();
        node.advance_step();
    }
    node.restart_mempool();
    node.set_problems([]);
    for (index, rival) in create_payments(&network, 0..150).iter().enumerate() {
        assert!(
            node.submit_transaction(rival).is_err(),
            "rival {index} was admitted"
        );
    }
}

#[test]
fn a_bundled_payment_cannot_be_replaced_after_a_restart() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    node.submit_transaction(&network.create_payment(0)).unwrap();
    node.advance_seconds(1);
    node.restart_mempool();
    node.set_problems([]);
    node.process_outputs();
    let result = node.submit_transaction(&create_bid(&network, 0, 500));
    assert!(
        matches!(result, Err(SubmitError::Conflict(_))),
        "{result:?}"
    );
}

#[test]
fn a_suspended_foreign_parent_is_recorded_with_its_first_child() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let parent = network.create_payment(0);
    node.submit_transaction(&create_bid(&network, 0, 200))
        .unwrap();
    node.receive_transactions(std::slice::from_ref(&parent));
    node.submit_transaction(&network.create_child(&parent))
        .unwrap();
    assert_eq!(node.get_state(&parent), TransactionState::Pending);
    node.submit_transaction(&network.sign_transaction(begin_child(&[&parent])))
        .unwrap();
}

#[test]
fn an_expiry_becomes_final_although_a_restart_follows_the_rollback_of_a_foreign_parent() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let parent = network.create_payment(0);
    let child = network.create_child(&parent);
    node.add_body(&[&parent]);
    node.submit_transaction(&child).unwrap();
    node.chain.unconfirmed.clear();
    node.add_body(&[&create_bid(&network, 0, 200)]);
    node.restart_mempool();
    node.set_problems([]);
    node.confirm_tip();
    node.advance_seconds(6);
    assert!(node.get_expiry(&child).unwrap().is_final);
}

#[test]
fn a_conflict_that_a_skipped_block_decided_is_final_once_that_block_is_indexed() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let (reference, output) = &network.funds[1];
    let loser = network.sign_transaction(network.begin_payment(0).add_input(*reference, output));
    node.submit_transaction(&loser).unwrap();
    node.skip_body(&[&network.create_payment(1)]);
    node.store.history_gap = Default::default();
    node.advance_seconds(2);
    assert!(
        node.get_expiry(&loser)
            .is_some_and(|expiry| expiry.is_final)
    );
}

#[test]
fn the_bundles_of_a_lost_endorser_block_are_read_again_after_an_error() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let payments = create_payments(&network, 0..2);
    let data = network.create_endorser_block(0, &payments);
    node.add_bundle(data.bundles[0].clone());
    node.restart_mempool();
    node.set_problems([]);
    node.announce_endorser_block(&data);
    node.store.fail_read_after(0);
    node.roll_back_chain();
    node.advance_seconds(1);
    assert_eq!(node.select_all(), collect_ids(&payments));
}

#[test]
fn ancestors_in_an_uncommitted_endorser_block_are_recorded_with_their_descendant() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let grandparent = network.create_payment(0);
    let parent = network.create_child(&grandparent);
    let child = network.create_child(&parent);
    let data = network.create_endorser_block(0, &[grandparent, parent]);
    node.add_bundle(data.bundles[0].clone());
    node.announce_endorser_block(&data);
    node.submit_transaction(&child).unwrap();
    node.restart_mempool();
    node.roll_back_chain();
    node.add_body(&[&create_bid(&network, 0, 200)]);
    node.confirm_tip();
    node.set_problems([]);
    node.advance_seconds(6);
    assert!(
        node.get_expiry(&child)
            .is_some_and(|expiry| expiry.is_final)
    );
}

#[test]
fn an_expired_replacement_is_readmitted_before_the_payment_that_it_replaced() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let [original, replacement, rival] =
        [100, 200, 300].map(|fee_percent| create_bid(&network, 0, fee_percent));
    let unrelated = network.create_payment(1);
    for transaction in [&original, &replacement, &unrelated] {
        node.submit_transaction(transaction).unwrap();
    }
    node.add_body(&[&rival, &unrelated]);
    (0..2).for_each(|_| node.add_body(&[]));
    node.roll_back_chain();
    node.advance_seconds(6);
    assert_eq!(node.get_expiry(&replacement), None);
    assert!(node.get_expiry(&original).is_some());
}

#[test]
fn a_load_lasts_until_the_scripts_of_its_admissions_have_run() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let [mint, _] = create_mints(&network);
    node.submit_transaction(&mint).unwrap();
    node.restart_mempool();
    node.set_problems([]);
    node.process_outputs();
    assert!(!node.pending.is_complete());
    node.advance_step();
    assert!(node.pending.is_complete());
    assert_eq!(node.list_pending(), [mint.id()]);
}

#[test]
fn an_expiry_becomes_final_although_a_crash_interrupts_the_rollback_of_a_foreign_parent() {
    assert_orphan_becomes_final_after_crash(|node, parent| node.add_body(&[parent]));
}

fn commit_transactions(node: &mut TestNode, transactions: &[Transaction]) {
    let data = node.network.create_endorser_block(0, transactions);
    node.add_bundle(data.bundles[0].clone());
    node.announce_endorser_block(&data);
    node.commit_branch();
}

#[test]
fn an_expiry_becomes_final_although_a_crash_interrupts_the_rollback_of_a_committed_eb() {
    assert_orphan_becomes_final_after_crash(|node, parent| {
        commit_transactions(node, std::slice::from_ref(parent))
    });
}

/// Returns a node that has restarted without the records of a rollback, and a chain of two
/// transactions from a committed EB that was rolled back, followed by their admitted descendant.
fn crash_during_rollback_of_chain() -> (TestNode, [Transaction; 3]) {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let grandparent = network.create_payment(0);
    let parent = network.create_child(&grandparent);
    let chain = [grandparent, parent.clone(), network.create_child(&parent)];
    commit_transactions(&mut node, &chain[..2]);
    node.submit_transaction(&chain[2]).unwrap();
    node.chain.unconfirmed.clear();
    node.restart_mempool();
    (node, chain)
}

#[test]
fn the_ancestors_in_a_rolled_back_committed_eb_are_pending_after_a_crash_and_a_read_error() {
    for read_count in 0..12 {
        let (mut node, chain) = crash_during_rollback_of_chain();
        node.store.fail_read_after(read_count);
        node.set_problems([]);
        // Other producers may hold the bundle of the ancestors until it expires.
        node.advance_seconds(10 + node.network.config.lane.bundle_lifetime_ms as u32 / 1_000);
        assert!(node.store.has_read_failed());
        assert_eq!(node.list_pending().len(), chain.len());
        assert!((collect_ids(&chain).iter()).all(|id| node.get_sealed_ids().contains(id)));
    }
}

#[test]
fn ancestors_from_a_rolled_back_committed_eb_that_have_landed_again_expire_no_descendant() {
    for is_confirmed in [false, true] {
        let (mut node, [grandparent, parent, child]) = crash_during_rollback_of_chain();
        node.add_body(&[&grandparent, &parent]);
        if is_confirmed {
            node.confirm_tip();
        }
        node.set_problems([]);
        node.advance_seconds(60);
        assert_eq!(node.list_pending(), [child.id()]);
        assert!(!node.has_admission(&parent));
    }
}

fn assert_orphan_becomes_final_after_crash(include_parent: fn(&mut TestNode, &Transaction)) {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let parent = network.create_payment(0);
    let child = network.create_child(&parent);
    include_parent(&mut node, &parent);
    node.submit_transaction(&child).unwrap();
    let synced_admissions = node.store.admissions.clone();
    node.chain.unconfirmed.clear();
    node.add_body(&[&create_bid(&network, 0, 200)]);
    node.store.admissions = synced_admissions;
    node.restart_mempool();
    node.set_problems([]);
    for _ in 0..3 {
        node.add_body(&[]);
        node.confirm_tip();
        node.advance_seconds(60);
    }
    assert!(
        node.get_expiry(&child).unwrap().is_final,
        "the expiry of the child is not final"
    );
}

/// The root has 2^40 paths to each of the last descendants.
#[test]
fn a_restart_resumes_two_chains_that_pay_each_other_below_a_script() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let [root, _] = crate::scripts::create_mints(&network);
    let mut parents = [root, network.create_payment(1)];
    let output = surge_ledger::Output::new(
        &network.wallet_address,
        &surge_ledger::Value::from_coin(2_000_000),
    );
    for depth in 0..42 {
        for parent in &parents {
            node.submit_transaction(parent).unwrap();
        }
        parents = [0, 1].map(|index| {
            let builder = begin_child(&[&parents[index]]).add_output(output.clone());
            let reference = parents[1 - index].id().get_output_reference(0);
            network.sign_transaction(match depth {
                0 => builder,
                _ => builder.add_input(reference, &output),
            })
        });
    }
    node.restart_mempool();
    node.set_problems([]);
    node.advance_seconds(2);
    assert_eq!(node.list_pending().len(), 84);
}

#[test]
fn a_resubmitted_child_of_an_uncommitted_eb_keeps_its_parent_across_a_restart() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let parent = network.create_payment(0);
    let chain = [parent.clone(), network.create_child(&parent)];
    let data = network.create_endorser_block(0, &chain);
    node.add_bundle(data.bundles[0].clone());
    node.announce_endorser_block(&data);
    node.submit_transaction(&chain[1]).unwrap();
    node.restart_mempool();
    node.roll_back_chain();
    node.set_problems([]);
    node.advance_seconds(7);
    assert_eq!(node.get_sealed_ids(), collect_ids(&chain));
}

/// Announces an EB with a chain of `length` transactions, and returns that chain and its next child.
fn announce_chain(node: &mut TestNode, length: usize, reference_count: usize) -> Vec<Transaction> {
    let mut chain = vec![node.network.create_payment(0)];
    for index in 0..length {
        let builder = node.network.funds[3_000..][..reference_count].iter().fold(
            begin_child(&[&chain[index]]),
            |builder, (reference, output)| builder.add_reference_input(*reference, output),
        );
        chain.push(node.network.sign_transaction(builder));
    }
    let data = node.network.create_endorser_block(0, &chain[..length]);
    for bundle in &data.bundles {
        node.add_bundle(bundle.clone());
    }
    node.announce_endorser_block(&data);
    chain
}

/// Submits `batch` and then the last of `chain`, which must be stored with all of `chain`.
fn assert_chain_is_stored(node: &mut TestNode, mut batch: Vec<Transaction>, chain: &[Transaction]) {
    batch.extend(chain.last().cloned());
    let answers = crate::postponement::submit_batch(node, batch.clone());
    assert_eq!(answers.iter().flatten().count(), batch.len(), "{answers:?}");
    let stored = chain.iter().filter(|ancestor| node.has_admission(ancestor));
    assert_eq!(stored.count(), chain.len(), "an ancestor has no record");
}

#[test]
fn announced_ancestors_are_stored_although_the_work_budget_is_empty() {
    let network = create_network();
    for is_resubmission in [false, true] {
        let mut node = TestNode::new(&network);
        let mut chain = announce_chain(&mut node, 100, 10);
        chain.pop_if(|_| is_resubmission);
        let batch = Vec::from_iter((1..60).map(|index| create_costly(&network, index)));
        assert_chain_is_stored(&mut node, batch, &chain);
        node.restart_mempool();
        node.roll_back_chain();
        node.set_problems([]);
        node.advance_seconds(7);
        assert!(node.list_pending().contains(&chain.last().unwrap().id()));
    }
}

#[test]
fn announced_ancestors_are_stored_although_they_exceed_a_full_work_budget() {
    let mut node = TestNode::new(&create_network());
    let chain = announce_chain(&mut node, 1_500, 10);
    assert_chain_is_stored(&mut node, Vec::new(), &chain);
}

#[test]
fn announced_ancestors_are_stored_although_finding_their_root_exceeds_the_work_budget() {
    let mut node = TestNode::new(&create_network());
    let chain = announce_chain(&mut node, 1_000, 150);
    assert_chain_is_stored(&mut node, Vec::new(), &chain);
}

#[test]
fn an_announced_parent_is_stored_although_its_bundle_is_only_on_disk() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let parent = network.create_payment(0);
    let data = network.create_endorser_block(0, std::slice::from_ref(&parent));
    let object = surge_core::Object::Bundle(data.bundles[0].bundle.clone());
    node.store.objects.insert(object.key(), object);
    node.announce_endorser_block(&data);
    node.submit_transaction(&network.create_child(&parent))
        .unwrap();
    assert!(
        node.has_admission(&parent),
        "the child was admitted without its parent"
    );
}

/// Does what [`announce_chain`] does, but leaves the bundles only on disk.
fn announce_stored_chain(node: &mut TestNode, length: usize) -> Vec<Transaction> {
    let chain = announce_chain(node, length, 0);
    node.restart_mempool();
    node.set_problems([]);
    node.publish_views();
    chain
}

#[test]
fn announced_ancestors_are_read_from_many_stored_bundles() {
    for is_resubmission in [false, true] {
        let mut node = TestNode::new(&create_network());
        let mut chain = announce_stored_chain(&mut node, 500);
        chain.pop_if(|_| is_resubmission);
        assert_chain_is_stored(&mut node, Vec::new(), &chain);
    }
}

#[test]
fn a_child_is_refused_while_the_bundle_of_its_announced_parent_is_unreadable() {
    let mut node = TestNode::new(&create_network());
    let chain = announce_stored_chain(&mut node, 1);
    node.store.fail_read_after(0);
    let result = node.submit_transaction(&chain[1]);
    assert!(
        matches!(result, Err(SubmitError::Overloaded { .. })),
        "{result:?}"
    );
    node.advance_seconds(2);
    assert_chain_is_stored(&mut node, Vec::new(), &chain);
}

#[test]
fn an_interrupted_traversal_tracks_nothing_of_a_lost_endorser_block() {
    let mut node = TestNode::new(&create_network());
    let chain = announce_chain(&mut node, 500, 150);
    let (id, client) = (surge_core::SubmissionId(0), surge_core::ClientKey(0));
    (node.mempool).submit(&mut node.effects, id, client, chain[500].clone());
    node.roll_back_chain();
    node.advance_seconds(2);
    assert!(matches!(node.answers[..], [Err(_)]), "{:?}", node.answers);
    assert!(node.store.admissions.is_empty());
}
