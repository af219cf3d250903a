//! Echoes, whose certificate ends the equivocation wait under a minimum gap.

use std::time::Duration;

use surge_consensus::{testing::*, *};
use surge_protocol::{chain::ChainMessage, endorsement::EndorsementMessage, votes::VoteMessage};

use crate::harness::{Harness, get_announcement_id};

fn create_harness() -> Harness {
    Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        genesis.consensus.set_min_gap(8)
    })
}

/// Sends a certificate of `signed_subject` as the echo certificate of `id`.
fn send_certificate(harness: &mut Harness, id: AnnouncementId, signed_subject: VoteSubject) {
    let committee = harness.get_tip().praos.context().committee.clone();
    let certificate = (harness.network).create_certificate(&committee, signed_subject, 0..3);
    harness.send_message(VoteMessage::Certificate {
        subject: VoteSubject::Echo(id),
        certificate,
    });
}

fn announce_endorser_block(harness: &mut Harness) -> AnnouncementId {
    let data = harness.diffuse_endorser_block(0..5);
    let block = harness.forge_announcement(&data, None);
    harness.send_block(&block);
    get_announcement_id(&block)
}

#[test]
fn echo_certificate_earns_the_vote_at_once() {
    let mut harness = create_harness();
    let id = announce_endorser_block(&mut harness);
    assert_eq!((harness.echoes.len(), harness.votes.len()), (1, 0));
    send_certificate(&mut harness, id, VoteSubject::Echo(id));
    assert_eq!(harness.votes, [(id, harness.now)]);
}

#[test]
fn pool_without_an_echo_certificate_votes_after_twice_delta() {
    let mut harness = create_harness();
    let id = announce_endorser_block(&mut harness);
    let slot_start = (harness.network.config).get_slot_start(harness.get_tip().slot);
    harness.run_until(slot_start + Duration::from_millis(1_250));
    assert_eq!(harness.votes, []);
    harness.run_for_ms(100);
    assert_eq!(harness.list_voted_ids(), [id]);
}

#[test]
fn votes_do_not_count_as_echoes() {
    let mut harness = create_harness();
    let id = announce_endorser_block(&mut harness);
    send_certificate(&mut harness, id, VoteSubject::EndorserBlock(id));
    assert_eq!(harness.get_metric("echo_certificates_total", None), 0);
    assert_eq!(harness.votes, []);
}

#[test]
fn echo_certificate_replaces_no_other_voting_condition() {
    let mut harness = create_harness();
    let data = harness.diffuse_endorser_block(0..5);
    let block = harness.forge_announcement(&data, None);
    let id = get_announcement_id(&block);
    harness.held_validations = Some(Vec::new());
    harness.send_block(&block);
    send_certificate(&mut harness, id, VoteSubject::Echo(id));
    harness.run_for_ms(3_000);
    assert_eq!(harness.get_metric("echo_certificates_total", None), 1);
    assert_eq!(harness.votes, []);
}

#[test]
fn pool_that_knows_two_versions_echoes_and_votes_no_more() {
    let mut harness = create_harness();
    let [first, second] = [0..10, 10..20]
        .map(|funds| harness.diffuse_endorser_block(funds))
        .map(|data| harness.forge_announcement(&data, None));
    harness.send_block(&first);
    harness.send_message(ChainMessage::Header(second.header));
    let id = get_announcement_id(&first);
    send_certificate(&mut harness, id, VoteSubject::Echo(id));
    let data = harness.create_endorser_block(20..25);
    harness.send_follow_up(4, Some(id), &data);
    harness.run_for_ms(3_000);
    assert_eq!((harness.echoes.len(), harness.votes.len()), (1, 0));
}

#[test]
fn early_follow_up_is_echoed_only_from_its_slot() {
    let mut harness = create_harness();
    harness.send_block(&harness.forge_block(&harness.get_tip(), BlockContent::default()));
    let data = harness.create_endorser_block(0..5);
    let follow_up = harness.sign_follow_up(4, None, harness.network.create_proposal(&data));
    let (id, config) = (follow_up.announcement().id(), &harness.network.config);
    let slot = config.get_announcement_slot(&config.initial_parameters, harness.get_tip().slot, 4);
    let slot_start = config.get_slot_start(slot);
    harness.run_until(slot_start - Duration::from_millis(500));
    harness.send_message(EndorsementMessage::FollowUp(follow_up));
    harness.run_for_ms(1_000);
    assert_eq!(harness.echoes, [(id, slot_start)]);
}
