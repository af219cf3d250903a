//! What [`sync`](crate::sync) reads from the chain, and how it restricts replay.

use std::{mem, sync::Arc};

use surge_consensus::{AppliedBlock, BlockHash, Header, Height};
use surge_ledger::Slot;
use tracing::info;

use super::{Chain, ChainPoint, confirmation::Confirmation};
use crate::{Effects, PeerId, Problem, SnapshotImport};

/// Which blocks the chain fetches and executes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReplayMode {
    Running,
    Paused,
    /// Until the block at `height` is confirmed, only finalized blocks are selected. Later blocks
    /// cannot be executed yet, but their data can arrive meanwhile.
    AwaitingSnapshot {
        height: Height,
        replays_earlier_blocks: bool,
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

    /// Confirms the blocks of `import`.
    pub fn write_snapshot_import(&mut self, effects: &mut Effects, import: Arc<SnapshotImport>) {
        info!(heights = ?import.heights(), "adopting a snapshot");
        self.confirmation = Some(Confirmation::start_snapshot_import(effects, import));
    }

    pub fn is_execution_lagging(&self, effects: &Effects) -> bool {
        self.get_execution_lag(effects.now) > effects.limits.chain.max_execution_lag
    }

    pub fn is_confirming(&self) -> bool {
        self.confirmation.is_some()
    }

    /// Returns whether the disk holds a longer chain than the one that has been executed again.
    pub fn is_restoring(&self) -> bool {
        self.header_sync.is_restoring(self.view.tip().height)
    }

    /// Names the highest required block that the node has not executed.
    pub fn find_missing_history(&self) -> Option<Problem> {
        let height = self
            .required_blocks
            .iter()
            .map(|point| point.height)
            .max()?;
        (height > self.view.tip().height).then_some(Problem::HistoryMissing(height))
    }

    /// Lists the slots of the adopted blocks after the view.
    pub fn list_unexecuted_slots(&self) -> Vec<Slot> {
        let blocks = self.tree.iter_unexecuted(&self.adopted_tip);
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

    /// Returns the newest executed ancestor of an unexecuted block, and the headers after it.
    pub fn split_ancestry(&self, hash: &BlockHash) -> Option<(Arc<AppliedBlock>, Vec<Header>)> {
        let ancestry = self.tree.iter_ancestry(hash);
        let unexecuted =
            ancestry.take_while(|header| self.tree.get_applied(&header.hash()).is_none());
        let mut headers = Vec::from_iter(unexecuted.cloned());
        headers.reverse();
        let base = self.tree.get_applied(&headers.first()?.parent_hash)?;
        Some((base.clone(), headers))
    }

    /// Returns whether `block` conflicts with a required one. No quorum can make the node follow it,
    /// but it may be an honest orphan, so it is not counted as invalid and costs no peer a ban.
    pub(super) fn is_excluded(&self, block: ChainPoint) -> bool {
        let mut required = self.required_blocks.iter();
        required.any(|point| point.height == block.height && point.hash != block.hash)
    }
}
