//! What a node follows before it has the block of its trusted checkpoint or signing record.

use std::sync::Arc;

use surge_consensus::*;
use surge_core::{ChainPoint, HistorySource, Problem};
use surge_protocol::finality::SigningRecord;

use crate::{
    confirmation::create_proof,
    harness::{Harness, create_status},
};

fn create_harness() -> Harness {
    Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        surge_consensus::testing::set_long_intervals(genesis);
        genesis.consensus.confirmation_depth = 2;
        genesis.consensus.epoch_length_slots = 400;
    })
}

fn create_current_proof(harness: &Harness, block: &AppliedBlock) -> CheckpointCertificate {
    let round = harness.network.config.get_round(harness.now);
    create_proof(&harness.network, block, round, 2)
}

fn require_block(harness: &mut Harness, source: HistorySource, block: &AppliedBlock) {
    harness.signing_record = SigningRecord::default();
    match source {
        HistorySource::TrustedCheckpoint => {
            harness.settings.trusted_checkpoint = Some(block.into())
        }
        HistorySource::RestartStatement => unreachable!("restart.rs covers it"),
        HistorySource::SigningRecord => {
            harness.signing_record.certificates = vec![create_current_proof(harness, block)]
        }
    }
}

fn get_last_point(blocks: &[Arc<AppliedBlock>]) -> ChainPoint {
    ChainPoint::from(&**blocks.last().unwrap())
}

#[test]
fn finalized_history_that_ends_below_a_required_block_is_neither_followed_nor_recorded() {
    for source in [
        HistorySource::TrustedCheckpoint,
        HistorySource::SigningRecord,
    ] {
        let mut harness = create_harness();
        let other = harness.create_fork(&harness.get_tip(), 5);
        let blocks = harness.create_fork(&harness.get_tip(), 10);
        require_block(&mut harness, source, &blocks[7]);
        harness.restart_node(false, get_last_point(&other));
        harness.finalize_block(&other[2]);
        harness.run_for_ms(60_000);
        assert_eq!(harness.get_tip().height, 0, "{source}");
        assert!(harness.disk.finalized.is_empty());
        let expected = Problem::HistoryMissing(source, 8);
        assert_eq!(harness.readiness.check_ready(), Err(expected));

        harness.restart_node(true, get_last_point(&blocks));
        harness.run_rounds(2);
        harness.finalize_block(&blocks[7]);
        assert_eq!(harness.view.confirmed.hash, blocks[7].hash);
        assert_eq!(harness.readiness.check_ready(), Ok(()));
    }
}

#[test]
fn certificate_of_a_longer_history_does_not_keep_a_node_from_the_trusted_one() {
    let mut harness = create_harness();
    let other = harness.create_fork(&harness.get_tip(), 12);
    let other_proof = create_current_proof(&harness, &other[9]);
    harness.run_rounds(2);
    let blocks = harness.create_fork(&harness.get_tip(), 5);
    require_block(&mut harness, HistorySource::TrustedCheckpoint, &blocks[2]);
    harness.restart_node(false, get_last_point(&blocks));
    // Before and after the trusted block is confirmed.
    for _ in 0..2 {
        harness.send_message(create_status(Some(other_proof.clone())));
        harness.run_rounds(2);
        harness.finalize_block(&blocks[2]);
        assert_eq!(harness.readiness.check_ready(), Ok(()));
        assert_eq!(harness.view.confirmed.hash, blocks[2].hash);
    }
}

#[test]
fn node_confirms_the_ancestors_of_a_required_block_that_is_many_epochs_ahead() {
    for source in [
        HistorySource::TrustedCheckpoint,
        HistorySource::SigningRecord,
    ] {
        let mut harness = create_harness();
        let blocks = harness.create_fork(&harness.get_tip(), 150);
        for block in &blocks[..148] {
            let proof = create_proof(&harness.network, block, block.slot / 40, 2);
            harness.server_disk.finalized.insert(block.height, proof);
        }
        assert!(blocks[147].praos.context().snapshot_index > 4);
        require_block(&mut harness, source, &blocks[147]);
        harness.restart_node(false, get_last_point(&blocks));
        harness.finalize_block(&blocks[147]);
        harness.run_for_ms(20_000);
        assert_eq!(harness.view.confirmed.hash, blocks[147].hash, "{source}");
        assert!(harness.readiness.may_sign());
    }
}
