//! Limits of header sync, block adoption and block production.

use std::time::Duration;

use surge_consensus::{Height, Parameters};

use super::BaseQuantities;
use crate::TICK_INTERVAL;

/// A peer may fetch the headers of this much chain per second.
const HEADER_SERVICE_SPAN: Duration = Duration::from_secs(100);
const MIN_HEADERS_PER_S: u64 = 40;
/// Headers, of about 1 kB, may take a sixteenth of the uplink for one peer.
const LINK_BYTES_PER_SERVED_HEADER: u64 = 16_000;
/// Snapshot sync reaches this far whatever `security_parameter` and the memory budget are.
const MIN_SNAPSHOT_DISTANCE: Height = 4_320;
/// One copy of a body may occupy the link for this fraction of the gap. Its producer uploads four
/// copies, and a node receives over three. The default body has that size on 10 Mb/s.
const BODY_GAP_DIVISOR: u32 = 25;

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
    /// Three quarters of the minimum gap, if there is one: the most that Δ may be.
    pub max_block_delay: Option<Duration>,
    /// Under a gap, the size of the body that links like this node's spread within `max_block_delay`.
    pub link_body_bytes: u64,
    /// How long the view may stay on a replaced tip. 98% of the blocks have a child by then.
    pub view_retention: Duration,
    /// A peer's requests for headers beyond this rate are dropped.
    pub headers_per_s: u64,
    /// The farthest justified block that snapshot sync reaches. All bodies up to it are held in memory.
    pub max_snapshot_distance: Height,
}

impl ChainLimits {
    pub(super) fn new(base: &BaseQuantities, parameters: &Parameters) -> Self {
        Self {
            flood_window: (base.vote_deadline + base.header_diffusion).max(2 * base.delta),
            recent_block_age: (2 * base.equivocation_wait).max(base.delta),
            max_prefetch_bytes: base
                .count_link_bytes(Duration::from_secs(13))
                .min(base.memory_budget_bytes / 32),
            max_unexecuted_body_bytes: base.memory_budget_bytes / 64,
            max_execution_lag: base.vote_deadline,
            draft_lead: (base.delta / 5).max(4 * TICK_INTERVAL),
            draft_timeout: (base.delta / 10).max(2 * TICK_INTERVAL),
            max_block_delay: base.timing.has_gap().then(|| base.min_gap * 3 / 4),
            link_body_bytes: match base.timing.has_gap() {
                true => base.count_link_bytes(base.min_gap / BODY_GAP_DIVISOR),
                false => u64::MAX,
            },
            view_retention: base.block_interval * 2 * base.timing.has_gap().into(),
            headers_per_s: (HEADER_SERVICE_SPAN.div_duration_f64(base.block_interval) as u64)
                .min(base.link_bytes_per_s / LINK_BYTES_PER_SERVED_HEADER)
                .max(MIN_HEADERS_PER_S),
            max_snapshot_distance: (base.timing.security_parameter)
                .min(base.memory_budget_bytes / 4 / parameters.max_body_bytes)
                .max(MIN_SNAPSHOT_DISTANCE),
        }
    }
}
