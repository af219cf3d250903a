//! Headers beyond the flood limit of their election must spread as fast as any other, because the
//! stake bound assumes that for every block that an honest node adopts.

use surge_consensus::{testing::*, *};
use surge_core::{ChainPoint, PeerId};
use surge_crypto::Hash32;
use surge_protocol::{Event, chain::ChainMessage};

use crate::harness::Harness;

const GAP_SLOTS: u64 = 8;

fn create_harness() -> Harness {
    Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        genesis.consensus.set_min_gap(GAP_SLOTS)
    })
}

/// Returns three children of the tip that share the first election from `min_slot`.
fn forge_versions(harness: &Harness, min_slot: u64) -> [ForgedBlock; 3] {
    [0, 1, 2].map(|fund_index| {
        let content = BlockContent {
            min_slot,
            transactions: vec![harness.network.create_payment(fund_index)],
            ..BlockContent::default()
        };
        harness.forge_block(&harness.get_tip(), content)
    })
}

/// Floods the first two of `versions` without their bodies.
fn flood_decoys(harness: &mut Harness, versions: &[ForgedBlock; 3]) {
    harness.run_until((harness.network.config).get_slot_start(versions[0].header.slot));
    for block in &versions[..2] {
        harness.send_message(ChainMessage::Header(block.header.clone()));
    }
}

#[test]
fn node_follows_a_peer_from_one_unflooded_tip_to_an_earlier_one() {
    let mut harness = create_harness();
    let earlier = forge_versions(&harness, 0);
    let later = forge_versions(&harness, earlier[0].header.slot + 1);
    for versions in [&later, &earlier] {
        flood_decoys(&mut harness, versions);
        harness.send_message(ChainMessage::Tip((&versions[2].header).into()));
        harness.send_block(&versions[2]);
        harness.run_for_ms(100);
        let tip_slot = harness.get_tip().slot;
        assert_eq!(tip_slot, versions[2].header.slot);
    }
}

/// Returns whether the node adopts a child of an unflooded block within 500 ms, while `liar_count`
/// other peers claim a longer chain and answer no request.
fn adopts_child_in_time(liar_count: usize) -> bool {
    let mut harness = create_harness();
    let versions = forge_versions(&harness, 0);
    flood_decoys(&mut harness, &versions);
    let parent = (harness
        .network
        .apply_block(&harness.get_tip(), &versions[2]))
    .unwrap();
    let child = harness.forge_block(&parent, BlockContent::default());
    harness.run_until(harness.network.config.get_slot_start(child.header.slot));
    for index in 0..liar_count {
        let peer = PeerId(1_000 + index as u64);
        harness.silent_peers.push(peer);
        harness.join_mesh(peer, index + 1);
        let tip = ChainPoint {
            height: 1_000,
            hash: BlockHash(Hash32([index as u8; 32])),
        };
        let message = ChainMessage::Tip(tip).into();
        harness.handle_event(Event::Message { peer, message });
    }
    harness.run_for_ms(100);
    harness.serve_block(&versions[2]);
    harness.send_block(&child);
    harness.run_for_ms(300);
    harness.get_tip().hash == child.header.hash()
}

#[test]
fn false_tips_do_not_delay_a_block_with_an_unflooded_parent() {
    assert_eq!([0, 1, 2].map(adopts_child_in_time), [true; 3]);
}
