//! Chains with a minimum gap, and a change to one under load.

use crate::{
    run::{Run, describe_fault, describe_surge},
    slow_links::iter_runs,
};

/// Epochs of 60 s. Version 5 applies 105 s after the start of the load, and the gap at 165 s.
const TIMING_CHANGE: &str = "
    protocol_version = 4
    upgrade_epoch = 2
    slot_length_ms = 250
    slots_per_block = 16
    delta_slots = 3
    confirmation_depth = 3
    epoch_length_slots = 240
    [chain.timing_change]
    epoch = 3
    min_gap_slots = 4
    slots_per_block = 7
    confirmation_depth = 5
    security_parameter = 6200
    checkpoint_round_ms = 2000
    follow_up_interval_ms = 750
";
const CHANGE_S: u32 = 165;

fn list_gaps(run: &Run, period_s: std::ops::Range<u32>) -> Vec<u64> {
    let slots = Vec::from_iter(run.iter_blocks(period_s).map(|block| block.header.slot));
    slots.windows(2).map(|pair| pair[1] - pair[0]).collect()
}

#[test]
fn chain_of_version_4_moves_to_a_gap_under_load_despite_restarts() {
    // The faults overlap, but never take more than a quarter of the stake.
    let faults = [
        describe_fault("kill", 0..1, CHANGE_S - 5..CHANGE_S + 3),
        describe_fault("wipe_disk", 1..2, CHANGE_S + 20..CHANGE_S + 25),
        describe_fault("kill", 2..3, 90..CHANGE_S + 50),
    ];
    let run = Run::new(&format!(
        "{TIMING_CHANGE}{}{}",
        describe_surge(9, CHANGE_S + 100).replace("[load]", "snapshot_threshold_s = 0\n[load]"),
        faults.concat()
    ));
    let (old_gaps, new_gaps) = (
        list_gaps(&run, 0..CHANGE_S),
        list_gaps(&run, CHANGE_S..CHANGE_S + 100),
    );
    assert!(old_gaps.iter().any(|&gap| gap < 4), "{old_gaps:?}");
    assert_eq!(new_gaps.iter().min(), Some(&4), "{new_gaps:?}");
    assert!(new_gaps.len() > 40, "{new_gaps:?}");
    assert!(run.iter_ebs(CHANGE_S..CHANGE_S + 100).count() > 20);
    // Rounds of 5 s would permit 6.
    for node in 0..9 {
        assert!(run.count_confirmations(node, CHANGE_S + 70..CHANGE_S + 100) > 8);
    }
    run.assert_counted("skipped_blocks_total", None);
    run.assert_all_landed();
}

/// The timing of `docs/protocol.md` for a gap.
const GAP: &str =
    "slot_length_ms = 125\nmin_gap_slots = 8\nslots_per_block = 11\ndelta_slots = 5\n";

#[test]
fn ebs_survive_the_change_of_their_announcer() {
    let surge = describe_surge(9, 40).replace("tx_per_s = 4", "tx_per_s = 20");
    let run = Run::new(&format!("{GAP}{surge}"));
    let [announced_count, certified_count] = ["ebs_announced_total", "ebs_certified_total"]
        .map(|name| run.simulation.metrics.get_sum(name));
    assert!(announced_count > 9 * 40, "{announced_count}");
    assert!(
        10 * certified_count >= 9 * announced_count,
        "{certified_count} of {announced_count}"
    );
}

/// Runs `kind` at 2 of 9 pools.
fn run_attack(kind: &str) -> Run {
    let fault = describe_fault(kind, 7..9, 0..60);
    let run = Run::new(&format!("{GAP}{}{fault}", describe_surge(9, 60)));
    run.assert_all_landed();
    run
}

fn count_faulty_blocks(run: &Run) -> usize {
    let blocks = run.iter_blocks(1..60);
    blocks
        .filter(|block| !run.plan.is_honest_pool(block.header.issuer()))
        .count()
}

#[test]
fn siblings_that_lose_every_tie_are_never_adopted() {
    let run = run_attack("sibling_blocks");
    run.assert_counted("faulty_actions_total", Some("sibling_block"));
    assert_eq!(count_faulty_blocks(&run), 0);
}

#[test]
fn surge_lands_while_withheld_siblings_replace_tips() {
    for (kind, is_full) in [("late_release", false), ("late_full_release", true)] {
        let run = run_attack(kind);
        assert!(count_faulty_blocks(&run) > 0, "{kind}");
        assert_eq!(run.report.chain.void_block_count > 0, is_full);
    }
}

#[test]
fn body_that_one_node_receives_reaches_the_winning_chain() {
    let run = run_attack("hidden_bodies");
    run.assert_counted("equivocations_total", None);
    assert!(count_faulty_blocks(&run) > 0);
}

#[test]
fn stake_bound_counts_honest_blocks_that_are_too_slow_to_win() {
    let [fast, slow] = [0, 3_000].map(|sync_ms| {
        let fault = describe_fault("slow_disk", 4..5, 0..90);
        let load = describe_surge(5, 90).replace("tx_per_s = 4", "tx_per_s = 0.1");
        let text = format!("drain_timeout_s = 1\n[chain]\n{GAP}{load}{fault}sync_ms = {sync_ms}");
        let (_, report) = iter_runs(&text, 1, |_| {}).next().unwrap();
        report.chain.stake_bound.unwrap()
    });
    // With a fifth of the leaders useless, 44% of stake grows as fast as the rest.
    assert!(fast > 0.499 && slow < 0.48, "{fast}, {slow}");
}

#[test]
fn full_bodies_on_slow_links_cause_no_storm_of_siblings() {
    let text = format!(
        "drain_timeout_s = 1
        [chain]
        {GAP}
        [network]
        link_mbit_s = 2
        node_count = 8
        region_weights = [1]
        region_rtt_ms = [[50]]
        [load]
        trader_count = 2000
        phases = [{{ duration_s = 40, tx_per_s = 150, size_bytes = 4300, fee_multiplier = 4 }}]"
    );
    let (_, report) = iter_runs(&text, 1, |_| {}).next().unwrap();
    let stake_bound = report.chain.stake_bound.unwrap();
    assert!(stake_bound > 0.469, "{stake_bound}");
}
