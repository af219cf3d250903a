//! The shares of origins in a node's resources, and of peers in its uplink.

use std::sync::Arc;

use surge_consensus::{Bundle, EbData, VerifiedBundle, testing::select_bundles};
use surge_core::{Priority, limits::DiffusionLimits};

use super::network::{LINK_BYTES_PER_S, Network};
use crate::{
    Output,
    diffusion::{BundleOffer, Demand, DiffusionMessage, EbDemand, origins::Origins},
};

pub fn create_demand(data: &EbData, priority: Priority) -> Demand {
    Demand {
        endorser_blocks: vec![EbDemand {
            eb: data.get_reference(),
            slot: 0,
            priority,
        }],
        ..Demand::default()
    }
}

/// Lets each of `peers` request 40 copies of `bundle` from node 0. Returns the bytes that node 0
/// sends ahead of history.
pub fn request_copies(
    network: &mut Network,
    peers: std::ops::Range<usize>,
    bundle: &Bundle,
) -> u64 {
    let node = &mut network.nodes[0];
    for peer in peers {
        let (priority, hashes) = (Priority::Committed, vec![bundle.hash(); 40]);
        node.receive_message(peer, DiffusionMessage::GetBundles { priority, hashes });
    }
    let sizes = std::iter::from_fn(|| node.effects.poll_output()).map(|output| match output {
        Output::Send {
            priority, message, ..
        } if priority < Priority::History && message.kind() == "bundle" => {
            minicbor::len(&message) as u64
        }
        _ => 0,
    });
    sizes.sum()
}

#[test]
fn peers_without_stake_get_spare_capacity_and_what_they_have_earned() {
    let mut network = Network::new(12);
    network.staked_node_count = 2;
    (1..12).for_each(|peer| network.connect_nodes(0, peer));
    network.nodes[0].diffusion.scheduler.mesh[0]
        .score
        .has_delivered = true;
    network.run_for_ms(100);
    let bundles = Vec::from_iter((0..20).map(|_| network.create_bundle(0, 15).bundle.clone()));
    for bundle in &bundles {
        network.nodes[0].receive_message(2, DiffusionMessage::Bundle(bundle.clone()));
    }
    network.run_for_ms(10_000);
    assert!(request_copies(&mut network, 3..12, &bundles[0]) <= LINK_BYTES_PER_S / 5);
    assert!(request_copies(&mut network, 1..3, &bundles[0]) >= 80 * bundles[0].compressed_size());
}

#[test]
fn producers_of_a_relay_together_get_half_of_its_uplink_first() {
    let mut network = Network::new(3);
    (1..3).for_each(|peer| network.connect_nodes(0, peer));
    let verified = network.create_bundle(0, 30);
    network.nodes[0].publish_bundle(verified.clone());
    network.run_for_ms(1_000);
    let node = &mut network.nodes[0];
    node.diffusion
        .update_peer_classes(|_| crate::peers::PeerClass::OwnProducer);
    for peer in 1..3 {
        let requests = vec![verified.bundle.hash().into(); 30];
        node.receive_message(
            peer,
            DiffusionMessage::Inventory {
                queue_delay_ms: 0,
                offers: Vec::new(),
                requests,
                is_catching_up: None,
            },
        );
    }
    let outputs = std::iter::from_fn(|| node.effects.poll_output());
    let preferred = outputs.filter(|output| {
        matches!(
            output,
            Output::Send {
                priority: Priority::Certified,
                ..
            }
        )
    });
    assert_eq!(
        preferred.count() as u64,
        LINK_BYTES_PER_S / 2 / u64::from(verified.bundle.size())
    );
}

#[test]
fn offer_of_an_unregistered_origin_serves_an_eb_that_needs_the_bundle() {
    let mut network = Network::new(2);
    network.connect_nodes(0, 1);
    let (fixture, payment) = (&network.fixture, network.fixture.create_payment(0));
    let bundle = Bundle::sign(
        &fixture.config,
        &fixture.wallet_key,
        0,
        false,
        vec![payment.bytes().clone()],
    );
    let offers = vec![BundleOffer::new(
        &bundle,
        network.nodes[1].diffusion.downloader.cache.origins.salt(),
    )];
    network.nodes[1].receive_message(0, DiffusionMessage::Bundle(bundle.clone()));
    network.nodes[1].receive_message(
        0,
        DiffusionMessage::Inventory {
            queue_delay_ms: 0,
            offers,
            requests: Vec::new(),
            is_catching_up: None,
        },
    );
    network.run_for_ms(500);
    assert!(network.nodes[1].store.objects.is_empty());

    let verified = Arc::new(VerifiedBundle {
        bundle,
        transactions: vec![payment],
    });
    let data = select_bundles(vec![verified.clone()]);
    network.nodes[0].publish_endorser_block(&data);
    network.nodes[1].set_demand(create_demand(&data, Priority::Uncertified));
    network.run_for_ms(300);
    assert!(network.nodes[1].has_endorser_block(&data));
}

#[test]
fn download_backlog_counts_only_offers_of_some_peers_with_stake() {
    for (staked_node_count, holder_count, has_backlog) in
        [(1, 1, false), (3, 1, true), (3, 2, false)]
    {
        let mut network = Network::new(3);
        network.staked_node_count = staked_node_count;
        for index in 0..60 {
            let bundle = network.create_bundle(0, 30);
            for offset in 0..holder_count {
                network.nodes[1 + (index + offset) % 2].publish_bundle(bundle.clone());
            }
        }
        (1..3).for_each(|peer| network.connect_nodes(0, peer));
        network.run_for_ms(400);
        let diffusion = &network.nodes[0].diffusion;
        assert!(diffusion.gossip.offers.count_offers() > 20);
        assert_eq!(diffusion.download_backlog_bytes() > 0, has_backlog);
    }
}

#[test]
fn download_backlog_needs_offers_of_origins_with_a_third_of_all_shares() {
    for (origin_count, has_backlog) in [(1, false), (2, true)] {
        let mut network = Network::with_stakes(3, &[1_000; 5]);
        for index in 0..60 {
            let bundle = network.create_bundle(index / 2 % origin_count, 30);
            network.nodes[1 + index % 2].publish_bundle(bundle);
        }
        (1..3).for_each(|peer| network.connect_nodes(0, peer));
        network.run_for_ms(400);
        let diffusion = &network.nodes[0].diffusion;
        assert!(diffusion.gossip.offers.count_offers() > 20);
        assert_eq!(
            diffusion.download_backlog_bytes() > 0,
            has_backlog,
            "origin_count is {origin_count}"
        );
    }
}

#[test]
fn spam_of_a_near_peer_does_not_precede_the_regular_bundle_of_a_far_peer() {
    let mut network = Network::new(3);
    let limits = DiffusionLimits {
        reserved_bytes: 100_000,
        ..network.nodes[0].effects.limits.diffusion
    };
    let stake = &network.fixture.genesis_block.praos.context().stake;
    network.nodes[0].diffusion.downloader.cache.origins = Origins::new(7, stake, limits);
    (1..3).for_each(|peer| network.connect_nodes(0, peer));
    network.run_for_ms(1_000);
    let spam = Vec::from_iter((0..40).map(|_| network.create_bundle(0, 30)));
    let regular = network.create_bundle(1, 1);
    let node = &mut network.nodes[0];
    let origins = &mut node.diffusion.downloader.cache.origins;
    origins.add_unreferenced_charge(&spam[0].bundle, 5_000_000);
    let salt = origins.salt();
    for (peer, bundles) in [(1, spam), (2, vec![regular.clone()])] {
        let offers = bundles
            .iter()
            .map(|verified| BundleOffer::new(&verified.bundle, salt));
        let message = DiffusionMessage::Inventory {
            queue_delay_ms: 0,
            offers: offers.collect(),
            requests: Vec::new(),
            is_catching_up: None,
        };
        node.receive_message(peer, message);
    }
    let (now, diffusion) = (node.effects.now, &mut node.diffusion);
    let scheduler = &mut diffusion.scheduler;
    scheduler.mesh[1].round_trip_time = std::time::Duration::from_millis(300);
    diffusion
        .gossip
        .request_bundles(now, scheduler, &diffusion.downloader.cache);
    assert_eq!(
        scheduler.mesh[1].unsent_requests,
        [regular.bundle.hash().into()]
    );
    assert!(!scheduler.downlink.has_tokens(now));
}

#[test]
fn eb_may_lack_the_download_backlog_without_losing_its_priority() {
    let mut network = Network::new(1);
    let unseen = network.create_bundle(1, 1);
    let data = select_bundles(vec![unseen.clone()]);
    let node = &mut network.nodes[0];
    node.effects.limits.endorsement.max_unseen_bytes = 0;
    let manifest = surge_core::Object::Manifest(data.manifest.clone());
    (node.diffusion.downloader.chunks).insert_own_object(node.effects.now, manifest, None);
    node.set_demand(create_demand(&data, Priority::Uncertified));
    let size = u64::from(unseen.bundle.size());
    for (backlog_bytes, is_speculative) in [(size - 1, true), (size, false)] {
        node.diffusion.downloader.backlog_bytes = backlog_bytes;
        assert_eq!(
            node.diffusion
                .is_speculative(&node.effects, &data.get_reference()),
            is_speculative
        );
    }
}

#[test]
fn pool_gets_only_spare_capacity_until_it_answers_a_request() {
    let mut network = Network::new(2);
    let (own, offered) = (network.create_bundle(0, 15), network.create_bundle(1, 1));
    network.nodes[0].publish_bundle(own.clone());
    network.nodes[1].publish_bundle(offered);
    network.connect_nodes(0, 1);
    network.run_for_ms(1);
    assert_eq!(request_copies(&mut network, 1..2, &own.bundle), 0);
    let refusal_count = network.nodes[0].diffusion.scheduler.mesh.refusal_count;
    assert!((1..40).contains(&refusal_count), "{refusal_count}");
    network.run_for_ms(1_000);
    assert!(request_copies(&mut network, 1..2, &own.bundle) >= 40 * own.bundle.compressed_size());
}

#[test]
fn pool_that_stops_uploading_after_one_reply_gets_only_spare_capacity() {
    let mut network = Network::new(2);
    let offered = network.create_bundle(1, 1);
    network.nodes[1].publish_bundle(offered);
    network.connect_nodes(0, 1);
    network.run_for_ms(1_000);
    assert_eq!(network.nodes[0].list_bundles().len(), 1);

    network.nodes[1].filter_message = |_| None;
    let own = network.create_bundle(0, 15);
    network.nodes[0].publish_bundle(own.clone());
    for _ in 0..60 {
        request_copies(&mut network, 1..2, &own.bundle);
        network.run_for_ms(1_000);
    }
    assert_eq!(
        request_copies(&mut network, 1..2, &own.bundle),
        0,
        "one small upload still earns downloads ahead of history"
    );
}

#[test]
fn stalled_peer_gets_one_request_at_a_time_until_it_delivers() {
    let mut network = Network::new(2);
    network.nodes[1].filter_message = |_| None;
    network.connect_nodes(0, 1);
    for expected_count in [10, 1] {
        let salt = network.nodes[0].diffusion.downloader.cache.origins.salt();
        let bundles = (0..10).map(|_| network.create_bundle(1, 1));
        let message = DiffusionMessage::Inventory {
            queue_delay_ms: 0,
            offers: Vec::from_iter(
                bundles.map(|verified| BundleOffer::new(&verified.bundle, salt)),
            ),
            requests: Vec::new(),
            is_catching_up: None,
        };
        network.nodes[0].receive_message(1, message);
        network.run_for_ms(100);
        let window = &network.nodes[0].diffusion.scheduler.mesh[0].windows[0];
        assert_eq!(window.request_count, expected_count);
        network.run_for_ms(30_000);
    }
}

#[test]
fn one_peer_that_requests_beyond_its_share_does_not_slow_the_release() {
    let mut network = Network::new(2);
    network.connect_nodes(0, 1);
    let bundle = network.create_bundle(0, 30);
    let request = DiffusionMessage::GetBundles {
        priority: Priority::Committed,
        hashes: vec![bundle.bundle.hash(); 4],
    };
    let node = &mut network.nodes[0];
    node.publish_bundle(bundle);
    node.effects.uplink_queue_bytes = u64::MAX;
    node.diffusion.scheduler.mesh[0].score.has_delivered = true;
    for tick in 0..500 {
        node.effects.now += surge_core::TICK_INTERVAL;
        node.diffusion.handle_tick(&mut node.effects);
        node.receive_message(1, request.clone());
        node.diffusion.scheduler.mesh[0].deficit_bytes = 0;
        assert!(
            tick < 100 || !node.diffusion.is_release_throttled(&node.effects),
            "tick {tick}"
        );
    }
    assert!(
        node.diffusion
            .scheduler
            .mesh
            .get_uplink_queue_delay()
            .as_millis()
            > 500
    );
}
