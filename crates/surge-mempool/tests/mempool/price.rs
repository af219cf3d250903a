//! The prices, which follow from committed blocks.

use std::ops::Range;

use surge_consensus::{ChainRule, QueueReport, testing::TestNetwork};
use surge_core::SubmitError;
use surge_ledger::{Coin, Datum, Output, StakeAction, Value};

use crate::{
    congestion::{count_admitted, create_padded_bid},
    dependencies::add_registration,
    node::*,
};

/// An origin that refuses a surplus below 1,008 lovelace per byte.
const OVERLOAD: Option<QueueReport> = Some(QueueReport {
    wait_s: 6,
    floor: 63,
});

/// Delivers bids of another origin, whose bundles have `queue_report`.
fn receive_bids(
    node: &mut TestNode,
    fund_indexes: Range<usize>,
    fee_percent: u64,
    queue_report: Option<QueueReport>,
) {
    let network = node.network.clone();
    let bids =
        Vec::from_iter(fund_indexes.map(|index| create_padded_bid(&network, index, fee_percent)));
    for transactions in bids.chunks(16) {
        node.receive_bundle(1, queue_report, transactions);
    }
}

fn commit_bids(
    node: &mut TestNode,
    fund_indexes: Range<usize>,
    fee_percent: u64,
    queue_report: Option<QueueReport>,
) {
    receive_bids(node, fund_indexes, fee_percent, queue_report);
    node.commit_pool();
    node.advance_step();
}

fn get_surplus(node: &TestNode) -> Coin {
    node.get_metric("mempool_fee_per_byte") - node.network.genesis.parameters.ledger.fee_per_byte
}

fn is_refused(node: &mut TestNode, fund_index: usize, fee_percent: u64) -> bool {
    match node.submit_transaction(&create_padded_bid(&node.network, fund_index, fee_percent)) {
        Err(SubmitError::Overloaded { .. }) => true,
        result => result.map(|()| false).unwrap(),
    }
}

#[test]
fn an_idle_gateway_and_a_flooded_pool_have_one_price_and_one_floor() {
    let network = create_slow_network();
    let mut nodes = [
        TestNode::with_key(&network, &network.wallet_key),
        TestNode::new(&network),
    ];
    for node in &mut nodes {
        commit_bids(node, 1_000..1_250, 400, OVERLOAD);
        assert!(is_refused(node, 0, 100));
    }
    assert!((1..900).any(|index| is_refused(&mut nodes[1], index, 390)));
    nodes[1].advance_seconds(2);
    assert!((1_008..1_100).contains(&get_surplus(&nodes[0])));
    assert_eq!(get_surplus(&nodes[0]), get_surplus(&nodes[1]));
    for node in &mut nodes {
        assert!(!is_refused(node, 950, 420));
    }
}

#[test]
fn only_a_paying_majority_of_the_capacity_moves_the_price() {
    let highest = Some(QueueReport {
        wait_s: u8::MAX,
        floor: u16::MAX,
    });
    // The counts of bids without a report and with one, and whether an EB commits them.
    for (plain_count, reporting_count, is_committed, expected_range) in [
        (0, 250, false, 0..1),
        (260, 250, true, 0..1),
        (0, 40, true, 0..1),
        (240, 250, true, 1_008..1_100),
    ] {
        let mut node = TestNode::new(&create_slow_network());
        receive_bids(&mut node, 1_000..1_000 + plain_count, 400, None);
        receive_bids(&mut node, 2_000..2_000 + reporting_count, 400, highest);
        if is_committed {
            node.commit_pool();
        }
        node.advance_step();
        let surplus = get_surplus(&node);
        assert!(
            expected_range.contains(&surplus),
            "surplus is {surplus} after {plain_count} and {reporting_count} bids"
        );
        assert!(!is_refused(&mut node, 0, 420));
    }
}

#[test]
fn a_wait_without_refusals_raises_the_price_but_not_the_floor() {
    let mut node = TestNode::new(&create_slow_network());
    let report = QueueReport {
        wait_s: 6,
        floor: 0,
    };
    commit_bids(&mut node, 1_000..1_250, 100, Some(report));
    assert!((1..100).contains(&get_surplus(&node)));
    assert!(!is_refused(&mut node, 0, 100));
}

#[test]
fn the_price_ends_with_the_overload_and_with_a_rollback() {
    for is_rolled_back in [false, true] {
        let mut node = TestNode::new(&create_slow_network());
        commit_bids(&mut node, 1_000..1_250, 400, OVERLOAD);
        assert!(get_surplus(&node) > 0);
        if is_rolled_back {
            node.roll_back_chain();
        } else {
            commit_bids(&mut node, 2_000..2_300, 400, None);
        }
        assert_eq!(get_surplus(&node), 0);
    }
}

#[test]
fn the_recommended_fee_is_admitted_above_the_common_floor() {
    let network = create_slow_network();
    let mut node = TestNode::new(&network);
    commit_bids(&mut node, 1_000..1_250, 400, OVERLOAD);
    assert!(count_admitted(&mut node, 0..400) == 0);
    node.advance_step();
    let fee_per_byte = node.get_metric("mempool_fee_per_byte");
    let parameters = &node.chain.tip().praos.context().parameters.ledger;
    let bid = (100..)
        .map(|fee_percent| create_bid(&network, 400, fee_percent))
        .find(|bid| bid.fee() >= parameters.fee_constant + fee_per_byte * bid.size() as Coin);
    let surplus_per_byte = node.get_metric("mempool_surplus_per_byte");
    node.submit_transaction(&bid.unwrap()).unwrap();

    let units = surge_ledger::ExUnits {
        memory: 100_000,
        steps: 1_000_000_000,
    };
    let script = surge_ledger::costly::CostlyScript::create_succeeding(units);
    let create_mint = |fee_percent| {
        let builder = network.begin_payment(401).set_fee_percent(fee_percent);
        network.sign_transaction(script.add_to(builder, network.funds[401].0))
    };
    let minimum = create_mint(100);
    let byte_count = minimum.size() as Coin + units.steps / surge_mempool::STEPS_PER_BYTE;
    let mint = (100..)
        .map(create_mint)
        .find(|mint| mint.fee() >= minimum.fee() + surplus_per_byte * byte_count);
    node.submit_transaction(&mint.unwrap()).unwrap();
}

#[test]
fn the_recommended_fee_covers_the_outputs_that_a_transaction_reads() {
    let network = create_slow_network();
    let mut node = TestNode::new(&network);
    let datum = surge_crypto::codec::encode(&vec![u32::MAX; 2_400]);
    let output = Output::with_attachments(
        &network.wallet_address,
        &Value::from_coin(60_000_000),
        Some(Datum::Inline(&datum)),
        None,
    )
    .unwrap();
    let creator = network.sign_transaction(network.begin_payment(400).add_output(output.clone()));
    node.add_body(&[&creator]);
    let (reference, _) = (creator.iter_outputs())
        .find(|(_, created)| created.to_output() == output)
        .unwrap();
    commit_bids(&mut node, 1_000..1_250, 400, OVERLOAD);
    assert!(count_admitted(&mut node, 0..400) == 0);
    node.advance_step();
    let surplus_per_byte = node.get_metric("mempool_surplus_per_byte");
    let units = surge_ledger::ExUnits {
        memory: 100_000,
        steps: 10_000_000,
    };
    let script = surge_ledger::costly::CostlyScript::create_succeeding(units);
    let create_reader = |fee_percent| {
        let builder = network.begin_payment(401).set_fee_percent(fee_percent);
        let builder = script.add_to(builder, network.funds[401].0);
        network.sign_transaction(builder.add_reference_input(reference, &output))
    };
    let minimum = create_reader(100);
    let mut submit_reader = |input_bytes: usize| {
        let byte_count = (minimum.size() + input_bytes / 6) as Coin
            + units.steps / surge_mempool::STEPS_PER_BYTE;
        let fee = minimum.fee() + surplus_per_byte * byte_count;
        let mut readers = (100..).map(create_reader);
        node.submit_transaction(&readers.find(|reader| reader.fee() >= fee).unwrap())
    };
    let result = submit_reader(0);
    assert!(
        matches!(result, Err(SubmitError::Overloaded { .. })),
        "{result:?}"
    );
    submit_reader(output.bytes().len() + network.funds[401].1.bytes().len()).unwrap();
}

#[test]
fn registrations_of_one_account_do_not_raise_the_recommended_surplus() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    // At most one of them can land and pay.
    for index in 0..1_000 {
        let builder = add_registration(network.begin_payment(index), &network);
        let registration = network.sign_transaction(builder.pad_to(5_000).set_fee_percent(150));
        if node.submit_transaction(&registration).is_err() {
            break;
        }
        node.advance_step();
    }
    assert_eq!(
        node.get_metric("mempool_ranking_surplus_per_byte"),
        0,
        "conflicting registrations raised the surplus"
    );
}

/// Offers transactions of 1 to 1.5 times the minimum fee, faster than `add_blocks` lands them. `byte_count`
/// is what the manual's formula counts for one of them, beyond its size. The backlog must raise
/// `metric_name` and not `other_metric_name`.
fn assert_recommended_surplus_is_admitted(
    [metric_name, other_metric_name]: [&str; 2],
    byte_count: u64,
    add_blocks: impl Fn(&mut TestNode),
    begin_transaction: impl Fn(&TestNetwork, usize) -> surge_ledger::TransactionBuilder,
) {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let create_bid = |index, fee_percent| {
        network.sign_transaction(begin_transaction(&network, index).set_fee_percent(fee_percent))
    };
    let registration = add_registration(network.begin_payment(2_000), &network);
    node.add_body(&[&network.sign_transaction(registration)]);
    assert_eq!(node.get_metric(metric_name), 0);
    for index in 0..1_000 {
        let bid = create_bid(index, 100 + 17 * index as u64 % 50);
        if node.submit_transaction(&bid).is_err() {
            break;
        }
        node.advance_step();
    }
    add_blocks(&mut node);
    for index in 1_001..1_400 {
        if node.submit_transaction(&create_bid(index, 100)).is_err() {
            break;
        }
    }
    let minimum = create_bid(1_000, 100);
    let result = node.submit_transaction(&minimum);
    assert!(
        matches!(result, Err(SubmitError::Overloaded { .. })),
        "{result:?}"
    );
    let surplus = node.get_metric(metric_name) * (minimum.size() as u64 + byte_count);
    assert_eq!(node.get_metric(other_metric_name), 0);
    let fee_percent = 100 + (100 * surplus).div_ceil(minimum.fee());
    assert!(fee_percent < 200, "fee_percent is {fee_percent}");
    (node.submit_transaction(&create_bid(1_000, fee_percent)))
        .expect("the recommended fee was refused");
    assert_eq!(
        node.get_metric("mempool_fee_per_byte"),
        network.genesis.parameters.ledger.fee_per_byte
    );
}

#[test]
fn the_recommended_surplus_is_admitted_during_a_backlog_for_ranking_blocks() {
    let metric_names = [
        "mempool_ranking_surplus_per_byte",
        "mempool_surplus_per_byte",
    ];
    let add_blocks = |node: &mut TestNode| node.add_full_bodies(&node.collect_sealed());
    assert_recommended_surplus_is_admitted(metric_names, 0, add_blocks, |network, index| {
        let action = StakeAction::Delegate {
            credential: network.wallet_address.payment_credential(),
            pool_id: network.pools[0].genesis_pool.id,
        };
        network
            .begin_payment(index)
            .add_stake_action(action)
            .pad_to(5_000)
    });
}

#[test]
fn the_recommended_surplus_is_admitted_during_a_backlog_of_scripts() {
    let units = surge_ledger::ExUnits {
        memory: 1_000_000,
        steps: 10_000_000_000,
    };
    let script = surge_ledger::costly::CostlyScript::create_succeeding(units);
    let byte_count = units.steps / surge_mempool::STEPS_PER_BYTE;
    let metric_names = [
        "mempool_surplus_per_byte",
        "mempool_ranking_surplus_per_byte",
    ];
    let add_blocks = |node: &mut TestNode| {
        node.commit_pool();
    };
    assert_recommended_surplus_is_admitted(
        metric_names,
        byte_count,
        add_blocks,
        |network, index| script.add_to(network.begin_payment(index), network.funds[index].0),
    );
}

#[test]
fn one_stated_wait_in_an_idle_network_does_not_throttle_a_gateway() {
    let longest = QueueReport {
        wait_s: u8::MAX,
        floor: 0,
    };
    let sealed_counts = [None, Some(longest)].map(|report| {
        let network = TestNetwork::new(ChainRule::Pipelined, &[1; 100]);
        let mut node = TestNode::new(&network);
        node.advance_seconds(1);
        node.receive_bundle(1, report, &[create_large_payment(&network, 3_000, 14_000)]);
        node.commit_pool();
        for index in 0..250 {
            (node.submit_transaction(&create_large_payment(&network, index, 5_000))).unwrap();
            if index % 5 == 4 {
                node.advance_step();
            }
        }
        node.get_sealed_ids().len()
    });
    assert_eq!(sealed_counts[0], sealed_counts[1]);
}
