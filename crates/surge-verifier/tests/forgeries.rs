//! Valid proofs pass, and no altered or forged one does.

use surge_consensus::{CertificateError, CheckpointLink, Step, TransactionTree};
use surge_crypto::Hash32;
use surge_verifier::testing::{BLOCK_HEIGHT, ChainShape, TestChain, get_transaction_id};
use surge_verifier::{Proof, ProofDocument, ProofError, TransactionPath, TrustAnchor};

const SHAPE: ChainShape = ChainShape {
    pool_count: 4,
    change_count: 2,
    block_count: 11,
    transaction_count: 70,
};

fn verify_edited(chain: &TestChain, edit_proof: impl FnOnce(&mut Proof)) -> ProofError {
    let mut proof = chain.create_proof(0);
    edit_proof(&mut proof);
    let document = ProofDocument::new(get_transaction_id(0), &proof);
    document.verify(&chain.create_anchor(0)).unwrap_err()
}

#[test]
fn proof_gives_the_outcome_at_every_position_and_from_every_anchor() {
    for (block_count, transaction_count) in [(3, 1), (4, 32), (7, 33), (16, 100)] {
        let shape = ChainShape {
            block_count,
            transaction_count,
            ..SHAPE
        };
        let chain = TestChain::new(shape, 0);
        for index in (0..transaction_count).rev().step_by(7) {
            let anchor = chain.create_anchor(u64::from(index) % 3);
            let confirmation = chain.create_document(index).verify(&anchor).unwrap();
            assert_eq!(confirmation.outcome.id, get_transaction_id(index));
            assert_eq!(confirmation.outcome.has_failed, index % 3 == 2);
            assert_eq!(confirmation.block_height, BLOCK_HEIGHT);
            assert_eq!(
                confirmation.newest_anchor.compute_id(),
                chain.create_anchor(2).compute_id()
            );
        }
    }
}

#[test]
fn no_flipped_removed_or_appended_byte_passes() {
    let shape = ChainShape {
        change_count: 1,
        transaction_count: 35,
        ..SHAPE
    };
    let chain = TestChain::new(shape, 0);
    let (anchor, document) = (chain.create_anchor(0), chain.create_document(33));
    assert!(document.verify(&anchor).is_ok());
    for offset in 0..document.cbor.len() {
        let mut mutants = [(); 4].map(|()| document.clone());
        mutants[0].cbor[offset] ^= 1;
        mutants[1].cbor[offset] ^= 2 << (offset % 7);
        mutants[2].cbor.remove(offset);
        mutants[3].cbor.insert(offset + 1, 0);
        for (index, mutant) in mutants.iter().enumerate() {
            assert!(
                mutant.verify(&anchor).is_err(),
                "mutant {index} at offset {offset}"
            );
        }
    }
    let transaction_id = get_transaction_id(34);
    let neighbor = ProofDocument {
        transaction_id,
        ..document
    };
    assert_eq!(
        neighbor.verify(&anchor).unwrap_err(),
        ProofError::Path(transaction_id)
    );
}

#[test]
fn another_outcome_or_block_does_not_pass() {
    let chain = TestChain::new(SHAPE, 0);
    let failures = || (2..70).step_by(3);
    for (height, failed_indexes) in [
        (BLOCK_HEIGHT, Vec::from_iter(failures().chain([0]))),
        (BLOCK_HEIGHT + 1, failures().collect()),
        (SHAPE.block_count + 1, failures().collect()),
    ] {
        let transactions = TransactionTree::new((0..70).map(get_transaction_id), failed_indexes);
        let path = TransactionPath::new(height, Default::default(), &transactions, 0).unwrap();
        let error = verify_edited(&chain, |proof| proof.transaction = path);
        assert_eq!(error, ProofError::Path(get_transaction_id(0)));
    }
}

#[test]
fn signed_link_that_finalizes_nothing_does_not_pass() {
    let chain = TestChain::new(SHAPE, 0);
    let edits: [fn(&mut CheckpointLink); 4] = [
        |link| link.target.round += 1,
        |link| link.target.step = Some(Step::Justify),
        |link| link.source.snapshot_index -= 1,
        // The target is only justified.
        |link| link.source.state_hash = Some(Hash32::default()),
    ];
    for edit_link in edits {
        let error = verify_edited(&chain, |proof| {
            let mut link = proof.state.certificate.link;
            edit_link(&mut link);
            proof.state.certificate = chain.sign_link(2, link, 4);
        });
        assert_eq!(error, ProofError::State);
    }
}

#[test]
fn only_a_quorum_of_the_right_committee_passes() {
    let chain = TestChain::new(SHAPE, 0);
    let verify_signers = |signers: &TestChain, snapshot_index, signer_count| {
        verify_edited(&chain, |proof| {
            let link = proof.state.certificate.link;
            proof.state.certificate = signers.sign_link(snapshot_index, link, signer_count);
        })
    };
    assert!(matches!(
        verify_signers(&chain, 2, 2),
        ProofError::Certificate(CertificateError::InsufficientStake { .. })
    ));
    let (forger, invalid) = (TestChain::new(SHAPE, 1), CertificateError::InvalidSignature);
    assert_eq!(verify_signers(&chain, 1, 4), invalid.clone().into());
    assert_eq!(verify_signers(&forger, 2, 4), invalid.into());
    assert_eq!(
        verify_edited(&chain, |proof| *proof = forger.create_proof(0)),
        ProofError::Committee(1)
    );
    for (removed_index, expected) in [(0, 0), (1, 1)] {
        let error = verify_edited(&chain, |proof| {
            drop(proof.committee_changes.remove(removed_index))
        });
        assert_eq!(
            error,
            ProofError::SnapshotIndex {
                actual: 2,
                expected
            }
        );
    }
}

#[test]
fn committee_before_the_anchor_proves_nothing() {
    let old_chain = TestChain::new(
        ChainShape {
            change_count: 1,
            ..SHAPE
        },
        0,
    );
    let anchor = TestChain::new(SHAPE, 0).create_anchor(2);
    assert_eq!(
        old_chain.create_document(0).verify(&anchor).unwrap_err(),
        ProofError::SnapshotIndex {
            actual: 1,
            expected: 2
        }
    );
}

#[test]
fn anchor_file_keeps_its_id_and_reports_damage() {
    let anchor = TestChain::new(SHAPE, 0).create_anchor(1);
    let mut file = serde_json::to_value(&anchor).unwrap();
    let decoded: TrustAnchor = serde_json::from_value(file.clone()).unwrap();
    assert_eq!(decoded.compute_id(), anchor.compute_id());
    file["total_stake"] = 1.into();
    let error = serde_json::from_value::<TrustAnchor>(file).unwrap_err();
    assert!(
        error.to_string().contains("its content hashes to"),
        "{error}"
    );
}

#[test]
fn proof_is_small_with_3000_pools_and_a_large_block() {
    let shape = ChainShape {
        pool_count: 3_000,
        change_count: 0,
        block_count: 5_000,
        transaction_count: 100_000,
    };
    let chain = TestChain::new(shape, 0);
    let document = chain.create_document(777);
    assert!(document.verify(&chain.create_anchor(0)).is_ok());
    assert!(serde_json::to_vec(&document).unwrap().len() < 10_000);
}
