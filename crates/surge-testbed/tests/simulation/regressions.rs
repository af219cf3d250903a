//! The situations in which randomized seeds have failed.

use crate::run::{Run, describe_surge};

#[test]
fn cip164_forges_valid_blocks_after_skipping_a_certified_eb() {
    let run = Run::new(&format!("rule = \"cip164\"\n{}", describe_surge(4, 30)));
    assert!(
        run.report.chain.certified_eb_count > u64::from(run.report.chain.committed_eb_count) + 1
    );
    run.assert_all_landed();
}
