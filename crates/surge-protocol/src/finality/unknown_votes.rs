//! Limits the votes of a pool that was reset without a readable signing record.
//!
//! The pool may have voted from a source of any round. Its clock may be behind, so a certificate's
//! round does not show that it is newer than those votes. Only one that depends on a signature from
//! after the reset is.

use surge_consensus::{BlockHash, CheckpointLink, Header, Height};

use super::history_filter::is_in_view;
use crate::ChainView;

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
        last_vote: Option<CheckpointLink>,
    ) -> bool {
        let is_justified = |&(height, hash): &(Height, BlockHash)| {
            height <= link.target.height
                && (view.get_block(height)).is_some_and(|block| block.hash == hash)
        };
        last_vote == Some(*link)
            || is_in_view(view, link.target) && self.forged_blocks.iter().any(is_justified)
    }
}
