//! Keeps valid certificates of another history from taking effect.
//!
//! A stored certificate binds the node for good, so one that the node has reason to doubt waits
//! until its block is known to belong to the node's history.

use std::collections::BTreeSet;

use surge_consensus::{Checkpoint, CheckpointLink};

use super::Finality;
use crate::{ChainView, chain::Chain};

impl Finality {
    /// Finds which blocks of the waiting certificates are linked to the required ones, and which
    /// the node has recovered since a reset.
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
        let certificates = self
            .peers
            .values()
            .flat_map(|peer| peer.iter_certificates());
        let justified = self.justified();
        let has_resumed = Some(justified.round) > self.reset_round;
        let targets = certificates
            .map(|certificate| certificate.link.target)
            .filter(|target| {
                Some(target.round) <= self.reset_round
                    && chain.is_adopted(&target.block)
                    && (!has_resumed || chain.is_ancestor(justified.block, target.block))
            });
        self.recovered_blocks = (
            justified.round,
            targets.map(|target| target.block).collect(),
        );
    }

    /// Returns whether the block of `checkpoint` may conflict with a required one.
    pub(super) fn is_unlinked(&self, view: &ChainView, checkpoint: Checkpoint) -> bool {
        (self.linked_blocks.as_ref()).is_some_and(|blocks| !blocks.contains(&checkpoint.block))
            && !is_in_view(view, checkpoint)
    }

    /// Returns whether `link` precedes the finalized checkpoint or a reset of the signing record, and
    /// names a block that the chain lacks. If such a link would advance the checkpoints, it belongs
    /// to a history that was given up.
    pub(super) fn is_obsolete(&self, view: &ChainView, link: &CheckpointLink) -> bool {
        let round = link.target.round;
        let (justified_round, recovered_blocks) = &self.recovered_blocks;
        let is_recovered = *justified_round == self.newest_proofs().state.justified.round
            && recovered_blocks.contains(&link.target.block);
        (round < self.finalized().round || Some(round) <= self.reset_round && !is_recovered)
            && !is_in_view(view, link.target)
    }
}

pub(super) fn is_in_view(view: &ChainView, checkpoint: Checkpoint) -> bool {
    (view.get_block(checkpoint.height)).is_some_and(|block| block.hash == checkpoint.block)
}
