//! Confirmation while the node catches up.

use surge_consensus::{testing::*, *};
use surge_protocol::finality::FinalityMessage;

use crate::harness::Harness;

pub fn create_proof(
    network: &TestNetwork,
    block: &AppliedBlock,
    round: Round,
    signer_count: usize,
) -> CheckpointCertificate {
    let source = Checkpoint {
        round,
        block: block.hash,
        height: block.height,
        snapshot_index: 0,
    };
    let target = Checkpoint {
        round: source.round + 1,
        ..source
    };
    let link = CheckpointLink { source, target };
    let committee = &block.praos.context().committee;
    let certificate =
        network.create_certificate(committee, VoteSubject::Checkpoint(link), 0..signer_count);
    CheckpointCertificate { link, certificate }
}

#[test]
fn node_confirms_with_an_older_proof_before_it_reaches_the_newest_finalized_block() {
    for (signer_count, expected_height) in [(2, 40), (1, 0)] {
        let mut harness = Harness::new(ChainRule::Pipelined);
        let (mut forged, mut chain) = (Vec::new(), vec![harness.get_tip()]);
        for height in 0..100 {
            let block = harness.forge_block(&chain[height], BlockContent::default());
            chain.push(harness.network.apply_block(&chain[height], &block).unwrap());
            forged.push(block);
        }
        let older = create_proof(&harness.network, &chain[40], 40, signer_count);
        harness.server_disk.finalized.insert(40, older);
        harness.send_message(FinalityMessage::Status {
            justified: Some(Box::new(create_proof(
                &harness.network,
                &chain[100],
                100,
                2,
            ))),
            finalized: None,
        });
        forged[..64]
            .iter()
            .for_each(|block| harness.send_block(block));
        harness.run_for_ms(1_000);

        assert_eq!(harness.get_tip().height, 64);
        assert_eq!(harness.view.confirmed.height, expected_height);
        assert_eq!(harness.get_metric("finalized_height", None), 100);
        assert!(!harness.is_synced);
    }
}
