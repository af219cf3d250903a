//! Checkpoint rounds on a chain that crosses many epochs.

use std::time::Duration;

use surge_consensus::testing::TestNetwork;
use surge_consensus::{ChainRule, Height};
use surge_core::{PeerId, Store, cost, testing::MemoryStore};
use surge_protocol::finality::FinalityMessage;

use crate::network::{Network, WRITE_LATENCY};

const ROUND: Duration = Duration::from_secs(10);

/// Creates four equal pools with 60 s epochs, and runs them to the middle of round 0.
fn create_network() -> Network {
    let fixture = TestNetwork::with_genesis(ChainRule::Pipelined, &[1_000; 4], |genesis| {
        // Under a gap, steps would finalize a later block within each round.
        genesis.set_min_gap(surge_consensus::PRAOS_GAP_SLOTS);
        genesis.consensus.slot_length_ms = 250;
        genesis.consensus.checkpoint_round_ms = ROUND.as_millis() as u64;
        genesis.consensus.epoch_length_slots = 240;
        genesis.consensus.confirmation_depth = 2;
    });
    let mut network = Network::new(&fixture, 130);
    network.connect_mesh();
    network.run_for(ROUND / 2);
    network
}

#[test]
fn every_round_is_justified_and_finalizes_the_previous_one() {
    let mut network = create_network();
    for round in 1..=36 {
        let previous = network.nodes[0].finality.justified();
        network.run_for(ROUND);
        for node in &network.nodes {
            assert_eq!(node.finality.justified().round, round);
            assert_eq!(node.finality.finalized().block, previous.block);
        }
    }
    assert!(network.nodes[0].finality.finalized().snapshot_index >= 5);
}

#[test]
fn finality_pauses_in_an_even_partition_and_resumes_epochs_later() {
    let mut network = create_network();
    network.run_for(5 * ROUND);
    network.nodes[..2]
        .iter_mut()
        .for_each(|node| node.partition = 1);
    network.run_for(15 * ROUND);
    assert!(
        network
            .nodes
            .iter()
            .all(|node| node.finality.justified().round == 5)
    );
    let tip_height = network.nodes[0].view.tip().height;
    network.nodes.iter_mut().for_each(|node| node.partition = 0);
    network.run_for(14 * ROUND);
    assert!(
        network
            .nodes
            .iter()
            .all(|node| node.finality.finalized().height >= tip_height)
    );
}

#[test]
fn node_with_an_empty_disk_catches_up_across_epochs_and_skips_its_start_round() {
    let mut network = create_network();
    network.run_for(30 * ROUND);
    network.nodes[0].store = MemoryStore::default();
    network.restart_node(0);
    network.connect_nodes(0, 3);
    network.run_for(ROUND / 100);
    assert_eq!(
        network.nodes[0]
            .finality
            .is_peer_ahead(&network.nodes[0].view, PeerId(3)),
        Some(true)
    );
    network.run_for(ROUND / 4);
    let [node, .., peer] = &network.nodes[..] else {
        unreachable!()
    };
    assert_eq!(
        node.finality.is_peer_ahead(&node.view, PeerId(3)),
        Some(false)
    );
    assert_eq!(node.finality.justified(), peer.finality.justified());
    assert_eq!(
        node.finality.finalized().block,
        peer.finality.finalized().block
    );
    assert_eq!(node.get_metric("votes_cast_total"), 0);
    network.run_for(ROUND);
    assert_eq!(network.nodes[0].get_metric("votes_cast_total"), 1);
}

#[test]
fn checkpoints_survive_a_restart_of_every_node() {
    let mut network = create_network();
    network.run_for(10 * ROUND);
    let finalized = network.nodes[0].finality.finalized();
    (0..4).for_each(|index| network.restart_node(index));
    assert_eq!(network.nodes[0].finality.justified().round, 10);
    assert_eq!(network.nodes[0].finality.finalized(), finalized);
    network.connect_mesh();
    network.run_for(4 * ROUND);
    assert!(network.nodes[0].finality.finalized().height > finalized.height);
}

#[test]
fn certificate_from_a_peer_takes_effect_only_when_verified_and_durable() {
    let mut network = create_network();
    network.nodes[0].partition = 1;
    (1..4).for_each(|index| network.connect_nodes(0, index));
    network.run_for(5 * ROUND);
    let valid = network.nodes[1]
        .store
        .get_finality_proof(Height::MAX)
        .unwrap()
        .unwrap();
    let mut forged = valid.clone();
    forged.link.target.round += 1;
    for (sender, certificate) in [(1, forged), (2, valid.clone())] {
        network.inject_message(
            sender,
            0,
            FinalityMessage::Status {
                justified: Some(certificate.into()),
                finalized: None,
            },
        );
        network.run_for(cost::VERIFY_CERTIFICATE);
        assert_eq!(network.nodes[0].finality.justified().round, 0);
        network.run_for(WRITE_LATENCY);
    }
    assert_eq!(network.nodes[0].banned_peers, [1].into());
    assert_eq!(network.nodes[0].finality.justified(), valid.link.target);
}

#[test]
fn checkpoint_votes_follow_the_flood_of_a_header_and_survive_the_loss_of_its_producer() {
    let fixture = TestNetwork::with_genesis(
        ChainRule::Pipelined,
        &[1_000; 40],
        surge_consensus::testing::set_long_intervals,
    );
    let count_received_votes = |has_flood: bool, root_partition| {
        let mut network = Network::new(&fixture, 2);
        network.connect_mesh();
        if has_flood {
            network.record_floods(&[network.chain[1].header.clone().unwrap()]);
        }
        network.nodes[0].partition = root_partition;
        network.run_for(Duration::from_secs(64));
        let nodes = &network.nodes[1..];
        assert!(
            nodes
                .iter()
                .all(|node| node.finality.justified().round == 12)
        );
        nodes
            .iter()
            .map(|node| node.get_metric("votes_received_total"))
            .sum::<u64>()
    };
    let routed_count = count_received_votes(true, 0);
    assert!(routed_count * 3 < count_received_votes(false, 0));
    assert!(routed_count * 3 < count_received_votes(true, 1));
}
