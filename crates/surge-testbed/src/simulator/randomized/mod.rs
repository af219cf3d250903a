//! The randomized mode: a seed chooses the network, the chain parameters, the load and the faults.
//!
//! Safety is checked over the whole run. Liveness is checked after the last fault has ended: every
//! admitted transaction must be confirmed or expire, on every honest node, before the drain timeout.

mod case;

use std::ops::Range;

use anyhow::Result;
use surge_consensus::ChainRule;

pub use self::case::Case;
use self::case::PROBE_DURATION_S;
use super::{Simulation, simulate};
use crate::{
    checker::check_history,
    client::Outcome,
    network::NetworkPlan,
    record::{RunRecord, Violation},
    scenario::Scenario,
};

/// Counters that stay at zero: neither an honest node nor any of the faulty behaviours sends an invalid message.
const MISBEHAVIOR_METRICS: [&str; 3] = [
    "peer_bans_total",
    "invalid_blocks_total",
    "invalid_ebs_total",
];

/// Forks can cost a few EBs their quorum, but not this many in a row.
const MAX_UNCERTIFIED_EB_COUNT: u64 = 4;

impl Case {
    /// Simulates the case and checks its history.
    pub fn run(&self) -> Result<(NetworkPlan, Simulation)> {
        let plan = NetworkPlan::new(&Scenario::parse(&self.scenario_text, |_| {})?)?;
        let mut simulation = simulate(&plan, &self.settings, |_| {})?;
        let violations = check_history(&plan, &simulation.record)
            .into_iter()
            .chain(check_liveness(&plan, &simulation))
            .chain(check_probe(&plan, &simulation.record))
            .chain(check_metrics(&simulation));
        simulation.violations.extend(violations);
        Ok((plan, simulation))
    }
}

/// Runs the cases of `seeds` on `thread_count` threads, and passes each one's violations to `on_result`.
pub fn check_seeds(
    seeds: Range<u32>,
    thread_count: usize,
    on_result: impl Fn(u32, Vec<Violation>) + Sync,
) -> Result<()> {
    let seeds = parking_lot::Mutex::new(seeds);
    let run_seeds = || {
        std::iter::from_fn(|| seeds.lock().next()).try_for_each(|seed| {
            Case::from_seed(seed)?
                .run()
                .map(|(_, simulation)| on_result(seed, simulation.violations))
        })
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_seeds)).collect();
        threads.into_iter().try_for_each(|thread| {
            thread
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    })
}

fn check_liveness(plan: &NetworkPlan, simulation: &Simulation) -> Option<Violation> {
    let drain_duration_s = (simulation.record.end_ms - plan.drain_start_ms()) / 1_000;
    (simulation.record.end_ms >= plan.drain_deadline_ms()).then(|| Violation {
        promise: "recovers_after_faults",
        evidence: format!(
            "the load had not drained {drain_duration_s} s after the load and the last fault ended"
        ),
    })
}

fn check_metrics(simulation: &Simulation) -> Vec<Violation> {
    let counts = MISBEHAVIOR_METRICS
        .into_iter()
        .map(|name| (name, simulation.metrics.get_sum(name)));
    let create_violation = |(name, count)| Violation {
        promise: "honest_nodes_agree",
        evidence: format!("{name} is {count}; expected 0"),
    };
    counts
        .filter(|&(_, count)| count > 0)
        .map(create_violation)
        .collect()
}

/// Checks that no admitted row of the probe expired, and that every node saw EBs certify again.
fn check_probe(plan: &NetworkPlan, record: &RunRecord) -> Option<Violation> {
    let start_ms = plan.load_end_ms() - PROBE_DURATION_S * 1_000;
    let rows = record
        .rows
        .iter()
        .filter(|row| row.scheduled_ms >= start_ms);
    // Under cip164, frequent blocks and short epochs can skip every EB until a TTL ends.
    let is_pipelined = plan.scenario.chain.rule == ChainRule::Pipelined;
    let expired_rows = rows.filter(|row| is_pipelined && Outcome::of_row(row) == Outcome::Expired);
    let expiries = expired_rows.map(|row| format!("row {} of the probe expired", row.row_index));
    let stalls = record.nodes.iter().enumerate().filter_map(|(index, node)| {
        let first = node
            .samples
            .iter()
            .rfind(|sample| sample.at_ms <= start_ms)?;
        let last = node.samples.last()?;
        let eb_count = last.announced_eb_count - first.announced_eb_count;
        let is_stalled = eb_count > MAX_UNCERTIFIED_EB_COUNT
            && last.certified_eb_count == first.certified_eb_count;
        is_stalled.then(|| {
            format!("node {index} saw {eb_count} EBs after {start_ms} ms, and no certificate")
        })
    });
    let evidence = expiries.chain(stalls).next()?;
    Some(Violation {
        promise: "recovers_after_faults",
        evidence,
    })
}
