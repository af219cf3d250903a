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

/// Returns whether the pool votes for a link for which the first `voter_count` other pools vote.
fn is_link_joined(harness: &mut Harness, voter_count: usize) -> bool {
    let config = harness.network.config.clone();
    let round = config.get_round(harness.now) + 1;
    harness.run_until(config.get_round_start(round));
    harness.run_for_ms(100);
    let link = CheckpointLink {
        source: Checkpoint::genesis(config.genesis_hash),
        target: Checkpoint::from_block(&harness.network.genesis_block, round),
        nominee: None,
    };
    for pool_index in 0..voter_count {
        harness.send_checkpoint_vote(pool_index, link);
    }
    harness.voted_links.contains(&link)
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
    assert!(!has_ordinary_vote(&harness));
}

#[test]
fn certificate_of_an_own_reset_vote_ends_the_limit_across_restarts() {
    let (mut harness, _) = create_confirmed_chain();
    reset_without_record(&mut harness);
    assert!(!has_ordinary_vote(&harness));
    assert!(certify_last_vote(&mut harness).is_finalizing());
    restart_and_vote(&mut harness);
    assert!(has_ordinary_vote(&harness));
    // A pool that crashed before the certificate arrived needs another one.
    assert!(harness.voted_links.iter().any(CheckpointLink::is_reset));
}

#[test]
fn pool_that_is_reset_without_a_record_votes_again_if_no_history_was_lost() {
    let mut harness = reset_large_pool();
    // With the silent 30%, the pool and 5% of faulty stake may have confirmed a block.
    assert!(!is_link_joined(&mut harness, 1));
    assert!(is_link_joined(&mut harness, 3));
    assert!(!harness.disk.justified.as_ref().unwrap().link.is_reset());
    // Those votes may have been replayed, so the limit stays.
    harness.voted_links.clear();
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
    #[test]
    #[should_panic(expected = "the pool casts only reset votes")]
    fn pool_that_is_reset_without_a_record_votes_again_while_another_pool_is_offline() {
        assert!(
            super::is_link_joined(&mut super::reset_large_pool(), 2),
            "the pool casts only reset votes"
        );
    }
}
