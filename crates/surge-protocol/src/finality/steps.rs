//! Decides when pools justify and finalize a nominee within the round that nominated it.
//!
//! A certificate that arrives as the next round begins splits that round's votes between two sources.
//! Pools therefore take a step only while the round has twice the time left that each vote has needed.
//!
//! Step 1 links the round's target to its nominee, and step 2 that nominee to itself. They follow
//! only a link that finalizes its source and names a new nominee. The next round's link may skip a
//! step, which is safe because each step descends from the vote before it.

use std::{iter, time::Duration};

use surge_consensus::{
    ChainConfig, Checkpoint, CheckpointLink, Round, Step, Timestamp, VoteSubject,
};
use surge_core::ChainView;

use super::get_committee;
use crate::{Effects, votes::VoteAggregator};

/// Opens the steps that follow a certificate on `link`, and returns the link of the first.
pub(super) fn open_steps(
    config: &ChainConfig,
    effects: &mut Effects,
    view: &ChainView,
    votes: &mut VoteAggregator,
    link: &CheckpointLink,
) -> Option<CheckpointLink> {
    let nominee = find_nominee(config, view, link)?;
    let round_end = config.get_round_start(link.target.round + 1);
    let first = CheckpointLink::for_next_step(link.target, nominee)?;
    let committee = get_committee(view, &first)?;
    let create_next = |link: &CheckpointLink| CheckpointLink::for_next_step(link.target, nominee);
    for step_link in iter::successors(Some(first), create_next) {
        let subject = VoteSubject::Checkpoint(step_link);
        votes.open_subject(effects, subject, committee.clone(), round_end, round_end);
    }
    Some(first)
}

/// Returns the nominee of `link`, if steps may confirm it.
///
/// A round after a failed one has no steps, so late steps cannot fail every second round. Chains
/// without a gap have none either, because they include every protocol version before 5.
fn find_nominee(
    config: &ChainConfig,
    view: &ChainView,
    link: &CheckpointLink,
) -> Option<Checkpoint> {
    let nominee = link.nominee?;
    let block = (view.unconfirmed.iter()).find(|block| block.hash == nominee)?;
    let is_new = link.target.step.is_some() || block.height > link.target.height;
    (is_new && link.is_finalizing() && config.get_block_timing(block).has_gap())
        .then(|| Checkpoint::from_block(block, link.target.round))
}

/// Returns the time by which timely steps have superseded `link`, unless none follows it.
pub(super) fn find_steps_end(
    config: &ChainConfig,
    view: &ChainView,
    link: &CheckpointLink,
) -> Option<Timestamp> {
    CheckpointLink::for_next_step(link.target, find_nominee(config, view, link)?)?;
    let (start, length) = get_period(config, link.target.round);
    Some(start + length * 3 / 4)
}

fn get_period(config: &ChainConfig, round: Round) -> (Timestamp, Duration) {
    let start = config.get_round_start(round);
    (
        start,
        config.get_round_start(round + 1).duration_since(start),
    )
}

/// Returns whether a pool may still vote for the step of `target` at `now`.
pub(super) fn is_timely(config: &ChainConfig, target: &Checkpoint, now: Timestamp) -> bool {
    let (start, length) = get_period(config, target.round);
    let divisor = match target.step {
        Some(Step::Finalize) => 2,
        _ => 3,
    };
    now <= start + length / divisor
}
