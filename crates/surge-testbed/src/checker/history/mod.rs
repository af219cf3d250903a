//! Checks what clients sent and got back, and what each honest node reported.
//!
//! Events may arrive 2 s late, and an answer may describe any moment since its query was sent, or
//! of the last 5 s. Overlapping queries have no order.

mod connectivity;
mod landing_rate;
mod liveness;
mod readiness;
mod safety;
mod status_answer;
mod statuses;
#[cfg(test)]
mod tests;
mod timeline;

use surge_consensus::{ConsensusParameters, Timing};

use self::{
    connectivity::Connectivity,
    timeline::{NodeTimeline, Period},
};
use super::findings::Findings;
use crate::{
    client::is_honest,
    network::NetworkPlan,
    record::{RunRecord, RunTime, Violation},
    scenario::FaultKind,
};

/// A node reports one change of its chain as several events, and on another connection than its
/// answers. A state that lasts no longer than this may be an artifact of that delivery.
const EVENT_DELAY_MS: RunTime = 2_000;

/// Returns the broken promises that `record` shows.
pub fn check_history(plan: &NetworkPlan, record: &RunRecord) -> Vec<Violation> {
    let genesis = plan.create_genesis(record.start_time_s);
    let (seat_count, consensus) = (super::count_genesis_seats(&genesis), genesis.consensus);
    let stakes: Vec<_> = plan.nodes.iter().map(|node| node.stake).collect();
    let connectivity = Connectivity::new(plan, record, &stakes, &consensus, seat_count);
    let timelines: Vec<_> = record
        .nodes
        .iter()
        .map(|node| NodeTimeline::new(&node.events, &record.chain))
        .collect();
    let history = History {
        confirmation_times: list_confirmation_times(record, &timelines),
        plan,
        record,
        consensus,
        timelines,
    };
    let mut findings = Findings::default();
    safety::check_safety(&history, &mut findings);
    liveness::check_liveness(&history, &connectivity, &mut findings);
    landing_rate::check_landing_rate(&history, &connectivity, &mut findings);
    statuses::check_transactions(&history, &mut findings);
    readiness::check_readiness(&history, &mut findings);
    findings.into_violations()
}

fn list_confirmation_times(record: &RunRecord, timelines: &[NodeTimeline]) -> Vec<RunTime> {
    let honest_nodes = (0..timelines.len()).filter(|&node| is_honest(&record.faults, node));
    let find_time = |height| {
        honest_nodes
            .clone()
            .filter_map(|node| timelines[node].find_confirmation_time(height))
            .min()
    };
    (1..).map_while(find_time).collect()
}

struct History<'a> {
    plan: &'a NetworkPlan,
    record: &'a RunRecord,
    consensus: ConsensusParameters,
    /// By node.
    timelines: Vec<NodeTimeline>,
    /// When an honest node first confirmed each height, from 1.
    confirmation_times: Vec<RunTime>,
}

impl History<'_> {
    /// Returns the timing of the epoch of the winning block at `height`, or of the last one.
    fn get_timing(&self, height: u64) -> Timing {
        let block = self.record.chain.iter().take(height as usize).next_back();
        (self.plan).get_timing(block.map_or(0, |block| block.point.slot))
    }

    fn iter_honest_nodes(&self) -> impl Iterator<Item = usize> {
        (0..self.record.nodes.len()).filter(|&node| is_honest(&self.record.faults, node))
    }

    /// Returns the time until which `node` was observed. Each host of a merged record stops by itself.
    fn get_observation_end(&self, node: usize) -> RunTime {
        if let Some(time_ms) = self.record.nodes[node].truncated_at_ms {
            return time_ms;
        }
        if !self.record.is_reduced {
            return self.record.end_ms;
        }
        let last_sample_ms = self.record.nodes[node]
            .samples
            .last()
            .map_or(0, |sample| sample.at_ms);
        let state = self.timelines[node].get_state(RunTime::MAX);
        // No host stops before its nodes serve, so a node that does not was observed until the end.
        if state.is_serving {
            last_sample_ms.max(state.since_ms)
        } else {
            self.record.end_ms
        }
    }

    /// Whether `node` ran, was ready and had the data of all its blocks throughout `period`.
    fn was_ready_with_history(&self, node: usize, period: Period) -> bool {
        let mut backfills = self.record.nodes[node].backfill_periods.iter();
        !backfills.any(|backfill| backfill.start <= period.end && period.start <= backfill.end)
            && !self.has_fault(node, period.start, period.end, stops_process)
            && self.timelines[node]
                .iter_states(period)
                .all(|(state, _)| state.is_serving && !state.is_unready)
    }

    /// Whether a fault whose kind passes `is_selected` held `node` at any time from `start_ms` to `end_ms`.
    fn has_fault(
        &self,
        node: usize,
        start_ms: RunTime,
        end_ms: RunTime,
        is_selected: fn(FaultKind) -> bool,
    ) -> bool {
        self.record.faults.iter().any(|fault| {
            is_selected(fault.kind)
                && fault.start_ms <= end_ms
                && start_ms <= fault.end_ms
                && fault.nodes.binary_search(&node).is_ok()
        })
    }
}

/// Whether a fault of this kind keeps its targets from answering their clients.
fn stops_process(kind: FaultKind) -> bool {
    kind.is_crash() || kind == FaultKind::Pause
}
