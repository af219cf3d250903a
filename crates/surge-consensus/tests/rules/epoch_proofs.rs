//! The certificates that lead from committee to committee.

use std::sync::Arc;

use surge_consensus::{testing::*, *};
use surge_crypto::codec;

const EPOCH_SLOTS: u64 = 10_000;

/// Returns one block of each of the first three epochs.
fn create_chain(stakes: &[u64]) -> (TestNetwork, [Arc<AppliedBlock>; 3]) {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, stakes, |genesis| {
        genesis.consensus.epoch_length_slots = EPOCH_SLOTS
    });
    let mut tip = network.genesis_block.clone();
    let blocks = [0, 1, 2].map(|epoch| {
        tip = network.extend_chain(
            &tip,
            BlockContent {
                min_slot: epoch * EPOCH_SLOTS,
                ..BlockContent::default()
            },
        );
        tip.clone()
    });
    (network, blocks)
}

fn create_proof(
    network: &TestNetwork,
    [source, target]: [&AppliedBlock; 2],
    target_round: Round,
    signer_count: usize,
) -> Option<EpochProof> {
    let link = CheckpointLink {
        source: Checkpoint::from_block(source, 1),
        target: Checkpoint::from_block(target, target_round),
        nominee: None,
    };
    let certificate = network.create_certificate(
        &target.praos.context().committee,
        VoteSubject::Checkpoint(link),
        0..signer_count,
    );
    EpochProof::new(source, CheckpointCertificate { link, certificate })
}

#[test]
fn each_proof_follows_only_from_the_anchor_of_its_own_or_the_previous_epoch() {
    let (network, blocks) = create_chain(&[600_000_000, 400_000_000]);
    let (_, other_blocks) = create_chain(&[400_000_000, 600_000_000]);
    for (index, block) in blocks.iter().enumerate() {
        let epoch = create_proof(&network, [block, block], 2, 2)
            .unwrap()
            .verify(&network.config)
            .unwrap();
        assert_eq!(epoch.anchor, CommitteeAnchor::from_block(block));
        assert_eq!(epoch.anchor.to_string().parse(), Ok(epoch.anchor));
        assert_eq!(epoch.context.nonce, block.praos.context().nonce);
        for anchor_index in 0..3 {
            let [own, other] = [&blocks, &other_blocks].map(|blocks| {
                CommitteeAnchor::from_block(&blocks[anchor_index]).leads_to(&epoch.anchor)
            });
            assert_eq!(
                (own, other),
                ((anchor_index..=anchor_index + 1).contains(&index), false)
            );
        }
    }
}

#[test]
fn proof_needs_a_quorum_that_finalizes_a_block_of_its_own_epoch() {
    let (network, [first, second, _]) = create_chain(&[600_000_000, 400_000_000]);
    assert!(create_proof(&network, [&first, &second], 2, 2).is_none());
    assert!(create_proof(&network, [&first, &first], 3, 2).is_none());
    let result = create_proof(&network, [&first, &first], 2, 1)
        .unwrap()
        .verify(&network.config);
    assert!(matches!(result, Err(EpochProofError::Certificate(_))));
}

#[test]
fn no_altered_proof_has_another_conclusion() {
    let (network, [_, block, _]) = create_chain(&[1_000_000_000]);
    let bytes = codec::encode(&create_proof(&network, [&block, &block], 2, 1).unwrap());
    let describe =
        |context: &EpochContext, anchor| (codec::encode(&EpochSummary::from(context)), anchor);
    let expected = describe(block.praos.context(), CommitteeAnchor::from_block(&block));
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        let proof = codec::decode::<EpochProof>(&altered).ok();
        if let Some(epoch) = proof.and_then(|proof| proof.verify(&network.config).ok()) {
            assert_eq!(
                describe(&epoch.context, epoch.anchor),
                expected,
                "byte {index}"
            );
        }
    }
}
