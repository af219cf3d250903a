//! On a chain with a gap, only the second reversal within `security_parameter` blocks starts a cool-down.

use std::sync::Arc;

use surge_consensus::{AppliedBlock, CheckpointLink};
use surge_core::ChainPoint;
use surge_protocol::finality::SigningRecord;

use crate::{
    confirmation::certify_link,
    harness::{Harness, create_status},
    nomination::{SECURITY_PARAMETER, certify_last_vote, vote_for_first_nominee_with_gap},
};

const GAP_SLOTS: u64 = 8;

#[test]
fn pool_that_a_partition_cut_off_from_a_certificate_nominates_again() {
    assert_nomination_after_partition(GAP_SLOTS);
}

pub fn assert_nomination_after_partition(min_gap_slots: u64) {
    let (mut harness, _, link) = vote_for_first_nominee_with_gap(min_gap_slots);
    let fork = harness.create_fork(&harness.network.genesis_block.clone(), 23);
    harness.announce_tip(&fork[22]);
    let certificate = certify_link(&harness.network, link, 0..4);
    harness.send_message(create_status(Some(certificate)));
    assert!(
        (0..12).any(|_| certify_last_vote(&mut harness).nominee.is_some()),
        "the pool nominates no block"
    );
}

#[test]
fn pool_that_missed_a_certificate_in_a_crash_nominates_again_after_a_partition() {
    assert_nomination_after_crash(GAP_SLOTS);
}

pub fn assert_nomination_after_crash(min_gap_slots: u64) {
    let (mut harness, blocks, link) = vote_for_first_nominee_with_gap(min_gap_slots);
    // It crashes before the certificate arrives, and restarts on the other side of the partition.
    let genesis = harness.network.genesis_block.clone();
    harness.restart_node(true, ChainPoint::from(&*genesis));
    let fork = harness.create_fork(&genesis, 23);
    harness.announce_tip(&fork[22]);
    assert_eq!(harness.get_tip().hash, fork[22].hash);

    harness.send_message(create_status(Some(certify_link(
        &harness.network,
        link,
        0..4,
    ))));
    let extension = harness.create_fork(&blocks[21], 30);
    harness.announce_tip(&extension[29]);
    assert_eq!(harness.get_tip().hash, extension[29].hash);
    assert!(
        (0..12).any(|_| certify_last_vote(&mut harness).nominee.is_some()),
        "the pool nominates no block"
    );
}

/// Adopts a longer fork from the justified block, and then receives the certificate of `link`, whose
/// nominee the tip contains. Returns that tip.
fn revert_fork(
    harness: &mut Harness,
    link: CheckpointLink,
    signer_count: usize,
    is_late: bool,
) -> Arc<AppliedBlock> {
    let (tip, base) = (
        harness.get_tip(),
        harness.view.get_block(link.target.height).unwrap().clone(),
    );
    let fork = harness.create_fork(&base, tip.height - base.height + 1);
    harness.announce_tip(fork.last().unwrap());
    harness.run_rounds(2);
    assert_eq!(harness.get_tip().height, tip.height + 1);
    let mut link = link;
    if !is_late {
        link.target.round = harness.network.config.get_round(harness.now);
    }
    harness.send_message(create_status(Some(certify_link(
        &harness.network,
        link,
        0..signer_count,
    ))));
    harness.run_rounds(1);
    assert_eq!(harness.get_tip().hash, tip.hash);
    tip
}

/// Extends `tip` by `block_count`, and returns the pool's vote for a new nominee.
fn vote_for_next_nominee(
    harness: &mut Harness,
    tip: &Arc<AppliedBlock>,
    block_count: u64,
) -> CheckpointLink {
    for batch in harness.create_fork(tip, block_count).chunks(25) {
        harness.announce_tip(batch.last().unwrap());
    }
    for _ in 0..5 {
        certify_last_vote(harness);
    }
    let blocks = harness.create_fork(&harness.get_tip(), 1);
    harness.announce_tip(&blocks[0]);
    let mut links = (0..3).map(|_| certify_last_vote(harness));
    let link = links.find(|link| {
        link.nominee
            .is_some_and(|nominee| nominee != link.target.block)
    });
    link.expect("the pool nominates no block")
}

#[test]
fn second_reversal_starts_a_cool_down_even_if_the_first_was_unsigned_or_timely() {
    // The node is the fourth signer.
    for (signer_count, is_late) in [(4, true), (3, true), (3, false)] {
        let (mut harness, _, link) = vote_for_first_nominee_with_gap(GAP_SLOTS);
        let tip = revert_fork(&mut harness, link, signer_count, is_late);
        // Without a disk, the node applies the recorded certificate again.
        harness.signing_record =
            SigningRecord::from_bytes(&harness.signing_record.to_bytes()).unwrap();
        harness.restart_node(false, ChainPoint::from(&*tip));
        harness.run_for_ms(60_000);
        assert_eq!(harness.signing_record.cool_down_end_round, 0);

        let link = vote_for_next_nominee(&mut harness, &tip, 1);
        revert_fork(&mut harness, link, 4, true);
        assert!(harness.signing_record.cool_down_end_round > 0);
        assert_eq!(certify_last_vote(&mut harness).nominee, None);
    }
}

#[test]
fn exemption_returns_after_security_parameter_blocks_and_not_with_time_alone() {
    for (block_count, is_exempt) in [(1, false), (SECURITY_PARAMETER + 1, true)] {
        let (mut harness, _, link) = vote_for_first_nominee_with_gap(GAP_SLOTS);
        let tip = revert_fork(&mut harness, link, 4, true);
        harness.run_for_ms(SECURITY_PARAMETER * 2_500);
        let link = vote_for_next_nominee(&mut harness, &tip, block_count);
        revert_fork(&mut harness, link, 4, true);
        assert_eq!(harness.signing_record.cool_down_end_round == 0, is_exempt);
    }
}
