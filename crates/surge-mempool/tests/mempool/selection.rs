//! What a producer selects for ranking blocks and EBs.

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use surge_consensus::{ChainRule, testing::TestNetwork};
use surge_core::BranchView;
use surge_ledger::{TransactionBuilder, TransactionId};

use crate::node::*;

#[test]
fn the_lane_switches_on_for_a_valid_backlog_of_three_blocks() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let max_count = 3 * network.genesis.parameters.max_body_bytes as usize / 500;
    let payments: Vec<_> = (0..=max_count)
        .map(|index| network.create_payment(index))
        .collect();
    let orphans: Vec<_> = (600..700)
        .map(|index| network.create_child(&network.create_payment(index)))
        .collect();
    node.receive_transactions(&payments[..max_count]);
    node.receive_transactions(&payments[1..100]);
    node.receive_transactions(&orphans);
    assert!(!node.should_announce());
    node.receive_transactions(&payments[max_count..]);
    assert!(node.should_announce());

    node.announce_endorser_block(&node.select_endorser_block(1_000_000).unwrap());
    node.advance_seconds(6);
    assert!(!node.should_announce(), "the load has ended");
}

#[test]
fn a_body_takes_the_highest_fees_that_leave_the_branch_committable() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let (reference, output) = &network.funds[1];
    let announced = network.sign_transaction(
        network
            .begin_payment(0)
            .add_reference_input(*reference, output),
    );
    let child = network.create_child(&announced);
    node.announce_endorser_block(&network.create_endorser_block(0, &[announced]));
    let [conflict, reference_spender, low, high] =
        [(0, 900), (1, 900), (2, 100), (3, 200)].map(|(index, percent)| {
            network.sign_transaction(network.begin_payment(index).set_fee_percent(percent))
        });
    node.receive_transactions(&[
        conflict,
        reference_spender,
        child,
        low.clone(),
        high.clone(),
    ]);
    assert_eq!(node.select_body(90_000), [high.id(), low.id()]);
    assert_eq!(node.select_body(high.size() as u64 + 3), [high.id()]);
}

#[test]
fn a_producer_reselects_the_blocks_that_it_cuts_but_not_those_that_it_commits() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let payments: Vec<_> = (0..200)
        .map(|index| network.create_payment(index))
        .collect();
    let conflicts: Vec<_> = (0..100)
        .map(|index| network.sign_transaction(network.begin_payment(index)))
        .collect();
    node.receive_transactions(&conflicts);
    node.announce_endorser_block(&node.select_endorser_block(1_000_000).unwrap());
    node.receive_transactions(&payments);
    assert_eq!(node.select_all(), collect_ids(&payments[100..]));
    node.branch.endorser_blocks.clear();
    assert_eq!(node.select_all(), collect_ids(&payments[100..]));
    node.branch = BranchView::new(&node.chain.tip().ledger, Vec::new());
    assert_eq!(
        node.select_all(),
        collect_ids(conflicts.iter().chain(&payments[100..]))
    );
}

#[test]
fn conflicting_transactions_leave_the_pool() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let winners: Vec<_> = (0..100)
        .map(|index| network.sign_transaction(network.begin_payment(index)))
        .collect();
    node.receive_transactions(
        &(0..100)
            .map(|index| network.create_payment(index))
            .collect::<Vec<_>>(),
    );
    node.add_body(&winners.iter().collect::<Vec<_>>());
    node.advance_seconds(9);
    assert_eq!(node.mempool.get_snapshot().estimate_transaction_count(), 0);
}

#[test]
fn spam_that_uses_up_the_allowance_does_not_block_later_bundles() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let expired = network.sign_transaction(network.begin_payment(0).set_ttl(0).pad_to(15_000));
    for index in 1..40 {
        node.receive_transactions(&[network.create_payment(index), expired.clone()]);
    }
    let payments: Vec<_> = (100..400)
        .map(|index| network.create_payment(index))
        .collect();
    for chunk in payments.chunks(32) {
        node.add_bundle(network.create_bundle(0, chunk));
    }
    let selected = node.select_all();
    assert!(selected.ends_with(&collect_ids(&payments)) && selected.len() < 339);
}

#[test]
fn shuffled_chains_are_selected_whole_and_any_budget_yields_a_valid_block() {
    let network = create_network();
    for seed in 0..20 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut transactions = Vec::new();
        for index in 0..10 {
            let chain = std::iter::successors(Some(network.create_payment(index)), |parent| {
                Some(network.create_child(parent))
            });
            transactions.extend(chain.take(rng.random_range(1..20)));
        }
        let expected_count = transactions.len();
        transactions.extend_from_within(..10);
        transactions.shuffle(&mut rng);
        let mut node = TestNode::new(&network);
        node.receive_transactions(&transactions);
        assert_eq!(node.select_all().len(), expected_count, "seed {seed}");
        assert_eq!(
            node.select_body(90_000).len(),
            expected_count,
            "seed {seed}"
        );
        for _ in 0..20 {
            node.select_endorser_block(rng.random_range(0..30_000));
        }
    }
}

#[test]
fn one_origin_cannot_use_up_the_attempts_of_a_selection() {
    let network = create_network();
    let mut node = TestNode::with_key(&network, &network.pools[1].keys.node_key);
    let spam = vec![
        network.sign_transaction(
            network
                .begin_payment(0)
                .set_valid_from(u64::MAX)
                .set_fee_percent(900)
        );
        64
    ];
    for slot in 0..1_000 {
        node.add_bundle(network.create_bundle(slot, &spam));
    }
    let payment = network.create_payment(1);
    node.submit_transaction(&payment).unwrap();
    node.advance_seconds(1);
    assert_eq!(node.select_body(90_000), [payment.id()]);
    assert_eq!(node.select_all(), [payment.id()]);
}

#[test]
fn forging_reads_no_more_transactions_from_a_larger_mempool() {
    let max_count = TestNode::new(&create_network())
        .effects
        .limits
        .mempool
        .max_eb_transactions;
    let transaction_counts = [max_count + 100, 2 * max_count];
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |genesis| {
        genesis.ledger.outputs[0].count = transaction_counts[1].try_into().unwrap();
    });
    let (config, context) = (&network.config, network.genesis_block.praos.context());
    let mut node = TestNode::new(&network);
    let mut first_index = 0;
    let read_counts = transaction_counts.map(|transaction_count| {
        let payments = (first_index..transaction_count).map(|index| network.create_payment(index));
        node.receive_transactions(&payments.collect::<Vec<_>>());
        first_index = transaction_count;
        let (snapshot, pending) = (node.mempool.get_snapshot(), &node.branch);
        let body = snapshot.select_body(config, context, 1, &pending.ledger, pending, 90_000);
        assert_eq!(body.len(), 178);
        assert!(snapshot.should_announce(config, context, 1, pending));
        let data = snapshot
            .select_endorser_block(
                config,
                context,
                1,
                pending,
                (u64::MAX, u64::MAX),
                &Default::default(),
                u64::MAX,
            )
            .map(|(data, _)| data);
        assert_eq!(data.unwrap().manifest.count_transactions(), max_count);
        snapshot.read_count()
    });
    assert_eq!(read_counts[0], read_counts[1]);
    assert!(read_counts[0] < max_count + 1_000);
}

#[test]
fn a_selection_of_payments_uses_its_time_at_their_estimated_cost() {
    let network = create_network();
    let (node, _) = create_node_in_surge(&network);
    let max_cost = surge_core::cost::SELECT_TRANSACTION * 400;
    let selected = node.mempool.get_snapshot().select_endorser_block(
        &network.config,
        network.genesis_block.praos.context(),
        1,
        &node.branch,
        (u64::MAX, u64::MAX),
        &Default::default(),
        max_cost.as_nanos() as u64,
    );
    // The last bundle is completed.
    let count = selected.unwrap().0.manifest.count_transactions();
    assert!((400..480).contains(&count), "{count}");
}

#[test]
fn a_stopped_selection_reads_no_further_bundle() {
    let network = create_network();
    let (node, _) = create_node_in_surge(&network);
    let snapshot = node.mempool.get_snapshot();
    let selected = snapshot.select_endorser_block(
        &network.config,
        network.genesis_block.praos.context(),
        1,
        &node.branch,
        (u64::MAX, u64::MAX),
        &Default::default(),
        0,
    );
    assert!(selected.is_none());
    assert_eq!(snapshot.read_count(), 0);
}

#[test]
fn a_body_carries_the_expired_bundles_of_a_skipped_eb() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    let payments = [network.create_payment(0)];
    node.receive_transactions(&payments);
    node.announce_endorser_block(&node.select_endorser_block(1_000_000).unwrap());
    node.advance_seconds(140);
    node.branch = BranchView::new(&node.chain.tip().ledger, Vec::new());
    assert_eq!(node.select_body(90_000), collect_ids(&payments));
}

/// Returns a node whose pool has more payments than ranking blocks can carry, and those payments.
pub fn create_node_in_surge(network: &TestNetwork) -> (TestNode, Vec<TransactionId>) {
    let (mut node, payments) = (TestNode::new(network), create_payments(network, 100..700));
    node.reserves_for_bodies = true;
    node.receive_transactions(&payments);
    (node, collect_ids(&payments))
}

#[test]
fn a_body_leaves_a_surge_to_ebs_while_a_certificate_is_recent_although_none_is_pending() {
    let network = create_network();
    let (mut node, _) = create_node_in_surge(&network);
    assert_ne!(node.select_body(10_000), []);
    node.mempool
        .record_certificate(node.effects.now, Default::default());
    assert_eq!(node.select_body(10_000), []);
    node.advance_seconds(7);
    node.add_body(&[]);
    node.receive_transactions(&create_payments(&network, 101..700));
    assert_ne!(node.select_body(10_000), []);
}

#[test]
fn an_eb_omits_an_urgent_transaction_for_the_next_body_and_its_cheaper_conflict() {
    let network = create_network();
    let (mut node, expected_ids) = create_node_in_surge(&network);
    let (liquidation, parent) = (create_bid(&network, 0, 1_000), network.create_payment(1));
    let (reference, output) = parent.iter_outputs().last().unwrap();
    let builder = TransactionBuilder::new().add_input(reference, &output.to_output());
    let urgent_child = network.sign_transaction(builder.set_fee_percent(1_000));
    node.receive_transactions(&[
        network.create_payment(0),
        liquidation.clone(),
        parent,
        urgent_child,
    ]);
    assert_eq!(node.select_all(), expected_ids);
    assert_eq!(node.select_body(10_000)[0], liquidation.id());
}

#[test]
fn an_eb_takes_an_urgent_transaction_whose_child_no_body_would_carry() {
    let network = create_network();
    let (mut node, mut expected_ids) = create_node_in_surge(&network);
    let order = create_bid(&network, 0, 1_000);
    let chain = [order.clone(), network.create_child(&order)];
    expected_ids.extend(collect_ids(&chain));
    node.receive_transactions(&chain);
    assert_eq!(node.select_all(), expected_ids);
}

#[test]
fn an_eb_takes_the_urgent_transactions_beyond_one_body_not_counting_landed_ones() {
    let network = create_network();
    let (mut node, _) = create_node_in_surge(&network);
    let create_liquidation = |index| {
        network.sign_transaction(
            network
                .begin_payment(index)
                .set_fee_percent(1_000)
                .pad_to(14_000),
        )
    };
    for landed in (0..20).map(create_liquidation) {
        node.receive_transactions(std::slice::from_ref(&landed));
        node.add_body(&[&landed]);
    }
    let liquidations = Vec::from_iter((20..40).map(create_liquidation));
    liquidations
        .chunks(1)
        .for_each(|chunk| node.receive_transactions(chunk));
    let (mut selected_ids, ids) = (node.select_all(), collect_ids(&liquidations));
    selected_ids.retain(|id| ids.contains(id));
    assert_eq!(
        selected_ids,
        ids[network.genesis.parameters.max_body_bytes as usize / 14_000..]
    );
}

#[test]
fn at_a_low_load_an_eb_takes_only_what_exceeds_three_bodies() {
    let network = create_network();
    let (mut node, ids) = create_node_in_surge(&network);
    node.advance_seconds(4);
    let reserved_count = 3 * network.genesis.parameters.max_body_bytes as usize / 503;
    assert_eq!(node.select_all(), ids[reserved_count..]);
}

#[test]
fn at_a_low_load_an_eb_takes_a_chain_that_exceeds_three_bodies() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    node.reserves_for_bodies = true;
    let [short_chain, long_chain] = [(0, 2), (1, 900)].map(|(index, length)| {
        let chain = std::iter::successors(Some(network.create_payment(index)), |parent| {
            Some(network.create_child(parent))
        });
        Vec::from_iter(chain.take(length))
    });
    node.receive_transactions(&short_chain);
    node.receive_transactions(&long_chain);
    node.advance_seconds(8);
    assert!(node.should_announce());
    assert_eq!(node.select_all().len(), long_chain.len());
}

pub fn create_node_with_stalled_lane(network: &TestNetwork) -> TestNode {
    let (mut node, payment) = (TestNode::new(network), network.create_payment(99));
    node.reserves_for_bodies = true;
    node.announce_endorser_block(&network.create_endorser_block(0, std::slice::from_ref(&payment)));
    node.roll_back_chain();
    node.add_body(&[&payment]);
    node
}

#[test]
fn an_eb_of_a_stalled_lane_leaves_the_highest_fees_to_bodies() {
    let network = create_network();
    let mut node = create_node_with_stalled_lane(&network);
    let bid = create_bid(&network, 0, 250);
    node.receive_transactions(&create_payments(&network, 100..700));
    node.receive_transactions(std::slice::from_ref(&bid));
    let selected_ids = node.select_all();
    assert!(!selected_ids.contains(&bid.id()), "the EB has the bid");
    assert_ne!(selected_ids, []);
    assert_eq!(node.select_body(10_000)[0], bid.id());
}

/// Only the certificate of an EB ends the stall.
#[test]
fn an_eb_of_a_stalled_lane_takes_a_chain_that_exceeds_its_reserve() {
    let network = create_network();
    let mut node = create_node_with_stalled_lane(&network);
    let chain = std::iter::successors(Some(network.create_payment(0)), |parent| {
        Some(network.create_child(parent))
    });
    let chain = Vec::from_iter(chain.take(1_500));
    node.receive_transactions(&chain);
    assert_eq!(node.select_all(), collect_ids(&chain));
}

#[test]
fn costly_transactions_neither_exceed_the_work_of_a_selection_nor_outbid_cheap_ones() {
    let network = create_network();
    let mut node = TestNode::new(&network);
    for index in 1..300 {
        node.receive_transactions(&[create_costly(&network, index)]);
    }
    let max_count = node.effects.limits.mempool.max_selection_work
        / create_costly(&network, 1).get_application_work();
    assert!((max_count / 2..=max_count + 1).contains(&(node.select_all().len() as u64)));
    let payment = create_bid(&network, 0, 120);
    node.receive_transactions(std::slice::from_ref(&payment));
    assert_eq!(node.select_body(40_000)[0], payment.id());
}

#[test]
fn an_eb_omits_the_readers_of_an_output_whose_spend_needs_a_ranking_block() {
    let network = create_network();
    let (reference, output) = &network.funds[0];
    let [announced, late] = [1, 2].map(|index| {
        network.sign_transaction(
            network
                .begin_payment(index)
                .add_reference_input(*reference, output),
        )
    });
    for is_ranking_only in [true, false] {
        let (mut node, expected_ids) = create_node_in_surge(&network);
        node.announce_endorser_block(
            &network.create_endorser_block(0, std::slice::from_ref(&announced)),
        );
        let spend = network.sign_transaction(match is_ranking_only {
            true => crate::dependencies::add_registration(network.begin_payment(0), &network),
            false => (network.begin_payment(0).set_fee_percent(1_000))
                .set_ttl(node.get_slot() + network.config.count_slots(25_000)),
        });
        node.receive_transactions(&[late.clone(), spend]);
        assert!(node.select_all() == expected_ids, "the EB has the reader");
    }
}

#[test]
fn an_eb_of_a_stalled_lane_leaves_the_parent_of_an_urgent_child_to_bodies() {
    let network = create_network();
    let mut node = create_node_with_stalled_lane(&network);
    let payments = create_payments(&network, 100..700);
    let parent = payments.last().unwrap();
    let child = network.sign_transaction(begin_child(&[parent]).set_fee_percent(1_000));
    node.receive_transactions(&payments);
    node.receive_transactions(std::slice::from_ref(&child));
    // The pool's examination blocks the child before the second iteration.
    for _ in 0..2 {
        assert!(
            !node.select_all().contains(&parent.id()),
            "the EB has the parent"
        );
        assert_eq!(node.select_body(10_000)[..2], [parent.id(), child.id()]);
        node.advance_seconds(4);
    }
}

#[test]
fn an_urgent_child_promotes_its_parent_only_by_what_it_can_pay() {
    let network = create_network();
    let mut node = create_node_with_stalled_lane(&network);
    let [first, second, unsent] = [0, 1, 2].map(|index| network.create_payment(index));
    let invalid = network.sign_transaction(begin_child(&[&first, &unsent]).set_fee_percent(2_000));
    let valid = network.sign_transaction(begin_child(&[&second]).set_fee_percent(500));
    let bid = create_bid(&network, 3, 500);
    let expected_ids = collect_ids([&bid, &second, &valid, &first]);
    node.receive_transactions(&[first, second, invalid, valid, bid]);
    assert_eq!(node.select_body(10_000), expected_ids);
}

#[test]
fn the_recommended_fee_outbids_the_backlog_of_a_stalled_lane() {
    let network = create_network();
    let mut node = create_node_with_stalled_lane(&network);
    let min_fee_per_byte = node.get_metric("mempool_fee_per_byte");
    let bids = Vec::from_iter((100..1_600).map(|index| create_bid(&network, index, 150)));
    node.receive_transactions(&bids);
    node.advance_seconds(5);
    node.add_full_bodies(&bids);
    let surplus = node.get_metric("mempool_fee_per_byte") - min_fee_per_byte;
    let payment = network.create_payment(0);
    let extra_percent = (100 * surplus * payment.size() as u64).div_ceil(payment.fee());
    let bid = create_bid(&network, 0, 100 + extra_percent);
    node.receive_transactions(std::slice::from_ref(&bid));
    assert_eq!(
        node.select_body(10_000)[0],
        bid.id(),
        "surplus is {surplus}"
    );
}
