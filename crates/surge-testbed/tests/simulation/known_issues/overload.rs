//! Small forms of the scenarios that saturate a link or a CPU.

use surge_testbed::{
    network::NetworkPlan,
    record::Violation,
    report::Report,
    scenario::Scenario,
    simulator::{Settings, simulate},
};

use super::assert_no_violation;
use crate::{fee_war, run::describe_fault, slow_hosts};

const SEED_COUNT: u64 = 12;
/// A node that does not converge does not confirm either.
const CONVERGENCE_PROMISES: [&str; 2] = ["converges", "deep_blocks_confirm"];

/// Simulates `text` once per seed.
fn iter_runs(
    text: &str,
    edit_scenario: fn(&mut Scenario),
) -> impl Iterator<Item = (Vec<Violation>, Report)> {
    (0..SEED_COUNT).map(move |seed| {
        let scenario = Scenario::parse(text, |scenario| {
            scenario.seed = seed;
            edit_scenario(scenario);
        });
        let plan = NetworkPlan::new(&scenario.unwrap()).unwrap();
        let simulation = simulate(&plan, &Settings::default(), |_| {}).unwrap();
        let report = Report::new(&plan, &simulation.record, Vec::new());
        (simulation.violations, report)
    })
}

/// Returns a scenario without a drain, whose byte budget is scaled to `link_mbit_s`.
fn describe_slow_links(link_mbit_s: u32, network_keys: &str, phase_keys: &str) -> String {
    format!(
        "drain_timeout_s = 1
        [chain]
        slot_length_ms = 500
        slots_per_block = 5
        delta_slots = 1
        confirmation_depth = 6
        budget_rate_bytes_s = {}
        budget_depth_bytes = 7200000
        budget_burst_bytes = 2400000
        budget_allowance_bytes = 51200
        max_body_bytes = 17000
        [network]
        link_mbit_s = {link_mbit_s}
        {network_keys}
        [load]
        trader_count = 4000
        phases = [{{ {phase_keys} }}]
        ",
        100_000 * link_mbit_s
    )
}

/// An order without padding consists mostly of an output with an inline datum.
#[test]
#[should_panic(expected = "known violations: [Violation { promise: \"converges\"")]
fn paused_pool_converges_during_a_surge_with_inline_datums() {
    let text = describe_slow_links(
        1,
        "node_count = 5",
        "duration_s = 240, tx_per_s = 280, size_bytes = 1, mix = { order = 1 }, entry_nodes = [0]",
    ) + &describe_fault("pause", 4..5, 20..170);
    for (violations, _) in iter_runs(&text, |_| {}) {
        assert_no_violation(&violations, &CONVERGENCE_PROMISES);
    }
}

#[test]
#[should_panic(expected = "known violations: [Violation { promise: \"converges\"")]
fn relay_converges_behind_a_saturated_gateway() {
    let text = describe_slow_links(
        1,
        "node_count = 9\nrelay_count = 1\nrelay_peers = [5]\nstake_distribution = \"zipf\"",
        "duration_s = 190, tx_per_s = 210, entry_nodes = [5], \
         mix = { transfer = 40, order = 34, cancel = 6, settle = 19 }",
    ) + &describe_fault("wipe_disk", 8..9, 10..120);
    for (violations, _) in iter_runs(&text, |_| {}) {
        assert_no_violation(&violations, &CONVERGENCE_PROMISES);
    }
}

/// Without the fault, the gateway refuses none of this load.
#[test]
#[should_panic(expected = "the gateway refused a part of the surge")]
fn peers_without_stake_cannot_make_a_gateway_refuse_the_surge() {
    let text = describe_slow_links(
        2,
        "node_count = 12\nrelay_count = 4\nstake_distribution = \"zipf\"",
        "duration_s = 220, tx_per_s = 30, size_bytes = 6000, entry_nodes = [7]",
    ) + &describe_fault("downloading_peers", 8..12, 0..220);
    for (violations, report) in iter_runs(&text, |_| {}) {
        assert_eq!(violations, []);
        assert_eq!(
            report.load.refused_count, 0,
            "the gateway refused a part of the surge"
        );
    }
}

#[test]
#[should_panic(expected = "submissions got no answer")]
fn every_submission_gets_an_answer_during_a_flood_of_costly_scripts() {
    let text = "
        drain_timeout_s = 60
        [chain]
        confirmation_depth = 3
        [network]
        node_count = 4
        cores_per_node = 0.2
        [load]
        trader_count = 4000
        phases = [
            { duration_s = 30, tx_per_s = 200, fee_multiplier = 2 },
            { start_s = 0, duration_s = 30, tx_per_s = 15, size_bytes = 1, mix = { costly = 1 } },
        ]
    "
    .to_owned()
        + &describe_fault("costly_blocks", 3..4, 0..30);
    for (violations, report) in iter_runs(&text, |_| {}) {
        assert_eq!(violations, []);
        assert_eq!(report.load.unanswered_count, 0, "submissions got no answer");
    }
}

/// Five times the capacity.
#[test]
#[should_panic(expected = "the highest fees were refused")]
fn a_steep_fee_war_refuses_none_of_the_highest_fees() {
    let edit_scenario = |scenario: &mut Scenario| {
        scenario.network.node_count = 4;
        scenario.expect.rates.clear();
        let phase = &mut scenario.load.phases[0];
        (phase.duration_s, phase.tx_per_s, phase.fee_growth_factor) = (40.0, 260.0, Some(4.0));
    };
    for (violations, report) in iter_runs(fee_war::SCENARIO, edit_scenario) {
        assert_eq!(violations, []);
        let mut missed = report.missed_expectations.iter();
        let refusal = missed.find(|text| text.contains("max_refused_count"));
        assert_eq!(refusal, None, "the highest fees were refused");
    }
}

#[test]
#[should_panic(expected = "less than 40% of the load landed")]
fn half_of_the_needed_cpu_lands_40_percent_of_the_load() {
    for run in slow_hosts::iter_half_cpu_runs() {
        let landed_tx_per_s = run.report.load.landed_tx_per_s;
        assert!(
            landed_tx_per_s >= 0.4 * slow_hosts::TX_PER_S,
            "less than 40% of the load landed: {landed_tx_per_s} tx/s"
        );
    }
}

/// It converges in time if the same load enters at one pool, which pushes each bundle once.
#[test]
#[should_panic(expected = "known violations: [Violation { promise: \"converges\"")]
fn paused_pool_converges_although_the_surge_enters_at_all_its_peers() {
    let text = describe_slow_links(
        1,
        "node_count = 5",
        "duration_s = 270, tx_per_s = 170, entry_nodes = [0, 1, 2, 3]",
    ) + &describe_fault("pause", 4..5, 20..200);
    for (violations, _) in iter_runs(&text, |_| {}) {
        assert_no_violation(&violations, &CONVERGENCE_PROMISES);
    }
}
