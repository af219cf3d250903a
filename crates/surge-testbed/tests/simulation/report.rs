//! The figures and thresholds of a report, on runs whose outcome is known.

use surge_testbed::{
    report::{Phase, TimeFigures, Usage},
    scenario::Scenario,
};

use crate::run::{Run, describe_fault, describe_surge};

const OUTAGE_PERIOD: &str = "
    [[periods]]
    name = 'outage'
    start_s = 30
    end_s = 70
";

#[test]
fn thresholds_of_a_period_see_only_its_rows_and_blocks() {
    let run = Run::new(&format!(
        "{}{}{OUTAGE_PERIOD}
        # Without a quorum only bodies land the load, and each holds 12,000 of 17,000 B at most.
        [[expect.blocks]]
        period = 'outage'
        min_body_fill_fraction = 0.35
        max_empty_body_fraction = 0.5
        [[expect.blocks]]
        period = 'outage'
        min_fee_multiplier = 5
        min_body_fill_fraction = 0.35
        [[expect.rates]]
        period = 'outage'
        window_s = 40
        min_landed_tx_per_s = 3
        [[expect.rows]]
        period = 'outage'
        max_latency_max_s = 20
        [[expect.rows]]
        start_s = 60
        end_s = 70
        has_backlog_ancestor = true
        min_landed_count = 1000
        # No row precedes the load.
        [[expect.rows]]
        start_s = 0
        has_backlog_ancestor = true
        max_latency_max_s = 0",
        describe_surge(6, 80).replace("6000 }", "6000, mix = { transfer = 1, chain = 1 } }"),
        describe_fault("kill", 4..6, 20..70),
    ));
    let misses = &run.report.missed_expectations;
    let prefixes = [
        "rows[0] from 30 s: the longest latency was",
        "rows[1] from 60 s: the number of landed transactions was",
        "rates[0] from 30 s: the landing rate was 0.",
        "blocks[1] from 30 s: the mean fill of bodies was 0%",
    ];
    assert_eq!(misses.len(), prefixes.len(), "{misses:#?}");
    for (miss, prefix) in misses.iter().zip(prefixes) {
        assert!(miss.starts_with(prefix), "{miss}");
    }
}

#[test]
fn threshold_with_an_invalid_period_names_the_cause() {
    for (keys, cause) in [
        ("period = 'attack'", "no [[periods]] table has that name"),
        ("period = 'outage'\nend_s = 5", "no start_s or end_s"),
    ] {
        let text = format!(
            "{}{OUTAGE_PERIOD}[[expect.rows]]\n{keys}",
            describe_surge(6, 80)
        );
        let error = Scenario::parse(&text, |_| {}).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
}

fn find_phase<'a>(time: &'a TimeFigures, name: &str) -> &'a Phase {
    time.phases.iter().find(|phase| phase.name == name).unwrap()
}

#[test]
fn each_period_has_its_own_phases_stages_and_last_nodes() {
    let periods = [("before", 5, 45), ("slow", 45, 85)].map(|(name, start_s, end_s)| {
        format!("[[periods]]\nname = '{name}'\nstart_s = {start_s}\nend_s = {end_s}\n")
    });
    let run = Run::new(&format!(
        "{}{}{}sync_ms = 400",
        describe_surge(10, 85),
        periods.concat(),
        describe_fault("slow_disk", 0..1, 45..85),
    ));
    let [before, slow] = [0, 1].map(|index| &run.report.periods[index]);
    for figures in [before, slow] {
        let time = &figures.time;
        assert_eq!(time.phases.len(), 6);
        for Phase { median, p95, .. } in &time.phases {
            assert!(
                [
                    0.0,
                    median.half_s,
                    median.ninety_percent_s,
                    median.all_s,
                    p95.all_s
                ]
                .is_sorted()
            );
        }
        let eb_phases = time.phases[..4].iter();
        assert!(eb_phases.map(|phase| phase.median.half_s).is_sorted());
        assert_eq!(time.limit.propagation_s, 0.75);
        assert!(time.limit.flood_s < figures.latency_s.p50);
        let total_s: f64 = time.stages.iter().map(|stage| stage.mean_s).sum();
        assert!(time.limit.flood_s < Some(total_s) && Some(total_s) < figures.latency_s.max);
        // 24 kB/s on a link of 1,250 kB/s, and the protocol's own messages.
        assert!((0.015..0.05).contains(&time.node_usage[&Usage::ReceiveFraction].median));
        assert!(time.certified_eb_fraction > Some(0.3));
    }
    let announcement = find_phase(&before.time, "announcement_received");
    assert_eq!(announcement.last_cause.as_deref(), Some("region 2"));
    let [before_disk, slow_disk] =
        [before, slow].map(|figures| figures.time.node_usage[&Usage::DiskFraction]);
    assert!(slow_disk.max > 10.0 * before_disk.max && slow_disk.median < 2.0 * before_disk.median);
    // Only the rows of the slow node wait for its disk.
    assert!(slow.time.stages[0].mean_s > 2.0 * before.time.stages[0].mean_s);
}

#[test]
fn stake_bound_falls_in_the_period_with_late_blocks() {
    let run = Run::new(&format!(
        "{}{OUTAGE_PERIOD}[expect]\nmin_stake_bound = 0.485\n{}sync_ms = 900",
        describe_surge(5, 200),
        describe_fault("slow_disk", 0..5, 25..70),
    ));
    let report = &run.report;
    // Each block waits for one sync, so Δ is above 0.9 s at an interval of 5 s.
    let bound = report.periods[0].stake_bound.unwrap();
    assert!((0.44..0.478).contains(&bound), "{bound}");
    assert!(report.chain.stake_bound >= Some(bound));
    let fast_run = Run::new(&describe_surge(5, 60));
    assert!(fast_run.report.chain.stake_bound > Some(0.485));
    assert!(report.missed_expectations[0].contains("min_stake_bound"));
}

#[test]
fn stake_bound_omits_nodes_that_grow_their_own_fork_in_a_partition() {
    let chain = "slot_length_ms = 125\nslots_per_block = 11\ndelta_slots = 5\nmin_gap_slots = 8\n";
    let partition = describe_fault("partition", 8..10, 5..45);
    let run = Run::new(&format!("{chain}{}{partition}", describe_surge(10, 50)));
    let bound = run.report.chain.stake_bound.unwrap();
    assert!(bound > 0.49, "{bound}");
    // The winning side stays online, so its blocks still count.
    for block in &run.report.chain.blocks {
        assert!(block.forging_delay_ms.is_some(), "{block:?}");
    }
}

#[test]
fn stake_bound_falls_if_the_winning_side_of_a_partition_is_slow() {
    let chain = "slot_length_ms = 125\nslots_per_block = 11\ndelta_slots = 5\nmin_gap_slots = 8\n";
    let partition = describe_fault("partition", 8..10, 5..45);
    let slow_disks = describe_fault("slow_disk", 0..8, 25..40);
    let surge = describe_surge(10, 50);
    let run = Run::new(&format!(
        "{chain}{surge}{partition}{slow_disks}sync_ms = 1500"
    ));
    let bound = run.report.chain.stake_bound.unwrap();
    assert!(bound < 0.469, "{bound}");
}
