//! A one-line summary of a run in progress.

use std::fmt;

use super::{Client, DrainWait};
use crate::{
    network::LOAD_START_MS,
    record::{ChainBlock, RunTime},
};

/// Number of newest blocks over which [`Progress::recent_wait_ms`] is taken.
const RECENT_BLOCK_COUNT: usize = 12;

/// The state of a run. Counts are rows.
#[derive(Clone, Debug)]
pub struct Progress {
    pub now_ms: RunTime,
    pub is_draining: bool,
    pub drain_wait: Option<DrainWait>,
    pub submitted_count: usize,
    pub landed_count: usize,
    pub confirmed_count: usize,
    pub refused_count: usize,
    pub tip_height: usize,
    pub confirmed_height: usize,
    /// Observed nodes that answer and are synced.
    pub serving_node_count: usize,
    /// Median and 99th percentile of the time from submission to the slot of the including block.
    pub recent_wait_ms: Option<(u64, u64)>,
}

impl Client {
    /// Summarizes the run so far.
    pub fn get_progress(&self, now: RunTime) -> Progress {
        let view = self.find_leading_node().map(|(_, view)| view);
        let confirmed_height = view.map_or(0, |view| view.confirmed_height as usize);
        let count_rows = |block: &ChainBlock| self.blocks[&block.point.hash].row_count;
        Progress {
            now_ms: now,
            is_draining: self.drain.has_started(now),
            drain_wait: self
                .drain
                .has_started(now)
                .then(|| self.find_drain_wait(now))
                .flatten(),
            submitted_count: self.rows.len(),
            landed_count: self.chain.iter().map(count_rows).sum(),
            confirmed_count: self
                .chain
                .iter()
                .take(confirmed_height)
                .map(count_rows)
                .sum(),
            refused_count: self.refused_count,
            tip_height: view.map_or(0, |view| view.chain.len()),
            confirmed_height,
            serving_node_count: self
                .nodes
                .iter()
                .filter(|node| node.view.is_serving())
                .count(),
            recent_wait_ms: self.compute_recent_wait_ms(),
        }
    }

    fn compute_recent_wait_ms(&self) -> Option<(u64, u64)> {
        let mut waits_ms = Vec::new();
        for block in self.chain.iter().rev().take(RECENT_BLOCK_COUNT) {
            let forged_ms = block.point.slot * self.slot_length_ms;
            let rows = self.blocks[&block.point.hash].iter_rows();
            waits_ms.extend(
                rows.map(|row| forged_ms.saturating_sub(self.rows[row].scheduled_ms.into())),
            );
        }
        let last_index = waits_ms.len().checked_sub(1)?;
        let mut select = |percent| *waits_ms.select_nth_unstable(last_index * percent / 100).1;
        Some((select(50), select(99)))
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let elapsed_s = (i64::from(self.now_ms) - i64::from(LOAD_START_MS)).div_euclid(1_000);
        let phase = match elapsed_s {
            ..0 => "start",
            _ if self.is_draining => "drain",
            _ => "load",
        };
        write!(
            formatter,
            "{elapsed_s:>4} s {phase:<5} | sent {} landed {} confirmed {} refused {} | height {} ({} confirmed) | {} up",
            self.submitted_count,
            self.landed_count,
            self.confirmed_count,
            self.refused_count,
            self.tip_height,
            self.confirmed_height,
            self.serving_node_count,
        )?;
        match (self.drain_wait, self.recent_wait_ms) {
            (Some(wait), _) => write!(formatter, " | awaiting {wait}"),
            (None, Some((p50, p99))) => write!(
                formatter,
                " | wait p50 {} s p99 {} s",
                p50 / 1_000,
                p99 / 1_000
            ),
            (None, None) => Ok(()),
        }
    }
}
