//! Bundles that refer to the strings of recent blocks, while nodes miss some of those blocks.

use crate::run::{Run, describe_fault};

const NODE_COUNT: u64 = 6;

fn run_payments(chain: &str, faults: &str) -> Run {
    let run = Run::new(&format!(
        "{chain}\n[network]\nnode_count = {NODE_COUNT}\n[load]\ntrader_count = 300\npadding = false\n\
         phases = [{{ duration_s = 300, tx_per_s = 60 }}]\n{faults}"
    ));
    run.assert_all_landed();
    run
}

/// Returns the bundle bytes per transaction byte of the EBs in `period_s`.
fn compute_size_ratio(run: &Run, period_s: std::ops::Range<u32>) -> f64 {
    let references = run.iter_ebs(period_s).map(|applied| applied.eb.scope.0);
    let (bundle_bytes, transaction_bytes) =
        references.fold((0, 0), |(bundle_bytes, transaction_bytes), eb| {
            (
                bundle_bytes + eb.bundle_bytes,
                transaction_bytes + eb.transaction_bytes,
            )
        });
    f64::from(bundle_bytes) / f64::from(transaction_bytes)
}

#[test]
fn upgrade_from_version_4_shrinks_bundles_and_no_synced_node_lacks_a_string() {
    let run = run_payments(
        "protocol_version = 4\nupgrade_epoch = 2\nepoch_length_slots = 90",
        "",
    );
    let [packed, coded] = [100..160, 270..300].map(|period_s| compute_size_ratio(&run, period_s));
    assert!(coded < 0.7 * packed, "{coded} {packed}");
    assert_eq!(run.simulation.metrics.get_sum("repaired_bundles_total"), 0);
}

#[test]
fn nodes_that_have_missed_blocks_fetch_the_strings_that_they_lack() {
    let faults = [
        describe_fault("kill", 0..1, 100..130),
        describe_fault("wipe_disk", 1..2, 150..155),
        describe_fault("partition", 2..4, 190..230),
    ];
    let run = run_payments("", &faults.concat());
    run.assert_counted("repaired_bundles_total", None);
    let repair_bytes = run.simulation.metrics.get_sum("repair_bytes_total");
    assert!(
        repair_bytes < 10 * run.report.load.landed_count as u64,
        "{repair_bytes}"
    );
}
