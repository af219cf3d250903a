//! Withholds the checkpoint votes of a pool that has no signing record.
//!
//! The pool may have voted from a source of any round, and its peers may all be behind. It votes
//! again only from a source that is provably as new as each of those.
//!
//! Any of these conditions proves that:
//!
//! - A certificate justifies a block that the pool has forged since its start.
//! - The process started before the era's second round of votes, and at most an hour before the
//!   era.
//! - It has a certificate of the current or the previous round, and no seat in that committee.
//! - It installs a restart statement that it has signed.
//! - It is the first start on this chain with new keys, as `keys.json.unused` records. That file
//!   counts only for a day, in its original directory, and while `keys.json` is unchanged.

use std::time::Duration;

use surge_consensus::{BlockHash, ChainConfig, CheckpointLink, Header, Height, Timestamp};
use surge_core::ChainView;
use surge_ledger::PoolId;

use super::{get_committee, history_filter::is_in_view};

/// A clock that is further before the first slot of the era may have been reset. One peer that reports
/// the same time prevents `ClockDisagreement`.
const MAX_TIME_BEFORE_ERA: Duration = Duration::from_hours(1);

#[derive(Debug)]
pub(super) struct UnknownVotes {
    /// The time at which the process started.
    start_time: Timestamp,
    /// How far the clock has stepped forward since `start_time`.
    pub clock_step: Duration,
    /// The unconfirmed blocks that this process forged. Each has a randomized leader proof, so no
    /// earlier process can have forged the same one.
    forged_blocks: Vec<(Height, BlockHash)>,
}

impl UnknownVotes {
    pub fn new(start_time: Timestamp) -> Self {
        Self {
            start_time,
            clock_step: Duration::ZERO,
            forged_blocks: Vec::new(),
        }
    }

    pub fn record_forged(&mut self, view: &ChainView, header: &Header) {
        (self.forged_blocks).retain(|&(height, _)| height >= view.confirmed.height);
        self.forged_blocks.push((header.height, header.hash()));
    }

    /// Returns whether no earlier vote of the pool has a source after the target of `justified`.
    /// The node must be permitted to sign at `now`, so that its peers have not outvoted its clock.
    ///
    /// Only a justified own block shows that without the clock. The other two cases serve a pool
    /// whose first votes the quorum may need before it can justify a block: at the start of an era,
    /// and before the pool gets a seat.
    pub fn is_resolved(
        &self,
        config: &ChainConfig,
        view: &ChainView,
        justified: Option<&CheckpointLink>,
        pool_id: PoolId,
        now: Timestamp,
    ) -> bool {
        let has_own_block = |link: &CheckpointLink| {
            self.forged_blocks.iter().any(|&(height, hash)| {
                height <= link.target.height
                    && (view.get_block(height)).is_some_and(|block| block.hash == hash)
            })
        };
        let is_current_without_seat = |link: &CheckpointLink| {
            let round_start = config.get_round_start(link.target.round);
            (self.start_time < round_start && round_start <= now)
                && !config.has_round_ended(link.target.round, 1, now)
                && get_committee(view, link)
                    .is_some_and(|committee| committee.find_seat(&pool_id).is_none())
        };
        // No pool votes in the round in which the era begins, and each vote of the next round has the
        // era's first checkpoint as its source.
        let era_start = config.get_slot_start(config.get_era_first_slot());
        let [first_round, start_round] = [era_start, now.min(self.start_time + self.clock_step)]
            .map(|time| config.get_current_round(&view.confirmed, time));
        start_round <= first_round.saturating_add(1)
            && era_start.duration_since(now) <= MAX_TIME_BEFORE_ERA
            || justified.is_some_and(|link| {
                is_in_view(view, link.target)
                    && (has_own_block(link) || is_current_without_seat(link))
            })
    }
}
