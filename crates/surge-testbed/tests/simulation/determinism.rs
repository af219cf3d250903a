//! A seed determines its run, and a fixed set of random seeds passes.

use std::num::NonZeroUsize;

use surge_testbed::simulator::{Settings, randomized::check_seeds};

use crate::run::{Run, describe_fault, describe_surge};

#[test]
fn result_is_independent_of_threads_and_shared_jobs() {
    let text = describe_surge(10, 30)
        + &describe_fault("kill", 0..2, 10..15)
        + &describe_fault("partition", 3..5, 5..20)
        + &describe_fault("equivocate", 7..10, 0..30);
    let [expected, actual] = [(1, false), (3, true)].map(|(thread_count, shares_job_results)| {
        let settings = Settings {
            thread_count: NonZeroUsize::new(thread_count),
            shares_job_results,
            ..Settings::default()
        };
        Run::with_settings(&text, &settings).simulation
    });
    assert!(expected.record.chain.iter().any(|block| block.eb_count > 0));
    assert_eq!(actual.metrics, expected.metrics);
    assert!(actual.record == expected.record);
}

#[test]
fn fixed_seeds_pass() {
    check_seeds(0..16, 2, |seed, violations| {
        assert_eq!(violations, [], "seed {seed}")
    })
    .unwrap();
}
