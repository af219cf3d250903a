//! Small forms of the scenarios that saturate a link or a CPU.

use surge_testbed::scenario::Scenario;

use super::assert_no_violation;
use crate::{
    fee_war,
    run::describe_fault,
    slow_hosts,
    slow_links::{describe_relay_behind_gateway, describe_slow_links, iter_runs},
};

const SEED_COUNT: u64 = 12;
/// A node that does not converge does not confirm either.
const CONVERGENCE_PROMISES: [&str; 2] = ["converges", "deep_blocks_confirm"];

/// An order without padding consists mostly of an output with an inline datum. The missed
/// outputs need about 100 s of the link.
#[test]
#[should_panic(expected = "known violations: [Violation { promise: \"converges\"")]
fn paused_pool_converges_during_a_surge_with_inline_datums() {
    let text = describe_slow_links(
        1,
        "node_count = 5",
        "duration_s = 350, tx_per_s = 280, size_bytes = 1, mix = { order = 1 }, entry_nodes = [0]",
    ) + &describe_fault("pause", 4..5, 20..280);
    for (violations, _) in iter_runs(&text, SEED_COUNT, |_| {}) {
        assert_no_violation(&violations, &CONVERGENCE_PROMISES);
    }
}

#[test]
#[should_panic(expected = "known violations: [Violation { promise: \"converges\"")]
fn two_relays_converge_behind_a_saturated_gateway() {
    let text =
        describe_relay_behind_gateway(1, 190, 210) + &describe_fault("wipe_disk", 9..10, 10..120);
    let add_relay = |scenario: &mut Scenario| {
        scenario.network.node_count += 1;
        scenario.network.relay_count += 1;
    };
    for (violations, _) in iter_runs(&text, SEED_COUNT, add_relay) {
        assert_no_violation(&violations, &CONVERGENCE_PROMISES);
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
    for (violations, report) in iter_runs(&text, SEED_COUNT, |_| {}) {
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
    for (violations, report) in iter_runs(fee_war::SCENARIO, SEED_COUNT, edit_scenario) {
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
