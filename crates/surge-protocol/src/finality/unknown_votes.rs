//! Limits the votes of a pool that was reset without a readable signing record.
//!
//! The pool may have voted from a source of any round. Its clock may be behind, so a certificate's
//! round does not show that it is newer than those votes. Only one that depends on a signature from
//! after the reset is.

use std::collections::BTreeSet;

use surge_consensus::{BlockHash, CheckpointLink, Header, Height, PoolKeys, VoteSubject};
use surge_ledger::Coin;

use super::{get_committee, history_filter::is_in_view};
use crate::{ChainView, Effects, votes::VotePool};

/// A vote that the pool cast for a reset link.
#[derive(Clone, Copy, Debug)]
pub(super) struct ResetVote {
    pub link: CheckpointLink,
    /// The link of the pools that have the same justified checkpoint and were not reset.
    pub ordinary_link: CheckpointLink,
}

impl ResetVote {
    /// Also votes for `ordinary_link` once every seat has voted for one of the two links, and the
    /// reset link cannot reach a quorum.
    ///
    /// Every earlier certificate then has a signer that was not reset and signed `ordinary_link`
    /// too, so the two do not conflict. A missing seat would lower the 75% that undoes a block.
    pub fn join_unanimous_link(
        &self,
        effects: &mut Effects,
        view: &ChainView,
        votes: &mut VotePool,
        keys: &PoolKeys,
    ) {
        let Some(committee) = get_committee(view, &self.ordinary_link) else {
            return;
        };
        let subject = VoteSubject::Checkpoint(self.ordinary_link);
        let reset_ids = get_committee(view, &self.link).map_or_else(BTreeSet::new, |committee| {
            let seats = votes.collect_voted_seats([VoteSubject::Checkpoint(self.link)], &committee);
            (seats.iter_ones())
                .map(|index| committee.seats()[index].pool_id)
                .collect()
        });
        let voted_seats = votes.collect_voted_seats([subject], &committee);
        let reset_stake: Option<Coin> = (committee.seats().iter().enumerate())
            .filter(|(index, seat)| seat.voting_key.is_some() && !voted_seats.contains(*index))
            .map(|(_, seat)| reset_ids.contains(&seat.pool_id).then_some(seat.stake))
            .sum();
        if reset_stake.is_some_and(|stake| stake < committee.quorum_stake()) {
            votes.cast_vote(effects, subject, keys);
        }
    }
}

/// Finds the certificate that ends the limit.
#[derive(Debug, Default)]
pub(super) struct UnknownVotes {
    /// The unconfirmed blocks that this process forged. Each has a randomized leader proof, so no
    /// earlier process can have forged the same one.
    forged_blocks: Vec<(Height, BlockHash)>,
}

impl UnknownVotes {
    pub fn record_forged(&mut self, view: &ChainView, header: &Header) {
        (self.forged_blocks).retain(|&(height, _)| height >= view.confirmed.height);
        self.forged_blocks.push((header.height, header.hash()));
    }

    /// Returns whether the certificate on `link` was completed after the reset: `link` is that of
    /// `last_vote`, or its target descends from a block that this process forged.
    pub fn is_after_reset(
        &self,
        view: &ChainView,
        link: &CheckpointLink,
        last_vote: Option<ResetVote>,
    ) -> bool {
        let is_justified = |&(height, hash): &(Height, BlockHash)| {
            height <= link.target.height
                && (view.get_block(height)).is_some_and(|block| block.hash == hash)
        };
        last_vote.is_some_and(|vote| vote.link == *link)
            || is_in_view(view, link.target) && self.forged_blocks.iter().any(is_justified)
    }
}
