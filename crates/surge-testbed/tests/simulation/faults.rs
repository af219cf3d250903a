//! Partitions, silent stake, crashes and lost disks.

use surge_testbed::record::{Counter, NodeEventKind, ReportedStatus};

use crate::run::{Run, describe_fault, describe_surge};

#[test]
fn long_partition_confirms_nothing_and_converges() {
    for rule in ["cip164", "pipelined"] {
        let run = Run::new(&format!(
            "rule = {rule:?}\n{}{}",
            describe_surge(5, 100),
            describe_fault("partition", 3..5, 40..340)
        ));
        for node in [0, 4] {
            assert!(
                run.count_adoptions(node, 42..340) >= 9,
                "each side must be three times k deep"
            );
            assert_eq!(run.count_confirmations(node, 42..340), 0);
            assert!(run.count_confirmations(node, 340..400) > 0);
        }
        assert!(run.simulation.metrics.get_sum("rolled_back_blocks_total") >= 2 * 9);
        assert!(run.report.chain.max_convergence_s.unwrap() <= 60.0);
    }
}

#[test]
fn ebs_certify_while_20_percent_withhold_votes() {
    let run = Run::new(&(describe_surge(5, 60) + &describe_fault("withhold_votes", 4..5, 0..100)));
    run.assert_counted("faulty_actions_total", Some("withheld_vote"));
    assert!(run.iter_ebs(0..80).count() >= 8);
    assert!(
        run.iter_ebs(0..80)
            .all(|eb| eb.signer_stake * 5 == eb.total_stake * 4)
    );
    run.assert_all_landed();
}

#[test]
fn ebs_certify_while_10_or_24_percent_withhold_votes() {
    for (node_count, voter_count) in [(10, 9), (25, 19)] {
        let fault = describe_fault("withhold_votes", voter_count..node_count, 0..100);
        let run = Run::new(&(describe_surge(node_count, 60) + &fault));
        run.assert_counted("faulty_actions_total", Some("withheld_vote"));
        assert!(run.iter_ebs(0..80).count() >= 8);
        run.assert_all_landed();
    }
}

#[test]
fn turnout_omits_an_honest_pool_that_misses_the_vote_deadline() {
    let slow_pool = describe_fault("slow_link", 9..10, 0..45) + "link_mbit_s = 0.1";
    let run = Run::new(&(describe_surge(10, 60) + &slow_pool));
    let turnout = run.report.chain.honest_turnout_fraction.unwrap();
    assert!((0.85..0.95).contains(&turnout), "{turnout}");
}

#[test]
fn turnout_counts_honest_stake_beyond_the_quorum() {
    // A clock that is 950 ms ahead passes the node's own check, but makes most announcements late.
    // Producers compensate for that.
    let late_pool = describe_fault("clock_skew", 9..10, 0..200) + "skew_ms = 950";
    let lazy_pools = describe_fault("withhold_votes", 8..10, 0..200);
    for faults in [String::new(), lazy_pools, late_pool] {
        let run = Run::new(&(describe_surge(10, 60) + &faults));
        let turnout = run.report.chain.honest_turnout_fraction.unwrap();
        assert!((0.95..=1.0).contains(&turnout), "{turnout} with {faults}");
    }
}

#[test]
fn lane_stops_and_recovers_when_26_percent_withhold_votes() {
    let run =
        Run::new(&(describe_surge(19, 70) + &describe_fault("withhold_votes", 14..19, 0..60)));
    assert_eq!(run.iter_ebs(0..45).count(), 0);
    let samples = run
        .simulation
        .record
        .nodes
        .iter()
        .flat_map(|node| &node.samples);
    assert!(
        samples
            .filter(|sample| sample.at_ms < run.plan.faults[0].end_ms)
            .all(|sample| sample.get_counter(Counter::EbsCertified) == 0)
    );
    assert!(
        run.iter_blocks(0..60)
            .filter(|block| !block.body.transactions().is_empty())
            .count()
            >= 4
    );
    assert!(run.iter_ebs(45..90).count() > 0);
    run.assert_all_landed();
}

#[test]
fn admissions_and_confirmations_survive_a_crash_of_every_node() {
    let run = Run::new(&(describe_surge(5, 90) + &describe_fault("kill", 0..5, 70..75)));
    assert!(run.count_confirmations(0, 0..70) > 0);
    assert!(run.iter_admissions(60..70).count() > 20);
    assert!(
        run.iter_admissions(0..70)
            .all(|attempt| matches!(attempt.final_status, Some(ReportedStatus::Confirmed(_))))
    );
    run.assert_all_landed();
}

#[test]
fn node_with_a_damaged_disk_catches_up_before_it_answers() {
    for kind in ["wipe_disk", "old_disk", "corrupt_disk"] {
        // The node votes at 95 s, when a checkpoint round begins, and restarts within that round.
        let run = Run::new(&(describe_surge(5, 110) + &describe_fault(kind, 4..5, 96..97)));
        let until_synced = run
            .iter_events(4, 97..200)
            .take_while(|event| *event != NodeEventKind::Sync { is_synced: true });
        let get_height = |event| match event {
            NodeEventKind::Block { point, .. } => Some(point.height),
            _ => None,
        };
        let height_at_crash = run.iter_events(0, 0..96).filter_map(get_height).max();
        assert!(
            until_synced.filter_map(get_height).max() >= height_at_crash,
            "{kind}"
        );
        assert!(
            run.report.chain.max_convergence_s.unwrap() <= 60.0,
            "{kind}"
        );
    }
}

#[test]
fn surge_lands_under_spam() {
    let run = Run::new(&(describe_surge(6, 60) + &describe_fault("spam", 4..6, 0..60)));
    for action in [
        "spam_bundle",
        "stale_announcement",
        "replayed_vote",
        "unknown_vote",
    ] {
        run.assert_counted("faulty_actions_total", Some(action));
    }
    run.assert_all_landed();
    assert!(run.report.load.latency_s.p99.unwrap() <= 60.0);
    assert!(run.report.chain.block_adoption_s.p95.unwrap() <= 1.25);
}

#[test]
fn pool_with_a_skewed_clock_is_not_ready_and_signs_nothing_until_it_rejoins() {
    // A certificate stops at the quorum, so it shows the pool's vote only while that is needed.
    let silent_pool = describe_fault("withhold_votes", 0..1, 45..70);
    let run = Run::new(
        &(describe_surge(5, 60)
            + &silent_pool
            + &describe_fault("clock_skew", 4..5, 10..40)
            + "skew_ms = 2500"),
    );
    for (period_s, is_ready) in [(9..11, false), (39..50, true)] {
        assert!(
            run.iter_events(4, period_s)
                .any(|event| event == NodeEventKind::Readiness { is_ready })
        );
    }
    let pool_id = run.plan.nodes[4].keys.pool.as_ref().unwrap().pool_id;
    let has_voted = |eb: &surge_consensus::AppliedEb| {
        let mut commits = run
            .iter_blocks(0..200)
            .flat_map(|block| block.body.commits());
        let commit = commits
            .find(|commit| commit.announcement.id() == eb.id)
            .unwrap();
        commit
            .certificate
            .signers
            .contains(eb.committee.find_seat(&pool_id).unwrap().into())
    };
    assert!(run.iter_ebs(10..30).count() > 0 && !run.iter_ebs(10..30).any(has_voted));
    assert!(run.iter_ebs(40..70).any(has_voted));
    run.assert_all_landed();
}

#[test]
fn outages_that_the_spare_link_cannot_replay_converge_from_write_sets() {
    // The load takes 77% of each link, so replaying 90 s of bundles would outlast it.
    let run = Run::new(&format!(
        "[network]\nnode_count = 13\nlink_mbit_s = 1\n[load]\ntrader_count = 100\n\
         phases = [{{ duration_s = 200, tx_per_s = 16, size_bytes = 6000 }}]\n{}{}{}",
        describe_fault("pause", 0..1, 10..100),
        describe_fault("kill", 1..2, 10..100),
        describe_fault("partition", 2..3, 10..100),
    ));
    run.assert_counted("write_sets_total", None);
    run.assert_counted("backfill_bytes_total", None);
    assert!(run.report.chain.max_convergence_s.unwrap() <= 60.0);
}

#[test]
fn nodes_sync_from_a_snapshot_after_a_long_outage() {
    for (rule, kind) in [
        ("pipelined", "partition"),
        ("pipelined", "wipe_disk"),
        ("cip164", "kill"),
    ] {
        let network = describe_surge(10, 200).replace("[load]", "snapshot_threshold_s = 0\n[load]");
        let fault = describe_fault(kind, 8..10, 40..160);
        let run = Run::new(&format!("rule = {rule:?}\n{network}{fault}"));
        assert!(
            run.simulation.metrics.get_sum("skipped_blocks_total") >= 2 * 10,
            "{kind}"
        );
        assert_eq!(run.simulation.metrics.get_sum("snapshot_failures_total"), 0);
        assert!(run.report.chain.max_convergence_s.unwrap() <= 60.0);
    }
}

#[test]
fn only_pool_certifies_ebs_without_a_peer_to_probe() {
    let run = Run::new(&describe_surge(1, 60));
    assert!(run.iter_ebs(0..60).count() > 0);
    run.assert_all_landed();
}

/// The outage has 3,600 blocks, as one of 2.5 hours does by default.
#[test]
fn relay_with_one_peer_converges_after_thousands_of_empty_blocks() {
    let run = Run::new(&format!(
        "slot_length_ms = 250\nslots_per_block = 4\n{}{}",
        describe_surge(2, 1).replace("[load]", "relay_count = 1\n[load]"),
        describe_fault("kill", 1..2, 10..3_610)
    ));
    assert!(run.report.chain.max_convergence_s.unwrap() <= 60.0);
}
