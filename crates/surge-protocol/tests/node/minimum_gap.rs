//! Ties between siblings, and the bodies that a node fetches, under a minimum gap.

use std::time::Duration;

use surge_consensus::{testing::*, *};
use surge_core::Problem;
use surge_protocol::chain::ChainMessage;

use crate::harness::Harness;

const GAP_SLOTS: u64 = 8;

fn create_harness() -> Harness {
    Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        genesis.consensus.set_min_gap(GAP_SLOTS)
    })
}

/// Returns two children of the tip that have bodies, the preferred one first. `is_same_slot` selects
/// two pools' elections in one slot, instead of different slots. Each spends one of `fund_indexes`.
fn forge_siblings(
    harness: &Harness,
    is_same_slot: bool,
    fund_indexes: [usize; 2],
) -> [ForgedBlock; 2] {
    let (network, parent) = (&harness.network, harness.get_tip());
    let (config, context) = (&network.config, parent.praos.context());
    let first_slot = config.get_slot(harness.now) + GAP_SLOTS;
    let mut elections = (first_slot..).flat_map(|slot| {
        (0..3).filter_map(move |pool_index| {
            let keys = network.get_pool_keys(pool_index);
            let proof = evaluate_leadership(config, context, &keys.pool_id, &keys.vrf, slot)?;
            Some((slot, keys, proof))
        })
    });
    let mut pair = [(); 2].map(|()| elections.next().unwrap());
    // The later slot has the lower randomness, so that plain Praos would decide otherwise.
    while (pair[0].0 == pair[1].0) != is_same_slot
        || (pair[0].2.randomness < pair[1].2.randomness) != is_same_slot
    {
        let [_, last] = pair;
        pair = [last, elections.next().unwrap()];
    }
    let mut fund_indexes = fund_indexes.into_iter();
    pair.map(|(slot, mut keys, proof)| {
        let payment = network.create_payment(fund_indexes.next().unwrap());
        let body = BlockBody::new(Vec::new(), vec![payment.bytes().clone()]);
        let draft = HeaderDraft {
            next_validators_hash: None,
            slot,
            height: parent.height + 1,
            parent_hash: parent.hash,
            parent_state_hash: None,
            eb_tip: None,
            proposal: None,
        };
        ForgedBlock {
            header: Header::sign(config, draft, &body, proof, &mut keys).unwrap(),
            body,
            inputs: Vec::new(),
        }
    })
}

fn count_checked_bodies(harness: &Harness) -> usize {
    let names = harness.job_names.iter();
    names.filter(|&&name| name == "adopt_block").count()
}

#[test]
fn preferred_sibling_replaces_the_tip_only_within_its_gap() {
    for is_same_slot in [false, true] {
        for (age_slots, is_replaced) in [(GAP_SLOTS - 3, true), (GAP_SLOTS, false)] {
            let mut harness = create_harness();
            let [winner, loser] = forge_siblings(&harness, is_same_slot, [0, 0]);
            harness.send_block(&loser);
            let config = harness.network.config.clone();
            harness.run_until(config.get_slot_start(loser.header.slot + age_slots));
            harness.send_block(&winner);
            let expected = if is_replaced { &winner } else { &loser };
            assert_eq!(harness.get_tip().hash, expected.header.hash());
            assert_eq!(count_checked_bodies(&harness), 1 + usize::from(is_replaced));
        }
    }
}

#[test]
fn sibling_whose_check_ends_after_the_gap_does_not_replace_the_tip() {
    let mut harness = create_harness();
    let [winner, loser] = forge_siblings(&harness, false, [0, 0]);
    harness.send_block(&loser);
    harness.held_job_name = "adopt_block";
    harness.held_validations = Some(Vec::new());
    harness.send_block(&winner);
    harness.run_for_ms(1_000);
    let [job] = harness.held_validations.take().unwrap().try_into().unwrap();
    let result = surge_protocol::testing::run_job(&harness.disk, job);
    harness.handle_event(surge_protocol::Event::JobFinished(result));
    harness.run_for_ms(200);
    assert_eq!(harness.get_tip().hash, loser.header.hash());
}

#[test]
fn losing_sibling_is_fetched_only_once_it_has_a_child() {
    let mut harness = create_harness();
    let [winner, loser] = forge_siblings(&harness, false, [0, 0]);
    let network = &harness.network;
    let parent = network.apply_block(&harness.get_tip(), &loser).unwrap();
    let child = network.forge_block(&parent, BlockContent::default());
    harness.send_block(&winner);
    harness.send_block(&loser);
    assert_eq!(harness.get_tip().hash, winner.header.hash());
    assert_eq!(count_checked_bodies(&harness), 1);
    harness.send_block(&child);
    harness.send_message(ChainMessage::Tip((&child.header).into()));
    harness.run_for_ms(500);
    assert_eq!(harness.get_tip().hash, child.header.hash());
}

#[test]
fn node_reports_slow_blocks_only_while_a_third_of_them_approach_the_gap() {
    let mut harness = create_harness();
    let mut send_blocks = |count, delay_ms| {
        for _ in 0..count {
            let block = harness.forge_block(&harness.get_tip(), BlockContent::default());
            let slot_start = harness.network.config.get_slot_start(block.header.slot);
            harness.run_until(slot_start + Duration::from_millis(delay_ms));
            harness.send_block(&block);
        }
        harness.readiness.problems().contains(&Problem::SlowBlocks)
    };
    assert!(!send_blocks(30, 700));
    assert!(!send_blocks(21, 800));
    assert!(send_blocks(1, 800));
    assert!(send_blocks(53, 0));
    assert!(!send_blocks(1, 0));
}

/// Returns the tip that the node has last claimed to its peer.
fn get_claimed_tip(harness: &Harness) -> Option<BlockHash> {
    let mut messages = harness.chain_messages.iter().rev();
    messages.find_map(|(_, message)| match message {
        ChainMessage::Tip(tip) => Some(tip.hash),
        _ => None,
    })
}

#[test]
fn view_stays_on_a_replaced_tip_until_its_sibling_is_executed_or_two_intervals_pass() {
    for is_executed in [true, false] {
        let mut harness = create_harness();
        let [winner, loser] = forge_siblings(&harness, false, [0, 0]);
        harness.send_block(&loser);
        harness.held_job_name = "apply_block";
        harness.held_validations = Some(Vec::new());
        harness.send_block(&winner);
        harness.run_for_ms(2_000);
        assert_eq!(get_claimed_tip(&harness), Some(winner.header.hash()));
        assert_eq!(harness.get_tip().hash, loser.header.hash());
        if is_executed {
            let [job] = harness.held_validations.take().unwrap().try_into().unwrap();
            let result = surge_protocol::testing::run_job(&harness.disk, job);
            harness.handle_event(surge_protocol::Event::JobFinished(result));
            assert_eq!(harness.get_tip().hash, winner.header.hash());
        } else {
            harness.run_for_ms(800);
            assert_eq!(harness.get_tip().height, 0);
        }
    }
}

#[test]
fn view_skips_a_sibling_that_omits_the_transactions_of_the_tip() {
    let mut harness = create_harness();
    let [winner, loser] = forge_siblings(&harness, false, [0, 1]);
    let network = &harness.network;
    let parent = network.apply_block(&harness.get_tip(), &winner).unwrap();
    let child = network.forge_block(&parent, BlockContent::default());
    harness.send_block(&loser);
    harness.send_block(&winner);
    assert_eq!(get_claimed_tip(&harness), Some(winner.header.hash()));
    assert_eq!(harness.get_tip().hash, loser.header.hash());
    harness.send_block(&child);
    assert_eq!(harness.get_tip().hash, child.header.hash());
}

#[test]
fn leader_forges_if_an_earlier_sibling_ends_the_gap_after_its_draft_was_due() {
    let mut harness = Harness::with_stakes(ChainRule::Pipelined, [970, 1, 1, 28], |genesis| {
        genesis.consensus.set_min_gap(GAP_SLOTS)
    });
    let (config, keys) = (
        harness.network.config.clone(),
        harness.network.get_pool_keys(3),
    );
    let (slot, earlier, later) = loop {
        let (parent, first_slot) = (harness.get_tip(), config.get_slot(harness.now) + 1);
        let context = parent.praos.context();
        let is_leader = |&slot: &u64| {
            evaluate_leadership(&config, context, &keys.pool_id, &keys.vrf, slot).is_some()
        };
        let slot = (first_slot..).find(is_leader).unwrap();
        let [earlier, later] = [2 * GAP_SLOTS, GAP_SLOTS - 1].map(|lead_slots| {
            // The view stays on the later block, whose payment the earlier one omits.
            let payment = (lead_slots < GAP_SLOTS).then(|| harness.network.create_payment(0));
            let content = BlockContent {
                min_slot: slot.saturating_sub(lead_slots),
                transactions: Vec::from_iter(payment),
                ..BlockContent::default()
            };
            harness.forge_block(&parent, content)
        });
        if earlier.header.slot + GAP_SLOTS <= slot && later.header.slot + 3 <= slot {
            break (slot, earlier, later);
        }
        harness.run_until(config.get_slot_start(slot + 2));
    };
    harness.send_block(&later);
    harness.run_until(config.get_slot_start(slot) - Duration::from_millis(50));
    assert_eq!(harness.get_tip().hash, later.header.hash());
    harness.send_block(&earlier);
    let tip = harness.get_tip().header.clone().unwrap();
    assert_eq!((tip.slot, tip.parent_hash), (slot, earlier.header.hash()));
    assert_eq!(harness.get_metric("lag_empty_blocks_total", None), 0);
}
