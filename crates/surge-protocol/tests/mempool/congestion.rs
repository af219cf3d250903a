//! Release and admission under a backlog, short TTLs, and the work of validation.

use std::ops::Range;

use surge_consensus::{ChainRule, testing::TestNetwork};
use surge_protocol::SubmitError;

use crate::node::*;

fn count_admitted(node: &mut TestNode, fund_indexes: Range<usize>) -> usize {
    let payments = create_payments(&node.network, fund_indexes);
    let is_admitted = |payment: &&Transaction| match node.submit_transaction(payment) {
        Err(SubmitError::Overloaded { .. }) => false,
        result => result.map(|()| true).unwrap(),
    };
    payments.iter().filter(is_admitted).count()
}

#[test]
fn a_load_that_fits_is_released_through_30_s_without_selection() {
    let network = create_slow_network();
    let mut node = TestNode::new(&network);
    for step in 0..300 {
        if step % 10 != 0 {
            node.submit_transaction(&network.create_payment(step))
                .unwrap();
        }
        node.advance_step();
    }
    node.advance_seconds(1);
    assert_eq!(node.get_sealed_ids().len(), 270);
}

#[test]
fn one_congestion_signal_leaves_no_standing_queue() {
    let network = create_slow_network();
    let mut node = TestNode::new(&network);
    for step in 0..300 {
        if step % 2 == 0 {
            node.submit_transaction(&network.create_payment(step))
                .unwrap();
        }
        if step == 50 {
            node.mempool.set_download_backlog(u64::MAX);
            node.mempool.set_download_backlog(0);
        }
        node.advance_step();
    }
    node.advance_seconds(1);
    assert_eq!(node.get_metric("mempool_queued_bytes"), 0);
}

#[test]
fn a_stalled_lane_admits_its_unused_budget_and_30_s_more_and_then_only_high_fees() {
    let network = create_slow_network();
    let mut node = TestNode::new(&network);
    let mut admitted_count = 0;
    while count_admitted(&mut node, admitted_count..admitted_count + 8) == 8 {
        admitted_count += 8;
        node.advance_seconds(1);
        assert_eq!(node.get_metric("mempool_queued_bytes"), 0);
    }
    let sealed_bytes: u32 = node.sealed.iter().map(|sealed| sealed.bundle.size()).sum();
    let sealed_s = u64::from(sealed_bytes) / SLOW_BYTES_PER_S;
    assert!((62..=63).contains(&sealed_s), "{sealed_s} s were admitted");
    assert_eq!(node.get_metric("mempool_saturated"), 1);
    assert!(
        node.get_metric("mempool_fee_per_byte") > network.genesis.parameters.ledger.fee_per_byte
    );

    let liquidation = create_bid(&network, 3_000, 1_000);
    node.submit_transaction(&liquidation).unwrap();
    node.advance_step();
    assert!(node.sealed.last().unwrap().bundle.is_urgent());
    assert_eq!(node.select_body(1_000)[0], liquidation.id());
}

#[test]
fn a_link_backlog_slows_the_release_and_holds_no_transaction_beyond_four_times_its_wait() {
    let mut node = TestNode::new(&create_slow_network());
    node.advance_step();
    node.mempool.set_download_backlog(4 * SLOW_BYTES_PER_S);
    assert_eq!(count_admitted(&mut node, 0..20), 20);
    node.advance_seconds(3);
    let sealed_count = node.get_sealed_ids().len();
    assert!((2..10).contains(&sealed_count), "{sealed_count} sealed");
    node.advance_seconds(10);
    assert_eq!(node.get_metric("mempool_queued_bytes"), 0);
}

#[test]
fn only_a_fee_above_the_selected_median_overtakes_an_overload() {
    let network = create_slow_network();
    let mut node = TestNode::new(&network);
    let selected = Vec::from_iter((0..20).map(|index| create_bid(&network, index, 150)));
    let data = network.create_endorser_block(0, &selected);
    data.bundles
        .iter()
        .for_each(|bundle| node.add_bundle(bundle.clone()));
    node.announce_endorser_block(&data);
    node.mempool.set_download_backlog(20 * SLOW_BYTES_PER_S);
    node.advance_seconds(4);
    let [equal, higher] = [150, 200].map(|percent| create_bid(&network, percent as usize, percent));
    assert!(matches!(
        node.submit_transaction(&equal),
        Err(SubmitError::Overloaded { .. })
    ));
    node.submit_transaction(&higher).unwrap();
    node.advance_step();
    assert_eq!(node.get_sealed_ids(), [higher.id()]);
    assert!(node.sealed[0].bundle.is_urgent());

    node.mempool.set_download_backlog(0);
    assert_eq!(count_admitted(&mut node, 300..350), 50);
}

#[test]
fn unused_budget_does_not_offset_bundles_that_arrive_faster_than_its_rate() {
    let network = create_slow_network();
    let mut node = TestNode::new(&network);
    node.receive_transactions(&create_payments(&network, 100..450));
    node.advance_seconds(1);
    assert_eq!(count_admitted(&mut node, 0..1), 1);
    node.receive_transactions(&create_payments(&network, 450..520));
    node.advance_seconds(1);
    assert_eq!(count_admitted(&mut node, 1..2), 0);
}

#[test]
fn a_gateway_queues_at_most_30_s_of_its_release_rate() {
    let mut node = TestNode::new(&create_slow_network());
    assert_eq!(count_admitted(&mut node, 0..400), 300);
}

#[test]
fn a_short_ttl_goes_into_a_body_or_is_refused_with_an_acceptable_one() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let create_expiring = |index, ttl, fee_percent| {
        network.sign_transaction(
            network
                .begin_payment(index)
                .set_ttl(ttl)
                .set_fee_percent(fee_percent),
        )
    };
    let short_ttl = network
        .config
        .get_min_eb_ttl(&network.genesis.parameters, 0)
        - 1;
    let early = create_expiring(0, short_ttl, 100);
    node.submit_transaction(&early).unwrap();
    node.advance_step();
    node.receive_transactions(&create_payments(&network, 100..600));
    node.announce_endorser_block(&node.select_endorser_block(u64::MAX).unwrap());
    node.receive_transactions(&create_payments(&network, 600..1_100));

    let result = node.submit_transaction(&create_expiring(1, short_ttl, 100));
    let Err(SubmitError::TtlTooShort { min_ttl, .. }) = result else {
        panic!("unexpected result {result:?}");
    };
    let [renewed, urgent] = [
        create_expiring(1, min_ttl, 100),
        create_expiring(2, short_ttl, 400),
    ];
    node.submit_transaction(&renewed).unwrap();
    node.submit_transaction(&urgent).unwrap();
    node.advance_seconds(1);
    assert_eq!(node.select_body(90_000), [urgent.id(), early.id()]);
    assert!(node.select_all().contains(&renewed.id()));
}

#[test]
fn a_search_for_ancestors_is_charged_even_if_the_submission_is_invalid() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let chain = std::iter::successors(Some(network.create_payment(0)), |parent| {
        Some(network.create_child(parent))
    });
    let chain = Vec::from_iter(chain.take(500));
    node.receive_transactions(&chain[1..499]);
    let results = Vec::from_iter((0..20).map(|_| node.submit_transaction(&chain[499])));
    assert!(matches!(results[0], Err(SubmitError::Invalid(_))));
    assert!(matches!(results[19], Err(SubmitError::Overloaded { .. })));
    assert_eq!(count_admitted(&mut node, 1..10), 9);
}

#[test]
fn costly_transactions_have_a_work_budget_that_ordinary_ones_do_not_need() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let mut node = TestNode::new(&network);
    let costly = Vec::from_iter((0..60).map(|index| create_costly(&network, index)));
    let is_refused = |transaction: &Transaction| {
        matches!(
            node.submit_transaction(transaction),
            Err(SubmitError::Overloaded { .. })
        )
    };
    let refused_index = costly.iter().position(is_refused).unwrap();
    assert_eq!(
        node.get_metric("mempool_admitted_total"),
        refused_index as u64
    );
    assert_eq!(count_admitted(&mut node, 100..200), 100);
    node.advance_seconds(1);
    node.submit_transaction(&costly[refused_index]).unwrap();
}
