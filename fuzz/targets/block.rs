//! Decodes a header or a body, signs it as the elected producer, and applies the block.
#![no_main]

use bytes::Bytes;
use surge_consensus::{BODY_CHUNK_BYTES, BlockBody, EbInput, Header, HeaderFields, apply_block};
use surge_crypto::Hash32;
use surge_fuzz::{FIXTURE, write_corpus};

fn get_header() -> &'static Header {
    FIXTURE.blocks[1].header.as_ref().unwrap()
}

fn check_block(input: Bytes) {
    let (network, [parent, block]) = (&FIXTURE.network, &FIXTURE.blocks);
    let (fields, body) = if let Ok(header) = Header::from_bytes(input.clone()) {
        assert_eq!(header.bytes(), &input);
        let is_accepted = parent.praos.apply_header(&network.config, &header).is_ok();
        assert_eq!(is_accepted, header.hash() == get_header().hash());
        (HeaderFields::clone(&header), block.body.clone())
    } else if let Ok(body) = BlockBody::from_bytes(input.clone()) {
        assert_eq!(body.bytes(), &input);
        let mut fields = HeaderFields::clone(get_header());
        fields.body_bytes = body.size();
        fields.body_chunk_hashes = input.chunks(BODY_CHUNK_BYTES).map(Hash32::digest).collect();
        (fields, body)
    } else {
        return;
    };
    if let Ok(header) = Header::sign_fields(&network.config, fields, &mut network.get_pool_keys(0))
    {
        let inputs = vec![EbInput::Data(FIXTURE.data.clone()); body.commits().len()];
        let _ = apply_block(&network.config, parent, &header, &body, &inputs);
    }
}

libfuzzer_sys::fuzz_target!(
    init: for block in &FIXTURE.blocks {
        write_corpus("block", [block.header.as_ref().unwrap().bytes(), block.body.bytes()]);
    },
    |input: &[u8]| check_block(Bytes::copy_from_slice(input))
);
