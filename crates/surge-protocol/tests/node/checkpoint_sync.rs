//! A start from a checkpoint, across epochs whose data the only peer has pruned.

use std::{sync::Arc, time::Duration};

use surge_consensus::{testing::*, *};
use surge_crypto::Hash32;

use surge_core::{ChainPoint, ChainView, HistorySource, Problem, Record, Store};
use surge_protocol::{
    Message,
    diffusion::{DiffusionMessage, SnapshotMessage},
    sync::SyncMessage,
};

use crate::{
    confirmation::create_proof,
    harness::{Harness, create_status},
    snapshot_sync::create_datum_payment,
};

const EPOCH_SLOTS: u64 = 1_000;
const BLOCKS_PER_EPOCH: usize = 3;
/// More than the age up to which a node trusts voting keys.
const OLD_EPOCH_COUNT: u64 = 15 * 24 * 3_600 * 8 / EPOCH_SLOTS;

struct Fixture {
    harness: Harness,
    /// From height 1. One of epoch 0 commits `pruned`. The last but one is finalized.
    blocks: Vec<Arc<AppliedBlock>>,
    pruned: Arc<EbData>,
}

impl Fixture {
    fn new(epochs: impl IntoIterator<Item = u64>) -> Self {
        Self::with_headers(epochs, |_| {})
    }

    /// Creates a chain with blocks in epoch 0 and in `epochs`. `edit_header` changes the latter.
    fn with_headers(
        epochs: impl IntoIterator<Item = u64>,
        edit_header: fn(&mut HeaderFields),
    ) -> Self {
        Self::with_prefix(false, epochs, edit_header)
    }

    /// With `has_prefix`, the node can replay enough blocks to confirm the first.
    fn with_prefix(
        has_prefix: bool,
        epochs: impl IntoIterator<Item = u64>,
        edit_header: fn(&mut HeaderFields),
    ) -> Self {
        let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
            genesis.consensus.confirmation_depth = 1;
            genesis.consensus.epoch_length_slots = EPOCH_SLOTS;
        });
        let genesis = harness.get_tip();
        harness.disk.confirmed_blocks.insert(0, (&*genesis).into());
        let mut blocks = Vec::from_iter(has_prefix.then(|| {
            harness
                .network
                .extend_chain(&genesis, BlockContent::default())
        }));
        let (network, pruned) = (&harness.network, harness.create_endorser_block(0..10));
        blocks.extend(network.commit_endorser_block(
            blocks.last().unwrap_or(&genesis),
            &pruned,
            &[],
        ));
        for epoch in epochs
            .into_iter()
            .flat_map(|epoch| [epoch; BLOCKS_PER_EPOCH])
        {
            let content = BlockContent {
                min_slot: epoch * EPOCH_SLOTS,
                ..BlockContent::default()
            };
            let parent = blocks.last().unwrap();
            let mut forged = network.forge_block(parent, content);
            let (mut fields, mut keys) = (
                (*forged.header).clone(),
                network.get_pool_keys(network.find_issuer(&forged.header)),
            );
            edit_header(&mut fields);
            forged.header = Header::sign_fields(&network.config, fields, &mut keys).unwrap();
            blocks.push(network.apply_block(parent, &forged).unwrap());
        }
        Self {
            harness,
            blocks,
            pruned,
        }
    }

    fn get_finalized(&self) -> Arc<AppliedBlock> {
        self.blocks[self.blocks.len() - 2].clone()
    }

    fn get_tip_point(&self) -> ChainPoint {
        (&**self.blocks.last().unwrap()).into()
    }

    /// Moves the clock past the tip, and lets the peer confirm and serve all blocks but that one.
    fn serve_chain(&mut self) {
        let (harness, (tip, confirmed)) = (&mut self.harness, self.blocks.split_last().unwrap());
        let config = harness.network.config.clone();
        harness.now = harness
            .now
            .max(config.get_slot_start(tip.slot) + Duration::from_secs(15));
        harness.replace_server();
        harness.serve_blocks(&self.blocks);
        for block in confirmed {
            let proof = create_proof(
                &harness.network,
                block,
                config.get_round(config.get_slot_start(block.slot)) + 1,
                2,
            );
            (harness.server_disk).write_records(vec![
                Record::Finalized(proof),
                Record::Confirm(block.clone()),
            ]);
        }
        harness.serve_view(ChainView {
            confirmed: confirmed.last().unwrap().clone(),
            unconfirmed: vec![tip.clone()],
        });
    }

    fn start_node(&mut self) {
        self.serve_chain();
        self.harness.restart_node(true, self.get_tip_point());
    }

    /// Returns whether the node reaches the tip within 30 rounds.
    fn catch_up(&mut self) -> bool {
        let (finalized, tip) = (self.get_finalized(), self.get_tip_point());
        (0..30).any(|_| {
            self.harness.finalize_block(&finalized);
            self.harness.run_rounds(1);
            self.harness.get_tip().hash == tip.hash && self.harness.readiness.may_sign()
        })
    }

    fn trust_block(&mut self, height: usize) {
        let (block, settings) = (&*self.blocks[height - 1], &mut self.harness.settings);
        settings.trusted_checkpoint = Some(block.into());
        settings.trusted_committees = Some(CommitteeAnchor::from_block(block));
    }

    fn count_bans(&self) -> u64 {
        self.harness.get_metric("peer_bans_total", None)
    }

    fn assert_history_arrives(&mut self) {
        let harness = &mut self.harness;
        harness.edit_reply = Some;
        harness.serve_endorser_block(&self.pruned);
        harness.run_for_ms(60_000);
        assert!(harness.disk.has_complete_index().unwrap());
        assert_eq!(harness.disk.locations.len(), 10);
        for block in &self.blocks[..self.blocks.len() - 1] {
            let stored = harness.disk.get_confirmed_block(block.height).unwrap();
            assert_eq!(stored.unwrap().to_link(), BlockLink::from_block(block));
        }
    }
}

fn refuse_links(message: Message) -> Option<Message> {
    Some(message).filter(|message| !matches!(message, Message::Sync(SyncMessage::Links { .. })))
}

#[test]
fn node_catches_up_from_pruned_peers_across_two_epoch_boundaries() {
    for boundary_count in [1, 2, 20] {
        let mut fixture = Fixture::new(1..=boundary_count);
        fixture.start_node();
        assert!(fixture.catch_up(), "{boundary_count} boundaries");
        assert_eq!(
            fixture.harness.get_tip().state_hash,
            fixture.blocks.last().unwrap().state_hash
        );
        assert_eq!(
            fixture.harness.get_metric("snapshot_failures_total", None),
            0
        );
        fixture.assert_history_arrives();
    }
}

#[test]
fn node_signs_and_answers_nothing_before_it_has_verified_every_header_since_the_genesis() {
    let mut fixture = Fixture::new(1..=4);
    fixture.start_node();
    fixture.harness.edit_reply = refuse_links;
    let finalized = fixture.get_finalized();
    while !fixture.harness.job_names.contains(&"read_staged_links") {
        fixture.harness.finalize_block(&finalized);
        fixture.harness.run_for_ms(1_000);
    }
    fixture.harness.run_for_ms(5_000);
    assert!(fixture.harness.get_tip().height <= 1);
    assert!(!fixture.harness.readiness.may_sign() && !fixture.harness.readiness.may_report_chain());
    fixture.harness.edit_reply = Some;
    assert!(fixture.catch_up());
}

#[test]
fn history_before_a_trusted_checkpoint_arrives_in_the_background_unless_that_is_off() {
    for fetches_history in [true, false] {
        let mut fixture = Fixture::new(1..=25);
        fixture.trust_block(70);
        fixture.harness.settings.fetches_history = fetches_history;
        fixture.harness.edit_reply = |message| match &message {
            Message::Sync(SyncMessage::Links {
                max_height: ..70, ..
            }) => None,
            _ => Some(message),
        };
        fixture.start_node();
        assert!(fixture.catch_up());
        let disk = &fixture.harness.disk;
        assert!(
            disk.get_confirmed_block(69).unwrap().is_none()
                && disk.get_confirmed_block(70).unwrap().is_some()
        );
        if fetches_history {
            fixture.assert_history_arrives();
            assert!((1..=25).all(|epoch| fixture.harness.disk.get_epoch(epoch).unwrap().is_some()));
        } else {
            fixture.harness.edit_reply = Some;
            fixture.harness.run_for_ms(60_000);
            assert!(
                fixture
                    .harness
                    .disk
                    .get_confirmed_block(69)
                    .unwrap()
                    .is_none()
            );
            assert_eq!(fixture.harness.get_metric("backfill_blocks", None), 0);
        }
    }
}

#[test]
fn node_with_a_recent_confirmed_block_needs_no_header_of_a_long_outage() {
    let mut fixture = Fixture::with_prefix(true, 1..=40, |_| {});
    // The links would take over 4 s of this link.
    fixture.harness.settings.link_bytes_per_s = 25_000;

    fixture.start_node();
    let (harness, first) = (&mut fixture.harness, &fixture.blocks[0]);
    harness.edit_reply = refuse_links;
    harness.run_for_ms(5_000);
    let proof = harness.server_disk.finalized[&1].clone();
    harness.send_message(create_status(Some(proof)));
    harness.run_for_ms(5_000);
    assert_eq!(harness.view.confirmed.hash, first.hash);
    assert!(fixture.catch_up());
    fixture.assert_history_arrives();
}

#[test]
fn node_follows_no_chain_with_another_block_or_committee_than_its_trusted_checkpoint() {
    for has_other_block in [true, false] {
        let mut fixture = Fixture::new(1..=4);
        fixture.trust_block(7);
        let settings = &mut fixture.harness.settings;
        match has_other_block {
            true => settings.trusted_checkpoint.as_mut().unwrap().hash.0.0[0] ^= 1,
            false => settings.trusted_committees.as_mut().unwrap().hashes[1].0[0] ^= 1,
        }
        fixture.start_node();
        assert!(!fixture.catch_up());
        assert_eq!(
            (fixture.harness.view.confirmed.height, fixture.count_bans()),
            (0, 0)
        );
    }
}

#[test]
fn trusted_checkpoint_that_a_snapshot_contradicts_is_reported_and_retried_with_a_backoff() {
    for (height, has_committees) in [(7, true), (7, false), (8, true)] {
        let mut fixture = Fixture::new(1..=4);
        fixture.trust_block(7);
        let settings = &mut fixture.harness.settings;
        let trusted = settings.trusted_checkpoint.as_mut().unwrap();
        trusted.height = height;
        trusted.hash.0.0[0] ^= u8::from(height == 7);
        settings.trusted_committees.take_if(|_| !has_committees);
        fixture.start_node();
        let (finalized, harness) = (fixture.get_finalized(), &mut fixture.harness);
        let expected = Problem::HistoryConflict(HistorySource::TrustedCheckpoint, height);
        for minute in 0..5 {
            let end_time = harness.now + Duration::from_secs(60);
            while harness.now < end_time {
                harness.finalize_block(&finalized);
                harness.run_rounds(1);
            }
            let problems = harness.readiness.problems();
            assert!(
                problems.contains(&expected),
                "minute {minute}: {problems:?}"
            );
        }
        let failure_count = harness.get_metric("snapshot_failures_total", None);
        assert!((2..=4).contains(&failure_count), "{failure_count} failures");
    }
}

/// Such a chain is what the holder of old voting keys can show: certificates that name other committees than the headers.
#[test]
fn committee_that_the_headers_contradict_is_not_followed() {
    let mut fixture = Fixture::with_headers(1..=4, |header| {
        if header.slot / EPOCH_SLOTS == 2 {
            header.next_validators_hash = Some(Hash32::default());
        }
    });
    fixture.start_node();
    assert!(!fixture.catch_up());
    assert_eq!(fixture.harness.get_metric("skipped_blocks_total", None), 0);
    assert!(
        fixture
            .harness
            .disk
            .finalized
            .keys()
            .all(|height| *height <= 5)
    );
}

#[test]
fn from_an_old_anchor_a_header_of_each_epoch_must_name_the_next_committee() {
    let remove_attestations: fn(&mut HeaderFields) = |header| header.next_validators_hash = None;
    for (last_epoch, edit_header, is_followed) in [
        (4, remove_attestations, true),
        (OLD_EPOCH_COUNT, remove_attestations, false),
        (OLD_EPOCH_COUNT, |_| {}, true),
    ] {
        for is_trusted in [false, true] {
            let mut fixture = Fixture::with_headers([1, 2, 3, last_epoch], edit_header);
            if is_trusted {
                fixture.trust_block(4);
            }
            fixture.start_node();
            assert_eq!(fixture.catch_up(), is_followed, "epoch {last_epoch}");
        }
    }
}

#[test]
fn from_an_old_anchor_no_old_state_is_adopted() {
    let mut fixture = Fixture::new(1..=4);
    fixture.harness.now =
        (fixture.harness.network.config).get_slot_start(OLD_EPOCH_COUNT * EPOCH_SLOTS);
    fixture.start_node();
    assert!(!fixture.catch_up());
    assert!(!fixture.harness.job_names.contains(&"decode_snapshot_index"));
}

#[test]
fn peer_with_a_false_proof_certificate_or_link_is_banned_and_the_next_one_suffices() {
    let edits: [fn(&mut SyncMessage); 4] = [
        |message| {
            if let SyncMessage::EpochProof {
                part: Some(part), ..
            } = message
            {
                let mut bytes = part.bytes.to_vec();
                *bytes.iter_mut().nth_back(40).unwrap() ^= 1;
                part.bytes = bytes.into();
            }
        },
        |message| {
            if let SyncMessage::Certificate(certificate) = message {
                certificate.link.source.state_hash = Some(Hash32::default());
            }
        },
        |message| {
            if let SyncMessage::Links { links, .. } = message {
                links[5].outcome.state_hash = Hash32::default();
            }
        },
        |message| {
            if let SyncMessage::Links { links, .. } = message {
                links.swap(4, 5);
            }
        },
    ];
    thread_local!(static EDIT: std::cell::Cell<fn(&mut SyncMessage)> = std::cell::Cell::new(|_| {}));
    for edit in edits {
        let mut fixture = Fixture::new(1..=4);
        EDIT.set(edit);
        fixture.harness.edit_reply = |mut message| {
            if let Message::Sync(message) = &mut message {
                EDIT.get()(message);
            }
            Some(message)
        };
        fixture.start_node();
        assert!(!fixture.catch_up());
        assert_eq!(fixture.count_bans(), 1);
        fixture.harness.edit_reply = Some;
        fixture.harness.connect_other_pool(fixture.get_tip_point());
        assert!(fixture.catch_up());
    }
}

/// The state has 400 kB of incompressible datums.
#[test]
fn download_resumes_after_a_restart_although_the_peer_offers_a_newer_block() {
    let mut fixture = Fixture::new([]);
    let network = fixture.harness.network.clone();
    let create_payment = |index| create_datum_payment(&network, index);
    let extend_chain = |blocks: &mut Vec<Arc<AppliedBlock>>, block_count| {
        for _ in 0..block_count {
            let (parent, index) = (blocks.last().unwrap(), 25 * blocks.len());
            let transactions = Vec::from_iter((index..index + 25).map(create_payment));
            let min_slot = blocks.len() as u64 / 5 * EPOCH_SLOTS;
            blocks.push(network.extend_chain(
                parent,
                BlockContent {
                    transactions,
                    min_slot,
                    ..BlockContent::default()
                },
            ));
        }
    };
    extend_chain(&mut fixture.blocks, 21);
    fixture.start_node();
    fixture.harness.edit_reply = |message| match &message {
        Message::Diffusion(DiffusionMessage::Snapshot(SnapshotMessage::Part(key, _)))
            if key.index % 8 == 7 =>
        {
            None
        }
        _ => Some(message),
    };
    assert!(!fixture.catch_up());
    let first_bytes = std::mem::take(&mut fixture.harness.served_part_bytes);
    assert!(first_bytes > 300_000, "{first_bytes} B");

    extend_chain(&mut fixture.blocks, 1);
    fixture.harness.edit_reply = Some;
    fixture.start_node();
    assert!(fixture.catch_up());
    let second_bytes = fixture.harness.served_part_bytes;
    assert!(second_bytes < 170_000, "{second_bytes} B");
    assert!(
        fixture
            .harness
            .disk
            .list_staged_chunks()
            .unwrap()
            .is_empty()
    );
}

#[test]
fn trusted_checkpoint_at_the_greatest_height_only_keeps_the_node_from_catching_up() {
    let mut fixture = Fixture::new(1..=2);
    fixture.trust_block(4);
    (fixture
        .harness
        .settings
        .trusted_checkpoint
        .as_mut()
        .unwrap())
    .height = Height::MAX;
    fixture.start_node();
    assert!(!fixture.catch_up());
    assert!(!fixture.harness.readiness.may_sign());
}

/// Returns `block` with its true header and history, but with the ledger of the genesis.
fn forge_state(network: &TestNetwork, block: &AppliedBlock) -> Arc<AppliedBlock> {
    let mut forged = block.clone();
    forged.ledger = network.genesis_block.ledger.clone();
    let Err(RestoreError::StateHash { actual, .. }) =
        AppliedBlock::restore(&network.config, forged.get_summary(), &forged.ledger)
    else {
        panic!("the ledger is unchanged");
    };
    forged.state_hash = actual;
    forged.into()
}

#[test]
fn genesis_committee_cannot_vouch_for_the_state_of_a_later_epoch() {
    let mut fixture = Fixture::new([1, 2, OLD_EPOCH_COUNT]);
    fixture.start_node();
    let (network, finalized) = (fixture.harness.network.clone(), fixture.get_finalized());
    let forged = forge_state(&network, &finalized);
    let round = network.config.get_round(fixture.harness.now);
    let [source, target] = [round - 1, round].map(|round| Checkpoint {
        snapshot_index: 0,
        ..Checkpoint::from_block(&forged, round)
    });
    let link = CheckpointLink {
        source,
        target,
        nominee: None,
    };
    let committee = &network.genesis_block.praos.context().committee;
    let certificate = network.create_certificate(committee, VoteSubject::Checkpoint(link), 0..4);
    (fixture.harness.server_disk.finalized)
        .insert(forged.height, CheckpointCertificate { link, certificate });
    fixture.harness.serve_view(ChainView {
        confirmed: forged.clone(),
        unconfirmed: vec![fixture.blocks.last().unwrap().clone()],
    });
    fixture.catch_up();
    assert!(fixture.harness.job_names.contains(&"restore_snapshot"));
    assert_eq!(fixture.count_bans(), 1);
    assert_ne!(fixture.harness.view.confirmed.state_hash, forged.state_hash);
}
