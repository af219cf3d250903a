//! Cases that have failed, stored because a seed's meaning changes with the draws.

use std::time::Duration;

use super::{Case, case::PROBE_DURATION_S, checks::can_select_row};
use crate::{
    client::{TARGET_LATENCY_MS, Timeline},
    network::NetworkPlan,
    record::Answer,
    scenario::Scenario,
    simulator::{Settings, Simulation},
};

const FORMER_SPAMMER: &str = include_str!("cases/former-spammer.toml");
const LATE_ADMISSION: &str = include_str!("cases/late-admission.toml");
const SCARCE_CPU: &str = include_str!("cases/scarce-cpu.toml");
const SNAPSHOT_WITHOUT_QUORUM: &str = include_str!("cases/snapshot-without-quorum.toml");
const SPARSE_EPOCH: &str = include_str!("cases/sparse-epoch.toml");

fn run_case(text: &str) -> (NetworkPlan, Simulation) {
    let settings = Settings {
        max_clock_offset: Duration::from_millis(200),
        ..Settings::default()
    };
    let (plan, simulation) = Case {
        scenario_text: text.into(),
        settings,
    }
    .run()
    .unwrap();
    assert_eq!(simulation.violations, []);
    (plan, simulation)
}

#[test]
fn seeds_keep_their_faults() {
    for text in [FORMER_SPAMMER, LATE_ADMISSION] {
        let expected = Scenario::parse(text, |_| {}).unwrap();
        let case = Case::from_seed(expected.seed as u32).unwrap();
        let actual = Scenario::parse(&case.scenario_text, |_| {}).unwrap();
        assert_eq!(
            format!("{:?}", &actual.faults[..expected.faults.len()]),
            format!("{:?}", expected.faults)
        );
    }
}

#[test]
fn two_epochs_that_become_deep_together_confirm_in_time() {
    run_case(SPARSE_EPOCH);
}

#[test]
fn quorum_with_a_hundredth_of_a_core_confirms_in_time() {
    run_case(SCARCE_CPU);
}

#[test]
fn pool_does_not_wait_for_a_snapshot_that_needs_its_own_vote() {
    run_case(SNAPSHOT_WITHOUT_QUORUM);
}

#[test]
fn clients_of_a_pool_that_stopped_spamming_are_on_time() {
    let (plan, Simulation { record, .. }) = run_case(FORMER_SPAMMER);
    let timeline = Timeline::new(&record);
    let probe_start_ms = plan.load_end_ms() - PROBE_DURATION_S * 1_000;
    for row in record
        .rows
        .iter()
        .filter(|row| row.scheduled_ms >= probe_start_ms)
    {
        let latency_ms = timeline.get_latency_ms(row).unwrap();
        assert!(latency_ms <= TARGET_LATENCY_MS, "{latency_ms} ms: {row:?}");
    }
}

#[test]
fn empty_blocks_count_against_a_row_only_after_its_admission() {
    let (plan, mut simulation) = run_case(LATE_ADMISSION);
    let block = simulation.chain.blocks.last().unwrap();
    let forged_ms = plan.get_slot_start_ms(block.header.slot);
    let row = simulation.record.rows.last_mut().unwrap();
    row.scheduled_ms = forged_ms - 120_000;
    for (admission_age_ms, expected) in [(60_000, true), (20_000, false)] {
        for attempt in &mut row.submissions[0].attempts {
            (attempt.answer, attempt.answered_ms) =
                (Answer::Admitted, forged_ms - admission_age_ms);
        }
        assert_eq!(can_select_row(&plan, block, row), expected);
    }
}
