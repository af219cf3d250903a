//! Finds out why a node that follows the chain sees nothing land or nothing confirmed.

use std::time::Duration;

use surge_consensus::{ChainConfig, Round, Timestamp};
use surge_core::{Problem, StallCause};

use super::STALL_DURATION;
use crate::Effects;

/// The time from the start of a round after which its certificate is old, whenever it arrives.
const MAX_CERTIFICATION_TIME: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct Progress {
    /// When the first EB after the newest certificate was announced.
    uncertified_time: Option<Timestamp>,
    justified_round: Round,
    /// The last time at which that round changed, or the node was not synced.
    justified_time: Timestamp,
}

impl Progress {
    pub fn record_announcement(&mut self, now: Timestamp) {
        self.uncertified_time.get_or_insert(now);
    }

    pub fn record_certificate(&mut self) {
        self.uncertified_time = None;
    }

    pub fn check_quorum(&mut self, effects: &Effects, justified_round: Round) -> Option<Problem> {
        if self.justified_round != justified_round || !effects.readiness.is_synced() {
            (self.justified_round, self.justified_time) = (justified_round, effects.now);
        }
        let deadline = self.justified_time + effects.limits.sync.checkpoint_timeout;
        (deadline <= effects.now).then_some(Problem::NoQuorum)
    }

    /// Returns the time since the newest checkpoint certificate formed, even if the node was absent then.
    pub fn get_checkpoint_age(&self, now: Timestamp, config: &ChainConfig) -> Duration {
        let latest_time = config.get_round_start(self.justified_round) + MAX_CERTIFICATION_TIME;
        now.duration_since(self.justified_time.min(latest_time))
    }

    /// `tip_time` is the start of the tip's slot.
    pub(super) fn find_stall_cause(&self, now: Timestamp, tip_time: Timestamp) -> StallCause {
        let is_old = |time| time + STALL_DURATION / 2 <= now;
        if is_old(tip_time) {
            StallCause::NoBlocks
        } else if self.uncertified_time.is_some_and(is_old) {
            StallCause::NoCertificates
        } else {
            StallCause::NotSelected
        }
    }
}
