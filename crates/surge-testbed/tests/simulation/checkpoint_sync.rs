//! Nodes that start from a checkpoint, many epochs after their last block.

use crate::{
    run::describe_fault,
    slow_links::{describe_slow_links, iter_runs},
};

#[test]
fn node_with_an_empty_disk_converges_after_many_busy_epochs() {
    assert_empty_disk_converges(2);
}

pub fn assert_empty_disk_converges(seed_count: u64) {
    let text = describe_slow_links(
        1,
        "node_count = 5",
        "duration_s = 800, tx_per_s = 100, entry_nodes = [0]",
    ) + &describe_fault("wipe_disk", 4..5, 700..702);
    let text = text.replace("[chain]", "[chain]\nepoch_length_slots = 160");
    for (violations, _) in iter_runs(&text, seed_count, |_| {}) {
        let promises = ["converges", "deep_blocks_confirm"];
        assert!(
            !violations
                .iter()
                .any(|violation| promises.contains(&violation.promise)),
            "{violations:?}"
        );
    }
}

/// The returning pool is the only one that does not prune.
#[test]
fn pools_converge_behind_pruned_peers_after_an_outage_of_many_epochs() {
    for kind in ["partition", "wipe_disk", "kill"] {
        let text = describe_slow_links(
            2,
            "node_count = 6\nretained_block_count = 8",
            "duration_s = 560, tx_per_s = 40, entry_nodes = [1]",
        ) + &describe_fault(kind, 0..1, 100..480);
        let text = text.replace("[chain]", "[chain]\nepoch_length_slots = 160");
        for (violations, report) in iter_runs(&text, 1, |_| {}) {
            assert!(violations.is_empty(), "{kind}: {violations:?}");
            assert!(report.chain.max_convergence_s.unwrap() <= 60.0, "{kind}");
        }
    }
}
