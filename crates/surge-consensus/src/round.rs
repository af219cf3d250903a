//! The numbers of checkpoint rounds, and their times.
//!
//! Rounds of the genesis's length count from 0. Each change of the length starts a *series* of
//! greater numbers, whose decimal digits are the series, the length in slots (3 digits) and the
//! count of such lengths since slot 0 (10 digits). A number thus tells its own start time, so a node
//! that has not learned of a change neither misjudges a certificate's age nor signs twice for one round.

use std::time::Duration;

use crate::{AppliedBlock, ChainConfig, Round, Timestamp, Timing, config::count_periods};

/// The longest round that a number can describe.
pub(crate) const MAX_ROUND_SLOTS: u64 = 999;
const LENGTH_UNIT: Round = 10_000_000_000;
const SERIES_UNIT: Round = LENGTH_UNIT * (MAX_ROUND_SLOTS + 1);

impl ChainConfig {
    /// Returns the round that contains `time` on a chain whose newest confirmed block is `confirmed`.
    ///
    /// No fork changes that block, so a pool never returns to an earlier series. Without
    /// confirmation, a change that was enacted after it waits.
    pub fn get_current_round(&self, confirmed: &AppliedBlock, time: Timestamp) -> Round {
        let parameters = confirmed.praos.get_parameters(self, self.get_slot(time));
        self.get_round_under(&self.get_timing(parameters), time)
    }

    /// Returns the round of the genesis's series that contains `time`, or 0 before the chain starts.
    /// No round of any series that begins after `time` has a lower number.
    pub fn get_round(&self, time: Timestamp) -> Round {
        self.get_round_under(&self.initial_timing, time)
    }

    /// Returns the time at which `round`, of any series, begins.
    pub fn get_round_start(&self, round: Round) -> Timestamp {
        let elapsed_ms = match round < SERIES_UNIT {
            true => round.saturating_mul(self.initial_timing.checkpoint_round_ms),
            false => (round % LENGTH_UNIT)
                .saturating_mul(round % SERIES_UNIT / LENGTH_UNIT)
                .saturating_mul(self.consensus.slot_length_ms),
        };
        self.start_time
            .saturating_add(Duration::from_millis(elapsed_ms))
    }

    /// Returns whether `round`, and `extra_round_count` more of its length, have ended at `time`.
    pub fn has_round_ended(&self, round: Round, extra_round_count: u64, time: Timestamp) -> bool {
        time >= self.get_round_start(round.saturating_add(extra_round_count).saturating_add(1))
    }

    fn get_round_under(&self, timing: &Timing, time: Timestamp) -> Round {
        let index = count_periods(self.count_elapsed_ms(time), timing.checkpoint_round_ms);
        if timing.round_series == 0 {
            return index;
        }
        let length_slots = self.count_slots(timing.checkpoint_round_ms);
        (timing.round_series.saturating_mul(SERIES_UNIT))
            .saturating_add(length_slots.saturating_mul(LENGTH_UNIT))
            .saturating_add(index)
    }
}
