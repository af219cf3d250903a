//! When each node was connected, and when to a voting quorum, according to the injected faults.

use std::{cmp::Reverse, collections::HashMap};

use itertools::Itertools;
use surge_consensus::ConsensusParameters;

use super::{
    stops_process,
    timeline::{Period, merge_periods},
};
use crate::{
    checker::is_quorum,
    network::NetworkPlan,
    record::{FaultRecord, RunRecord, RunTime},
    scenario::FaultKind,
};

/// A pool whose clock is off by more than this may sign nothing.
const MAX_VOTING_SKEW_MS: u64 = 800;
/// A node whose clock is off by more than this cannot tell which blocks are due.
pub(super) const MAX_CONNECTED_SKEW_MS: u64 = 30_000;

/// What a node can reach, from worst to best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reach {
    /// The node is stopped, has no running peer or no usable clock, is on a side of a partition
    /// that has no quorum, or has lost confirmed history that no node in its reach has. Or the winning blocks may be private.
    Disconnected,
    /// The node reaches every running node, but no majority of stake votes, so it cannot be ready.
    MinorityNetwork,
    /// The node reaches every running node. A majority of stake votes, but no quorum.
    Network,
    /// The node reaches a quorum of voting stake.
    Quorum,
}

/// The times up to which a node's disk and its signing record cover the confirmed chain.
#[derive(Clone, Copy, Default)]
struct ConfirmedHistory {
    stored_ms: RunTime,
    recorded_ms: RunTime,
}

impl ConfirmedHistory {
    fn is_lost(self) -> bool {
        self.stored_ms < self.recorded_ms
    }
}

pub(super) struct Connectivity {
    /// The periods in which no fault starts or ends, each with the reach of every node.
    segments: Vec<(Period, Vec<Reach>)>,
}

impl Connectivity {
    pub fn new(
        plan: &NetworkPlan,
        record: &RunRecord,
        stakes: &[u64],
        consensus: &ConsensusParameters,
        seat_count: usize,
    ) -> Self {
        let total_stake = stakes.iter().sum();
        let mut seat_stakes = stakes.to_vec();
        for node in (0..stakes.len())
            .sorted_by_key(|&node| Reverse(stakes[node]))
            .skip(seat_count)
        {
            seat_stakes[node] = 0;
        }
        let block_times = Vec::from_iter(
            record
                .chain
                .iter()
                .map(|block| plan.get_slot_start_ms(block.point.slot)),
        );
        let withholdings =
            (record.faults.iter()).filter(|fault| fault.kind == FaultKind::WithholdCheckpoints);
        let cool_downs = Vec::from_iter(withholdings.map(|fault| {
            fault.end_ms..compute_cool_down_end(fault.end_ms, &block_times, consensus)
        }));
        let fault_times = record
            .faults
            .iter()
            .flat_map(|fault| [fault.start_ms, fault.end_ms]);
        let times = fault_times
            .chain(cool_downs.iter().map(|period| period.end))
            .filter(|&time| time < record.end_ms)
            .chain([0, record.end_ms])
            .sorted()
            .dedup();
        let mut histories = vec![ConfirmedHistory::default(); stakes.len()];
        let segments = times.tuple_windows().map(|(start_ms, end_ms)| {
            let is_active =
                |fault: &&FaultRecord| (fault.start_ms..fault.end_ms).contains(&start_ms);
            let faults: Vec<_> = record.faults.iter().filter(is_active).collect();
            let mut reaches = compute_reaches(&faults, &mut histories, &seat_stakes, total_stake);
            if cool_downs.iter().any(|period| period.contains(&start_ms)) {
                reaches
                    .iter_mut()
                    .for_each(|reach| *reach = Reach::Network.min(*reach));
            }
            for (history, reach) in histories.iter_mut().zip(&reaches) {
                if *reach == Reach::Quorum {
                    history.stored_ms = end_ms;
                }
                history.recorded_ms = history.recorded_ms.max(history.stored_ms);
            }
            (start_ms..end_ms, reaches)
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
    histories: &mut [ConfirmedHistory],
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
    let is_stopped = |node| iter_faults(node).any(|fault| stops_process(fault.kind));
    let running_nodes = (0..seat_stakes.len()).filter(|&node| !is_stopped(node));
    let stored_times = running_nodes
        .clone()
        .map(|node| (get_side(node), histories[node].stored_ms));
    let stored_ms_by_side = stored_times.into_grouping_map().max();
    let mut stake_by_side: HashMap<Vec<bool>, u64> = HashMap::new();
    for (node, history) in histories.iter_mut().enumerate() {
        if iter_faults(node).any(|fault| fault.kind.is_disk_loss()) {
            history.stored_ms = 0;
        } else if !is_stopped(node) {
            history.stored_ms = stored_ms_by_side[&get_side(node)];
        }
        let abstains = is_stopped(node)
            || history.is_lost()
            || iter_faults(node).any(|fault| {
                fault.kind.is_byzantine() || fault.skew_ms.unsigned_abs() > MAX_VOTING_SKEW_MS
            });
        *stake_by_side.entry(get_side(node)).or_default() +=
            if abstains { 0 } else { seat_stakes[node] };
    }

    let running_count = running_nodes.count();
    let has_private_forks =
        (faults.iter()).any(|fault| fault.kind == FaultKind::WithholdCheckpoints);
    let get_reach = |node: usize| {
        let stake = stake_by_side[&get_side(node)];
        if has_private_forks
            || is_stopped(node)
            || histories[node].is_lost()
            || iter_faults(node).any(|fault| fault.skew_ms.unsigned_abs() > MAX_CONNECTED_SKEW_MS)
        {
            Reach::Disconnected
        } else if is_quorum(stake, total_stake) {
            Reach::Quorum
        } else if stake_by_side.len() > 1 || running_count == 1 {
            Reach::Disconnected
        } else if stake > total_stake / 2 {
            Reach::Network
        } else {
            Reach::MinorityNetwork
        }
    };
    (0..seat_stakes.len()).map(get_reach).collect()
}

/// Returns when a cool-down ends that a fault causes just before `fault_end_ms`. It lasts for
/// `security_parameter` blocks of `block_times`, and at least for their expected duration.
fn compute_cool_down_end(
    fault_end_ms: RunTime,
    block_times: &[RunTime],
    consensus: &ConsensusParameters,
) -> RunTime {
    let duration_ms =
        consensus.security_parameter * consensus.slots_per_block * consensus.slot_length_ms;
    let start_height = block_times.partition_point(|&time| time <= fault_end_ms);
    let end_block_ms = block_times.get(start_height + consensus.security_parameter as usize);
    fault_end_ms
        .saturating_add(duration_ms as RunTime)
        .max(end_block_ms.copied().unwrap_or(RunTime::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cool_down_ends_after_both_its_duration_and_its_block_count() {
        let consensus = ConsensusParameters {
            security_parameter: 10,
            slots_per_block: 10,
            slot_length_ms: 100,
            ..ConsensusParameters::new(surge_consensus::ChainRule::Pipelined)
        };
        let end_times = [500, 2_000, 10_000].map(|interval_ms| {
            let block_times = Vec::from_iter((0..60_000).step_by(interval_ms));
            compute_cool_down_end(5_000, &block_times, &consensus)
        });
        assert_eq!(end_times, [15_000, 26_000, RunTime::MAX]);
    }
}
