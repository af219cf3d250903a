//! The voting conditions.

use std::{sync::Arc, time::Duration};

use surge_consensus::{testing::*, *};
use surge_core::{ChainPoint, Object};
use surge_ledger::{Output, Value, verify_transaction};
use surge_protocol::{diffusion::DiffusionMessage, votes::VoteMessage};

use crate::harness::{Harness, get_announcement_id};

const PAST_DEADLINE_MS: u64 = 12_000;

pub fn count_abstentions(harness: &Harness, reason: &str) -> u64 {
    harness.get_metric("eb_abstentions_total", Some(reason))
}

/// Returns an EB whose only transaction `corrupt` has changed after it was signed.
fn create_corrupt_block(harness: &Harness, corrupt: fn(&mut Vec<u8>)) -> Arc<EbData> {
    let network = &harness.network;
    let payment = network.sign_transaction(network.begin_payment(0));
    let mut bytes = payment.bytes().to_vec();
    corrupt(&mut bytes);
    let bundle = Bundle::sign(
        &network.config,
        &network.pools[0].keys.node_key,
        0,
        false,
        vec![bytes.into()],
    );
    select_bundles(vec![Arc::new(VerifiedBundle {
        bundle,
        transactions: vec![payment],
    })])
}

#[test]
fn eb_with_an_invalid_transaction_earns_no_vote() {
    let cases: [fn(&Harness) -> Arc<EbData>; 4] = [
        |harness| {
            create_corrupt_block(harness, |bytes| {
                *bytes.iter_mut().nth_back(40).unwrap() ^= 1
            })
        },
        |harness| create_corrupt_block(harness, |bytes| bytes.fill(0xff)),
        |Harness { network, .. }| {
            let output = Output::new(&network.wallet_address, &Value::from_coin(2_000_000_000));
            let overspend = network
                .begin_payment(0)
                .add_output(output)
                .build_with_fee(500_000, &[&network.wallet_key]);
            network.create_endorser_block(0, &[verify_transaction(&overspend.bytes).unwrap()])
        },
        |Harness { network, .. }| {
            network.create_endorser_block(
                0,
                &[
                    network.create_payment(0),
                    network.sign_transaction(network.begin_payment(0)),
                ],
            )
        },
    ];
    for create_data in cases {
        let mut harness = Harness::new(ChainRule::Pipelined);
        let block = harness.forge_announcement(&create_data(&harness), None);
        harness.send_block(&block);
        harness.run_for_ms(PAST_DEADLINE_MS);
        assert_eq!(harness.get_metric("invalid_ebs_total", None), 1);
        assert_eq!(harness.votes, []);
        assert_eq!(harness.get_tip().hash, block.header.hash());
        assert!(
            harness.get_tip().ledger.iter_outputs().eq(harness
                .network
                .genesis_block
                .ledger
                .iter_outputs())
        );
    }
}

#[test]
fn no_vote_follows_a_second_header_of_the_same_election() {
    let cases = [(4, 0, 0), (4, 1_000, 0), (4, 1_100, 1)];
    for (version, delay_ms, expected_vote_count) in cases {
        let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
            genesis.reset_to_version(surge_ledger::ProtocolVersion(version))
        });
        let [first, second] = [0..10, 10..20]
            .map(|funds| harness.diffuse_endorser_block(funds))
            .map(|data| harness.forge_announcement(&data, None));
        harness.send_block(&first);
        harness.run_for_ms(delay_ms);
        harness.send_block(&second);
        harness.run_for_ms(PAST_DEADLINE_MS);
        assert_eq!(
            harness.list_voted_ids(),
            vec![get_announcement_id(&first); expected_vote_count]
        );
        assert_eq!(
            harness.get_metric(
                "equivocations_total",
                Some(&first.header.issuer().to_string())
            ),
            1
        );
    }
}

#[test]
fn two_follow_ups_with_one_index_earn_no_vote() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    harness.send_block(&harness.forge_block(&harness.get_tip(), BlockContent::default()));
    let [first_index, second_index] = [1, 5].map(|age_s| harness.get_follow_up_index(age_s));
    let first_id = harness.send_follow_up(first_index, None, &harness.create_endorser_block(0..5));
    for funds in [5..10, 10..15] {
        harness.send_follow_up(
            second_index,
            Some(first_id),
            &harness.create_endorser_block(funds),
        );
    }
    harness.run_for_ms(PAST_DEADLINE_MS);
    assert_eq!(harness.list_voted_ids(), [first_id]);
    assert_eq!(count_abstentions(&harness, "equivocation"), 2);
}

#[test]
fn voter_with_a_wiped_disk_does_not_vote_for_the_other_header() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let [first, second] = [0..10, 10..20]
        .map(|funds| harness.forge_announcement(&harness.create_endorser_block(funds), None));
    harness.send_block(&first);
    harness.run_for_ms(3_500);
    harness.restart_node(false, ChainPoint::from(&second.header));
    harness.send_block(&second);
    harness.run_for_ms(PAST_DEADLINE_MS);
    assert!(harness.readiness.may_sign());
    assert_eq!(harness.get_tip().hash, second.header.hash());
    assert_eq!(harness.list_voted_ids(), [get_announcement_id(&first)]);
}

#[test]
fn announcement_that_arrives_after_l_hdr_earns_no_vote() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let block = harness.forge_announcement(&harness.create_endorser_block(0..5), None);
    harness.run_until(
        harness.network.config.get_slot_start(block.header.slot) + Duration::from_millis(1_025),
    );
    harness.send_block(&block);
    harness.run_for_ms(PAST_DEADLINE_MS);
    assert_eq!(
        (
            harness.votes.len(),
            count_abstentions(&harness, "late_announcement")
        ),
        (0, 1)
    );
}

#[test]
fn eb_that_repeats_a_transaction_of_its_pending_parent_earns_no_vote() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let parent = harness.forge_announcement(&harness.create_endorser_block(0..5), None);
    harness.send_block(&parent);
    harness.send_follow_up(
        1,
        Some(get_announcement_id(&parent)),
        &harness.create_endorser_block(4..9),
    );
    harness.run_for_ms(PAST_DEADLINE_MS);
    assert_eq!(harness.list_voted_ids(), [get_announcement_id(&parent)]);
    assert_eq!(count_abstentions(&harness, "invalid_eb"), 1);
}

#[test]
fn eb_on_a_branch_that_a_ranking_block_invalidated_earns_no_vote() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let parent = harness.forge_announcement(&harness.create_endorser_block(0..5), None);
    let eb_tip = Some(get_announcement_id(&parent));
    harness.send_block(&parent);
    harness.run_for_ms(4_000);
    let conflict = harness
        .network
        .sign_transaction(harness.network.begin_payment(2));
    harness.send_block(&harness.forge_block(
        &harness.get_tip(),
        BlockContent {
            transactions: vec![conflict],
            eb_tip,
            ..BlockContent::default()
        },
    ));
    let id = harness.send_follow_up(1, eb_tip, &harness.create_endorser_block(5..10));
    harness.run_for_ms(PAST_DEADLINE_MS);
    assert_eq!(harness.list_voted_ids(), [get_announcement_id(&parent)]);
    assert_eq!(count_abstentions(&harness, "not_on_live_branch"), 1);

    // The vote counts as missed only once a certificate proves that other pools could cast it.
    assert_eq!(harness.get_metric("ebs_missed_total", None), 0);
    let (subject, tip) = (VoteSubject::EndorserBlock(id), harness.get_tip());
    let committee = &tip.praos.context().committee;
    let certificate = harness.network.create_certificate(committee, subject, 0..3);
    harness.send_message(VoteMessage::Certificate {
        subject,
        certificate,
    });
    assert_eq!(harness.get_metric("ebs_missed_total", None), 1);
}

#[test]
fn only_a_valid_certificate_earns_reuse_credit() {
    for (signers, expected_vote_count) in [(0..2, 2), (0..1, 1)] {
        let mut harness = Harness::new(ChainRule::Pipelined);
        let data = harness.create_endorser_block(0..40);
        let replaced = harness.forge_announcement(&data, None);
        harness.send_block(&replaced);
        harness.run_for_ms(4_000);
        let (id, tip) = (get_announcement_id(&replaced), harness.get_tip());
        let context = tip.praos.context();
        let certificate = harness.network.create_certificate(
            &context.committee,
            VoteSubject::EndorserBlock(id),
            signers,
        );
        // This level leaves room to pay for the manifest, but not for the bundles.
        let budget_level = context.parameters.budget_depth_bytes - 1_000;
        let proposal = EbProposal {
            budget_level,
            replaces: Some(Replacement { id, certificate }),
            ..create_proposal(&data)
        };
        harness.send_block(&harness.forge_block(
            &tip,
            BlockContent {
                proposal: Some(proposal),
                ..BlockContent::default()
            },
        ));
        harness.run_for_ms(PAST_DEADLINE_MS);
        assert!(harness.job_names.contains(&"verify_replacement"));
        assert_eq!(harness.votes.len() as u64, expected_vote_count);
        assert_eq!(
            count_abstentions(&harness, "over_branch_budget"),
            2 - expected_vote_count
        );
    }
}

#[test]
fn voter_grants_reuse_credit_for_a_certified_eb_that_it_never_validated() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let data = harness.diffuse_endorser_block(0..40);
    harness.held_validations = Some(Vec::new());
    let replaced = harness.forge_announcement(&data, None);
    harness.send_block(&replaced);
    harness.run_for_ms(1_000);
    let held_jobs = harness.held_validations.take().unwrap();
    assert_eq!(held_jobs.len(), 1);
    let (id, tip) = (get_announcement_id(&replaced), harness.get_tip());
    let (context, subject) = (tip.praos.context(), VoteSubject::EndorserBlock(id));
    let certificate = (harness.network).create_certificate(&context.committee, subject, 0..2);
    let content = BlockContent {
        proposal: Some(EbProposal {
            budget_level: context.parameters.budget_depth_bytes - 1_000,
            replaces: Some(Replacement { id, certificate }),
            ..create_proposal(&data)
        }),
        ..BlockContent::default()
    };
    let block = harness.forge_block(&tip, content);
    harness.send_block(&block);
    harness.run_for_ms(PAST_DEADLINE_MS);
    assert_eq!(harness.list_voted_ids(), [get_announcement_id(&block)]);
}

#[test]
fn child_of_an_eb_that_is_over_budget_earns_no_vote() {
    for parent_delay_ms in [0, 1_500] {
        let mut harness = Harness::new(ChainRule::Pipelined);
        let data = harness.create_endorser_block(0..40);
        harness.serve_endorser_block(&data);
        let proposal = Some(EbProposal {
            budget_level: harness.network.genesis.parameters.budget_depth_bytes,
            ..create_proposal(&data)
        });
        let parent = harness.forge_block(
            &harness.get_tip(),
            BlockContent {
                proposal,
                ..BlockContent::default()
            },
        );
        let slot_start = harness.network.config.get_slot_start(parent.header.slot);
        harness.run_until(slot_start + Duration::from_millis(parent_delay_ms));
        harness.send_block(&parent);
        harness.send_follow_up(
            harness.get_follow_up_index(1),
            Some(get_announcement_id(&parent)),
            &harness.create_endorser_block(40..45),
        );
        harness.run_for_ms(PAST_DEADLINE_MS);
        assert_eq!(harness.votes, []);
        assert_eq!(count_abstentions(&harness, "ancestor_over_budget"), 1);
    }
}

#[test]
fn eb_that_declares_an_unjustified_payment_earns_no_vote() {
    for (excess_bytes, expected_vote_count) in [(0, 1), (1, 0)] {
        let mut harness = Harness::new(ChainRule::Pipelined);
        harness.send_block(&harness.forge_block(&harness.get_tip(), BlockContent::default()));
        let data = harness.create_endorser_block(0..40);
        harness.serve_endorser_block(&data);
        let parameters = &harness.network.genesis.parameters;
        let selected_bytes = data.get_reference().transaction_bytes.into();
        let charge = budget::compute_max_charge(parameters, selected_bytes) + excess_bytes;
        let proposal = EbProposal {
            budget_level: parameters.budget_depth_bytes - charge,
            ..create_proposal(&data)
        };
        harness.send_in_slot(harness.sign_follow_up(1, None, proposal));
        harness.run_for_ms(PAST_DEADLINE_MS);
        assert_eq!(harness.votes.len() as u64, expected_vote_count);
        assert_eq!(
            count_abstentions(&harness, "over_branch_budget"),
            1 - expected_vote_count
        );
    }
}

#[test]
fn abandoning_branches_does_not_refill_the_budget() {
    let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        genesis.parameters.budget_burst_bytes = 300_000;
        genesis.parameters.budget_rate_bytes_s = 1_000;
    });
    for first_fund in [0, 500, 1_000] {
        let block = harness.forge_announcement(
            &harness.create_endorser_block(first_fund..first_fund + 500),
            None,
        );
        harness.send_block(&block);
        harness.run_for_ms(PAST_DEADLINE_MS);
    }
    assert_eq!(
        (
            harness.votes.len(),
            count_abstentions(&harness, "over_traffic_budget")
        ),
        (2, 1)
    );
}

#[test]
fn burst_limit_counts_a_bundle_from_its_arrival() {
    for (holding_ms, expected_vote_count) in [(None, 1), (Some(0), 1), (Some(60_000), 2)] {
        let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
            genesis.parameters.budget_burst_bytes = 120_000;
            genesis.parameters.budget_rate_bytes_s = 2_000;
        });
        harness.send_block(&harness.forge_block(&harness.get_tip(), BlockContent::default()));
        let blocks = [0..200, 200..400].map(|funds| harness.create_endorser_block(funds));
        if holding_ms.is_some() {
            for verified in blocks.iter().flat_map(|data| &data.bundles) {
                harness.send_message(DiffusionMessage::Bundle(verified.bundle.clone()));
            }
        }
        let mut parent = None;
        let first_age_s = holding_ms.unwrap_or(0) / 1_000 + 1;
        let mut budget_level = harness.network.genesis.parameters.budget_depth_bytes;
        for (age_s, data) in (first_age_s..).zip(&blocks) {
            let index = harness.get_follow_up_index(age_s);
            budget_level -= data.get_reference().referenced_bytes();
            harness.serve_endorser_block(data);
            let proposal = EbProposal {
                budget_level,
                ..create_proposal(data)
            };
            let follow_up = harness.sign_follow_up(index, parent, proposal);
            parent = Some(follow_up.announcement().id());
            harness.send_in_slot(follow_up);
        }
        harness.run_for_ms(PAST_DEADLINE_MS);
        assert_eq!(harness.votes.len() as u64, expected_vote_count);
        assert_eq!(
            count_abstentions(&harness, "over_burst_limit"),
            2 - expected_vote_count
        );
    }
}

/// The origin declares a small size, and refers to strings that no block has.
#[test]
fn burst_limit_counts_the_shared_strings_that_the_voter_lacks() {
    let create_data = |harness: &Harness| {
        let network = &harness.network;
        let payments = Vec::from_iter((0..200).map(|index| network.create_payment(index)));
        let dictionary = surge_consensus::testing::create_dictionary(&payments);
        let groups = payments.chunks(20);
        let bundles = groups.map(|group| network.create_coded_bundle(0, group, &dictionary));
        surge_consensus::testing::select_bundles(bundles.collect())
    };
    let data = create_data(&Harness::new(ChainRule::Pipelined));
    let unresolved_bytes: u32 = (data.bundles.iter())
        .map(|verified| verified.bundle.count_unresolved_bytes(&Default::default()))
        .sum();
    assert!(unresolved_bytes > 0);
    let total_bytes = data.get_reference().referenced_bytes() + u64::from(unresolved_bytes);
    for (burst_bytes, expected_vote_count) in [(total_bytes, 1), (total_bytes - 1, 0)] {
        let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
            genesis.parameters.budget_burst_bytes = burst_bytes;
        });
        let block = harness.forge_announcement(&create_data(&harness), None);
        harness.send_block(&block);
        harness.run_for_ms(PAST_DEADLINE_MS);
        assert_eq!(harness.votes.len() as u64, expected_vote_count);
        assert_eq!(
            count_abstentions(&harness, "over_burst_limit"),
            1 - expected_vote_count
        );
    }
}

#[test]
fn burst_limit_counts_the_manifest() {
    let create_data = |harness: &Harness| harness.create_endorser_block(0..200);
    let data = create_data(&Harness::new(ChainRule::Pipelined));
    let total_bytes =
        u64::from(data.get_reference().bundle_bytes) + data.manifest.bytes().len() as u64;
    for (burst_bytes, expected_vote_count) in [(total_bytes, 1), (total_bytes - 1, 0)] {
        let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
            genesis.parameters.budget_burst_bytes = burst_bytes;
        });
        let block = harness.forge_announcement(&create_data(&harness), None);
        harness.send_block(&block);
        harness.run_for_ms(PAST_DEADLINE_MS);
        assert_eq!(harness.votes.len() as u64, expected_vote_count);
        assert_eq!(
            count_abstentions(&harness, "over_burst_limit"),
            1 - expected_vote_count
        );
    }
}

#[test]
fn follow_up_may_abandon_the_live_branch_once_per_four_indexes_and_seconds() {
    for (interval_ms, second_cut_index, is_accepted) in [
        (1_000, 5, false),
        (1_000, 6, true),
        (500, 9, false),
        (500, 10, true),
    ] {
        let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
            genesis.lane.follow_up_interval_ms = interval_ms
        });
        harness.send_block(&harness.forge_block(&harness.get_tip(), BlockContent::default()));
        let data = harness.create_endorser_block(0..5);
        let ids = [1, 2, second_cut_index].map(|index| harness.send_follow_up(index, None, &data));
        harness.run_for_ms(PAST_DEADLINE_MS);
        assert_eq!(
            harness.list_voted_ids(),
            ids[1..2 + usize::from(is_accepted)]
        );
    }
}

#[test]
fn follow_up_of_a_known_equivocator_is_not_fetched() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    harness.send_block(&harness.forge_block(&harness.get_tip(), BlockContent::default()));
    for funds in [0..5, 5..10] {
        harness.send_follow_up(1, None, &harness.create_endorser_block(funds));
    }
    harness.run_for_ms(4_000);
    let received_count = harness.get_metric("bundles_received_total", None);
    harness.send_follow_up(
        harness.get_follow_up_index(9),
        None,
        &harness.create_endorser_block(10..15),
    );
    harness.run_for_ms(PAST_DEADLINE_MS);
    assert_eq!(
        harness.get_metric("bundles_received_total", None),
        received_count
    );
}

/// Releases `stale_count` stale EBs of nearly the maximum size just before a fresh one of 2 MB.
/// Returns the time until the node votes for the fresh one, and the number of received bundles.
fn measure_vote_after_stale_ebs(stale_count: u16) -> (Duration, u64) {
    let mut harness = Harness::new(ChainRule::Pipelined);
    harness.send_block(&harness.forge_block(&harness.get_tip(), BlockContent::default()));
    harness.run_for_ms(100_000 + 2 * PAST_DEADLINE_MS);
    let network = harness.network.clone();
    let mut bundles = Vec::from_iter((0..850).map(|index| {
        let payment = network.sign_transaction(network.begin_payment(index).pad_to(16_000));
        network.create_bundle(network.config.get_slot(harness.now), &[payment])
    }));
    let fresh = harness.forge_announcement(&select_bundles(bundles.split_off(725)), None);
    let slot_start = network.config.get_slot_start(fresh.header.slot);
    harness.run_until(slot_start - Duration::from_millis(200));
    let mut parent = None;
    for index in 1..=stale_count {
        bundles.rotate_left(1);
        let data = select_bundles(bundles.clone());
        assert!((11_500_000..11_900_000).contains(&data.get_reference().bundle_bytes));
        // The peer serves the data on request, as it does all that is too old to offer.
        let objects = (data.bundles.iter())
            .map(|verified| Object::Bundle(verified.bundle.clone()))
            .chain([Object::Manifest(data.manifest.clone())]);
        (harness.server_disk.objects).extend(objects.map(|object| (object.key(), object)));
        let follow_up = harness.sign_follow_up(index, parent, create_proposal(&data));
        parent = Some(follow_up.announcement().id());
        harness.send_in_slot(follow_up);
    }
    harness.send_block(&fresh);
    assert_eq!(harness.get_tip().hash, fresh.header.hash());
    harness.run_for_ms(PAST_DEADLINE_MS);
    assert_eq!(harness.list_voted_ids(), [get_announcement_id(&fresh)]);
    (
        harness.votes[0].1.duration_since(slot_start),
        harness.get_metric("bundles_received_total", None),
    )
}

#[test]
fn hundred_stale_full_ebs_delay_neither_a_block_nor_a_vote() {
    assert_eq!(
        measure_vote_after_stale_ebs(100),
        measure_vote_after_stale_ebs(0)
    );
}

#[test]
fn hundred_stale_ebs_are_not_fetched() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    harness.send_block(&harness.forge_block(&harness.get_tip(), BlockContent::default()));
    harness.run_for_ms(100_000 + 2 * PAST_DEADLINE_MS);
    let mut eb_tip = None;
    for age_s in 1..=100 {
        let data = harness.create_endorser_block(age_s..age_s + 1);
        let index = harness.get_follow_up_index(age_s as u16);
        eb_tip = Some(harness.send_follow_up(index, eb_tip, &data));
    }
    harness.send_block(&harness.forge_block(
        &harness.get_tip(),
        BlockContent {
            eb_tip,
            ..BlockContent::default()
        },
    ));
    harness.run_for_ms(PAST_DEADLINE_MS);
    assert_eq!(harness.get_metric("bundles_received_total", None), 0);

    let fresh = harness.forge_announcement(&harness.create_endorser_block(0..1), None);
    harness.send_block(&fresh);
    harness.run_for_ms(PAST_DEADLINE_MS);
    assert_eq!(harness.list_voted_ids(), [get_announcement_id(&fresh)]);
}

#[test]
fn eb_applies_the_witnesses_of_the_bundle_that_it_names() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let signed = harness
        .network
        .sign_transaction(harness.network.begin_payment(0));
    let valid =
        harness.forge_announcement(&harness.network.create_endorser_block(0, &[signed]), None);
    harness.send_block(&valid);
    harness.run_for_ms(4_000);
    // The same transaction id, which the node has now verified, with another signature.
    let data = create_corrupt_block(&harness, |bytes| {
        *bytes.iter_mut().nth_back(40).unwrap() ^= 1
    });
    let forged = harness.forge_announcement(&data, None);
    harness.send_block(&forged);
    harness.run_for_ms(PAST_DEADLINE_MS);
    assert_eq!(harness.list_voted_ids(), [get_announcement_id(&valid)]);
    assert_eq!(harness.get_metric("invalid_ebs_total", None), 1);
}
