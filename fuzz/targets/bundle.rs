//! Decodes and verifies a bundle. Only the signed one may be accepted.
#![no_main]

use bytes::Bytes;
use surge_consensus::{Bundle, verify_bundles};
use surge_fuzz::{FIXTURE, write_corpus};

fn check_bundle(input: &[u8]) {
    let Ok(bundle) = Bundle::from_bytes(Bytes::copy_from_slice(input)) else {
        return;
    };
    assert_eq!(bundle.to_bytes(), input);
    let config = &FIXTURE.network.config;
    bundle.is_expired(config, 1);
    let is_original = FIXTURE.data.bundles[0].bundle.to_bytes() == input;
    assert_eq!(verify_bundles(config, &[bundle])[0].is_ok(), is_original);
}

libfuzzer_sys::fuzz_target!(
    init: write_corpus("bundle", [FIXTURE.data.bundles[0].bundle.to_bytes()]),
    |input: &[u8]| check_bundle(input)
);
