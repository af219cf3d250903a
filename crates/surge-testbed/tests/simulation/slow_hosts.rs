//! Small forms of `scenarios/slow`.

use std::ops::Range;

use surge_testbed::network::LOAD_START_MS;

use crate::{
    run::{Run, describe_fault, describe_surge},
    slow_links::iter_runs,
};

pub const TX_PER_S: f64 = 150.0;

/// Large transactions load the CPU, and are cheap to sign.
fn describe_heavy_surge(duration_s: u32) -> String {
    describe_surge(12, duration_s)
        .replace("tx_per_s = 4", &format!("tx_per_s = {TX_PER_S}"))
        .replace("trader_count = 100", "trader_count = 10000")
}

/// Runs a surge in which all nodes, and then a third of them, have half of the CPU time that it needs.
pub fn iter_half_cpu_runs() -> impl Iterator<Item = Run> {
    let baseline = Run::new(&describe_heavy_surge(30));
    let core_count = baseline
        .report
        .resources
        .simulated_cpu_cores_per_node
        .unwrap()
        / 2.0;
    [0..12, 8..12].into_iter().map(move |slow_nodes| {
        let fault = describe_fault("slow_cpu", slow_nodes, 0..120);
        Run::new(&format!(
            "{}{fault}core_count = {core_count}",
            describe_heavy_surge(120)
        ))
    })
}

/// The target is 40%. Among so few nodes, ticks and refusals take half of what remains.
#[test]
fn half_of_the_needed_cpu_lands_30_percent_of_the_load() {
    for run in iter_half_cpu_runs() {
        let report = &run.report;
        assert!(report.load.landed_tx_per_s >= 0.3 * TX_PER_S, "{report}");
        assert!(report.load.refused_count > 0, "{report}");
        assert!(report.chain.execution_lag_s.p99.unwrap() <= 5.0, "{report}");
        assert!(run.count_confirmations(11, 60..120) > 0);
    }
}

#[test]
fn other_nodes_admit_their_load_during_a_short_cpu_shortage_of_a_third_of_the_stake() {
    let text = "
        [chain]
        confirmation_depth = 3
        [network]
        node_count = 6
        [load]
        trader_count = 10000
        phases = [{ duration_s = 70, tx_per_s = 300, entry_nodes = [0, 1, 2, 3] }]
    "
    .to_owned()
        + &describe_fault("slow_cpu", 4..6, 10..40)
        + "core_count = 0.02";
    for (violations, report) in iter_runs(&text, 3, |_| {}) {
        assert_eq!(violations, []);
        assert_eq!(report.load.refused_count, 0);
    }
}

#[test]
fn a_block_waits_for_one_sync_of_a_slow_disk() {
    let [fast, slow] = [0, 300].map(|sync_ms| {
        let fault = describe_fault("slow_disk", 0..5, 0..60);
        let run = Run::new(&format!(
            "{}{fault}sync_ms = {sync_ms}",
            describe_surge(5, 60)
        ));
        run.assert_all_landed();
        assert!(run.iter_ebs(10..60).count() > 0);
        run.report.chain.delta_s.p50.unwrap()
    });
    assert!(
        (0.25..0.45).contains(&(slow - fast)),
        "Δ rose from {fast} s to {slow} s"
    );
}

#[test]
fn node_with_an_empty_slow_disk_confirms_many_blocks_per_sync() {
    let run = Run::new(&format!(
        "{}{}{}sync_ms = 1000",
        describe_surge(5, 10),
        describe_fault("wipe_disk", 4..5, 290..300),
        describe_fault("slow_disk", 4..5, 295..400)
    ));
    assert!(run.iter_blocks(0..250).count() > 30);
    assert!(run.count_confirmations(4, 300..330) > 0);
}

#[test]
fn slow_link_caps_its_targets_only_while_it_lasts() {
    let run = Run::new(&format!(
        "{}{}link_mbit_s = 0.1",
        describe_surge(6, 100),
        describe_fault("slow_link", 5..6, 5..45)
    ));
    let get_sent_bytes_s = |node: usize, period_s: Range<u32>| {
        let [start_bytes, end_bytes] = [period_s.start, period_s.end].map(|time_s| {
            let mut samples = run.simulation.record.nodes[node].samples.iter();
            let sample = samples.find(|sample| sample.at_ms >= LOAD_START_MS + time_s * 1_000);
            sample.unwrap().sent_ip_bytes
        });
        (end_bytes - start_bytes) / period_s.len() as u64
    };
    assert!(get_sent_bytes_s(5, 15..35) <= 12_500);
    // Its downlink carries half of the load, so it executes the blocks late.
    assert!(run.count_adoptions(5, 10..45) < run.count_adoptions(0, 10..45));
    assert_eq!(
        run.count_adoptions(5, 70..100),
        run.count_adoptions(0, 70..100)
    );
    assert!(get_sent_bytes_s(5, 55..95) > 12_500);
}
