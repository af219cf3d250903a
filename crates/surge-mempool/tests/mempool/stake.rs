//! Transactions whose validity depends on the state of stake accounts.

use surge_consensus::{ChainRule, testing::TestNetwork};
use surge_core::{AdmissionStatus, SubmitError};
use surge_ledger::{Credential, StakeAction, TransactionError};

use crate::{dependencies::add_registration, node::*};

fn create_registration(node: &TestNode, fund_index: usize) -> Transaction {
    let network = &node.network;
    network.sign_transaction(add_registration(network.begin_payment(fund_index), network))
}

#[test]
fn a_certificate_expires_with_the_block_that_invalidates_it() {
    let mut node = TestNode::new(&create_network());
    let [loser, winner] = [0, 1].map(|index| create_registration(&node, index));
    node.submit_transaction(&loser).unwrap();
    node.add_body(&[&winner]);
    assert!(node.get_expiry(&loser).is_some());
    node.roll_back_chain();
    assert_eq!(node.get_expiry(&loser), None);
}

#[test]
fn expiries_that_never_become_final_hold_a_bounded_share_of_memory_and_disk() {
    const MAX_TRACKED_BYTES: usize = 160_000;
    let network = create_network();
    let mut node = TestNode::new(&network);
    node.effects.limits.mempool.max_tracked_bytes = MAX_TRACKED_BYTES as u64;
    let mut unpaid = Vec::new();
    for round in 0..30 {
        let [mut parent, winner] = [0, 1].map(|offset| {
            let action = StakeAction::Register {
                credential: Credential::Key(surge_crypto::Hash28([round as u8; 28])),
                deposit: None,
            };
            let builder = network.begin_payment(2 * round + offset);
            network.sign_transaction(builder.add_stake_action(action).add_deposit(2_000_000))
        });
        for _ in 0..4 {
            node.submit_transaction(&parent).unwrap();
            unpaid.push(parent.clone());
            parent = network.sign_transaction(begin_child(&[&parent]).pad_to(15_000));
        }
        node.add_body(&[&winner]);
        node.advance_seconds(25);
        node.add_body(&[]);
        // The first rounds need no confirmation to free their memory.
        if round >= 10 {
            node.confirm_tip();
        }
    }
    for fund_index in [100, 101] {
        node.advance_seconds(15);
        node.submit_transaction(&network.create_payment(fund_index))
            .unwrap();
        node.restart_mempool();
        node.set_problems([]);
    }
    // A deregistration would let them land.
    assert!((unpaid.iter()).all(|transaction| !node.get_expiry(transaction).unwrap().is_final));
    let stored_bytes: usize = (node.store.admissions.values())
        .filter(|admission| admission.status != AdmissionStatus::Pending)
        .map(|admission| admission.bytes.len())
        .sum();
    assert!(
        (MAX_TRACKED_BYTES..3 * MAX_TRACKED_BYTES).contains(&stored_bytes),
        "stored_bytes is {stored_bytes}"
    );
}

#[test]
fn a_certificate_is_checked_after_those_of_its_pending_ancestors() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let registration = create_registration(&node, 0);
    let parent = network.create_child(&registration);
    node.submit_transaction(&registration).unwrap();
    node.submit_transaction(&parent).unwrap();
    let repeated = network.sign_transaction(add_registration(begin_child(&[&parent]), &network));
    let result = node.submit_transaction(&repeated);
    assert!(
        matches!(
            result,
            Err(SubmitError::Invalid(TransactionError::Stake(_)))
        ),
        "{result:?}"
    );

    let delegation = network.sign_transaction(begin_child(&[&parent]).add_stake_action(
        StakeAction::Delegate {
            credential: network.wallet_address.payment_credential(),
            pool_id: network.pools[0].genesis_pool.id,
        },
    ));
    node.submit_transaction(&delegation).unwrap();
    node.add_body(&[]);
    node.advance_seconds(5);
    let expected_ids = collect_ids([&registration, &parent, &delegation]);
    assert_eq!(node.list_pending(), expected_ids);
    assert_eq!(node.select_body(40_000), expected_ids);
}

#[test]
fn an_idle_node_admits_a_chain_of_registrations_of_different_accounts() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let mut parent = network.create_payment(0);
    for index in 0..200 {
        let action = StakeAction::Register {
            credential: Credential::Key(surge_crypto::Hash28([index; 28])),
            deposit: None,
        };
        node.submit_transaction(&parent).unwrap();
        parent = network.sign_transaction(
            begin_child(&[&parent])
                .add_stake_action(action)
                .add_deposit(2_000_000),
        );
    }
}

/// Returns a node with a chain of 12,000 old expiries, which take `percent` of `max_tracked_bytes`.
fn create_old_chain(percent: u64) -> (TestNode, Vec<Transaction>) {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let mut chain = vec![create_registration(&node, 0)];
    for index in 0..12_000 {
        node.submit_transaction(&chain[index]).unwrap();
        let mut builder = begin_child(&[&chain[index]]);
        if index % 1_000 == 0 {
            let (reference, output) = &network.funds[2 + index / 1_000];
            builder = builder.add_input(*reference, output);
        }
        chain.push(network.sign_transaction(builder));
    }
    chain.pop();
    let chain_bytes: usize = chain.iter().map(|transaction| transaction.size()).sum();
    node.effects.limits.mempool.max_tracked_bytes = chain_bytes as u64 * 100 / percent;
    node.add_body(&[&create_registration(&node, 1)]);
    node.confirm_tip();
    node.advance_seconds(10);
    (node, chain)
}

/// Asserts that such a chain is final within 20 s of a confirmed spend of its input.
fn assert_old_chain_becomes_final(percent: u64) {
    let (mut node, chain) = create_old_chain(percent);
    node.add_body(&[&node.network.create_payment(0)]);
    node.confirm_tip();
    node.advance_seconds(20);
    let is_final = |transaction| node.get_expiry(transaction).unwrap().is_final;
    assert!(chain.iter().all(is_final), "the chain is not final");
}

#[test]
fn old_expiries_within_their_share_of_memory_become_final_in_time() {
    assert_old_chain_becomes_final(36);
}

#[test]
fn a_flood_of_small_expiries_is_deleted_within_seconds() {
    let (node, _) = create_old_chain(1_000);
    let admissions = node.store.admissions.values();
    let stored_count = admissions
        .filter(|admission| !admission.bytes.is_empty())
        .count();
    assert!(stored_count < 2_000, "stored_count is {stored_count}");
}

#[test]
fn a_stale_read_of_an_evicted_expiry_does_not_delete_the_bytes_of_its_new_admission() {
    let mut node = TestNode::new(&create_network());
    let [first, second, winner] = [0, 1, 2].map(|index| create_registration(&node, index));
    let [replaced, replacement] =
        [100, 200].map(|fee_percent| create_bid(&node.network, 3, fee_percent));
    for transaction in [&first, &second, &replaced, &replacement] {
        node.submit_transaction(transaction).unwrap();
    }
    node.add_body(&[&winner]);
    node.confirm_tip();
    node.effects.limits.mempool.max_tracked_bytes = 300;
    node.effects.now += STEP;
    node.mempool.handle_tick(&mut node.effects, node.load);
    let mut stale_results = Vec::new();
    while let Some(job) = node.effects.poll_job() {
        stale_results.push(job.run(&node.store));
    }
    node.add_body(&[&replaced]);
    node.submit_transaction(&replaced).unwrap();
    (0..2).for_each(|_| node.add_body(&[]));
    for result in stale_results {
        node.mempool.handle_job_result(&mut node.effects, result);
    }
    node.process_outputs();
    assert_eq!(node.get_expiry(&replaced), None);
}

/// Returns a node that has just loaded a chain of delegations, and that chain.
fn restart_with_pending_delegations() -> (TestNode, Vec<Transaction>) {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let mut parent = network.sign_transaction(add_registration(network.begin_payment(0), &network));
    node.add_body(&[&parent]);
    node.confirm_tip();
    let delegation_count = 200;
    let mut delegations = Vec::new();
    for _ in 0..delegation_count {
        let action = StakeAction::Delegate {
            credential: network.wallet_address.payment_credential(),
            pool_id: network.pools[0].genesis_pool.id,
        };
        let (reference, output) = &network.funds[delegations.len() + 1];
        let builder = begin_child(&[&parent]).add_input(*reference, output);
        parent = network.sign_transaction(builder.add_stake_action(action));
        // Admission is retried for up to 5 s while its work budget refills.
        let is_admitted = (0..50).any(|_| {
            node.submit_transaction(&parent)
                .inspect_err(|_| node.advance_step())
                .is_ok()
        });
        assert!(is_admitted);
        delegations.push(parent.clone());
    }
    node.advance_step();
    assert_eq!(node.list_pending().len(), delegation_count);

    node.restart_mempool();
    node.set_problems([]);
    let is_loaded = (0..3_000).any(|_| {
        node.advance_step();
        !node.mempool.is_loading_admissions()
    });
    assert!(is_loaded);
    node.advance_step();
    (node, delegations)
}

#[test]
fn descendants_that_await_revalidation_hold_their_inputs() {
    let (mut node, delegations) = restart_with_pending_delegations();
    assert_eq!(node.list_pending().len(), delegations.len());
    for fund_index in [delegations.len(), delegations.len() / 2] {
        let rival = create_payments(&node.network, fund_index..fund_index + 1);
        assert!(node.submit_transaction(&rival[0]).is_err());
    }
}

#[test]
fn evicted_expiries_become_final_in_time() {
    assert_old_chain_becomes_final(150);
}

#[test]
fn a_payment_with_a_short_ttl_is_admitted_during_a_flood_of_undecided_expiries() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    node.effects.limits.mempool.max_tracked_bytes = 160_000;
    let submit_payment = |node: &mut TestNode, fund_index| {
        let ttl = node.get_slot() + network.config.count_slots(20_000);
        let builder = network.begin_payment(fund_index).set_ttl(ttl);
        node.submit_transaction(&network.sign_transaction(builder))
    };
    submit_payment(&mut node, 2).unwrap();

    let [mut parent, winner] = [0, 1].map(|index| {
        network.sign_transaction(add_registration(network.begin_payment(index), &network))
    });
    for _ in 0..6 {
        node.submit_transaction(&parent).unwrap();
        parent = network.sign_transaction(begin_child(&[&parent]).pad_to(15_000));
    }
    node.add_body(&[&winner]);
    node.advance_seconds(1);
    node.submit_transaction(&network.create_payment(3)).unwrap();
    submit_payment(&mut node, 4).expect("the payment with a TTL of 20 s was refused");
}

#[test]
fn an_evicted_chain_is_pending_again_within_seconds_also_after_a_restart() {
    for has_restart in [false, true] {
        let network = create_network();
        let mut node = TestNode::new(&network);
        let mut chain = vec![network.create_payment(0)];
        for index in 0..3_000 {
            node.submit_transaction(&chain[index]).unwrap();
            chain.push(network.sign_transaction(begin_child(&[&chain[index]])));
        }
        chain.pop();
        node.add_body(&[&create_bid(&network, 0, 200)]);
        node.effects.limits.mempool.max_tracked_bytes = 100_000;
        node.advance_seconds(1);
        if has_restart {
            node.restart_mempool();
            node.set_problems([]);
            node.advance_seconds(1);
        }
        node.roll_back_chain();
        node.advance_seconds(2);
        assert!(
            node.list_pending().len() == chain.len(),
            "the chain is not pending"
        );
    }
}

#[test]
fn an_expiry_becomes_final_after_its_bytes_were_deleted() {
    assert_expiry_without_bytes_becomes_final(u64::MAX, |_| {});
}

#[test]
fn an_expiry_whose_bytes_were_deleted_becomes_final_after_a_restart() {
    assert_expiry_without_bytes_becomes_final(u64::MAX, |node| {
        node.restart_mempool();
        node.set_problems([]);
    });
}

#[test]
fn a_chain_whose_bytes_were_deleted_becomes_final_after_a_spend_that_precedes_a_restart() {
    let (mut node, chain) = create_old_chain(1_000);
    let synced_admissions = node.store.admissions.clone();
    node.add_body(&[&node.network.create_payment(0)]);
    node.confirm_tip();
    node.store.admissions = synced_admissions;
    node.restart_mempool();
    node.set_problems([]);
    node.advance_seconds(20);
    let is_final = |transaction| node.get_expiry(transaction).unwrap().is_final;
    assert!(chain.iter().all(is_final), "the chain is not final");
}

pub fn assert_expiry_without_bytes_becomes_final(
    max_index_bytes: u64,
    inject_fault: fn(&mut TestNode),
) {
    let network = create_network();
    let mut node = TestNode::new(&network);
    node.effects.limits.mempool.max_expiry_index_bytes = max_index_bytes;
    let registrations = [0, 1, 2].map(|index| {
        network.sign_transaction(add_registration(network.begin_payment(index), &network))
    });
    for loser in &registrations[1..] {
        node.submit_transaction(loser).unwrap();
    }
    node.add_body(&[&registrations[0]]);
    node.confirm_tip();
    node.effects.limits.mempool.max_tracked_bytes = 400;
    node.advance_seconds(15);
    inject_fault(&mut node);
    node.add_body(&Vec::from_iter(&create_payments(&network, 1..3)));
    node.confirm_tip();
    node.advance_seconds(15);
    for loser in &registrations[1..] {
        assert!(
            node.get_expiry(loser).unwrap().is_final,
            "the expiry is not final"
        );
    }
}

#[test]
fn a_bundled_child_that_needs_the_certificate_of_its_pending_parent_is_listed() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let registration =
        network.sign_transaction(add_registration(network.begin_payment(0), &network));
    let action = StakeAction::Delegate {
        credential: network.wallet_address.payment_credential(),
        pool_id: network.pools[0].genesis_pool.id,
    };
    let delegation =
        network.sign_transaction(begin_child(&[&registration]).add_stake_action(action));
    node.receive_transactions(&[registration.clone(), delegation.clone()]);
    node.advance_seconds(1);
    let listed_ids = node.list_pending();
    assert!(listed_ids.contains(&registration.id()));
    assert!(
        listed_ids.contains(&delegation.id()),
        "the delegation is not listed"
    );
    let events = crate::feed::Subscriber::new(&node).read_events(&mut node);
    assert_eq!(
        events,
        [registration, delegation].map(|transaction| ("pending", Some(transaction.id()), None))
    );
}

#[test]
fn an_idle_node_admits_a_chain_of_certificates_of_one_account() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let mut parent = create_registration(&node, 0);
    for index in 0..600 {
        node.submit_transaction(&parent).unwrap();
        let builder = begin_child(&[&parent]);
        parent = network.sign_transaction(match index % 3 {
            0 => builder,
            _ => builder.add_stake_action(StakeAction::Delegate {
                credential: network.wallet_address.payment_credential(),
                pool_id: network.pools[0].genesis_pool.id,
            }),
        });
    }
}

/// Returns a node before the first block of an epoch, a withdrawal of that epoch's new rewards, and
/// its child, which withdraws zero.
fn create_withdrawals_at_epoch_start() -> (TestNode, [Transaction; 2]) {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let mut node = TestNode::new(&network);
    let mut parent = network.create_payment(0);
    node.add_body(&[&parent]);
    node.effects.now = (network.config).get_slot_start(network.config.consensus.epoch_length_slots);
    let (pool, parameters) = (&network.pools[0], &network.genesis.parameters.ledger);
    let address = surge_ledger::RewardAddress {
        network_id: parameters.network_id,
        credential: Credential::Key(pool.genesis_pool.reward_key_hash),
    };
    let withdrawals = [parent.fee(), 0].map(|amount| {
        let builder =
            begin_child(&[&parent]).add_stake_action(StakeAction::Withdraw { address, amount });
        let keys = [&network.wallet_key, &pool.cold_key];
        let built = builder.build(parameters, &network.wallet_address, &keys);
        parent = surge_ledger::verify_transaction(&built.unwrap().bytes).unwrap();
        parent.clone()
    });
    (node, withdrawals)
}

#[test]
fn a_zero_withdrawal_follows_that_of_new_rewards_before_the_first_block_of_the_epoch() {
    let (mut node, withdrawals) = create_withdrawals_at_epoch_start();
    for withdrawal in &withdrawals {
        node.submit_transaction(withdrawal).unwrap();
    }
}

#[test]
fn queries_apply_a_due_epoch_transition() {
    let (mut node, withdrawals) = create_withdrawals_at_epoch_start();
    node.receive_transactions(&withdrawals);
    node.process_outputs();
    assert_eq!(node.list_pending(), collect_ids(&withdrawals));
    node.roll_back_chain();
    assert!(!node.list_pending().contains(&withdrawals[0].id()));
}

#[test]
fn the_feed_applies_a_due_epoch_transition() {
    let (mut node, withdrawals) = create_withdrawals_at_epoch_start();
    node.receive_transactions(&withdrawals);
    assert_eq!(
        crate::feed::Subscriber::new(&node).read_events(&mut node),
        withdrawals.map(|withdrawal| ("pending", Some(withdrawal.id()), None))
    );
}

#[test]
fn the_bundled_ancestors_of_a_payment_are_checked_after_a_due_epoch_transition() {
    let (mut node, withdrawals) = create_withdrawals_at_epoch_start();
    node.receive_transactions(&withdrawals);
    let child = node.network.create_child(&withdrawals[1]);
    node.submit_transaction(&child).unwrap();
    assert_eq!(node.list_pending().len(), 3);
}

/// Returns a node one step before an epoch, a withdrawal that is valid until then, and one that is
/// valid from then on.
fn create_withdrawals_before_epoch() -> (TestNode, [Transaction; 2]) {
    let (mut node, [withdrawal, zero_withdrawal]) = create_withdrawals_at_epoch_start();
    let (network, epoch_start_time) = (node.network.clone(), node.effects.now);
    let builder =
        (network.begin_payment(1)).add_stake_action(zero_withdrawal.stake_actions()[0].clone());
    let keys = [&network.wallet_key, &network.pools[0].cold_key];
    let built = builder.build(
        &network.genesis.parameters.ledger,
        &network.wallet_address,
        &keys,
    );
    let stale = surge_ledger::verify_transaction(&built.unwrap().bytes).unwrap();
    node.effects.now = epoch_start_time - STEP;
    (node, [stale, withdrawal])
}

#[test]
fn the_feed_follows_an_epoch_transition_before_its_first_block() {
    let (mut node, [stale, withdrawal]) = create_withdrawals_before_epoch();
    let epoch_start_time = node.effects.now + STEP;
    node.receive_transactions(&[stale.clone(), withdrawal.clone()]);
    let mut subscriber = crate::feed::Subscriber::new(&node);
    for expected in [stale, withdrawal] {
        subscriber.read_events(&mut node);
        assert_eq!(node.list_pending(), [expected.id()]);
        assert!(
            subscriber.pending.keys().eq(&[expected.id()]),
            "the feed differs from the list"
        );
        node.effects.now = epoch_start_time;
    }
}

#[test]
fn the_list_omits_an_admission_that_an_epoch_invalidates_before_its_first_block() {
    let (mut node, [stale, _]) = create_withdrawals_before_epoch();
    node.submit_transaction(&stale).unwrap();
    node.advance_step();
    assert_eq!(node.list_pending(), [], "an invalid admission is listed");
    assert!(!node.get_expiry(&stale).unwrap().is_final);
}
