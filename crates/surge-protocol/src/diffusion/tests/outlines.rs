use std::{ops::Range, sync::Arc};

use minicbor::bytes::ByteVec;
use surge_consensus::testing::{BlockContent, ForgedBlock, create_proposal, select_bundles};
use surge_consensus::{
    Announcement, BODY_CHUNK_BYTES, BlockBody, BlockHash, EbData, EbInput, ManifestEntry,
    VerifiedBundle,
};
use surge_core::{ObjectKey, Priority};
use surge_crypto::{Hash32, codec, ed25519};

use super::{bodies::assert_delivered, network::Network, withhold_data};
use crate::diffusion::{BodyOutline, ChunkMessage, Demand, DiffusionMessage};

/// A block of 11 data chunks, whose transactions are in 22 bundles.
struct BundledBlock {
    block: ForgedBlock,
    bundles: Vec<Arc<VerifiedBundle>>,
    node_key: ed25519::SecretKey,
}

impl BundledBlock {
    fn new(network: &mut Network, commit_count: usize) -> Self {
        let bundles = Vec::from_iter((0..22).map(|_| network.create_bundle(0, 4)));
        let fixture = &network.fixture;
        let data = select_bundles(bundles[..1].to_vec());
        let commit = fixture.create_commit(Announcement {
            anchor: BlockHash::default(),
            index: 0,
            parent: None,
            proposal: create_proposal(&data),
        });
        let transactions = bundles
            .iter()
            .flat_map(|bundle| bundle.transactions.clone());
        let content = BlockContent {
            transactions: transactions.collect(),
            commits: vec![(commit, EbInput::Data(data)); commit_count],
            ..BlockContent::default()
        };
        let block = fixture.forge_block(&fixture.genesis_block, content);
        let node_key = fixture.pools[fixture.find_issuer(&block.header)]
            .keys
            .node_key
            .clone();
        Self {
            block,
            bundles,
            node_key,
        }
    }

    fn insert_bundles(
        &self,
        network: &mut Network,
        node_indexes: Range<usize>,
        bundle_indexes: Range<usize>,
    ) {
        for node in &mut network.nodes[node_indexes] {
            for bundle in &self.bundles[bundle_indexes.clone()] {
                node.diffusion
                    .accept_bundle(&mut node.effects, bundle.clone(), 0);
            }
        }
    }

    fn sign_outline(
        &self,
        key: &ed25519::SecretKey,
        hash: BlockHash,
        body: &BlockBody,
    ) -> BodyOutline {
        let bundles = Vec::from_iter(self.bundles.iter().map(|verified| verified.bundle.clone()));
        BodyOutline::sign(key, hash, body, &bundles).unwrap()
    }

    fn create_outline(&self) -> BodyOutline {
        self.sign_outline(&self.node_key, self.block.header.hash(), &self.block.body)
    }

    /// Returns an outline that the producer has signed, whatever its fields are.
    fn sign_fields(&self, prefix: &[u8], references: &[u64]) -> BodyOutline {
        let prefix = ByteVec::from(prefix.to_vec());
        let fields = codec::encode(&(self.block.header.hash(), &prefix, references));
        let signature = self
            .node_key
            .sign(Hash32::digest_parts("surge/outline", &[&fields]).as_ref());
        codec::decode(&codec::encode(&(prefix, references, signature))).unwrap()
    }

    fn create_message(&self, outline: BodyOutline) -> DiffusionMessage {
        let key = ObjectKey::Body(self.block.header.hash());
        DiffusionMessage::Chunks(key, ChunkMessage::Outline(Box::new(outline)))
    }

    fn demand_body(&self, network: &mut Network) {
        for node in &mut network.nodes[1..] {
            node.set_demand(Demand {
                bodies: vec![(self.block.header.clone(), Priority::Block)],
                ..Demand::default()
            });
        }
    }

    /// Publishes the body at node 0, whose peers receive `outline` before they demand the body.
    fn publish_body(&self, network: &mut Network, outline: BodyOutline) {
        let (producer, ForgedBlock { header, body, .. }) = (&mut network.nodes[0], &self.block);
        producer
            .diffusion
            .publish_body(&mut producer.effects, header, body.clone(), Some(outline));
        network.run_for_ms(25);
        self.demand_body(network);
    }
}

fn count_restored_chunks(network: &Network, node_index: usize) -> u64 {
    network.nodes[node_index]
        .diffusion
        .downloader
        .chunks
        .restored_chunk_count
}

fn create_line(node_count: usize) -> Network {
    let mut network = Network::new(node_count);
    (1..node_count).for_each(|index| network.connect_nodes(index - 1, index));
    network.run_for_ms(100);
    network
}

#[test]
fn body_of_known_transactions_costs_less_than_one_copy() {
    let mut network = Network::create_ring(24, 3);
    let bundled = BundledBlock::new(&mut network, 2);
    bundled.insert_bundles(&mut network, 0..24, 0..22);
    bundled.publish_body(&mut network, bundled.create_outline());
    network.run_for_ms(125);
    assert_delivered(&network, &bundled.block);
    network.run_for_ms(1_000);
    let received_bytes: usize = (network.nodes.iter())
        .map(|node| node.get_received_bytes("body") + node.get_received_bytes("body_outline"))
        .sum();
    assert!(
        received_bytes < 23 * bundled.block.body.bytes().len(),
        "{received_bytes} bytes were sent"
    );
}

#[test]
fn node_receives_only_the_chunks_whose_bundles_it_lacks() {
    let mut network = create_line(3);
    network.nodes[0].filter_message = withhold_data;
    let bundled = BundledBlock::new(&mut network, 0);
    bundled.insert_bundles(&mut network, 1..2, 0..22);
    bundled.insert_bundles(&mut network, 2..3, 1..22);
    bundled.publish_body(&mut network, bundled.create_outline());
    network.run_for_ms(125);
    assert_delivered(&network, &bundled.block);
    assert_eq!(
        network.nodes[2].get_received_bytes("body") / BODY_CHUNK_BYTES,
        1
    );
}

#[test]
fn outline_passes_a_node_without_bundles_which_restores_the_body_when_they_arrive() {
    let mut network = create_line(3);
    network
        .nodes
        .iter_mut()
        .for_each(|node| node.filter_message = withhold_data);
    let bundled = BundledBlock::new(&mut network, 2);
    bundled.insert_bundles(&mut network, 2..3, 0..22);
    bundled.publish_body(&mut network, bundled.create_outline());
    network.run_for_ms(100);
    let has_body = |index: usize| {
        network.nodes[index]
            .diffusion
            .get_body(&bundled.block.header.hash())
            .is_some()
    };
    assert_eq!([1, 2].map(has_body), [false, true]);
    bundled.insert_bundles(&mut network, 1..2, 0..22);
    network.run_for_ms(50);
    assert_delivered(&network, &bundled.block);
}

#[test]
fn forged_outline_is_not_relayed_and_does_not_displace_the_authentic_one() {
    let mut network = Network::new(7);
    [0, 2, 3, 4, 5, 6]
        .into_iter()
        .for_each(|peer| network.connect_nodes(1, peer));
    network.nodes[0].filter_message = withhold_data;
    let bundled = BundledBlock::new(&mut network, 0);
    let ForgedBlock { header, body, .. } = &bundled.block;
    bundled.insert_bundles(&mut network, 0..7, 0..22);
    bundled.demand_body(&mut network);
    let mut edited = codec::encode(&bundled.create_outline());
    edited[10] ^= 1;
    let rejected_outlines = [
        codec::decode(&edited).unwrap(),
        bundled.sign_outline(&network.fixture.wallet_key, header.hash(), body),
        bundled.sign_outline(&bundled.node_key, BlockHash::default(), body),
        bundled.sign_fields(body.bytes(), &[]),
    ];
    for (sender, outline) in (2..).zip(rejected_outlines) {
        network.nodes[1].receive_message(sender, bundled.create_message(outline));
    }
    // Each peer gets one signature check per block.
    network.nodes[1].receive_message(2, bundled.create_message(bundled.create_outline()));
    network.run_for_ms(100);
    assert_eq!(network.nodes[6].get_received_bytes("body_outline"), 0);
    assert_eq!(count_restored_chunks(&network, 1), 0);

    bundled.publish_body(&mut network, bundled.create_outline());
    network.run_for_ms(200);
    assert_delivered(&network, &bundled.block);
    assert_eq!(count_restored_chunks(&network, 6), 11);
}

#[test]
fn body_with_a_wrong_outline_arrives_through_its_chunks() {
    let create_outlines: [fn(&BundledBlock) -> BodyOutline; 3] = [
        |bundled| {
            let reversed = bundled.block.body.transactions().iter().rev().cloned();
            let body = BlockBody::new(Vec::new(), reversed.collect());
            bundled.sign_outline(&bundled.node_key, bundled.block.header.hash(), &body)
        },
        |bundled| bundled.sign_fields(&[], &[]),
        |bundled| bundled.sign_fields(&[1; 100], &[0, u64::MAX, u64::MAX]),
    ];
    for create_outline in create_outlines {
        let mut network = Network::create_ring(8, 2);
        let bundled = BundledBlock::new(&mut network, 0);
        bundled.insert_bundles(&mut network, 0..8, 0..22);
        bundled.publish_body(&mut network, create_outline(&bundled));
        network.run_for_ms(200);
        assert_delivered(&network, &bundled.block);
        assert!(
            network
                .nodes
                .iter_mut()
                .all(|node| node.effects.poll_violation().is_none())
        );
    }
}

#[test]
fn commits_that_exceed_the_size_limit_travel_as_chunks() {
    let mut network = create_line(3);
    network.nodes[0].data_interval = Some(surge_core::TICK_INTERVAL);
    let bundled = BundledBlock::new(&mut network, 30);
    bundled.insert_bundles(&mut network, 0..3, 0..22);
    let outline = bundled.create_outline();
    assert!(minicbor::len(&outline) < 1_000);
    bundled.publish_body(&mut network, outline);
    network.run_for_ms(200);
    assert_delivered(&network, &bundled.block);
    let chunk_count = BlockBody::count_data_chunks(bundled.block.body.size()) as u64;
    assert_eq!(count_restored_chunks(&network, 2), chunk_count - 2);
}

#[test]
fn unseen_or_flooded_body_has_no_outline() {
    let BundledBlock {
        block,
        bundles,
        node_key,
    } = BundledBlock::new(&mut Network::new(1), 0);
    let bundles = [bundles[0].bundle.clone()];
    let small_body = BlockBody::new(Vec::new(), bundles[0].transactions().to_vec());
    for body in [&block.body, &small_body] {
        assert!(BodyOutline::sign(&node_key, block.header.hash(), body, &bundles).is_none());
    }
}

#[test]
fn transactions_that_a_committed_eb_left_out_are_still_restored() {
    let mut network = create_line(2);
    network.nodes[0].filter_message = withhold_data;
    let bundled = BundledBlock::new(&mut network, 0);
    bundled.insert_bundles(&mut network, 1..2, 0..22);
    let entries =
        (bundled.bundles.iter()).map(|verified| ManifestEntry::new(&verified.bundle, [0]));
    let data = EbData::new(entries.collect(), bundled.bundles.clone());
    let cache = &mut network.nodes[1].diffusion.downloader.cache;
    cache.remove_committed(&data.manifest);
    assert_eq!(cache.count_bundles(), 0);
    bundled.publish_body(&mut network, bundled.create_outline());
    network.run_for_ms(50);
    assert_delivered(&network, &bundled.block);
}

/// Returns whether node 1 replaces a peer that sends it `copy_count` copies of each restored chunk.
fn is_replaced_for_duplicates(copy_count: usize, age_ms: u64) -> bool {
    let mut network = create_line(2);
    let block = BundledBlock::new(&mut network, 0);
    block.insert_bundles(&mut network, 1..2, 0..22);
    block.demand_body(&mut network);
    network.nodes[1].receive_message(0, block.create_message(block.create_outline()));
    let slot_ms = block.block.header.slot * network.fixture.config.consensus.slot_length_ms;
    network.run_for_ms(slot_ms + age_ms);
    assert_eq!(count_restored_chunks(&network, 1), 11);

    let node = &mut network.nodes[1];
    let score = &mut node.diffusion.scheduler.mesh[0].score;
    while !score.record_overhead(node.effects.now, 100) {}
    let (key, body) = (
        ObjectKey::Body(block.block.header.hash()),
        block.block.body.bytes(),
    );
    for (index, chunk) in (0..).zip(body.chunks(BODY_CHUNK_BYTES)) {
        let message = ChunkMessage::Data {
            index,
            push_hop_count: 0,
            bytes: body.slice_ref(chunk),
        };
        for _ in 0..copy_count {
            node.receive_message(0, DiffusionMessage::Chunks(key, message.clone()));
        }
    }
    node.diffusion.scheduler.mesh.poll_slow_peer().is_some()
}

#[test]
fn only_one_timely_copy_of_a_restored_chunk_is_not_charged_to_its_sender() {
    assert!(!is_replaced_for_duplicates(1, 100));
    assert!(is_replaced_for_duplicates(2, 100));
    assert!(is_replaced_for_duplicates(1, 11_000));
}
