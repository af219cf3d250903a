use bytes::Bytes;
use surge_consensus::testing::{BlockContent, ForgedBlock};
use surge_consensus::{Header, HeaderFields};
use surge_core::{ObjectKey, PeerId, Priority};
use surge_crypto::Hash32;

use super::{network::Network, withhold_data};
use crate::diffusion::{ChunkMessage, Demand, DiffusionMessage};

/// Publishes a block at node 0, and lets the others demand its body once its chunks are under way.
fn publish_block(network: &mut Network, transaction_count: usize) -> ForgedBlock {
    publish_edited_block(network, transaction_count, |_| {})
}

fn publish_edited_block(
    network: &mut Network,
    transaction_count: usize,
    edit_header: fn(&mut HeaderFields),
) -> ForgedBlock {
    let fixture = &network.fixture;
    let transactions = (0..transaction_count)
        .map(|index| fixture.create_payment(index))
        .collect();
    let mut block = fixture.forge_block(
        &fixture.genesis_block,
        BlockContent {
            transactions,
            ..BlockContent::default()
        },
    );
    let mut fields = HeaderFields::clone(&block.header);
    edit_header(&mut fields);
    let mut keys = fixture.get_pool_keys(fixture.find_issuer(&block.header));
    block.header = Header::sign_fields(&fixture.config, fields, &mut keys).unwrap();
    let producer = &mut network.nodes[0];
    producer.diffusion.publish_body(
        &mut producer.effects,
        &block.header,
        block.body.clone(),
        None,
    );
    network.run_for_ms(50);
    for node in &mut network.nodes[1..] {
        node.set_demand(Demand {
            bodies: vec![(block.header.clone(), Priority::Block)],
            ..Demand::default()
        });
    }
    block
}

pub fn assert_delivered(network: &Network, block: &ForgedBlock) {
    let hash = block.header.hash();
    for node in &network.nodes[1..] {
        assert_eq!(
            node.diffusion
                .get_body(&hash)
                .expect("the body is complete")
                .bytes(),
            block.body.bytes()
        );
        assert!(node.store.objects.contains_key(&ObjectKey::Body(hash)));
    }
}

#[test]
fn full_body_crosses_the_mesh_with_bounded_duplicates() {
    let mut network = Network::create_ring(24, 3);
    let block = publish_block(&mut network, 175);
    network.run_for_ms(700);
    assert_delivered(&network, &block);
    let received_bytes: usize = network
        .nodes
        .iter()
        .map(|node| node.get_received_bytes("body"))
        .sum();
    // Two parents push each data and parity chunk.
    assert!(
        received_bytes < 23 * block.body.bytes().len() * 3,
        "{received_bytes} bytes were sent"
    );
}

#[test]
fn empty_body_needs_no_peer() {
    let mut network = Network::new(2);
    let block = publish_block(&mut network, 0);
    network.run_for_ms(25);
    assert_delivered(&network, &block);
}

#[test]
fn body_arrives_although_a_third_of_the_nodes_withhold_chunks() {
    let mut network = Network::create_ring(24, 3);
    network
        .nodes
        .iter_mut()
        .skip(1)
        .step_by(3)
        .for_each(|node| node.filter_message = withhold_data);
    let block = publish_block(&mut network, 175);
    network.run_for_ms(1_200);
    assert_delivered(&network, &block);
}

#[test]
fn corrupt_chunk_is_blamed_on_its_sender() {
    let mut network = Network::create_ring(8, 2);
    network.nodes[1].filter_message = |mut message| {
        if let DiffusionMessage::Chunks(_, ChunkMessage::Data { bytes, .. }) = &mut message {
            *bytes = Bytes::from(vec![0; bytes.len()]);
        }
        Some(message)
    };
    let block = publish_block(&mut network, 175);
    network.run_for_ms(1_200);
    assert_delivered(&network, &block);
    let violations: Vec<_> = network
        .nodes
        .iter_mut()
        .flat_map(|node| std::iter::from_fn(|| node.effects.poll_violation()))
        .collect();
    assert!(!violations.is_empty() && violations.iter().all(|(peer, _)| *peer == PeerId(1)));
}

#[test]
fn withdrawn_chunk_offers_do_not_use_up_the_request_budget() {
    let mut network = Network::new(4);
    let key = ObjectKey::Body(publish_block(&mut network, 175).header.hash());
    (2..4).for_each(|peer| network.connect_nodes(1, peer));
    network.run_for_ms(100);
    let node = &mut network.nodes[1];
    for _ in 0..100 {
        for message in [
            ChunkMessage::Offer((0..20).collect()),
            ChunkMessage::Unavailable,
        ] {
            node.receive_message(2, DiffusionMessage::Chunks(key, message));
        }
    }
    assert!(
        node.diffusion
            .scheduler
            .downlink
            .has_tokens(node.effects.now)
    );
}

#[test]
fn late_node_fetches_a_body_from_a_peers_disk() {
    let mut network = Network::new(2);
    let block = publish_block(&mut network, 175);
    network.run_for_ms(120_000);
    assert!(
        network.nodes[0]
            .diffusion
            .get_body(&block.header.hash())
            .is_none()
    );
    network.connect_nodes(0, 1);
    network.run_for_ms(500);
    assert_delivered(&network, &block);
}

#[test]
fn body_arrives_without_any_request_although_each_link_loses_a_chunk() {
    let mut network = Network::create_ring(4, 1);
    for node in &mut network.nodes {
        node.filter_message = |message| match message {
            DiffusionMessage::Chunks(
                _,
                ChunkMessage::Request { .. } | ChunkMessage::Data { index: 10, .. },
            ) => None,
            other => Some(other),
        };
    }
    let block = publish_block(&mut network, 88);
    assert_eq!(block.header.body_chunk_hashes.len(), 11 + 4);
    network.run_for_ms(100);
    assert_delivered(&network, &block);
}

#[test]
fn body_with_wrong_parity_arrives_through_its_data_chunks() {
    const WRONG_PARITY: &[u8] = &[7; 4_096];
    let mut network = Network::new(3);
    let block = publish_edited_block(&mut network, 12, |fields| {
        fields.body_chunk_hashes[2] = Hash32::digest(WRONG_PARITY)
    });
    network.connect_nodes(1, 2);
    let key = ObjectKey::Body(block.header.hash());
    for (index, bytes) in [
        (2, WRONG_PARITY.into()),
        (0, block.body.bytes().slice(..4_096)),
    ] {
        let data = ChunkMessage::Data {
            index,
            push_hop_count: 0,
            bytes,
        };
        network.nodes[1].receive_message(2, DiffusionMessage::Chunks(key, data));
    }
    network.run_for_ms(100);
    assert!(
        network.nodes[1]
            .diffusion
            .get_body(&block.header.hash())
            .is_none()
    );
    network.connect_nodes(0, 1);
    network.run_for_ms(3_000);
    assert_delivered(&network, &block);
    assert!(
        network
            .nodes
            .iter_mut()
            .all(|node| node.effects.poll_violation().is_none())
    );
}

#[test]
fn subscriptions_leave_a_peer_that_withholds_chunks() {
    let mut network = Network::create_ring(24, 6);
    network.nodes[12].filter_message = withhold_data;
    let count_subscribers = |network: &Network| {
        let mesh = &network.nodes[12].diffusion.scheduler.mesh;
        mesh.members()
            .iter()
            .filter(|&peer| mesh[peer].served_stripes != 0)
            .count()
    };
    assert!(count_subscribers(&network) >= 3);
    for transaction_count in 80..88 {
        publish_block(&mut network, transaction_count);
        network.run_for_ms(2_500);
    }
    assert_eq!(count_subscribers(&network), 0);
}
