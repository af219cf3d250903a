//! Urgent bundles, which ranking blocks carry and no EB references.

use std::sync::Arc;

use surge_consensus::{Bundle, VerifiedBundle, testing::select_bundles};
use surge_core::Priority;

use super::{network::Network, sharing::create_demand};
use crate::{diffusion::*, requests::RequestKey};

fn create_urgent_bundle(network: &mut Network, transaction_count: usize) -> Arc<VerifiedBundle> {
    let normal = network.create_bundle(0, transaction_count);
    let (config, key) = (
        &network.fixture.config,
        &network.fixture.pools[0].keys.node_key,
    );
    let encodings = normal.bundle.transactions().to_vec();
    Arc::new(VerifiedBundle {
        bundle: Bundle::sign(config, key, network.get_slot(), true, encodings),
        transactions: normal.transactions.clone(),
    })
}

#[test]
fn urgent_bundle_is_charged_to_its_origin_until_blocks_have_carried_all_of_it() {
    let mut network = Network::new(1);
    let urgent = create_urgent_bundle(&mut network, 2);
    let node = &mut network.nodes[0];
    node.publish_bundle(urgent.clone());
    let cache = &mut node.diffusion.downloader.cache;
    for transaction in &urgent.transactions {
        assert_ne!(cache.origins.count_unreferenced_bytes(), 0);
        cache.record_body_transactions(node.effects.now, [transaction.id()].into_iter());
    }
    assert_eq!(cache.origins.count_unreferenced_bytes(), 0);
}

#[test]
fn small_urgent_bundle_overtakes_an_eb_and_a_flood_of_urgent_bundles() {
    let mut network = Network::new(2);
    network.connect_nodes(0, 1);
    let eb_bundles = Vec::from_iter((0..60).map(|_| network.create_bundle(1, 30)));
    let data = select_bundles(eb_bundles);
    network.nodes[0].publish_endorser_block(&data);
    network.nodes[1].set_demand(create_demand(&data, Priority::Certified));
    network.run_for_ms(200);
    let sizes = [30; 20].into_iter().chain([1]);
    let urgent = Vec::from_iter(sizes.map(|count| create_urgent_bundle(&mut network, count)));
    let salt = network.nodes[1].diffusion.downloader.cache.origins.salt();
    let offers = urgent
        .iter()
        .map(|verified| BundleOffer::new(&verified.bundle, salt));
    let message = DiffusionMessage::Inventory {
        queue_delay_ms: 0,
        offers: offers.collect(),
        requests: Vec::new(),
        is_catching_up: None,
    };
    network.nodes[1].receive_message(0, message);
    let key = RequestKey::Bundle(urgent[20].bundle.hash().into());
    let is_requested = (0..4).any(|_| {
        network.run_for_ms(1);
        network.nodes[1].diffusion.scheduler.is_requested(key)
    });
    assert!(is_requested && !network.nodes[1].has_endorser_block(&data));
}
