//! Timeouts and capacities, derived from the timing, the byte budget and the node's settings.
//!
//! Each component has one file here. The node derives the limits again when its tip changes,
//! because a parameter update can change R and the timing.

mod chain;
mod diffusion;
mod endorsement;
mod mempool;
pub mod sync;

use std::time::Duration;

use surge_consensus::{ChainConfig, Parameters, Timing};

pub use self::{
    chain::ChainLimits, diffusion::DiffusionLimits, endorsement::EndorsementLimits,
    mempool::MempoolLimits, sync::SyncLimits,
};
use crate::NodeSettings;

/// Period of the state machine's tick. It divides every slot length, so forging starts on time.
pub const TICK_INTERVAL: Duration = Duration::from_millis(25);
/// Charged for each bundle, segment or message in memory besides its size, which bounds their number.
pub const ENTRY_OVERHEAD_BYTES: usize = 512;
/// Tolerated clock skew of an origin. A bundle from further in the future is dropped even if an EB
/// references it, because its slot determines how long the store keeps it.
pub const MAX_CLOCK_SKEW: Duration = Duration::from_secs(10);

/// The default memory budget, in seconds of traffic at rate R.
const DEFAULT_MEMORY_BUDGET_S: u64 = 1_800;
const MIN_DEFAULT_MEMORY_BUDGET_BYTES: u64 = 2_000_000_000;
/// With less memory, in seconds of traffic at rate R, the caches cannot hold the uncommitted EBs.
const MIN_MEMORY_BUDGET_S: u64 = 450;

/// A memory budget that is too small for the byte budget of the chain.
#[derive(Debug, thiserror::Error)]
#[error(
    "memory_budget_mb is {actual_mb}, but budget_rate_bytes_s of {budget_rate_bytes_s} requires at least {minimum_mb}"
)]
pub struct LimitsError {
    actual_mb: u64,
    minimum_mb: u64,
    budget_rate_bytes_s: u64,
}

/// The quantities from which all limits are derived.
#[derive(Clone, Copy, Debug)]
pub struct BaseQuantities {
    /// Of the tip's epoch. A rule of validity reads that of its own block instead.
    pub timing: Timing,
    /// Mean time between two ranking blocks.
    pub block_interval: Duration,
    /// Least time between a ranking block and its child.
    pub min_gap: Duration,
    /// Praos's delay bound Δ.
    pub delta: Duration,
    pub checkpoint_round: Duration,
    /// CIP-164's L_hdr.
    pub header_diffusion: Duration,
    /// 3 × L_hdr: the age of an announcement by which voting on it has begun.
    pub equivocation_wait: Duration,
    pub vote_deadline: Duration,
    /// R, the refill rate of the byte budget.
    pub budget_rate_bytes_s: u64,
    /// Capacity of the peer link in each direction.
    pub link_bytes_per_s: u64,
    /// Memory of the whole process apart from the UTxO set. Each cache takes a share of it.
    pub memory_budget_bytes: u64,
    pub core_count: usize,
}

impl BaseQuantities {
    fn new(config: &ChainConfig, parameters: &Parameters, settings: &NodeSettings) -> Self {
        let timing = config.get_timing(parameters);
        let convert_slots = |count| Duration::from_millis(count * config.consensus.slot_length_ms);
        let default_memory_bytes = (DEFAULT_MEMORY_BUDGET_S * parameters.budget_rate_bytes_s)
            .max(MIN_DEFAULT_MEMORY_BUDGET_BYTES);
        Self {
            timing,
            block_interval: convert_slots(timing.slots_per_block),
            min_gap: convert_slots(timing.min_gap_slots),
            delta: convert_slots(timing.delta_slots),
            checkpoint_round: Duration::from_millis(timing.checkpoint_round_ms),
            header_diffusion: Duration::from_millis(timing.header_diffusion_ms),
            equivocation_wait: Duration::from_millis(timing.get_equivocation_wait_ms()),
            vote_deadline: Duration::from_millis(timing.vote_deadline_ms),
            budget_rate_bytes_s: parameters.budget_rate_bytes_s,
            link_bytes_per_s: settings.link_bytes_per_s,
            memory_budget_bytes: settings.memory_budget_bytes.unwrap_or(default_memory_bytes),
            core_count: settings.core_count,
        }
    }

    /// Returns the bytes that the byte budget gains in `duration`.
    pub fn count_budget_bytes(&self, duration: Duration) -> u64 {
        (self.budget_rate_bytes_s as f64 * duration.as_secs_f64()) as u64
    }

    /// Returns the bytes that the link carries in `duration`.
    pub fn count_link_bytes(&self, duration: Duration) -> u64 {
        (self.link_bytes_per_s as f64 * duration.as_secs_f64()) as u64
    }

    /// Returns the time for which `byte_count` bytes occupy the link.
    pub fn compute_transfer_time(&self, byte_count: u64) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.link_bytes_per_s as f64)
    }
}

/// The timeouts and capacities of every component.
#[derive(Clone, Copy, Debug)]
pub struct ProtocolLimits {
    pub base: BaseQuantities,
    pub chain: ChainLimits,
    pub diffusion: DiffusionLimits,
    pub endorsement: EndorsementLimits,
    pub mempool: MempoolLimits,
    pub sync: SyncLimits,
}

impl ProtocolLimits {
    /// Derives the limits of an epoch in which `parameters` are in force.
    pub fn new(config: &ChainConfig, parameters: &Parameters, settings: &NodeSettings) -> Self {
        let base = BaseQuantities::new(config, parameters, settings);
        Self {
            base,
            chain: ChainLimits::new(&base, parameters),
            diffusion: DiffusionLimits::new(&base),
            endorsement: EndorsementLimits::new(&base, config, parameters),
            mempool: MempoolLimits::new(&base, config, parameters),
            sync: SyncLimits::new(&base, parameters),
        }
    }

    /// Derives the limits of epoch 0.
    pub fn from_genesis(config: &ChainConfig, settings: &NodeSettings) -> Self {
        Self::new(config, &config.initial_parameters, settings)
    }

    /// Refuses settings with which the node could not follow the chain. A driver calls it at startup.
    ///
    /// A link that is slower than R only logs a warning: that node follows the chain at normal load.
    pub fn check_consistency(&self) -> Result<(), LimitsError> {
        let BaseQuantities {
            budget_rate_bytes_s,
            link_bytes_per_s,
            memory_budget_bytes,
            ..
        } = self.base;
        if link_bytes_per_s < budget_rate_bytes_s {
            tracing::warn!(
                link_bytes_per_s,
                budget_rate_bytes_s,
                "peers.link_mbit_s is below the byte budget's rate, so this node will lag in a surge"
            );
        }
        let minimum_bytes = MIN_MEMORY_BUDGET_S * budget_rate_bytes_s;
        if memory_budget_bytes < minimum_bytes {
            return Err(LimitsError {
                actual_mb: memory_budget_bytes / 1_000_000,
                minimum_mb: minimum_bytes.div_ceil(1_000_000),
                budget_rate_bytes_s,
            });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
