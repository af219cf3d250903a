//! Cases of `surge check-seeds` that fail, stored because a seed's meaning changes with the draws.

use std::time::Duration;

use surge_testbed::simulator::{Settings, randomized::Case};

use super::assert_no_violation;

/// A sixth or more of the leader schedules fail in each case.
const SCHEDULE_COUNT: u64 = 40;

/// Runs each scenario, with its maximum clock offset in milliseconds, under every leader schedule.
fn check_cases(cases: &[(&str, u64)], promises: &[&str]) {
    check_schedules(cases, promises, SCHEDULE_COUNT);
}

fn check_schedules(cases: &[(&str, u64)], promises: &[&str], schedule_count: u64) {
    for start_offset_s in 0..schedule_count {
        for &(text, max_clock_offset_ms) in cases {
            let defaults = Settings::default();
            let case = Case {
                scenario_text: text.into(),
                settings: Settings {
                    start_time_s: defaults.start_time_s + start_offset_s,
                    max_clock_offset: Duration::from_millis(max_clock_offset_ms),
                    ..defaults
                },
            };
            assert_no_violation(&case.run().unwrap().1.violations, promises);
        }
    }
}

#[test]
#[should_panic(expected = "known violations")]
fn transactions_land_while_the_quorum_needs_a_pool_with_a_hundredth_of_a_core() {
    let cases = [
        (include_str!("cases/slow-quorum-after-wipe.toml"), 20),
        (include_str!("cases/slow-quorum-under-spam.toml"), 1),
    ];
    check_cases(&cases, &["pending_transactions_land"]);
}

/// Seed 4166. It is a regression test.
#[test]
fn blocks_confirm_although_a_pool_pushes_many_restored_chunks() {
    let cases = [(include_str!("cases/replaced-pool.toml"), 20)];
    check_cases(&cases, &["deep_blocks_confirm", "complete_record"]);
}

/// Seed 161 with the original draw of 0.04 cores. It is a regression test.
#[test]
fn ready_node_with_a_25th_of_a_core_admits() {
    check_cases(
        &[(include_str!("cases/slow-restart.toml"), 1)],
        &["ready_node_admits"],
    );
}

/// Seed 33 with the original draw of 0.04 cores. It is a regression test.
#[test]
fn expiries_become_final_under_spam_with_a_25th_of_a_core() {
    let cases = [(include_str!("cases/slow-expiry-under-spam.toml"), 1)];
    check_schedules(&cases, &["expiry_becomes_final"], 4);
}
