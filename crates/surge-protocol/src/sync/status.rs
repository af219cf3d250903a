//! Computes the [`SyncState`].
//!
//! Only verified data keeps a node from signing for good: a checkpoint or a signing record whose
//! block it lacks. A peer's claim of a longer chain counts only while old blocks keep arriving, and
//! only if the node dialed that peer, because anyone can fill the inbound slots.
//!
//! The age of the tip plays no part, and peers need not be synced themselves. A network in which
//! every node restarts therefore resumes by itself.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use surge_consensus::{ChainConfig, Height, Timestamp};
use surge_ledger::PoolId;

use super::{Peer, SyncState};
use crate::{Effects, PeerId, chain::Chain, finality::Finality};

/// Answers needed for a decision. Fewer suffice after [`PEER_WAIT`].
const PREFERRED_PEER_COUNT: usize = 5;
const PEER_WAIT: Duration = Duration::from_secs(3);

/// What a peer says about its chain.
#[derive(Clone, Copy, Debug)]
struct Claim {
    is_outbound: bool,
    tip_height: Height,
    has_newer_checkpoint: bool,
}

#[derive(Debug)]
pub(super) struct SyncStatus {
    config: Arc<ChainConfig>,
    pool_id: Option<PoolId>,
    state: SyncState,
    /// The last time at which no peer had answered, or the node was suspended.
    isolated_time: Timestamp,
    /// The last time at which the tip rose to an old block, which proves that the node was behind.
    progress_time: Timestamp,
    tip_height: Height,
}

impl SyncStatus {
    pub fn new(config: Arc<ChainConfig>, pool_id: Option<PoolId>, now: Timestamp) -> Self {
        Self {
            config,
            pool_id,
            state: SyncState::CatchingUp,
            isolated_time: now,
            progress_time: now,
            tip_height: 0,
        }
    }

    pub fn state(&self) -> SyncState {
        self.state
    }

    pub fn reset_state(&mut self, now: Timestamp) {
        (self.state, self.isolated_time, self.progress_time) = (SyncState::CatchingUp, now, now);
    }

    pub fn update_state(
        &mut self,
        effects: &Effects,
        peers: &BTreeMap<PeerId, Peer>,
        chain: &Chain,
        finality: &Finality,
    ) {
        let (now, limits, tip) = (effects.now, effects.limits.sync, chain.view().tip());
        let mut claims = list_claims(peers, chain, finality);
        if claims.is_empty() && !self.is_only_pool(chain) {
            return self.reset_state(now);
        }
        let has_outbound_claim = claims.iter().any(|claim| claim.is_outbound);
        let has_enough_claims = has_outbound_claim && claims.len() >= PREFERRED_PEER_COUNT
            || now >= self.isolated_time + PEER_WAIT;
        claims.retain(|claim| claim.is_outbound || !has_outbound_claim);

        if tip.height > self.tip_height
            && now > self.config.get_slot_start(tip.slot) + effects.limits.chain.recent_block_age
        {
            self.progress_time = now;
        }
        self.tip_height = tip.height;
        let idle_time = now.duration_since(self.progress_time);
        let has_stalled = idle_time >= limits.majority_claim_timeout;
        // Execution lag never stops a pool that has caught up, so this uses the adopted height.
        let max_height = chain.get_adopted_point().height + limits.max_lag_block_count;
        let ahead_count = claims
            .iter()
            .filter(|claim| claim.tip_height > max_height)
            .count();
        let is_lagging = 2 * ahead_count > claims.len() && chain.has_header_above(max_height);

        let was_synced = self.state > SyncState::CatchingUp;
        let is_current = if was_synced {
            !is_lagging || has_stalled
        } else {
            let is_matched =
                |claim: &&Claim| claim.tip_height <= tip.height && !claim.has_newer_checkpoint;
            let matches_majority =
                claims.is_empty() || 2 * claims.iter().filter(is_matched).count() > claims.len();
            let has_best_chain = ahead_count == 0 && !chain.is_restoring()
                || idle_time >= limits.minority_claim_timeout;
            // Otherwise the node would report as `included` what it may have confirmed before.
            let is_confirmed = self.config.is_deep(finality.finalized().height, tip.height);
            has_enough_claims
                && !chain.is_confirming()
                // Adoption does not suffice, because the node would answer from an older state.
                && tip.height >= finality.justified().height
                && (matches_majority && has_best_chain && is_confirmed || has_stalled)
        };
        let has_checkpoints = chain.has_justified_block()
            && !chain.is_awaiting_snapshot()
            && chain.find_missing_history().is_none()
            && finality.has_recorded_history();
        self.state = if !is_current || !has_checkpoints {
            SyncState::CatchingUp
        } else if is_lagging
            || chain.is_execution_lagging(effects)
            || !finality.has_majority_evidence(effects)
        {
            SyncState::Synced
        } else {
            SyncState::Ready
        };
        if !was_synced && self.state > SyncState::CatchingUp {
            self.progress_time = Timestamp::default();
        }
    }

    /// Returns whether this node has all stake, so that no other can have forged a block.
    fn is_only_pool(&self, chain: &Chain) -> bool {
        let stake = &chain.view().tip().praos.context().stake;
        let pool = self.pool_id.and_then(|id| stake.get_pool(&id));
        pool.is_some_and(|pool| pool.stake == stake.total_stake())
    }
}

/// Lists the claims of the peers that have reported both their tip and their checkpoints.
fn list_claims(peers: &BTreeMap<PeerId, Peer>, chain: &Chain, finality: &Finality) -> Vec<Claim> {
    let claims = chain.iter_peer_tips().filter_map(|(peer, tip)| {
        Some(Claim {
            is_outbound: peers.get(&peer)?.is_outbound,
            tip_height: tip.height,
            has_newer_checkpoint: finality.is_peer_ahead(peer)?,
        })
    });
    claims.collect()
}
