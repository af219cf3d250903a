//! The state of one node over time, according to its events.

use std::ops::Range;

use itertools::Itertools;

use crate::record::{ChainBlock, NodeEvent, NodeEventKind, RunTime};

pub(super) type Period = Range<RunTime>;

/// What a node had reported by some time.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct NodeState {
    pub since_ms: RunTime,
    /// When the node executed the newest block that it has reported.
    executed_ms: RunTime,
    /// Whether the node is reachable and calls itself synced.
    pub is_serving: bool,
    /// Whether the newest probe of `/ready` failed.
    pub is_unready: bool,
    /// The number of blocks that the node shares with the winning chain.
    pub common_height: u64,
    pub confirmed_height: u64,
    /// The maxima so far, across restarts.
    pub max_tip_height: u64,
    pub max_confirmed_height: u64,
}

pub(super) struct NodeTimeline {
    /// In order of time, from time 0.
    states: Vec<NodeState>,
}

impl NodeTimeline {
    pub fn new(events: &[NodeEvent], winning_chain: &[ChainBlock]) -> Self {
        let mut state = NodeState::default();
        let mut states = vec![state];
        let (mut is_reachable, mut is_synced) = (false, false);
        for event in events {
            match event.kind {
                NodeEventKind::Connected => {
                    (is_reachable, is_synced) = (true, false);
                    state.is_unready = false;
                    (state.common_height, state.confirmed_height) = (0, 0);
                }
                NodeEventKind::Unreachable => is_reachable = false,
                NodeEventKind::Reachable => is_reachable = true,
                NodeEventKind::Sync { is_synced: value } => is_synced = value,
                NodeEventKind::Block { point, .. } => {
                    state.common_height = state.common_height.min(point.height.saturating_sub(1));
                    let next_block = winning_chain.get(state.common_height as usize);
                    state.common_height +=
                        u64::from(next_block.is_some_and(|block| block.point == point));
                    state.executed_ms = state.executed_ms.max(event.at_ms);
                    state.max_tip_height = state.max_tip_height.max(point.height);
                }
                NodeEventKind::Rollback(point) => {
                    state.common_height = state.common_height.min(point.height)
                }
                NodeEventKind::Confirmation(point) => state.confirmed_height = point.height,
                NodeEventKind::Readiness { is_ready } => state.is_unready = !is_ready,
            }
            state.max_confirmed_height = state.max_confirmed_height.max(state.confirmed_height);
            state.is_serving = is_reachable && is_synced;
            // A replayed event carries the time at which it first happened.
            state.since_ms = state.since_ms.max(event.at_ms);
            states.push(state);
        }
        Self { states }
    }

    fn find_index(&self, at_ms: RunTime) -> usize {
        self.states.partition_point(|state| state.since_ms <= at_ms) - 1
    }

    pub fn get_state(&self, at_ms: RunTime) -> &NodeState {
        &self.states[self.find_index(at_ms)]
    }

    /// Returns every state that the node can have had during `period`, however slowly it ran, and
    /// whether an event proves that no later state is among them.
    ///
    /// A block is timestamped before queries see it, so only a later event proves that they did.
    /// Confirmations and rollbacks are timestamped when the stream sends them, which is before it
    /// sends any block that was executed after them.
    pub fn list_possible_states(&self, period: Period) -> (&[NodeState], bool) {
        let first = self.find_index(self.get_state(period.start).since_ms.saturating_sub(1));
        let last = self
            .states
            .partition_point(|state| state.executed_ms <= period.end);
        (
            &self.states[first..self.states.len().min(last + 1)],
            last < self.states.len(),
        )
    }

    /// Returns the newest state that the node can have had at `at_ms`, if its stream was delayed.
    pub fn get_newest_possible_state(&self, at_ms: RunTime) -> &NodeState {
        let count = self
            .states
            .partition_point(|state| state.executed_ms <= at_ms);
        &self.states[count - 1]
    }

    /// Returns when the node first confirmed `height`.
    pub fn find_confirmation_time(&self, height: u64) -> Option<RunTime> {
        let index = self
            .states
            .partition_point(|state| state.max_confirmed_height < height);
        Some(self.states.get(index)?.since_ms)
    }

    /// Returns each state that held during `period`, with the part of `period` in which it held.
    pub fn iter_states(&self, period: Period) -> impl Iterator<Item = (&NodeState, Period)> {
        let spans =
            (self.find_index(period.start)..=self.find_index(period.end)).map(move |index| {
                let end_ms = self
                    .states
                    .get(index + 1)
                    .map_or(RunTime::MAX, |next| next.since_ms);
                let state = &self.states[index];
                (
                    state,
                    state.since_ms.max(period.start)..end_ms.min(period.end),
                )
            });
        spans.filter(|(_, span)| !span.is_empty())
    }
}

/// Joins adjacent `periods`, which must be in order, and drops empty ones.
pub(super) fn merge_periods(periods: impl Iterator<Item = Period>) -> impl Iterator<Item = Period> {
    periods
        .filter(|period| !period.is_empty())
        .coalesce(|left, right| {
            if left.end == right.start {
                Ok(left.start..right.end)
            } else {
                Err((left, right))
            }
        })
}
