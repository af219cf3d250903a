//! Selects the chain among the adopted blocks, and starts the confirmation of its deep ones.

use std::{mem, sync::Arc};

use surge_consensus::{BlockHash, Header, Height, NOMINEE_WEIGHT};
use surge_ledger::Slot;
use tracing::debug;

use super::{Chain, ChainEvent, Checkpoints, ReplayMode, confirmation::Confirmation};
use crate::Effects;

impl Chain {
    pub fn set_checkpoints(&mut self, effects: &mut Effects, checkpoints: Checkpoints) {
        if mem::replace(&mut self.checkpoints, checkpoints) != checkpoints {
            self.select_chain(effects);
        }
    }

    pub fn has_justified_block(&self) -> bool {
        let justified = self.checkpoints.justified;
        justified.block == self.base || justified.height <= self.view.confirmed.height
    }

    /// Returns whether a quorum has signed another state hash for an unconfirmed block. That
    /// still holds once the checkpoints have passed the executed blocks.
    pub fn has_state_mismatch(&self) -> bool {
        self.mismatch_height > Some(self.view.confirmed.height)
    }

    /// Lists a nominee that the selected chain omits, after its descendants.
    pub(super) fn list_nominee_targets(&self) -> Vec<BlockHash> {
        let descendants = (self.missing_nominee.iter())
            .flat_map(|&nominee| self.tree.collect_descendants(nominee));
        descendants
            .rev()
            .map(Header::hash)
            .chain(self.missing_nominee)
            .collect()
    }

    fn select_heaviest_tip(&self, current_slot: Slot) -> BlockHash {
        let select_tip = |base| self.tree.select_tip(base, self.adopted_tip, current_slot);
        let longest = select_tip(self.base);
        let get_height = |hash| {
            self.tree
                .get_header(&hash)
                .map_or(0, |header| header.height)
        };
        (self.checkpoints.nominee)
            .filter(|&nominee| {
                !self.tree.is_ancestor(nominee, longest)
                    && self.tree.is_adopted(&nominee)
                    && self.tree.is_ancestor(self.base, nominee)
            })
            .map(select_tip)
            .filter(|&tip| get_height(tip) + NOMINEE_WEIGHT >= get_height(longest))
            .unwrap_or(longest)
    }

    /// Returns the height up to which the restart statement confirms the view, at any depth. It covers
    /// the ancestors of its block, for which the current era has no certificate.
    fn find_restart_height(&self) -> Option<Height> {
        let (checkpoint, tip) = (self.config.get_era_checkpoint(), self.view.tip());
        match tip.height < checkpoint.height {
            true => self.is_linked(&tip.hash).then_some(tip.height),
            false => Confirmation::find_height(&self.view, checkpoint, 0),
        }
    }

    pub(super) fn select_chain(&mut self, effects: &mut Effects) {
        self.is_dirty = true;
        let Checkpoints {
            justified,
            finalized,
            pending_finalized,
            older_finalized,
            nominee,
        } = self.checkpoints;
        let mut bases = [justified.block, finalized.block, self.base].into_iter();
        self.base = bases
            .find(|hash| self.tree.is_adopted(hash))
            .unwrap_or(self.tree.root().hash);

        // A snapshot must extend the confirmed block, so a node that skips first leaves every fork
        // that finality has ruled out.
        let proved_ancestor = match self.replay_mode {
            ReplayMode::AwaitingSnapshot {
                proved_ancestor, ..
            } => proved_ancestor,
            _ => None,
        };
        let final_prefix = (proved_ancestor.into_iter().chain([finalized]))
            .find(|checkpoint| self.is_awaiting_snapshot() && self.tree.contains(&checkpoint.block))
            .map(|checkpoint| self.tree.create_view(checkpoint.block, &self.view));
        let current_slot = self.config.get_slot(effects.now);
        let tip = final_prefix.map_or_else(
            || self.select_heaviest_tip(current_slot),
            |view| view.tip().hash,
        );
        self.set_adopted_tip(effects, tip);
        self.missing_nominee = nominee.filter(|&nominee| !self.tree.is_ancestor(nominee, tip));
        let view = self.select_view(effects);
        if view.tip().hash != self.view.tip().hash
            || view.confirmed.hash != self.view.confirmed.hash
        {
            let undone_count = view.get_undone_blocks(&self.view).len();
            self.rolled_back_count += undone_count as u64;
            debug!(height = view.tip().height, hash = %view.tip().hash, undone_count, confirmed_height = view.confirmed.height, "selected a chain");
            self.view = Arc::new(view);
            self.events
                .push_back(ChainEvent::ViewChanged(self.view.clone()));
        }

        let checkpoints = [justified, finalized, pending_finalized, older_finalized];
        for checkpoint in checkpoints.into_iter().chain(proved_ancestor) {
            if let Some(block) = self.view.get_block(checkpoint.height)
                && block.hash == checkpoint.block
                && (checkpoint.state_hash).is_some_and(|hash| hash != block.state_hash)
            {
                self.mismatch_height = self.mismatch_height.max(Some(block.height));
            }
        }
        let final_height = proved_ancestor
            .and_then(|checkpoint| Confirmation::find_height(&self.view, checkpoint, 0))
            .max(self.find_restart_height());
        // Two may overlap, because a slow disk takes longer than a round for one.
        let written_height = match self.confirmations.make_contiguous() {
            [] => Some(self.view.confirmed.height),
            [running] => running.get_written_height(),
            _ => None,
        };
        if let Some(written_height) = written_height {
            let heights = [finalized, pending_finalized, older_finalized].map(|checkpoint| {
                let timing = self
                    .config
                    .get_block_timing(self.view.get_block(checkpoint.height)?);
                Confirmation::find_height(&self.view, checkpoint, timing.confirmation_depth)
            });
            let height = heights.into_iter().fold(final_height, Option::max);
            self.confirmations.extend(height.and_then(|height| {
                Confirmation::start(effects, &self.view, written_height + 1..=height)
            }));
        }
    }
}
