//! Rival spends of one input at one node.

use surge_core::{ClientKey, SubmissionId, SubmitError};

use crate::{contests::Race, node::*, scripts::create_mints};

#[test]
fn a_rival_does_not_overtake_a_transaction_that_waits_for_its_scripts() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let [mint, _] = create_mints(&network);
    for (id, transaction) in (0..).zip([mint, create_bid(&network, 0, 100)]) {
        (node.mempool).submit(
            &mut node.effects,
            SubmissionId(id),
            ClientKey(0),
            transaction,
        );
    }
    node.process_outputs();
    assert!(
        matches!(node.answers[..], [Ok(()), Err(SubmitError::Conflict(_))]),
        "{:?}",
        node.answers
    );
}

#[test]
fn a_speculative_rival_neither_blocks_nor_replaces_the_spend_of_a_script_output() {
    for is_rival_first in [true, false] {
        let mut race = Race::new();
        let network = race.node.network.clone();
        race.node.add_body(&[&race.orders]);
        let ttl = race.node.get_slot() + network.config.count_slots(3_000);
        let rival = network.sign_transaction(race.begin_spend(2, 2_000).set_ttl(ttl));
        let liquidation = network.sign_transaction(race.begin_spend(1, 100));
        if is_rival_first {
            race.node.submit_transaction(&rival).unwrap();
            race.node.advance_seconds(1);
        }
        race.node.submit_transaction(&liquidation).unwrap();
        assert_eq!(race.node.submit_transaction(&rival).is_ok(), is_rival_first);
        race.node.advance_seconds(1);
        assert_eq!(race.node.list_pending(), [liquidation.id()]);
        assert!(race.node.get_sealed_ids().contains(&liquidation.id()));
    }
}

#[test]
fn an_urgent_spend_of_a_script_output_suspends_a_bundled_rival_that_is_not_urgent() {
    let mut race = Race::new();
    let network = race.node.network.clone();
    race.node.add_body(&[&race.orders]);
    let [rival, ordinary, urgent, second_urgent] = [100, 200, 400, 800]
        .map(|fee_percent| network.sign_transaction(race.begin_spend(1, fee_percent)));
    let child = network.create_child(&rival);
    for (transaction, is_admitted) in [
        (&rival, true),
        (&child, true),
        (&ordinary, false),
        (&urgent, true),
        (&second_urgent, false),
    ] {
        assert_eq!(
            race.node.submit_transaction(transaction).is_ok(),
            is_admitted
        );
        race.node.advance_seconds(1);
    }
    assert_eq!(race.node.list_pending(), [urgent.id()]);
    assert_eq!(race.node.get_expiry(&rival), None);
}

#[test]
fn searches_for_the_descendants_of_a_rival_are_charged_to_the_work_budget() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let mut parent = network.create_payment(0);
    for _ in 0..2_000 {
        node.submit_transaction(&parent).unwrap();
        parent = network.create_child(&parent);
    }
    let rival = create_bid(&network, 0, 200);
    let mut submit_rival = || node.submit_transaction(&rival);
    assert!(matches!(submit_rival(), Err(SubmitError::Conflict(_))));
    assert!((0..100).any(|_| matches!(submit_rival(), Err(SubmitError::Overloaded { .. }))));
    node.submit_transaction(&network.create_payment(1)).unwrap();
}

#[test]
fn an_evicted_replacement_is_readmitted_before_the_payment_that_it_replaced() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let [original, replacement, rival] =
        [100, 200, 300].map(|fee_percent| create_bid(&network, 0, fee_percent));
    node.submit_transaction(&original).unwrap();
    node.submit_transaction(&replacement).unwrap();
    node.add_body(&[&rival]);
    node.effects.limits.mempool.max_tracked_bytes = 3 * original.size() as u64;
    node.advance_seconds(1);
    node.roll_back_chain();
    node.advance_seconds(6);
    assert!(
        node.get_expiry(&original).is_some(),
        "the replaced payment was readmitted"
    );
    assert_eq!(node.get_expiry(&replacement), None);
}

#[test]
fn a_replacement_with_an_expired_parent_is_readmitted_before_the_payment_that_it_replaced() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let (original, parent) = (create_bid(&network, 0, 120), create_bid(&network, 1, 100));
    let (reference, output) = &network.funds[0];
    let [replacement, rival] = [begin_child(&[&parent]), network.begin_payment(1)].map(|builder| {
        network.sign_transaction(builder.add_input(*reference, output).set_fee_percent(300))
    });
    for transaction in [&parent, &original, &replacement] {
        node.submit_transaction(transaction).unwrap();
    }
    assert!(node.get_expiry(&original).is_some());
    node.add_body(&[&rival]);
    node.roll_back_chain();
    node.advance_seconds(6);
    assert!(
        node.get_expiry(&original).is_some(),
        "the replaced payment was readmitted"
    );
    assert_eq!(node.get_expiry(&replacement), None);
}

#[test]
fn the_last_of_many_replacements_is_readmitted_with_its_chain_of_ancestors() {
    let network = create_network();
    let (reference, output) = &network.funds[0];
    let mut chain = vec![network.create_payment(1)];
    for index in 0..100 {
        chain.push(network.sign_transaction(begin_child(&[&chain[index]])));
    }
    let bids = Vec::from_iter(
        (0..40).map(|index| create_bid(&network, 0, (100.0 * 1.12_f64.powi(index)) as u64)),
    );
    let [replacement, rival] =
        [begin_child(&[&chain[100]]), network.begin_payment(1)].map(|builder| {
            let builder = builder.add_input(*reference, output);
            network.sign_transaction(builder.set_fee_percent(12_000))
        });
    for max_tracked_bytes in [40_000, 60_000, 80_000, 1_000_000] {
        let mut node = TestNode::new(&network);
        for transaction in bids.iter().chain(&chain).chain([&replacement]) {
            node.submit_transaction(transaction).unwrap();
        }
        node.add_body(&[&rival]);
        node.effects.limits.mempool.max_tracked_bytes = max_tracked_bytes;
        node.advance_seconds(1);
        node.roll_back_chain();
        node.advance_seconds(2);
        assert_eq!(node.get_expiry(&replacement), None, "{max_tracked_bytes}");
        assert!(bids.iter().all(|bid| node.get_expiry(bid).is_some()));
    }
}

#[test]
fn descendants_hold_their_inputs_while_a_rollback_exhausts_the_revalidation_budget() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let mut chain = vec![network.create_payment(0)];
    for (reference, output) in &network.funds[1..60] {
        let builder = network.funds[3_000..3_400].iter().fold(
            begin_child(&[chain.last().unwrap()]).add_input(*reference, output),
            |builder, (reference, output)| builder.add_reference_input(*reference, output),
        );
        chain.push(network.sign_transaction(builder));
    }
    for transaction in &chain {
        node.submit_transaction(transaction).unwrap();
        node.advance_step();
    }
    let data = network.create_endorser_block(node.get_slot(), &[create_bid(&network, 0, 200)]);
    // Reading that bundle from disk would revalidate every descendant, and not only the root.
    node.add_bundle(data.bundles[0].clone());
    node.announce_endorser_block(&data);
    node.roll_back_chain();
    let listed_count = node.list_pending().len();
    assert!(listed_count < chain.len() - 10, "the budget sufficed");
    for fund_index in listed_count..chain.len() {
        let rival = network.create_payment(fund_index);
        let (id, client) = (surge_core::SubmissionId(0), surge_core::ClientKey(0));
        node.mempool.submit(&mut node.effects, id, client, rival);
    }
    node.advance_seconds(2);
    assert_eq!(node.answers.len(), chain.len() - listed_count);
    assert!(
        node.answers.iter().all(Result::is_err),
        "a rival was admitted"
    );
    assert_eq!(node.list_pending(), collect_ids(&chain));
}

#[test]
fn a_replacement_is_readmitted_although_the_root_of_its_long_ancestry_has_an_expired_rival() {
    let network = create_network();
    let mut chain = vec![network.create_payment(1)];
    for index in 0..100 {
        chain.push(network.sign_transaction(begin_child(&[&chain[index]])));
    }
    let bids = [120, 150].map(|fee_percent| create_bid(&network, 0, fee_percent));
    let (reference, output) = &network.funds[2];
    let rival_builder = network.begin_payment(1).add_input(*reference, output);
    let [replacement, rival] = [begin_child(&[&chain[100]]), rival_builder].map(|builder| {
        let (reference, output) = &network.funds[0];
        network.sign_transaction(builder.add_input(*reference, output).set_fee_percent(300))
    });
    for max_tracked_bytes in [1_000_000, 40_000] {
        let mut node = TestNode::new(&network);
        for transaction in bids.iter().chain(&chain).chain([&replacement]) {
            node.submit_transaction(transaction).unwrap();
        }
        node.add_body(&[&rival]);
        node.submit_transaction(&rival).unwrap();
        node.effects.limits.mempool.max_tracked_bytes = max_tracked_bytes;
        node.advance_seconds(1);
        node.chain.unconfirmed.clear();
        node.add_body(&[&network.create_payment(2)]);
        node.advance_seconds(2);
        assert_eq!(node.get_expiry(&replacement), None, "{max_tracked_bytes}");
        assert!(bids.iter().all(|bid| node.get_expiry(bid).is_some()));
    }
}

#[test]
fn a_payment_in_the_bundle_of_another_node_cannot_be_replaced() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let payment = network.create_payment(0);
    node.receive_transactions(std::slice::from_ref(&payment));
    node.submit_transaction(&payment).unwrap();
    let result = node.submit_transaction(&create_bid(&network, 0, 200));
    assert!(
        matches!(result, Err(SubmitError::Conflict(_))),
        "{result:?}"
    );
}
