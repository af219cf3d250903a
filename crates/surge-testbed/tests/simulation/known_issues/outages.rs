//! Outages of single nodes without an overload.

use crate::{exchange::describe_exchange_with_faults, run::Run};

/// About one seed in eight fails.
#[test]
#[should_panic(expected = "an early cancellation did not land")]
fn every_early_cancellation_lands_although_the_nodes_of_batchers_fail() {
    for seed in 12..52 {
        let run = Run::with_seed(&describe_exchange_with_faults(), seed);
        assert_eq!(
            run.report.trades.landed_early_cancellation_fraction,
            Some(1.0),
            "an early cancellation did not land with seed {seed}"
        );
    }
}

#[test]
#[should_panic(expected = "lacked the common tip")]
fn node_with_an_empty_disk_converges_after_many_busy_epochs_on_every_seed() {
    crate::checkpoint_sync::assert_empty_disk_converges(12);
}
