//! A node that is far behind fetches EBs that few of its peers have.

use std::{sync::Arc, time::Duration};

use surge_consensus::{EbData, testing::select_bundles};
use surge_core::{Object, Priority};

use super::network::{Network, TestNode};
use crate::diffusion::{Demand, DiffusionEvent, DiffusionMessage, EbDemand, EbStatus};

const NEAR_PEER_COUNT: usize = 16;
const FAR_PEER: usize = NEAR_PEER_COUNT + 1;

fn store_endorser_block(node: &mut TestNode, data: &EbData, bundle_count: usize) {
    let bundles = data.bundles.iter().take(bundle_count);
    let bundles = bundles.map(|verified| Object::Bundle(verified.bundle.clone()));
    let objects = bundles.chain([Object::Manifest(data.manifest.clone())]);
    (node.store.objects).extend(objects.map(|object| (object.key(), object)));
}

/// Node 0 demands an EB of `bundle_count` bundles of 15 kB. Its near peers lack the last one, as after
/// a partition. The far peer has all, and is not connected yet.
fn create_former_partition(bundle_count: usize) -> (Network, Arc<EbData>) {
    let mut network = Network::new(FAR_PEER + 1);
    let fixture = &network.fixture;
    let bundles = (0..bundle_count).map(|index| {
        let payment = fixture.sign_transaction(fixture.begin_payment(index).pad_to(15_000));
        fixture.create_bundle(0, &[payment])
    });
    let data = select_bundles(bundles.collect());
    store_endorser_block(&mut network.nodes[FAR_PEER], &data, bundle_count);
    for peer in 1..=NEAR_PEER_COUNT {
        store_endorser_block(&mut network.nodes[peer], &data, bundle_count - 1);
        network.connect_nodes(0, peer);
    }
    network.nodes[0].set_demand(Demand {
        endorser_blocks: vec![EbDemand {
            eb: data.get_reference(),
            slot: 0,
            priority: Priority::Certified,
        }],
        ..Demand::default()
    });
    (network, data)
}

fn is_missing(node: &TestNode, data: &EbData) -> bool {
    let status = node.diffusion.get_endorser_block(&data.get_reference());
    matches!(status, EbStatus::Missing)
}

/// With 2 bundles the node fetches those, and with 200 the write set.
#[test]
fn last_item_arrives_from_the_only_holder_although_it_is_far_and_was_busy() {
    for (bundle_count, kind) in [(2, "bundle"), (200, "write_set")] {
        let (mut network, data) = create_former_partition(bundle_count);
        network.connect_at_distance(0, FAR_PEER, Duration::from_millis(300));
        network.nodes[FAR_PEER].filter_message = |message| {
            Some(match message {
                DiffusionMessage::Segment { key, .. } => {
                    DiffusionMessage::BundlesUnavailable(vec![key.into()])
                }
                other => other,
            })
        };
        network.run_for_ms(4_000);
        network.nodes[FAR_PEER].filter_message = Some;
        network.run_for_ms(2_000);
        assert!(!is_missing(&network.nodes[0], &data), "{kind}");
        assert!(network.nodes[0].get_received_bytes(kind) > 0, "{kind}");
    }
}

#[test]
fn item_that_every_peer_has_failed_is_reported_and_then_fetched_from_a_new_peer() {
    for bundle_count in [2, 200] {
        let (mut network, data) = create_former_partition(bundle_count);
        network.run_for_ms(4_000);
        let mut events = network.nodes[0].events.iter();
        assert!(events.any(|event| matches!(event, DiffusionEvent::DataUnavailable)));
        assert!(is_missing(&network.nodes[0], &data));
        network.connect_at_distance(0, FAR_PEER, Duration::from_millis(300));
        network.run_for_ms(2_000);
        assert!(!is_missing(&network.nodes[0], &data));
    }
}

#[test]
fn small_ebs_arrive_as_write_sets_from_the_only_peer_that_has_not_pruned_them() {
    const PEER_COUNT: usize = 12;
    const WINDOW_EB_COUNT: usize = 100;
    let mut network = Network::new(PEER_COUNT + 1);
    let mut missing = Vec::new();
    let payments = Vec::from_iter((0..500).map(|index| network.fixture.create_payment(index)));
    for transactions in payments.windows(100) {
        let data =
            select_bundles(Vec::from_iter((transactions.chunks(25)).map(|chunk| {
                network.fixture.create_bundle(missing.len() as u64, chunk)
            })));
        store_endorser_block(&mut network.nodes[PEER_COUNT], &data, data.bundles.len());
        missing.push(EbDemand {
            eb: data.get_reference(),
            slot: 0,
            priority: Priority::Certified,
        });
    }
    let bundle_bytes: usize = missing
        .iter()
        .map(|item| item.eb.bundle_bytes as usize)
        .sum();
    network.run_for_ms(60_000);
    (1..=PEER_COUNT).for_each(|peer| network.connect_nodes(0, peer));
    // These are 200 s of a chain.
    for _ in 0..80 {
        let node = &mut network.nodes[0];
        let is_missing = |item: &EbDemand| {
            matches!(
                node.diffusion.get_endorser_block(&item.eb),
                EbStatus::Missing
            )
        };
        missing.drain(..missing.iter().position(is_missing).unwrap_or(missing.len()));
        node.set_demand(Demand {
            endorser_blocks: missing.iter().copied().take(WINDOW_EB_COUNT).collect(),
            ..Demand::default()
        });
        network.run_for_ms(100);
    }
    assert_eq!(missing.len(), 0);
    assert!(network.nodes[0].get_received_bytes("bundle") < bundle_bytes / 10);
    let mut events = network.nodes.iter().flat_map(|node| &node.events);
    assert!(!events.any(|event| matches!(event, DiffusionEvent::SlowPeer(_))));
}
