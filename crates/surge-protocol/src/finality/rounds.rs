//! Opens each round's link for voting, and casts the pool's vote on it.

use std::iter;

use surge_consensus::{
    ChainConfig, Checkpoint, CheckpointLink, CheckpointVoter, PoolKeys, Round, VoteSubject,
    select_link,
};

use crate::votes::VotePool;
use crate::{ChainView, Effects};

/// Depth is counted from the newest block that is this many times Δ older than the round. Counting
/// from the tip would split the vote whenever a block is in transit at the start of a round.
const CUTOFF_DELTA_COUNT: u64 = 2;

#[derive(Debug)]
pub(super) struct Rounds {
    voter: CheckpointVoter,
    /// The round, the source round and the presence of keys when a link was last opened.
    last_inputs: Option<(Round, Round, bool)>,
}

impl Rounds {
    pub fn new(start_round: Round) -> Self {
        Self {
            voter: CheckpointVoter::new(start_round),
            last_inputs: None,
        }
    }

    /// Opens the link from `source` to the current round. A node that does not vote for the link
    /// opens it too, in order to relay the votes of others.
    pub fn handle_tick(
        &mut self,
        effects: &mut Effects,
        config: &ChainConfig,
        source: Checkpoint,
        view: &ChainView,
        votes: &mut VotePool,
        keys: Option<&PoolKeys>,
    ) {
        let round = config.get_round(effects.now);
        let inputs = Some((round, source.round, keys.is_some()));
        if round <= source.round || inputs == self.last_inputs {
            return;
        }
        let Some(link) = select_round_link(config, source, round, view) else {
            return;
        };
        let Some(committee) = view
            .confirmed
            .praos
            .get_committee(link.target.snapshot_index)
        else {
            return;
        };
        self.last_inputs = inputs;
        let subject = VoteSubject::Checkpoint(link);
        let round_end = config.get_round_start(round + 1);
        votes.open_subject(effects, subject, committee, round_end, round_end);
        if let Some(keys) = keys
            && self.voter.try_record_vote(&link)
        {
            votes.cast_vote(effects, subject, keys);
        }
    }
}

fn select_round_link(
    config: &ChainConfig,
    source: Checkpoint,
    round: Round,
    view: &ChainView,
) -> Option<CheckpointLink> {
    let round_slot = config.get_slot(config.get_round_start(round));
    let cutoff_slot = round_slot.saturating_sub(CUTOFF_DELTA_COUNT * config.consensus.delta_slots);
    let blocks = view
        .unconfirmed
        .iter()
        .rev()
        .chain(iter::once(&view.confirmed));
    let chain = blocks
        .skip_while(|block| block.slot > cutoff_slot)
        .map(|block| Checkpoint {
            round,
            block: block.hash,
            height: block.height,
            snapshot_index: block.praos.context().snapshot_index,
        });
    let confirmed_snapshot_index = view.confirmed.praos.context().snapshot_index;
    select_link(
        source,
        chain,
        config.consensus.confirmation_depth,
        confirmed_snapshot_index,
    )
}
