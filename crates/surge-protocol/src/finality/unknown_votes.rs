//! Limits the votes of a pool that was reset without a readable signing record.
//!
//! The pool may have voted from a source of any round. Its clock may be behind, so a certificate's
//! round does not show that it is newer than those votes. Only one that depends on a signature from
//! after the reset is.

use minicbor::{Decode, Encode};
use surge_consensus::{BlockHash, Checkpoint, CheckpointLink, Header, Height, Round};

use super::history_filter::is_in_view;
use crate::ChainView;

/// Bounds the size of the signing record. A restart or another justified block starts a new range.
const MAX_VOTE_RANGE_COUNT: usize = 32;

/// The reset links that a pool has signed since its reset.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct ResetVotes {
    /// The first round and the last target of each range of consecutive rounds with one block.
    #[n(0)]
    ranges: Vec<(Round, Checkpoint)>,
}

impl ResetVotes {
    pub(super) fn record_vote(&mut self, target: Checkpoint) {
        let round = target.round.saturating_sub(1);
        match self.ranges.last_mut() {
            Some((_, last)) if *last == (Checkpoint { round, ..target }) => *last = target,
            _ => self.ranges.push((target.round, target)),
        }
        if self.ranges.len() > MAX_VOTE_RANGE_COUNT {
            self.ranges.remove(0);
        }
    }

    fn contains(&self, link: &CheckpointLink) -> bool {
        let round = link.target.round;
        self.ranges.iter().any(|&(first_round, last)| {
            (first_round..=last.round).contains(&round)
                && link.is_reset()
                && link.target == (Checkpoint { round, ..last })
        })
    }
}

/// Finds the certificate that ends the limit.
#[derive(Debug)]
pub(super) struct UnknownVotes {
    pub reset_votes: ResetVotes,
    /// The unconfirmed blocks that this process forged. Each has a randomized leader proof, so no
    /// earlier process can have forged the same one.
    forged_blocks: Vec<(Height, BlockHash)>,
}

impl UnknownVotes {
    pub fn new(reset_votes: ResetVotes) -> Self {
        Self {
            reset_votes,
            forged_blocks: Vec::new(),
        }
    }

    pub fn record_forged(&mut self, view: &ChainView, header: &Header) {
        (self.forged_blocks).retain(|&(height, _)| height >= view.confirmed.height);
        self.forged_blocks.push((header.height, header.hash()));
    }

    /// Returns whether the certificate on `link` was completed after the reset: `link` is in
    /// `reset_votes`, or its target descends from a block that this process forged.
    pub fn is_after_reset(&self, view: &ChainView, link: &CheckpointLink) -> bool {
        let is_justified = |&(height, hash): &(Height, BlockHash)| {
            height <= link.target.height
                && (view.get_block(height)).is_some_and(|block| block.hash == hash)
        };
        self.reset_votes.contains(link)
            || is_in_view(view, link.target) && self.forged_blocks.iter().any(is_justified)
    }
}
