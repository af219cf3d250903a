//! A pool that was reset while its signing record was missing or corrupt.

use surge_consensus::*;
use surge_protocol::{ChainPoint, finality::SigningRecord};

use crate::{
    confirmation::{certify_link, create_proof},
    harness::{Harness, create_status},
    nomination::certify_last_vote,
    sync_status::create_confirmed_chain,
};

fn reset_without_record(harness: &mut Harness) {
    harness.signing_record = SigningRecord::default();
    let round = harness.network.config.get_round(harness.now);
    harness.signing_record.reset_history(Some(round));
    restart_and_vote(harness);
}

fn restart_and_vote(harness: &mut Harness) {
    harness.voted_links.clear();
    harness.restart_node(true, ChainPoint::from(&*harness.get_tip()));
    harness.run_rounds(3);
}

fn send_certificate(harness: &mut Harness, link: CheckpointLink) {
    let certificate = certify_link(&harness.network, link, 0..4);
    harness.send_message(create_status(Some(certificate)));
}

fn has_ordinary_vote(harness: &Harness) -> bool {
    assert!(!harness.voted_links.is_empty());
    !harness.voted_links.iter().all(CheckpointLink::is_reset)
}

/// Returns a reset pool with 40% of stake. The other pools have 30%, 29% and 1%.
fn reset_large_pool() -> Harness {
    let stakes = [30, 29, 1, 40].map(|percent| percent * 10_000_000);
    let mut harness = Harness::with_stakes(ChainRule::Pipelined, stakes, |_| {});
    reset_without_record(&mut harness);
    harness
}

/// Returns a reset pool that has received a later certificate, to which it did not contribute.
fn create_late_reset_pool() -> Harness {
    let (mut harness, blocks) = create_confirmed_chain();
    reset_without_record(&mut harness);
    harness.finalize_block(&blocks[2]);
    harness.run_rounds(1);
    harness
}

#[test]
fn completed_reset_gives_no_consent_to_a_later_reset() {
    let mut harness = create_late_reset_pool();
    restart_and_vote(&mut harness);
    assert!(harness.readiness.may_sign());
    assert_eq!(harness.voted_links, []);
}

#[test]
fn later_certificate_completes_the_reset_of_a_record_without_has_vote_limit() {
    let mut harness = create_late_reset_pool();
    harness.signing_record.has_vote_limit = None;
    restart_and_vote(&mut harness);
    assert!(has_ordinary_vote(&harness));
    assert!(!harness.voted_links.iter().any(CheckpointLink::is_reset));
}

#[test]
fn late_clock_at_the_start_does_not_let_a_pool_without_a_record_vote_from_an_old_source() {
    let (mut harness, blocks) = create_confirmed_chain();
    let round = harness.network.config.get_round(harness.now);
    harness.signing_record = SigningRecord::default();
    harness.signing_record.reset_history(Some(round + 10));
    harness.restart_node(true, ChainPoint::from(&*blocks[4]));
    let old_proof = create_proof(&harness.network, &blocks[2], round + 3, 2);
    harness.send_message(create_status(Some(old_proof)));
    harness.voted_links.clear();
    harness.run_rounds(13);
    assert!(
        harness.voted_links.iter().all(CheckpointLink::is_reset),
        "the pool cast an ordinary vote"
    );
}

#[test]
fn certificates_that_are_replayed_at_the_time_of_a_late_clock_do_not_end_the_limit() {
    let (mut harness, blocks) = create_confirmed_chain();
    harness.run_rounds(2);
    let round = harness.network.config.get_round(harness.now);
    reset_without_record(&mut harness);
    let earlier_reset = CheckpointLink::create_reset(Checkpoint::from_block(&blocks[2], round));
    send_certificate(&mut harness, earlier_reset);
    assert_eq!(harness.get_metric("justified_round", None), round);
    for _ in 0..4 {
        harness.run_rounds(2);
        harness.finalize_block(&blocks[2]);
    }
    assert!(!has_ordinary_vote(&harness));
    // A second reset must not take the replayed certificates for the newest that the pool had.
    harness.signing_record.reset_history(Some(round));
    restart_and_vote(&mut harness);
    assert!(harness.readiness.may_sign());
    assert_eq!(harness.voted_links, []);
}

#[test]
fn certificate_of_an_own_reset_vote_ends_the_limit_across_restarts() {
    let (mut harness, _) = create_confirmed_chain();
    reset_without_record(&mut harness);
    assert!(!has_ordinary_vote(&harness));
    assert!(certify_last_vote(&mut harness).is_finalizing());
    restart_and_vote(&mut harness);
    assert!(has_ordinary_vote(&harness));
    assert!(!harness.voted_links.iter().any(CheckpointLink::is_reset));
}

#[test]
fn certificate_of_a_reset_vote_from_before_a_restart_ends_the_limit() {
    // The certificate arrives before the pool votes again, or after a partition.
    for round_count in [0, 100] {
        let (mut harness, _) = create_confirmed_chain();
        reset_without_record(&mut harness);
        let link = *harness.voted_links.last().unwrap();
        harness.restart_node(true, ChainPoint::from(&*harness.get_tip()));
        harness.run_rounds(round_count);
        send_certificate(&mut harness, link);
        harness.run_rounds(3);
        assert!(
            has_ordinary_vote(&harness),
            "the pool casts no ordinary vote"
        );
    }
}

#[test]
fn reset_certificate_of_a_round_between_own_votes_does_not_end_the_limit() {
    let (mut harness, _) = create_confirmed_chain();
    reset_without_record(&mut harness);
    let mut target = harness.voted_links.last().unwrap().target;
    target.round += 1;
    harness.now = harness.network.config.get_round_start(target.round + 2);
    restart_and_vote(&mut harness);
    send_certificate(&mut harness, CheckpointLink::create_reset(target));
    assert_eq!(harness.get_metric("justified_round", None), target.round);
    harness.run_rounds(3);
    assert!(!has_ordinary_vote(&harness));
}

#[test]
fn justified_own_block_ends_the_limit_and_differs_from_that_of_an_earlier_process() {
    let [first, second] = [1, 2].map(|seed| {
        let mut harness = reset_large_pool();
        harness.settings.random_seed = [seed; 32];
        let parent = harness.get_tip();
        restart_and_vote(&mut harness);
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
            assert_eq!(has_ordinary_vote(&harness), expected);
        }
        block.header.clone().unwrap()
    });
    assert_eq!(
        (first.slot, first.parent_hash),
        (second.slot, second.parent_hash)
    );
    assert_ne!(first.hash(), second.hash());
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the pool casts only reset votes")]
    fn pool_that_is_reset_without_a_record_votes_again_if_no_history_was_lost() {
        let (mut harness, blocks) = create_confirmed_chain();
        let round = harness.network.config.get_round(harness.now);
        harness.signing_record = SigningRecord::default();
        harness.signing_record.reset_history(Some(round));
        harness.run_rounds(2);
        harness.voted_links.clear();
        harness.restart_node(true, ChainPoint::from(&*blocks[4]));
        harness.run_rounds(12);
        assert!(
            harness.voted_links.iter().any(|link| !link.is_reset()),
            "the pool casts only reset votes"
        );
    }

    #[test]
    #[should_panic(expected = "the pool casts no vote")]
    fn pool_that_is_reset_without_a_record_votes_again_while_another_pool_is_offline() {
        let mut harness = create_late_reset_pool();
        restart_and_vote(&mut harness);
        assert!(!harness.voted_links.is_empty(), "the pool casts no vote");
    }

    #[test]
    #[should_panic(expected = "the pool cast an ordinary vote")]
    fn replayed_reset_certificate_of_the_round_of_a_late_clock_does_not_end_the_limit() {
        let [mut earlier, mut later] = [(); 2].map(|()| {
            let (mut harness, _) = create_confirmed_chain();
            reset_without_record(&mut harness);
            harness
        });
        send_certificate(&mut later, earlier.voted_links.pop().unwrap());
        later.run_rounds(3);
        assert!(!has_ordinary_vote(&later), "the pool cast an ordinary vote");
    }
}
