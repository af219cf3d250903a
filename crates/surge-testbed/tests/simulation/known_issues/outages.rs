//! Outages of single nodes without an overload.

use crate::{
    exchange::describe_exchange_with_faults,
    run::{Run, describe_fault, describe_surge},
};

/// The outage has 3,600 blocks, as one of 2.5 hours does by default. Every seed fails.
#[test]
#[should_panic(expected = "left: [Violation { promise: \"converges\"")]
fn relay_with_one_peer_converges_after_thousands_of_empty_blocks() {
    let run = Run::new(&format!(
        "slot_length_ms = 250\nslots_per_block = 4\n{}{}",
        describe_surge(2, 1).replace("[load]", "relay_count = 1\n[load]"),
        describe_fault("kill", 1..2, 10..3_610)
    ));
    assert!(run.report.chain.max_convergence_s.unwrap() <= 60.0);
}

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
