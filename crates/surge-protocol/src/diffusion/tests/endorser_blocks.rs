use std::{mem, sync::Arc, time::Duration};

use surge_consensus::{
    EbData, EbHash, EbInput, EbReference,
    testing::{BlockContent, create_proposal, select_bundles},
};
use surge_core::{ChainView, ObjectKey, PeerId, Priority};
use surge_ledger::{WriteSetForm, WriteSetSegment};

use super::{
    network::{LINK_BYTES_PER_S, Network},
    withhold_data,
};
use crate::diffusion::{Demand, DiffusionMessage, EbDemand, EbStatus, SegmentKey};

pub(super) fn create_endorser_block(
    network: &mut Network,
    bundle_count: usize,
    transaction_count: usize,
) -> Arc<EbData> {
    select_bundles(
        (0..bundle_count)
            .map(|_| network.create_bundle(0, transaction_count))
            .collect(),
    )
}

pub(super) fn create_demand(
    references: impl IntoIterator<Item = EbReference>,
    priority: Priority,
) -> Demand {
    let endorser_blocks = references
        .into_iter()
        .map(|eb| EbDemand {
            eb,
            slot: 0,
            priority,
        })
        .collect();
    Demand {
        endorser_blocks,
        ..Demand::default()
    }
}

#[test]
fn late_node_fetches_an_eb_from_several_disks_at_the_link_rate() {
    let mut network = Network::new(6);
    let data = create_endorser_block(&mut network, 125, 30);
    network.nodes[1..5]
        .iter_mut()
        .for_each(|node| node.publish_endorser_block(&data));
    network.run_for_ms(200_000);
    (1..6).for_each(|peer| network.connect_nodes(0, peer));
    network.nodes[0].set_demand(create_demand([data.get_reference()], Priority::History));
    network.run_for_ms(1_000);
    assert!(network.nodes[0].get_received_bytes("bundle") as u64 <= LINK_BYTES_PER_S);
    network.run_for_ms(1_000);
    assert!(network.nodes[0].has_endorser_block(&data));
    assert_eq!(network.nodes[0].store.objects.len(), 126);
    assert!(
        network.nodes[0].list_bundles().is_empty(),
        "expired bundles must not reach the mempool"
    );
    assert!(
        network.nodes[1..5]
            .iter()
            .all(|node| node.get_received_bytes("bundle_request") > 0)
    );
}

#[test]
fn eb_arrives_although_most_holders_withhold_it() {
    let mut network = Network::new(5);
    let data = create_endorser_block(&mut network, 150, 1);
    network.nodes[1..]
        .iter_mut()
        .for_each(|node| node.publish_endorser_block(&data));
    network.nodes[1..4]
        .iter_mut()
        .for_each(|node| node.filter_message = withhold_data);
    network.run_for_ms(1_000);
    (1..5).for_each(|peer| network.connect_nodes(0, peer));
    network.nodes[0].set_demand(create_demand([data.get_reference()], Priority::Certified));
    network.run_for_ms(7_000);
    assert!(network.nodes[0].has_endorser_block(&data));
}

#[test]
fn eb_arrives_although_its_first_holders_trickle_it() {
    // The intervals lie on both sides of the request timeouts.
    for interval_ms in [300, 600, 1_000, 1_500, 2_500, 4_000] {
        let mut network = Network::new(5);
        let data = create_endorser_block(&mut network, 150, 8);
        for (index, node) in network.nodes.iter_mut().enumerate().skip(1) {
            node.publish_endorser_block(&data);
            node.data_interval = (index < 4).then_some(Duration::from_millis(interval_ms));
        }
        network.run_for_ms(1_000);
        (1..4).for_each(|peer| network.connect_nodes(0, peer));
        network.nodes[0].set_demand(create_demand([data.get_reference()], Priority::Certified));
        network.run_for_ms(1_000);
        network.connect_nodes(0, 4);
        // The three trickling peers alone would need at least 15 s.
        network.run_for_ms(6_000);
        assert!(
            network.nodes[0].has_endorser_block(&data),
            "interval of {interval_ms} ms"
        );
        assert!(
            network.nodes[1..4]
                .iter()
                .any(|node| node.sent_bundle_count > 0)
        );
    }
}

#[test]
fn eb_with_unpublished_bundles_crosses_the_mesh() {
    let mut network = Network::create_ring(20, 2);
    let data = create_endorser_block(&mut network, 150, 1);
    network.nodes[0].publish_endorser_block(&data);
    network.nodes.iter_mut().for_each(|node| {
        node.set_demand(create_demand([data.get_reference()], Priority::Uncertified))
    });
    network.run_for_ms(5_000);
    assert!(
        network
            .nodes
            .iter()
            .all(|node| node.has_endorser_block(&data))
    );
}

#[test]
fn bundle_that_is_offered_and_referenced_is_downloaded_once() {
    let mut network = Network::new(4);
    let data = create_endorser_block(&mut network, 60, 20);
    for node in &mut network.nodes[1..] {
        data.bundles
            .iter()
            .for_each(|bundle| node.publish_bundle(bundle.clone()));
    }
    network.run_for_ms(3_000);
    (1..4).for_each(|peer| network.connect_nodes(0, peer));
    network.run_for_ms(100);
    network.nodes[1].publish_endorser_block(&data);
    network.nodes[0].set_demand(create_demand([data.get_reference()], Priority::Committed));
    network.run_for_ms(1_000);
    assert!(network.nodes[0].has_endorser_block(&data));
    assert_eq!(network.nodes[0].diffusion.scheduler.mesh.wasted_bytes, 0);
}

#[test]
fn restarted_node_downloads_only_what_its_disk_lacks() {
    let mut network = Network::new(2);
    let data = create_endorser_block(&mut network, 10, 1);
    network
        .nodes
        .iter_mut()
        .for_each(|node| node.publish_endorser_block(&data));
    network.run_for_ms(5_000);
    let restarted = network.create_node(0);
    network.nodes[0].store = mem::replace(&mut network.nodes[0], restarted).store;
    let lost = data.bundles[3].bundle.clone();
    network.nodes[0]
        .store
        .objects
        .remove(&ObjectKey::Bundle(lost.hash()));
    network.connect_nodes(0, 1);
    network.nodes[0].set_demand(create_demand([data.get_reference()], Priority::Committed));
    network.run_for_ms(500);
    let node = &network.nodes[0];
    assert!(
        node.has_endorser_block(&data)
            && node
                .store
                .objects
                .contains_key(&ObjectKey::Bundle(lost.hash()))
    );
    assert_eq!(
        node.get_received_bytes("bundle"),
        minicbor::len(DiffusionMessage::Bundle(lost))
    );
    assert_eq!(node.get_received_bytes("manifest"), 0);
}

#[test]
fn node_without_peers_reads_its_disk_again_after_an_error() {
    // The first read is that of the manifest, and the others are those of bundles.
    for read_count in 0..3 {
        let mut network = Network::new(1);
        let data = create_endorser_block(&mut network, 2, 1);
        network.nodes[0].publish_endorser_block(&data);
        network.run_for_ms(5_000);
        let restarted = network.create_node(0);
        network.nodes[0].store = mem::replace(&mut network.nodes[0], restarted).store;
        network.nodes[0].store.fail_read_after(read_count);
        network.nodes[0].set_demand(create_demand([data.get_reference()], Priority::Committed));
        network.run_for_ms(2_000);
        let node = &network.nodes[0];
        assert!(
            node.store.has_read_failed() && node.has_endorser_block(&data),
            "read {read_count}"
        );
    }
}

#[test]
fn wrong_sizes_invalidate_only_the_reference_that_declares_them() {
    let mut network = Network::create_ring(3, 1);
    let data = create_endorser_block(&mut network, 3, 1);
    let honest = data.get_reference();
    let mut entries = data.manifest.entries().to_vec();
    entries[0].bundle_bytes -= 1;
    let understated = Arc::new(EbData::new(entries, data.bundles.clone()));
    let mut entries = vec![data.manifest.entries()[0].clone(); 2];
    entries[0].bundle_bytes = u32::MAX;
    let inconsistent = Arc::new(EbData::new(entries, vec![data.bundles[0].clone(); 2]));
    let false_references = [
        inconsistent.get_reference(),
        EbReference {
            manifest_bytes: 1,
            ..honest
        },
        EbReference {
            bundle_bytes: 1,
            ..honest
        },
        EbReference {
            transaction_bytes: 1,
            ..honest
        },
        EbReference {
            hash: understated.manifest.hash(),
            bundle_bytes: honest.bundle_bytes - 1,
            ..honest
        },
    ];
    network.nodes[0].publish_endorser_block(&data);
    network.nodes[0].publish_endorser_block(&understated);
    network.nodes[0].publish_endorser_block(&inconsistent);
    network.nodes[1].set_demand(create_demand(
        false_references.into_iter().chain([honest]),
        Priority::Certified,
    ));
    network.run_for_ms(2_000);
    assert!(network.nodes[1].has_endorser_block(&data));
    for reference in &false_references {
        assert!(matches!(
            network.nodes[1].diffusion.get_endorser_block(reference),
            EbStatus::Invalid(_)
        ));
    }
}

#[test]
fn hundred_ebs_without_data_do_not_delay_unreferenced_bundles() {
    let mut network = Network::create_ring(8, 2);
    let withheld: Vec<_> = (0..100)
        .map(|_| create_endorser_block(&mut network, 2, 15))
        .collect();
    for data in &withheld {
        network.nodes[0].publish_endorser_block(&Arc::new(EbData::from_manifest(
            data.manifest.clone(),
            Vec::new(),
        )));
    }
    for node in &mut network.nodes {
        node.set_demand(create_demand(
            withheld.iter().map(|data| data.get_reference()),
            Priority::Uncertified,
        ));
    }
    network.run_for_ms(3_000);
    for expected_count in 1..=10 {
        let bundle = network.create_bundle(1, 1);
        network.nodes[4].publish_bundle(bundle);
        network.run_for_ms(500);
        assert!(
            network
                .nodes
                .iter()
                .all(|node| node.list_bundles().len() == expected_count)
        );
    }
}

#[test]
fn committed_bundles_leave_memory() {
    let mut network = Network::create_ring(3, 1);
    let data = create_endorser_block(&mut network, 5, 1);
    data.bundles
        .iter()
        .for_each(|bundle| network.nodes[0].publish_bundle(bundle.clone()));
    network.run_for_ms(500);
    let (fixture, node) = (&network.fixture, &mut network.nodes[1]);
    assert_eq!(node.diffusion.downloader.cache.count_bundles(), 5);
    let content = BlockContent {
        proposal: Some(create_proposal(&data)),
        ..BlockContent::default()
    };
    let anchor = fixture.extend_chain(&fixture.genesis_block, content);
    let announcement = anchor.header.as_ref().unwrap().announcement().unwrap();
    let commits = vec![(fixture.create_commit(announcement), EbInput::Data(data))];
    let tip = fixture.extend_chain(
        &anchor,
        BlockContent {
            min_slot: anchor.slot + 80,
            commits,
            ..BlockContent::default()
        },
    );
    let view = ChainView {
        confirmed: fixture.genesis_block.clone(),
        unconfirmed: vec![anchor, tip],
    };
    node.diffusion.set_chain(&mut node.effects, Arc::new(view));
    network.run_for_ms(5_000);
    let cache = &network.nodes[1].diffusion.downloader.cache;
    assert_eq!(
        (
            cache.count_bundles(),
            cache.origins.count_unreferenced_bytes()
        ),
        (0, 0)
    );
}

#[test]
fn eb_arrives_although_the_fastest_peer_answers_with_segments() {
    let mut network = Network::new(3);
    let data = create_endorser_block(&mut network, 1, 1);
    network.nodes[1..]
        .iter_mut()
        .for_each(|node| node.publish_endorser_block(&data));
    network.nodes[1].filter_message = |message| match message {
        DiffusionMessage::Bundle(bundle) => Some(DiffusionMessage::Segment {
            key: SegmentKey {
                eb: EbHash(bundle.hash().0),
                index: 0,
            },
            form: WriteSetForm::Compact,
            bytes: Default::default(),
        }),
        other => Some(other),
    };
    network.run_for_ms(1_000);
    (1..3).for_each(|peer| network.connect_nodes(0, peer));
    network.nodes[0].set_demand(create_demand([data.get_reference()], Priority::Committed));
    network.run_for_ms(5_000);
    assert!(network.nodes[0].has_endorser_block(&data));
}

#[test]
fn rejected_segment_is_requested_in_full_from_a_new_peer() {
    let mut network = Network::new(3);
    let data = create_endorser_block(&mut network, 1, 30);
    network.nodes[1..]
        .iter_mut()
        .for_each(|node| node.publish_endorser_block(&data));
    network.nodes[0].diffusion.downloader.catch_up_deadline.0 = u64::MAX;
    network.nodes[0].set_demand(create_demand([data.get_reference()], Priority::Certified));
    for (peer, form) in [(1, WriteSetForm::Compact), (2, WriteSetForm::Full)] {
        network.connect_nodes(0, peer);
        network.run_for_ms(3_000);
        let node = &mut network.nodes[0];
        let EbStatus::WriteSet(write_set) =
            node.diffusion.get_endorser_block(&data.get_reference())
        else {
            panic!("the write set has not arrived from peer {peer}");
        };
        let segment = WriteSetSegment {
            hash: data.manifest.write_set_hashes()[0],
            bytes: write_set.segments[0].clone(),
        };
        let transactions = data.iter_transactions().map(AsRef::as_ref);
        assert!(
            segment.bytes == surge_ledger::encode_write_set(transactions, form),
            "expected {form:?}"
        );
        node.diffusion.reject_segment(&mut node.effects, &segment);
        node.diffusion
            .remove_peer(&mut node.effects, PeerId(peer as u64));
    }
}

#[test]
fn bundle_of_a_future_slot_is_not_stored_for_an_eb() {
    let mut network = Network::create_ring(3, 1);
    let payment = network.fixture.create_payment(0);
    let data = network.fixture.create_endorser_block(u64::MAX, &[payment]);
    network.nodes[0].publish_endorser_block(&data);
    network.nodes[1].set_demand(create_demand([data.get_reference()], Priority::Uncertified));
    network.run_for_ms(5_000);
    let node = &network.nodes[1];
    assert!(node.get_received_bytes("bundle") > 0 && !node.has_endorser_block(&data));
    assert!(
        node.store
            .objects
            .keys()
            .eq([&ObjectKey::Manifest(data.manifest.hash())])
    );
}

#[test]
fn mostly_unseen_eb_gets_a_busy_link_only_once_it_is_certified() {
    let mut network = Network::new(5);
    let data = create_endorser_block(&mut network, 125, 30);
    for peer in 1..5 {
        network.nodes[peer].publish_endorser_block(&data);
        network.connect_nodes(0, peer);
    }
    network.nodes[0].set_demand(create_demand([data.get_reference()], Priority::Uncertified));
    let other_bundle = network.create_bundle(0, 30);
    let add_traffic = |network: &mut Network| {
        let node = &mut network.nodes[0];
        (node.diffusion.downloader).add_to_assemblies(&mut node.effects, &other_bundle);
    };
    (0..100).for_each(|_| add_traffic(&mut network));
    for _ in 0..80 {
        (0..3).for_each(|_| add_traffic(&mut network));
        network.run_for_ms(50);
    }
    assert!(
        (1..LINK_BYTES_PER_S / 3).contains(&(network.nodes[0].get_received_bytes("bundle") as u64))
    );
    network.nodes[0].set_demand(create_demand([data.get_reference()], Priority::Certified));
    network.run_for_ms(3_000);
    assert!(network.nodes[0].has_endorser_block(&data));
}

#[test]
fn eb_overtakes_a_backlog_of_verifications() {
    let mut network = Network::create_ring(3, 1);
    let data = create_endorser_block(&mut network, 2, 1);
    let (unreferenced, deferred) = (network.create_bundle(1, 1), network.create_bundle(1, 1));
    let node = &mut network.nodes[0];
    for verified in [&unreferenced, &data.bundles[0]] {
        node.receive_message(1, DiffusionMessage::Bundle(verified.bundle.clone()));
    }
    node.effects.now += Duration::from_secs(3);
    node.receive_message(1, DiffusionMessage::Bundle(deferred.bundle.clone()));
    assert_eq!(node.diffusion.gossip.offers.count_offers(), 1);

    let manifest = surge_core::Object::Manifest(data.manifest.clone());
    (node.diffusion.downloader.chunks).insert_own_object(node.effects.now, manifest, None);
    node.set_demand(create_demand([data.get_reference()], Priority::Committed));
    node.diffusion
        .downloader
        .finish_disk_check(&data.get_reference(), |_| true);
    node.diffusion.handle_tick(&mut node.effects);
    let are_requested = [&data.bundles[0], &data.bundles[1], &deferred].map(|verified| {
        node.diffusion
            .scheduler
            .is_requested(crate::requests::RequestKey::Bundle(
                verified.bundle.hash().into(),
            ))
    });
    assert_eq!(are_requested, [false, true, false]);

    while crate::testing::poll_diffusion_message(
        &mut node.diffusion,
        &mut node.effects,
        &mut node.store,
    )
    .is_some()
    {}
    node.events
        .extend(std::iter::from_fn(|| node.diffusion.poll_event()));
    assert_eq!(
        node.list_bundles(),
        [data.bundles[0].bundle.hash(), unreferenced.bundle.hash()]
    );
}

#[test]
fn mostly_unseen_eb_of_a_paced_pool_gets_an_idle_link_only_once_it_is_certified() {
    let mut network = Network::new(5);
    let data = create_endorser_block(&mut network, 125, 30);
    for peer in 1..5 {
        network.nodes[peer].publish_endorser_block(&data);
        network.connect_nodes(0, peer);
    }
    let node = &mut network.nodes[0];
    (node.diffusion.downloader.cache.origins).add_debt(&data.bundles[0].bundle, 1_000_000_000);
    node.set_demand(create_demand([data.get_reference()], Priority::Uncertified));
    network.run_for_ms(10_000);
    let received_bytes = network.nodes[0].get_received_bytes("bundle") as u64;
    assert!(
        (1..LINK_BYTES_PER_S / 10).contains(&received_bytes),
        "{received_bytes}"
    );
    network.nodes[0].set_demand(create_demand([data.get_reference()], Priority::Certified));
    network.run_for_ms(3_000);
    assert!(network.nodes[0].has_endorser_block(&data));
}
