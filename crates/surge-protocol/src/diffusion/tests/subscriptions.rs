//! Pushes along the tree of each origin.

use surge_consensus::BundleHash;
use surge_core::{PeerId, Problem, Readiness, TICK_INTERVAL, WireVersion};

use super::{
    network::{LINK_BYTES_PER_S, Network},
    withhold_data,
};
use crate::diffusion::{BundleOffer, DiffusionMessage};

/// Connects `links`, and sends the first bundle of node 0, after which each node has a source.
fn create_network(node_count: usize, links: &[(usize, usize)]) -> Network {
    let mut network = Network::new(node_count);
    for &(first, second) in links {
        network.connect_nodes(first, second);
    }
    (network.nodes.iter_mut()).for_each(|node| node.effects.readiness = Readiness::new([]));
    network.run_for_ms(2_500);
    measure_diffusion_ms(&mut network, node_count - 1);
    network
}

fn create_line() -> Network {
    create_network(5, &[(0, 1), (1, 2), (2, 3), (3, 4)])
}

/// Node 3 reaches the origin through node 1, its source, and later also through node 2.
fn create_diamond() -> Network {
    let mut network = create_network(4, &[(0, 1), (0, 2), (1, 3)]);
    network.connect_nodes(2, 3);
    network.run_for_ms(200);
    network
}

fn publish_bundle(network: &mut Network, transaction_count: usize) -> BundleHash {
    let bundle = network.create_bundle(0, transaction_count);
    network.nodes[0].publish_bundle(bundle.clone());
    bundle.bundle.hash()
}

/// Returns the time that a new bundle of node 0 takes to the node at `index`.
fn measure_diffusion_ms(network: &mut Network, index: usize) -> u64 {
    let (hash, tick_ms) = (publish_bundle(network, 2), TICK_INTERVAL.as_millis() as u64);
    let mut elapsed_ms = 0;
    while !network.nodes[index].list_bundles().contains(&hash) {
        assert!(elapsed_ms < 5_000, "node {index} lacks the bundle");
        network.run_for_ms(tick_ms);
        elapsed_ms += tick_ms;
    }
    network.run_for_ms(1_000);
    elapsed_ms
}

fn count_sources(network: &Network, index: usize) -> usize {
    let gossip = &network.nodes[index].diffusion.gossip;
    gossip.subscriptions.count_sources()
}

fn count_wasted_bytes(network: &Network) -> u64 {
    let meshes = (network.nodes.iter()).map(|node| &node.diffusion.scheduler.mesh);
    meshes.map(|mesh| mesh.wasted_bytes).sum()
}

#[test]
fn later_bundles_of_an_origin_take_one_message_per_hop() {
    // The last tick is for the verification.
    assert_eq!(measure_diffusion_ms(&mut create_line(), 4), 5 * 25);
}

#[test]
fn trees_deliver_each_bundle_once() {
    let links = (0..20).flat_map(|index| (1..=3).map(move |offset| (index, (index + offset) % 20)));
    let mut network = create_network(20, &Vec::from_iter(links));
    for _ in 0..29 {
        publish_bundle(&mut network, 2);
        network.run_for_ms(500);
    }
    assert!((network.nodes.iter()).all(|node| node.list_bundles().len() == 30));
    assert_eq!(count_wasted_bytes(&network), 0);
    let push_counts =
        (network.nodes.iter()).map(|node| node.diffusion.gossip.subscribers.pushed_bundle_count);
    assert!(push_counts.sum::<u64>() >= 27 * 19);
}

#[test]
fn a_withholding_source_delays_one_bundle_by_the_push_timeout() {
    let mut network = create_diamond();
    network.nodes[1].filter_message = withhold_data;
    assert!((400..=650).contains(&measure_diffusion_ms(&mut network, 3)));
    assert_eq!(measure_diffusion_ms(&mut network, 3), 3 * 25);
}

#[test]
fn a_late_source_skips_the_bundle_that_was_requested_elsewhere() {
    let mut network = create_diamond();
    network.nodes[1].filter_message =
        |message| (!matches!(message, DiffusionMessage::Inventory { .. })).then_some(message);
    // Node 1 is neither pushed the bundle nor able to request it.
    let bundle = network.create_bundle(0, 2);
    network.nodes[2].receive_message(0, DiffusionMessage::Bundle(bundle.bundle.clone()));
    while network.nodes[3]
        .diffusion
        .gossip
        .subscriptions
        .late_push_count
        == 0
    {
        assert!(network.get_slot() < 100, "node 3 still waits for the push");
        network.run_for_ms(25);
    }
    network.run_for_ms(25);
    network.nodes[1].receive_message(0, DiffusionMessage::Bundle(bundle.bundle.clone()));
    network.run_for_ms(500);
    assert!(
        network.nodes[3]
            .list_bundles()
            .contains(&bundle.bundle.hash())
    );
    assert_eq!(network.nodes[3].diffusion.scheduler.mesh.wasted_bytes, 0);
}

#[test]
fn a_shorter_path_replaces_the_source() {
    let mut network = create_network(8, &Vec::from_iter((0..7).map(|index| (index, index + 1))));
    network.connect_nodes(1, 7);
    network.run_for_ms(200);
    // Only a peer that has answered a request can become a source.
    let other = network.create_bundle(1, 1);
    network.nodes[0].publish_bundle(other);
    network.run_for_ms(2_000);
    assert_eq!(measure_diffusion_ms(&mut network, 7), 8 * 25);
    (0..20).for_each(|_| _ = measure_diffusion_ms(&mut network, 7));
    assert_eq!(measure_diffusion_ms(&mut network, 7), 3 * 25);
    assert_eq!(count_wasted_bytes(&network), 0);
}

#[test]
fn false_offers_do_not_remove_a_source() {
    let mut network = create_diamond();
    let unpublished = network.create_bundle(0, 1);
    let node = &mut network.nodes[3];
    let salt = node.diffusion.downloader.cache.origins.salt();
    let inventory = DiffusionMessage::Inventory {
        queue_delay_ms: 0,
        offers: vec![BundleOffer::new(&unpublished.bundle, salt)],
        requests: Vec::new(),
        is_catching_up: None,
    };
    node.receive_message(2, inventory);
    network.run_for_ms(1_000);
    assert_eq!(measure_diffusion_ms(&mut network, 3), 3 * 25);
}

#[test]
fn a_busy_origin_has_no_tree() {
    let mut network = create_line();
    for _ in 0..10 {
        publish_bundle(&mut network, 30);
        network.run_for_ms(100);
    }
    network.run_for_ms(1_000);
    assert_eq!(network.nodes[4].list_bundles().len(), 11);
    assert!((1..5).all(|index| count_sources(&network, index) == 0));
}

#[test]
fn a_node_that_catches_up_is_pushed_nothing() {
    let mut network = create_line();
    network.nodes[4].effects.readiness = Readiness::new([Problem::CatchingUp]);
    network.run_for_ms(200);
    measure_diffusion_ms(&mut network, 4);
    let gossip = &network.nodes[3].diffusion.gossip;
    assert_eq!(gossip.subscribers.pushed_bundle_count, 0);
}

#[test]
fn a_saturated_downlink_pauses_pushes_and_keeps_the_tree() {
    let mut network = create_line();
    let count_pushes =
        |network: &Network| (network.nodes[3].diffusion.gossip.subscribers).pushed_bundle_count;
    let node = &mut network.nodes[4];
    (node.diffusion.scheduler.downlink).take(node.effects.now, LINK_BYTES_PER_S);
    network.run_for_ms(500);
    measure_diffusion_ms(&mut network, 4);
    assert_eq!(count_pushes(&network), 0);
    assert_eq!(measure_diffusion_ms(&mut network, 4), 5 * 25);
    assert_eq!(count_pushes(&network), 1);
}

#[test]
fn an_origin_that_has_paused_pushes_still_serves_its_subscribers() {
    let mut network = create_line();
    network.nodes[0].effects.readiness = Readiness::new([Problem::CatchingUp]);
    network.run_for_ms(200);
    measure_diffusion_ms(&mut network, 4);
    let gossip = &network.nodes[0].diffusion.gossip;
    assert_eq!(gossip.subscribers.pushed_bundle_count, 1);
}

#[test]
fn a_peer_of_wire_version_5_is_not_awaited() {
    let mut network = create_line();
    let versions = &mut network.nodes[4].effects.peer_versions;
    versions.insert(PeerId(3), WireVersion::V5);
    let other = network.create_bundle(1, 1);
    network.nodes[0].publish_bundle(other);
    network.run_for_ms(2_000);
    assert_eq!([3, 4].map(|index| count_sources(&network, index)), [2, 1]);
}

#[test]
fn a_node_without_a_backlog_stays_subscribed_although_its_sources_miss_many_bundles() {
    const ORIGIN_COUNT: usize = 24;
    let mut network = Network::with_stakes(4, &[1_000; ORIGIN_COUNT]);
    (network.nodes.iter_mut()).for_each(|node| node.effects.readiness = Readiness::new([]));
    let publish_round = |network: &mut Network| {
        network.run_for_ms(200);
        for pool_index in 0..ORIGIN_COUNT {
            let bundle = network.create_bundle(pool_index, 1);
            network.nodes[0].publish_bundle(bundle);
        }
        network.run_for_ms(1_500);
    };
    for (first, second) in [(0, 1), (0, 2), (1, 3)] {
        network.connect_nodes(first, second);
    }
    publish_round(&mut network);
    network.connect_nodes(2, 3);
    publish_round(&mut network);
    assert_eq!(count_sources(&network, 3), ORIGIN_COUNT);
    network.nodes[1].filter_message = withhold_data;
    publish_round(&mut network);
    assert_eq!(count_sources(&network, 3), ORIGIN_COUNT);
    assert_eq!(network.nodes[3].list_bundles().len(), 3 * ORIGIN_COUNT);
}
