//! The figures and thresholds of a report, on runs whose outcome is known.

use surge_testbed::scenario::Scenario;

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
