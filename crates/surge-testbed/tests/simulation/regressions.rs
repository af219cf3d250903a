//! The situations in which randomized seeds have failed.

use std::time::Duration;

use surge_testbed::simulator::{Settings, randomized::Case};

use crate::run::{Run, describe_fault, describe_surge};

#[test]
fn cip164_forges_valid_blocks_after_skipping_a_certified_eb() {
    let run = Run::new(&format!("rule = \"cip164\"\n{}", describe_surge(4, 30)));
    assert!(
        run.report.chain.certified_eb_count > u64::from(run.report.chain.committed_eb_count) + 1
    );
    assert_eq!(
        run.simulation.metrics.get_sum("conflicting_blocks_total"),
        0
    );
    run.assert_all_landed();
}

#[test]
fn restarted_nodes_find_each_other_while_every_bootstrap_node_is_down() {
    let text = describe_surge(6, 5)
        + &describe_fault("kill", 0..3, 10..110)
        + &describe_fault("kill", 3..6, 10..12);
    let run = Run::new(&text);
    assert!((3..6).all(|node| run.count_adoptions(node, 15..110) > 0));
}

#[test]
fn cip164_resends_the_expired_bundles_of_a_skipped_eb() {
    // No gap between blocks reaches the commit age, so every certified EB is skipped.
    let chain = "rule = \"cip164\"\nbundle_lifetime_ms = 15000\nmin_commit_age_ms = 170000\n";
    let run = Run::new(&format!("{chain}{}", describe_surge(4, 15)));
    assert!(run.report.chain.certified_eb_count > 0);
    let (empty, filled): (Vec<_>, Vec<_>) = run
        .iter_blocks(40..120)
        .partition(|block| block.body.size() == 0);
    assert!(
        empty.len() < filled.len(),
        "{} blocks are empty",
        empty.len()
    );
}

#[test]
fn node_many_epochs_behind_catches_up_when_epochs_are_shortest() {
    let text = format!(
        "epoch_length_slots = 75\n{}{}",
        describe_surge(5, 30),
        describe_fault("wipe_disk", 4..5, 10..600)
    );
    let run = Run::new(&text);
    assert!(run.report.chain.max_convergence_s.unwrap() <= 60.0);
    assert!(run.count_confirmations(4, 600..660) > 0);
}

#[test]
fn cip164_block_that_commits_under_saturation_also_announces() {
    let run = Run::new(&format!(
        "rule = \"cip164\"\nmin_commit_age_ms = 7000\nmax_eb_bytes = 200000\n{}",
        describe_surge(4, 150)
    ));
    let committing = Vec::from_iter(
        run.iter_blocks(30..150)
            .filter(|block| !block.endorser_blocks.is_empty()),
    );
    assert!(!committing.is_empty());
    assert!(
        committing
            .iter()
            .all(|block| block.header.proposal.is_some())
    );
}

#[test]
fn unexamined_spam_far_above_the_byte_budget_is_no_backlog() {
    let surge = describe_surge(8, 150)
        .replace("[network]", "[network]\nlink_mbit_s = 30")
        .replace("tx_per_s = 4", "tx_per_s = 1");
    let run = Run::new(&format!(
        "budget_rate_bytes_s = 20000\n{surge}{}",
        describe_fault("spam", 6..8, 0..150)
    ));
    run.assert_all_landed();
    assert!(run.iter_ebs(120..150).count() > 0);
}

/// Seeds 50759 and 53680. The attacker wins an election under its tip's nonce, and then has a
/// parent that determines another nonce for that slot.
#[test]
fn sibling_attacker_uses_only_elections_that_are_valid_on_the_parent() {
    let scenario_texts = [
        include_str!("cases/siblings-across-epochs.toml"),
        include_str!("cases/siblings-after-catch-up.toml"),
    ];
    let violations = scenario_texts.map(|text| {
        let case = Case {
            scenario_text: text.into(),
            settings: Settings {
                max_clock_offset: Duration::from_millis(1),
                ..Settings::default()
            },
        };
        case.run().unwrap().1.violations
    });
    assert!(violations.iter().all(Vec::is_empty), "{violations:?}");
}
