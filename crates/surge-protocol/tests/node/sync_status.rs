//! When a node signs, and when it vouches for its chain.

use std::{sync::Arc, time::Duration};

use surge_consensus::{testing::*, *};
use surge_core::{ChainPoint, HistorySource, PeerId, PeerInfo, Problem};
use surge_crypto::{Hash32, ed25519};
use surge_protocol::{Event, Message, chain::ChainMessage, peers::PeerMessage, votes::VoteMessage};

use crate::{
    confirmation::{certify_link, create_proof},
    harness::{Harness, create_status},
};

impl Harness {
    /// Waits until `block_count` blocks could follow `parent`, and lets the peer serve them.
    pub fn create_fork(
        &mut self,
        parent: &Arc<AppliedBlock>,
        block_count: u64,
    ) -> Vec<Arc<AppliedBlock>> {
        let min_slot = self.network.config.get_slot(self.now) + 1;
        let extend = |parent: &Arc<AppliedBlock>| {
            Some((self.network).extend_chain(
                parent,
                BlockContent {
                    min_slot,
                    ..BlockContent::default()
                },
            ))
        };
        let blocks = Vec::from_iter(
            std::iter::successors(extend(parent), extend).take(block_count as usize),
        );
        self.run_until(
            self.network
                .config
                .get_slot_start(blocks.last().unwrap().slot),
        );
        self.serve_blocks(&blocks);
        blocks
    }

    pub fn announce_tip(&mut self, tip: &AppliedBlock) {
        self.send_message(ChainMessage::Tip(tip.into()));
        self.run_for_ms(5_000);
    }

    pub fn finalize_block(&mut self, block: &AppliedBlock) {
        let round = self.network.config.get_round(self.now) - 1;
        self.send_message(create_status(Some(create_proof(
            &self.network,
            block,
            round,
            2,
        ))));
        self.run_for_ms(100);
    }

    pub fn send_checkpoint_vote(&mut self, pool_index: usize, link: CheckpointLink) {
        self.send_vote(
            pool_index,
            VoteSubject::Checkpoint(link),
            link.target.snapshot_index,
        );
    }

    pub fn send_vote(&mut self, pool_index: usize, subject: VoteSubject, snapshot_index: u64) {
        let keys = self.network.get_pool_keys(pool_index);
        let vote = Vote {
            seat: (self.get_tip().praos.get_committee(snapshot_index).unwrap())
                .find_seat(&keys.pool_id)
                .unwrap(),
            signature: subject.sign(&self.network.config.get_era_id(), &keys.voting_keys[0]),
        };
        self.send_message(VoteMessage::OwnVote { subject, vote });
        self.run_for_ms(1_000);
    }

    pub fn run_rounds(&mut self, round_count: u64) {
        self.run_for_ms(round_count * self.network.config.initial_timing.checkpoint_round_ms);
    }

    fn send_from_peer(&mut self, peer: PeerId, message: impl Into<Message>) {
        let message = message.into();
        self.handle_event(Event::Message { peer, message });
    }

    /// Connects an inbound peer without stake.
    pub fn connect_stakeless_peer(&mut self, index: u8) -> PeerId {
        let peer = PeerId(index.into());
        let info = PeerInfo {
            identity: ed25519::SecretKey::from_seed(&[index; 32]).public_key(),
            address: ([127, 0, 1, index], 3_001).into(),
            is_outbound: false,
            round_trip_time: Duration::from_millis(10),
            wire_version: surge_core::WireVersion::LATEST,
        };
        self.handle_event(Event::PeerConnected { peer, info });
        self.send_from_peer(peer, PeerMessage::Join(None));
        peer
    }
}

/// Returns a node that has confirmed the third of the five returned blocks.
pub fn create_confirmed_chain() -> (Harness, Vec<Arc<AppliedBlock>>) {
    let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        set_long_intervals(genesis);
        genesis.consensus.confirmation_depth = 2
    });
    harness.run_rounds(3);
    let blocks = harness.create_fork(&harness.get_tip(), 5);
    harness.announce_tip(&blocks[4]);
    harness.finalize_block(&blocks[2]);
    assert!(harness.readiness.is_ready() && harness.view.confirmed.height == 3);
    (harness, blocks)
}

#[test]
fn readiness_needs_recent_votes_of_a_majority() {
    let (mut harness, _) = create_confirmed_chain();
    harness.run_rounds(3);
    harness.send_message(ChainMessage::Live);
    // The pools have 25% and 74.9% of the stake, and vote in different rounds.
    for (pool_index, expected) in [(2, false), (0, true)] {
        let config = harness.network.config.clone();
        harness.run_until(config.get_round_start(config.get_round(harness.now) + 1));
        harness.send_checkpoint_vote(pool_index, *harness.voted_links.last().unwrap());
        assert_eq!(
            (harness.readiness.may_sign(), harness.readiness.is_ready()),
            (true, expected)
        );
    }
    harness.run_rounds(3);
    assert!(harness.readiness.may_sign() && !harness.readiness.is_ready());
    assert!(
        harness
            .readiness
            .problems()
            .contains(&Problem::NoMajorityEvidence)
    );
}

#[test]
fn old_certificate_is_no_evidence_after_a_start_with_a_clock_that_is_behind() {
    for offset_s in 0..=10 {
        let (mut harness, blocks) = create_confirmed_chain();
        harness.run_rounds(6);
        harness.finalize_block(&blocks[2]);
        harness.now = harness.now - Duration::from_secs(offset_s);
        harness.restart_node(true, ChainPoint::from(&*blocks[4]));
        for _ in 0..30 {
            harness.run_for_ms(1_000);
            assert!(!harness.readiness.is_ready(), "offset_s = {offset_s}");
        }
        harness.finalize_block(&blocks[2]);
        assert!(harness.readiness.is_ready(), "offset_s = {offset_s}");
    }
}

#[test]
fn checkpoint_with_another_state_hash_is_reported_and_is_no_evidence() {
    let (mut harness, blocks) = create_confirmed_chain();
    harness.run_rounds(3);
    let round = harness.network.config.get_round(harness.now) - 1;
    let mut link = create_proof(&harness.network, &blocks[2], round, 2).link;
    link.target.state_hash = Some(Hash32::default());
    harness.send_message(create_status(Some(certify_link(
        &harness.network,
        link,
        0..2,
    ))));
    harness.run_for_ms(100);
    assert!(
        !harness.readiness.is_ready()
            && harness
                .readiness
                .problems()
                .contains(&Problem::StateHashMismatch)
    );
}

#[test]
fn block_whose_certified_state_hash_differs_is_not_confirmed() {
    let (mut harness, blocks) = create_confirmed_chain();
    let extension = harness.create_fork(&blocks[4], 2);
    harness.announce_tip(&extension[1]);
    harness.run_rounds(3);
    let round = harness.network.config.get_round(harness.now) - 1;
    let mut link = create_proof(&harness.network, &blocks[4], round, 2).link;
    link.source.state_hash = Some(Hash32::default());
    link.target.state_hash = link.source.state_hash;
    let certificate = certify_link(&harness.network, link, 0..2);
    harness.send_message(create_status(Some(certificate)));
    harness.run_for_ms(100);
    assert_eq!(harness.get_metric("finalized_height", None), 5);
    assert_eq!(harness.view.confirmed.height, 3);
}

#[test]
fn pool_with_an_empty_disk_waits_for_its_recorded_history() {
    let (mut harness, blocks) = create_confirmed_chain();
    let genesis = ChainPoint::from(&*harness.network.genesis_block);
    let justified = harness.signing_record.certificates[0].link.target;
    harness.voted_links.clear();
    for keeps_disk in [false, true] {
        harness.restart_node(keeps_disk, genesis);
        harness.send_message(ChainMessage::Live);
        harness.run_for_ms(120_000);
        assert!(!harness.readiness.may_sign() && harness.voted_links.is_empty());
        assert!(
            harness
                .readiness
                .problems()
                .contains(&Problem::HistoryMissing(HistorySource::SigningRecord, 3))
        );
    }

    // The peer has the blocks, but no certificate.
    harness.announce_tip(&blocks[4]);
    assert!(harness.readiness.may_sign());
    assert_eq!(harness.view.confirmed.hash, blocks[2].hash);
    assert_eq!(harness.voted_links[0].source, justified);

    harness.signing_record = Default::default();
    harness.restart_node(false, genesis);
    harness.run_for_ms(120_000);
    assert!(harness.readiness.may_sign() && !harness.readiness.is_ready());
}

#[test]
fn quorum_cannot_replace_a_recorded_or_trusted_block() {
    for is_trusted in [false, true] {
        let (mut harness, blocks) = create_confirmed_chain();
        if is_trusted {
            harness.signing_record = Default::default();
            harness.settings.trusted_checkpoint = Some(ChainPoint::from(&*blocks[2]));
        }
        let fork = harness.create_fork(&harness.network.genesis_block.clone(), 9);
        harness.restart_node(false, ChainPoint::from(&*fork[8]));
        harness.finalize_block(&fork[6]);
        harness.run_for_ms(120_000);
        assert!(!harness.readiness.may_sign() && harness.get_tip().height < 3);
        assert_eq!(harness.view.confirmed.height, 0);
        let source = match is_trusted {
            true => HistorySource::TrustedCheckpoint,
            false => HistorySource::SigningRecord,
        };
        let cause = harness.readiness.check_ready().unwrap_err();
        assert_eq!(cause, Problem::HistoryConflict(source, 3));
        assert_eq!(cause.to_string().contains("surge restart"), !is_trusted);
        harness.announce_tip(&fork[2]);
        for name in ["invalid_blocks_total", "peer_bans_total"] {
            assert_eq!(harness.get_metric(name, None), 0, "{name}");
        }
    }
}

#[test]
fn silent_inbound_peers_do_not_keep_a_paused_pool_from_signing() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    (100..102).for_each(|index| _ = harness.connect_stakeless_peer(index));
    assert_eq!(harness.get_metric("mesh_peers", Some("inbound")), 3);
    harness.now += Duration::from_secs(5);
    harness.run_for_ms(100);
    assert!(!harness.readiness.may_sign());
    harness.announce_tip(&harness.get_tip());
    assert!(harness.readiness.may_sign());
}

#[test]
fn headers_without_bodies_do_not_stop_a_synced_pool() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let stakeless_peers = [100, 101].map(|index| harness.connect_stakeless_peer(index));
    let mut tip = harness.get_tip();
    for fund_index in 0..10 {
        let transactions = vec![harness.network.create_payment(fund_index)];
        let block = harness.forge_block(
            &tip,
            BlockContent {
                transactions,
                ..BlockContent::default()
            },
        );
        tip = harness.network.apply_block(&tip, &block).unwrap();
        harness.run_until(harness.network.config.get_slot_start(tip.slot));
        for peer in stakeless_peers {
            harness.send_from_peer(peer, create_status(None));
            harness.send_from_peer(peer, ChainMessage::Header(block.header.clone()));
            harness.send_from_peer(peer, ChainMessage::Tip(ChainPoint::from(&*tip)));
        }
        harness.run_for_ms(100);
        assert!(harness.readiness.may_sign() && harness.get_tip().height == 0);
    }
}

#[test]
fn node_on_an_empty_disk_is_not_synced_before_it_has_executed_the_justified_block() {
    let mut harness = Harness::with_genesis(ChainRule::Pipelined, set_long_intervals);
    let withheld = harness.create_endorser_block(0..10);
    let prefix = (harness.network).commit_endorser_block(&harness.get_tip(), &withheld, &[]);
    let blocks = harness.create_fork(&prefix[1], 25);
    harness.serve_blocks(&prefix);
    harness.restart_node(false, ChainPoint::from(&*blocks[24]));
    harness.finalize_block(&blocks[0]);
    harness.run_for_ms(60_000);
    assert_eq!(harness.get_tip().height, 1);
    assert!(!harness.readiness.may_sign());
    harness.serve_endorser_block(&withheld);
    harness.run_for_ms(20_000);
    assert!(harness.readiness.may_sign());
}

#[test]
fn signing_record_that_a_crash_left_behind_the_store_is_rewritten_before_the_node_answers() {
    let (mut harness, blocks) = create_confirmed_chain();
    let expected = std::mem::take(&mut harness.signing_record);
    harness.is_disk_paused = true;
    harness.restart_node(true, ChainPoint::from(&*blocks[4]));
    harness.run_for_ms(30_000);
    assert!(!harness.readiness.may_report_chain());
    assert_eq!(harness.signing_record, expected);

    harness.resume_disk();
    harness.run_for_ms(1_000);
    assert!(harness.readiness.may_report_chain());
}
