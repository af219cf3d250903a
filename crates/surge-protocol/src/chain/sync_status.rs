//! Decides whether the node has caught up, and so may sign.
//!
//! The age of the tip plays no part, and peers need not be synced themselves. A network in which
//! every node restarts therefore resumes by itself.

use std::time::Duration;

use surge_consensus::{Height, Timestamp};

use super::{Chain, ChainEvent, ChainMessage};
use crate::Effects;

/// Peer tips needed for a decision. Fewer suffice after [`PEER_WAIT`].
const PREFERRED_PEER_COUNT: usize = 5;
const PEER_WAIT: Duration = Duration::from_secs(3);
/// A minority's claim of a longer chain delays the decision only while blocks arrive this often.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(8);
/// Blocks by which a synced node may trail. Blocks in consecutive slots make small lags routine.
const MAX_LAG: Height = 3;

/// The facts from which [`SyncStatus`] decides.
#[derive(Debug)]
pub(super) struct SyncEvidence {
    pub tip_height: Height,
    /// Height of the best verified header.
    pub header_height: Height,
    /// The applied height that each peer claims.
    pub peer_heights: Vec<Height>,
    /// Whether the node's own disk holds a longer chain than it has applied.
    pub is_restoring: bool,
    /// Whether the selected chain contains the newest justified checkpoint.
    pub has_justified_block: bool,
    /// Whether the node has the checkpoints that most peers claim.
    pub has_peer_checkpoints: bool,
    /// Whether this node has all stake, so that no other can have forged a block.
    pub is_only_pool: bool,
}

#[derive(Debug)]
pub(super) struct SyncStatus {
    is_synced: bool,
    /// The last time at which no peer had reported a tip, or the node was suspended.
    isolated_time: Timestamp,
    /// The last time at which an old block was applied.
    progress_time: Timestamp,
}

impl SyncStatus {
    /// Creates the status of a node that has just started or resumed.
    pub fn new(now: Timestamp) -> Self {
        Self {
            is_synced: false,
            isolated_time: now,
            progress_time: now,
        }
    }

    pub fn is_synced(&self) -> bool {
        self.is_synced
    }

    pub fn record_progress(&mut self, now: Timestamp) {
        self.progress_time = now;
    }

    pub fn update(&mut self, now: Timestamp, evidence: &SyncEvidence) {
        let peer_count = evidence.peer_heights.len();
        if peer_count == 0 && !evidence.is_only_pool {
            *self = Self::new(now);
            return;
        }
        let count_ahead = |lag: Height| {
            evidence
                .peer_heights
                .iter()
                .filter(|&&height| height > evidence.tip_height + lag)
                .count()
        };
        let is_current = if self.is_synced {
            // Claims alone cannot stop a pool from forging, nor can headers whose bodies are withheld.
            evidence.header_height <= evidence.tip_height + MAX_LAG
                || count_ahead(MAX_LAG) * 2 <= peer_count
        } else {
            let has_enough_peers =
                peer_count >= PREFERRED_PEER_COUNT || now >= self.isolated_time + PEER_WAIT;
            let has_stalled = now >= self.progress_time + PROGRESS_TIMEOUT;
            let has_best_chain = count_ahead(MAX_LAG) == 0 && !evidence.is_restoring;
            let has_majority = count_ahead(0) * 2 < peer_count.max(1);
            let is_unsubstantiated = evidence.header_height <= evidence.tip_height
                && now >= self.progress_time + PROGRESS_TIMEOUT * 4;
            has_enough_peers
                && evidence.has_peer_checkpoints
                && (has_majority && (has_best_chain || has_stalled) || is_unsubstantiated)
        };
        self.is_synced = is_current && evidence.has_justified_block;
    }
}

impl Chain {
    pub(super) fn update_sync_status(&mut self, effects: &mut Effects, has_peer_checkpoints: bool) {
        let tip = self.view.tip();
        let stake = &tip.praos.context().stake;
        let own_pool = self.pool_id.and_then(|id| stake.get_pool(&id));
        let evidence = SyncEvidence {
            // Execution lag never stops a pool that has caught up.
            tip_height: if self.is_synced() {
                self.get_adopted_point().height
            } else {
                tip.height
            },
            header_height: self
                .tree
                .iter_from_height(tip.height)
                .next_back()
                .map_or(0, |header| header.height),
            peer_heights: self
                .header_sync
                .iter_peer_tips()
                .map(|point| point.height)
                .collect(),
            is_restoring: self.header_sync.is_restoring(tip.height),
            has_justified_block: self.has_justified_block(),
            has_peer_checkpoints: has_peer_checkpoints && self.confirmation.is_none(),
            is_only_pool: own_pool.is_some_and(|pool| pool.stake == stake.total_stake()),
        };
        let previous = (self.is_synced(), self.is_serving());
        let deep_height = (tip.height).saturating_sub(self.config.consensus.confirmation_depth);
        self.has_shallow_confirmation =
            !self.is_serving() && self.view.confirmed.height > deep_height;
        self.sync_status.update(effects.now, &evidence);
        if let Some(start_round) = self.unproven_start_round
            && self.is_synced()
            && evidence.has_peer_checkpoints
            && (self.checkpoints.justified.round > start_round
                || self.header_sync.is_tip_of_live_peer(tip.hash))
        {
            self.unproven_start_round = None;
            self.header_sync
                .broadcast(effects, &ChainMessage::Live, None);
        }
        if (self.is_synced(), self.is_serving()) != previous {
            self.events.push_back(ChainEvent::SyncChanged);
        }
    }
}
