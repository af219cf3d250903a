use surge_consensus::{ChainRule, testing::TestNetwork};

use super::*;
use crate::{diffusion::DiffusionJobResult, testing::MemoryStore};

#[test]
fn merged_verification_is_bounded_and_reports_each_bundle() {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |_| {});
    let payment = network.create_payment(0).bytes().clone();
    let [empty, valid] = [0, 20].map(|count| {
        Bundle::sign(
            &network.config,
            &network.wallet_key,
            0,
            false,
            vec![payment.clone(); count],
        )
    });
    let create_job = |bundle: &Bundle| Job::verify_bundle(network.config.clone(), bundle.clone());
    let (mut job, mut expected) = (create_job(&empty), vec![(empty.hash(), false)]);
    for _ in 0..(FULL_VERIFICATION_BYTES - empty.size()).div_ceil(valid.size()) {
        assert!(job.is_mergeable());
        job = job.merge(create_job(&valid));
        expected.push((valid.hash(), true));
    }
    assert!(!job.is_mergeable());
    let result = job.run(&JobContext {
        store: &MemoryStore::default(),
        vote_cache: &Default::default(),
    });
    let JobResult::Diffusion(DiffusionJobResult::BundlesVerified(results)) = result else {
        panic!("unexpected result {result:?}");
    };
    let verdicts = results.iter().map(|(hash, result)| (*hash, result.is_ok()));
    assert_eq!(Vec::from_iter(verdicts), expected);
}
