//! Limits of the sync status, checkpoints, snapshot sync and backfill.

use std::time::Duration;

use surge_consensus::{Height, Parameters};

use super::BaseQuantities;

/// A synced node may lag by the blocks of this time. Blocks in consecutive slots make lags routine.
const MAX_LAG: Duration = Duration::from_secs(15);
const MIN_LAG_BLOCK_COUNT: Height = 3;
/// The span of blocks, up to the justified one, of which peers may offer a snapshot.
const SNAPSHOT_CANDIDATE_SPAN: Duration = Duration::from_secs(40);
const MIN_SNAPSHOT_CANDIDATE_COUNT: usize = 8;
/// With less, readiness would oscillate whenever a few short rounds fail.
const MIN_EVIDENCE_LIFETIME: Duration = Duration::from_millis(12_500);
/// Covers the timeouts of requests to a few unresponsive peers, which no chain's timing shortens.
const RETRY_ALLOWANCE: Duration = Duration::from_secs(6);

/// Delay between a peer's reply with headers or a proof and the next request. It bounds the
/// verification work that a peer causes.
pub const REQUEST_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug)]
pub struct SyncLimits {
    pub max_lag_block_count: Height,
    /// Without progress for this long, a minority's claim of a longer chain is disregarded.
    pub minority_claim_timeout: Duration,
    /// Without progress for this long, so is a majority's. The largest block arrives sooner.
    pub majority_claim_timeout: Duration,
    /// Time from the start of a round until its votes are no longer evidence. One round may fail.
    pub evidence_lifetime: Duration,
    /// A replay of justified blocks, or a snapshot's download, gives way to the other after this long
    /// without progress.
    pub replay_stall_timeout: Duration,
    /// Snapshot sync may take as long as the replay that it saves, plus this time for finality.
    pub checkpoint_timeout: Duration,
    pub snapshot_candidate_count: usize,
    /// Ends a repair for which no peer has the data, so that another can start.
    pub repair_timeout: Duration,
    /// Backfill is reported as a problem if one block takes this long. It has only spare capacity.
    pub backfill_stall_timeout: Duration,
    /// Backfill pauses while this much of its data waits for the disk.
    pub max_backfill_write_bytes: u64,
}

impl SyncLimits {
    pub(super) fn new(base: &BaseQuantities, parameters: &Parameters) -> Self {
        let count_blocks = |span: Duration| span.div_duration_f64(base.block_interval) as u64;
        let block_timeout =
            base.compute_transfer_time(parameters.max_commit_bytes) + RETRY_ALLOWANCE;
        Self {
            max_lag_block_count: count_blocks(MAX_LAG).max(MIN_LAG_BLOCK_COUNT),
            minority_claim_timeout: RETRY_ALLOWANCE + 2 * base.delta,
            majority_claim_timeout: block_timeout + RETRY_ALLOWANCE,
            evidence_lifetime: (base.checkpoint_round * 5 / 2).max(MIN_EVIDENCE_LIFETIME),
            replay_stall_timeout: block_timeout / 2,
            checkpoint_timeout: 4 * base.checkpoint_round + RETRY_ALLOWANCE,
            snapshot_candidate_count: (count_blocks(SNAPSHOT_CANDIDATE_SPAN) as usize)
                .max(MIN_SNAPSHOT_CANDIDATE_COUNT),
            repair_timeout: 2 * block_timeout,
            backfill_stall_timeout: 20 * block_timeout,
            max_backfill_write_bytes: base.memory_budget_bytes / 256,
        }
    }
}
