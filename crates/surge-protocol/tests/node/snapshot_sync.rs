//! Catch-up from a snapshot.

use std::{sync::Arc, time::Duration};

use surge_consensus::{testing::*, *};
use surge_core::{Admission, AdmissionStatus, ChainPoint, Problem, Store};
use surge_crypto::{Hash32, codec};
use surge_ledger::{Datum, Output, ProtocolVersion, Value, VerifiedTransaction};
use surge_protocol::{
    Message,
    chain::ChainMessage,
    diffusion::{DiffusionMessage, SnapshotMessage},
    sync::SyncMessage,
};

use crate::{
    catch_up::refuse_bundles,
    confirmation::{certify_link, create_proof},
    harness::{Harness, create_status},
};

const SNAPSHOT_HEIGHT: usize = 3;

struct Fixture {
    harness: Harness,
    /// From height 1. The second commits `payments`.
    blocks: Vec<Arc<AppliedBlock>>,
    payments: Vec<Arc<VerifiedTransaction>>,
    /// The round of the next finalized checkpoint.
    round: Round,
}

impl Fixture {
    /// Creates a chain that the node cannot replay, because its peer sends no bundle.
    fn new() -> Self {
        Self::with_chain(ProtocolVersion::LATEST, 1)
    }

    fn with_chain(version: ProtocolVersion, confirmation_depth: u64) -> Self {
        let harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
            genesis.reset_to_version(version);
            genesis.consensus.confirmation_depth = confirmation_depth;
        });
        let data = harness.create_endorser_block(0..20);
        Self::with_endorser_block(harness, data)
    }

    fn with_endorser_block(mut harness: Harness, data: Arc<EbData>) -> Self {
        let mut blocks = harness
            .network
            .commit_endorser_block(&harness.get_tip(), &data, &[])
            .to_vec();
        for index in 1..3 {
            blocks.push(
                harness
                    .network
                    .extend_chain(&blocks[index], BlockContent::default()),
            );
        }
        harness.edit_reply = refuse_bundles;
        harness.serve_endorser_block(&data);
        harness.settings.snapshot_threshold = Duration::ZERO;
        harness.run_for_ms(110_000);
        let payments = data.iter_transactions().cloned().collect();
        Self {
            round: harness.network.config.get_round(harness.now),
            harness,
            blocks,
            payments,
        }
    }

    fn offer_snapshot(&mut self) {
        self.offer_chain(&self.blocks.clone());
    }

    /// Restarts the node, lets its peer serve `blocks`, and justifies the snapshot's block.
    fn offer_chain(&mut self, blocks: &[Arc<AppliedBlock>]) {
        self.harness.serve_chain(blocks);
        self.harness
            .restart_node(true, ChainPoint::from(&*self.blocks[SNAPSHOT_HEIGHT]));
        self.send_certificate(1, SNAPSHOT_HEIGHT);
    }

    fn finalize_height(&mut self, height: usize) {
        self.send_certificate(height, height);
    }

    fn send_certificate(&mut self, source_height: usize, target_height: usize) {
        let link = CheckpointLink {
            source: Checkpoint::from_block(&self.blocks[source_height - 1], self.round),
            target: Checkpoint::from_block(&self.blocks[target_height - 1], self.round + 1),
            nominee: None,
        };
        self.round += 1;
        let certificate = certify_link(&self.harness.network, link, 0..2);
        self.harness.send_message(create_status(Some(certificate)));
        self.harness.run_for_ms(5_000);
    }

    fn assert_replay_succeeds(&mut self) {
        self.harness.run_for_ms(30_000);
        assert_eq!(
            self.harness.get_tip().state_hash,
            self.blocks[SNAPSHOT_HEIGHT].state_hash
        );
        assert_eq!(self.harness.get_metric("skipped_blocks_total", None), 0);
        assert!(self.harness.get_metric("snapshot_failures_total", None) > 0);
    }
}

#[test]
fn snapshot_is_adopted_once_a_checkpoint_covers_its_state_hash() {
    ProtocolVersion::iter_supported().for_each(check_snapshot_adoption);
}

fn check_snapshot_adoption(version: ProtocolVersion) {
    let mut fixture = Fixture::with_chain(version, 1);
    fixture.offer_snapshot();
    assert!(fixture.harness.job_names.contains(&"restore_snapshot"));
    assert!(fixture.harness.get_tip().height <= 1);

    fixture.finalize_height(SNAPSHOT_HEIGHT + 1);
    let Fixture {
        harness,
        blocks,
        payments,
        ..
    } = &mut fixture;
    assert_eq!(
        harness.view.confirmed.hash,
        blocks[SNAPSHOT_HEIGHT - 1].hash
    );
    assert_eq!(
        harness.get_tip().state_hash,
        blocks[SNAPSHOT_HEIGHT].state_hash
    );
    let child = harness.create_fork(&blocks[SNAPSHOT_HEIGHT], 1);
    harness.announce_tip(&child[0]);
    assert!(harness.readiness.may_sign());
    assert_eq!(harness.disk.history_gap.first_height(), Some(2));
    assert_eq!(
        harness
            .disk
            .get_confirmed_block(2)
            .unwrap()
            .unwrap()
            .state_hash,
        blocks[1].state_hash
    );

    harness.edit_reply = Some;
    harness.run_for_ms(20_000);
    assert!(harness.disk.has_complete_index().unwrap());
    assert_eq!(harness.disk.locations.len(), payments.len());
    assert_eq!(harness.get_metric("backfill_blocks", None), 0);
}

fn refuse_bodies(message: Message) -> Option<Message> {
    match message {
        Message::Diffusion(DiffusionMessage::Chunks(surge_core::ObjectKey::Body(_), _)) => None,
        other => refuse_bundles(other),
    }
}

/// The snapshot's own block is skipped too.
#[test]
fn skipped_block_needs_a_valid_certificate() {
    for (height, signer_count, is_valid) in [(2, 1, false), (3, 1, false), (3, 2, true)] {
        let mut fixture = Fixture::new();
        let (network, blocks) = (&fixture.harness.network, &mut fixture.blocks);
        let (context, mut commit) = (
            blocks[0].praos.context().clone(),
            blocks[1].body.commits()[0].clone(),
        );
        let subject = VoteSubject::EndorserBlock(commit.announcement.id());
        commit.certificate =
            network.create_certificate(&context.committee, subject, 0..signer_count);
        let content = BlockContent {
            commits: vec![(
                commit,
                EbInput::Validated(blocks[1].endorser_blocks[0].eb.clone()),
            )],
            min_slot: blocks[1].slot,
            ..BlockContent::default()
        };
        blocks.truncate(1);
        while blocks.len() <= SNAPSHOT_HEIGHT {
            let parent = blocks.last().unwrap();
            let content = Some(content.clone()).filter(|_| parent.height + 1 == height);
            let ForgedBlock {
                header,
                body,
                inputs,
            } = network.forge_block(parent, content.unwrap_or_default());
            // The quorum that finalizes this chain does not verify the certificate.
            let anchor = network.create_anchor(&header);
            let block = adopt_block(&network.config, parent.anchors(), anchor, body, &[Some(1)]);
            blocks.push(execute_block(&network.config, parent, &block.unwrap(), &inputs).unwrap());
        }
        fixture.harness.edit_reply = refuse_bodies;
        fixture.offer_snapshot();
        fixture.finalize_height(SNAPSHOT_HEIGHT + 1);
        let harness = &mut fixture.harness;
        assert_eq!(harness.view.confirmed.height, SNAPSHOT_HEIGHT as Height);

        harness.edit_reply = Some;
        harness.run_for_ms(20_000);
        assert_eq!(
            harness.disk.history_gap.first_height(),
            Some(height).filter(|_| !is_valid)
        );
        assert_eq!(harness.disk.locations.is_empty(), !is_valid);
        let problems = harness.readiness.problems();
        assert_eq!(
            problems.contains(&Problem::InvalidHistory(height)),
            !is_valid
        );
    }
}

#[test]
fn peer_creates_no_snapshot_of_a_block_that_is_too_shallow_for_a_checkpoint() {
    let mut fixture = Fixture::with_chain(ProtocolVersion::LATEST, 2);
    fixture.offer_snapshot();
    assert!(!fixture.harness.job_names.contains(&"decode_snapshot_index"));
}

#[test]
fn replay_resumes_during_an_attempt_once_a_round_has_no_checkpoint() {
    let mut fixture = Fixture::with_chain(ProtocolVersion::V1, 1);
    fixture.offer_snapshot();
    fixture.finalize_height(SNAPSHOT_HEIGHT);
    let (harness, round) = (&mut fixture.harness, fixture.round);
    harness.edit_reply = Some;
    while harness.get_tip().height <= 1 {
        harness.run_for_ms(1_000);
        assert_eq!(harness.get_metric("snapshot_failures_total", None), 0);
    }
    assert_eq!(harness.network.config.get_round(harness.now), round + 2);
    harness.run_for_ms(5_000);
    assert_eq!(
        harness.get_tip().state_hash,
        fixture.blocks[SNAPSHOT_HEIGHT].state_hash
    );
}

#[test]
fn node_answers_no_client_until_the_block_that_it_skipped_to_is_deep() {
    let mut fixture = Fixture::with_chain(ProtocolVersion::LATEST, 2);
    let (harness, mut blocks) = (&mut fixture.harness, fixture.blocks.clone());
    let last = (harness.network).extend_chain(&blocks[SNAPSHOT_HEIGHT], BlockContent::default());
    blocks.push(last.clone());
    fixture.offer_chain(&blocks);
    fixture.finalize_height(SNAPSHOT_HEIGHT);
    let harness = &mut fixture.harness;
    assert_eq!(
        (harness.view.confirmed.height, harness.get_tip().height),
        (3, 4)
    );
    assert!(!harness.readiness.may_sign());

    harness.send_message(ChainMessage::Tip(ChainPoint::from(&*last)));
    harness.run_for_ms(5_000);
    assert!(harness.readiness.may_sign());
}

#[test]
fn node_skips_to_an_older_block_while_no_quorum_votes() {
    let mut fixture = Fixture::new();
    fixture.round = 1;
    fixture.offer_snapshot();
    fixture.send_certificate(SNAPSHOT_HEIGHT - 1, SNAPSHOT_HEIGHT);
    let gap = &fixture.harness.disk.history_gap;
    assert!(gap.contains(2) && !gap.contains(3));
    assert!(fixture.harness.readiness.may_sign());
}

#[test]
fn admission_that_a_skipped_block_may_include_expires_only_after_the_backfill() {
    let mut fixture = Fixture::new();
    let network = &fixture.harness.network;
    let (landed, loser) = (
        fixture.payments[0].clone(),
        network.sign_transaction(network.begin_payment(1)),
    );
    for transaction in [&landed, &loser] {
        let admission = Admission {
            id: transaction.id(),
            admitted_slot: 0,
            status: AdmissionStatus::Pending,
            bytes: transaction.bytes().clone(),
            conditions: None,
            is_replicated: None,
        };
        fixture
            .harness
            .disk
            .admissions
            .insert(admission.id, admission);
    }
    fixture.offer_snapshot();
    fixture.finalize_height(SNAPSHOT_HEIGHT + 1);
    let harness = &mut fixture.harness;
    let list_statuses = |harness: &Harness| {
        [&landed, &loser]
            .map(|transaction| harness.disk.admissions[&transaction.id()].status.clone())
    };
    harness.run_for_ms(120_000);
    assert!(!harness.disk.has_complete_index().unwrap());
    assert_eq!(
        list_statuses(harness),
        [AdmissionStatus::Pending, AdmissionStatus::Pending]
    );

    harness.edit_reply = Some;
    harness.run_for_ms(30_000);
    assert!(harness.disk.locations.contains_key(&landed.id()));
    let statuses = list_statuses(harness);
    assert!(
        matches!(&statuses, [AdmissionStatus::Pending, AdmissionStatus::Expired(expiry)] if expiry.is_final),
        "{statuses:?}"
    );
}

#[test]
fn consistent_snapshot_of_an_invalid_state_is_rejected() {
    let mut fixture = Fixture::new();
    let mut blocks = fixture.blocks.clone();
    let block = Arc::make_mut(&mut blocks[SNAPSHOT_HEIGHT - 1]);
    let network = &fixture.harness.network;
    block.ledger = network.genesis_block.ledger.clone();
    let result = AppliedBlock::restore(&network.config, block.get_summary(), &block.ledger);
    let Err(RestoreError::StateHash { actual, .. }) = result else {
        panic!("the ledger is unchanged");
    };
    block.state_hash = actual;
    fixture.offer_chain(&blocks);
    fixture.finalize_height(SNAPSHOT_HEIGHT + 1);
    let harness = &mut fixture.harness;
    assert_eq!(harness.get_metric("peer_bans_total", None), 1);
    harness.edit_reply = Some;
    harness.connect_other_pool((&*blocks[SNAPSHOT_HEIGHT]).into());
    fixture.assert_replay_succeeds();
}

#[test]
fn snapshot_of_an_earlier_checkpoint_is_authenticated_by_a_requested_proof() {
    let mut fixture = Fixture::new();
    let (harness, blocks) = (&mut fixture.harness, &fixture.blocks);
    harness.serve_chain(blocks);
    harness.create_snapshot(&blocks[1]);
    let proof = create_proof(&harness.network, &blocks[1], 1, 2);
    fixture.offer_snapshot();
    fixture.finalize_height(SNAPSHOT_HEIGHT);
    let harness = &mut fixture.harness;
    assert!(harness.job_names.contains(&"restore_snapshot") && harness.disk.history_gap.is_empty());
    harness.server_disk.finalized.insert(2, proof);
    harness.run_for_ms(2_000);
    assert!(harness.disk.history_gap.contains(2) && !harness.disk.history_gap.contains(3));
}

#[test]
fn stalled_replay_falls_back_to_a_snapshot_below_the_threshold() {
    let mut fixture = Fixture::new();
    fixture.harness.settings.snapshot_threshold = Duration::from_secs(3_600);
    fixture.offer_snapshot();
    fixture.finalize_height(SNAPSHOT_HEIGHT);
    fixture.harness.run_for_ms(20_000);
    assert_eq!(
        fixture.harness.get_tip().state_hash,
        fixture.blocks[SNAPSHOT_HEIGHT].state_hash
    );
    fixture.harness.run_for_ms(600_000);
    assert!(
        fixture
            .harness
            .readiness
            .problems()
            .contains(&Problem::BackfillStalled(2))
    );
}

#[test]
fn void_body_is_backfilled_without_its_transactions_and_cannot_be_denied() {
    for (version, is_denied) in [(3, false), (3, true), (4, false), (4, true)] {
        let mut fixture = Fixture::with_chain(ProtocolVersion(version), 1);
        let network = &fixture.harness.network;
        let transactions = vec![network.create_payment(30), fixture.payments[0].clone()];
        fixture.blocks[1] = network.extend_chain(
            &fixture.blocks[0],
            BlockContent {
                transactions,
                min_slot: fixture.blocks[1].slot,
                commits: vec![(
                    fixture.blocks[1].body.commits()[0].clone(),
                    EbInput::Validated(fixture.blocks[1].endorser_blocks[0].eb.clone()),
                )],
                ..BlockContent::default()
            },
        );
        for index in 2..4 {
            fixture.blocks[index] =
                network.extend_chain(&fixture.blocks[index - 1], BlockContent::default());
        }
        fixture.offer_snapshot();
        if is_denied {
            fixture.harness.edit_reply = |mut message| {
                if let Message::Sync(SyncMessage::Links { links, .. }) = &mut message {
                    links
                        .iter_mut()
                        .for_each(|link| link.outcome.is_void = false);
                }
                refuse_bundles(message)
            };
        }
        fixture.finalize_height(SNAPSHOT_HEIGHT);
        let harness = &mut fixture.harness;
        assert_eq!(
            harness.get_metric("peer_bans_total", None),
            u64::from(is_denied)
        );
        assert_eq!(harness.disk.history_gap.contains(2), !is_denied);
        harness.edit_reply = Some;
        harness.run_for_ms(20_000);
        assert!(harness.disk.has_complete_index().unwrap());
        if !is_denied {
            let entry = harness.disk.get_confirmed_block(2).unwrap().unwrap();
            assert_eq!(entry.get_outcome(), fixture.blocks[1].get_outcome());
        }
        let endorsed = fixture
            .payments
            .iter()
            .filter(|_| version == 4 && !is_denied);
        assert_eq!(
            std::collections::BTreeSet::from_iter(harness.disk.locations.keys().copied()),
            endorsed.map(|payment| payment.id()).collect()
        );
    }
}

#[test]
fn withheld_snapshot_only_delays_the_replay() {
    let mut fixture = Fixture::new();
    fn refuse_parts(message: Message) -> Option<Message> {
        Some(match message {
            Message::Diffusion(DiffusionMessage::Snapshot(SnapshotMessage::Part(key, _))) => {
                DiffusionMessage::BundlesUnavailable(vec![key.into()]).into()
            }
            other => other,
        })
    }
    fixture.harness.edit_reply = |message| refuse_parts(message).and_then(refuse_bundles);
    fixture.offer_snapshot();
    fixture.finalize_height(SNAPSHOT_HEIGHT + 1);
    fixture.harness.edit_reply = refuse_parts;
    fixture.assert_replay_succeeds();
}

#[test]
fn invalid_page_or_chunk_bans_its_sender() {
    fn corrupt_parts<const MIN_INDEX: u32>(mut message: Message) -> Option<Message> {
        if let Message::Diffusion(DiffusionMessage::Snapshot(SnapshotMessage::Part(key, bytes))) =
            &mut message
            && key.index >= MIN_INDEX
        {
            bytes.truncate(bytes.len() - 1);
        }
        refuse_bundles(message)
    }
    for (edit_reply, has_index) in [
        (corrupt_parts::<0> as fn(_) -> _, false),
        (corrupt_parts::<1>, true),
    ] {
        let mut fixture = Fixture::new();
        fixture.harness.edit_reply = edit_reply;
        fixture.offer_snapshot();
        assert_eq!(
            fixture.harness.job_names.contains(&"decode_snapshot_index"),
            has_index
        );
        assert_eq!(fixture.harness.get_metric("peer_bans_total", None), 1);
    }
}

#[test]
fn body_with_an_out_of_order_commit_needs_no_eb_in_replay_or_backfill() {
    for uses_snapshot in [false, true] {
        let mut fixture = Fixture::new();
        let (network, parent) = (&fixture.harness.network, &fixture.blocks[1]);
        // A certified sibling of the committed EB, whose data no node has.
        let data = fixture.harness.create_endorser_block(30..35);
        let announcement = Announcement {
            index: 1,
            proposal: network.create_proposal(&data),
            ..parent.body.commits()[0].announcement.clone()
        };
        let subject = VoteSubject::EndorserBlock(announcement.id());
        let commit = EbCommit {
            certificate: network.create_certificate(
                &parent.praos.context().committee,
                subject,
                0..3,
            ),
            announcement,
        };
        let content = BlockContent {
            min_slot: parent.slot
                + network
                    .config
                    .count_slots(network.config.initial_timing.follow_up_interval_ms),
            commits: vec![(commit, EbInput::Data(data))],
            ..BlockContent::default()
        };
        fixture.blocks[2] = network.extend_chain(parent, content);
        fixture.blocks[3] = network.extend_chain(&fixture.blocks[2], BlockContent::default());
        assert!(fixture.blocks[2].is_void());
        if !uses_snapshot {
            fixture.harness.settings.snapshot_threshold = Duration::from_secs(86_400);
            fixture.harness.edit_reply = Some;
        }
        fixture.offer_snapshot();
        fixture.finalize_height(SNAPSHOT_HEIGHT + 1);
        let harness = &mut fixture.harness;
        harness.edit_reply = Some;
        harness.run_for_ms(20_000);
        assert_eq!(
            harness.get_metric("skipped_blocks_total", None) > 0,
            uses_snapshot
        );
        assert_eq!(harness.get_tip().state_hash, fixture.blocks[3].state_hash);
        assert_eq!(harness.get_metric("backfill_blocks", None), 0);
        assert_eq!(
            harness
                .disk
                .get_confirmed_block(3)
                .unwrap()
                .unwrap()
                .void_ebs,
            Some(Vec::new())
        );
    }
}

/// Creates a payment whose output has an incompressible datum of 850 B.
pub fn create_datum_payment(network: &TestNetwork, fund_index: usize) -> Arc<VerifiedTransaction> {
    let hashes = (0..25).map(|index| Hash32::digest(&codec::encode(&(fund_index, index))));
    let datum = codec::encode(&Vec::from_iter(hashes));
    let (value, datum) = (Value::from_coin(5_000_000), Some(Datum::Inline(&datum)));
    let output = Output::with_attachments(&network.wallet_address, &value, datum, None);
    network.sign_transaction(
        network
            .begin_payment(fund_index)
            .add_output(output.unwrap()),
    )
}

/// The snapshot has 1.2 MB of incompressible datums, which take two minutes of the link.
#[test]
fn snapshot_of_large_outputs_is_not_abandoned_while_it_fills_the_link() {
    let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        genesis.consensus.confirmation_depth = 1;
    });
    let network = harness.network.clone();
    let payments = Vec::from_iter((0..1_500).map(|index| create_datum_payment(&network, index)));
    let bundles = payments
        .chunks(10)
        .map(|chunk| network.create_bundle(0, chunk));
    harness.settings.link_bytes_per_s = 12_000;
    let mut fixture = Fixture::with_endorser_block(harness, select_bundles(bundles.collect()));
    fixture.offer_snapshot();
    fixture.finalize_height(SNAPSHOT_HEIGHT);
    fixture.harness.run_for_ms(170_000);
    assert_eq!(
        fixture.harness.get_metric("snapshot_failures_total", None),
        0
    );
    assert!(fixture.harness.get_metric("skipped_blocks_total", None) > 0);
}

/// Certifies another state hash for height 1, and then finalizes a block that the node cannot replay.
fn create_diverged_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.harness.serve_chain(&fixture.blocks[..1]);
    fixture.harness.announce_tip(&fixture.blocks[0]);
    let mut link = create_proof(
        &fixture.harness.network,
        &fixture.blocks[0],
        fixture.round - 2,
        2,
    )
    .link;
    link.source.state_hash = Some(Hash32::default());
    link.target.state_hash = link.source.state_hash;
    let certificate = certify_link(&fixture.harness.network, link, 0..2);
    fixture
        .harness
        .send_message(create_status(Some(certificate)));
    fixture.harness.run_for_ms(100);
    assert!(
        fixture
            .harness
            .readiness
            .problems()
            .contains(&Problem::StateHashMismatch)
    );

    fixture.harness.serve_chain(&fixture.blocks);
    fixture
        .harness
        .announce_tip(&fixture.blocks[SNAPSHOT_HEIGHT]);
    fixture.send_certificate(2, SNAPSHOT_HEIGHT);
    fixture.harness.run_for_ms(30_000);
    fixture
}

#[test]
fn diverged_node_confirms_no_block_for_a_snapshot() {
    let harness = create_diverged_fixture().harness;
    assert_eq!(harness.view.confirmed.height, 0);
    assert!(!harness.job_names.contains(&"restore_snapshot"));
    assert!(
        harness
            .readiness
            .problems()
            .contains(&Problem::StateHashMismatch)
    );
}

#[test]
fn diverged_node_confirms_no_block_for_a_snapshot_after_a_restart() {
    let Fixture {
        mut harness,
        blocks,
        ..
    } = create_diverged_fixture();
    assert_eq!(harness.view.confirmed.height, 0);
    harness.restart_node(true, ChainPoint::from(&*blocks[SNAPSHOT_HEIGHT]));
    harness.run_for_ms(30_000);
    assert_eq!(
        harness.view.confirmed.height, 0,
        "the node confirmed a block with another state hash"
    );
}

/// No checkpoint names height 1, so only the history hash of the snapshot has the quorum's outcome.
#[test]
fn node_that_diverges_while_it_is_behind_confirms_no_block_and_bans_no_peer() {
    let mut fixture = Fixture::new();
    let (network, blocks) = (&fixture.harness.network, &mut fixture.blocks);
    Arc::make_mut(&mut blocks[0]).state_hash = Hash32::default();
    let commit = (
        blocks[1].body.commits()[0].clone(),
        EbInput::Validated(blocks[1].endorser_blocks[0].eb.clone()),
    );
    let content = BlockContent {
        min_slot: blocks[1].slot,
        commits: vec![commit],
        ..BlockContent::default()
    };
    blocks[1] = network.extend_chain(&blocks[0], content);
    for index in 2..4 {
        blocks[index] = network.extend_chain(&blocks[index - 1], BlockContent::default());
    }
    fixture.harness.serve_chain(&fixture.blocks);
    fixture
        .harness
        .announce_tip(&fixture.blocks[SNAPSHOT_HEIGHT]);
    fixture.finalize_height(SNAPSHOT_HEIGHT);
    let harness = &mut fixture.harness;
    harness.run_for_ms(30_000);
    assert_eq!(
        (harness.view.confirmed.height, harness.get_tip().height),
        (0, 1)
    );
    assert!(
        harness
            .readiness
            .problems()
            .contains(&Problem::StateHashMismatch)
    );
    assert_eq!(harness.get_metric("peer_bans_total", None), 0);
}
