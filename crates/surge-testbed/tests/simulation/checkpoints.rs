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
    for version in [1, 2] {
        let faults = describe_fault("partition", 3..5, 10..90);
        let run = Run::new(&format!(
            "protocol_version = {version}\n{}{faults}",
            describe_surge(5, 5)
        ));
        assert_eq!(list_readiness_changes(&run, 0, 10..90), [false; 0]);
        assert_eq!(list_readiness_changes(&run, 4, 10..90), [false]);
    }
}
