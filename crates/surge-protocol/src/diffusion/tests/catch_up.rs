//! A node that is far behind fetches many small EBs.

use surge_consensus::testing::select_bundles;

use super::network::Network;
use crate::{
    Object, Priority,
    diffusion::{Demand, DiffusionEvent, EbDemand, EbStatus},
};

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
        let bundles = (data.bundles.iter()).map(|verified| Object::Bundle(verified.bundle.clone()));
        let objects = bundles.chain([Object::Manifest(data.manifest.clone())]);
        let store = &mut network.nodes[PEER_COUNT].store;
        store
            .objects
            .extend(objects.map(|object| (object.key(), object)));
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
