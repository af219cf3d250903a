//! A node on a longer fork finds a finality proof of its peer's chain that it can verify.

use std::{iter, sync::Arc};

use surge_consensus::{testing::*, *};

use crate::{
    confirmation::create_proof,
    harness::{Harness, create_status},
};

const EPOCH_SLOT_COUNT: u64 = 3_000;

/// Creates a chain from genesis with `block_counts[index]` blocks in epoch `index + 1`. Its blocks
/// start `slot_offset` slots into each epoch.
fn create_chain(
    network: &TestNetwork,
    block_counts: &[usize],
    slot_offset: u64,
) -> Vec<Arc<AppliedBlock>> {
    let epochs = (1..).zip(block_counts);
    let mut blocks = Vec::new();
    for epoch in epochs.flat_map(|(epoch, &count)| iter::repeat_n(epoch, count)) {
        let content = BlockContent {
            min_slot: epoch * EPOCH_SLOT_COUNT + slot_offset,
            ..BlockContent::default()
        };
        let parent = blocks.last().unwrap_or(&network.genesis_block);
        blocks.push(network.extend_chain(parent, content));
    }
    blocks
}

/// Returns the confirmed height of a node that has executed its own, longer fork, 5 s after its peer
/// reports a certificate of an unknown committee. The peer stores a proof with `signer_count` signers
/// for each block from `min_proof_height`, except for its tip.
fn reconnect_node(
    own_block_counts: &[usize],
    peer_block_counts: &[usize],
    min_proof_height: usize,
    signer_count: usize,
) -> Height {
    let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        genesis.consensus.confirmation_depth = 1;
        genesis.consensus.epoch_length_slots = EPOCH_SLOT_COUNT;
    });
    let network = harness.network.clone();
    let own_chain = create_chain(&network, own_block_counts, 0);
    let peer_chain = create_chain(&network, peer_block_counts, 200);
    let (own_tip, peer_tip) = (own_chain.last().unwrap(), peer_chain.last().unwrap());
    assert!(own_tip.height > peer_tip.height);
    harness.run_until(
        network
            .config
            .get_slot_start(own_tip.slot.max(peer_tip.slot)),
    );
    harness.serve_blocks(&own_chain);
    harness.announce_tip(own_tip);
    assert_eq!(harness.get_tip().hash, own_tip.hash);

    for block in &peer_chain[min_proof_height - 1..peer_chain.len() - 1] {
        let proof = create_proof(&network, block, 2 * block.height, signer_count);
        harness.server_disk.finalized.insert(block.height, proof);
    }
    let newest_proof = harness.server_disk.finalized.values().next_back().cloned();
    harness.serve_blocks(&peer_chain);
    harness.send_message(create_status(newest_proof));
    harness.announce_tip(peer_tip);
    harness.view.confirmed.height
}

#[test]
fn node_leaves_a_longer_fork_with_fewer_blocks_in_the_last_known_epoch() {
    assert_eq!(reconnect_node(&[2, 30], &[6, 20], 4, 2), 25);
}

#[test]
fn node_leaves_a_longer_fork_if_only_one_proof_has_a_known_committee() {
    assert_eq!(reconnect_node(&[2, 30, 30], &[6, 20, 20], 6, 2), 45);
}

#[test]
fn node_leaves_a_longer_fork_with_more_blocks_in_the_last_known_epoch() {
    assert_eq!(reconnect_node(&[80, 1], &[2, 70], 1, 2), 71);
}

#[test]
fn node_confirms_nothing_without_a_quorum_of_a_known_committee() {
    assert_eq!(reconnect_node(&[2, 30], &[6, 20], 4, 1), 0);
    assert_eq!(reconnect_node(&[2, 30], &[6, 20], 7, 2), 0);
}
