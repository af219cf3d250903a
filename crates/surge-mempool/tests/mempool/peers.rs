//! Claims and forwarding between mempools.

use std::time::Duration;

use surge_consensus::testing::TestNetwork;
use surge_core::PeerId;
use surge_mempool::{CpuReport, EncodedTransaction, MempoolMessage};

use crate::{congestion::count_admitted, node::*};

const RELAY: usize = 3;

/// Creates three pools in a line, and a relay without stake that connects to the outer two.
pub fn create_nodes(network: &TestNetwork) -> Vec<TestNode> {
    let keys = network
        .pools
        .iter()
        .map(|pool| &pool.keys.node_key)
        .chain([&network.wallet_key]);
    let mut nodes: Vec<_> = keys.map(|key| TestNode::with_key(network, key)).collect();
    for (first, second) in [(0, 1), (1, 2), (RELAY, 0), (RELAY, 2)] {
        for (index, peer) in [(first, second), (second, first)] {
            let identity = nodes[peer].node_key.public_key();
            let info = surge_core::testing::create_peer_info(identity, index == first, STEP);
            let node = &mut nodes[index];
            node.mempool
                .add_peer(&mut node.effects, PeerId(peer as u64), &info);
        }
    }
    nodes.iter_mut().for_each(|node| node.add_body(&[]));
    run_nodes(&mut nodes, 1);
    nodes
}

pub fn deliver_message(node: &mut TestNode, sender: usize, message: MempoolMessage) {
    node.mempool
        .handle_message(&mut node.effects, PeerId(sender as u64), message);
    node.process_outputs();
}

pub fn run_nodes(nodes: &mut [TestNode], seconds: u32) {
    for _ in 0..seconds * 10 {
        for index in 0..nodes.len() {
            nodes[index].advance_step();
            for (peer, message) in std::mem::take(&mut nodes[index].sent) {
                if let Some(receiver) = nodes.get_mut(peer.0 as usize) {
                    deliver_message(receiver, index, message);
                }
            }
        }
    }
}

/// Creates the nodes, with enough traffic for the next seconds that duplicates would be costly. Each
/// pool has just learned of a duplicate.
fn create_busy_nodes(network: &TestNetwork) -> Vec<TestNode> {
    let (mut nodes, traffic) = (
        create_nodes(network),
        create_payments(network, 1_000..3_000),
    );
    for first_index in [0, 1] {
        let duplicate = network.create_payment(3_000 + first_index);
        for index in [first_index, 1 - first_index, 2] {
            nodes[index].submit_transaction(&duplicate).unwrap();
            run_nodes(&mut nodes, 1);
        }
    }
    diffuse_bundles(&mut nodes);
    nodes.iter_mut().for_each(|node| node.sealed.clear());
    nodes
        .iter_mut()
        .for_each(|node| node.receive_transactions(&traffic));
    nodes
}

fn diffuse_bundles(nodes: &mut [TestNode]) {
    for bundle in Vec::from_iter(nodes.iter().flat_map(|node| node.sealed.clone())) {
        nodes
            .iter_mut()
            .for_each(|node| node.add_bundle(bundle.clone()));
    }
}

fn count_sealed(nodes: &[TestNode]) -> usize {
    nodes.iter().map(|node| node.get_sealed_ids().len()).sum()
}

#[test]
fn copies_sent_to_every_node_are_bundled_once() {
    let network = create_network();
    let mut nodes = create_busy_nodes(&network);
    for payment in (0..50).map(|index| network.create_payment(index)) {
        nodes
            .iter_mut()
            .for_each(|node| node.submit_transaction(&payment).unwrap());
    }
    run_nodes(&mut nodes, 3);
    diffuse_bundles(&mut nodes);
    run_nodes(&mut nodes, 30);
    assert_eq!(count_sealed(&nodes), 50);
}

#[test]
fn the_denial_of_a_repeated_claim_delays_no_later_transaction() {
    let network = create_network();
    let mut nodes = create_nodes(&network);
    let add_block = |nodes: &mut [TestNode]| nodes.iter_mut().for_each(|node| node.add_body(&[]));
    (0..11).for_each(|_| add_block(&mut nodes));
    for (index, node) in nodes[..RELAY].iter_mut().enumerate() {
        (node.submit_transaction(&network.create_payment(index))).unwrap();
    }
    run_nodes(&mut nodes, 1);
    // The root changes, and every parent denies the repeated claims.
    add_block(&mut nodes);
    let mut denial_count = 0;
    for index in (0..nodes.len()).cycle().take(20) {
        nodes[index].advance_step();
        for (peer, message) in std::mem::take(&mut nodes[index].sent) {
            if let MempoolMessage::Claim(keys) = message {
                denial_count += 1;
                deliver_message(
                    &mut nodes[index],
                    peer.0 as usize,
                    MempoolMessage::Deny(keys),
                );
            } else {
                deliver_message(&mut nodes[peer.0 as usize], index, message);
            }
        }
    }
    assert_eq!(denial_count, 2);
    for (index, node) in nodes[..RELAY].iter_mut().enumerate() {
        node.receive_transactions(&create_payments(&network, 1_000..1_500));
        (node.submit_transaction(&network.create_payment(10 + index))).unwrap();
        node.advance_step();
        assert_eq!(node.sealed.len(), 2, "node {index} waits for a denial");
    }
}

#[test]
fn a_denial_without_a_bundle_only_delays() {
    let network = create_network();
    let mut nodes = create_busy_nodes(&network);
    for index in [0, 2] {
        nodes[index]
            .submit_transaction(&network.create_payment(0))
            .unwrap();
    }
    run_nodes(&mut nodes, 2);
    assert_eq!(count_sealed(&nodes), 1);
    run_nodes(&mut nodes, 3);
    assert_eq!(count_sealed(&nodes), 2);
}

#[test]
fn a_denial_delays_an_urgent_transaction_by_three_seconds() {
    let network = create_network();
    let mut nodes = create_busy_nodes(&network);
    let bid = create_bid(&network, 0, 1_000);
    // Node 1 is on the path of one of the other two claims, or is their root.
    for index in [0, 2, 1] {
        nodes[index].submit_transaction(&bid).unwrap();
        run_nodes(&mut nodes, 1);
    }
    assert!(count_sealed(&nodes) < 3);
    run_nodes(&mut nodes, 3);
    assert_eq!(count_sealed(&nodes), 3);
}

#[test]
fn a_relay_moves_a_chain_from_a_refusing_pool_to_another() {
    for (refusing, accepting) in [(0, 2), (2, 0)] {
        let network = create_network();
        let mut nodes = create_nodes(&network);
        let node = &mut nodes[refusing];
        node.set_problems([surge_core::Problem::CatchingUp]);
        let chain = std::iter::successors(Some(network.create_payment(0)), |parent| {
            Some(network.create_child(parent))
        });
        let chain: Vec<_> = chain.take(200).collect();
        chain
            .iter()
            .for_each(|transaction| nodes[RELAY].submit_transaction(transaction).unwrap());
        run_nodes(&mut nodes, 5);
        assert_eq!(nodes[accepting].get_sealed_ids(), collect_ids(&chain));
        assert_eq!(count_sealed(&nodes), 200);
    }
}

#[test]
fn a_pool_near_its_origin_limit_forwards_to_one_that_is_not() {
    let network = create_network();
    let mut nodes = create_nodes(&network);
    nodes[..2]
        .iter_mut()
        .for_each(|node| node.load.is_near_origin_limit = true);
    let payment = network.create_payment(0);
    nodes[1].submit_transaction(&payment).unwrap();
    run_nodes(&mut nodes, 3);
    assert_eq!(nodes[2].get_sealed_ids(), [payment.id()]);
    assert_eq!(count_sealed(&nodes), 1);
}

#[test]
fn malformed_messages_are_violations() {
    let mut node = create_nodes(&create_network()).remove(0);
    let create_batch =
        |size| MempoolMessage::Forward(vec![EncodedTransaction(vec![0; size].into())]);
    for message in [
        create_batch(10),
        create_batch(20_000),
        MempoolMessage::Claim(vec![0; 801]),
    ] {
        deliver_message(&mut node, RELAY, message);
        assert_eq!(
            node.effects.poll_violation().unwrap().0,
            PeerId(RELAY as u64)
        );
    }
}

#[test]
fn denials_for_one_peer_have_a_rate_limit_that_a_correct_peer_does_not_reach() {
    let mut node = create_nodes(&create_network()).remove(0);
    let claim = MempoolMessage::Claim(Vec::from_iter(0..800));
    deliver_message(&mut node, 1, claim.clone());
    let count_denials = |node: &mut TestNode, claim_count| {
        node.sent.clear();
        (0..claim_count).for_each(|_| deliver_message(node, RELAY, claim.clone()));
        node.sent.len()
    };
    assert_eq!(count_denials(&mut node, 1_000), 20);
    for _ in 0..10 {
        node.advance_step();
        assert_eq!(count_denials(&mut node, 1), 1);
    }
}

#[test]
fn refusals_of_unverified_transactions_take_a_bounded_part_of_the_link() {
    let network = create_network();
    let mut node = create_nodes(&network).remove(0);
    let transaction = EncodedTransaction(network.create_payment(0).bytes().clone());
    // No job runs, so the queue of the peer stays full.
    for _ in 0..5_000 {
        let message = MempoolMessage::Forward(vec![transaction.clone(); 30]);
        (node.mempool).handle_message(&mut node.effects, PeerId(RELAY as u64), message);
    }
    let actions = std::iter::from_fn(|| node.effects.poll_action());
    let sizes = actions.map(|action| match action {
        surge_mempool::testing::Action::Send(_, message) => minicbor::len(&message) as u64,
        _ => 0,
    });
    let sent_bytes: u64 = sizes.sum();
    let max_bytes = node.effects.limits.base.link_bytes_per_s / 4;
    assert!((1..=max_bytes).contains(&sent_bytes), "sent {sent_bytes} B");
}

#[test]
fn a_transaction_whose_bundle_was_lost_is_bundled_by_another_pool() {
    let network = create_network();
    let mut nodes = create_nodes(&network);
    let payment = network.create_payment(0);
    nodes[0].submit_transaction(&payment).unwrap();
    run_nodes(&mut nodes, 25);
    nodes[0].add_body(&[]);
    run_nodes(&mut nodes, 6);
    assert_eq!(nodes[1].get_sealed_ids(), [payment.id()]);
    assert_eq!(count_sealed(&nodes), 2);
}

/// Connects `pool_count` pools, of which `node` has dialed 0 to 5, and delivers `report` from `senders`.
fn report_from_pools(
    network: &TestNetwork,
    node: &mut TestNode,
    pool_count: u64,
    senders: std::ops::Range<usize>,
    report: CpuReport,
) {
    for index in 0..pool_count {
        let identity = network.wallet_key.public_key();
        let info = surge_core::testing::create_peer_info(identity, index < 6, STEP);
        (node.mempool).add_peer(&mut node.effects, PeerId(index), &info);
    }
    node.mempool.update_peer_stakes(|_| true);
    for sender in senders {
        deliver_message(node, sender, MempoolMessage::Cpu(report));
    }
}

#[test]
fn only_most_of_the_dialed_peers_can_report_a_slow_quorum() {
    for (senders, expected) in [(4..12, false), (0..3, true)] {
        let network = create_slow_network();
        let mut node = TestNode::new(&network);
        report_from_pools(&network, &mut node, 12, senders, SLOW_REPORT);
        // Nothing is certified, which is an outage unless the quorum is slow.
        for second in 0..25 {
            node.receive_transactions(&create_payments(&network, 8 * second..8 * second + 8));
            node.advance_seconds(1);
        }
        let capacity = node.get_metric("mempool_capacity_bytes");
        assert_eq!(capacity < SLOW_BYTES_PER_S, expected, "{capacity}");
        assert_eq!(node.mempool.get_validation_window().is_some(), expected);
    }
}

const SLOW_REPORT: CpuReport = CpuReport {
    is_slow: true,
    has_slow_peers: true,
};

#[test]
fn reports_of_a_slow_quorum_hide_no_outage_that_also_stops_checkpoints() {
    let network = create_slow_network();
    let mut node = TestNode::new(&network);
    for second in 0..40 {
        if second == 10 {
            report_from_pools(&network, &mut node, 12, 0..12, SLOW_REPORT);
        }
        node.load.checkpoint_age = Duration::from_secs(second as u64);
        node.receive_transactions(&create_payments(&network, 8 * second..8 * second + 8));
        node.advance_seconds(1);
        assert_eq!(node.mempool.get_validation_window(), None, "{second} s");
    }
    assert_eq!(node.get_metric("mempool_outage"), 1);
    // The quorum returns, and certifies checkpoints before it has the bundles.
    node.load.checkpoint_age = Duration::ZERO;
    node.advance_seconds(15);
    assert_eq!(node.get_metric("mempool_capacity_bytes"), SLOW_BYTES_PER_S);
}

#[test]
fn refused_transactions_leave_most_of_the_link_free_and_are_bundled_later() {
    let network = create_network();
    let mut nodes = create_nodes(&network);
    for node in &mut nodes[..RELAY] {
        node.set_problems([surge_core::Problem::CatchingUp]);
    }
    nodes[RELAY].effects.limits.base.link_bytes_per_s = 50_000;
    let payments = create_payments(&network, 0..200);
    for payment in &payments {
        nodes[RELAY].submit_transaction(payment).unwrap();
    }
    let mut forwarded_bytes = 0;
    for _ in 0..200 {
        for index in 0..nodes.len() {
            nodes[index].advance_step();
            for (peer, message) in std::mem::take(&mut nodes[index].sent) {
                if let MempoolMessage::Forward(batch) = &message {
                    forwarded_bytes += batch.iter().map(|encoded| encoded.0.len()).sum::<usize>();
                }
                deliver_message(&mut nodes[peer.0 as usize], index, message);
            }
        }
    }
    assert!(
        (150_000..350_000).contains(&forwarded_bytes),
        "{forwarded_bytes} bytes in 20 s"
    );

    nodes.iter_mut().for_each(|node| node.set_problems([]));
    run_nodes(&mut nodes, 8);
    assert_eq!(count_sealed(&nodes), payments.len());
}

#[test]
fn peers_without_stake_do_not_prolong_the_pause_after_a_refusal() {
    let network = create_network();
    let mut nodes = create_nodes(&network);
    for node in &mut nodes[..RELAY] {
        node.set_problems([surge_core::Problem::CatchingUp]);
    }
    let relay = &mut nodes[RELAY];
    relay.effects.limits.base.link_bytes_per_s = 50_000;
    for index in 10..60 {
        let identity = surge_crypto::ed25519::PublicKey([index; 32]);
        let info = surge_core::testing::create_peer_info(identity, false, STEP);
        (relay.mempool).add_peer(&mut relay.effects, PeerId(index.into()), &info);
    }
    let payments = create_payments(&network, 0..100);
    for payment in &payments {
        relay.submit_transaction(payment).unwrap();
    }
    run_nodes(&mut nodes, 3);
    nodes.iter_mut().for_each(|node| node.set_problems([]));
    run_nodes(&mut nodes, 8);
    assert_eq!(count_sealed(&nodes), payments.len());
}

/// The quorum is lost for 40 s. The reports of a slow quorum end after 20 s.
#[test]
fn a_lost_quorum_admits_again_once_peers_stop_reporting_a_slow_cpu() {
    let [control_count, admitted_count] = [false, true].map(|has_slow_peers| {
        let network = create_slow_network();
        let mut node = TestNode::new(&network);
        let report = CpuReport {
            has_slow_peers,
            ..CpuReport::default()
        };
        for (seconds, report) in [(0..20, report), (20..40, CpuReport::default())] {
            report_from_pools(&network, &mut node, 6, 0..6, report);
            for second in seconds {
                count_admitted(&mut node, 8 * second..8 * second + 8);
                node.advance_seconds(1);
            }
        }
        count_admitted(&mut node, 1_000..1_008)
    });
    assert_eq!(control_count, 8);
    assert_eq!(
        admitted_count, 8,
        "payments were refused after the reports had ended"
    );
}
