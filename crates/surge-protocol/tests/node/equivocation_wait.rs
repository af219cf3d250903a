//! When the equivocation wait ends.

use std::time::Duration;

use surge_consensus::{testing::*, *};
use surge_core::PeerId;
use surge_ledger::ProtocolVersion;
use surge_protocol::{Event, chain::ChainMessage, endorsement::EndorsementMessage, testing::TICK};

use crate::harness::{Harness, get_announcement_id};

/// Only a chain without a gap waits Δ by probes alone.
fn create_harness_without_echoes() -> Harness {
    Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        genesis.set_min_gap(PRAOS_GAP_SLOTS)
    })
}

fn forge_announcement(harness: &mut Harness) -> (ForgedBlock, Timestamp) {
    let data = harness.diffuse_endorser_block(0..20);
    let block = harness.forge_announcement(&data, None);
    let slot_start = harness.network.config.get_slot_start(block.header.slot);
    (block, slot_start)
}

fn take_probe_nonce(harness: &mut Harness) -> u64 {
    match harness.endorsement_messages.pop() {
        Some((_, EndorsementMessage::Probe(nonce))) => nonce,
        other => panic!("expected a probe, but got {other:?}"),
    }
}

/// Adopts an empty block, and floods a follow-up of it `lead_ms` before the returned slot start.
fn send_early_follow_up(harness: &mut Harness, lead_ms: u64) -> (AnnouncementId, Timestamp) {
    harness.send_block(&harness.forge_block(&harness.get_tip(), BlockContent::default()));
    let data = harness.diffuse_endorser_block(0..5);
    harness.serve_endorser_block(&data);
    let follow_up = harness.sign_follow_up(8, None, harness.network.create_proposal(&data));
    let (id, config) = (follow_up.announcement().id(), &harness.network.config);
    let slot_start = config.get_slot_start(config.get_announcement_slot(
        &config.initial_parameters,
        harness.get_tip().slot,
        8,
    ));
    harness.run_until(slot_start - Duration::from_millis(lead_ms));
    harness.send_message(EndorsementMessage::FollowUp(follow_up));
    (id, slot_start)
}

fn list_follow_ups(harness: &Harness, receiver: PeerId) -> Vec<AnnouncementId> {
    let messages = harness.endorsement_messages.iter();
    let ids = messages.filter_map(|(peer, message)| match message {
        EndorsementMessage::FollowUp(follow_up) if *peer == receiver => {
            Some(follow_up.announcement().id())
        }
        _ => None,
    });
    ids.collect()
}

#[test]
fn valid_eb_earns_one_vote_after_the_equivocation_wait() {
    for (chain_rule, version, slot_length_ms, arrival_ms, expected_age_ms) in [
        // The second probe follows the wait by one tick, and the vote follows its reply by another.
        (ChainRule::Pipelined, ProtocolVersion::V5, 125, 0, 700),
        (ChainRule::Pipelined, ProtocolVersion::V5, 125, 1_000, 1_700),
        (ChainRule::Pipelined, ProtocolVersion::V5, 75, 0, 500),
        (ChainRule::Pipelined, ProtocolVersion::V5, 25, 0, 250),
        (ChainRule::Pipelined, ProtocolVersion::V5, 250, 0, 3_000),
        (ChainRule::Pipelined, ProtocolVersion::V4, 125, 0, 1_250),
        (ChainRule::Pipelined, ProtocolVersion::V4, 125, 1_000, 2_250),
        (ChainRule::Pipelined, ProtocolVersion::V4, 200, 1_000, 3_000),
        (ChainRule::Pipelined, ProtocolVersion::V4, 250, 1_000, 3_000),
        (ChainRule::Pipelined, ProtocolVersion::V4, 250, 0, 3_000),
        (ChainRule::Cip164, ProtocolVersion::V4, 125, 0, 3_000),
        (ChainRule::Cip164, ProtocolVersion::V4, 1_000, 0, 3_000),
    ] {
        let mut harness = Harness::with_genesis(chain_rule, |genesis| {
            genesis.reset_to_version(version);
            if chain_rule == ChainRule::Pipelined {
                genesis.set_min_gap(PRAOS_GAP_SLOTS);
            }
            genesis.consensus.slot_length_ms = slot_length_ms;
        });
        let (block, slot_start) = forge_announcement(&mut harness);
        harness.run_until(slot_start + Duration::from_millis(arrival_ms));
        harness.send_block(&block);
        harness.run_for_ms(12_000);
        let expected_time = slot_start + Duration::from_millis(expected_age_ms);
        assert_eq!(
            harness.votes,
            [(get_announcement_id(&block), expected_time)]
        );
    }
}

#[test]
fn stalled_node_processes_a_queued_second_header_before_it_votes() {
    for stall_start_ms in [0, 400] {
        let mut harness = Harness::new(ChainRule::Pipelined);
        let [first, second] = [0..10, 10..20]
            .map(|funds| harness.diffuse_endorser_block(funds))
            .map(|data| harness.forge_announcement(&data, None));
        harness.send_block(&first);
        harness.run_for_ms(stall_start_ms);
        // A driver passes a tick before the messages that arrived during a stall.
        harness.answers_probes = false;
        harness.now += Duration::from_secs(3);
        harness.handle_event(TICK);
        harness.send_message(ChainMessage::Header(second.header));
        let nonce = take_probe_nonce(&mut harness);
        harness.send_message(EndorsementMessage::ProbeReply(nonce));
        harness.run_for_ms(12_000);
        assert_eq!(harness.votes, []);
    }
}

#[test]
fn delayed_uplink_postpones_the_vote_until_delta_after_the_relay() {
    let mut harness = create_harness_without_echoes();
    harness.answers_probes = false;
    let (block, _) = forge_announcement(&mut harness);
    harness.send_block(&block);
    let nonce = take_probe_nonce(&mut harness);
    harness.answers_probes = true;
    // Neither a guessed nonce, nor a peer that connected after the relay, shows that it left the node.
    harness.send_message(EndorsementMessage::ProbeReply(nonce ^ 1));
    let (peer, message) = (PeerId(100), EndorsementMessage::ProbeReply(nonce).into());
    harness.join_mesh(peer, 1);
    harness.handle_event(Event::Message { peer, message });
    harness.run_for_ms(3_500);
    assert_eq!(harness.votes, []);
    harness.send_message(EndorsementMessage::ProbeReply(nonce));
    harness.run_for_ms(625);
    assert_eq!(harness.votes, []);
    harness.run_for_ms(50);
    assert_eq!(harness.list_voted_ids(), [get_announcement_id(&block)]);
}

#[test]
fn wait_for_an_early_follow_up_begins_at_its_slot() {
    let mut harness = create_harness_without_echoes();
    let (id, slot_start) = send_early_follow_up(&mut harness, 1_000);
    harness.run_for_ms(5_000);
    assert_eq!(
        harness.votes,
        [(id, slot_start + Duration::from_millis(625))]
    );
}

#[test]
fn follow_up_that_is_timely_only_on_a_faster_clock_is_relayed_without_a_vote() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    harness.join_mesh(PeerId(100), 1);
    let (id, _) = send_early_follow_up(&mut harness, 1_900);
    harness.run_for_ms(6_000);
    assert_eq!(list_follow_ups(&harness, PeerId(100)), [id]);
    assert_eq!(harness.votes, []);
}

#[test]
fn peer_that_missed_the_flood_gets_the_conflicting_follow_up_once() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let (first_id, _) = send_early_follow_up(&mut harness, 1_000);
    let data = harness.create_endorser_block(5..10);
    let second = harness.sign_follow_up(8, None, harness.network.create_proposal(&data));
    // The second peer's copy is a duplicate.
    for pool_index in [1, 2] {
        let peer = PeerId(100 + pool_index as u64);
        harness.join_mesh(peer, pool_index);
        for _ in 0..2 {
            let message = EndorsementMessage::FollowUp(second.clone()).into();
            harness.handle_event(Event::Message { peer, message });
        }
        assert_eq!(list_follow_ups(&harness, peer), [first_id]);
    }
}

#[test]
fn peer_that_missed_the_flood_gets_the_conflicting_header() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    let [first, second] = [0..10, 10..20]
        .map(|funds| harness.forge_announcement(&harness.create_endorser_block(funds), None));
    harness.send_block(&first);
    for pool_index in [1, 2] {
        let peer = PeerId(100 + pool_index as u64);
        harness.join_mesh(peer, pool_index);
        let message = ChainMessage::Header(second.header.clone()).into();
        harness.handle_event(Event::Message { peer, message });
        assert!(harness.chain_messages.iter().any(|(receiver, message)| {
            *receiver == peer
                && matches!(message, ChainMessage::Header(header) if *header == first.header)
        }));
    }
}

/// Returns an empty block and a follow-up of it, neither of which the node has received.
fn forge_follow_up(harness: &mut Harness, index: u16) -> (ForgedBlock, FollowUp) {
    let data = harness.diffuse_endorser_block(0..5);
    harness.serve_endorser_block(&data);
    let content = BlockContent {
        min_slot: harness
            .network
            .config
            .get_slot(harness.now + Duration::from_secs(1)),
        ..BlockContent::default()
    };
    let (network, block) = (
        &harness.network,
        harness.forge_block(&harness.get_tip(), content),
    );
    let announcement = Announcement {
        anchor: block.header.hash(),
        index,
        parent: None,
        proposal: network.create_proposal(&data),
    };
    let mut keys = network.get_pool_keys(network.find_issuer(&block.header));
    let follow_up = FollowUp::sign(
        &network.config,
        announcement,
        &network.create_anchor(&block.header),
        &mut keys,
    );
    (block, follow_up.unwrap())
}

/// Otherwise the sender votes for a follow-up that no other pool compares with its own version.
#[test]
fn follow_up_that_precedes_its_anchor_is_relayed_after_it() {
    for version in [ProtocolVersion::V4, ProtocolVersion::LATEST] {
        let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
            genesis.reset_to_version(version)
        });
        harness.join_mesh(PeerId(100), 1);
        let (block, follow_up) = forge_follow_up(&mut harness, 1);
        let id = follow_up.announcement().id();
        // The sender's clock is 200 ms ahead, so the header waits for its slot.
        let slot_start = harness.network.config.get_slot_start(block.header.slot);
        harness.run_until(slot_start - Duration::from_millis(200));
        harness.send_message(ChainMessage::Header(block.header));
        harness.send_message(EndorsementMessage::FollowUp(follow_up));
        harness.run_until(slot_start);
        assert_eq!(list_follow_ups(&harness, PeerId(100)), [id], "{version}");
    }
}

/// Two versions of the next block could each name a version of a follow-up that no node relays.
#[test]
fn superseded_follow_up_earns_no_vote_although_the_tip_names_it() {
    for (version, is_child_late) in [(4, false), (4, true)] {
        let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
            genesis.reset_to_version(ProtocolVersion(version))
        });
        let (block, follow_up) = forge_follow_up(&mut harness, 20);
        harness.send_block(&block);
        let config = harness.network.config.clone();
        let slot = config.get_announcement_slot(&config.initial_parameters, block.header.slot, 20);
        let content = BlockContent {
            eb_tip: Some(follow_up.announcement().id()),
            ..BlockContent::default()
        };
        let child = harness.forge_block(&harness.get_tip(), content);
        assert!(child.header.slot + 2 * config.initial_timing.delta_slots < slot);
        if !is_child_late {
            harness.send_block(&child);
        }
        harness.run_until(config.get_slot_start(slot));
        harness.send_message(EndorsementMessage::FollowUp(follow_up));
        harness.serve_block(&child);
        harness.send_message(ChainMessage::Tip((&child.header).into()));
        harness.run_for_ms(12_000);
        assert_eq!(harness.votes, [], "{version}, {is_child_late}");
        assert_eq!(crate::voting::count_abstentions(&harness, "superseded"), 1);
    }
}

#[test]
fn producer_does_not_build_on_a_follow_up_that_came_too_early_for_votes() {
    for (lead_ms, expected_count) in [(1_000, 1), (1_900, 0)] {
        let mut harness = Harness::new(ChainRule::Pipelined);
        send_early_follow_up(&mut harness, lead_ms);
        harness.run_for_ms(5_000);
        assert_eq!(harness.branch_length, expected_count, "lead_ms = {lead_ms}");
    }
}

#[test]
fn probes_of_one_peer_have_a_rate_limit() {
    const PROBE_COUNT: usize = 10_000;
    let mut harness = Harness::new(ChainRule::Pipelined);
    for nonce in 0..PROBE_COUNT {
        harness.send_message(EndorsementMessage::Probe(nonce as u64));
    }
    let reply_count = (harness.endorsement_messages.iter())
        .filter(|(_, message)| matches!(message, EndorsementMessage::ProbeReply(_)))
        .count();
    assert!(
        reply_count < PROBE_COUNT,
        "the node answered all {PROBE_COUNT} probes"
    );
}

#[test]
fn every_probe_of_a_correct_peer_is_answered() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    for nonce in 0..100 {
        harness.send_message(EndorsementMessage::Probe(nonce));
        let reply = harness.endorsement_messages.pop();
        assert!(
            matches!(reply, Some((_, EndorsementMessage::ProbeReply(other))) if other == nonce)
        );
        harness.run_for_ms(100);
    }
}

#[test]
fn newest_probe_above_the_rate_limit_is_answered_later() {
    const LAST_NONCE: u64 = 100;
    let mut harness = Harness::new(ChainRule::Pipelined);
    for nonce in 0..=LAST_NONCE {
        harness.send_message(EndorsementMessage::Probe(nonce));
    }
    harness.endorsement_messages.clear();
    harness.run_for_ms(1_000);
    assert!(matches!(
        harness.endorsement_messages[..],
        [(_, EndorsementMessage::ProbeReply(LAST_NONCE))]
    ));
}
