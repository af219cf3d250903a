//! Plutus scripts run in jobs, before admission and before selection.

use std::sync::Arc;

use surge_consensus::{Bundle, VerifiedBundle, testing::TestNetwork, verify_bundles};
use surge_core::{ClientKey, SubmissionId, SubmitError, testing::MemoryStore};
use surge_ledger::{
    ExUnits, ExecutionParameters, PlutusError, ProtocolVersion, TransactionBuilder,
    TransactionError, costly::CostlyScript,
};

use crate::node::*;

pub const UNITS: ExUnits = ExUnits {
    memory: 100_000,
    steps: 100_000_000,
};

fn begin_mint(
    network: &TestNetwork,
    fund_index: usize,
    script: &CostlyScript,
) -> TransactionBuilder {
    script.add_to(
        network.begin_payment(fund_index),
        network.funds[fund_index].0,
    )
}

/// Returns a transaction whose script succeeds, and one whose script fails.
pub fn create_mints(network: &TestNetwork) -> [Transaction; 2] {
    [
        (0, CostlyScript::create_succeeding(UNITS)),
        (1, CostlyScript::create_failing(UNITS)),
    ]
    .map(|(index, script)| network.sign_transaction(begin_mint(network, index, &script)))
}

/// Returns a payment, and a transaction with a script that spends its change.
fn create_script_child(network: &TestNetwork) -> [Transaction; 2] {
    let parent = network.create_payment(0);
    [parent.clone(), create_child_mint(network, &parent)]
}

pub fn create_child_mint(network: &TestNetwork, parent: &Transaction) -> Transaction {
    let (collateral, _) = parent.iter_outputs().last().unwrap();
    let script = CostlyScript::create_succeeding(UNITS);
    network.sign_transaction(script.add_to(begin_child(&[parent]), collateral))
}

/// Returns a transaction with a script that spends fund `fund_index` and reads fund `read_index`.
pub fn create_script_reader(
    network: &TestNetwork,
    fund_index: usize,
    read_index: usize,
) -> Transaction {
    let (reference, output) = &network.funds[read_index];
    let builder = begin_mint(network, fund_index, &CostlyScript::create_succeeding(UNITS));
    network.sign_transaction(builder.add_reference_input(*reference, output))
}

pub fn create_bundle(
    network: &TestNetwork,
    pool_index: usize,
    transactions: &[Transaction],
) -> Arc<VerifiedBundle> {
    let encodings = transactions
        .iter()
        .map(|transaction| transaction.bytes().clone());
    let key = &network.pools[pool_index].keys.node_key;
    let bundle = Bundle::sign_for_version(
        &network.config,
        ProtocolVersion::V2,
        key,
        0,
        false,
        encodings.collect(),
    );
    verify_bundles(&network.config, &[bundle])
        .remove(0)
        .unwrap()
}

#[test]
fn a_child_that_is_submitted_at_once_shares_the_verdict_of_its_parents_script() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let chains =
        create_mints(&network).map(|parent| [parent.clone(), network.create_child(&parent)]);
    for (transaction, id) in chains.as_flattened().iter().zip(0..) {
        node.mempool.submit(
            &mut node.effects,
            SubmissionId(id),
            ClientKey(0),
            transaction.clone(),
        );
    }
    node.advance_seconds(5);
    assert!(
        matches!(
            node.answers[..],
            [
                Ok(()),
                Ok(()),
                Err(SubmitError::Invalid(TransactionError::Plutus(
                    PlutusError::ScriptFailed(_)
                ))),
                Err(SubmitError::Invalid(TransactionError::MissingInput(_))),
            ]
        ),
        "{:?}",
        node.answers
    );
    assert_eq!(node.get_sealed_ids(), collect_ids(&chains[0]));
    assert_eq!(node.select_body(40_000), collect_ids(&chains[0]));
}

#[test]
fn selection_takes_a_bundled_transaction_only_after_a_job_has_confirmed_its_flag() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let [valid, failing] = create_mints(&network);
    let forfeiture = network.sign_transaction(
        begin_mint(&network, 1, &CostlyScript::create_failing(UNITS)).forfeit_collateral(),
    );
    node.add_bundle(create_bundle(
        &network,
        1,
        &[failing.clone(), valid.clone()],
    ));
    assert_eq!(node.select_body(40_000), []);
    node.process_outputs();
    assert_eq!(node.select_body(40_000), [valid.id()]);
    assert!(
        node.submit_transaction(&network.create_child(&failing))
            .is_err()
    );

    node.add_bundle(create_bundle(&network, 2, &[forfeiture]));
    node.process_outputs();
    assert_eq!(node.select_body(40_000).len(), 2);
    // This validates the EB with its scripts.
    node.announce_endorser_block(&node.select_endorser_block(1_000_000).unwrap());
}

#[test]
fn a_bundled_script_runs_once_its_parent_has_arrived() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let [parent, child] = create_script_child(&network);
    for transaction in [&child, &parent] {
        node.add_bundle(create_bundle(
            &network,
            1,
            std::slice::from_ref(transaction),
        ));
        node.advance_seconds(2);
    }
    assert_eq!(node.select_body(40_000), [parent.id(), child.id()]);
}

#[test]
fn the_failing_scripts_of_one_origin_do_not_delay_another() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let script = CostlyScript::create_failing(ExUnits {
        memory: 1_000,
        steps: 10_000_000_000,
    });
    let spam = Vec::from_iter(
        (10..40).map(|index| network.sign_transaction(begin_mint(&network, index, &script))),
    );
    let [valid, _] = create_mints(&network);
    for (pool_index, transactions) in [&spam[..15], &spam[15..], std::slice::from_ref(&valid)]
        .into_iter()
        .enumerate()
    {
        node.add_bundle(create_bundle(&network, pool_index, transactions));
    }
    for _ in 0..3 {
        let result = node
            .effects
            .poll_job()
            .unwrap()
            .run(&MemoryStore::default());
        node.mempool.handle_job_result(&mut node.effects, result);
    }
    assert_eq!(node.select_body(40_000), [valid.id()]);
}

#[test]
fn scripts_beyond_the_room_of_ebs_refuse_only_new_scripts() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let script = CostlyScript::create_succeeding(ExecutionParameters::default().get_max_units());
    let create_mint = |index| network.sign_transaction(begin_mint(&network, index, &script));
    let pending = create_mint(0);
    node.effects.limits.mempool.max_eb_script_work = 2 * pending.get_script_work();
    node.effects.limits.mempool.script_work_per_s = pending.get_script_work() / 2;
    node.submit_transaction(&pending).unwrap();
    node.add_bundle(create_bundle(
        &network,
        1,
        &Vec::from_iter((1..20).map(create_mint)),
    ));
    node.advance_seconds(3);
    node.receive_transactions(&create_payments(&network, 100..200));
    assert_eq!(node.select_all().len(), 102);

    node.announce_endorser_block(&node.select_endorser_block(u64::MAX).unwrap());
    node.advance_seconds(1);
    assert!(matches!(
        node.submit_transaction(&create_mint(20)),
        Err(SubmitError::Overloaded { .. })
    ));
    node.submit_transaction(&pending).unwrap();
    node.submit_transaction(&network.create_payment(21))
        .unwrap();
}

#[test]
fn the_failing_scripts_of_one_client_neither_exclude_nor_delay_another() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let script = CostlyScript::create_failing(ExUnits {
        memory: 1_000,
        steps: 10_000_000_000,
    });
    let failing = network.sign_transaction(begin_mint(&network, 10, &script));
    let [valid, _] = create_mints(&network);
    let submissions =
        std::iter::repeat_n((ClientKey(0), failing), 1_000).chain([(ClientKey(1), valid)]);
    for ((client, transaction), id) in submissions.zip(0..) {
        node.mempool
            .submit(&mut node.effects, SubmissionId(id), client, transaction);
    }
    node.advance_seconds(1);
    assert_eq!(node.answers.len(), 1_001);
    node.answers
        .retain(|answer| !matches!(answer, Err(SubmitError::Overloaded { .. })));
    assert!((10..1_000).contains(&node.answers.len()));
    // Only the job that was already running precedes the valid transaction.
    assert_eq!(node.answers.iter().position(Result::is_ok), Some(1));
}

#[test]
fn a_script_runs_again_if_its_parent_is_admitted_during_the_job() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    for (transaction, id) in create_script_child(&network).into_iter().rev().zip(0..) {
        node.mempool.submit(
            &mut node.effects,
            SubmissionId(id),
            ClientKey(0),
            transaction,
        );
    }
    node.advance_seconds(1);
    assert!(
        matches!(node.answers[..], [Ok(()), Ok(())]),
        "{:?}",
        node.answers
    );
}

#[test]
fn a_script_runs_again_if_a_block_or_a_bundle_brings_its_parent_during_the_job() {
    for is_in_block in [true, false] {
        let network = create_network();
        let mut node = TestNode::new(&network);
        let [parent, child] = create_script_child(&network);
        let (slot, ..) = network.find_leader(node.chain.tip(), node.get_slot() + 2);
        node.effects.now = network.config.get_slot_start(slot - 1);
        (node.mempool).submit(&mut node.effects, SubmissionId(0), ClientKey(0), child);
        let job = node.effects.poll_job().unwrap();
        match is_in_block {
            true => node.add_body(&[&parent]),
            false => node.receive_transactions(&[parent]),
        }
        node.run_job(job);
        node.advance_seconds(1);
        assert!(matches!(node.answers[..], [Ok(())]), "{:?}", node.answers);
    }
}

#[test]
fn the_cheap_scripts_of_a_client_do_not_exclude_its_urgent_script() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let script = CostlyScript::create_succeeding(ExecutionParameters::default().get_max_units());
    let mints = Vec::from_iter((0..=200).map(|index| {
        let fee_percent = if index == 200 { 400 } else { 100 };
        network.sign_transaction(begin_mint(&network, index, &script).set_fee_percent(fee_percent))
    }));
    for (mint, id) in mints.iter().zip(0..) {
        (node.mempool).submit(
            &mut node.effects,
            SubmissionId(id),
            ClientKey(0),
            mint.clone(),
        );
    }
    node.advance_step();
    assert!(node.has_admission(&mints[200]));
    assert!(!node.has_admission(&mints[199]));
}

#[test]
fn a_submission_whose_script_has_waited_for_seconds_is_refused() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let script = CostlyScript::create_succeeding(UNITS);
    let mints = [0, 1].map(|index| network.sign_transaction(begin_mint(&network, index, &script)));
    for (mint, id) in mints.iter().zip(0..) {
        (node.mempool).submit(
            &mut node.effects,
            SubmissionId(id),
            ClientKey(0),
            mint.clone(),
        );
    }
    node.effects.now += std::time::Duration::from_secs(3);
    node.process_outputs();
    assert!(
        matches!(
            node.answers[..],
            [Ok(()), Err(SubmitError::Overloaded { .. })]
        ),
        "{:?}",
        node.answers
    );
    assert!(!node.has_admission(&mints[1]));
    node.submit_transaction(&mints[1]).unwrap();
}

#[test]
fn a_child_is_admitted_while_the_check_of_its_bundled_parent_backs_off() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let [grandparent, parent] = create_script_child(&network);
    let child = network.create_child(&parent);
    node.add_bundle(create_bundle(&network, 1, &[parent]));
    node.advance_seconds(2);
    node.add_bundle(create_bundle(&network, 1, &[grandparent]));
    node.mempool
        .submit(&mut node.effects, SubmissionId(0), ClientKey(0), child);
    node.advance_seconds(1);
    assert!(matches!(node.answers[..], [Ok(())]), "{:?}", node.answers);
}

#[test]
fn a_late_parent_ends_the_backoff_of_a_bundled_script() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let [parent, child] = create_script_child(&network);
    node.add_bundle(create_bundle(&network, 1, std::slice::from_ref(&child)));
    node.advance_seconds(2);
    node.add_bundle(create_bundle(&network, 1, std::slice::from_ref(&parent)));
    node.advance_step();
    assert_eq!(node.select_body(40_000), [parent.id(), child.id()]);
}

#[test]
fn a_node_bundles_the_parent_of_a_script_itself_once_producers_skip_it() {
    for has_scripts in [true, false] {
        let network = create_network();
        let mut node = TestNode::new(&network);
        let [parent, script_child] = create_script_child(&network);
        let child = match has_scripts {
            true => script_child,
            false => network.create_child(&parent),
        };
        node.receive_transactions(std::slice::from_ref(&parent));
        node.submit_transaction(&child).unwrap();
        node.advance_seconds(3);
        assert_eq!(node.get_sealed_ids(), [child.id()]);
        let data = network.create_endorser_block(node.get_slot(), &[network.create_payment(1)]);
        node.add_bundle(data.bundles[0].clone());
        node.announce_endorser_block(&data);
        node.advance_seconds(2);
        assert_eq!(node.get_sealed_ids().contains(&parent.id()), has_scripts);
    }
}
