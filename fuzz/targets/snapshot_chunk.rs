//! Compresses and applies a chunk of a snapshot. An accepted one must have the sender's outputs.
//! The input also serves as the fingerprints of a request, and as a dictionary.
#![no_main]

use surge_fuzz::{FIXTURE, write_corpus};
use surge_ledger::{AddressDictionary, OutputChunk};

fn get_chunks() -> [OutputChunk; 2] {
    (FIXTURE.blocks.each_ref()).map(|block| block.ledger.to_output_chunk())
}

fn check_chunk(input: &[u8]) {
    let ([old, new], dictionary) = (get_chunks(), AddressDictionary::from_bytes(input));
    let is_accepted = |bytes: &[u8]| {
        let result = old.apply_difference(bytes, &dictionary, new.compute_hash());
        result
            .inspect(|chunk| assert!(chunk.iter_outputs().eq(new.iter_outputs())))
            .is_some()
    };
    is_accepted(&zstd::bulk::compress(input, 1).unwrap());
    is_accepted(&new.encode_difference(input, &dictionary));
    assert!(is_accepted(&new.encode_difference(&[], &dictionary)));
}

fn write_seeds() {
    let ([old, new], dictionary) = (get_chunks(), AddressDictionary::from_bytes(&[]));
    let seeds = [old.encode_fingerprints(), Vec::new()].map(|fingerprints| {
        zstd::decode_all(&new.encode_difference(&fingerprints, &dictionary)[..]).unwrap()
    });
    write_corpus("snapshot_chunk", seeds);
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |input: &[u8]| check_chunk(input));
