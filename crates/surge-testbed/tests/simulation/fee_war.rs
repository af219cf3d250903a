//! An overload in which clients outbid each other.

use surge_testbed::{
    network::NetworkPlan,
    report::Report,
    scenario::Scenario,
    simulator::{Settings, simulate},
};

/// A small form of `scenarios/capacity/fee-war-2.5x.toml`. Its capacity is about 52 tx/s.
pub const SCENARIO: &str = "
    [chain]
    confirmation_depth = 3
    budget_rate_bytes_s = 200000
    budget_depth_bytes = 7200000
    budget_burst_bytes = 2400000
    budget_allowance_bytes = 51200
    max_body_bytes = 16600

    [network]
    node_count = 8
    link_mbit_s = 2.5

    [load]
    trader_count = 4000

    [[load.phases]]
    duration_s = 150
    tx_per_s = 125
    size_bytes = 4000
    mix = { transfer = 85, order = 10, settle = 5 }
    max_fee_multiplier = 8
    fee_growth_factor = 2
    copy_count = 3
    ttl_s = 100

    [expect]
    max_admitted_latency_p99_s = 60
    max_unanswered_count = 0
    min_stake_bound = 0.469

    [[expect.rates]]
    start_s = 30
    min_landed_tx_per_s = 47

    [[expect.rows]]
    kinds = [\"transfer\", \"order\"]
    fee_window_s = 20
    highest_fee_fraction = 0.05
    max_refused_count = 0
    max_latency_p99_s = 25
";

#[test]
fn a_fee_war_lands_the_capacity_and_serves_the_highest_fees_first() {
    let plan = NetworkPlan::new(&Scenario::parse(SCENARIO, |_| {}).unwrap()).unwrap();
    let simulation = simulate(&plan, &Settings::default(), |_| {}).unwrap();
    assert_eq!(simulation.violations, []);
    assert!(simulation.metrics.get_sum("mempool_refused_total") > 10_000);
    assert!(simulation.record.duplicate_bundle_byte_fraction.unwrap() < 0.15);
    let report = Report::new(&plan, &simulation.record, Vec::new());
    assert_eq!(report.missed_expectations, [""; 0]);
}
