//! Fork choice and the cool-down after a withheld checkpoint certificate.

use surge_consensus::*;
use surge_core::{ChainPoint, Problem};

use crate::{
    confirmation::certify_link,
    harness::{Harness, create_status},
};

const SECURITY_PARAMETER: u64 = 100;
pub const GAP_SLOTS: u64 = 8;

fn create_harness(min_gap_slots: u64) -> Harness {
    Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        genesis.set_min_gap(min_gap_slots);
        surge_consensus::testing::set_long_intervals(genesis);
        genesis.consensus.security_parameter = SECURITY_PARAMETER;
        genesis.consensus.allow_weak_settlement = true;
    })
}

/// Completes the certificate of the node's last vote, and returns its vote in the next round.
pub fn certify_last_vote(harness: &mut Harness) -> CheckpointLink {
    let link = *harness.voted_links.last().unwrap();
    harness.send_message(create_status(Some(certify_link(
        &harness.network,
        link,
        0..4,
    ))));
    harness.run_rounds(1);
    *harness.voted_links.last().unwrap()
}

#[test]
fn withheld_certificate_reverts_no_chain_that_leads_by_more_than_the_nominee_weight() {
    for (lead, is_reverted) in [(NOMINEE_WEIGHT, true), (NOMINEE_WEIGHT + 1, false)] {
        let mut harness = create_harness(PRAOS_GAP_SLOTS);
        let genesis = harness.get_tip();
        let blocks = harness.create_fork(&genesis, 21);
        harness.announce_tip(&blocks[20]);
        let renewal = certify_last_vote(&mut harness);
        assert_eq!(renewal.nominee, Some(genesis.hash));
        let withheld = certify_last_vote(&mut harness);
        assert_eq!(
            (withheld.target.height, withheld.nominee),
            (0, Some(blocks[0].hash))
        );

        let fork = harness.create_fork(&genesis, 21 + lead);
        for batch in fork.chunks(25) {
            harness.announce_tip(batch.last().unwrap());
        }
        assert_eq!(harness.get_tip().height, 21 + lead);
        harness.send_message(create_status(Some(certify_link(
            &harness.network,
            withheld,
            0..4,
        ))));
        let expected = if is_reverted {
            blocks.last()
        } else {
            fork.last()
        }
        .unwrap();
        assert_eq!(harness.get_tip().hash, expected.hash);

        harness.restart_node(true, ChainPoint::from(&**expected));
        harness.run_for_ms(60_000);
        assert_eq!(harness.get_tip().hash, expected.hash);
        assert_eq!(certify_last_vote(&mut harness).nominee, None);
        let end_round = harness.signing_record.cool_down_end_round;
        harness.run_until(harness.network.config.get_round_start(end_round));
        // Only the fork has `security_parameter` blocks above the justified one.
        assert_eq!(
            certify_last_vote(&mut harness).nominee.is_none(),
            is_reverted
        );
        let extension = harness.create_fork(expected, 80);
        harness.announce_tip(&extension[79]);
        assert!(certify_last_vote(&mut harness).nominee.is_some());
        certify_last_vote(&mut harness);
        assert_eq!(harness.signing_record.cool_down_end_round, 0);
    }
}

fn vote_for_first_nominee() -> (Harness, Vec<std::sync::Arc<AppliedBlock>>, CheckpointLink) {
    vote_for_first_nominee_with_gap(PRAOS_GAP_SLOTS)
}

/// Returns a node on the first 21 of 22 blocks, and its vote that nominates the first.
pub fn vote_for_first_nominee_with_gap(
    min_gap_slots: u64,
) -> (Harness, Vec<std::sync::Arc<AppliedBlock>>, CheckpointLink) {
    let mut harness = create_harness(min_gap_slots);
    let blocks = harness.create_fork(&harness.get_tip(), 22);
    harness.announce_tip(&blocks[20]);
    certify_last_vote(&mut harness);
    let link = certify_last_vote(&mut harness);
    assert_eq!(link.nominee, Some(blocks[0].hash));
    (harness, blocks, link)
}

/// Runs two rounds on a longer fork, which omits `nominee` if `omits_nominee` is set. Returns its tip.
fn adopt_longer_fork(
    harness: &mut Harness,
    nominee: &std::sync::Arc<AppliedBlock>,
    omits_nominee: bool,
) -> ChainPoint {
    let parent = match omits_nominee {
        true => harness.network.genesis_block.clone(),
        false => nominee.clone(),
    };
    let fork = harness.create_fork(&parent, 23);
    harness.announce_tip(&fork[22]);
    harness.run_rounds(2);
    ChainPoint::from(&*fork[22])
}

#[test]
fn late_nomination_after_a_start_begins_a_cool_down_if_the_stored_chain_had_left_its_nominee() {
    for has_left_nominee in [true, false] {
        let (mut harness, blocks, link) = vote_for_first_nominee();
        let tip = adopt_longer_fork(&mut harness, &blocks[0], has_left_nominee);
        harness.restart_node(true, tip);
        harness.send_message(create_status(Some(certify_link(
            &harness.network,
            link,
            0..4,
        ))));
        harness.run_for_ms(60_000);
        assert_eq!(harness.view.get_block(1).unwrap().hash, blocks[0].hash);
        assert_eq!(
            harness.signing_record.cool_down_end_round > 0,
            has_left_nominee
        );
        assert_eq!(
            certify_last_vote(&mut harness).nominee.is_none(),
            has_left_nominee
        );
    }
}

#[test]
fn block_that_arrives_as_a_round_begins_splits_only_the_nominee_of_that_round() {
    let [early, late] = [0, 300].map(|delay_ms| {
        let (mut harness, blocks, link) = vote_for_first_nominee();
        harness.send_message(create_status(Some(certify_link(
            &harness.network,
            link,
            0..4,
        ))));
        let round_start = harness
            .network
            .config
            .get_round_start(link.target.round + 1);
        harness.run_until(round_start - std::time::Duration::from_millis(150));
        harness.run_for_ms(delay_ms);
        harness.send_message(surge_protocol::chain::ChainMessage::Tip(ChainPoint::from(
            &*blocks[21],
        )));
        harness.run_for_ms(1_000);
        let split_link = *harness.voted_links.last().unwrap();
        harness.run_rounds(1);
        (split_link, *harness.voted_links.last().unwrap())
    });
    assert_ne!(early.0.nominee, late.0.nominee);
    assert_eq!(
        (early.0.source, early.0.target),
        (late.0.source, late.0.target)
    );
    assert_eq!(early.1, late.1);
}

#[test]
fn votes_with_and_without_the_nominee_are_evidence_together_and_reveal_a_cool_down() {
    // Pool 0 has 40% of the stake, so its vote for both links must count once.
    for (other_pool_index, is_ready) in [(0, false), (1, true)] {
        let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
            surge_consensus::testing::set_long_intervals(genesis);
            for (pool, percent) in genesis.ledger.pools.iter_mut().zip([40, 20, 40]) {
                pool.stake = percent * 10_000_000;
            }
            genesis.consensus.confirmation_depth = 2;
        });
        let blocks = harness.create_fork(&harness.get_tip(), 5);
        harness.announce_tip(&blocks[4]);
        certify_last_vote(&mut harness);
        let link = CheckpointLink {
            nominee: None,
            ..certify_last_vote(&mut harness)
        };
        harness.send_message(create_status(Some(certify_link(
            &harness.network,
            link,
            0..4,
        ))));
        let config = harness.network.config.clone();
        harness.run_until(config.get_round_start(link.target.round + 2));
        harness.run_for_ms(config.initial_timing.checkpoint_round_ms / 2 + 100);
        assert_eq!(harness.readiness.problems(), [Problem::NoMajorityEvidence]);

        let renewal = *harness.voted_links.last().unwrap();
        assert!(renewal.nominee.is_some());
        for (pool_index, nominee) in [(0, None), (other_pool_index, renewal.nominee)] {
            harness.send_checkpoint_vote(pool_index, CheckpointLink { nominee, ..renewal });
        }
        assert_eq!(harness.readiness.is_ready(), is_ready);
        assert!(harness.readiness.problems().contains(&Problem::CoolDown));
        certify_last_vote(&mut harness);
        assert_eq!(harness.readiness.problems(), []);
    }
}

#[test]
fn cool_down_survives_a_crash_that_stores_the_nomination_but_not_the_signing_record() {
    for has_left_nominee in [true, false] {
        let (mut harness, blocks, link) = vote_for_first_nominee();
        let tip = adopt_longer_fork(&mut harness, &blocks[0], has_left_nominee);
        let stale_record = harness.signing_record.clone();
        harness.is_disk_paused = true;
        let certificate = certify_link(&harness.network, link, 0..4);
        harness.send_message(create_status(Some(certificate.clone())));
        harness.run_for_ms(100);
        assert_eq!(harness.disk.justified, Some(certificate));

        (harness.signing_record, harness.is_disk_paused) = (stale_record, false);
        harness.restart_node(true, tip);
        harness.run_for_ms(60_000);
        assert_eq!(harness.view.get_block(1).unwrap().hash, blocks[0].hash);
        assert_eq!(
            harness.signing_record.cool_down_end_round > 0,
            has_left_nominee
        );
    }
}

/// After a reversal, the abandoned fork can be one block short of displacing the nominee. A vote that
/// justifies the nominee would then give the withholder a certificate that overrides any length.
#[test]
fn late_nomination_yields_no_certificate_that_reverts_more_than_the_nominee_weight() {
    for min_gap_slots in [PRAOS_GAP_SLOTS, GAP_SLOTS] {
        let (mut harness, blocks, nomination) = vote_for_first_nominee_with_gap(min_gap_slots);
        let genesis = harness.network.genesis_block.clone();
        let fork = harness.create_fork(&genesis, 21 + 2 * NOMINEE_WEIGHT);
        let (tied_blocks, later_blocks) = fork.split_at(21 + NOMINEE_WEIGHT as usize);
        for batch in tied_blocks.chunks(25) {
            harness.announce_tip(batch.last().unwrap());
        }
        let certificate = certify_link(&harness.network, nomination, 0..4);
        harness.send_message(create_status(Some(certificate)));
        harness.announce_tip(&blocks[21]);
        harness.run_rounds(1);
        assert_eq!(harness.get_tip().hash, blocks[21].hash);

        // The withholder completes each certificate in public, until a vote justifies the nominee.
        let mut links = (0..6).map(|_| certify_last_vote(&mut harness));
        let justification = links.find(|link| link.target.block == blocks[0].hash);
        let withheld = justification.unwrap_or(*harness.voted_links.last().unwrap());
        for batch in later_blocks.chunks(25) {
            harness.announce_tip(batch.last().unwrap());
        }
        let tip = harness.get_tip();
        assert_eq!(tip.hash, fork.last().unwrap().hash);
        let certificate = certify_link(&harness.network, withheld, 0..4);
        harness.send_message(create_status(Some(certificate)));
        harness.run_rounds(1);
        assert_eq!(harness.get_tip().height, tip.height, "gap {min_gap_slots}");
    }
}
