//! A lost quorum, and the backlog that it leaves.

use std::time::Duration;

use itertools::Itertools;
use surge_consensus::{ChainRule, testing::TestNetwork};

use crate::{congestion::create_padded_bid, node::*};

/// Admits 80% of the capacity for a minute in which nothing is certified.
pub fn fill_backlog(node: &mut TestNode) -> Vec<Transaction> {
    let payments = create_payments(&node.network, 0..480);
    for chunk in payments.chunks(8) {
        for payment in chunk {
            node.submit_transaction(payment).unwrap();
        }
        node.advance_seconds(1);
    }
    assert_eq!(node.get_metric("mempool_outage"), 1);
    payments
}

/// Commits the bundles that have waited.
pub fn end_outage(node: &mut TestNode) {
    node.commit_pool();
    node.advance_seconds(3);
    assert_eq!(node.get_metric("mempool_outage"), 0);
}

#[test]
fn the_backlog_drains_behind_new_transactions_and_each_is_bundled_once() {
    let network = create_slow_network();
    let mut node = TestNode::new(&network);
    let backlog = fill_backlog(&mut node);
    assert!(node.get_sealed_ids().len() < backlog.len() * 2 / 3);
    node.advance_seconds(10);
    end_outage(&mut node);

    let payments = create_payments(&network, 1_000..1_008);
    let child = network.create_child(backlog.last().unwrap());
    for transaction in payments.iter().chain([&child]) {
        node.submit_transaction(transaction).unwrap();
    }
    node.advance_seconds(3);
    let sealed_ids = node.get_sealed_ids();
    for transaction in payments.iter().chain([&child]) {
        assert!(sealed_ids.contains(&transaction.id()));
    }
    assert!(!sealed_ids.contains(&backlog[400].id()));

    for _ in 0..20 {
        node.commit_pool();
        node.advance_seconds(4);
        if node.get_metric("mempool_queued_bytes") == 0 {
            break;
        }
    }
    node.advance_seconds(4);
    let sealed_ids = node.get_sealed_ids();
    assert_eq!(sealed_ids.len(), backlog.len() + payments.len() + 1);
    assert!(sealed_ids.iter().all_unique());
}

#[test]
fn a_node_whose_own_link_stays_congested_releases_the_dependents_of_its_backlog() {
    let network = create_slow_network();
    let mut node = TestNode::new(&network);
    let backlog = fill_backlog(&mut node);
    end_outage(&mut node);
    node.load.download_backlog_bytes = 2 * SLOW_BYTES_PER_S;
    let children = Vec::from_iter(
        backlog[300..]
            .iter()
            .map(|parent| network.create_child(parent)),
    );
    for child in &children {
        node.submit_transaction(child).unwrap();
    }
    let deadline = node.effects.now + Duration::from_secs(90);
    while node.effects.now < deadline {
        node.advance_seconds(2);
        if node.select_endorser_block(u64::MAX).is_some() {
            node.commit_pool();
        }
    }
    let sealed_ids = node.get_sealed_ids();
    let is_sealed = |child: &&Transaction| sealed_ids.contains(&child.id());
    // The lowest gain would release about 110.
    let sealed_count = children.iter().filter(is_sealed).count();
    assert!(sealed_count > 140, "{sealed_count} children");
}

#[test]
fn an_outage_leaves_returning_voters_little_to_download() {
    let mut node = TestNode::new(&create_slow_network());
    node.load.checkpoint_age = Duration::from_secs(60);
    fill_backlog(&mut node);
    let delay = node.effects.limits.mempool.certification_delay;
    let bundled_bytes = node.get_metric("mempool_bundled_bytes_total");
    // The highest fees also leave, for ranking blocks.
    assert!(
        bundled_bytes < SLOW_BYTES_PER_S * delay.as_secs() * 3 / 2,
        "{bundled_bytes}"
    );
}

#[test]
fn an_outage_lowers_no_estimate() {
    let mut node = TestNode::new(&create_slow_network());
    fill_backlog(&mut node);
    node.advance_seconds(120);
    assert_eq!(node.get_metric("mempool_capacity_bytes"), SLOW_BYTES_PER_S);
}

#[test]
fn an_urgent_child_takes_its_parent_out_of_the_backlog_if_it_pays_for_both() {
    let network = create_slow_network();
    let mut node = TestNode::new(&network);
    let backlog = fill_backlog(&mut node);
    let liquidation = create_padded_bid(&network, 2_000, 1_000);
    node.submit_transaction(&liquidation).unwrap();
    let [cheap, urgent] = [(478, 100), (479, 1_000)].map(|(index, fee_percent)| {
        let child = begin_child(&[&backlog[index]]).set_fee_percent(fee_percent);
        let child = network.sign_transaction(child);
        node.submit_transaction(&child).unwrap();
        child
    });
    node.advance_step();
    node.advance_step();
    let sealed_ids = node.get_sealed_ids();
    assert_eq!(
        sealed_ids[sealed_ids.len() - 3..],
        collect_ids([&liquidation, &backlog[479], &urgent])
    );
    assert!(!sealed_ids.contains(&cheap.id()));
}

#[test]
fn an_urgent_child_and_its_parent_in_the_backlog_compete_with_their_mean_fee() {
    let network = create_slow_network();
    let mut node = TestNode::new(&network);
    let backlog = fill_backlog(&mut node);
    // Both together pay less than three times their minimum.
    let parent = &backlog[400];
    let child = network.sign_transaction(begin_child(&[parent]).set_fee_percent(350));
    node.submit_transaction(&child).unwrap();
    node.advance_seconds(3);
    let sealed_ids = node.get_sealed_ids();
    assert!(sealed_ids.ends_with(&collect_ids([parent, &child])));
}

#[test]
fn a_share_that_an_outage_has_lowered_causes_no_refusal_while_other_origins_do_not_wait() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1; 200]);
    let mut node = TestNode::new(&network);
    let mut payments = (0..).map(|index| create_large_payment(&network, index, 10_000));
    node.receive_transactions(&Vec::from_iter(payments.by_ref().take(64)));
    node.advance_seconds(30);
    assert_eq!(node.get_metric("mempool_outage"), 1);
    end_outage(&mut node);

    // The backlogs of other nodes fill the link, and this node's load is ten times its share.
    node.load.download_backlog_bytes = 2_000_000;
    for payment in payments.take(40) {
        node.submit_transaction(&payment).unwrap();
        node.advance_step();
        node.advance_step();
    }
    assert!(node.get_metric("mempool_queued_bytes") > 300_000);
}

#[test]
fn a_node_with_a_small_share_leaves_a_long_outage_although_its_bundles_have_expired() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1; 100]);
    let mut node = TestNode::new(&network);
    let payments =
        Vec::from_iter((0..600).map(|index| create_large_payment(&network, index, 5_000)));
    for payment in &payments {
        node.submit_transaction(payment).unwrap();
        node.advance_step();
    }
    node.advance_seconds(120);
    assert!(
        node.submit_transaction(&network.create_payment(3_000))
            .is_err()
    );
    // The quorum has returned. A producer announces only what bodies cannot carry.
    for _ in 0..12 {
        if node.should_announce() && node.select_endorser_block(u64::MAX).is_some() {
            node.commit_pool();
        } else {
            let ids = node.select_body(39_000);
            node.add_body(&Vec::from_iter(
                payments
                    .iter()
                    .filter(|payment| ids.contains(&payment.id())),
            ));
        }
        node.advance_seconds(2);
    }
    node.submit_transaction(&network.create_payment(3_000))
        .unwrap();
}

#[test]
fn spam_of_alternating_origins_in_an_idle_network_is_no_outage() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1; 4]);
    let mut node = TestNode::new(&network);
    for step in 0..900 {
        let parent = network.create_payment(step);
        let orphan = network.sign_transaction(begin_child(&[&parent]).pad_to(14_000));
        node.receive_bundle(1 + step / 30 % 3, None, &[orphan]);
        node.advance_step();
        assert_eq!(node.get_metric("mempool_outage"), 0, "step {step}");
    }
}
