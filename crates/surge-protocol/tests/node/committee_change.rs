//! Evidence of a majority while the checkpoints pass from one committee to the next.

use std::{ops::Range, sync::Arc, time::Duration};

use surge_consensus::{testing::BlockContent, *};
use surge_core::{ChainPoint, Problem};
use surge_ledger::{StakeAction, verify_transaction};
use surge_protocol::chain::ChainMessage;

use crate::{
    confirmation::certify_link,
    harness::{Harness, create_status},
};

const EPOCH_LENGTH_SLOTS: u64 = 400;

/// Returns a node whose chain has reached epoch 2, and the last block of epoch 1, which it has
/// confirmed. Until then, three pools have `percents` of the stake. In epoch 2 the first has
/// retired.
pub fn create_committee_change(
    percents: [u64; 3],
    committee_size: u16,
) -> (Harness, Arc<AppliedBlock>) {
    let (mut harness, last_block) = run_until_committee_change(percents, committee_size, 0);
    let blocks = harness.create_fork(&last_block, 3);
    harness.announce_tip(&blocks[2]);
    harness.finalize_block(&last_block);
    assert_eq!(harness.view.confirmed.hash, last_block.hash);
    assert_eq!(blocks[0].praos.context().committee.seats().len(), 3);
    harness.run_rounds(3);
    (harness, last_block)
}

/// Returns a node at the start of epoch 2, and the last block of epoch 1. Each `start_delay_s` gives
/// another leader schedule.
fn run_until_committee_change(
    percents: [u64; 3],
    committee_size: u16,
    start_delay_s: u64,
) -> (Harness, Arc<AppliedBlock>) {
    let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
        surge_consensus::testing::set_long_intervals(genesis);
        for (pool, percent) in genesis.ledger.pools.iter_mut().zip(percents) {
            pool.stake = percent * 10_000_000;
        }
        genesis.start_time_s += start_delay_s;
        genesis.consensus.committee_size = committee_size;
        genesis.consensus.confirmation_depth = 2;
        genesis.consensus.epoch_length_slots = EPOCH_LENGTH_SLOTS;
    });
    let network = harness.network.clone();
    let action = StakeAction::RetirePool {
        pool_id: network.pools[0].genesis_pool.id,
        epoch: 1,
    };
    let retirement = network.begin_payment(0).add_stake_action(action).build(
        &network.genesis.parameters.ledger,
        &network.wallet_address,
        &[&network.wallet_key, &network.pools[0].cold_key],
    );
    let content = BlockContent {
        transactions: vec![verify_transaction(&retirement.unwrap().bytes).unwrap()],
        ..BlockContent::default()
    };
    harness.send_block(&harness.forge_block(&harness.get_tip(), content));
    harness.run_until(network.config.get_slot_start(EPOCH_LENGTH_SLOTS));
    let last_block = harness.create_fork(&harness.get_tip(), 1).remove(0);
    harness.announce_tip(&last_block);
    harness.run_until(network.config.get_slot_start(2 * EPOCH_LENGTH_SLOTS));
    (harness, last_block)
}

/// Justifies `block` again in the current round.
fn certify_block(
    harness: &mut Harness,
    block: &AppliedBlock,
    nominee: Option<BlockHash>,
    pool_indexes: Range<usize>,
) {
    let round = harness.network.config.get_round(harness.now);
    let link = CheckpointLink {
        source: Checkpoint::from_block(block, round - 1),
        target: Checkpoint::from_block(block, round),
        nominee,
    };
    let certificate = certify_link(&harness.network, link, pool_indexes);
    harness.send_message(create_status(Some(certificate)));
    harness.run_for_ms(100);
}

#[test]
fn certificate_is_evidence_only_with_a_majority_of_the_next_committee() {
    let (mut harness, last_block) = create_committee_change([80, 19, 1], 4);
    let next_hash = harness.view.unconfirmed[0].hash;
    for nominee in [Some(next_hash), None] {
        for (pool_indexes, expected) in [(0..1, Err(Problem::NoMajorityEvidence)), (0..2, Ok(()))] {
            harness.restart_node(true, ChainPoint::from(&*harness.get_tip()));
            harness.run_rounds(3);
            certify_block(&mut harness, &last_block, nominee, pool_indexes);
            assert_eq!(harness.readiness.check_absence(), expected);
        }
    }
}

#[test]
fn votes_need_a_majority_of_the_next_committee_even_if_the_node_missed_its_nomination() {
    let (mut harness, _) = create_committee_change([60, 39, 1], 4);
    let config = harness.network.config.clone();
    harness.run_until(config.get_round_start(config.get_round(harness.now) + 1));
    for (pool_index, expected) in [(0, Err(Problem::NoMajorityEvidence)), (1, Ok(()))] {
        harness.send_checkpoint_vote(pool_index, *harness.voted_links.last().unwrap());
        assert_eq!(harness.readiness.check_absence(), expected);
    }
}

#[test]
fn former_committee_is_no_evidence_even_if_it_justifies_and_nominates_blocks_of_its_own_epoch() {
    let (mut harness, last_block) = create_committee_change([80, 19, 1], 4);
    certify_block(&mut harness, &last_block, Some(last_block.hash), 0..1);
    assert_eq!(
        harness.readiness.check_absence(),
        Err(Problem::NoMajorityEvidence)
    );

    let mut link = harness.disk.justified.as_ref().unwrap().link;
    link.source.height -= 1;
    link.source.block = last_block.header.as_ref().unwrap().parent_hash;
    link.source.round += 1;
    link.target.round += 1;
    harness.run_rounds(1);
    harness.send_message(create_status(Some(certify_link(
        &harness.network,
        link,
        0..1,
    ))));
    harness.run_for_ms(100);
    // A committee that has restored a backup signs such a link after its successor has confirmed blocks.
    assert_eq!(
        harness.readiness.check_absence(),
        Err(Problem::NoMajorityEvidence)
    );
}

/// Pool 2 and the node's pool are a majority of the next committee, but the latter has no seat yet.
#[test]
fn pool_without_a_seat_in_the_former_committee_counts_toward_the_next_majority() {
    let (mut harness, _) = create_committee_change([60, 20, 20], 3);
    let config = harness.network.config.clone();
    harness.run_until(config.get_round_start(config.get_round(harness.now) + 1));
    let source = harness.disk.justified.as_ref().unwrap().link.target;
    let target = Checkpoint {
        round: config.get_round(harness.now),
        ..source
    };
    for pool_index in [0, 2] {
        harness.send_checkpoint_vote(
            pool_index,
            CheckpointLink {
                source,
                target,
                nominee: None,
            },
        );
    }
    assert!(
        harness.readiness.is_ready(),
        "a majority of both committees runs, but the node is not ready"
    );
}

#[test]
fn heartbeat_completes_the_majority_of_the_next_committee() {
    // Pool 1 has a quorum of the next committee, or only a majority.
    for percents in [[80, 19, 1], [80, 12, 8]] {
        let (mut harness, last_block) = create_committee_change(percents, 4);
        let config = harness.network.config.clone();
        let round = config.get_round(harness.now) + 1;
        harness.run_until(config.get_round_start(round));
        certify_block(&mut harness, &last_block, None, 0..1);
        for (round, is_ready) in [(round - 1, false), (round, true)] {
            let target = Checkpoint::from_block(&last_block, round);
            harness.send_vote(1, VoteSubject::Heartbeat(target), target.snapshot_index + 1);
            assert_eq!(harness.readiness.may_report_absence(), is_ready);
        }
    }
}

/// The certificate of the former committee that the node receives in one round.
#[derive(Clone, Copy)]
enum RoundResult {
    OwnNominee,
    NoNominee,
    NextEpochNominee,
    UnknownNominee,
    Missed,
}

/// Returns a node at the start of epoch 2, with the last block of epoch 1 and two descendants that
/// leave a second of that epoch's first round.
fn create_early_blocks() -> (Harness, Vec<Arc<AppliedBlock>>) {
    let mut candidates = (0..100).map(|start_delay_s| {
        let (harness, last_block) = run_until_committee_change([80, 19, 1], 4, start_delay_s);
        let mut blocks = vec![last_block];
        for index in 0..2 {
            let content = BlockContent {
                min_slot: 2 * EPOCH_LENGTH_SLOTS,
                ..BlockContent::default()
            };
            blocks.push(harness.network.extend_chain(&blocks[index], content));
        }
        (harness, blocks)
    });
    let is_early = |(harness, blocks): &(Harness, Vec<Arc<AppliedBlock>>)| {
        let config = &harness.network.config;
        let end_time = config.get_slot_start(blocks[2].slot) + Duration::from_secs(1);
        config.get_round(end_time) == config.get_round(harness.now)
    };
    candidates.find(is_early).unwrap()
}

/// Returns whether the node may report an absence at the end of each round from the start of epoch 2.
/// The pools of the next committee sign nothing, like those of an earlier release without a seat.
fn list_absence_permissions(results: &[RoundResult]) -> Vec<bool> {
    let (mut harness, blocks) = create_early_blocks();
    let (config, last_block) = (harness.network.config.clone(), blocks[0].clone());
    let first_round = config.get_round(harness.now);
    harness.run_until(config.get_slot_start(blocks[2].slot));
    harness.serve_blocks(&blocks);
    harness.send_message(ChainMessage::Tip(ChainPoint::from(&*blocks[2])));
    harness.run_for_ms(500);
    harness.finalize_block(&last_block);
    assert_eq!(harness.view.confirmed.hash, last_block.hash);
    assert_eq!(config.get_round(harness.now), first_round);
    Vec::from_iter(results.iter().zip(first_round..).map(|(result, round)| {
        let nominee = match result {
            RoundResult::OwnNominee => Some(last_block.hash),
            RoundResult::NextEpochNominee => Some(blocks[1].hash),
            RoundResult::UnknownNominee => Some(BlockHash::default()),
            RoundResult::NoNominee | RoundResult::Missed => None,
        };
        if !matches!(result, RoundResult::Missed) {
            certify_block(&mut harness, &last_block, nominee, 0..1);
        }
        harness.run_until(config.get_round_start(round + 1));
        harness.readiness.may_report_absence()
    }))
}

#[test]
fn node_needs_no_heartbeat_while_every_round_rules_out_a_nomination_of_the_next_epoch() {
    for result in [RoundResult::OwnNominee, RoundResult::NoNominee] {
        assert_eq!(list_absence_permissions(&[result; 6]), [true; 6]);
    }
}

#[test]
fn former_committee_is_no_evidence_after_a_round_that_may_have_nominated_the_next_epoch() {
    // The evidence of a round lasts through the next one.
    for (result, ready_round_count) in [
        (RoundResult::NextEpochNominee, 4),
        (RoundResult::UnknownNominee, 4),
        (RoundResult::Missed, 3),
    ] {
        let mut results = [RoundResult::OwnNominee; 7];
        results[2] = result;
        let expected = Vec::from_iter((0..7).map(|index| index < ready_round_count));
        assert_eq!(list_absence_permissions(&results), expected);
    }
}
