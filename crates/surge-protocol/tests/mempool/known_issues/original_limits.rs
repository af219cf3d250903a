//! The original forms of tests that were relaxed when the rules of admission and selection changed.

use crate::{
    congestion::{count_admitted, create_congested_node, create_padded_bid},
    contests::Race,
    node::*,
};

#[test]
#[should_panic(expected = "the EB omits the liquidation")]
fn a_rival_that_cannot_pay_does_not_delay_a_liquidation() {
    let mut race = Race::new();
    race.node.add_body(&[&race.orders]);
    let unsent = race.node.network.create_payment(2);
    let (missing, output) = unsent.iter_outputs().next().unwrap();
    race.receive_spend(
        race.begin_spend(2, 1_000)
            .add_reference_input(missing, &output.to_output()),
        0,
    );
    let liquidation = race.receive_spend(race.begin_spend(1, 100), 0);
    assert_eq!(race.node.select_body(40_000), [liquidation.id()]);
    assert_eq!(
        race.select_spends(),
        [liquidation.id()],
        "the EB omits the liquidation"
    );
}

#[test]
#[should_panic(expected = "bids were admitted after")]
fn a_small_burst_of_rising_fees_bypasses_neither_admission_nor_release() {
    let network = create_slow_network();
    let mut node = create_congested_node(&network);
    let cheap_count = count_admitted(&mut node, 0..100);
    let bid_count = (0..100)
        .map(|index| create_padded_bid(&network, 100 + index, 200 + 20 * index as u64))
        .filter(|bid| node.submit_transaction(bid).is_ok())
        .count();
    node.advance_seconds(4);
    assert!(node.get_sealed_ids().len() < 36);
    assert!(
        (5..cheap_count).contains(&bid_count),
        "{bid_count} bids were admitted after {cheap_count} minimum fees"
    );
}

#[test]
#[should_panic(expected = "the floor admits the minimum fee")]
fn a_backlog_of_50_own_and_50_received_payments_publishes_a_floor() {
    let network = create_slow_network();
    let mut node = TestNode::new(&network);
    let cheap = create_bid(&network, 1_100, 100);
    assert_eq!(count_admitted(&mut node, 0..50), 50);
    node.submit_transaction(&create_bid(&network, 70, 300))
        .unwrap();
    node.load.download_backlog_bytes = 2 * SLOW_BYTES_PER_S;
    node.receive_transactions(&create_payments(&network, 500..550));
    node.advance_seconds(1);
    assert_eq!(
        node.fee_floor.find_underpaying_id(cheap.bytes()),
        Some(cheap.id()),
        "the floor admits the minimum fee"
    );
}

#[test]
#[should_panic(expected = "admitted_count is not 28 s of the capacity")]
fn a_gateway_queues_28_s_of_the_capacity() {
    let admitted_count = count_admitted(&mut TestNode::new(&create_slow_network()), 0..400);
    assert_eq!(
        admitted_count, 280,
        "admitted_count is not 28 s of the capacity"
    );
}

#[test]
#[should_panic(expected = "expected 62 to 63")]
fn a_stalled_lane_admits_its_unused_budget_and_30_s_more() {
    let mut node = TestNode::new(&create_slow_network());
    let mut admitted_count = 0;
    while count_admitted(&mut node, admitted_count..admitted_count + 8) == 8 {
        admitted_count += 8;
        node.advance_seconds(1);
    }
    let sealed_bytes: u32 = node.sealed.iter().map(|sealed| sealed.bundle.size()).sum();
    let sealed_s = u64::from(sealed_bytes) / SLOW_BYTES_PER_S;
    assert!(
        (62..=63).contains(&sealed_s),
        "sealed_s is {sealed_s}; expected 62 to 63"
    );
}
