//! Repair of a confirmed block's objects.

use surge_consensus::{testing::ForgedBlock, *};
use surge_core::ObjectKey;
use surge_protocol::Event;

use crate::harness::Harness;

#[test]
fn objects_of_a_damaged_block_are_fetched_again() {
    check_repair(false);
}

#[test]
fn older_block_that_no_peer_has_does_not_delay_a_repair() {
    check_repair(true);
}

fn check_repair(requests_older_block: bool) {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let data = harness.create_endorser_block(0..40);
    let [_, block] = harness
        .network
        .commit_endorser_block(&harness.get_tip(), &data, &[]);
    harness.serve_endorser_block(&data);
    harness.serve_block(&ForgedBlock {
        header: block.header.clone().unwrap(),
        body: block.body.clone(),
        inputs: Vec::new(),
    });
    // Long enough for both sides to drop the objects from memory.
    harness.run_for_ms(600_000);
    harness.disk.objects.clear();
    harness
        .disk
        .confirmed_blocks
        .insert(block.height, block.as_ref().into());

    if requests_older_block {
        let content = testing::BlockContent {
            transactions: vec![harness.network.create_payment(41)],
            ..Default::default()
        };
        let older = harness
            .network
            .extend_chain(&harness.network.genesis_block, content);
        harness
            .disk
            .confirmed_blocks
            .insert(older.height, older.as_ref().into());
        harness.handle_event(Event::BlockDamaged(older.height));
        harness.run_for_ms(1_000);
    }
    harness.handle_event(Event::BlockDamaged(block.height));
    harness.run_for_ms(5_000);
    for key in ObjectKey::iter_endorser_block(&data.manifest).chain([ObjectKey::Body(block.hash)]) {
        assert!(harness.disk.objects.contains_key(&key), "{key:?}");
    }
}
