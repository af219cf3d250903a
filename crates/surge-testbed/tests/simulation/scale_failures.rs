//! The three failures that large blocks, equivocation and conflicting traffic cause.

use surge_testbed::record::ReportedStatus;

use crate::run::{Run, describe_fault, describe_surge};

#[test]
fn node_fetches_a_certified_10_mb_eb_that_it_never_saw() {
    let load = "
        [load]
        trader_count = 100
        phases = [{ duration_s = 11, tx_per_s = 62, size_bytes = 16000, entry_nodes = [0, 1, 2, 3] }]
    ";
    // Nothing certifies until the whole load is waiting, so one EB then takes all of it.
    let faults =
        describe_fault("withhold_votes", 3..4, 0..40) + &describe_fault("partition", 4..5, 0..150);
    let run = Run::new(&format!(
        "rule = \"cip164\"\nmin_commit_age_ms = 7000\n{load}{faults}"
    ));
    let mut committed_ebs = run
        .iter_blocks(0..150)
        .flat_map(|block| &block.endorser_blocks);
    assert!(committed_ebs.any(|eb| eb.announcement.proposal.eb.bundle_bytes >= 10_000_000));
    assert!(run.report.chain.max_convergence_s.unwrap() <= 60.0);
    let backfill_s = run.report.chain.max_backfill_s.unwrap();
    assert!((8.0..=60.0).contains(&backfill_s), "{backfill_s}");
    // The node reports the end of its backfill itself, so its link must confirm it.
    let sample = run.simulation.record.nodes[4].samples.last().unwrap();
    let received_bytes = sample.received_bytes_by_kind["bundle"];
    assert!(received_bytes >= 10_000_000, "{received_bytes}");
    run.assert_all_landed();
}

#[test]
fn late_data_costs_votes_but_no_transaction() {
    let run =
        Run::new(&(describe_surge(10, 100) + &describe_fault("withhold_data", 6..10, 0..100)));
    run.assert_counted("faulty_actions_total", Some("delayed_manifest"));
    run.assert_counted("faulty_actions_total", Some("withheld_data"));
    run.assert_counted("request_timeouts_total", None);
    assert!(run.report.chain.certified_eb_count < run.report.chain.announced_eb_count);
    assert!(run.iter_ebs(0..90).count() > 0);
    run.assert_all_landed();
}

#[test]
fn split_votes_lazy_voters_and_late_nodes_agree_on_one_eb() {
    let text = describe_surge(10, 90)
        + &describe_fault("equivocate", 0..3, 0..90)
        + &describe_fault("withhold_votes", 3..4, 0..90)
        + &describe_fault("pause", 4..5, 20..70);
    let run = Run::new(&text);
    run.assert_counted("equivocations_total", None);
    run.assert_counted("eb_abstentions_total", Some("equivocation"));
    assert!(
        run.iter_ebs(25..55).count() > 0,
        "the paused node must miss certified EBs"
    );
    assert!(run.report.chain.max_convergence_s.unwrap() <= 60.0);
    run.assert_all_landed();
}

#[test]
fn backlog_that_diffused_during_equivocation_is_endorsed_beyond_the_burst_limit() {
    let budget = "budget_rate_bytes_s = 30000\nbudget_burst_bytes = 150000\n";
    let equivocation = describe_fault("equivocate", 0..5, 20..45);
    // A second version may come after the votes. Unless those are withheld, a certificate then
    // divides the backlog of 25 s.
    for (withholding, min_bytes) in [
        (String::new(), 150_000),
        (describe_fault("withhold_votes", 0..5, 20..45), 450_000),
    ] {
        let surge = describe_surge(5, 90);
        let run = Run::new(&format!("{budget}{surge}{equivocation}{withholding}"));
        run.assert_counted("eb_abstentions_total", Some("equivocation"));
        let pairs = run.iter_ebs(0..90).zip(run.iter_ebs(0..90).skip(1));
        let (gap_s, eb) = pairs
            .map(|(previous, eb)| (eb.slot - previous.slot, eb))
            .max_by_key(|&(gap_s, _)| gap_s)
            .unwrap();
        let bundle_bytes = u64::from(eb.announcement.proposal.eb.bundle_bytes);
        assert!(
            bundle_bytes > (450_000 * gap_s / 25).clamp(min_bytes, 450_000),
            "{bundle_bytes} bytes after {gap_s} s"
        );
        run.assert_all_landed();
    }
}

#[test]
fn forging_continues_while_mempools_conflict_with_certified_ebs() {
    let load = "
        [load]
        trader_count = 100
        phases = [{ duration_s = 90, tx_per_s = 8, size_bytes = 3000, mix = { transfer = 1, double_spend = 1 } }]
    ";
    let run = Run::new(&format!(
        "{load}{}",
        describe_fault("conflicting_block", 3..5, 0..90)
    ));
    run.assert_counted("conflicting_blocks_total", None);
    assert!(
        run.iter_admissions(0..90)
            .any(|attempt| matches!(attempt.final_status, Some(ReportedStatus::Expired { .. })))
    );
    run.assert_all_landed();
    let list_slots =
        |run: &Run| Vec::from_iter(run.iter_blocks(0..100).map(|block| block.header.slot));
    assert_eq!(list_slots(&run), list_slots(&Run::new(load)));
}
