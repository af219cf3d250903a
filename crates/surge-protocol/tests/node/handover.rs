//! The change of the announcer at a block, and what that block commits.

use std::{sync::Arc, time::Duration};

use surge_consensus::{testing::*, *};
use surge_protocol::{endorsement::EndorsementMessage, votes::VoteMessage};

use crate::harness::{Harness, get_announcement_id};

fn create_harness(min_gap_slots: u64) -> Harness {
    Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        genesis.consensus.set_min_gap(min_gap_slots);
        genesis.lane.follow_up_interval_ms = 125;
    })
}

/// Adopts a block and its child, and then floods a follow-up of the first, `age_slots` after the child's slot.
fn send_predecessor_follow_up(
    harness: &mut Harness,
    data: &Arc<EbData>,
    age_slots: u64,
) -> AnnouncementId {
    harness.send_block(&harness.forge_block(&harness.get_tip(), BlockContent::default()));
    let child = harness.forge_block(&harness.get_tip(), BlockContent::default());
    let slot = child.header.slot + age_slots;
    let index = (slot - harness.get_tip().slot) as u16;
    let follow_up = harness.sign_follow_up(index, None, harness.network.create_proposal(data));
    let id = follow_up.announcement().id();
    harness.send_block(&child);
    harness.serve_endorser_block(data);
    harness.run_until(harness.network.config.get_slot_start(slot));
    harness.send_message(EndorsementMessage::FollowUp(follow_up));
    id
}

#[test]
fn follow_up_of_the_parent_stays_live_within_delta_and_only_under_a_gap() {
    for (min_gap_slots, age_slots, is_live) in
        [(8, 2, true), (8, 5, true), (8, 6, false), (1, 2, false)]
    {
        let mut harness = create_harness(min_gap_slots);
        let data = harness.diffuse_endorser_block(0..5);
        let id = send_predecessor_follow_up(&mut harness, &data, age_slots);
        harness.run_for_ms(3_000);
        let expected = Vec::from_iter(is_live.then_some(id));
        assert_eq!(
            harness.list_voted_ids(),
            expected,
            "{min_gap_slots}, {age_slots}"
        );
    }
}

#[test]
fn first_follow_up_continues_or_bypasses_the_predecessor_and_may_still_be_abandoned() {
    for is_continued in [true, false] {
        let mut harness = create_harness(8);
        let [inherited, first, second] =
            [0..5, 5..10, 10..15].map(|funds| harness.diffuse_endorser_block(funds));
        let inherited_id = send_predecessor_follow_up(&mut harness, &inherited, 2);
        let parent = is_continued.then_some(inherited_id);
        let mut expected = Vec::from_iter(parent);
        for (index, data) in [(4, first), (16, second)] {
            expected.push(harness.send_follow_up(index, parent, &data));
        }
        harness.run_for_ms(3_000);
        assert_eq!(harness.list_voted_ids(), expected, "{is_continued}");
    }
}

#[test]
fn block_commits_a_certificate_that_arrives_after_its_first_draft() {
    let mut harness = Harness::with_stakes(ChainRule::Pipelined, [78, 1, 1, 20], |_| {});
    let data = harness.diffuse_endorser_block(0..5);
    let (network, tip) = (harness.network.clone(), harness.get_tip());
    let (config, context, keys) = (
        &network.config,
        tip.praos.context(),
        network.get_pool_keys(3),
    );
    let is_leader = |&slot: &u64| {
        evaluate_leadership(config, context, &keys.pool_id, &keys.vrf, slot).is_some()
    };
    // The node must not lead before the announcement is old enough to commit.
    let (block, slot) = loop {
        let block = harness.forge_announcement(&data, None);
        let slot = (config.get_slot(harness.now)..).find(is_leader).unwrap();
        if slot > block.header.slot + 10 {
            break (block, slot);
        }
        harness.run_until(config.get_slot_start(slot + 2));
    };
    harness.send_block(&block);
    harness.run_until(config.get_slot_start(slot) - Duration::from_millis(50));
    let subject = VoteSubject::EndorserBlock(get_announcement_id(&block));
    let certificate = network.create_certificate(&context.committee, subject, 0..3);
    harness.send_message(VoteMessage::Certificate {
        subject,
        certificate,
    });
    harness.run_for_ms(100);
    assert_eq!(harness.get_tip().slot, slot);
    assert_eq!(harness.get_tip().endorser_blocks.len(), 1);
}
