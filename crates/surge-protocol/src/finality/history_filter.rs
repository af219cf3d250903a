//! Keeps valid certificates of another history from taking effect.
//!
//! A stored certificate binds the node for good, so one that the node has reason to doubt waits
//! until its block is known to belong to the node's history.

use std::collections::BTreeSet;

use surge_consensus::{Checkpoint, CheckpointLink};
use surge_core::ChainView;

use super::Finality;
use crate::chain::Chain;

impl Finality {
    /// Finds which blocks of the waiting certificates are linked to the required ones.
    pub(crate) fn update_linked_blocks(&mut self, chain: &Chain) {
        self.linked_blocks = chain.find_unconfirmed_required_block().map(|_| {
            let received = self
                .peers
                .values()
                .flat_map(|peer| peer.iter_certificates());
            let targets = received.map(|certificate| certificate.link.target.block);
            let sources = (self.recorded.iter()).map(|certificate| certificate.link.source.block);
            let mut blocks = BTreeSet::from_iter(targets.chain(sources));
            blocks.retain(|hash| chain.is_linked(hash));
            blocks
        });
    }

    /// Returns whether the block of `checkpoint` may conflict with a required one.
    pub(super) fn is_unlinked(&self, view: &ChainView, checkpoint: Checkpoint) -> bool {
        (self.linked_blocks.as_ref()).is_some_and(|blocks| !blocks.contains(&checkpoint.block))
            && !is_in_view(view, checkpoint)
    }

    /// Returns whether `link` precedes the finalized checkpoint, and names a block that the chain lacks.
    /// If such a link would advance the checkpoints, it belongs to another history, such as one that the
    /// reset of an earlier release gave up.
    pub(super) fn is_obsolete(&self, view: &ChainView, link: &CheckpointLink) -> bool {
        link.target.round < self.finalized().round && !is_in_view(view, link.target)
    }
}

pub(super) fn is_in_view(view: &ChainView, checkpoint: Checkpoint) -> bool {
    (view.get_block(checkpoint.height)).is_some_and(|block| block.hash == checkpoint.block)
}
