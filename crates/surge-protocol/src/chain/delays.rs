//! Measures how long after their slots the node adopts blocks, and compares that with the minimum gap.

use std::{collections::VecDeque, time::Duration};

use surge_consensus::TRANSACTION_FRAMING_BYTES;
use surge_core::limits::ChainLimits;
use surge_ledger::MAX_TRANSACTION_BYTES;

const SAMPLE_COUNT: usize = 64;
/// A problem begins above this many late samples. Pools can release their own blocks late at no cost
/// to the chain, so a quarter of the stake should not suffice.
const MAX_LATE_COUNT: usize = SAMPLE_COUNT / 3;
/// It ends at this many, so that it does not oscillate.
const RECOVERED_LATE_COUNT: usize = SAMPLE_COUNT / 6;
/// Bodies shrink once most of this many consecutive blocks are late, and for `SAMPLE_COUNT` heights.
const BURST_SAMPLE_COUNT: usize = 8;

/// The delays of the first block that the node adopted at each recent height.
#[derive(Debug, Default)]
pub(super) struct BlockDelayMonitor {
    samples: VecDeque<Duration>,
    is_near_gap: bool,
    /// The heights for which bodies stay small.
    reduced_height_count: usize,
}

impl BlockDelayMonitor {
    pub fn record_delay(&mut self, limits: &ChainLimits, delay: Duration) {
        // An older block was fetched in a catch-up.
        if delay > limits.flood_window {
            return;
        }
        if self.samples.len() == SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back(delay);
        let count_late = |sample_count| {
            (self.samples.iter().rev().take(sample_count))
                .filter(|&&delay| limits.max_block_delay.is_some_and(|limit| delay > limit))
                .count()
        };
        self.reduced_height_count = match count_late(BURST_SAMPLE_COUNT) > BURST_SAMPLE_COUNT / 2 {
            true => SAMPLE_COUNT,
            false => self.reduced_height_count.saturating_sub(1),
        };
        let late_count = count_late(SAMPLE_COUNT);
        self.is_near_gap = match self.is_near_gap {
            true => late_count > RECOVERED_LATE_COUNT,
            false => late_count > MAX_LATE_COUNT,
        };
    }

    pub fn is_near_gap(&self) -> bool {
        self.is_near_gap
    }

    /// Returns the most bytes of transactions in a body of this node.
    ///
    /// Once blocks take longer than the gap, every leader forges a sibling. Full bodies would then
    /// keep the links full, and blocks late, whatever the load is.
    pub fn get_max_transaction_bytes(&self, limits: &ChainLimits) -> u64 {
        let min_bytes = (MAX_TRANSACTION_BYTES + TRANSACTION_FRAMING_BYTES) as u64;
        match self.reduced_height_count {
            0 => limits.link_body_bytes.max(min_bytes),
            _ => min_bytes,
        }
    }

    /// Returns the 95th percentile of the samples.
    pub fn compute_high_delay(&self) -> Duration {
        let mut delays = Vec::from(self.samples.clone());
        delays.sort_unstable();
        (delays.get(delays.len() * 95 / 100).copied()).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use surge_consensus::{ChainRule, testing::TestNetwork};

    #[test]
    fn bodies_fit_the_link_and_shrink_while_most_blocks_are_late() {
        let network =
            TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |genesis| genesis.set_min_gap(8));
        let mut limits =
            crate::testing::create_effects(&network.config, Default::default(), [0; 32])
                .limits
                .chain;
        let mut monitor = BlockDelayMonitor::default();
        let mut record_delays = |limits: &ChainLimits, delays_ms: &[u64]| {
            for &delay_ms in delays_ms {
                monitor.record_delay(limits, Duration::from_millis(delay_ms));
            }
            monitor.get_max_transaction_bytes(limits)
        };
        let min_bytes = (MAX_TRANSACTION_BYTES + TRANSACTION_FRAMING_BYTES) as u64;
        assert_eq!(record_delays(&limits, &[300, 2_000].repeat(20)), 50_000);
        assert_eq!(record_delays(&limits, &[800]), min_bytes);
        assert_eq!(record_delays(&limits, &[300; 60]), min_bytes);
        assert_eq!(record_delays(&limits, &[300; 8]), 50_000);
        limits.link_body_bytes = 1_000;
        assert_eq!(record_delays(&limits, &[]), min_bytes);
    }
}
