//! Decides whether the node's chain is current, and names the cause if it is not.
//!
//! Only verified data keeps a node from signing for good: a checkpoint or a signing record whose
//! block it lacks. A peer's claim of a longer chain counts only while old blocks keep arriving, and
//! only if the node dialed that peer, because anyone can fill the inbound slots.
//!
//! The age of the tip plays no part, and peers need not be synced themselves. A network in which
//! every node restarts therefore resumes by itself.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use surge_consensus::{ChainConfig, Height, Timestamp};
use surge_core::{IsolationCause, PeerId, Problem};
use surge_ledger::PoolId;

use super::Peer;
use crate::{Effects, chain::Chain, finality::Finality};

/// Answers needed for a decision. Fewer suffice after [`PEER_WAIT`].
const PREFERRED_PEER_COUNT: usize = 5;
const PEER_WAIT: Duration = Duration::from_secs(3);

/// What other components know that the node lacks.
pub(super) struct Backlog {
    /// Whether an old certified EB awaits validation.
    pub has_overdue_eb: bool,
    /// The greatest height that an epoch proof finalizes.
    pub proved_height: Height,
}

#[derive(Debug)]
pub(super) struct SyncStatus {
    config: Arc<ChainConfig>,
    pool_id: Option<PoolId>,
    pub problem: Option<Problem>,
    has_caught_up: bool,
    /// The last time at which no peer had answered, or the node was suspended.
    isolated_time: Timestamp,
    /// The last time at which the node had a peer, or started.
    connected_time: Timestamp,
    /// The last time at which the tip rose to an old block, which proves that the node was behind.
    progress_time: Timestamp,
    /// The last time at which the node was not waiting for its peers to send a block's data.
    supplied_time: Timestamp,
    tip_height: Height,
}

impl SyncStatus {
    pub fn new(config: Arc<ChainConfig>, pool_id: Option<PoolId>, now: Timestamp) -> Self {
        Self {
            config,
            pool_id,
            problem: Some(Problem::CatchingUp),
            has_caught_up: false,
            isolated_time: now,
            connected_time: now,
            progress_time: now,
            supplied_time: now,
            tip_height: 0,
        }
    }

    pub fn handle_resume(&mut self, now: Timestamp) {
        *self = Self::new(self.config.clone(), self.pool_id, now);
    }

    pub fn update_problem(
        &mut self,
        effects: &Effects,
        peers: &BTreeMap<PeerId, Peer>,
        chain: &Chain,
        finality: &Finality,
        has_evidence: bool,
        backlog: Backlog,
    ) {
        let (now, tip) = (effects.now, chain.view().tip());
        if !peers.is_empty() {
            self.connected_time = now;
        }
        let is_isolated = now >= self.connected_time + PEER_WAIT;
        let has_grown = tip.height > mem::replace(&mut self.tip_height, tip.height);
        if has_grown && !chain.is_recent(effects, tip.slot) {
            self.progress_time = now;
        }
        let is_working = chain.is_validating() || chain.is_awaiting_snapshot();
        if self.problem.is_none() || has_grown || is_isolated || is_working {
            self.supplied_time = now;
        }
        let linking_time = chain.get_linking_progress_time();
        self.progress_time = self.progress_time.max(linking_time);
        self.supplied_time = self.supplied_time.max(linking_time);
        let timeout = effects.limits.sync.majority_claim_timeout;
        let is_starved = now >= self.supplied_time + timeout;

        let claims = Claims::collect(effects, peers, chain, finality);
        self.update_catch_up(effects, &claims, chain, finality);
        self.has_caught_up &= tip.height >= backlog.proved_height;
        // The backlog of a node that has just caught up is its own, so clients use another node
        // until it is gone. Any later lag may be the whole network's, which failover would worsen.
        let is_recovering = !matches!(
            self.problem,
            None | Some(Problem::Lagging | Problem::NoMajorityEvidence)
        );
        let is_lagging = chain.is_execution_lagging(effects);
        let is_behind = claims.is_majority_ahead
            || is_recovering && (is_lagging || backlog.has_overdue_eb)
            || !has_evidence && tip.height < finality.justified().height;

        self.problem = if !self.has_caught_up {
            let has_stalled = is_starved || now >= self.progress_time + timeout;
            Some(match chain.find_history_problem() {
                _ if is_isolated && !self.is_only_pool(chain) => {
                    Problem::NoPeers(IsolationCause::PeersUnreachable)
                }
                Some(problem) if has_stalled => problem,
                _ if is_starved => Problem::BlocksUnavailable(tip.height),
                _ => Problem::CatchingUp,
            })
        } else if is_starved && (is_behind || is_lagging) {
            Some(Problem::BlocksWithheld(tip.height))
        } else if is_behind {
            Some(Problem::Behind)
        } else if !has_evidence {
            Some(Problem::NoMajorityEvidence)
        } else {
            is_lagging.then_some(Problem::Lagging)
        };
    }

    fn update_catch_up(
        &mut self,
        effects: &Effects,
        claims: &Claims,
        chain: &Chain,
        finality: &Finality,
    ) {
        let (now, limits, tip) = (effects.now, effects.limits.sync, chain.view().tip());
        if claims.is_empty && !self.is_only_pool(chain) {
            (self.has_caught_up, self.isolated_time, self.progress_time) = (false, now, now);
            return;
        }
        let idle_time = now.duration_since(self.progress_time);
        let has_stalled = idle_time >= limits.majority_claim_timeout;
        let matches_peers = if self.has_caught_up {
            !claims.is_majority_ahead || has_stalled
        } else {
            let has_best_chain = !claims.is_any_ahead && !chain.is_restoring()
                || idle_time >= limits.minority_claim_timeout;
            // Otherwise the node would report as `included` what it may have confirmed before.
            let is_confirmed = (chain.view().get_block(finality.finalized().height))
                .map_or(finality.finalized().height < tip.height, |block| {
                    self.config.is_deep(block, tip.height)
                });
            (claims.has_preferred_count || now >= self.isolated_time + PEER_WAIT)
                && !chain.is_confirming()
                // Adoption does not suffice, because the node would answer from an older state.
                && tip.height >= finality.justified().height
                && (claims.is_majority_matched && has_best_chain && is_confirmed || has_stalled)
        };
        let has_caught_up = matches_peers
            && chain.has_justified_block()
            && !chain.is_awaiting_snapshot()
            && chain.has_required_blocks()
            && finality.has_recorded_history();
        if has_caught_up && !self.has_caught_up {
            self.progress_time = Timestamp::default();
        }
        self.has_caught_up = has_caught_up;
    }

    /// Returns whether this node has all stake, so that no other can have forged a block.
    fn is_only_pool(&self, chain: &Chain) -> bool {
        let stake = &chain.view().tip().praos.context().stake;
        let pool = self.pool_id.and_then(|id| stake.get_pool(&id));
        pool.is_some_and(|pool| pool.stake == stake.total_stake())
    }
}

/// What the peers that have reported both their tip and their checkpoints say about their chains.
struct Claims {
    is_empty: bool,
    has_preferred_count: bool,
    is_any_ahead: bool,
    /// Whether most are far ahead, and a verified header supports that.
    is_majority_ahead: bool,
    /// Whether most have no block or checkpoint that this node lacks.
    is_majority_matched: bool,
}

impl Claims {
    fn collect(
        effects: &Effects,
        peers: &BTreeMap<PeerId, Peer>,
        chain: &Chain,
        finality: &Finality,
    ) -> Self {
        let mut claims = Vec::from_iter(chain.iter_peer_tips().filter_map(|(peer, tip)| {
            let is_matched = !finality.is_peer_ahead(chain.view(), peer)?
                && tip.height <= chain.view().tip().height;
            Some((peers.get(&peer)?.is_outbound, tip.height, is_matched))
        }));
        let has_outbound_claim = claims.iter().any(|&(is_outbound, ..)| is_outbound);
        let has_preferred_count = has_outbound_claim && claims.len() >= PREFERRED_PEER_COUNT;
        claims.retain(|&(is_outbound, ..)| is_outbound || !has_outbound_claim);
        // Execution lag never stops a pool that has caught up, so this uses the adopted height.
        let max_height = chain.get_adopted_point().height + effects.limits.sync.max_lag_block_count;
        let ahead_count = claims
            .iter()
            .filter(|(_, height, _)| *height > max_height)
            .count();
        let matched_count = claims.iter().filter(|(.., is_matched)| *is_matched).count();
        Self {
            is_empty: claims.is_empty(),
            has_preferred_count,
            is_any_ahead: ahead_count > 0,
            is_majority_ahead: 2 * ahead_count > claims.len() && chain.has_header_above(max_height),
            is_majority_matched: claims.is_empty() || 2 * matched_count > claims.len(),
        }
    }
}
