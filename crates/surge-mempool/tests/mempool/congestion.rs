//! Release and admission under a backlog, short TTLs, and the work of validation.

use std::{ops::Range, time::Duration};

use surge_consensus::{ChainRule, testing::TestNetwork};
use surge_core::SubmitError;
use surge_ledger::StakeAction;

use crate::node::*;

pub fn count_admitted(node: &mut TestNode, fund_indexes: Range<usize>) -> usize {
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
    let mut max_queued_bytes = 0;
    for step in 0..300 {
        if step % 2 == 0 {
            node.submit_transaction(&network.create_payment(step))
                .unwrap();
        }
        node.load.download_backlog_bytes =
            5 * SLOW_BYTES_PER_S * u64::from((50..70).contains(&step));
        node.advance_step();
        max_queued_bytes = max_queued_bytes.max(node.get_metric("mempool_queued_bytes"));
    }
    assert!(max_queued_bytes > 2_500, "{max_queued_bytes} bytes queued");
    assert_eq!(node.get_metric("mempool_queued_bytes"), 0);
}

#[test]
fn without_selection_a_minute_is_admitted_and_then_release_stops_except_for_urgent_fees() {
    let network = create_slow_network();
    let mut node = TestNode::new(&network);
    let mut sealed_counts = Vec::new();
    for second in 0..150 {
        let admitted_count = count_admitted(&mut node, 8 * second..8 * second + 8);
        assert!(admitted_count == 8 || second > 75, "second {second}");
        assert!(admitted_count == 0 || second < 100, "second {second}");
        node.advance_seconds(1);
        sealed_counts.push(node.sealed.len());
    }
    // The transactions of expired bundles have returned to the queue, and stay there.
    assert!(node.get_metric("mempool_queued_bytes") > 10 * SLOW_BYTES_PER_S);
    assert_eq!(sealed_counts[110], sealed_counts[149]);
    assert_eq!(node.get_metric("mempool_saturated"), 1);

    let liquidation = create_bid(&network, 3_000, 1_000);
    node.submit_transaction(&liquidation).unwrap();
    node.advance_seconds(1);
    assert_eq!(node.sealed.len(), sealed_counts[149] + 1);
    assert!(node.sealed.last().unwrap().bundle.is_urgent());
    assert_eq!(node.select_body(1_000)[0], liquidation.id());
}

#[test]
fn an_urgent_fee_is_admitted_while_the_backlog_of_an_outage_drains() {
    let network = create_slow_network();
    let mut node = TestNode::new(&network);
    for second in 0..100 {
        count_admitted(&mut node, 8 * second..8 * second + 8);
        node.advance_seconds(1);
    }
    let data = node.select_endorser_block(4 * SLOW_BYTES_PER_S).unwrap();
    node.announce_endorser_block(&data);
    node.commit_branch();
    node.advance_seconds(1);
    assert!(node.get_metric("mempool_queued_bytes") > 20 * SLOW_BYTES_PER_S);
    let liquidation = create_bid(&network, 3_000, 1_000);
    node.submit_transaction(&liquidation).unwrap();
    node.advance_seconds(1);
    assert_eq!(node.select_body(1_000)[0], liquidation.id());
}

/// Returns a bid of the size of a payment.
pub fn create_padded_bid(
    network: &TestNetwork,
    fund_index: usize,
    fee_percent: u64,
) -> Transaction {
    network.sign_transaction(
        network
            .begin_payment(fund_index)
            .set_fee_percent(fee_percent)
            .pad_to(500),
    )
}

/// Returns a node whose bundles wait for the links for just as long as it aims at.
pub fn create_congested_node(network: &TestNetwork) -> TestNode {
    let mut node = TestNode::new(network);
    node.load.download_backlog_bytes = 3 * SLOW_BYTES_PER_S / 2;
    node.advance_step();
    node
}

#[test]
fn rising_fees_do_not_bypass_release() {
    let network = create_slow_network();
    let mut node = create_congested_node(&network);
    // Both floods offer ten times the capacity for 2 s.
    for flood_index in [0, 1] {
        for index in 0..200 {
            if index % 10 == 0 {
                node.advance_step();
            }
            let fee_percent = 100 + flood_index * (100 + 20 * index);
            let bid = create_padded_bid(&network, 200 * flood_index + index, fee_percent as u64);
            let _ = node.submit_transaction(&bid);
        }
    }
    assert!(
        node.get_sealed_ids().len() < 36,
        "{} sealed",
        node.get_sealed_ids().len()
    );
}

#[test]
fn an_urgent_fee_is_refused_only_behind_those_that_pay_as_much() {
    let network = create_slow_network();
    let mut node = create_congested_node(&network);
    assert!(count_admitted(&mut node, 0..600) < 600);
    let mut submit_bid = |index, fee_percent| {
        node.submit_transaction(&create_padded_bid(&network, index, fee_percent))
    };
    let bid_count = (1_000..2_000)
        .take_while(|&index| submit_bid(index, 500).is_ok())
        .count();
    // Ranking blocks carry 315 of them within the certification delay.
    assert!((300..330).contains(&bid_count), "{bid_count} bids");
    assert!(submit_bid(2_000, 400).is_err());
    submit_bid(2_001, 1_000).unwrap();
}

#[test]
fn a_cheap_parent_in_a_full_queue_does_not_get_an_urgent_child_refused() {
    let network = create_slow_network_of(200);
    let mut node = create_congested_node(&network);
    assert!(count_admitted(&mut node, 0..600) < 600);
    // They fill the node's own part of the highest fees, but not that of the network.
    for index in 1_000..1_010 {
        node.submit_transaction(&create_padded_bid(&network, index, 1_000))
            .unwrap();
    }
    let parent = network.create_payment(100);
    let child = network.sign_transaction(begin_child(&[&parent]).set_fee_percent(350));
    node.submit_transaction(&child).unwrap();
}

#[test]
fn a_full_queue_of_minimum_fees_leaves_urgent_fees_a_third_of_the_lane() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let mut submit = |transaction| node.submit_transaction(&transaction).is_ok();
    assert!(!(0..3_000).all(|index| submit(create_large_payment(&network, index, 16_000))));
    assert!((3_000..3_900).all(|index| submit(create_padded_bid(&network, index, 1_000))));
}

#[test]
fn the_oldest_transactions_keep_a_part_of_the_release_while_higher_fees_wait() {
    let network = create_slow_network();
    let mut node = create_congested_node(&network);
    let cheap = create_payments(&network, 0..20);
    let bids = Vec::from_iter((20..50).map(|index| create_padded_bid(&network, index, 200)));
    for transaction in cheap.iter().chain(&bids) {
        node.submit_transaction(transaction).unwrap();
    }
    node.advance_seconds(3);
    let sealed_ids = node.get_sealed_ids();
    let [cheap_count, bid_count] = [&cheap, &bids].map(|transactions| {
        transactions
            .iter()
            .take_while(|transaction| sealed_ids.contains(&transaction.id()))
            .count()
    });
    assert!(
        cheap_count == bid_count && (3..cheap.len()).contains(&bid_count),
        "{cheap_count} cheap, {bid_count} bids"
    );
}

#[test]
fn the_published_floor_refuses_only_fees_that_admission_refuses() {
    let network = create_slow_network();
    let mut node = TestNode::new(&network);
    let [cheap, bid] =
        [100, 200].map(|percent| create_bid(&network, 1_000 + percent as usize, percent));
    assert_eq!(count_admitted(&mut node, 0..200), 200);
    node.submit_transaction(&create_bid(&network, 290, 300))
        .unwrap();
    node.load.download_backlog_bytes = 2 * SLOW_BYTES_PER_S;
    node.receive_transactions(&create_payments(&network, 500..530));
    node.advance_seconds(4);
    assert_eq!(
        node.fee_floor.find_underpaying_id(cheap.bytes()),
        Some(cheap.id())
    );
    assert_eq!(node.fee_floor.find_underpaying_id(bid.bytes()), None);
    assert!(node.submit_transaction(&cheap).is_err());
    node.submit_transaction(&bid).unwrap();
    // Once another node has bundled it, it is pending here too.
    node.receive_transactions(std::slice::from_ref(&cheap));
    node.submit_transaction(&cheap).unwrap();

    node.load.download_backlog_bytes = 0;
    for _ in 0..8 {
        if node.select_endorser_block(u64::MAX).is_some() {
            node.commit_pool();
        }
        node.advance_seconds(5);
    }
    assert_eq!(node.fee_floor.find_underpaying_id(cheap.bytes()), None);
    assert_eq!(node.get_sealed_ids().len(), 202);
}

#[test]
fn a_pause_of_the_lane_lowers_the_capacity_only_while_jobs_wait() {
    for (job_wait_s, is_overloaded) in [(0, false), (3, true)] {
        let network = create_slow_network();
        let mut node = TestNode::new(&network);
        node.load.job_wait = Duration::from_secs(job_wait_s);
        for second in 0..25 {
            node.receive_transactions(&create_payments(&network, 8 * second..8 * second + 8));
            node.advance_seconds(1);
        }
        assert_eq!(
            node.get_metric("mempool_capacity_bytes") < SLOW_BYTES_PER_S / 2,
            is_overloaded
        );
        assert_eq!(count_admitted(&mut node, 1_000..1_001) == 0, is_overloaded);
    }
}

#[test]
fn a_gateway_queues_at_most_40_s_of_the_capacity() {
    let mut node = TestNode::new(&create_slow_network());
    assert_eq!(count_admitted(&mut node, 0..800), 400);
}

#[test]
fn a_backlog_for_ranking_blocks_refuses_only_transactions_that_need_them() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let create_registration = |index: usize, fee_percent| {
        let credential = network.wallet_address.payment_credential();
        let action = StakeAction::Register {
            credential,
            deposit: Some(2_000_000),
        };
        network.sign_transaction(
            network
                .begin_payment(index)
                .add_stake_action(action)
                .set_fee_percent(fee_percent)
                .pad_to(15_000),
        )
    };
    for index in 0..70 {
        node.receive_transactions(&[create_registration(index, 100)]);
    }
    node.advance_seconds(4);
    let result = node.submit_transaction(&create_registration(70, 100));
    assert!(
        matches!(result, Err(SubmitError::Overloaded { .. })),
        "{result:?}"
    );
    node.submit_transaction(&create_registration(71, 200))
        .unwrap();
    assert_eq!(count_admitted(&mut node, 100..200), 100);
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
    let network = TestNetwork::with_genesis(
        ChainRule::Pipelined,
        &[1],
        surge_consensus::testing::set_long_intervals,
    );
    let mut node = TestNode::new(&network);
    let costly = Vec::from_iter((0..60).map(|index| create_costly(&network, index)));
    let is_postponed = |transaction: &Transaction| {
        let (id, client) = (surge_core::SubmissionId(0), surge_core::ClientKey(0));
        (node.mempool).submit(&mut node.effects, id, client, transaction.clone());
        node.process_outputs();
        node.answers.pop().is_none()
    };
    let admitted_count = costly.iter().position(is_postponed).unwrap() as u64;
    assert_eq!(node.get_metric("mempool_admitted_total"), admitted_count);
    assert_eq!(count_admitted(&mut node, 100..200), 100);
    assert_eq!(
        node.get_metric("mempool_admitted_total"),
        admitted_count + 100
    );
    node.advance_seconds(1);
    assert!(matches!(node.answers[..], [Ok(())]));
}

#[test]
fn a_burst_of_rising_fees_does_not_bypass_release() {
    let network = create_slow_network();
    let mut node = create_congested_node(&network);
    count_admitted(&mut node, 0..400);
    for index in 0..400 {
        let bid = create_padded_bid(&network, 400 + index, 200 + 20 * index as u64);
        let _ = node.submit_transaction(&bid);
    }
    node.advance_seconds(4);
    assert!(
        node.get_sealed_ids().len() < 36,
        "{} sealed",
        node.get_sealed_ids().len()
    );
}

#[test]
fn release_recovers_although_certificates_stay_slow() {
    let network = create_slow_network();
    let mut node = TestNode::new(&network);
    let (mut fund_index, mut certified_counts) = (0, Vec::new());
    for eb_index in 0..30 {
        for _ in 0..7 {
            count_admitted(&mut node, fund_index..fund_index + 7);
            fund_index += 7;
            node.advance_seconds(1);
        }
        // At first, the quorum certifies a fifth of the capacity.
        let max_bytes = SLOW_BYTES_PER_S * if eb_index < 15 { 7 } else { 70 } / 5;
        // The oldest bundles are about to expire, so the EB is selected just before its announcement.
        let (slot, ..) = network.find_leader(node.chain.tip(), node.get_slot() + 1);
        node.effects.now = node
            .effects
            .now
            .max(network.config.get_slot_start(slot - 1));
        let data = node.select_endorser_block(max_bytes).unwrap();
        node.announce_endorser_block(&data);
        certified_counts.push(
            node.branch.endorser_blocks[0]
                .1
                .diff
                .transaction_ids()
                .len(),
        );
        node.commit_branch();
    }
    assert!(
        certified_counts[19..24].iter().sum::<usize>() >= 5 * 49,
        "{certified_counts:?}"
    );
}

#[test]
fn ordinary_fees_stop_overtaking_once_the_oldest_have_waited_20_s() {
    let network = create_slow_network();
    let mut node = TestNode::new(&network);
    let paid = Vec::from_iter((3_000..3_100).map(|index| create_padded_bid(&network, index, 250)));
    node.receive_transactions(&paid);
    node.commit_pool();
    node.load.download_backlog_bytes = 3 * SLOW_BYTES_PER_S / 2;
    node.advance_step();
    let mut round = 0;
    let mut is_overtaking = |fee_percent| {
        round += 1;
        // The queue grows, while other pools pay more for half of the lane.
        let first_index = 50 * round;
        let payment_count = if round == 1 { 40 } else { 24 };
        count_admitted(&mut node, first_index..first_index + payment_count);
        let bid = create_padded_bid(&network, first_index + 49, fee_percent);
        node.submit_transaction(&bid).ok()?;
        node.advance_seconds(2);
        let fund_indexes = 2_000 + 20 * round..2_020 + 20 * round;
        let paid = fund_indexes.map(|index| create_padded_bid(&network, index, 250));
        node.receive_transactions(&Vec::from_iter(paid));
        node.commit_pool();
        Some(node.get_sealed_ids().contains(&bid.id()))
    };
    // With its commit, a round takes 11 s.
    assert_eq!(
        [150; 3].map(&mut is_overtaking),
        [true, true, false].map(Some)
    );
    assert_eq!(is_overtaking(1_000), Some(true));
}
