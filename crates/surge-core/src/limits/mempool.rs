//! Limits of admission, the pool and selection.

use std::time::Duration;

use surge_consensus::{ChainConfig, ChainRule, Parameters};
use surge_ledger::Work;

use super::BaseQuantities;

/// An EB may hold this much traffic at rate R, so that a backlog drains much faster than it grew.
const MAX_EB_DURATION: Duration = Duration::from_secs(3);
/// R limits only EBs, so a node may always release this fraction of what ranking blocks carry.
const MIN_RELEASE_DIVISOR: u64 = 4;
/// Size of a common transaction in a packed bundle.
const TYPICAL_TRANSACTION_BYTES: u64 = 412;
/// Work of selecting a common transaction, with an allowance for failed candidates.
const TYPICAL_SELECTION_WORK: Work = 40_000;
const MIN_EB_TRANSACTION_LIMIT: u64 = 8_000;
/// Scripts get this fraction of the work budget, but at least four fifths of a core.
const SCRIPT_BUDGET_DIVISOR: u64 = 3;
const MIN_SCRIPT_WORK_PER_S: Work = 800_000_000;

#[derive(Clone, Copy, Debug)]
pub struct MempoolLimits {
    /// Size of the tracked transactions, outside blocks and EBs, from which all are refused.
    pub max_tracked_bytes: u64,
    /// Memory of the index of evicted expiries, beyond which it omits those without stored bytes.
    pub max_expiry_index_bytes: u64,
    /// Memory of the selectable bundles from which all further ones are ignored.
    pub max_pool_bytes: u64,
    /// Highest rate at which the node releases bundles.
    pub release_bytes_per_s: u64,
    /// Lowest estimate of the lane's capacity. A smaller load needs few EBs, so it measures nothing.
    pub min_capacity_bytes_per_s: u64,
    /// Longest time from the sealing of a bundle to its certificate, without a backlog.
    pub certification_delay: Duration,
    /// Time within which a bundle reaches every node, without congestion.
    pub diffusion_timeout: Duration,
    /// Most script work that EBs take per second.
    pub script_work_per_s: Work,
    /// The load that ranking blocks alone can carry.
    pub body_bytes_per_s: u64,
    /// Most transactions that a producer puts into one EB. It bounds the time to forge and to
    /// validate; a larger backlog goes into consecutive follow-ups.
    pub max_eb_transactions: usize,
    /// `max_eb_transactions` at the default R. The signs of a CPU shortage count no larger EB, or a
    /// higher R would lower their thresholds.
    pub large_eb_transactions: usize,
    /// Work after which the selection of an EB stops, counting failed candidates.
    pub max_selection_work: Work,
    /// Most script work in one EB. A voter that has not run those scripts yet does so on one worker,
    /// and must finish before the next EB.
    pub max_eb_script_work: Work,
    /// Wait for an unknown parent to land again, before its child is reported as expired.
    pub orphan_timeout: Duration,
}

impl MempoolLimits {
    /// Estimates the CPU time of selecting one EB from `backlog_bytes` of bundles.
    pub fn estimate_selection_cost(&self, backlog_bytes: u64) -> Duration {
        let transaction_count = backlog_bytes / TYPICAL_TRANSACTION_BYTES;
        let max_count = self.large_eb_transactions as u64;
        Duration::from_nanos(transaction_count.min(max_count) * TYPICAL_SELECTION_WORK)
    }

    pub(super) fn new(
        base: &BaseQuantities,
        config: &ChainConfig,
        parameters: &Parameters,
    ) -> Self {
        let max_eb_transactions = match config.chain_rule {
            ChainRule::Cip164 => 60_000,
            // The deadline of its draft and `max_eb_ns` also bound an EB.
            ChainRule::Pipelined => (base.count_budget_bytes(MAX_EB_DURATION)
                / TYPICAL_TRANSACTION_BYTES)
                .max(MIN_EB_TRANSACTION_LIMIT),
        };
        let (lane, block_interval_ms) = (&base.timing, base.block_interval.as_millis() as u64);
        let body_bytes_per_s = parameters.max_body_bytes * 1_000 / block_interval_ms;
        // A tenth of the link remains for packet headers, blocks and votes.
        let release_bytes_per_s = (base.link_bytes_per_s / 10 * 9)
            .min(
                base.budget_rate_bytes_s
                    .max(body_bytes_per_s / MIN_RELEASE_DIVISOR),
            )
            .max(1);
        let (max_eb_script_work, eb_interval_ms) = match config.chain_rule {
            ChainRule::Cip164 => (parameters.get_work_limits().max_eb_ns, block_interval_ms),
            ChainRule::Pipelined => {
                let budget_ns_s = parameters.work.map_or(0, |limits| limits.budget_rate_ns_s);
                let rate_ns_s = (budget_ns_s / SCRIPT_BUDGET_DIVISOR).max(MIN_SCRIPT_WORK_PER_S);
                let interval_ms = lane.follow_up_interval_ms;
                ((rate_ns_s / 1_000).saturating_mul(interval_ms), interval_ms)
            }
        };
        Self {
            max_tracked_bytes: base.memory_budget_bytes / 1_000 * 32,
            max_expiry_index_bytes: base.memory_budget_bytes / 16,
            max_pool_bytes: base.memory_budget_bytes / 8,
            release_bytes_per_s,
            min_capacity_bytes_per_s: (2 * body_bytes_per_s).min(release_bytes_per_s / 4).max(1),
            certification_delay: Duration::from_millis(lane.get_equivocation_wait_ms())
                + 2 * base
                    .block_interval
                    .max(Duration::from_millis(2 * lane.header_diffusion_ms)),
            diffusion_timeout: Duration::from_millis(
                lane.vote_deadline_ms - lane.header_diffusion_ms,
            ),
            script_work_per_s: max_eb_script_work.saturating_mul(1_000) / eb_interval_ms,
            body_bytes_per_s,
            max_eb_transactions: max_eb_transactions as usize,
            large_eb_transactions: match config.chain_rule {
                ChainRule::Cip164 => max_eb_transactions,
                ChainRule::Pipelined => MIN_EB_TRANSACTION_LIMIT,
            } as usize,
            max_selection_work: max_eb_transactions * TYPICAL_SELECTION_WORK,
            max_eb_script_work,
            orphan_timeout: 12 * base.block_interval,
        }
    }
}
