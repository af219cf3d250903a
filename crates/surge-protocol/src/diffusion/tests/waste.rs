//! The limit on the bytes that a pool may waste.

use std::sync::Arc;

use surge_consensus::{VerifiedBundle, testing::select_bundles};

use super::network::{LINK_BYTES_PER_S, Network};
use crate::diffusion::{
    BundleOffer,
    origins::{Origins, compute_charge},
};

/// Returns two connected nodes. Node 1 paces a pool after any wasted bundle.
fn create_network() -> Network {
    let mut network = Network::new(2);
    let mut limits = network.nodes[1].effects.limits.diffusion;
    limits.waste_burst_bytes = 0;
    let stake = &network.fixture.genesis_block.praos.context().stake;
    *get_origins(&mut network) = Origins::new(7, &stake.clone(), limits);
    network.connect_nodes(0, 1);
    network
}

fn get_origins(network: &mut Network) -> &mut Origins {
    &mut network.nodes[1].diffusion.downloader.cache.origins
}

fn publish_bundle(network: &mut Network, pool_index: usize) -> Arc<VerifiedBundle> {
    let bundle = network.create_bundle(pool_index, 30);
    network.nodes[0].publish_bundle(bundle.clone());
    network.run_for_ms(4_000);
    bundle
}

/// Tells node 1 that an EB of `bundles` is certified, and returns how many pools it then paces.
fn certify_bundles(network: &mut Network, bundles: Vec<Arc<VerifiedBundle>>) -> usize {
    let node = &mut network.nodes[1];
    let cache = &mut node.diffusion.downloader.cache;
    cache.credit_bundles(&select_bundles(bundles).manifest);
    cache.remove_expired(&node.effects);
    cache.origins.count_paced_origins()
}

#[test]
fn bundle_is_waste_from_its_skip_until_its_certification() {
    let mut network = create_network();
    let skipped = Vec::from_iter((0..8).map(|_| publish_bundle(&mut network, 0)));
    let later = publish_bundle(&mut network, 1);
    assert_eq!(get_origins(&mut network).count_paced_origins(), 0);
    assert_eq!(certify_bundles(&mut network, vec![later]), 1);
    assert!(get_origins(&mut network).is_near_limit(skipped[0].bundle.origin()));
    assert_eq!(certify_bundles(&mut network, skipped), 0);
}

#[test]
fn bundle_that_congestion_delayed_makes_no_earlier_arrival_waste() {
    let mut network = create_network();
    let delayed = network.create_bundle(1, 30);
    (0..3).for_each(|_| drop(publish_bundle(&mut network, 0)));
    network.nodes[0].publish_bundle(delayed.clone());
    network.run_for_ms(200);
    assert_eq!(certify_bundles(&mut network, vec![delayed]), 0);
}

#[test]
fn bundle_that_landed_in_a_ranking_block_is_no_waste() {
    let mut network = create_network();
    let (landed, later) = (
        publish_bundle(&mut network, 0),
        publish_bundle(&mut network, 1),
    );
    let ids = landed
        .transactions
        .iter()
        .map(|transaction| transaction.id());
    let node = &mut network.nodes[1];
    (node.diffusion.downloader.cache).record_body_transactions(node.effects.now, ids);
    assert_eq!(certify_bundles(&mut network, vec![later]), 0);
}

#[test]
fn reference_without_a_certificate_only_postpones_the_debt() {
    let mut network = create_network();
    let (spam, later) = (
        publish_bundle(&mut network, 0),
        publish_bundle(&mut network, 1),
    );
    network.nodes[1].publish_endorser_block(&select_bundles(vec![spam.clone()]));
    assert_eq!(certify_bundles(&mut network, vec![later]), 0);
    let cache = &mut network.nodes[1].diffusion.downloader.cache;
    cache.remove_bundle(spam.bundle.hash().into());
    assert_eq!(cache.origins.count_paced_origins(), 1);
}

/// Returns the bytes that a paced pool with half of the stake gets accepted in 100 s, while other
/// bundles leave 200 kB/s of the link.
fn count_accepted_bytes(is_certified: bool) -> i64 {
    let mut network = Network::new(2);
    let (paced, other) = (network.create_bundle(0, 30), network.create_bundle(1, 30));
    let (origins, charge) = (get_origins(&mut network), compute_charge(&paced));
    // Without further spam, this debt would be repaid within the test.
    origins.add_debt(&paced.bundle, 3_000_000);
    let mut accepted_bytes = 0;
    for _ in 0..100 {
        for _ in 0..50 {
            origins.record_arrival(&other.bundle, 0);
        }
        origins.distribute_spare_link(50 * u64::from(other.bundle.size()) + 200_000);
        for _ in 0..50 {
            if origins.is_admissible(&paced.bundle) {
                assert!(origins.record_arrival(&paced.bundle, charge) || is_certified);
                origins.add_unreferenced_charge(&paced.bundle, -charge);
                origins.refund_charges(&paced.bundle, 0, charge * i64::from(is_certified));
                accepted_bytes += charge;
            }
        }
    }
    accepted_bytes
}

#[test]
fn pacing_limits_waste_to_the_share_of_the_spare_link_but_not_certified_bundles() {
    assert!((9_900_000..10_100_000).contains(&count_accepted_bytes(false)));
    assert!(count_accepted_bytes(true) > 50 * LINK_BYTES_PER_S as i64);
}

#[test]
fn newest_bundle_of_a_paced_pool_is_fetched_before_its_old_spam() {
    let mut network = create_network();
    let bundles = Vec::from_iter((0..40).map(|_| network.create_bundle(0, 30)));
    get_origins(&mut network).add_debt(&bundles[0].bundle, 1_000_000_000);
    network.run_for_ms(200);
    let node = &mut network.nodes[1];
    let offers = &mut node.diffusion.gossip.offers;
    for verified in &bundles {
        node.effects.now += crate::TICK_INTERVAL;
        offers.insert_offer(&mut node.effects, 0, BundleOffer::new(&verified.bundle, 7));
    }
    let origins = &node.diffusion.downloader.cache.origins;
    let candidates = offers
        .list_candidates(origins, Default::default(), |_| false)
        .concat();
    let offers = Vec::from_iter(candidates.iter().map(|&(offer, _)| offer));
    assert_eq!(offers, [BundleOffer::new(&bundles[39].bundle, 7)]);
}
