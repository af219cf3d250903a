//! The limit on the bytes that a pool may waste.

use std::{sync::Arc, time::Duration};

use surge_consensus::{VerifiedBundle, testing::select_bundles};

use super::network::{LINK_BYTES_PER_S, Network};
use crate::diffusion::{
    BundleOffer, DiffusionMessage,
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
    let (origins, charge) = (get_origins(&mut network), compute_charge(&paced, 0));
    // Without further spam, this debt would be repaid within the test.
    origins.add_debt(&paced.bundle, 3_000_000);
    let mut accepted_bytes = 0;
    for _ in 0..100 {
        for _ in 0..50 {
            origins.record_arrival(&other.bundle, 0);
        }
        origins.distribute_spare_link(50 * u64::from(other.bundle.size()) + 200_000);
        for _ in 0..50 {
            if origins.is_admissible(&paced.bundle, false) {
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
        node.effects.now += surge_core::TICK_INTERVAL;
        offers.insert_offer(&mut node.effects, 0, BundleOffer::new(&verified.bundle, 7));
    }
    let origins = &node.diffusion.downloader.cache.origins;
    let list_offers = |now| {
        let candidates = offers.list_candidates(now, origins, Default::default(), |_| false);
        Vec::from_iter(candidates.concat().iter().map(|&(offer, _)| offer))
    };
    let now = node.effects.now;
    assert_eq!(list_offers(now), [BundleOffer::new(&bundles[39].bundle, 7)]);
    assert_eq!(list_offers(now + Duration::from_secs(3)), []);
}

/// Returns the accounts of two equal pools that have had 10 MB certified each, and a bundle of each.
fn create_credited_origins() -> (Origins, [Arc<VerifiedBundle>; 2]) {
    let mut network = Network::new(2);
    let bundles = [0, 1].map(|pool_index| network.create_bundle(pool_index, 30));
    let stake = &network.fixture.genesis_block.praos.context().stake;
    let mut origins = Origins::new(7, stake, network.nodes[1].effects.limits.diffusion);
    for verified in &bundles {
        for _ in 0..10_000_000 / verified.bundle.size() {
            origins.credit_bundle(&verified.bundle);
        }
    }
    (origins, bundles)
}

#[test]
fn credit_does_not_postpone_pacing_by_its_own_size() {
    let (mut origins, [spam, _]) = create_credited_origins();
    origins.add_debt(&spam.bundle, 4_000_000);
    assert_eq!(origins.count_paced_origins(), 0);
    origins.add_debt(&spam.bundle, 1_000_000);
    assert_eq!(origins.count_paced_origins(), 1);
}

#[test]
fn burst_within_the_credit_ranks_behind_a_steady_origin() {
    let (mut origins, [spam, regular]) = create_credited_origins();
    origins.add_unreferenced_charge(&spam.bundle, 5_000_000);
    origins.add_unreferenced_charge(&regular.bundle, 2_000_000);
    let get_rank =
        |verified: &VerifiedBundle| origins.get_rank(BundleOffer::new(&verified.bundle, 7));
    assert_eq!([get_rank(&regular), get_rank(&spam)], [Some(0), Some(1)]);
}

#[test]
fn requested_bundle_of_a_paced_pool_is_charged_although_its_allowance_is_gone() {
    let mut network = create_network();
    let [first, requested] = [(); 2].map(|_| network.create_bundle(0, 30));
    get_origins(&mut network).add_debt(&first.bundle, 1_000_000_000);
    network.run_for_ms(200);
    let node = &mut network.nodes[1];
    let message = DiffusionMessage::Inventory {
        queue_delay_ms: 0,
        offers: vec![BundleOffer::new(&requested.bundle, 7)],
        requests: Vec::new(),
        is_catching_up: None,
    };
    node.receive_message(0, message);
    node.diffusion.handle_tick(&mut node.effects);
    let origins = &mut node.diffusion.downloader.cache.origins;
    origins.record_arrival(&first.bundle, compute_charge(&first, 0));
    assert!(!origins.is_admissible(&requested.bundle, false));
    node.receive_message(0, DiffusionMessage::Bundle(requested.bundle.clone()));
    network.run_for_ms(100);
    assert_eq!(network.nodes[1].list_bundles(), [requested.bundle.hash()]);
}

#[test]
fn new_peer_is_not_offered_spam_whose_debt_is_repaid() {
    let mut network = create_network();
    network.nodes.push(network.create_node(2));
    let skipped = publish_bundle(&mut network, 0);
    let later = publish_bundle(&mut network, 1);
    assert_eq!(certify_bundles(&mut network, vec![later.clone()]), 1);
    get_origins(&mut network).add_debt(&skipped.bundle, -1_000_000);
    network.connect_nodes(1, 2);
    network.run_for_ms(1_000);
    assert_eq!(network.nodes[2].list_bundles(), [later.bundle.hash()]);
}

#[test]
fn new_peer_is_offered_no_bundle_of_a_paced_pool() {
    let mut network = create_network();
    network.nodes.push(network.create_node(2));
    let [spam, regular] = [0, 1].map(|pool_index| publish_bundle(&mut network, pool_index));
    get_origins(&mut network).add_debt(&spam.bundle, 1_000_000_000);
    network.connect_nodes(1, 2);
    network.run_for_ms(1_000);
    assert_eq!(network.nodes[2].list_bundles(), [regular.bundle.hash()]);
}

#[test]
fn unusable_data_replaces_a_paced_pool_sooner() {
    for is_paced in [false, true] {
        let mut network = create_network();
        let node = &mut network.nodes[1];
        let mesh = &mut node.diffusion.scheduler.mesh;
        mesh[0].is_pacing_announced = is_paced;
        mesh.record_waste(node.effects.now, 0, LINK_BYTES_PER_S);
        assert_eq!(mesh.poll_slow_peer().is_some(), is_paced);
    }
}

#[test]
fn pool_stops_sealing_while_most_of_its_dialed_peers_pace_it() {
    let mut network = Network::new(6);
    (1..4).for_each(|peer| network.connect_nodes(0, peer));
    (4..6).for_each(|peer| network.connect_nodes(peer, 0));
    let bundle = network.create_bundle(0, 1).bundle.clone();
    let mut add_debt = |peer: usize, bytes| {
        let diffusion = &mut network.nodes[peer].diffusion;
        diffusion.scheduler.mesh[0].identity = *bundle.origin();
        diffusion.downloader.cache.origins.add_debt(&bundle, bytes);
        network.run_for_ms(200);
        network.nodes[0].diffusion.is_near_origin_limit()
    };
    for peer in [4, 5, 1] {
        assert!(!add_debt(peer, 1_000_000_000), "peer is {peer}");
    }
    assert!(add_debt(2, 1_000_000_000));
    assert!(!add_debt(1, -1_000_000_000));
}

#[test]
fn old_bundle_of_a_paced_pool_is_not_relayed() {
    for (age_ms, expected_count) in [(1_000, 1), (9_000, 0)] {
        let mut network = create_network();
        network.nodes.push(network.create_node(2));
        network.connect_nodes(1, 2);
        let spam = network.create_bundle(0, 30);
        get_origins(&mut network).add_debt(&spam.bundle, 1_000_000_000);
        network.run_for_ms(age_ms);
        network.nodes[0].publish_bundle(spam);
        network.run_for_ms(1_000);
        assert_eq!(network.nodes[1].list_bundles().len(), 1);
        assert_eq!(network.nodes[2].list_bundles().len(), expected_count);
    }
}

#[test]
fn wasted_bytes_leave_less_spare_link_to_repay_a_debt() {
    for (wasted_bytes, expected_count) in [(0, 0), (100_000, 1)] {
        let mut network = create_network();
        let spam = network.create_bundle(0, 1);
        get_origins(&mut network).add_debt(&spam.bundle, 400_000);
        for _ in 0..10 {
            network.nodes[1].diffusion.scheduler.mesh.wasted_bytes += wasted_bytes;
            network.run_for_ms(100);
        }
        let paced_count = get_origins(&mut network).count_paced_origins();
        assert_eq!(paced_count, expected_count);
    }
}
