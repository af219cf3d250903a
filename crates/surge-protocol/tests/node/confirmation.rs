//! Confirmation while the node catches up.

use std::ops::Range;

use surge_consensus::{testing::*, *};

use crate::harness::{Harness, create_status};

pub fn create_proof(
    network: &TestNetwork,
    block: &AppliedBlock,
    round: Round,
    signer_count: usize,
) -> CheckpointCertificate {
    let link = CheckpointLink {
        source: Checkpoint::from_block(block, round),
        target: Checkpoint::from_block(block, round + 1),
        nominee: None,
    };
    certify_link(network, link, 0..signer_count)
}

pub fn certify_link(
    network: &TestNetwork,
    link: CheckpointLink,
    pool_indexes: Range<usize>,
) -> CheckpointCertificate {
    let committee = &network.genesis_block.praos.context().committee;
    let certificate =
        network.create_certificate(committee, VoteSubject::Checkpoint(link), pool_indexes);
    CheckpointCertificate { link, certificate }
}

#[test]
fn node_confirms_with_an_older_proof_before_it_reaches_the_newest_finalized_block() {
    for (signer_count, expected_height) in [(2, 40), (1, 0)] {
        let mut harness = Harness::with_genesis(ChainRule::Pipelined, set_long_intervals);
        let (mut forged, mut chain) = (Vec::new(), vec![harness.get_tip()]);
        for height in 0..100 {
            let block = harness.forge_block(&chain[height], BlockContent::default());
            chain.push(harness.network.apply_block(&chain[height], &block).unwrap());
            forged.push(block);
        }
        let older = create_proof(&harness.network, &chain[40], 40, signer_count);
        harness.server_disk.finalized.insert(40, older);
        let newest = create_proof(&harness.network, &chain[100], 100, 2);
        harness.send_message(create_status(Some(newest)));
        forged[..64]
            .iter()
            .for_each(|block| harness.send_block(block));
        harness.run_for_ms(1_000);

        assert_eq!(harness.get_tip().height, 64);
        assert_eq!(harness.view.confirmed.height, expected_height);
        assert_eq!(harness.get_metric("finalized_height", None), 100);
        assert!(!harness.readiness.may_sign());
    }
}

#[test]
fn checkpoint_vote_shares_the_sync_of_its_source_and_is_sent_only_after_it() {
    let mut harness = Harness::new(ChainRule::Pipelined);
    harness.run_rounds(1);
    let link = *harness.voted_links.last().unwrap();
    let sent_count = harness.sent_vote_count;
    harness.is_disk_paused = true;
    let certificate = certify_link(&harness.network, link, 0..4);
    harness.send_message(create_status(Some(certificate)));
    harness.run_rounds(1);
    assert_eq!(harness.voted_links.last().unwrap().source, link.target);
    assert_eq!(harness.sent_vote_count, sent_count);

    harness.resume_disk();
    assert_eq!(harness.sent_vote_count, sent_count + 1);
}
