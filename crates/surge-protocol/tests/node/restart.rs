//! A node whose operator has installed a restart statement.

use std::{ops::Range, sync::Arc, time::Duration};

use surge_consensus::{testing::BlockContent, *};
use surge_core::{ChainPoint, EraError, HistorySource, Problem, RecoveredState};
use surge_crypto::Hash32;
use surge_ledger::ProtocolVersion;
use surge_protocol::{
    Event, Message,
    chain::ChainMessage,
    finality::{Finality, FinalityMessage, SigningRecord},
};

use crate::{
    confirmation::{certify_link, create_proof},
    harness::{Harness, create_status},
    nomination::certify_last_vote,
    sync_status::create_confirmed_chain,
};

impl Harness {
    /// Returns the restart from `block`, a second from now, with the signatures of 75% of stake.
    pub fn create_restart(&self, block: &AppliedBlock) -> SignedRestart {
        let first_slot = (self.network.config).get_slot(self.now + Duration::from_secs(1));
        self.network.sign_restart(block, first_slot, 0..2)
    }

    /// Installs `restart` in the stopped node and in the scripted peer.
    pub fn install_restart(&mut self, restart: &SignedRestart) {
        assert!(self.signing_record.install_restart(restart.clone()));
        self.network.config = (self.network.config.with_restarts(&restart.statements)).unwrap();
        self.voted_links.clear();
    }

    /// Restarts the chain from `block`, and runs until the node has voted.
    pub fn restart_chain(&mut self, block: &AppliedBlock, keeps_disk: bool) -> SignedRestart {
        let restart = self.create_restart(block);
        self.install_restart(&restart);
        self.restart_node(keeps_disk, block.into());
        self.run_rounds(3);
        restart
    }

    /// Confirms the first of three new blocks, and returns them.
    pub fn confirm_new_block(&mut self) -> Vec<Arc<AppliedBlock>> {
        let blocks = self.create_fork(&self.get_tip(), 3);
        self.announce_tip(&blocks[2]);
        self.finalize_block(&blocks[0]);
        assert_eq!(self.view.confirmed.hash, blocks[0].hash);
        assert_eq!(self.readiness.check_ready(), Ok(()));
        blocks
    }

    /// Sends `message` from a new peer, which is the one to be banned for it.
    fn send_from_other_peer(&mut self, index: u8, message: impl Into<Message>) {
        let (peer, message) = (self.connect_stakeless_peer(index), message.into());
        self.handle_event(Event::Message { peer, message });
        self.run_for_ms(100);
        self.handle_event(Event::PeerDisconnected { peer });
    }

    fn assert_votes_from(&self, block: &AppliedBlock) {
        assert!(!self.voted_links.is_empty(), "the pool casts no vote");
        for link in &self.voted_links {
            assert_eq!((link.source.round, link.source.block), (0, block.hash));
        }
    }
}

/// A history of which the disk has lost all blocks above the fifth, but no certificate.
struct LostHistory {
    harness: Harness,
    kept: Vec<Arc<AppliedBlock>>,
    lost: Vec<Arc<AppliedBlock>>,
    /// Finalizes height 13.
    lost_proof: CheckpointCertificate,
}

fn lose_history_of(mut harness: Harness) -> LostHistory {
    let kept = harness.create_fork(&harness.get_tip(), 5);
    harness.announce_tip(&kept[4]);
    harness.finalize_block(&kept[2]);
    let stored_headers = harness.disk.headers.clone();
    let lost = harness.create_fork(&kept[4], 10);
    harness.announce_tip(&lost[9]);
    harness.finalize_block(&lost[7]);
    harness.disk.headers = stored_headers;
    LostHistory {
        lost_proof: harness.disk.finalized[&13].clone(),
        harness,
        kept,
        lost,
    }
}

fn create_harness(edit_genesis: impl FnOnce(&mut Genesis)) -> Harness {
    let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        edit_genesis(genesis);
        genesis.consensus.confirmation_depth = 2;
    });
    harness.run_rounds(3);
    harness
}

fn lose_history() -> LostHistory {
    lose_history_of(create_harness(|_| {}))
}

#[test]
fn restart_block_is_final_at_once_and_the_stored_certificates_of_lost_blocks_are_deleted() {
    let LostHistory {
        mut harness, kept, ..
    } = lose_history();
    let fork = harness.create_fork(&kept[3], 20);
    harness.restart_chain(&kept[4], true);
    harness.assert_votes_from(&kept[4]);
    assert_eq!(harness.view.confirmed.hash, kept[4].hash);
    assert!(harness.disk.justified.is_none() && !harness.disk.finalized.contains_key(&13));

    harness.announce_tip(&fork[19]);
    assert_eq!(harness.get_tip().hash, kept[4].hash);
}

#[test]
fn restart_below_the_stored_tip_discards_the_blocks_and_the_justified_checkpoint_above_it() {
    let (mut harness, blocks) = create_confirmed_chain();
    harness.run_rounds(2);
    harness.finalize_block(&blocks[4]);
    harness.restart_chain(&blocks[3], true);
    assert_eq!(harness.get_tip().hash, blocks[3].hash);
    harness.assert_votes_from(&blocks[3]);
    harness.confirm_new_block();
}

#[test]
fn restart_resumes_from_a_confirmed_block_that_has_no_stored_proof() {
    let (mut harness, blocks) = create_confirmed_chain();
    harness.install_restart(&harness.create_restart(&blocks[4]));
    let recovered = RecoveredState {
        finalized: Some(harness.disk.finalized[&3].clone()),
        ..RecoveredState::from_genesis(blocks[4].clone())
    };
    let (config, record) = (harness.network.config, harness.signing_record);
    let finality = Finality::new(config.clone(), None, &recovered, record, harness.now);
    assert_eq!(finality.justified(), config.get_era_checkpoint());
}

#[test]
fn restart_resumes_from_a_finalized_block_whose_stored_proof_has_a_lost_target() {
    let LostHistory {
        mut harness,
        kept,
        lost_proof,
        ..
    } = lose_history();
    let mut link = harness.disk.finalized[&3].link;
    link.target = Checkpoint {
        round: link.target.round,
        ..lost_proof.link.target
    };
    let proof = certify_link(&harness.network, link, 0..2);
    harness.disk.finalized.insert(3, proof.clone());
    harness.restart_chain(&kept[2], true);
    harness.assert_votes_from(&kept[2]);
    assert_eq!(harness.view.confirmed.hash, kept[2].hash);

    // A store that has confirmed the block keeps its proof, and only that one.
    harness.disk.finalized = [(3, proof.clone()), (13, lost_proof.clone())].into();
    let mut recovered = RecoveredState {
        finalized: Some(lost_proof),
        ..RecoveredState::from_genesis(kept[2].clone())
    };
    let config = harness.network.config.clone();
    let records = recovered.enter_era(&config, &harness.disk).unwrap();
    harness.disk.write_records(records);
    assert_eq!(harness.disk.finalized, [(3, proof)].into());
    let record = SigningRecord::default();
    let finality = Finality::new(config.clone(), None, &recovered, record, harness.now);
    assert_eq!(finality.justified(), config.get_era_checkpoint());
}

#[test]
fn store_that_has_confirmed_a_discarded_block_or_is_in_another_era_is_refused() {
    let (mut harness, blocks) = create_confirmed_chain();
    let (old_config, sibling) = (
        harness.network.config.clone(),
        harness.create_fork(&blocks[1], 1),
    );
    harness.install_restart(&harness.create_restart(&blocks[2]));
    let config = &harness.network.config;
    for (block, expected) in [
        (&blocks[1], None),
        (&blocks[2], None),
        (&sibling[0], Some(EraError::DiscardedBlocks(3))),
        (&blocks[3], Some(EraError::DiscardedBlocks(4))),
    ] {
        let mut recovered = RecoveredState::from_genesis(block.clone());
        assert_eq!(recovered.enter_era(config, &harness.disk).err(), expected);
        if expected.is_none() {
            let error = EraError::UnknownEra(config.get_era_id());
            assert_eq!(recovered.check_era(&old_config), Err(error));
        }
    }
}

#[test]
fn pool_signs_nothing_and_reports_no_absence_before_the_first_slot() {
    let stakes = [30, 29, 1, 40].map(|percent| percent * 10_000_000);
    let mut harness = Harness::with_stakes(ChainRule::Pipelined, stakes, |_| {});
    let block = harness.network.genesis_block.clone();
    let first_slot = (harness.network.config).get_slot(harness.now + Duration::from_secs(60));
    harness.install_restart(&harness.network.sign_restart(&block, first_slot, 0..4));
    harness.restart_node(false, (&*block).into());
    harness.run_for_ms(59_000);
    assert!(harness.voted_links.is_empty() && harness.last_signed_slot.is_none());
    let expected = Problem::EraNotStarted(first_slot);
    assert_eq!(harness.readiness.check_absence(), Err(expected));
    harness.run_for_ms(60_000);
    harness.assert_votes_from(&block);
    assert!(harness.get_tip().height > 0);
}

#[test]
fn restarted_pools_below_a_majority_report_no_absence() {
    let LostHistory {
        mut harness, kept, ..
    } = lose_history();
    harness.restart_chain(&kept[4], true);
    // The pools have 25% and 74.9% of the stake.
    for (pool_index, expected) in [(2, false), (0, true)] {
        assert!(!harness.readiness.may_report_absence());
        let vote_count = harness.voted_links.len();
        while harness.voted_links.len() == vote_count {
            harness.run_for_ms(25);
        }
        harness.send_checkpoint_vote(pool_index, *harness.voted_links.last().unwrap());
        assert_eq!(harness.readiness.may_report_absence(), expected);
    }
}

#[test]
fn restart_that_lacks_a_quorum_or_misstates_its_block_is_never_followed() {
    for keeps_disk in [true, false] {
        for case in 0..3 {
            let (mut harness, blocks) = create_confirmed_chain();
            let mut restart = harness.create_restart(&blocks[1]);
            let mut statement = restart.statements[0];
            match case {
                // 74.9% of stake.
                0 => {
                    restart = (harness.network).sign_restart(&blocks[1], statement.first_slot, [0])
                }
                1 => restart.statements[0].first_slot += 1,
                _ => {
                    statement.state_hash = Hash32::default();
                    restart = harness.network.sign_statement(&blocks[1], statement, 0..4);
                }
            }
            harness.install_restart(&restart);
            harness.restart_node(keeps_disk, (&*blocks[1]).into());
            harness.run_for_ms(60_000);
            assert!(harness.voted_links.is_empty() && !harness.readiness.may_sign());
            assert!(harness.view.confirmed.height < 2);
            let problem = harness.readiness.check_chain().unwrap_err();
            assert!(
                matches!(problem, Problem::RestartStatementInvalid(_)),
                "{problem}"
            );
        }
    }
}

/// The lost history returns before the first certificate of the era, after each of the first three,
/// and after the confirmation of a new block.
#[test]
fn lost_history_that_returns_is_never_followed_and_starts_no_cool_down() {
    let edits: [fn(&mut Genesis); 3] = [
        |_| {},
        // The lost history is several epochs ahead.
        |genesis| genesis.consensus.epoch_length_slots = 240,
        |genesis| genesis.reset_to_version(ProtocolVersion::V1),
    ];
    for edit_genesis in edits {
        let LostHistory {
            mut harness,
            kept,
            lost,
            lost_proof,
        } = lose_history_of(create_harness(edit_genesis));
        let link = CheckpointLink {
            nominee: Some(lost[9].hash),
            ..lost_proof.link
        };
        let nomination = Box::new(certify_link(&harness.network, link, 0..4));
        harness.restart_chain(&kept[4], true);
        let fork = harness.create_fork(&kept[4], 3);
        harness.announce_tip(&fork[2]);
        for stage in 0..6 {
            let status = create_status(Some(lost_proof.clone()));
            harness.send_from_other_peer(100 + 2 * stage, status);
            let message = FinalityMessage::Nomination(nomination.clone());
            harness.send_from_other_peer(101 + 2 * stage, message);
            harness.announce_tip(&lost[9]);
            assert_eq!(harness.get_tip().hash, fork[2].hash);
            // The pool crashes, and its peer returns to the new era.
            harness.restart_node(true, (&*fork[2]).into());
            harness.run_rounds(2);
            assert!(harness.readiness.may_sign());
            for _ in 0..stage {
                certify_last_vote(&mut harness);
            }
        }
        assert_eq!(harness.view.confirmed.hash, fork[0].hash);
        assert_eq!(harness.signing_record.cool_down_end_round, 0);
    }
}

#[test]
fn node_resumes_although_stored_blocks_and_a_peer_have_the_certificate_of_a_lost_eb() {
    let (mut harness, blocks) = create_confirmed_chain();
    let data = harness.create_endorser_block(0..10);
    let prefix = (harness.network).commit_endorser_block(&blocks[4], &data, &[]);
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
    let config = harness.network.config.clone();
    let recovered = RecoveredState {
        headers: harness.disk.headers.clone(),
        ..RecoveredState::from_genesis(harness.network.genesis_block.clone())
    };
    let executed = (recovered.execute_stored_blocks(&config, &harness.disk)).unwrap();
    let last = executed.values().max_by_key(|block| block.height).unwrap();
    assert_eq!(last.hash, prefix[0].hash);

    harness.restart_chain(last, true);
    harness.send_from_other_peer(100, create_status(Some(certificate)));
    harness.send_from_other_peer(101, ChainMessage::Tip((&*lost[9]).into()));
    harness.confirm_new_block();
}

#[test]
fn votes_and_blocks_of_different_eras_do_not_combine() {
    let [(mut old, blocks), (mut new, _)] = [(); 2].map(|()| create_confirmed_chain());
    // A signature alone changes nothing, so the old era can still continue.
    let restart = new.restart_chain(&blocks[2], true);
    old.signing_record.signed_era_id = Some(restart.statements[0].compute_era_id());
    old.restart_node(true, (&*blocks[4]).into());
    old.run_rounds(3);
    let committee = &blocks[2].praos.context().committee;
    for (voter, verifier) in [(&old, &new), (&new, &old)] {
        let subject = VoteSubject::Checkpoint(*voter.voted_links.last().unwrap());
        let verify_in_era = |harness: &Harness| {
            let era_id = harness.network.config.get_era_id();
            verify_votes(&era_id, &subject, committee, &[voter.last_vote.unwrap()])
        };
        assert_eq!(verify_in_era(voter), Ok(()));
        assert_eq!(
            verify_in_era(verifier),
            Err(CertificateError::InvalidSignature)
        );
    }

    let fork = new.confirm_new_block();
    old.serve_blocks(&fork);
    old.run_until(new.now);
    old.send_from_other_peer(100, create_status(new.disk.justified.clone()));
    assert_eq!(old.get_metric("peer_bans_total", None), 1);
    assert_eq!(old.get_metric("finalized_height", None), 3);
    old.confirm_new_block();
    assert!(old.signing_record.signed_era_id.is_some());
}

/// The absent pool has installed only the first restart, with any loss of records and disks since.
#[test]
fn pool_that_missed_resumptions_counts_toward_no_later_restart() {
    for (resumption_count, keeps_record) in [(1, true), (2, true), (1, false)] {
        let [(mut absent, blocks), (mut resumed, _)] = [(); 2].map(|()| create_confirmed_chain());
        let genesis = absent.network.genesis_block.clone();
        let first = absent.restart_chain(&genesis, false);
        assert_eq!(resumed.restart_chain(&genesis, false), first);
        for _ in 0..resumption_count {
            resumed.confirm_new_block();
            if !keeps_record {
                resumed.signing_record = SigningRecord::with_unknown_votes();
            }
            // The second restart may also return to a block that the first one discarded.
            let block = if keeps_record { &genesis } else { &blocks[0] };
            let restart = resumed.create_restart(block);
            let era_id = restart.statements.last().unwrap().compute_era_id();
            resumed.signing_record.signed_era_id = Some(era_id);
            assert_eq!(resumed.restart_chain(block, false), restart);
            resumed.assert_votes_from(block);

            let certificate = first.certificate.clone();
            let replayed = SignedRestart {
                certificate,
                ..restart
            };
            assert!(replayed.verify(block).is_err());
        }
        absent.run_until(resumed.now);
        let subject = VoteSubject::Checkpoint(*absent.voted_links.last().unwrap());
        let (era_id, votes) = (
            resumed.network.config.get_era_id(),
            [absent.last_vote.unwrap()],
        );
        let committee = &genesis.praos.context().committee;
        assert!(verify_votes(&era_id, &subject, committee, &votes).is_err());

        let record = resumed.signing_record.clone();
        assert!(!resumed.signing_record.install_restart(first));
        assert_eq!(resumed.signing_record, record);
        absent.install_restart(&record.restart.unwrap());
        absent.restart_node(false, (&*resumed.get_tip()).into());
        absent.run_rounds(3);
        absent.assert_votes_from(&resumed.get_tip());
    }
}

#[test]
fn repeated_installation_keeps_the_votes_of_the_era() {
    let (mut harness, blocks) = create_confirmed_chain();
    let restart = harness.restart_chain(&blocks[4], true);
    let fork = harness.confirm_new_block();
    harness.install_restart(&restart);
    harness.restart_node(false, (&*blocks[4]).into());
    harness.run_for_ms(60_000);
    assert!(harness.voted_links.is_empty());
    let expected = Problem::HistoryMissing(HistorySource::SigningRecord, 6);
    assert!(harness.readiness.problems().contains(&expected));

    harness.announce_tip(&fork[2]);
    harness.run_rounds(2);
    assert_eq!(harness.voted_links[0].source.block, fork[0].hash);
}

#[test]
fn neither_downtime_nor_isolation_nor_a_wrong_clock_ends_a_restart() {
    for case in 0..4 {
        let (mut harness, blocks) = create_confirmed_chain();
        let (early_time, tip) = (harness.now, ChainPoint::from(&*blocks[4]));
        harness.run_rounds(5);
        harness.install_restart(&harness.create_restart(&blocks[4]));
        let correct_time = harness.now;
        // The first start has a clock that is late, correct or ahead, and soon loses its peer.
        harness.now = match case {
            0 => early_time,
            1 => correct_time + Duration::from_secs(14 * 60),
            _ => correct_time,
        };
        harness.restart_node(true, tip);
        harness.handle_event(Event::PeerDisconnected { peer: harness.peer });
        harness.run_for_ms(if case == 2 { 16 * 60_000 } else { 8_000 });
        harness.now = correct_time + Duration::from_secs(17 * 60);
        harness.restart_node(true, tip);
        harness.run_rounds(3);
        harness.assert_votes_from(&blocks[4]);
        if case == 3 {
            // The clock steps forward while the pool runs.
            harness.now += Duration::from_secs(480);
            harness.run_rounds(3);
            harness.voted_links.clear();
            harness.restart_node(true, tip);
            harness.run_rounds(3);
            harness.assert_votes_from(&blocks[4]);
        }
        for _ in 0..3 {
            assert!(certify_last_vote(&mut harness).is_finalizing());
        }
    }
}

#[test]
fn new_node_replays_two_restarts_across_epochs_although_a_peer_sends_a_lost_certificate() {
    let LostHistory {
        mut harness,
        kept,
        lost_proof,
        ..
    } = lose_history_of(create_harness(|genesis| {
        surge_consensus::testing::set_long_intervals(genesis);
        genesis.consensus.epoch_length_slots = 400
    }));
    harness.restart_chain(&kept[4], true);
    let middle = harness.create_fork(&kept[4], 150);
    assert!(middle[140].praos.context().snapshot_index > 4);
    harness.install_restart(&harness.create_restart(&middle[140]));
    harness.now += Duration::from_secs(2);
    harness.restart_node(false, (&*middle[140]).into());
    let fork = harness.create_fork(&middle[140], 3);

    let restart = harness.signing_record.restart.clone().unwrap();
    harness.signing_record = SigningRecord::with_unknown_votes();
    harness.install_restart(&restart);
    harness.restart_node(false, (&*fork[2]).into());
    harness.send_from_other_peer(100, create_status(Some(lost_proof)));
    harness.run_for_ms(20_000);
    assert_eq!(harness.view.confirmed.hash, middle[140].hash);
    harness.finalize_block(&fork[0]);
    assert_eq!(harness.view.confirmed.hash, fork[0].hash);
    assert_eq!(harness.readiness.check_ready(), Ok(()));
}

#[test]
fn node_reaches_the_restart_block_by_the_snapshot_of_a_pruned_peer() {
    let (harness, block) = sync_restart_block_from_snapshot(0..2);
    assert_eq!(harness.view.confirmed.hash, block.hash);
    assert!(harness.get_metric("skipped_blocks_total", None) > 0);
    harness.assert_votes_from(&block);
}

#[test]
fn statement_without_a_quorum_vouches_for_no_snapshot() {
    let (harness, _) = sync_restart_block_from_snapshot(0..1);
    assert_eq!(harness.get_metric("skipped_blocks_total", None), 0);
}

/// Returns the node, and the restart block. No peer has an EB that precedes it.
fn sync_restart_block_from_snapshot(signers: Range<usize>) -> (Harness, Arc<AppliedBlock>) {
    let mut harness = create_harness(|_| {});
    let pruned = harness.create_endorser_block(0..10);
    let prefix = (harness.network).commit_endorser_block(&harness.get_tip(), &pruned, &[]);
    let blocks = [prefix.to_vec(), harness.create_fork(&prefix[1], 3)].concat();
    let first_slot = harness.network.config.get_slot(harness.now) + 1;
    harness.install_restart(
        &harness
            .network
            .sign_restart(&blocks[4], first_slot, signers),
    );
    harness.replace_server();
    harness.serve_chain(&blocks);
    harness.restart_node(true, (&*blocks[4]).into());
    harness.run_for_ms(60_000);
    (harness, blocks[4].clone())
}

#[test]
fn node_serves_no_proof_of_an_earlier_era() {
    let (mut harness, blocks) = create_confirmed_chain();
    harness.restart_chain(&blocks[4], true);
    let old_proof = create_proof(&harness.network, &blocks[2], 1, 2);
    harness.disk.finalized.insert(3, old_proof);
    harness.confirm_new_block();
    for max_height in [5, 6] {
        harness.send_message(FinalityMessage::ProofRequest { max_height });
        harness.run_for_ms(1_000);
    }
    assert_eq!(harness.served_proof_heights, [None, Some(6)]);
}

#[test]
fn block_of_a_new_era_needs_the_restart_block_as_its_parent_and_certificates_of_its_era() {
    let (mut harness, blocks) = create_confirmed_chain();
    let data = harness.create_endorser_block(0..10);
    let old = harness.network.clone();
    let [anchor, committing] = old.commit_endorser_block(&blocks[4], &data, &[]);
    let restart = old.sign_restart(&anchor, committing.slot, 0..2);
    harness.install_restart(&restart);
    let (new, first_slot) = (&harness.network, committing.slot);
    let apply_child = |forger: &testing::TestNetwork, parent, content| {
        let block = forger.forge_block(parent, content);
        new.apply_block(parent, &block).map(drop)
    };
    let create_content = |min_slot| BlockContent {
        min_slot,
        ..BlockContent::default()
    };
    let is_off_boundary = |result| {
        matches!(
            result,
            Err(BlockError::Header(HeaderError::EraBoundary { .. }))
        )
    };
    assert!(apply_child(new, &anchor, create_content(first_slot)).is_ok());
    assert!(apply_child(&old, &anchor, create_content(first_slot)).is_err());
    let sibling = apply_child(new, &blocks[4], create_content(first_slot));
    assert!(is_off_boundary(sibling));

    let announcement = anchor.header.as_ref().unwrap().announcement().unwrap();
    for (voters, expected) in [(&old, false), (new, true)] {
        let commit = voters.create_commit(announcement.clone());
        let content = BlockContent {
            commits: vec![(commit, EbInput::Data(data.clone()))],
            ..create_content(first_slot)
        };
        assert_eq!(apply_child(new, &anchor, content).is_ok(), expected);
    }

    let later = old.sign_restart(&anchor, first_slot + 1_000, 0..2);
    let config = old.config.with_restarts(&later.statements).unwrap();
    let result = (anchor.praos).apply_header(&config, committing.header.as_ref().unwrap());
    assert!(is_off_boundary(result.map(drop).map_err(BlockError::from)));
}

#[test]
fn reset_certificate_of_an_earlier_release_still_resumes_the_rounds() {
    let LostHistory {
        mut harness,
        kept,
        lost_proof,
        ..
    } = lose_history();
    // The store and the record of that release after a completed reset.
    let target = Checkpoint::from_block(&kept[2], lost_proof.link.target.round + 1);
    let link = CheckpointLink {
        source: target,
        target,
        nominee: None,
    };
    let certificate = certify_link(&harness.network, link, 0..2);
    harness.disk.finalized.remove(&13);
    harness.disk.justified = Some(certificate.clone());
    harness.signing_record.certificates = vec![certificate, harness.disk.finalized[&3].clone()];
    harness.restart_node(true, (&*kept[4]).into());
    harness.run_rounds(3);
    assert_eq!(harness.voted_links.last().unwrap().source, target);
    let fork = harness.confirm_new_block();

    harness.send_message(create_status(Some(lost_proof)));
    harness.run_rounds(1);
    assert_eq!(harness.readiness.check_ready(), Ok(()));
    assert_eq!(harness.get_metric("finalized_height", None), fork[0].height);
}

/// Signed history depends on both digests.
#[test]
fn era_id_and_signing_digest_of_a_statement_are_pinned() {
    let statement = RestartStatement {
        previous_era_id: Hash32([1; 32]),
        block: BlockHash(Hash32([2; 32])),
        height: 3,
        slot: 4,
        snapshot_index: 5,
        state_hash: Hash32([6; 32]),
        first_slot: 7,
    };
    let digests = [
        statement.compute_era_id(),
        statement.compute_signing_digest(),
    ];
    assert_eq!(
        digests.map(|digest| digest.to_string()),
        [
            "8a8d6283d552354fa87be178683c39f625c3f1691c6b06f4896e4a650b9c4490",
            "57aa9412145034c741e05bd854da5e84f61fd34e639ecfcd38ace971b5fcf44d"
        ]
    );
}
