use std::sync::Arc;

use bytes::Bytes;
use surge_consensus::{Bundle, VerifiedBundle};
use surge_core::{PeerId, Priority};

use super::{network::Network, withhold_data};
use crate::{
    Output,
    diffusion::{BundleOffer, DiffusionEvent, DiffusionMessage, origins::Origins},
};

fn create_inventory(offers: impl IntoIterator<Item = BundleOffer>) -> DiffusionMessage {
    DiffusionMessage::Inventory {
        queue_delay_ms: 0,
        offers: offers.into_iter().collect(),
        requests: Vec::new(),
        is_catching_up: None,
    }
}

#[test]
fn each_bundle_reaches_each_node_once() {
    let mut network = Network::create_ring(20, 3);
    for index in 0..60 {
        let bundle = network.create_bundle(index % 2, 2);
        network.nodes[index % 20].publish_bundle(bundle);
        network.run_for_ms(25);
    }
    network.run_for_ms(3_000);
    for node in &network.nodes {
        assert_eq!(
            (node.list_bundles().len(), node.store.objects.len()),
            (60, 60)
        );
        assert_eq!(node.diffusion.scheduler.mesh.wasted_bytes, 0);
    }
}

#[test]
fn busy_origin_uploads_about_one_copy_and_recovers_lost_pushes() {
    let mut network = Network::create_ring(20, 6);
    network.nodes[1].filter_message = |_| None;
    for _ in 0..120 {
        let bundle = network.create_bundle(0, 32);
        network.nodes[0].publish_bundle(bundle);
        network.run_for_ms(25);
    }
    network.run_for_ms(5_000);
    assert!(
        network.nodes[2..]
            .iter()
            .all(|node| node.list_bundles().len() == 120)
    );
    let upload_count = network.nodes[0].sent_bundle_count;
    assert!(upload_count < 150, "the origin sent {upload_count} bundles");
}

#[test]
fn new_peer_is_offered_the_unreferenced_bundles() {
    let mut network = Network::new(2);
    let bundle = network.create_bundle(0, 1);
    network.nodes[0].publish_bundle(bundle.clone());
    network.run_for_ms(60_000);
    network.connect_nodes(0, 1);
    network.run_for_ms(300);
    assert_eq!(network.nodes[1].list_bundles(), [bundle.bundle.hash()]);
    network.run_for_ms(61_000);
    assert_eq!(
        network.nodes[1].diffusion.downloader.cache.count_bundles(),
        0
    );
    assert_eq!(
        network.nodes[1]
            .diffusion
            .downloader
            .cache
            .origins
            .count_unreferenced_bytes(),
        0
    );
}

#[test]
fn invalid_offer_from_a_silent_peer_does_not_block_the_bundle() {
    let mut network = Network::new(3);
    network.nodes[1].filter_message = |_| None;
    let bundle = network.create_bundle(0, 20);
    network.nodes[2].publish_bundle(bundle.clone());
    network.connect_nodes(0, 1);
    let offer = BundleOffer::new(
        &bundle.bundle,
        network.nodes[0].diffusion.downloader.cache.origins.salt(),
    );
    network.nodes[0].receive_message(1, create_inventory([BundleOffer(offer.0 & !0xfe)]));
    network.run_for_ms(100);
    network.connect_nodes(0, 2);
    network.run_for_ms(2_500);
    assert_eq!(network.nodes[0].diffusion.scheduler.mesh.timeout_count, 1);
    assert_eq!(network.nodes[0].list_bundles(), [bundle.bundle.hash()]);
}

#[test]
fn two_offers_with_one_short_id_cause_one_request() {
    let mut network = Network::create_ring(3, 1);
    let bundle = network.create_bundle(0, 20);
    let node = &mut network.nodes[0];
    let offer = BundleOffer::new(
        &bundle.bundle,
        node.diffusion.downloader.cache.origins.salt(),
    );
    node.receive_message(1, create_inventory([offer]));
    node.receive_message(2, create_inventory([BundleOffer(offer.0 ^ 2)]));
    network.run_for_ms(5_000);
    let mesh = &network.nodes[0].diffusion.scheduler.mesh;
    assert!(
        mesh.members()
            .iter()
            .all(|peer| mesh[peer].windows[0].request_count == 0)
    );
}

#[test]
fn peers_that_refuse_their_own_offers_do_not_use_up_the_request_budget() {
    let mut network = Network::new(10);
    let bundles: Vec<_> = (0..30).map(|_| network.create_bundle(0, 30)).collect();
    let offer = BundleOffer::new(
        &bundles[0].bundle,
        network.nodes[0].diffusion.downloader.cache.origins.salt(),
    );
    bundles
        .into_iter()
        .for_each(|bundle| network.nodes[9].publish_bundle(bundle));
    (1..10).for_each(|peer| network.connect_nodes(0, peer));
    // The honest peer is the farthest, so it is asked last.
    network.nodes[0].diffusion.scheduler.mesh[8].round_trip_time *= 4;
    let mut false_offers = (1..).map(|index| BundleOffer(offer.0 ^ index << 24));
    for _ in 0..60 {
        for peer in 1..9 {
            network.nodes[0].receive_message(peer, create_inventory(false_offers.by_ref().take(8)));
        }
        network.run_for_ms(25);
    }
    assert_eq!(network.nodes[0].list_bundles().len(), 30);
}

#[test]
fn peer_that_keeps_withholding_is_reported() {
    let mut network = Network::new(2);
    network.connect_nodes(0, 1);
    network.nodes[1].filter_message = withhold_data;
    for _ in 0..20 {
        let bundle = network.create_bundle(0, 1);
        network.nodes[1].publish_bundle(bundle);
        network.run_for_ms(1_000);
    }
    assert!(matches!(
        network.nodes[0].events[..],
        [DiffusionEvent::SlowPeer(PeerId(1))]
    ));
}

#[test]
fn invalid_bundle_is_a_violation_and_is_not_relayed() {
    let mut network = Network::create_ring(3, 1);
    let (config, key) = (
        &network.fixture.config,
        &network.fixture.pools[0].keys.node_key,
    );
    let bundle = Bundle::sign(config, key, 0, false, vec![Bytes::from_static(b"spam")]);
    network.nodes[0].receive_message(1, DiffusionMessage::Bundle(bundle));
    network.run_for_ms(1_000);
    assert!(matches!(
        network.nodes[0].effects.poll_violation(),
        Some((PeerId(1), _))
    ));
    assert!(
        network
            .nodes
            .iter()
            .all(|node| node.store.objects.is_empty() && node.events.is_empty())
    );
}

#[test]
fn expired_future_and_stakeless_bundles_are_dropped_without_a_ban() {
    let mut network = Network::create_ring(3, 1);
    network.run_for_ms(130_000);
    let (fixture, slot) = (&network.fixture, network.get_slot());
    let pool_key = &fixture.pools[0].keys.node_key;
    for (key, slot) in [
        (pool_key, 0),
        (pool_key, slot + 100),
        (&fixture.wallet_key, slot),
    ] {
        let bundle = Bundle::sign(
            &fixture.config,
            key,
            slot,
            false,
            vec![fixture.create_payment(0).bytes().clone()],
        );
        network.nodes[0].receive_message(1, DiffusionMessage::Bundle(bundle));
    }
    network.run_for_ms(1_000);
    assert!(network.nodes[0].store.objects.is_empty());
    assert_eq!(network.nodes[0].effects.poll_violation(), None);
}

#[test]
fn origin_that_floods_ranks_last_and_is_limited() {
    let mut network = Network::new(1);
    let honest = network.create_bundle(0, 1).bundle.clone();
    let spam = network.create_bundle(1, 30).bundle.clone();
    let spam_key = &network.fixture.pools[1].keys.node_key;
    let urgent = Bundle::sign(
        &network.fixture.config,
        spam_key,
        0,
        true,
        spam.transactions().to_vec(),
    );
    let mut origins = Origins::new(
        7,
        &network.fixture.genesis_block.praos.context().stake,
        network.nodes[0].effects.limits.diffusion,
    );
    while origins.is_admissible(&spam, false) {
        assert!(origins.count_unreferenced_bytes() < 25_000_000);
        origins.add_unreferenced_charge(&spam, spam.size().into());
    }
    assert!(origins.is_admissible(&honest, false) && origins.is_admissible(&urgent, false));
    origins.add_unreferenced_charge(&spam, -i64::from(spam.size()));
    assert!(
        origins.get_rank(BundleOffer::new(&spam, 7))
            > origins.get_rank(BundleOffer::new(&honest, 7))
    );
}

#[test]
fn busy_origin_ranks_first_while_its_bundles_are_certified() {
    let mut network = Network::new(1);
    let other = network.create_bundle(0, 30).bundle.clone();
    let busy = network.create_bundle(1, 30).bundle.clone();
    let offer = BundleOffer::new(&busy, 7);
    let mut origins = Origins::new(
        7,
        &network.fixture.genesis_block.praos.context().stake,
        network.nodes[0].effects.limits.diffusion,
    );
    let bundle_count = 18_000_000 / busy.size();
    (0..bundle_count).for_each(|_| origins.add_unreferenced_charge(&busy, busy.size().into()));
    assert!(origins.get_rank(offer) > Some(0) && origins.is_near_limit(busy.origin()));

    (0..bundle_count).for_each(|_| origins.credit_bundle(&busy));
    assert!(!origins.is_near_limit(busy.origin()));
    // EBs have taken all but 5 s of a whole surge.
    origins.add_unreferenced_charge(&busy, -13_500_000);
    assert_eq!(origins.get_rank(offer), Some(0));

    (0..4 * bundle_count).for_each(|_| origins.credit_bundle(&other));
    assert!(origins.get_rank(offer) > Some(0));
}

#[test]
fn offers_of_one_peer_use_bounded_memory() {
    let mut network = Network::create_ring(3, 1);
    for batch in 0..100 {
        let offers = (0..4_000).map(|index| BundleOffer((batch * 4_000 + index) << 24));
        network.nodes[0].receive_message(1, create_inventory(offers));
    }
    let diffusion = &mut network.nodes[0].diffusion;
    assert_eq!(diffusion.gossip.offers.count_offers(), 4_166);
    assert!(matches!(
        diffusion.poll_event(),
        Some(DiffusionEvent::SlowPeer(PeerId(1)))
    ));
}

#[test]
fn requests_of_one_peer_queue_bounded_bytes() {
    let mut network = Network::create_ring(3, 1);
    let mesh = &mut network.nodes[0].diffusion.scheduler.mesh;
    (mesh.members().iter()).for_each(|peer| mesh[peer].score.has_delivered = true);
    let bundle: Arc<VerifiedBundle> = network.create_bundle(0, 30);
    network.nodes[0].publish_bundle(bundle.clone());
    network.run_for_ms(3_000);
    let node = &mut network.nodes[0];
    for _ in 0..10 {
        let hashes = vec![bundle.bundle.hash(); 100];
        node.receive_message(
            1,
            DiffusionMessage::GetBundles {
                priority: Priority::Control,
                hashes,
            },
        );
    }
    let (mut urgent_bytes, mut total_bytes) = (0, 0);
    while let Some(output) = node.effects.poll_output() {
        if let Output::Send {
            priority, message, ..
        } = output
            && message.kind() == "bundle"
        {
            assert!(priority >= Priority::Committed);
            total_bytes += minicbor::len(&message);
            urgent_bytes += if priority < Priority::Unreferenced {
                minicbor::len(&message)
            } else {
                0
            };
        }
    }
    assert!(
        (1..=400_000).contains(&urgent_bytes),
        "{urgent_bytes} bytes overtake unreferenced bundles"
    );
    assert!(total_bytes <= 1_000_000, "{total_bytes} bytes are queued");
}

#[test]
fn peer_that_sends_highly_compressed_spam_is_reported() {
    let mut network = Network::create_ring(3, 1);
    let (config, key) = (&network.fixture.config, &network.fixture.wallet_key);
    let bundle = Bundle::sign(config, key, 0, false, vec![vec![0; 16_000].into()]);
    for _ in 0..1_000 {
        network.nodes[0].receive_message(1, DiffusionMessage::Bundle(bundle.clone()));
    }
    network.run_for_ms(100);
    assert!(matches!(
        network.nodes[0].events[..],
        [DiffusionEvent::SlowPeer(PeerId(1))]
    ));
}

#[test]
fn node_is_offered_bundles_instead_while_pushes_overfill_its_downlink() {
    let mut network = Network::new(2);
    network.connect_nodes(0, 1);
    network.run_for_ms(100);
    let refuses_pushes =
        |network: &Network| network.nodes[0].diffusion.scheduler.mesh[0].is_catching_up;
    // Each has about 16 kB, and the link carries 160 kB in 150 ms.
    for (bundle_count, expected) in [(4, false), (30, true)] {
        for _ in 0..bundle_count {
            let bundle = network.create_bundle(0, 32).bundle.clone();
            network.nodes[1].receive_message(0, DiffusionMessage::Bundle(bundle));
        }
        network.run_for_ms(200);
        assert_eq!(refuses_pushes(&network), expected, "{bundle_count} bundles");
    }
    network.run_for_ms(2_000);
    assert!(!refuses_pushes(&network));
}
