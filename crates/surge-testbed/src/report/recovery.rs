//! When each node was back after each outage.

use super::backfill;
use crate::{
    client::NodeView,
    network::NetworkPlan,
    record::{FaultRecord, RunRecord, RunTime},
    scenario::FaultKind,
};

/// One node's return after one outage.
pub(super) struct Recovery<'a> {
    pub fault: &'a FaultRecord,
    pub converged_ms: Option<RunTime>,
    pub backfilled_ms: Option<RunTime>,
}

impl Recovery<'_> {
    /// Whether the outage lay between the forging of a block and its adoption by the node.
    pub fn has_delayed(&self, forged_ms: RunTime, adopted_ms: RunTime) -> bool {
        let earliest_delayed_ms = match self.fault.kind {
            // The side that forges the winning chain stays online.
            FaultKind::Partition => self.fault.end_ms,
            _ => self.fault.start_ms,
        };
        adopted_ms >= earliest_delayed_ms
            && self
                .converged_ms
                .is_none_or(|converged_ms| forged_ms <= converged_ms)
    }
}

pub(super) fn list_recoveries<'a>(
    plan: &NetworkPlan,
    record: &'a RunRecord,
    node: usize,
) -> Vec<Recovery<'a>> {
    // Either side of a partition may be the one that has to switch.
    let affects_node = |fault: &&FaultRecord| {
        fault.kind == FaultKind::Partition
            || (fault.kind.is_outage() && fault.nodes.contains(&node))
    };
    // A node that another outage still holds recovers only when that one ends.
    let is_in_outage = |time_ms| {
        record.faults.iter().any(|fault| {
            fault.kind.is_outage()
                && fault.nodes.contains(&node)
                && (fault.start_ms..fault.end_ms).contains(&time_ms)
        })
    };
    let faults = record
        .faults
        .iter()
        .filter(affects_node)
        .filter(|fault| fault.end_ms <= record.end_ms && !is_in_outage(fault.end_ms));
    faults
        .map(|fault| {
            let converged_ms = find_convergence_ms(plan, record, node, fault.end_ms);
            let backfilled_ms = converged_ms
                .map(|time_ms| backfill::find_completion_ms(&record.nodes[node], time_ms))
                .filter(|&time_ms| time_ms != RunTime::MAX);
            Recovery {
                fault,
                converged_ms,
                backfilled_ms,
            }
        })
        .filter(|recovery| {
            recovery.converged_ms.is_some() || record.nodes[node].truncated_at_ms.is_none()
        })
        .collect()
}

/// Returns the first time from `start_ms` on at which `node` was synced and had the common tip.
fn find_convergence_ms(
    plan: &NetworkPlan,
    record: &RunRecord,
    node: usize,
    start_ms: RunTime,
) -> Option<RunTime> {
    /// A block younger than this is still spreading, so its parent is the common tip.
    const DIFFUSION_MS: RunTime = 2_000;
    let has_converged = |view: &NodeView, time_ms: RunTime| {
        let count = record.chain.partition_point(|block| {
            plan.get_slot_start_ms(block.point.slot) + DIFFUSION_MS <= time_ms
        });
        view.is_serving()
            && record.chain[..count]
                .last()
                .is_none_or(|tip| view.get_depth(&tip.point).is_some())
    };
    let (mut view, mut time_ms) = (NodeView::default(), start_ms);
    for event in &record.nodes[node].events {
        if event.at_ms > time_ms && has_converged(&view, time_ms) {
            break;
        }
        view.apply_event(&event.kind);
        time_ms = time_ms.max(event.at_ms);
    }
    has_converged(&view, time_ms).then_some(time_ms)
}
