//! Selects the chain among the applied blocks, and starts the confirmation of its deep ones.

use std::{mem, sync::Arc};

use tracing::debug;

use super::{Chain, ChainEvent, Checkpoints, confirmation::Confirmation};
use crate::Effects;

impl Chain {
    pub fn set_checkpoints(&mut self, effects: &mut Effects, checkpoints: Checkpoints) {
        if mem::replace(&mut self.checkpoints, checkpoints) != checkpoints {
            self.select_chain(effects);
        }
    }

    pub(super) fn has_justified_block(&self) -> bool {
        let justified = self.checkpoints.justified;
        justified.block == self.base || justified.height <= self.view.confirmed.height
    }

    pub(super) fn select_chain(&mut self, effects: &mut Effects) {
        self.is_dirty = true;
        let Checkpoints {
            justified,
            finalized,
            older_finalized,
        } = self.checkpoints;
        let mut bases = [justified.block, finalized.block, self.base].into_iter();
        self.base = bases
            .find(|hash| self.tree.get_applied(hash).is_some())
            .unwrap_or(self.tree.root().hash);

        let old_tip = self.view.tip().hash;
        let view = self.tree.select_chain(&self.config, self.base, old_tip);
        let has_new_tip = view.tip().hash != old_tip;
        if has_new_tip || view.confirmed.hash != self.view.confirmed.hash {
            let undone_count = view.get_undone_blocks(&self.view).len();
            self.rolled_back_count += undone_count as u64;
            debug!(height = view.tip().height, hash = %view.tip().hash, undone_count, confirmed_height = view.confirmed.height, "selected a chain");
            self.view = Arc::new(view);
            self.events
                .push_back(ChainEvent::ViewChanged(self.view.clone()));
        }
        if has_new_tip {
            self.header_sync
                .broadcast(effects, &self.create_tip_message(), None);
        }
        if self.confirmation.is_none() {
            let depth = self.config.consensus.confirmation_depth;
            self.confirmation = [finalized, older_finalized]
                .into_iter()
                .find_map(|checkpoint| Confirmation::start(effects, &self.view, checkpoint, depth));
        }
    }
}
