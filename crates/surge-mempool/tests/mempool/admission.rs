//! Answers to clients, replacement and overload.

use surge_consensus::{ChainRule, testing::TestNetwork, verify_bundles};
use surge_core::{ClientKey, SubmissionId, SubmitError};
use surge_ledger::{
    Credential, Output, RewardAddress, StakeAction, TransactionBuilder, TransactionError, Value,
    verify_transaction,
};

use crate::node::*;

#[test]
fn a_submission_and_its_repetition_are_answered_only_when_durable() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let payment = network.create_payment(0);
    node.is_disk_paused = true;
    for id in 0..2 {
        node.mempool.submit(
            &mut node.effects,
            SubmissionId(id),
            ClientKey(0),
            payment.clone(),
        );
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
fn a_higher_fee_replaces_a_conflict_and_its_child_until_it_is_bundled() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let create_conflict =
        |percent| network.sign_transaction(network.begin_payment(0).set_fee_percent(percent));
    let first = create_conflict(100);
    let child = network.create_child(&first);
    node.submit_transaction(&first).unwrap();
    node.submit_transaction(&child).unwrap();
    assert!(matches!(
        node.submit_transaction(&create_conflict(210)),
        Err(SubmitError::Conflict(_))
    ));
    let winner = create_conflict(230);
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
        node.submit_transaction(&create_conflict(900)),
        Err(SubmitError::Conflict(_))
    ));

    node.add_body(&[&winner]);
    node.confirm_tip();
    node.advance_seconds(6);
    assert!(node.get_expiry(&first).unwrap().is_final && node.get_expiry(&child).unwrap().is_final);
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

#[test]
fn a_changed_fee_applies_before_the_first_block_of_its_epoch() {
    for fee_per_byte in [40, 48] {
        let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
        let config = &network.config;
        let epoch_slots = config.consensus.epoch_length_slots;
        let mut node = TestNode::new(&network);
        node.add_body(&[&network.create_fee_endorsement(fee_per_byte)]);
        node.effects.now = config.get_slot_start(epoch_slots);
        node.add_body(&[]);

        for (fund_index, slot, expected) in [
            (1, 2 * epoch_slots - 1, 44),
            (2, 2 * epoch_slots, fee_per_byte),
        ] {
            node.effects.now = config.get_slot_start(slot);
            // The API reports this context.
            let context = node
                .chain
                .tip()
                .praos
                .get_epoch_context(config, slot)
                .unwrap();
            assert_eq!(context.parameters.ledger.fee_per_byte, expected);
            let sign_payment = |fee| {
                let built = network
                    .begin_payment(fund_index)
                    .add_output(Output::new(
                        &network.wallet_address,
                        &Value::from_coin(network.funds[0].1.coin() - fee),
                    ))
                    .build_with_fee(fee, &[&network.wallet_key]);
                verify_transaction(&built.bytes).unwrap()
            };
            let min_fee = context
                .parameters
                .ledger
                .compute_min_fee(sign_payment(200_000).size(), 0);
            assert!(matches!(
                node.submit_transaction(&sign_payment(min_fee - 1)),
                Err(SubmitError::Invalid(TransactionError::FeeTooSmall { .. }))
            ));
            node.submit_transaction(&sign_payment(min_fee)).unwrap();
        }
    }
}

#[test]
fn transactions_that_expire_without_a_fee_do_not_block_admission() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    for index in 1..3_600 {
        let builder = network.begin_payment(index).set_ttl(node.get_slot() + 1);
        let transaction = network.sign_transaction(builder.pad_to(16_000));
        let result = node.submit_transaction(&transaction);
        assert!(result.is_ok() || index > 1_000, "{result:?}");
        if index % 100 == 0 {
            node.effects.now += 5 * STEP;
            node.advance_step();
        }
    }
    node.advance_seconds(30);
    node.submit_transaction(&network.create_payment(0)).unwrap();
}

/// Returns a child of `parent` of `size` bytes that declares ten times the minimum fee.
fn create_urgent_child(network: &TestNetwork, parent: &Transaction, size: usize) -> Transaction {
    let (reference, output) = parent.iter_outputs().last().unwrap();
    let builder = TransactionBuilder::new().add_input(reference, &output.to_output());
    network.sign_transaction(builder.set_fee_percent(1_000).pad_to(size))
}

/// Submits a chain of four 16 kB descendants of `root`, and returns the admitted bytes.
fn submit_descendants(node: &mut TestNode, root: Transaction) -> usize {
    let mut parent = root;
    let sizes = (0..4).map_while(|_| {
        parent = create_urgent_child(&node.network, &parent, 16_000);
        node.submit_transaction(&parent).ok()?;
        Some(parent.size())
    });
    sizes.sum()
}

#[test]
fn descendants_of_expiring_or_invalid_transactions_do_not_block_admission() {
    let network = create_network();
    let create_expiring = |index| network.sign_transaction(network.begin_payment(index).set_ttl(1));
    type AddRoot<'a> = &'a dyn Fn(&mut TestNode, usize) -> Transaction;
    let add_roots: [AddRoot; 3] = [
        &|node, index| {
            let root = create_expiring(index);
            node.submit_transaction(&root).ok();
            root
        },
        &|node, index| {
            let root = create_expiring(index);
            node.receive_transactions(std::slice::from_ref(&root));
            root
        },
        &|node, index| {
            let root = network.create_child(&network.create_payment(index));
            node.receive_transactions(std::slice::from_ref(&root));
            root
        },
    ];
    let expected_ranges = [7_900_000..8_100_000, 7_900_000..8_100_000, 0..1];
    for (add_root, expected_range) in add_roots.into_iter().zip(expected_ranges) {
        let mut node = TestNode::new(&network);
        let sizes = (2..450).map(|index| {
            let root = add_root(&mut node, index);
            submit_descendants(&mut node, root)
        });
        let admitted_bytes: usize = sizes.sum();
        assert!(
            expected_range.contains(&admitted_bytes),
            "{admitted_bytes} bytes admitted"
        );
        let payment = network.create_payment(0);
        node.submit_transaction(&payment).unwrap();
        node.submit_transaction(&network.create_child(&payment))
            .unwrap();
        let outbidding = network.sign_transaction(network.begin_payment(1).set_fee_percent(120));
        node.submit_transaction(&outbidding).unwrap();
        node.advance_seconds(1);
        assert_eq!(node.get_sealed_ids()[0], outbidding.id());
    }
}

#[test]
fn expired_descendants_do_not_accumulate_up_to_the_memory_limit() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let mut admitted_bytes = 0;
    for index in 1..1_200 {
        let builder = network.begin_payment(index).set_ttl(node.get_slot() + 1);
        let root = network.sign_transaction(builder);
        node.receive_transactions(std::slice::from_ref(&root));
        admitted_bytes += submit_descendants(&mut node, root);
        if index % 120 == 0 {
            node.advance_seconds(140);
            node.add_body(&[]);
            node.advance_seconds(200);
            assert_eq!(node.get_metric("mempool_pending_transactions"), 0);
        }
    }
    assert!(
        (28_000_000..36_100_000).contains(&admitted_bytes),
        "{admitted_bytes} bytes admitted"
    );
    let payment = network.create_payment(0);
    node.receive_transactions(std::slice::from_ref(&payment));
    node.submit_transaction(&network.create_child(&payment))
        .unwrap();
}

#[test]
fn chain_regains_its_fee_rank_once_its_expiring_ancestor_is_included() {
    let network = create_slow_network();
    let mut node = TestNode::new(&network);
    let root = network.sign_transaction(network.begin_payment(0).set_ttl(110));
    let child = network.create_child(&root);
    node.submit_transaction(&root).unwrap();
    node.submit_transaction(&child).unwrap();
    node.advance_seconds(1);
    node.add_body(&[&root]);
    node.submit_transaction(&network.create_payment(1)).unwrap();
    let grandchild = create_urgent_child(&network, &child, 500);
    node.submit_transaction(&grandchild).unwrap();
    node.advance_seconds(1);
    assert_eq!(node.get_sealed_ids()[2], grandchild.id());
}

#[test]
fn a_spent_input_is_asserted_only_with_evidence_of_the_majority() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let (payment, conflicting) = (network.create_payment(0), create_bid(&network, 0, 200));
    node.add_body(&[&payment]);
    node.confirm_tip();
    assert!(matches!(
        node.submit_transaction(&conflicting),
        Err(SubmitError::Invalid(_))
    ));
    node.set_problems([surge_core::Problem::Lagging]);
    assert!(matches!(
        node.submit_transaction(&conflicting),
        Err(SubmitError::ExecutionPending(_))
    ));
    node.set_problems([surge_core::Problem::NoMajorityEvidence]);
    assert!(matches!(
        node.submit_transaction(&conflicting),
        Err(SubmitError::ChainUnverified(_))
    ));
    node.submit_transaction(&payment).unwrap();
    node.submit_transaction(&network.create_payment(1)).unwrap();
}

#[test]
fn a_replaced_transaction_stays_expired_after_a_restart() {
    let network = create_network();
    // The order of revalidation follows the ids, which differ for each `fund_index`.
    for fund_index in 0..8 {
        let mut node = TestNode::new(&network);
        let [original, replacement] =
            [100, 200].map(|fee_percent| create_bid(&network, fund_index, fee_percent));
        node.submit_transaction(&original).unwrap();
        node.submit_transaction(&replacement).unwrap();
        node.restart_mempool();
        node.publish_views();
        node.set_problems([]);
        node.advance_seconds(7);
        assert_eq!(node.list_pending(), [replacement.id()]);
        assert!(node.get_expiry(&original).is_some());
    }
}

#[test]
fn a_replaced_transaction_stays_expired_while_the_work_budget_defers_its_replacement() {
    let network = create_network();
    let originals = create_payments(&network, 0..150);
    let replacements = Vec::from_iter((0..150).map(|index| create_costly(&network, index)));
    let mut node = TestNode::new(&network);
    for (original, replacement) in originals.iter().zip(&replacements) {
        node.submit_transaction(original).unwrap();
        node.submit_transaction(replacement).unwrap();
        node.advance_step();
    }
    node.restart_mempool();
    node.publish_views();
    node.set_problems([]);
    node.advance_seconds(7);
    let readmitted = (originals.iter()).filter(|original| node.get_expiry(original).is_none());
    assert_eq!(readmitted.count(), 0);
    let sort_ids = std::collections::BTreeSet::from_iter;
    assert!(sort_ids(node.list_pending()) == sort_ids(collect_ids(&replacements)));

    // The spend of a reference input invalidates every replacement.
    node.add_body(&[&network.create_payment(3_000)]);
    node.advance_seconds(12);
    assert!(sort_ids(node.list_pending()) == sort_ids(collect_ids(&originals)));
}
