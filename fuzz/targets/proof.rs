//! Verifies a proof of a transaction. Only the one that the committees have signed may pass.
#![no_main]

use std::sync::LazyLock;

use surge_fuzz::write_corpus;
use surge_verifier::testing::{ChainShape, TestChain};
use surge_verifier::{ProofDocument, TrustAnchor};

static VALID: LazyLock<(TrustAnchor, ProofDocument)> = LazyLock::new(|| {
    let shape = ChainShape {
        pool_count: 4,
        change_count: 1,
        block_count: 11,
        transaction_count: 35,
    };
    let chain = TestChain::new(shape, 0);
    (chain.create_anchor(0), chain.create_document(33))
});

fn check_proof(input: &[u8]) {
    let (anchor, valid) = &*VALID;
    let document = ProofDocument {
        transaction_id: valid.transaction_id,
        cbor: input.to_vec(),
    };
    assert_eq!(document.verify(anchor).is_ok(), input == valid.cbor);
}

libfuzzer_sys::fuzz_target!(
    init: write_corpus("proof", [&VALID.1.cbor]),
    |input: &[u8]| check_proof(input)
);
