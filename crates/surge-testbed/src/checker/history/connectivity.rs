//! When each node was connected, and when to a voting quorum, according to the injected faults.

use std::{cmp::Reverse, collections::HashMap};

use itertools::Itertools;

use super::{
    stops_process,
    timeline::{Period, merge_periods},
};
use crate::{
    checker::is_quorum,
    record::{FaultRecord, RunRecord},
    scenario::FaultKind,
};

/// A pool whose clock is off by more than this may sign nothing.
const MAX_VOTING_SKEW_MS: u64 = 800;
/// A node whose clock is off by more than this cannot tell which blocks are due.
pub(super) const MAX_CONNECTED_SKEW_MS: u64 = 30_000;

/// What a node can reach, from worst to best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reach {
    /// The node is stopped, has no running peer or no usable clock, or is on a side of a partition
    /// that has no quorum.
    Disconnected,
    /// Like `Network`, but every running node has restarted. Until a quorum returns, none of them
    /// may be able to tell that it follows the live network, so it need not answer clients.
    RestartedNetwork,
    /// The node reaches every running node, but too little stake votes.
    Network,
    /// The node reaches a quorum of voting stake.
    Quorum,
}

pub(super) struct Connectivity {
    /// The periods in which no fault starts or ends, each with the reach of every node.
    segments: Vec<(Period, Vec<Reach>)>,
}

impl Connectivity {
    pub fn new(record: &RunRecord, stakes: &[u64], committee_size: usize) -> Self {
        let total_stake = stakes.iter().sum();
        let mut seat_stakes = stakes.to_vec();
        for node in (0..stakes.len())
            .sorted_by_key(|&node| Reverse(stakes[node]))
            .skip(committee_size)
        {
            seat_stakes[node] = 0;
        }
        let fault_times = record
            .faults
            .iter()
            .flat_map(|fault| [fault.start_ms, fault.end_ms]);
        let times = fault_times
            .filter(|&time| time < record.end_ms)
            .chain([0, record.end_ms])
            .sorted()
            .dedup();
        let segments = times.tuple_windows().map(|(start_ms, end_ms)| {
            let is_active =
                |fault: &&FaultRecord| (fault.start_ms..fault.end_ms).contains(&start_ms);
            let faults: Vec<_> = record.faults.iter().filter(is_active).collect();
            let has_restarted = |node| {
                record.faults.iter().any(|fault| {
                    fault.kind.is_crash() && fault.end_ms <= start_ms && fault.nodes.contains(&node)
                })
            };
            (
                start_ms..end_ms,
                compute_reaches(&faults, has_restarted, &seat_stakes, total_stake),
            )
        });
        Self {
            segments: segments.collect(),
        }
    }

    /// Returns the maximal periods before `end_ms` in which `node` had at least `min_reach`.
    pub fn iter_periods(
        &self,
        node: usize,
        min_reach: Reach,
        end_ms: u32,
    ) -> impl Iterator<Item = Period> {
        let segments = self
            .segments
            .iter()
            .filter(move |(_, reaches)| reaches[node] >= min_reach);
        merge_periods(segments.map(move |(period, _)| period.start..period.end.min(end_ms)))
    }
}

fn compute_reaches(
    faults: &[&FaultRecord],
    has_restarted: impl Fn(usize) -> bool,
    seat_stakes: &[u64],
    total_stake: u64,
) -> Vec<Reach> {
    let iter_faults = |node: usize| {
        faults
            .iter()
            .filter(move |fault| fault.nodes.contains(&node))
    };
    let partitions = faults
        .iter()
        .filter(|fault| fault.kind == FaultKind::Partition);
    let get_side = |node: usize| {
        partitions
            .clone()
            .map(|fault| fault.nodes.contains(&node))
            .collect_vec()
    };
    let mut stake_by_side: HashMap<Vec<bool>, u64> = HashMap::new();
    for (node, stake) in seat_stakes.iter().enumerate() {
        let abstains = iter_faults(node).any(|fault| {
            stops_process(fault.kind)
                || fault.kind.is_byzantine()
                || fault.skew_ms.unsigned_abs() > MAX_VOTING_SKEW_MS
        });
        *stake_by_side.entry(get_side(node)).or_default() += if abstains { 0 } else { *stake };
    }
    let is_stopped = |node| iter_faults(node).any(|fault| stops_process(fault.kind));
    let running_count = (0..seat_stakes.len())
        .filter(|&node| !is_stopped(node))
        .count();
    let network_reach =
        if (0..seat_stakes.len()).all(|node| is_stopped(node) || has_restarted(node)) {
            Reach::RestartedNetwork
        } else {
            Reach::Network
        };
    let get_reach = |node| {
        if is_stopped(node)
            || iter_faults(node).any(|fault| fault.skew_ms.unsigned_abs() > MAX_CONNECTED_SKEW_MS)
        {
            Reach::Disconnected
        } else if is_quorum(stake_by_side[&get_side(node)], total_stake) {
            Reach::Quorum
        } else if stake_by_side.len() == 1 && running_count > 1 {
            network_reach
        } else {
            Reach::Disconnected
        }
    };
    (0..seat_stakes.len()).map(get_reach).collect()
}
