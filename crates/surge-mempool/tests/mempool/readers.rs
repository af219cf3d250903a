//! A spend follows the readers of its inputs that its client submitted earlier.

use surge_consensus::testing::TestNetwork;
use surge_core::{ClientKey, SubmissionId, SubmitError};

use crate::{
    node::*,
    postponement::submit_batch,
    scripts::{create_child_mint, create_script_reader},
};

fn create_reader(network: &TestNetwork, fund_index: usize, read_index: usize) -> Transaction {
    let (reference, output) = &network.funds[read_index];
    network.sign_transaction(
        network
            .begin_payment(fund_index)
            .add_reference_input(*reference, output),
    )
}

#[test]
fn a_spend_is_admitted_after_a_reader_that_waits_for_its_scripts() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let batch = vec![
        create_script_reader(&network, 0, 1),
        network.create_payment(1),
    ];
    submit_batch(&mut node, batch.clone());
    assert_eq!(node.list_pending(), collect_ids(&batch));
}

#[test]
fn a_rival_does_not_overtake_a_transaction_whose_script_check_is_repeated() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let parent = network.create_payment(0);
    let mint = create_child_mint(&network, &parent);
    let rival = network.sign_transaction(begin_child(&[&parent]));
    for (id, client, transaction) in [(0, 0, &mint), (1, 0, &rival), (2, 1, &parent)] {
        (node.mempool).submit(
            &mut node.effects,
            SubmissionId(id),
            ClientKey(client),
            transaction.clone(),
        );
    }
    node.process_outputs();
    assert_eq!(node.list_pending(), [parent.id(), mint.id()]);
    assert!(!node.has_admission(&rival), "the rival was admitted");
}

#[test]
fn a_spend_is_admitted_although_the_script_job_of_its_reader_is_starved() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let spend = network.create_payment(1);
    let batch = [
        create_script_reader(&network, 0, 1),
        spend.clone(),
        network.create_child(&spend),
    ];
    for (id, transaction) in (0..).zip(batch.clone()) {
        (node.mempool).submit(
            &mut node.effects,
            SubmissionId(id),
            ClientKey(0),
            transaction,
        );
    }
    let jobs = Vec::from_iter(std::iter::from_fn(|| node.effects.poll_job()));
    node.advance_seconds(3);
    assert_eq!(node.list_pending(), collect_ids(&batch[1..]));
    for job in jobs {
        node.run_job(job);
    }
    node.process_outputs();
    assert!(
        matches!(
            node.answers[..],
            [Err(SubmitError::Overloaded { .. }), Ok(()), Ok(())]
        ),
        "{:?}",
        node.answers
    );
}

#[test]
fn a_spend_is_released_once_the_readers_that_it_could_overtake_are_selected() {
    let network = create_network();
    for (reader, fee_percent) in [
        (create_script_reader(&network, 0, 1), 100),
        (create_reader(&network, 0, 1), 200),
    ] {
        let mut node = TestNode::new(&network);
        let spend = create_bid(&network, 1, fee_percent);
        submit_batch(&mut node, vec![reader.clone(), spend.clone()]);
        assert_eq!(node.get_sealed_ids(), [reader.id()]);
        node.submit_transaction(&create_script_reader(&network, 2, 1))
            .unwrap();
        node.add_body(&[&reader]);
        node.advance_seconds(1);
        assert!(
            node.get_sealed_ids().contains(&spend.id()),
            "a later reader delays the spend"
        );
    }
}

#[test]
fn a_spend_waits_for_a_reader_whose_parent_waits() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let [parent, spend] = [1, 2].map(|index| network.create_payment(index));
    let (reference, output) = &network.funds[2];
    let reader =
        network.sign_transaction(begin_child(&[&parent]).add_reference_input(*reference, output));
    submit_batch(
        &mut node,
        vec![
            create_script_reader(&network, 0, 1),
            parent,
            reader,
            spend.clone(),
        ],
    );
    assert!(!node.get_sealed_ids().contains(&spend.id()));
    node.advance_seconds(19);
    assert_eq!(node.get_sealed_ids().len(), 4, "the wait exceeds 20 s");
}

#[test]
fn a_spend_shares_the_block_of_a_plain_reader_with_the_same_fee() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let batch = vec![create_reader(&network, 0, 1), network.create_payment(1)];
    submit_batch(&mut node, batch.clone());
    assert_eq!(node.select_body(40_000), collect_ids(&batch));
}

#[test]
fn a_reader_delays_neither_another_client_nor_an_urgent_fee_nor_a_short_ttl() {
    let network = create_network();
    let short_lived = network
        .begin_payment(1)
        .set_ttl(network.config.count_slots(20_000));
    for (client, spend) in [
        (1, network.create_payment(1)),
        (0, create_bid(&network, 1, 400)),
        (0, network.sign_transaction(short_lived)),
    ] {
        let mut node = TestNode::new(&network);
        node.submit_transaction(&create_script_reader(&network, 0, 1))
            .unwrap();
        (node.mempool).submit(
            &mut node.effects,
            SubmissionId(1),
            ClientKey(client),
            spend.clone(),
        );
        node.advance_step();
        assert!(node.get_sealed_ids().contains(&spend.id()));
    }
}

#[test]
fn a_reader_does_not_delay_the_spend_of_a_script_output() {
    let mut race = crate::contests::Race::new();
    race.node.add_body(&[&race.orders]);
    let network = race.node.network.clone();
    let (reference, output) = &network.funds[11];
    let cancellation =
        network.sign_transaction(race.begin_spend(1, 100).add_input(*reference, output));
    let batch = vec![create_script_reader(&network, 10, 11), cancellation];
    submit_batch(&mut race.node, batch.clone());
    assert_eq!(race.node.get_sealed_ids(), collect_ids(&batch));
}

#[test]
fn a_descendant_with_an_urgent_fee_or_a_short_ttl_ends_the_wait_for_a_reader() {
    let network = create_network();
    let spend = network.create_payment(1);
    let child = network.create_child(&spend);
    for builder in [
        begin_child(&[&child]).set_fee_percent(500),
        begin_child(&[&child]).set_ttl(network.config.count_slots(15_000)),
    ] {
        let mut node = TestNode::new(&network);
        let batch = vec![
            create_script_reader(&network, 0, 1),
            spend.clone(),
            child.clone(),
            network.sign_transaction(builder),
        ];
        submit_batch(&mut node, batch);
        assert_eq!(node.get_sealed_ids().len(), 4);
    }
}

#[test]
fn a_reader_does_not_delay_a_spend_that_has_a_reference_input() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let (reference, output) = &network.funds[2];
    let builder = (network.begin_payment(1)).add_reference_input(*reference, output);
    let batch = vec![
        create_script_reader(&network, 0, 1),
        network.sign_transaction(builder),
    ];
    submit_batch(&mut node, batch.clone());
    assert_eq!(node.get_sealed_ids(), collect_ids(&batch));
}

#[test]
fn a_fee_that_is_urgent_only_without_its_reference_script_does_not_end_the_wait_for_a_reader() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let key_hash = surge_crypto::Hash28([1; 28]);
    let script = surge_ledger::NativeScript::require_any_key(&[key_hash; 300]);
    let value = surge_ledger::Value::from_coin(60_000_000);
    let output = surge_ledger::Output::with_attachments(
        &network.wallet_address,
        &value,
        None,
        Some(&script),
    )
    .unwrap();
    let parent = network
        .sign_transaction(begin_child(&[&network.create_payment(2)]).add_output(output.clone()));
    node.add_body(&[&network.create_payment(2), &parent]);
    let builder =
        (network.begin_payment(1)).add_input(parent.id().get_output_reference(0), &output);
    let spend = network.sign_transaction(builder.set_fee_percent(250));
    let parameters = &network.genesis.parameters.ledger;
    assert!(spend.fee() >= 3 * parameters.compute_min_fee(spend.size(), 0));
    let reader = create_script_reader(&network, 0, 1);
    let answers = submit_batch(&mut node, vec![reader.clone(), spend]);
    assert!(matches!(answers[..], [Ok(()), Ok(())]), "{answers:?}");
    assert_eq!(node.get_sealed_ids(), [reader.id()]);
}

#[test]
fn each_spend_of_a_long_chain_waits_for_its_reader() {
    const SPEND_COUNT: usize = 150;
    let network = create_network();
    let mut node = TestNode::new(&network);
    let readers = Vec::from_iter(
        (0..SPEND_COUNT).map(|index| create_reader(&network, SPEND_COUNT + index, index)),
    );
    let mut spends = vec![create_bid(&network, 0, 200)];
    for (reference, output) in &network.funds[1..SPEND_COUNT] {
        let builder = begin_child(&[spends.last().unwrap()]).add_input(*reference, output);
        spends.push(network.sign_transaction(builder.set_fee_percent(200)));
    }
    let answers = submit_batch(&mut node, [readers, spends.clone()].concat());
    assert!(answers.iter().all(Result::is_ok), "{answers:?}");
    let sealed_ids = node.get_sealed_ids();
    let sealed_count = (spends.iter())
        .filter(|spend| sealed_ids.contains(&spend.id()))
        .count();
    assert_eq!((sealed_count, sealed_ids.len()), (0, SPEND_COUNT));
}
