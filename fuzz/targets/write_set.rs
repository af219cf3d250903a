//! Compresses and applies a write set segment. An accepted one must yield the certified state.
#![no_main]

use surge_crypto::Hash32;
use surge_fuzz::{FIXTURE, write_corpus};
use surge_ledger::{WriteSetForm, WriteSetSegment, encode_write_set};

fn encode_segment(form: WriteSetForm) -> Vec<u8> {
    encode_write_set(FIXTURE.data.iter_transactions().map(AsRef::as_ref), form)
}

fn compute_state_hash(bytes: Vec<u8>) -> Option<Hash32> {
    let segment = WriteSetSegment {
        hash: FIXTURE.data.manifest.write_set_hashes()[0],
        bytes: bytes.into(),
    };
    let (ledger, _) = FIXTURE.blocks[0].ledger.apply_write_set(&[segment]).ok()?;
    Some(ledger.state_hash())
}

fn check_segment(input: &[u8]) {
    let actual = compute_state_hash(zstd::bulk::compress(input, 1).unwrap());
    assert!(actual.is_none() || actual == compute_state_hash(encode_segment(WriteSetForm::Full)));
}

fn write_seeds() {
    let segments = [WriteSetForm::Compact, WriteSetForm::Full].map(encode_segment);
    write_corpus(
        "write_set",
        segments.map(|bytes| zstd::decode_all(&bytes[..]).unwrap()),
    );
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |input: &[u8]| check_segment(input));
