//! Limits of header sync, block adoption and block production.

use std::time::Duration;

use surge_consensus::ChainConfig;

use super::BaseQuantities;
use crate::TICK_INTERVAL;

#[derive(Clone, Copy, Debug)]
pub struct ChainLimits {
    /// Older headers are fetched on demand instead of flooded. They can no longer affect a vote.
    pub flood_window: Duration,
    /// Older blocks no longer count toward the diffusion time of the chain.
    pub recent_block_age: Duration,
    /// EB data that is fetched ahead of execution.
    pub max_prefetch_bytes: u64,
    /// Bodies by which adoption may run ahead of execution.
    pub max_unexecuted_body_bytes: u64,
    /// With a greater execution lag, the node refuses submissions.
    pub max_execution_lag: Duration,
    /// A draft starts this long before its slot, which takes selection out of Δ.
    pub draft_lead: Duration,
    /// How long after the start of its slot a block may wait for its draft. It is a part of Δ.
    pub draft_timeout: Duration,
}

impl ChainLimits {
    pub(super) fn new(base: &BaseQuantities, config: &ChainConfig) -> Self {
        let lane = &config.lane;
        Self {
            flood_window: Duration::from_millis(lane.vote_deadline_ms + lane.header_diffusion_ms)
                .max(2 * base.delta),
            recent_block_age: (2 * Duration::from_millis(lane.get_equivocation_wait_ms()))
                .max(base.delta),
            max_prefetch_bytes: base
                .count_link_bytes(Duration::from_secs(13))
                .min(base.memory_budget_bytes / 32),
            max_unexecuted_body_bytes: base.memory_budget_bytes / 64,
            max_execution_lag: Duration::from_millis(lane.vote_deadline_ms),
            draft_lead: (base.delta / 5).max(4 * TICK_INTERVAL),
            draft_timeout: (base.delta / 10).max(2 * TICK_INTERVAL),
        }
    }
}
