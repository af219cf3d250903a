//! Decodes a manifest, and validates the endorser block that it selects from a valid bundle.
#![no_main]

use bytes::Bytes;
use surge_consensus::{EbData, Manifest, budget, validate_endorser_block};
use surge_fuzz::{FIXTURE, write_corpus};

fn check_manifest(input: &[u8]) {
    let Ok(manifest) = Manifest::from_bytes(Bytes::copy_from_slice(input)) else {
        return;
    };
    assert_eq!(manifest.bytes(), input);
    let bundles = vec![FIXTURE.data.bundles[0].clone(); manifest.entries().len()];
    let (data, anchor) = (EbData::from_manifest(manifest, bundles), &FIXTURE.blocks[0]);
    let (config, context) = (&FIXTURE.network.config, anchor.praos.context());
    let reference = data.get_reference();
    if validate_endorser_block(
        config,
        context,
        &anchor.ledger,
        anchor.slot,
        &reference,
        &data,
    )
    .is_ok()
    {
        let _ = budget::compute_charge(&context.parameters, &data, |_| false);
    }
}

libfuzzer_sys::fuzz_target!(
    init: write_corpus("manifest", [FIXTURE.data.manifest.bytes()]),
    |input: &[u8]| check_manifest(input)
);
