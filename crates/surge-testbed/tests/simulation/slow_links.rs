//! Small forms of the scenarios that saturate a link.

use surge_testbed::{
    network::NetworkPlan,
    record::Violation,
    report::Report,
    scenario::Scenario,
    simulator::{Settings, simulate},
};

use crate::run::describe_fault;

const SEED_COUNT: u64 = 2;

/// Simulates `text` once per seed.
pub fn iter_runs(
    text: &str,
    seed_count: u64,
    edit_scenario: fn(&mut Scenario),
) -> impl Iterator<Item = (Vec<Violation>, Report)> {
    (0..seed_count).map(move |seed| {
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
pub fn describe_slow_links(link_mbit_s: u32, network_keys: &str, phase_keys: &str) -> String {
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

/// The missed bodies take over a minute of the link, and the missed write sets almost nothing.
#[test]
fn pool_converges_after_an_outage_in_which_ranking_blocks_carried_the_load() {
    let text = describe_slow_links(
        1,
        "node_count = 5",
        "duration_s = 700, tx_per_s = 3, size_bytes = 5000, entry_nodes = [0]",
    ) + &describe_fault("kill", 4..5, 20..600);
    let text = text.replace("max_body_bytes = 17000", "max_body_bytes = 65000");
    for (violations, report) in iter_runs(&text, 1, |_| {}) {
        assert!(violations.is_empty(), "{violations:?}");
        assert!(report.chain.max_convergence_s.unwrap() <= 60.0);
    }
}

#[test]
fn paused_pool_converges_although_the_surge_enters_at_all_its_peers() {
    let text = describe_slow_links(
        1,
        "node_count = 5",
        "duration_s = 270, tx_per_s = 170, entry_nodes = [0, 1, 2, 3]",
    ) + &describe_fault("pause", 4..5, 20..200);
    for (violations, _) in iter_runs(&text, SEED_COUNT, |_| {}) {
        assert_eq!(violations, []);
    }
}

#[test]
fn peers_without_stake_cannot_make_a_gateway_refuse_the_surge() {
    check_gateway_beside_downloading_peers(220, SEED_COUNT);
}

#[test]
fn peers_without_stake_cannot_make_a_gateway_refuse_a_long_surge() {
    check_gateway_beside_downloading_peers(440, 1);
}

/// Without the fault, the gateway refuses none of this load.
fn check_gateway_beside_downloading_peers(duration_s: u32, seed_count: u64) {
    let text = describe_slow_links(
        2,
        "node_count = 12\nrelay_count = 4\nstake_distribution = \"zipf\"",
        &format!("duration_s = {duration_s}, tx_per_s = 30, size_bytes = 6000, entry_nodes = [7]"),
    ) + &describe_fault("downloading_peers", 8..12, 0..duration_s);
    for (violations, report) in iter_runs(&text, seed_count, |_| {}) {
        assert_eq!(violations, []);
        assert_eq!(
            report.load.refused_count, 0,
            "the gateway refused a part of the surge"
        );
    }
}

/// Returns a surge at one gateway, whose relay has no other peer and returns with an empty disk.
pub fn describe_relay_behind_gateway(link_mbit_s: u32, duration_s: u32, tx_per_s: u32) -> String {
    describe_slow_links(
        link_mbit_s,
        "node_count = 9\nrelay_count = 1\nrelay_peers = [5]\nstake_distribution = \"zipf\"",
        &format!(
            "duration_s = {duration_s}, tx_per_s = {tx_per_s}, entry_nodes = [5], \
             mix = {{ transfer = 40, order = 34, cancel = 6, settle = 19 }}"
        ),
    ) + &describe_fault("wipe_disk", 8..9, 10..120)
}

#[test]
fn relay_converges_behind_a_saturated_gateway() {
    let text = describe_relay_behind_gateway(1, 190, 210);
    for (violations, _) in iter_runs(&text, SEED_COUNT, |_| {}) {
        assert_eq!(violations, []);
    }
}

#[test]
fn relay_follows_the_chain_while_its_gateway_drains_the_backlog_of_a_loan() {
    let text = describe_relay_behind_gateway(2, 290, 400);
    for (violations, _) in iter_runs(&text, 1, |_| {}) {
        assert_eq!(violations, []);
    }
}
