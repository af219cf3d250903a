//! Expected failures: each test asserts the correct behaviour for a bug of `docs/known-issues.md`.
//!
//! Any change of the node can alter the outcome of one run, so each test has several seeds or leader
//! schedules. It ends at the first one that fails.

mod outages;
mod overload;
mod seeds;

use surge_testbed::record::Violation;

/// Asserts that there is no violation. Those of other `promises` have another panic message.
#[track_caller]
fn assert_no_violation(violations: &[Violation], promises: &[&str]) {
    let (known, others): (Vec<_>, Vec<_>) = violations
        .iter()
        .partition(|violation| promises.contains(&violation.promise));
    assert!(others.is_empty(), "unexpected violations: {others:?}");
    assert!(known.is_empty(), "known violations: {known:?}");
}
