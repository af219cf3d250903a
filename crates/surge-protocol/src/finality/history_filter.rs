//! Keeps valid certificates of another history from taking effect.
//!
//! A stored certificate binds the node for good, so one that the node has reason to doubt waits
//! until its block is known to belong to the node's history.

use std::collections::BTreeSet;

use surge_consensus::{Checkpoint, CheckpointLink};

use super::{Finality, get_committee};
use crate::{ChainView, Effects, chain::Chain};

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
        let state = self.newest_proofs().state;
        // The signing record may have a nomination that the store lacks.
        if let Some(reset) = &mut self.reset
            && (self.recorded.iter())
                .all(|certificate| certificate.link.target.round <= reset.round)
        {
            let certificates = self
                .peers
                .values()
                .flat_map(|peer| peer.iter_certificates());
            let targets = certificates.map(|certificate| certificate.link.target);
            reset.update_recovered_blocks(chain, state, targets);
        }
    }

    /// Applies a certificate that a reset gave up once its blocks are back, since no peer may have it.
    pub(super) fn restore_lost_certificate(&mut self, effects: &mut Effects, view: &ChainView) {
        let mut certificates = (self.reset.iter()).flat_map(|reset| {
            let earlier_reset = (reset.reset_certificate.as_deref())
                .filter(|certificate| certificate.link.target.round <= reset.round);
            (earlier_reset.into_iter())
                .chain(&reset.deferred_certificates)
                .chain(reset.lost_certificate.as_deref())
        });
        if let Some(lost) = certificates.find(|lost| {
            self.newest_proofs().is_advanced_by(&lost.link)
                && get_committee(view, &lost.link).is_some()
                && !self.is_obsolete(view, &lost.link)
                && is_in_view(view, lost.link.target)
        }) {
            self.handle_certificate(effects, view, &lost.clone());
        }
    }

    /// Returns whether `link` may be late because of a reset: it precedes one, or the node has
    /// finalized a higher block of the history before one.
    pub(super) fn is_of_replaced_history(&self, link: &CheckpointLink) -> bool {
        self.reset.as_ref().is_some_and(|reset| {
            link.target.round <= reset.round || link.target.height < self.finalized().height
        })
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
        let target = link.target;
        match &self.reset {
            Some(reset) if target.round <= reset.round => {
                !reset.is_recovered(view, &self.newest_proofs().state, target)
            }
            _ => target.round < self.finalized().round && !is_in_view(view, target),
        }
    }
}

pub(super) fn is_in_view(view: &ChainView, checkpoint: Checkpoint) -> bool {
    (view.get_block(checkpoint.height)).is_some_and(|block| block.hash == checkpoint.block)
}
