//! What [`sync`](crate::sync) reads from the chain, and how it restricts replay.

use std::{mem, sync::Arc};

use surge_consensus::{BlockHash, Checkpoint, Header, Height, Timestamp};
use surge_core::{HistorySource, PeerId, Problem, Record, SnapshotImport};
use surge_ledger::Slot;
use tracing::info;

use super::{Chain, ChainPoint, confirmation::Confirmation};
use crate::Effects;

/// Which blocks the chain fetches and executes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReplayMode {
    Running,
    Paused,
    /// Until the block at `height` is confirmed, only finalized blocks are selected. Later blocks
    /// cannot be executed yet, but their data can arrive meanwhile.
    AwaitingSnapshot {
        height: Height,
        /// The newest executed ancestor of that block, with the state hash that a quorum has vouched for. It is
        /// selected, and confirmed at any depth, because it is deep on the voters' chain.
        proved_ancestor: Option<Checkpoint>,
    },
}

impl Chain {
    pub fn set_replay_mode(&mut self, effects: &mut Effects, mode: ReplayMode) {
        if mem::replace(&mut self.replay_mode, mode) != mode {
            self.select_chain(effects);
        }
    }

    pub fn is_awaiting_snapshot(&self) -> bool {
        matches!(self.replay_mode, ReplayMode::AwaitingSnapshot { height, .. } if height > self.tree.root().height)
    }

    /// Confirms the blocks of `import`, in one write with the record of the unlinked `history`.
    pub fn write_snapshot_import(
        &mut self,
        effects: &mut Effects,
        import: Arc<SnapshotImport>,
        history: Record,
    ) {
        info!(heights = ?import.heights(), "adopting a snapshot");
        self.confirmations
            .push_back(Confirmation::start_snapshot_import(
                effects, import, history,
            ));
    }

    pub fn is_execution_lagging(&self, effects: &Effects) -> bool {
        self.get_execution_lag(effects.now) > effects.limits.chain.max_execution_lag
    }

    pub fn is_confirming(&self) -> bool {
        !self.confirmations.is_empty()
    }

    /// Returns whether the disk holds a longer chain than the one that has been executed again.
    pub fn is_restoring(&self) -> bool {
        self.header_sync.is_restoring(self.view.tip().height)
    }

    /// Returns whether a job checks or executes a block, or its confirmation is being written.
    pub fn is_validating(&self) -> bool {
        !self.busy_blocks.is_empty() || self.is_confirming()
    }

    pub fn has_required_blocks(&self) -> bool {
        self.required_history
            .find_block_above(self.view.tip().height)
            .is_none()
    }

    /// Returns the highest required block until it is confirmed.
    pub fn find_unconfirmed_required_block(&self) -> Option<ChainPoint> {
        self.required_history
            .find_block_above(self.tree.root().height)
    }

    /// Iterates over the blocks of the restart, the signing record and the trusted checkpoint.
    pub fn iter_required_blocks(&self) -> impl Iterator<Item = ChainPoint> {
        self.required_history.iter_blocks().map(|(_, point)| point)
    }

    /// Returns the height of the trusted checkpoint until it is confirmed.
    pub fn find_trusted_height(&self) -> Option<Height> {
        let mut blocks = self.required_history.iter_blocks();
        let (_, point) = blocks.find(|(source, _)| *source == HistorySource::TrustedCheckpoint)?;
        (point.height > self.tree.root().height).then_some(point.height)
    }

    /// Returns whether verified headers put `hash` on one chain with every required block.
    pub fn is_linked(&self, hash: &BlockHash) -> bool {
        let Some(header) = self.tree.get_header(hash) else {
            return self.tree.contains(hash);
        };
        // The tree has no other block at the height of a required one.
        self.required_history
            .find_block_above(header.height)
            .is_none()
            || (self.required_history.find_linked_tip(&self.tree))
                .is_some_and(|tip| self.tree.is_ancestor(*hash, tip))
    }

    /// Returns the last time at which the node learned an ancestor of a required block.
    pub fn get_linking_progress_time(&self) -> Timestamp {
        self.required_history.progress_time
    }

    /// Records that a finalized chain has `block` at the height of another, required one.
    pub fn record_history_conflict(&mut self, block: ChainPoint) {
        self.required_history.detect_conflict(block);
    }

    /// Names a required block that no peer's chain contains, or that the confirmed chain excludes.
    pub fn find_history_problem(&self) -> Option<Problem> {
        let peer_height = self.iter_peer_tips().map(|(_, tip)| tip.height).max();
        self.required_history
            .find_problem(&self.tree, peer_height.unwrap_or(0))
    }

    /// Lists the slots of the adopted blocks after the view.
    pub fn list_unexecuted_slots(&self) -> Vec<Slot> {
        let blocks = self.tree.iter_unexecuted(&self.adopted_tip);
        // The view may still end in a sibling of the oldest one.
        let blocks = blocks.filter(|block| block.header.height > self.view.tip().height);
        blocks.map(|block| block.header.slot).collect()
    }

    /// Returns whether `hash` is the confirmed block or a known descendant of it.
    pub fn contains_block(&self, hash: &BlockHash) -> bool {
        self.tree.contains(hash)
    }

    pub fn has_header_above(&self, height: Height) -> bool {
        self.tree.iter_from_height(height + 1).next().is_some()
    }

    /// Iterates over the tips that peers claim to have adopted.
    pub fn iter_peer_tips(&self) -> impl Iterator<Item = (PeerId, ChainPoint)> {
        self.header_sync.iter_peer_tips()
    }

    /// Iterates from the header of `hash` down to the confirmed block's child.
    pub fn iter_ancestry(&self, hash: &BlockHash) -> impl Iterator<Item = &Header> + use<'_> {
        self.tree.iter_ancestry(hash)
    }

    /// Returns the headers after the newest executed ancestor of a linked, unexecuted block, up to that block.
    pub fn list_unexecuted_headers(&self, hash: &BlockHash) -> Option<Vec<Header>> {
        let ancestry = self.tree.iter_ancestry(hash);
        let unexecuted =
            ancestry.take_while(|header| self.tree.get_applied(&header.hash()).is_none());
        let mut headers = Vec::from_iter(unexecuted.cloned());
        headers.reverse();
        (!headers.is_empty() && self.is_linked(hash)).then_some(headers)
    }
}
