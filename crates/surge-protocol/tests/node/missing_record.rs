//! A pool that starts without its signing record.

use std::time::Duration;

use surge_consensus::*;
use surge_core::{ChainPoint, Problem};
use surge_protocol::{Event, clock::ClockMessage, finality::SigningRecord};

use crate::{
    confirmation::{certify_link, create_proof},
    harness::{Harness, create_status},
    nomination::certify_last_vote,
    sync_status::create_confirmed_chain,
};

fn start_without_record(harness: &mut Harness, keeps_disk: bool) {
    harness.signing_record = SigningRecord::with_unknown_votes();
    let tip = match keeps_disk {
        true => harness.get_tip(),
        false => harness.network.genesis_block.clone(),
    };
    harness.voted_links.clear();
    harness.restart_node(keeps_disk, (&*tip).into());
    harness.run_rounds(3);
}

fn assert_no_vote(harness: &Harness) {
    assert_eq!(harness.voted_links, []);
    assert!(harness.readiness.may_sign() && harness.signing_record.has_unknown_votes);
    assert!((harness.readiness.problems()).contains(&Problem::SigningRecordMissing));
}

/// Returns a pool with 40% of stake. The other pools have 30%, 29% and 1%.
fn create_large_pool() -> Harness {
    let stakes = [30, 29, 1, 40].map(|percent| percent * 10_000_000);
    let mut harness = Harness::with_stakes(
        ChainRule::Pipelined,
        stakes,
        surge_consensus::testing::set_long_intervals,
    );
    // A pool that starts in the first round of votes needs no record.
    harness.run_rounds(2);
    harness
}

#[test]
fn pool_without_disk_and_signing_record_casts_no_surrounding_vote() {
    let (mut harness, _) = create_confirmed_chain();
    harness.run_rounds(1);
    start_without_record(&mut harness, false);
    assert_no_vote(&harness);
}

#[test]
fn pool_without_disk_and_signing_record_casts_no_conflicting_vote_after_a_clock_step() {
    let (mut harness, _) = create_confirmed_chain();
    let restart_time = harness.now;
    harness.run_rounds(3);
    // The only peer claims an empty chain, and reports no time.
    harness.now = restart_time;
    start_without_record(&mut harness, false);
    assert_no_vote(&harness);
}

#[test]
fn certificates_on_an_old_disk_do_not_complete_the_record_at_any_start() {
    let (mut harness, blocks) = create_confirmed_chain();
    start_without_record(&mut harness, true);
    assert!(!harness.signing_record.certificates.is_empty());
    harness.restart_node(true, ChainPoint::from(&*blocks[4]));
    harness.run_rounds(3);
    assert_no_vote(&harness);
}

/// With a late clock, each of these certificates may be older than the pool's last vote.
#[test]
fn certificates_of_the_current_round_do_not_complete_the_record() {
    let (mut harness, blocks) = create_confirmed_chain();
    start_without_record(&mut harness, true);
    let round = harness.network.config.get_round(harness.now);
    // The reset link of an earlier release.
    let target = Checkpoint::from_block(&blocks[2], round);
    let link = CheckpointLink {
        source: target,
        target,
        nominee: None,
    };
    let certificate = certify_link(&harness.network, link, 0..4);
    harness.send_message(create_status(Some(certificate)));
    assert_eq!(harness.get_metric("justified_round", None), round);
    harness.run_rounds(2);
    harness.confirm_new_block();
    harness.run_rounds(3);
    assert_no_vote(&harness);
}

#[test]
fn justified_own_block_completes_the_record_and_differs_from_that_of_an_earlier_process() {
    let [first, second] = [1, 2].map(|seed| {
        let mut harness = create_large_pool();
        harness.settings.random_seed = [seed; 32];
        let parent = harness.get_tip();
        start_without_record(&mut harness, true);
        while harness.get_tip().height == parent.height {
            assert!(harness.readiness.may_sign());
            harness.run_rounds(1);
        }
        let block = harness.view.get_block(parent.height + 1).unwrap().clone();
        for (target, expected) in [(&parent, false), (&block, true)] {
            let round = harness.network.config.get_round(harness.now) - 1;
            let proof = create_proof(&harness.network, target, round, 4);
            harness.send_message(create_status(Some(proof)));
            harness.run_rounds(2);
            assert_eq!(!harness.voted_links.is_empty(), expected);
        }
        harness.voted_links.clear();
        harness.restart_node(true, (&*harness.get_tip()).into());
        harness.run_rounds(10);
        assert_eq!(harness.voted_links[0].source.block, block.hash);
        block.header.clone().unwrap()
    });
    assert_eq!(
        (first.slot, first.parent_hash),
        (second.slot, second.parent_hash)
    );
    assert_ne!(first.hash(), second.hash());
}

#[test]
fn pool_that_the_quorum_needs_votes_again_after_a_restart_at_the_tip() {
    let mut harness = create_large_pool();
    start_without_record(&mut harness, true);
    harness.run_rounds(6);
    assert_no_vote(&harness);

    let tip = harness.get_tip();
    let first_slot = harness.network.config.get_slot(harness.now) + 1;
    let restart = harness.network.sign_restart(&tip, first_slot, 0..4);
    harness.signing_record.signed_era_id = Some(restart.statements[0].compute_era_id());
    // The installation is late.
    harness.now += Duration::from_secs(60);
    harness.install_restart(&restart);
    harness.restart_node(true, (&*tip).into());
    harness.run_rounds(3);
    assert_eq!(harness.view.confirmed.hash, tip.hash);
    assert!(certify_last_vote(&mut harness).is_finalizing());
}

#[test]
fn pool_that_loses_its_record_and_installs_the_same_restart_again_casts_no_vote() {
    let (mut harness, blocks) = create_confirmed_chain();
    let restart = harness.restart_chain(&blocks[4], true);
    harness.confirm_new_block();
    harness.signing_record = SigningRecord::with_unknown_votes();
    harness.install_restart(&restart);
    harness.restart_node(false, (&*blocks[4]).into());
    harness.run_rounds(4);
    assert_no_vote(&harness);
}

#[test]
fn record_is_complete_in_an_era_that_begins_before_its_predecessor_only_with_a_signature() {
    let (mut harness, blocks) = create_confirmed_chain();
    harness.install_restart(&harness.network.sign_restart(&blocks[4], 1_000_000, 0..2));
    let correction = harness.create_restart(&blocks[4]);
    let era_id = correction.statements[1].compute_era_id();
    for signed_era_id in [None, Some(era_id)] {
        let mut record = SigningRecord {
            signed_era_id,
            ..harness.signing_record.clone()
        };
        assert!(record.install_restart(correction.clone()));
        assert_eq!(record.has_unknown_votes, signed_era_id.is_none());
    }
    harness.signing_record.signed_era_id = Some(era_id);
    harness.install_restart(&correction);
    harness.restart_node(true, (&*blocks[4]).into());
    harness.run_rounds(3);
    assert!(!harness.voted_links.is_empty());
    harness.confirm_new_block();
}

#[test]
fn pool_that_may_sign_before_the_first_vote_of_its_era_needs_no_record() {
    for (has_restart, has_peer) in [(false, true), (true, true), (false, false), (true, false)] {
        let (mut harness, blocks) = create_confirmed_chain();
        harness.signing_record = SigningRecord::with_unknown_votes();
        let (mut tip, mut start_time) = (
            harness.network.genesis_block.clone(),
            harness.network.config.start_time,
        );
        if has_restart {
            harness.install_restart(&harness.create_restart(&blocks[4]));
            (tip, start_time) = (blocks[4].clone(), harness.now);
        }
        harness.voted_links.clear();
        harness.now = start_time - Duration::from_secs(10);
        harness.restart_node(false, (&*tip).into());
        if !has_peer {
            // No peer has checked the clock, which may have been reset.
            harness.handle_event(Event::PeerDisconnected { peer: harness.peer });
        }
        harness.run_for_ms(25_000);
        harness.restart_node(true, (&*tip).into());
        harness.run_rounds(3);
        assert_eq!(!harness.voted_links.is_empty(), has_peer);
    }
}

/// A replaced machine can boot with any old date, and one peer that echoes it prevents `ClockDisagreement`.
#[test]
fn start_with_a_clock_long_before_the_era_does_not_complete_the_record() {
    for has_restart in [false, true] {
        let (mut harness, blocks) = create_confirmed_chain();
        let mut tip = harness.network.genesis_block.clone();
        let mut restart = None;
        if has_restart {
            tip = blocks[4].clone();
            restart = Some(harness.restart_chain(&tip, true));
            harness.confirm_new_block();
        }
        harness.signing_record = SigningRecord::with_unknown_votes();
        if let Some(restart) = &restart {
            harness.install_restart(restart);
        }
        let correct_time = harness.now;
        harness.now = correct_time - Duration::from_hours(2);
        harness.restart_node(has_restart, (&*tip).into());
        harness.send_message(ClockMessage::Report(harness.now));
        harness.run_for_ms(40_000);

        harness.now = correct_time;
        harness.voted_links.clear();
        harness.restart_node(false, (&*tip).into());
        harness.run_rounds(3);
        assert_eq!(harness.voted_links, []);
        assert!(harness.signing_record.has_unknown_votes);
    }
}

#[test]
fn pool_that_starts_long_before_the_genesis_needs_no_record() {
    let (mut harness, _) = create_confirmed_chain();
    let start_time = harness.network.config.start_time;
    harness.signing_record = SigningRecord::with_unknown_votes();
    harness.voted_links.clear();
    harness.now = start_time - Duration::from_mins(62);
    harness.restart_node(false, (&*harness.network.genesis_block).into());
    harness.run_until(start_time);
    harness.run_rounds(3);
    assert!(!harness.voted_links.is_empty());
}

#[test]
fn pool_that_starts_before_the_second_round_of_votes_needs_no_record_unless_its_clock_steps() {
    for (round, step_s, expected) in [(0, 0, true), (1, 0, true), (2, 0, false), (0, 600, false)] {
        let (mut harness, _) = create_confirmed_chain();
        let tip = ChainPoint::from(&*harness.network.genesis_block);
        harness.signing_record = SigningRecord::with_unknown_votes();
        harness.voted_links.clear();
        harness.now = harness.network.config.get_round_start(round) + Duration::from_secs(4);
        harness.restart_node(false, tip);
        harness.handle_event(Event::PeerDisconnected { peer: harness.peer });
        harness.handle_event(Event::WallClock(harness.now + Duration::from_secs(step_s)));
        harness.run_for_ms(70_000);
        harness.connect_peer(tip);
        harness.run_rounds(3);
        assert!(harness.readiness.may_sign());
        assert_eq!(!harness.voted_links.is_empty(), expected, "round {round}");
    }
}

#[test]
fn pool_without_a_seat_completes_its_record_at_a_current_certificate() {
    let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        genesis.consensus.committee_size = 3
    });
    let (genesis, start_round) = (harness.get_tip(), 2);
    harness.run_rounds(start_round);
    start_without_record(&mut harness, true);
    harness.run_rounds(2);
    let proof = create_proof(&harness.network, &genesis, start_round + 1, 2);
    harness.send_message(create_status(Some(proof)));
    harness.run_rounds(1);
    assert_no_vote(&harness);
    harness.finalize_block(&genesis);
    assert!(!harness.signing_record.has_unknown_votes);
}

#[test]
fn record_of_an_earlier_release_has_unknown_votes_exactly_while_its_reset_is_incomplete() {
    let (harness, blocks) = create_confirmed_chain();
    let [old, new] = [5, 20].map(|round| create_proof(&harness.network, &blocks[2], round, 2));
    let (none, reset_round) = (None::<&CheckpointCertificate>, Some(10));
    for (certificates, reset_round, lost_certificate, has_vote_limit, expected) in [
        (vec![], None, none, None, false),
        (vec![], reset_round, Some(&old), None, true),
        (vec![&old], reset_round, Some(&new), None, true),
        (vec![&new], reset_round, Some(&old), None, false),
        (vec![&old], reset_round, none, None, true),
        (vec![&new], reset_round, none, Some(true), true),
        (vec![&new], reset_round, none, None, false),
    ] {
        let fields = (
            &certificates,
            7,
            reset_round,
            lost_certificate,
            has_vote_limit,
            reset_round,
            reset_round,
            (vec![(11, new.link.target)],),
            Some(&new),
        );
        let record = SigningRecord::from_bytes(&surge_crypto::codec::encode(&fields)).unwrap();
        let expected = SigningRecord {
            certificates: certificates.into_iter().cloned().collect(),
            cool_down_end_round: 7,
            has_unknown_votes: expected,
            ..SigningRecord::default()
        };
        assert_eq!(record, expected);
        assert_eq!(SigningRecord::from_bytes(&record.to_bytes()), Ok(record));
    }
}
