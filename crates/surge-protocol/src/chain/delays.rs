//! Measures how long after their slots the node adopts blocks, and compares that with the minimum gap.

use std::{collections::VecDeque, time::Duration};

use crate::limits::ChainLimits;

const SAMPLE_COUNT: usize = 64;
/// A problem begins above this many late samples. Pools can release their own blocks late at no cost
/// to the chain, so a quarter of the stake should not suffice.
const MAX_LATE_COUNT: usize = SAMPLE_COUNT / 3;
/// It ends at this many, so that it does not oscillate.
const RECOVERED_LATE_COUNT: usize = SAMPLE_COUNT / 6;

/// The delays of the first block that the node adopted at each recent height.
#[derive(Debug, Default)]
pub(super) struct BlockDelayMonitor {
    samples: VecDeque<Duration>,
    is_near_gap: bool,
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
        let late_count = (self.samples.iter())
            .filter(|&&delay| limits.max_block_delay.is_some_and(|limit| delay > limit))
            .count();
        self.is_near_gap = match self.is_near_gap {
            true => late_count > RECOVERED_LATE_COUNT,
            false => late_count > MAX_LATE_COUNT,
        };
    }

    pub fn is_near_gap(&self) -> bool {
        self.is_near_gap
    }

    /// Returns the 95th percentile of the samples.
    pub fn compute_high_delay(&self) -> Duration {
        let mut delays = Vec::from(self.samples.clone());
        delays.sort_unstable();
        (delays.get(delays.len() * 95 / 100).copied()).unwrap_or_default()
    }
}
