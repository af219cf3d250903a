//! Readiness and confirmation when much of the stake is cut off or has lost its history.

use surge_testbed::record::NodeEventKind;

use crate::run::{Run, describe_fault, describe_surge};

fn list_readiness_changes(run: &Run, node: usize, period_s: std::ops::Range<u32>) -> Vec<bool> {
    let changes = run
        .iter_events(node, period_s)
        .filter_map(|event| match event {
            NodeEventKind::Sync { is_synced } => Some(is_synced),
            _ => None,
        });
    changes.collect()
}

#[test]
fn only_the_majority_stays_ready_in_a_partition_without_a_quorum() {
    for version in [1, 2, 3] {
        let faults = describe_fault("partition", 3..5, 10..90);
        let run = Run::new(&format!(
            "protocol_version = {version}\n{}{faults}",
            describe_surge(5, 5)
        ));
        assert_eq!(list_readiness_changes(&run, 0, 10..90), [false; 0]);
        assert_eq!(list_readiness_changes(&run, 4, 10..90), [false]);
    }
}

#[test]
fn quorum_on_empty_or_old_disks_waits_for_the_history_and_then_confirms() {
    for (kind, version) in [
        ("wipe_disk", 1),
        ("wipe_disk", 2),
        ("wipe_disk", 3),
        ("old_disk", 2),
        ("old_disk", 3),
    ] {
        let faults =
            describe_fault(kind, 0..3, 100..102) + &describe_fault("pause", 3..4, 100..190);
        let run = Run::new(&format!(
            "protocol_version = {version}\nepoch_length_slots = 75\n{}{faults}",
            describe_surge(4, 5)
        ));
        for node in 0..3 {
            assert!(!list_readiness_changes(&run, node, 102..190).contains(&true));
            assert!(run.count_confirmations(node, 190..250) > 0);
        }
        assert_eq!(run.iter_blocks(102..190).count(), 0);
    }
}

/// The attacker releases a certificate only after it has won a deep fork, which about half of all
/// leader schedules permit. The other runs must keep every promise too, and confirm without a cool-down.
#[test]
fn withheld_checkpoints_revert_no_confirmed_block_and_start_a_cool_down() {
    for version_setting in ["", "protocol_version = 2"] {
        let text = format!(
            "{version_setting}\nsecurity_parameter = 400\n\
             [network]\nnode_count = 3\n[load]\ntrader_count = 10\n\
             phases = [{{ duration_s = 4000, tx_per_s = 0.05 }}]\n{}",
            describe_fault("withhold_checkpoints", 0..1, 0..1_800)
        );
        let has_released = (0..32).any(|seed| {
            let run = Run::with_seed(&text, seed);
            let metrics = &run.simulation.metrics;
            let has_released =
                metrics.get_labeled_sum("faulty_actions_total", "released_checkpoint") > 0;
            let expected_counts = if has_released { 100..400 } else { 0..100 };
            assert!(expected_counts.contains(&run.report.chain.max_rollback_block_count));
            assert_eq!(run.count_confirmations(1, 1_800..2_800) == 0, has_released);
            assert!(run.count_confirmations(1, 3_800..3_860) > 0);
            has_released
        });
        assert!(has_released);
    }
}

#[test]
fn rounds_of_5_s_confirm_on_disks_with_syncs_of_1_s() {
    let run = Run::new(&format!(
        "checkpoint_round_ms = 5000\n{}{}sync_ms = 1000",
        describe_surge(4, 100),
        describe_fault("slow_disk", 0..4, 0..100)
    ));
    assert!(run.count_confirmations(0, 40..100) > 0);
}

/// The default timing of a gap, at a depth of 3.
fn describe_gap_surge(duration_s: u32) -> String {
    "slot_length_ms = 125\nmin_gap_slots = 8\nslots_per_block = 11\ndelta_slots = 5\n".to_owned()
        + &describe_surge(10, duration_s).replace(", size_bytes = 6000", "")
}

#[test]
fn steps_confirm_a_nominee_within_its_round() {
    let report = Run::new(&describe_gap_surge(60)).report;
    // Without steps, the depth, the cutoff and two and a half rounds of 5 s take 19 s.
    assert!(
        report.load.confirmation_latency_s.p50.unwrap() < 12.0,
        "{report}"
    );
}

#[test]
fn chain_with_a_gap_confirms_although_30_percent_of_stake_has_slow_disks() {
    let fault = describe_fault("slow_disk", 7..10, 0..90) + "sync_ms = 1500";
    let run = Run::new(&(describe_gap_surge(90) + &fault));
    assert!(run.count_confirmations(0, 40..90) > 0);
}

#[test]
fn nodes_admit_and_forge_while_no_majority_votes() {
    let run = Run::new(&(describe_surge(5, 80) + &describe_fault("withhold_votes", 2..5, 0..80)));
    assert_eq!(list_readiness_changes(&run, 0, 0..60).last(), Some(&false));
    assert!(run.iter_admissions(60..80).any(|attempt| attempt.node == 0));
    assert!(run.iter_blocks(60..80).any(|block| block.body.size() > 0));
    run.assert_all_landed();
}
