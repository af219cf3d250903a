//! A node whose operator has accepted the loss of the recorded history.

use std::{sync::Arc, time::Duration};

use surge_consensus::{testing::BlockContent, *};
use surge_protocol::{
    ChainPoint, Event, Problem, RecoveredState,
    finality::{Finality, SigningRecord},
};

use crate::{
    confirmation::{certify_link, create_proof},
    harness::{Harness, create_status},
    nomination::certify_last_vote,
    sync_status::create_confirmed_chain,
};

/// Returns a reset node whose disk has 5 blocks and the finality proofs of heights 3 and 13, and
/// the lost blocks with their proof.
pub fn reset_node() -> (Harness, Vec<Arc<AppliedBlock>>, CheckpointCertificate) {
    let (mut harness, blocks) = create_confirmed_chain();
    let stored_headers = harness.disk.headers.clone();
    let lost = harness.create_fork(&blocks[4], 10);
    harness.announce_tip(&lost[9]);
    harness.finalize_block(&lost[7]);
    let lost_proof = harness.disk.finalized[&13].clone();
    harness.disk.headers = stored_headers;
    harness.signing_record = SigningRecord {
        reset_round: Some(harness.network.config.get_round(harness.now)),
        ..SigningRecord::default()
    };
    harness.voted_links.clear();
    harness.restart_node(true, ChainPoint::from(&*blocks[4]));
    (harness, lost, lost_proof)
}

/// Asserts that the node has voted, and only for the reset link of `justified`.
fn assert_reset_votes(harness: &Harness, justified: Checkpoint) {
    assert!(!harness.voted_links.is_empty());
    for link in &harness.voted_links {
        let round = link.target.round;
        assert_eq!(
            *link,
            CheckpointLink::create_reset(Checkpoint { round, ..justified })
        );
    }
}

#[test]
fn reset_discards_the_stored_certificates_of_lost_blocks_and_keeps_the_others() {
    let (mut harness, ..) = reset_node();
    harness.run_rounds(3);
    assert!(harness.readiness.may_sign());
    assert_reset_votes(&harness, harness.disk.finalized[&3].link.target);
    assert_eq!(Vec::from_iter(harness.disk.finalized.keys()), [&3]);
    assert_eq!(harness.signing_record.find_finalized().unwrap().height, 3);

    let fork = harness.create_fork(&harness.network.genesis_block.clone(), 20);
    harness.announce_tip(&fork[19]);
    assert_eq!(harness.get_tip().height, 5);
}

#[test]
fn certificate_of_the_lost_history_from_a_peer_stops_no_reset_node() {
    let (mut harness, _, lost_proof) = reset_node();
    for _ in 0..2 {
        harness.send_message(create_status(Some(lost_proof.clone())));
        harness.run_rounds(3);
        assert!(harness.readiness.may_sign());
        harness.restart_node(true, ChainPoint::from(&*harness.get_tip()));
    }
    harness.run_rounds(1);
    let blocks = harness.create_fork(&harness.get_tip(), 3);
    harness.announce_tip(&blocks[2]);
    harness.finalize_block(&blocks[0]);
    harness.send_message(create_status(Some(lost_proof)));
    harness.run_rounds(1);
    assert_eq!(harness.readiness.check_ready(), Ok(()));
    assert_eq!(harness.view.confirmed.hash, blocks[0].hash);
}

#[test]
fn reset_node_still_confirms_the_history_if_a_peer_has_its_blocks() {
    let (mut harness, lost, lost_proof) = reset_node();
    harness.send_message(create_status(Some(lost_proof.clone())));
    harness.announce_tip(&lost[9]);
    harness.run_rounds(2);
    assert_eq!(harness.view.confirmed.hash, lost[7].hash);
    assert_reset_votes(&harness, lost_proof.link.target);
}

#[test]
fn reset_node_votes_from_a_stored_finalized_block_whose_proof_has_a_lost_target() {
    let (mut harness, _, lost_proof) = reset_node();
    let mut link = harness.disk.finalized[&3].link;
    link.target = Checkpoint {
        round: link.target.round,
        ..lost_proof.link.target
    };
    harness
        .disk
        .finalized
        .insert(3, certify_link(&harness.network, link, 0..2));
    let tip = ChainPoint::from(harness.disk.headers.last().unwrap());
    harness.restart_node(true, tip);
    harness.run_rounds(3);
    assert_reset_votes(&harness, link.source);
    assert_eq!(harness.view.confirmed.height, 3);
}

#[test]
fn reset_node_leaves_a_longer_fork_for_the_returning_history_unless_a_quorum_justified_that_fork() {
    for is_fork_justified in [false, true] {
        let (mut harness, lost, lost_proof) = reset_node();
        harness.run_rounds(3);
        let fork = harness.create_fork(&harness.get_tip(), 20);
        harness.announce_tip(&fork[19]);
        if is_fork_justified {
            let mut link = *harness.voted_links.last().unwrap();
            link.target = Checkpoint::from_block(&fork[0], link.target.round);
            harness.announce_tip(&lost[9]);
            harness.send_message(create_status(Some(certify_link(
                &harness.network,
                link,
                0..2,
            ))));
        }
        harness.send_message(create_status(Some(lost_proof)));
        harness.announce_tip(&lost[9]);
        let expected = if is_fork_justified {
            (fork[19].hash, 3)
        } else {
            (lost[9].hash, 13)
        };
        assert_eq!(
            (harness.get_tip().hash, harness.view.confirmed.height),
            expected
        );
    }
}

#[test]
fn reset_node_accepts_the_certificate_that_a_snapshot_of_a_pruned_history_needs() {
    let (mut harness, ..) = reset_node();
    harness.run_rounds(1);
    let pruned = harness.create_endorser_block(0..10);
    let prefix = (harness.network).commit_endorser_block(&harness.get_tip(), &pruned, &[]);
    let blocks = harness.create_fork(&prefix[1], 5);
    harness.serve_blocks(&prefix);
    let round = harness.signing_record.reset_round.unwrap();
    let proof = create_proof(&harness.network, &blocks[2], round - 1, 2);
    harness.send_message(create_status(Some(proof)));
    harness.announce_tip(&blocks[4]);
    assert_eq!(
        harness.get_metric("finalized_height", None),
        blocks[2].height
    );
}

#[test]
fn reset_resumes_from_a_confirmed_block_that_has_no_stored_proof() {
    let (harness, blocks) = create_confirmed_chain();
    let config = harness.network.config.clone();
    let mut record = harness.signing_record.clone();
    record.reset_history(Some(config.get_round(harness.now)));
    let recovered = RecoveredState::from_genesis(blocks[2].clone());
    let finality = Finality::new(config, None, &recovered, record, harness.now);
    assert_eq!(finality.justified().block, blocks[2].hash);
}

/// Ordinary votes of 50% of stake would form a quorum with 25% that was offline and never reset.
#[test]
fn vote_of_a_reset_pool_does_not_combine_with_those_of_other_pools() {
    let (mut harness, _) = create_confirmed_chain();
    let round = harness.network.config.get_round(harness.now);
    harness.signing_record.reset_history(Some(round));
    harness.voted_links.clear();
    harness.restart_node(false, (&*harness.network.genesis_block).into());
    harness.run_rounds(3);
    assert!(
        harness
            .voted_links
            .iter()
            .all(|link| link.source.round >= round),
        "a reset pool cast an ordinary vote from an older source"
    );
}

/// Returns a node that was reset with an empty disk and has voted since, and the lost blocks with
/// the proof of the third.
fn reset_empty_node() -> (Harness, Vec<Arc<AppliedBlock>>, CheckpointCertificate) {
    let (mut harness, lost) = create_confirmed_chain();
    let lost_proof = harness.disk.finalized[&3].clone();
    let round = harness.network.config.get_round(harness.now);
    harness.signing_record.reset_history(Some(round));
    harness.voted_links.clear();
    harness.restart_node(false, (&*harness.network.genesis_block).into());
    harness.run_rounds(3);
    (harness, lost, lost_proof)
}

fn run_until_next_round(harness: &mut Harness) -> Round {
    let round = harness.network.config.get_round(harness.now) + 1;
    harness.run_until(harness.network.config.get_round_start(round));
    round
}

/// Resumes the rounds on a new fork. Returns the node's vote that nominates one of its blocks.
fn vote_for_new_nominee(harness: &mut Harness, block_count: u64) -> CheckpointLink {
    let fork = harness.create_fork(&harness.get_tip(), block_count);
    harness.announce_tip(fork.last().unwrap());
    let mut links = (0..4).map(|_| certify_last_vote(harness));
    let link = links.find(|link| fork.iter().any(|block| Some(block.hash) == link.nominee));
    link.unwrap()
}

#[test]
fn reset_pools_below_the_quorum_report_no_absence() {
    let (mut harness, ..) = reset_empty_node();
    for _ in 0..2 {
        run_until_next_round(&mut harness);
        harness.send_checkpoint_vote(0, *harness.voted_links.last().unwrap());
        assert!(!harness.readiness.may_report_absence());
    }
    harness.send_checkpoint_vote(1, *harness.voted_links.last().unwrap());
    assert!(harness.readiness.may_report_absence());
}

#[test]
fn reset_pool_that_recovers_its_blocks_votes_with_pools_that_were_not_reset() {
    let (mut harness, lost, lost_proof) = reset_empty_node();
    // The peer lacks the newest certificate.
    harness.announce_tip(&lost[4]);
    harness.run_rounds(2);
    assert_eq!(harness.view.confirmed.hash, lost[2].hash);
    let links = harness.voted_links.last_chunk::<2>().unwrap();
    assert!(
        links
            .iter()
            .any(|link| link.source == lost_proof.link.target)
    );
    assert!(links.iter().any(|link| link.source == link.target));
}

#[test]
fn reset_pool_leaves_a_new_nominee_only_once_no_quorum_can_have_justified_it() {
    let (mut harness, lost, lost_proof) = reset_empty_node();
    vote_for_new_nominee(&mut harness, 8);
    assert!(certify_last_vote(&mut harness).target.height > 0);
    // The pool crashes before that justification arrives, which other pools may have.
    harness.restart_node(true, ChainPoint::from(&*lost[4]));
    harness.send_message(create_status(Some(lost_proof.clone())));
    harness.run_rounds(5);
    assert_eq!(harness.view.confirmed.height, 0);

    // Pool 2 has just under 25% of stake, and pool 1 has 0.1%.
    let source = lost_proof.link.target;
    let link = CheckpointLink {
        source,
        target: Checkpoint {
            round: run_until_next_round(&mut harness),
            ..source
        },
        nominee: None,
    };
    for (pool_index, expected_height) in [(2, 0), (1, 3)] {
        harness.send_checkpoint_vote(pool_index, link);
        assert_eq!(harness.view.confirmed.height, expected_height);
    }
}

#[test]
fn shorter_history_returns_after_the_first_new_certificate() {
    let (mut harness, lost, lost_proof) = reset_empty_node();
    let missed_link = vote_for_new_nominee(&mut harness, 8);
    harness.send_message(create_status(Some(lost_proof)));
    harness.announce_tip(&lost[4]);
    harness.run_rounds(2);
    let nomination = certify_link(&harness.network, missed_link, 0..4);
    harness.send_message(create_status(Some(nomination)));
    harness.run_rounds(1);
    assert_eq!(harness.view.confirmed.hash, lost[2].hash);
    assert_eq!(harness.signing_record.cool_down_end_round, 0);
}

#[test]
fn nomination_of_the_returning_history_starts_no_cool_down() {
    let (mut harness, lost, lost_proof) = reset_empty_node();
    let fork = harness.create_fork(&harness.get_tip(), 8);
    harness.announce_tip(&fork[7]);
    let link = CheckpointLink {
        nominee: Some(lost[2].hash),
        ..lost_proof.link
    };
    let nomination = certify_link(&harness.network, link, 0..4);
    harness.send_message(create_status(Some(nomination)));
    harness.announce_tip(&lost[4]);
    assert_eq!(harness.view.confirmed.hash, lost[2].hash);
    assert_eq!(harness.signing_record.cool_down_end_round, 0);
}

#[test]
fn pool_that_is_reset_without_a_readable_record_casts_no_ordinary_vote() {
    let (mut harness, blocks) = create_confirmed_chain();
    harness.signing_record = SigningRecord::default();
    // The second reset finds the certificates that the node has copied from its old disk.
    for _ in 0..2 {
        let round = run_until_next_round(&mut harness);
        harness.signing_record.reset_history(Some(round));
        harness.voted_links.clear();
        harness.restart_node(true, ChainPoint::from(&*blocks[4]));
        harness.run_rounds(4);
        assert_reset_votes(&harness, harness.disk.finalized[&3].link.target);
    }
}

#[test]
fn reset_with_a_clock_that_is_ahead_does_not_stop_finalization() {
    for has_record in [true, false] {
        let (mut harness, blocks) = create_confirmed_chain();
        let round = run_until_next_round(&mut harness);
        harness.signing_record.certificates.retain(|_| has_record);
        harness.signing_record.reset_history(Some(round + 1_000));
        harness.restart_node(true, ChainPoint::from(&*blocks[4]));
        harness.run_rounds(3);
        for _ in 0..3 {
            assert!(certify_last_vote(&mut harness).is_finalizing());
        }
    }
}

#[test]
fn node_that_was_not_reset_collects_reset_votes_and_casts_none() {
    let (mut harness, blocks) = create_confirmed_chain();
    for _ in 0..2 {
        let round = run_until_next_round(&mut harness);
        let link = CheckpointLink::create_reset(Checkpoint::from_block(&blocks[2], round));
        harness.send_checkpoint_vote(0, link);
        harness.send_checkpoint_vote(1, link);
    }
    assert!(harness.disk.justified.unwrap().link.is_reset());
    assert!(!harness.voted_links.iter().any(CheckpointLink::is_reset));
}

#[test]
fn reset_node_resumes_beside_a_peer_that_has_only_the_bodies_of_the_lost_history() {
    let (mut harness, ..) = reset_node();
    harness.run_rounds(1);
    let (base, data) = (harness.get_tip(), harness.create_endorser_block(0..10));
    let prefix = harness.network.commit_endorser_block(&base, &data, &[]);
    let lost = harness.create_fork(&prefix[1], 10);
    let round = harness.network.config.get_round(harness.now);
    harness.signing_record.reset_history(Some(round));
    harness.serve_blocks(&prefix);
    harness.restart_node(true, ChainPoint::from(&*lost[9]));
    let fork = harness.create_fork(&base, 5);
    harness.announce_tip(&fork[4]);
    harness.run_rounds(12);
    assert!(
        harness.get_tip().hash == fork[4].hash,
        "the node waits for an EB of the lost history"
    );
}

/// Returns a reset node whose store has blocks that commit a lost EB, and the stored certificate that
/// justifies one of them.
fn reset_node_without_an_eb() -> (Harness, CheckpointCertificate) {
    let (mut harness, blocks) = create_confirmed_chain();
    let data = harness.create_endorser_block(0..10);
    let prefix = harness
        .network
        .commit_endorser_block(&blocks[4], &data, &[]);
    let lost = harness.create_fork(&prefix[1], 10);
    harness.serve_blocks(&prefix);
    harness.announce_tip(&lost[9]);
    harness.run_rounds(2);
    let round = harness.network.config.get_round(harness.now);
    let link = CheckpointLink {
        source: harness.disk.finalized[&3].link.target,
        target: Checkpoint::from_block(&lost[0], round),
        nominee: Some(lost[1].hash),
    };
    let certificate = certify_link(&harness.network, link, 0..2);
    harness.disk.justified = Some(certificate.clone());
    harness.signing_record.reset_history(Some(round));
    harness.restart_node(true, ChainPoint::from(&*lost[9]));
    harness.run_rounds(1);
    (harness, certificate)
}

fn assert_new_fork_is_selected(harness: &mut Harness) {
    let fork = harness.create_fork(&harness.get_tip(), 5);
    harness.announce_tip(&fork[4]);
    harness.run_rounds(12);
    assert!(
        harness.get_tip().hash == fork[4].hash,
        "the node waits for an EB of the lost history"
    );
}

#[test]
fn reset_node_resumes_although_its_stored_justified_block_lacks_an_eb() {
    let (mut harness, _) = reset_node_without_an_eb();
    assert_new_fork_is_selected(&mut harness);
    assert!(harness.readiness.may_sign());
}

/// Returns whether a pool that knows a new nomination follows over 25% of stake back to a lost history
/// that ends in `last_epoch`. With `is_second_reset`, that stake signs the reset link with a nominee.
fn follow_returning_pools(last_epoch: u64, is_second_reset: bool) -> bool {
    const EPOCH_LENGTH_SLOTS: u64 = 4_000;
    let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        genesis.consensus.confirmation_depth = 2;
        genesis.consensus.epoch_length_slots = EPOCH_LENGTH_SLOTS;
    });
    let network = harness.network.clone();
    let mut lost = vec![harness.get_tip()];
    let mut proofs = Vec::new();
    for epoch in 0..=last_epoch {
        for _ in 0..4 {
            let content = BlockContent {
                min_slot: epoch * EPOCH_LENGTH_SLOTS + 100,
                ..BlockContent::default()
            };
            lost.push(network.extend_chain(lost.last().unwrap(), content));
        }
        let [finalized, _, tip] = lost.last_chunk().unwrap();
        harness.run_until(network.config.get_slot_start(tip.slot));
        proofs.push(create_proof(
            &network,
            finalized,
            network.config.get_round(harness.now),
            2,
        ));
    }
    harness.run_rounds(2);
    harness
        .signing_record
        .reset_history(Some(network.config.get_round(harness.now)));
    harness.restart_node(false, ChainPoint::from(&*lost[0]));
    harness.run_rounds(3);
    vote_for_new_nominee(&mut harness, 20);
    certify_last_vote(&mut harness);

    harness.serve_blocks(&lost[1..]);
    for proof in &proofs {
        harness
            .server_disk
            .finalized
            .insert(proof.link.source.height, proof.clone());
    }
    let source = proofs.last().unwrap().link.target;
    harness.send_message(create_status(proofs.pop()));
    harness.announce_tip(lost.last().unwrap());
    for _ in 0..6 {
        let round = run_until_next_round(&mut harness);
        let target = Checkpoint { round, ..source };
        let link = match is_second_reset {
            true => CheckpointLink {
                nominee: Some(target.block),
                ..CheckpointLink::create_reset(target)
            },
            false => CheckpointLink {
                source,
                target,
                nominee: None,
            },
        };
        let subject = VoteSubject::Checkpoint(link);
        let keys = network.get_pool_keys(0);
        let committee = &lost.last().unwrap().praos.context().committee;
        let vote = Vote {
            seat: committee.find_seat(&keys.pool_id).unwrap(),
            signature: subject.sign(&network.config.genesis_hash, &keys.voting_keys[0]),
        };
        harness.send_message(surge_protocol::votes::VoteMessage::OwnVote { subject, vote });
    }
    harness.view.confirmed.height > 0
}

#[test]
fn reset_pool_follows_others_that_sign_the_link_of_a_second_reset() {
    assert!(follow_returning_pools(0, true));
}

/// Returns whether a pool casts reset votes in failing rounds after the chain has resumed, before or
/// after a restart.
fn has_later_reset_vote(clock_lead_round_count: u64, has_record: bool) -> bool {
    let (mut harness, blocks) = create_confirmed_chain();
    let round = run_until_next_round(&mut harness);
    harness.signing_record.certificates.retain(|_| has_record);
    harness
        .signing_record
        .reset_history(Some(round + clock_lead_round_count));
    harness.restart_node(true, ChainPoint::from(&*blocks[4]));
    harness.run_rounds(3);
    for _ in 0..3 {
        assert!(certify_last_vote(&mut harness).is_finalizing());
    }
    harness.voted_links.clear();
    harness.run_rounds(4);
    harness.restart_node(true, ChainPoint::from(&*blocks[4]));
    harness.run_rounds(4);
    assert!(harness.readiness.may_sign());
    harness.voted_links.iter().any(CheckpointLink::is_reset)
}

#[test]
fn completed_reset_with_a_clock_that_was_ahead_gives_no_consent_to_a_later_reset() {
    for has_record in [true, false] {
        assert!(!has_later_reset_vote(0, has_record));
        assert!(
            !has_later_reset_vote(1_000, has_record),
            "the pool consents to a later reset"
        );
    }
}

/// Restarts the node on its empty disk after `downtime_s`. Returns whether it casts a reset vote.
fn has_reset_vote_after_downtime(harness: &mut Harness, downtime_s: u64) -> bool {
    harness.now += Duration::from_secs(downtime_s);
    harness.voted_links.clear();
    harness.restart_node(true, (&*harness.network.genesis_block).into());
    harness.run_rounds(4);
    assert!(harness.readiness.may_sign());
    assert!(harness.voted_links.iter().all(CheckpointLink::is_reset));
    !harness.voted_links.is_empty()
}

/// Returns a pool that has lost its disk, was reset, and has not been started since.
fn reset_stopped_pool(has_record: bool) -> Harness {
    let (mut harness, _) = create_confirmed_chain();
    harness.disk = Default::default();
    harness.signing_record.certificates.retain(|_| has_record);
    let round = harness.network.config.get_round(harness.now);
    harness.signing_record.reset_history(Some(round));
    harness
}

#[test]
fn reset_expires_while_the_pool_is_stopped_until_the_command_is_repeated() {
    for has_record in [true, false] {
        let mut harness = reset_stopped_pool(has_record);
        for downtime_s in [16 * 60, 0] {
            assert!(
                !has_reset_vote_after_downtime(&mut harness, downtime_s),
                "the pool consents to a later reset"
            );
            assert!(
                harness
                    .readiness
                    .problems()
                    .contains(&Problem::ResetExpired)
            );
        }
        let round = harness.network.config.get_round(harness.now);
        harness.signing_record.reset_history(Some(round));
        assert!(has_reset_vote_after_downtime(&mut harness, 0));
        assert!(
            !harness
                .readiness
                .problems()
                .contains(&Problem::ResetExpired)
        );
    }
}

#[test]
fn reset_does_not_expire_while_the_pool_runs() {
    let mut harness = reset_stopped_pool(true);
    assert!(has_reset_vote_after_downtime(&mut harness, 7 * 60));
    harness.run_for_ms(20 * 60_000);
    assert!(has_reset_vote_after_downtime(&mut harness, 7 * 60));
    assert!(!has_reset_vote_after_downtime(&mut harness, 2 * 60));
}

#[test]
fn start_with_a_clock_that_is_ahead_does_not_extend_the_reset() {
    for has_record in [true, false] {
        let mut harness = reset_stopped_pool(has_record);
        let command_time = harness.now;
        harness.now += Duration::from_secs(14 * 60);
        harness.restart_node(true, (&*harness.network.genesis_block).into());
        harness.handle_event(Event::PeerDisconnected { peer: harness.peer });
        harness.run_for_ms(8_000);
        harness.now = command_time;
        assert!(
            !has_reset_vote_after_downtime(&mut harness, 16 * 60),
            "the pool consents to a later reset"
        );
    }
}

#[test]
fn pool_with_an_expired_reset_votes_on_the_resumed_chain() {
    let mut harness = reset_stopped_pool(true);
    assert!(!has_reset_vote_after_downtime(&mut harness, 16 * 60));
    let fork = harness.create_fork(&harness.get_tip(), 3);
    harness.announce_tip(&fork[2]);
    harness.finalize_block(&fork[0]);
    harness.run_rounds(2);
    assert_eq!(
        harness.voted_links.last().unwrap().source.block,
        fork[0].hash
    );
    assert!(
        !harness
            .readiness
            .problems()
            .contains(&Problem::ResetExpired)
    );
}

#[test]
fn reset_does_not_expire_while_the_pool_runs_without_peers() {
    for has_record in [true, false] {
        let mut harness = reset_stopped_pool(has_record);
        harness.restart_node(true, (&*harness.network.genesis_block).into());
        harness.handle_event(Event::PeerDisconnected { peer: harness.peer });
        harness.voted_links.clear();
        harness.run_for_ms(16 * 60_000);
        assert!(harness.voted_links.is_empty());
        assert!(has_reset_vote_after_downtime(&mut harness, 0));
    }
}

#[test]
fn start_with_a_clock_before_the_stored_certificate_does_not_end_the_reset_votes() {
    let (mut harness, blocks) = create_confirmed_chain();
    let (late_time, tip) = (harness.now, ChainPoint::from(&*blocks[4]));
    harness.run_rounds(20);
    certify_last_vote(&mut harness);
    let (correct_time, backup) = (harness.now, std::mem::take(&mut harness.disk));
    harness.restart_node(false, tip);
    harness.disk = backup;
    harness.signing_record = SigningRecord::default();
    let round = harness.network.config.get_round(correct_time);
    harness.signing_record.reset_history(Some(round));

    harness.now = late_time;
    harness.restart_node(true, tip);
    harness.run_rounds(5);
    assert!(harness.readiness.may_sign());
    harness.run_until(correct_time);
    harness.voted_links.clear();
    harness.run_rounds(6);
    assert!(harness.voted_links.iter().any(CheckpointLink::is_reset));
}

#[test]
fn pool_that_lacks_no_history_reports_its_expired_reset_until_the_chain_resumes() {
    let (mut harness, blocks) = create_confirmed_chain();
    let round = harness.network.config.get_round(harness.now);
    harness.signing_record.reset_history(Some(round));
    harness.now += Duration::from_secs(16 * 60);
    harness.restart_node(true, ChainPoint::from(&*blocks[4]));
    harness.run_rounds(4);
    assert!((harness.readiness.problems()).contains(&Problem::ResetExpired));
    certify_last_vote(&mut harness);
    harness.run_rounds(1);
    assert!(!(harness.readiness.problems()).contains(&Problem::ResetExpired));
}

#[test]
fn completed_reset_is_not_reported_as_expired_after_a_disk_loss() {
    let mut harness = reset_stopped_pool(true);
    assert!(has_reset_vote_after_downtime(&mut harness, 0));
    certify_last_vote(&mut harness);
    let fork = harness.create_fork(&harness.get_tip(), 3);
    harness.announce_tip(&fork[2]);
    harness.finalize_block(&fork[0]);
    harness.now += Duration::from_secs(16 * 60);
    harness.restart_node(false, (&*harness.network.genesis_block).into());
    harness.handle_event(Event::PeerDisconnected { peer: harness.peer });
    for _ in 0..4 {
        harness.run_rounds(1);
        assert!(!(harness.readiness.problems()).contains(&Problem::ResetExpired));
    }
}

/// Completes the reset of a stopped pool, and confirms a new block. The pool then loses its disk, and
/// is reset again.
fn resume_and_reset_again(harness: &mut Harness, keeps_record: bool) {
    assert!(has_reset_vote_after_downtime(harness, 0));
    certify_last_vote(harness);
    let fork = harness.create_fork(&harness.get_tip(), 3);
    harness.announce_tip(&fork[2]);
    harness.finalize_block(&fork[0]);
    assert_eq!(harness.view.confirmed.hash, fork[0].hash);
    let round = run_until_next_round(harness);
    harness.disk = Default::default();
    if !keeps_record {
        harness.signing_record = SigningRecord::default();
    }
    harness.signing_record.reset_history(Some(round));
}

/// Starts both pools at the same time, and asserts that no link has the votes of both.
fn assert_disjoint_reset_votes(absent: &mut Harness, resumed: &mut Harness) {
    absent.now = resumed.now;
    assert!(has_reset_vote_after_downtime(resumed, 0));
    assert!(has_reset_vote_after_downtime(absent, 0));
    assert!(
        (absent.voted_links.iter()).all(|link| !resumed.voted_links.contains(link)),
        "the votes of two resets combine"
    );
}

#[test]
fn reset_of_a_pool_that_missed_the_resumption_does_not_count_toward_the_next_reset() {
    for earlier_reset_count in 0..2 {
        let [mut absent, mut resumed] = [true; 2].map(reset_stopped_pool);
        for _ in 0..earlier_reset_count {
            resume_and_reset_again(&mut absent, true);
            resume_and_reset_again(&mut resumed, true);
        }
        resume_and_reset_again(&mut resumed, true);
        assert_disjoint_reset_votes(&mut absent, &mut resumed);

        absent.send_message(create_status(resumed.disk.justified.clone()));
        absent.voted_links.clear();
        absent.run_rounds(4);
        assert!(!absent.voted_links.is_empty());
        assert!(!absent.voted_links.iter().any(CheckpointLink::is_reset));
    }
}

#[test]
fn pools_with_and_without_a_record_agree_on_the_link_of_a_second_reset() {
    let mut pools = [true, false].map(|keeps_record| {
        let mut harness = reset_stopped_pool(true);
        resume_and_reset_again(&mut harness, keeps_record);
        assert!(has_reset_vote_after_downtime(&mut harness, 0));
        harness
    });
    let status = create_status(pools[0].disk.justified.clone());
    let [first, second] = pools.each_mut().map(|harness| {
        harness.send_message(status.clone());
        harness.run_rounds(2);
        let link = *harness.voted_links.last().unwrap();
        assert!(link.is_reset());
        assert!(certify_last_vote(harness).is_finalizing());
        link
    });
    assert_eq!(first, second);
}

#[test]
fn node_that_was_not_reset_collects_the_votes_of_a_second_reset() {
    let (mut harness, blocks) = create_confirmed_chain();
    for nominee in [None, Some(blocks[2].hash)] {
        for _ in 0..2 {
            let round = run_until_next_round(&mut harness);
            let link = CheckpointLink {
                nominee,
                ..CheckpointLink::create_reset(Checkpoint::from_block(&blocks[2], round))
            };
            harness.send_checkpoint_vote(0, link);
            harness.send_checkpoint_vote(1, link);
        }
        let link = harness.disk.justified.as_ref().unwrap().link;
        assert_eq!((link.is_reset(), link.nominee), (true, nominee));
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "no reset vote after a step of 480 s")]
    fn forward_clock_step_is_no_downtime_of_a_reset_pool() {
        for step_s in [60, 480] {
            let mut harness = reset_stopped_pool(true);
            assert!(has_reset_vote_after_downtime(&mut harness, 480));
            harness.now += Duration::from_secs(step_s);
            harness.run_rounds(3);
            // A restart without downtime shows what the signing record has stored.
            assert!(
                has_reset_vote_after_downtime(&mut harness, 0),
                "no reset vote after a step of {step_s} s"
            );
        }
    }

    #[test]
    #[should_panic(expected = "no reset vote; is_clock_late: true")]
    fn old_certificate_after_a_start_with_a_late_clock_does_not_end_the_reset_votes() {
        let (mut peer, _) = create_confirmed_chain();
        peer.run_rounds(20);
        let certificate = certify_link(&peer.network, *peer.voted_links.last().unwrap(), 0..4);
        peer.run_rounds(2);
        for is_clock_late in [false, true] {
            let (mut harness, blocks) = create_confirmed_chain();
            harness.signing_record = SigningRecord::default();
            let round = harness.network.config.get_round(peer.now);
            harness.signing_record.reset_history(Some(round));
            if !is_clock_late {
                harness.now = peer.now;
            }
            harness.restart_node(true, ChainPoint::from(&*blocks[4]));
            harness.run_rounds(5);
            harness.run_until(peer.now.max(harness.now));
            harness.send_message(create_status(Some(certificate.clone())));
            harness.run_rounds(1);
            harness.voted_links.clear();
            harness.run_rounds(6);
            assert!(
                harness.voted_links.iter().any(CheckpointLink::is_reset),
                "no reset vote; is_clock_late: {is_clock_late}"
            );
        }
    }

    #[test]
    #[should_panic(expected = "the votes of two resets combine")]
    fn reset_of_a_pool_that_missed_two_resumptions_does_not_count_toward_the_next_reset() {
        let [mut absent, mut resumed] = [true; 2].map(reset_stopped_pool);
        for _ in 0..2 {
            resume_and_reset_again(&mut resumed, true);
        }
        assert_disjoint_reset_votes(&mut absent, &mut resumed);
    }

    #[test]
    #[should_panic(expected = "the votes of two resets combine")]
    fn reset_of_a_pool_with_a_higher_finalized_block_does_not_count_toward_the_next_reset() {
        let (mut absent, blocks) = create_confirmed_chain();
        let round = absent.network.config.get_round(absent.now);
        absent.signing_record.reset_history(Some(round));
        let mut resumed = reset_stopped_pool(true);
        resume_and_reset_again(&mut resumed, true);
        resumed.disk = create_confirmed_chain().0.disk;
        assert_eq!(resumed.disk.headers, absent.disk.headers);
        absent.now = resumed.now;
        let status = create_status(
            resumed
                .signing_record
                .reset_certificate
                .clone()
                .map(|proof| *proof),
        );
        for harness in [&mut absent, &mut resumed] {
            harness.restart_node(true, ChainPoint::from(&*blocks[4]));
            harness.send_message(status.clone());
            harness.voted_links.clear();
            harness.run_rounds(6);
        }
        assert!(!resumed.voted_links.is_empty());
        assert!(
            (absent.voted_links.iter()).all(|link| !resumed.voted_links.contains(link)),
            "the votes of two resets combine"
        );
    }

    #[test]
    #[should_panic(expected = "the votes of two resets combine")]
    fn reset_of_a_pool_that_missed_the_resumption_does_not_count_toward_a_reset_without_records() {
        let [mut absent, mut resumed] = [true; 2].map(reset_stopped_pool);
        resume_and_reset_again(&mut resumed, false);
        assert_disjoint_reset_votes(&mut absent, &mut resumed);
    }

    #[test]
    #[should_panic(expected = "the node waits for an EB of the lost history")]
    fn reset_node_resumes_although_a_peer_has_the_certificate_of_a_block_that_lacks_an_eb() {
        let (mut harness, certificate) = reset_node_without_an_eb();
        harness.send_message(create_status(Some(certificate)));
        assert_new_fork_is_selected(&mut harness);
    }

    #[test]
    #[should_panic(expected = "the pool stays on its fork")]
    fn reset_pool_follows_others_to_a_history_that_is_epochs_ahead() {
        assert!(follow_returning_pools(0, false));
        assert!(
            follow_returning_pools(3, false),
            "the pool stays on its fork"
        );
    }
}
