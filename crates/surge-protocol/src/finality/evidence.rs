//! Decides whether the voters of a link rule out that other pools confirm blocks without them.
//!
//! The voters need a majority in every committee that may be confirming blocks. Once the epoch of
//! their target has ended, that includes the next committee, whose pools may have no seat yet. They
//! therefore also vote for a *heartbeat*, which names only the target and has no other effect.
//!
//! A cool-down splits a round's votes between a link with a nominee and one without. Both name the
//! same block, so each pool that voted for either counts once.

use std::{collections::BTreeSet, sync::Arc};

use surge_consensus::{
    AppliedBlock, Bitmap, ChainConfig, Checkpoint, CheckpointLink, Committee, PoolKeys, Round,
    Timestamp, VoteSubject,
};
use surge_core::ChainView;
use surge_ledger::{Coin, PoolId};

use crate::{Effects, votes::VoteAggregator};

/// Lets the next committee vouch for the target of each round, including pools that have no seat
/// yet or whose votes a certificate omits.
#[derive(Debug)]
pub(super) struct Heartbeats {
    config: Arc<ChainConfig>,
    /// The pool signs only for rounds that begin later.
    signing_floor: Timestamp,
    /// The target that was opened last, and whether the pool could sign then.
    open_target: Option<(Checkpoint, bool)>,
}

impl Heartbeats {
    pub fn new(config: Arc<ChainConfig>, signing_floor: Timestamp) -> Self {
        Self {
            signing_floor: signing_floor.max(config.start_time),
            config,
            open_target: None,
        }
    }

    /// Opens and signs the heartbeat on `target`, if the epoch of its block has ended and the
    /// next committee differs.
    pub fn open_subject(
        &mut self,
        effects: &mut Effects,
        view: &ChainView,
        target: Checkpoint,
        votes: &mut VoteAggregator,
        keys: Option<&PoolKeys>,
    ) {
        if self.open_target != Some((target, keys.is_some()))
            && let Some(block) = view.get_block(target.height)
            && block.hash == target.block
            && has_epoch_ended(&self.config, block, target.round)
            && let Some(committee) = block.praos.get_committee(target.snapshot_index + 1)
            && !has_same_stake(&block.praos.context().committee, &committee)
        {
            self.open_target = Some((target, keys.is_some()));
            let subject = VoteSubject::Heartbeat(target);
            let round_end = self.config.get_round_start(target.round + 1);
            votes.open_subject(effects, subject, committee, round_end, round_end);
            if let Some(keys) =
                keys.filter(|_| self.config.get_round_start(target.round) > self.signing_floor)
            {
                votes.cast_vote(effects, subject, keys);
            }
        }
    }
}

/// Proves that no block of the next epoch has been nominated, so that its committee cannot vote yet.
///
/// That takes a majority without such a nominee in every round since the epoch ended. The last round
/// does not suffice: a committee that crashed or restored a backup renews an older nomination. But
/// no pool votes twice in one round.
#[derive(Debug, Default)]
pub(super) struct Handover {
    /// The target of the newest round up to which every round had such a majority.
    last_target: Option<Checkpoint>,
}

impl Handover {
    /// Records that a majority voted for the target of `link`, with its nominee or none. `target` is
    /// the block of `link.target`.
    pub fn record_majority(
        &mut self,
        config: &ChainConfig,
        view: &ChainView,
        target: &AppliedBlock,
        link: &CheckpointLink,
    ) {
        let mut blocks = view.unconfirmed.iter().chain([&view.confirmed]);
        if self.is_pending(config, target, link)
            && (self.last_target).is_none_or(|last| last.round < link.target.round)
            && link.nominee.is_none_or(|nominee| {
                blocks.any(|block| {
                    block.hash == nominee
                        && block.praos.context().snapshot_index == link.target.snapshot_index
                })
            })
        {
            self.last_target = Some(link.target);
        }
    }

    /// Returns whether no round before that of `link` has nominated a block after the epoch of
    /// `target`. Protocol version 1 changes the committee without a nomination.
    fn is_pending(
        &self,
        config: &ChainConfig,
        target: &AppliedBlock,
        link: &CheckpointLink,
    ) -> bool {
        let previous_round = link.target.round.saturating_sub(1);
        link.source.state_hash.is_some()
            && (!has_epoch_ended(config, target, previous_round)
                || self.last_target.is_some_and(|last| {
                    last.snapshot_index == link.target.snapshot_index
                        && last.round >= previous_round
                }))
    }
}

/// Returns whether the pools at `voted_seats` of the target's committee, and those that signed its
/// heartbeat, have a majority in every committee that may be confirming blocks. `target` is the
/// block of `link.target`.
///
/// The next committee needs only one nomination of a block of its epoch, and even its signers may
/// never have received that certificate. So it counts from the start of that epoch, unless `handover`
/// rules that out. Under protocol version 1, the source's committee may be confirming too.
pub(super) fn has_every_majority(
    config: &ChainConfig,
    votes: &VoteAggregator,
    handover: &Handover,
    target: &AppliedBlock,
    link: &CheckpointLink,
    voted_seats: &Bitmap,
) -> bool {
    let committee = &target.praos.context().committee;
    let mut voter_ids = BTreeSet::from_iter(iter_pool_ids(committee, voted_seats));
    let mut last_index = link.target.snapshot_index;
    if has_epoch_ended(config, target, link.target.round)
        && !handover.is_pending(config, target, link)
    {
        last_index += 1;
        if let Some(committee) = target.praos.get_committee(last_index) {
            let subject = VoteSubject::Heartbeat(link.target);
            let seats = match votes.get_certificate(&subject) {
                Some(certificate) => &certificate.signers,
                None => &votes.collect_voted_seats([subject], &committee),
            };
            voter_ids.extend(iter_pool_ids(&committee, seats));
        }
    }
    let first = match link.source.state_hash {
        Some(_) => link.target,
        None => link.source,
    };
    (first.snapshot_index..=last_index).all(|index| {
        (target.praos.get_committee(index))
            .is_some_and(|committee| has_majority(&committee, &voter_ids))
    })
}

fn has_epoch_ended(config: &ChainConfig, block: &AppliedBlock, round: Round) -> bool {
    config.get_epoch(config.get_slot(config.get_round_start(round))) > block.praos.context().epoch
}

fn has_same_stake(left: &Committee, right: &Committee) -> bool {
    let [left_seats, right_seats] = [left, right].map(|committee| {
        committee
            .seats()
            .iter()
            .map(|seat| (seat.pool_id, seat.stake))
    });
    left.total_stake() == right.total_stake() && left_seats.eq(right_seats)
}

fn iter_pool_ids(committee: &Committee, seats: &Bitmap) -> impl Iterator<Item = PoolId> {
    (seats.iter_ones()).filter_map(|index| Some(committee.seats().get(index)?.pool_id))
}

/// A committee without stake has no block to confirm.
fn has_majority(committee: &Committee, voter_ids: &BTreeSet<PoolId>) -> bool {
    let seats = (committee.seats().iter()).filter(|seat| voter_ids.contains(&seat.pool_id));
    committee.total_stake() == 0
        || seats.map(|seat| seat.stake).sum::<Coin>() > committee.total_stake() / 2
}
