//! Block adoption on the live path, in catch-up and in replay.

use std::sync::Arc;

use surge_consensus::{testing::*, *};
use surge_core::ChainPoint;
use surge_ledger::ProtocolVersion;
use surge_protocol::chain::ChainMessage;
use surge_protocol::votes::VoteMessage;

use crate::harness::Harness;

type CreateCertificate = fn(&TestNetwork, &Committee, VoteSubject) -> Certificate;

const EXACT_QUORUM: CreateCertificate =
    |network, committee, subject| network.create_certificate(committee, subject, 0..2);

/// Sends a block that announces an EB, and returns an unsent child that commits it.
fn forge_commit(
    harness: &mut Harness,
    funds: std::ops::Range<usize>,
    create_certificate: CreateCertificate,
) -> ForgedBlock {
    let data = harness.create_endorser_block(funds);
    let anchor = harness.forge_announcement(&data, None);
    harness.send_block(&anchor);
    let (announcement, tip) = (anchor.header.announcement().unwrap(), harness.get_tip());
    let network = &harness.network;
    let certificate = create_certificate(
        network,
        &tip.praos.context().committee,
        VoteSubject::EndorserBlock(announcement.id()),
    );
    let content = BlockContent {
        min_slot: tip.slot
            + network
                .config
                .count_slots(network.config.lane.min_commit_age_ms),
        commits: vec![(
            EbCommit {
                announcement,
                certificate,
            },
            EbInput::Data(data),
        )],
        ..BlockContent::default()
    };
    harness.forge_block(&tip, content)
}

#[test]
fn verified_certificate_vouches_only_for_an_identical_one() {
    let forged: CreateCertificate = |network, committee, subject| Certificate {
        signature: network
            .create_certificate(committee, subject, 0..1)
            .signature,
        ..EXACT_QUORUM(network, committee, subject)
    };
    for (create_certificate, is_valid) in [(EXACT_QUORUM, true), (forged, false)] {
        let mut harness = Harness::new(ChainRule::Pipelined);
        let block = forge_commit(&mut harness, 0..5, create_certificate);
        let subject = VoteSubject::EndorserBlock(block.body.commits()[0].announcement.id());
        let committee = harness.get_tip().praos.context().committee.clone();
        let certificate = EXACT_QUORUM(&harness.network, &committee, subject);
        harness.send_message(VoteMessage::Certificate {
            subject,
            certificate,
        });
        assert_eq!(harness.get_metric("ebs_certified_total", None), 1);
        harness.send_block(&block);
        harness.run_for_ms(3_000);
        assert_eq!(harness.get_tip().hash == block.header.hash(), is_valid);
    }
}

#[test]
fn only_a_certificate_of_75_percent_is_adopted_live_or_in_catch_up() {
    let cases: [(CreateCertificate, bool); 5] = [
        (EXACT_QUORUM, true),
        (
            |network, committee, subject| network.create_certificate(committee, subject, 0..1),
            false,
        ),
        (
            |network, committee, subject| Certificate {
                signers: network.create_certificate(committee, subject, 0..4).signers,
                ..network.create_certificate(committee, subject, 0..1)
            },
            false,
        ),
        (
            |network, committee, subject| {
                let certificate = EXACT_QUORUM(network, committee, subject);
                let mut signers = Bitmap::new(9);
                certificate
                    .signers
                    .iter_ones()
                    .for_each(|seat| signers.set(seat));
                Certificate {
                    signers,
                    ..certificate
                }
            },
            false,
        ),
        (
            |network, _, subject| {
                let other = TestNetwork::new(ChainRule::Pipelined, &[1, 2, 4, 3]);
                network.create_certificate(
                    &other.genesis_block.praos.context().committee,
                    subject,
                    1..4,
                )
            },
            false,
        ),
    ];
    for chain_rule in [ChainRule::Cip164, ChainRule::Pipelined] {
        for (create_certificate, is_valid) in cases {
            let mut harness = Harness::new(chain_rule);
            let block = forge_commit(&mut harness, 0..10, create_certificate);
            harness.send_block(&block);
            for _ in ["live", "catch-up"] {
                harness.run_for_ms(6_000);
                assert_eq!(harness.get_tip().height, 1 + u64::from(is_valid));
                assert_eq!(
                    harness.get_metric("invalid_blocks_total", None),
                    u64::from(!is_valid)
                );
                harness.restart_node(false, ChainPoint::from(&block.header));
            }
        }
    }
}

#[test]
fn node_extends_the_other_chain_and_restarts_after_an_invalid_certificate() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let invalid = forge_commit(&mut harness, 0..10, |network, committee, _| {
        EXACT_QUORUM(
            network,
            committee,
            VoteSubject::EndorserBlock(AnnouncementId::default()),
        )
    });
    harness.send_block(&invalid);
    let sibling = harness.forge_block(&harness.get_tip(), BlockContent::default());
    harness.send_block(&sibling);
    assert_eq!(harness.get_metric("invalid_blocks_total", None), 1);
    assert_eq!(harness.get_tip().hash, sibling.header.hash());
    harness.restart_node(true, ChainPoint::from(&sibling.header));
    harness.run_for_ms(4_000);
    assert!(harness.readiness.may_sign());
    assert_eq!(harness.get_tip().hash, sibling.header.hash());
}

#[test]
fn live_restarted_and_fresh_nodes_agree_after_skipped_ebs_and_a_rollback() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let skipped = harness.forge_announcement(&harness.create_endorser_block(0..10), None);
    harness.send_block(&skipped);
    let committed = forge_commit(&mut harness, 10..20, EXACT_QUORUM);
    harness.send_block(&committed);
    let orphan = forge_commit(&mut harness, 20..30, EXACT_QUORUM);
    let mut parent = harness.get_tip();
    harness.send_block(&orphan);
    assert_eq!(harness.get_tip().hash, orphan.header.hash());
    for _ in 0..2 {
        let block = harness.forge_block(&parent, BlockContent::default());
        harness.send_block(&block);
        parent = harness.network.apply_block(&parent, &block).unwrap();
    }

    let is_unspent = |index: usize| {
        harness
            .get_tip()
            .ledger
            .get_output(&harness.network.funds[index].0)
            .is_some()
    };
    assert_eq!([0, 10, 20].map(is_unspent), [true, false, true]);
    let list_state_hashes = |harness: &Harness| {
        harness
            .view
            .unconfirmed
            .iter()
            .map(|block| block.state_hash)
            .collect::<Vec<_>>()
    };
    let expected = list_state_hashes(&harness);
    assert_eq!(expected.last(), Some(&parent.state_hash));
    for keeps_disk in [true, false] {
        harness.restart_node(keeps_disk, ChainPoint::from(&*parent));
        harness.run_for_ms(10_000);
        assert_eq!(list_state_hashes(&harness), expected);
    }
}

#[test]
fn claim_of_a_longer_chain_without_headers_does_not_unsync_a_node() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    harness.send_message(ChainMessage::Tip(ChainPoint {
        height: u64::MAX,
        hash: BlockHash::default(),
    }));
    harness.send_message(ChainMessage::GetHeaders {
        from_height: u64::MAX,
        target: BlockHash::default(),
    });
    harness.run_for_ms(20_000);
    assert!(harness.readiness.may_sign());
}

#[test]
fn restart_applies_a_stored_eb_without_its_bundles() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let committed = forge_commit(&mut harness, 0..10, EXACT_QUORUM);
    harness.send_block(&committed);
    let expected = harness.get_tip().state_hash;
    let is_body = |key: &surge_core::ObjectKey| matches!(key, surge_core::ObjectKey::Body(_));
    harness.disk.objects.retain(|key, _| is_body(key));
    harness.restart_node(true, ChainPoint::from(&committed.header));
    harness.run_for_ms(100);
    assert_eq!(harness.get_tip().state_hash, expected);
    assert!(harness.disk.objects.keys().all(is_body));
}

#[test]
fn requests_for_the_tip_are_rate_limited() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    for expected_count in [8, 1] {
        harness.chain_messages.clear();
        (0..100).for_each(|_| harness.send_message(ChainMessage::GetTip));
        assert_eq!(harness.chain_messages.len(), expected_count);
        harness.run_for_ms(1_000);
    }
}

fn get_advertised_tip(harness: &Harness) -> ChainPoint {
    let mut messages = harness.chain_messages.iter().rev();
    let tip = messages.find_map(|(_, message)| match message {
        ChainMessage::Tip(tip) => Some(*tip),
        _ => None,
    });
    tip.unwrap()
}

#[test]
fn withheld_data_delays_adoption_only_if_execution_is_not_deferred() {
    for (chain_rule, version, adopted_height) in [
        (ChainRule::Pipelined, ProtocolVersion::V2, 2),
        (ChainRule::Pipelined, ProtocolVersion::V1, 1),
        (ChainRule::Cip164, ProtocolVersion::V2, 1),
    ] {
        let mut harness =
            Harness::with_genesis(chain_rule, |genesis| genesis.reset_to_version(version));
        let data = harness.create_endorser_block(0..10);
        let blocks = harness
            .network
            .commit_endorser_block(&harness.get_tip(), &data, &[]);
        harness.run_until(harness.network.config.get_slot_start(blocks[1].slot));
        harness.serve_blocks(&blocks);
        harness.send_message(ChainMessage::Tip(ChainPoint::from(&*blocks[1])));
        harness.run_for_ms(1_500);
        assert_eq!(get_advertised_tip(&harness).height, adopted_height);
        assert_eq!(harness.get_tip().height, 1);
        harness.serve_endorser_block(&data);
        harness.run_for_ms(5_000);
        assert_eq!(harness.get_tip().hash, blocks[1].hash);
    }
}

#[test]
fn pool_forges_empty_blocks_on_an_unexecuted_parent() {
    let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        genesis.ledger.pools[3].stake = 10_000_000
    });
    let data = harness.create_endorser_block(0..10);
    let blocks = harness
        .network
        .commit_endorser_block(&harness.get_tip(), &data, &[]);
    let keys = harness.network.get_pool_keys(3);
    let (config, executed) = (harness.network.config.clone(), harness.get_tip());
    let is_leader = |slot: &u64| {
        evaluate_leadership(
            &config,
            executed.praos.context(),
            &keys.pool_id,
            &keys.vrf,
            *slot,
        )
        .is_some()
    };
    // The blocks arrive 10 slots before the pool leads, and must not be from the future then.
    let slot = (config.get_slot(harness.now).max(blocks[1].slot) + 10..)
        .find(is_leader)
        .unwrap();
    // A clock problem keeps the pool from forging a rival block until then.
    for (is_present, end_slot) in [(true, slot - 11), (false, slot - 10)] {
        let problem = surge_core::Problem::ClockStep;
        harness.handle_event(surge_protocol::Event::HostProblem {
            problem,
            is_present,
        });
        harness.run_until(config.get_slot_start(end_slot));
    }
    harness.serve_blocks(&blocks);
    harness.send_message(ChainMessage::Tip(ChainPoint::from(&*blocks[1])));
    harness.run_until(config.get_slot_start(slot + 1));
    assert_eq!(get_advertised_tip(&harness).height, 3);
    assert_eq!(harness.get_metric("lag_empty_blocks_total", None), 1);
    assert_eq!(harness.get_tip().hash, blocks[0].hash);
}

#[test]
fn node_extends_a_void_block_and_names_its_pool() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let blocks = [2, 1].map(|payment_count| {
        let content = BlockContent {
            transactions: vec![harness.network.create_payment(0); payment_count],
            ..BlockContent::default()
        };
        let block = harness.forge_block(&harness.get_tip(), content);
        harness.send_block(&block);
        block
    });
    let pool = blocks[0].header.issuer().to_string();
    for keeps_disk in [true, false, true] {
        let id = harness.network.create_payment(0).id();
        assert_eq!(harness.view.find_transaction(&id).unwrap().height, 2);
        assert_eq!(harness.get_metric("void_blocks_total", Some(&pool)), 1);
        harness.restart_node(keeps_disk, ChainPoint::from(&blocks[1].header));
        harness.run_for_ms(6_000);
    }
}

/// Returns a chain from genesis whose block 6 begins epoch 2, and the EB that epoch 0 commits.
fn create_withheld_epochs() -> (Harness, Vec<Arc<AppliedBlock>>, Arc<EbData>) {
    const EPOCH_SLOTS: u64 = 1_000;
    let harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        genesis.consensus.confirmation_depth = 5;
        genesis.consensus.epoch_length_slots = EPOCH_SLOTS;
    });
    let (network, mut blocks) = (harness.network.clone(), vec![harness.get_tip()]);
    // Epochs 0 and 1 each commit an EB that the peer withholds.
    let [first_eb, _] = [0, 1].map(|epoch| {
        let parent = blocks.last().unwrap().clone();
        let data = network.create_endorser_block(parent.slot, &[network.create_payment(epoch)]);
        blocks.extend(network.commit_endorser_block(&parent, &data, &[]));
        let content = BlockContent {
            min_slot: (epoch as u64 + 1) * EPOCH_SLOTS,
            ..BlockContent::default()
        };
        blocks.push(network.extend_chain(blocks.last().unwrap(), content));
        data
    });
    (harness, blocks, first_eb)
}

#[test]
fn catch_up_fetches_the_next_epoch_before_it_has_executed_the_current_one() {
    let (mut harness, blocks, first_eb) = create_withheld_epochs();
    harness.serve_blocks(&blocks[1..]);
    harness.run_until(harness.network.config.get_slot_start(blocks[6].slot));
    harness.send_message(ChainMessage::Tip(ChainPoint::from(&*blocks[6])));
    harness.run_for_ms(3_000);
    assert_eq!(get_advertised_tip(&harness).height, 5);
    harness.serve_endorser_block(&first_eb);
    harness.run_for_ms(5_000);
    assert_eq!(harness.get_tip().height, 4);
    assert_eq!(get_advertised_tip(&harness).height, 6);
}

#[test]
fn a_lag_of_less_than_an_epoch_does_not_delay_adoption_in_the_next_epoch() {
    let (mut harness, blocks, first_eb) = create_withheld_epochs();
    let network = harness.network.clone();
    harness.run_until(network.config.get_slot_start(blocks[5].slot));
    harness.serve_blocks(&blocks[1..=5]);
    harness.send_message(ChainMessage::Tip(ChainPoint::from(&*blocks[5])));
    harness.run_for_ms(3_000);
    assert_eq!(get_advertised_tip(&harness).height, 5);
    harness.serve_endorser_block(&first_eb);

    harness.run_until(network.config.get_slot_start(blocks[6].slot));
    harness.send_message(ChainMessage::Header(blocks[6].header.clone().unwrap()));
    harness.serve_blocks(&blocks[6..]);
    harness.run_for_ms(3_000);
    assert_eq!(harness.get_tip().height, 4);
    assert_eq!(get_advertised_tip(&harness).height, 6);
}

#[test]
fn withheld_data_does_not_delay_the_adoption_of_a_long_fork() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let genesis = harness.get_tip();
    let data = harness.create_endorser_block(0..10);
    let mut fork = Vec::from(harness.network.commit_endorser_block(&genesis, &data, &[]));
    let own_chain = harness.create_fork(&genesis, 50);
    harness.announce_tip(&own_chain[49]);
    assert_eq!(harness.get_tip().height, 50);

    harness.serve_blocks(&fork);
    fork.extend(harness.create_fork(&fork[1], 49));
    harness.announce_tip(&fork[50]);
    harness.run_for_ms(10_000);
    assert_eq!(get_advertised_tip(&harness).hash, fork[50].hash);
}

#[test]
fn execution_waits_for_a_running_validation_instead_of_repeating_it() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    harness.held_validations = Some(Vec::new());
    let commit = forge_commit(&mut harness, 0..10, EXACT_QUORUM);
    harness.send_block(&commit);
    harness.run_for_ms(1_000);
    assert_eq!(harness.get_tip().hash, commit.header.parent_hash);

    let [job] = harness.held_validations.take().unwrap().try_into().unwrap();
    let result = surge_protocol::testing::run_job(&harness.disk, job);
    harness.handle_event(surge_protocol::Event::JobFinished(result));
    assert_eq!(harness.get_tip().hash, commit.header.hash());
    assert!(!harness.job_names.contains(&"validate_eb"));
}
