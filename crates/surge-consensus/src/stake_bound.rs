//! The share of stake that a chain tolerates at measured delays, as `docs/security.md` derives it.
//!
//! It uses floating point, so only reports and warnings may depend on it.

use std::time::Duration;

use crate::Timing;

/// The bisection's error is below 10⁻⁹.
const BISECTION_STEP_COUNT: usize = 30;

/// The delays of blocks, each until 95% of honest online stake would forge on that block, or on one
/// that permits as early a child.
#[derive(Clone, Debug, Default)]
pub struct BlockDelays {
    /// Of honest pools' blocks, from the start of their slots.
    pub honest: Vec<Duration>,
    /// Of faulty pools' blocks, from their first adoption by an honest node.
    pub faulty: Vec<Duration>,
    /// The difference between honest clocks that the delays do not already include.
    pub clock_error: Duration,
    /// The mean slots by which a block followed the first honest election that its parent permitted.
    /// It covers what the delays of winning blocks omit: those that were too slow to win, or never forged.
    pub mean_lost_slots: f64,
}

impl BlockDelays {
    /// Returns Δ, the 95th percentile of the honest delays, with the clock error.
    pub fn compute_delta(&self) -> Option<Duration> {
        let mut delays = self.honest.clone();
        delays.sort_unstable();
        let rank = delays.len().saturating_mul(95).div_ceil(100);
        let delta = delays.get(rank.checked_sub(1)?)?;
        Some(delta.saturating_add(self.clock_error))
    }

    /// Returns the slots per honest block in which leaders past the gap still lacked their parent.
    /// A faulty block adds its slots but no height, because it can replace an honest one.
    fn compute_mean_excess_slots(&self, timing: &Timing, slot_length: Duration) -> f64 {
        let excesses = self.honest.iter().chain(&self.faulty).map(|delay| {
            let delay_slots = delay
                .saturating_add(self.clock_error)
                .div_duration_f64(slot_length);
            (delay_slots.ceil() - timing.min_gap_slots as f64).max(0.0)
        });
        excesses.sum::<f64>() / self.honest.len() as f64
    }
}

/// Returns the share of stake below which a private chain grows more slowly than the honest one, or
/// `None` without an honest delay.
pub fn compute_stake_bound(
    timing: &Timing,
    slot_length_ms: u64,
    delays: &BlockDelays,
) -> Option<f64> {
    let (delta, slot_length) = (
        delays.compute_delta()?,
        Duration::from_millis(slot_length_ms),
    );
    let coefficient = 1.0 / timing.get_slots_per_election() as f64;
    let lost_slots = match timing.has_gap() {
        true => delays.compute_mean_excess_slots(timing, slot_length),
        false => delta.div_duration_f64(slot_length),
    };
    // Both chains pay the gap, so only their waits for a leader and the lost slots differ.
    let compute_wait_slots = |stake: f64| match timing.has_gap() {
        true => 1.0 / (1.0 - (1.0 - coefficient).powf(stake)),
        false => 1.0 / (coefficient * stake),
    };
    let (mut low, mut high) = (0.0, 0.5);
    for _ in 0..BISECTION_STEP_COUNT {
        let stake = f64::midpoint(low, high);
        let honest_wait_slots = compute_wait_slots(1.0 - stake);
        // A lost election costs a wait for the next leader, which is longer without the adversary's.
        let measured_slots = delays.mean_lost_slots * honest_wait_slots / compute_wait_slots(1.0);
        match compute_wait_slots(stake) > honest_wait_slots + lost_slots.max(measured_slots) {
            true => low = stake,
            false => high = stake,
        }
    }
    Some(high)
}
