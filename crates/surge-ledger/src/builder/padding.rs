//! Incompressible metadata of an exact size.

use minicbor::bytes::ByteSlice;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use surge_crypto::{Hash32, codec};

use crate::cbor::MAX_CHUNK_BYTES;

/// The first metadata label that CIP-10 reserves for private use.
pub const LABEL: u64 = 65_536;

const INDEFINITE_ARRAY: u8 = 0x9f;
const BREAK: u8 = 0xff;
/// The longest byte string whose CBOR header is one byte.
const MAX_SHORT_STRING_BYTES: usize = 23;

/// Returns a list of pseudorandom byte strings that is `size` bytes longer than the empty list.
#[expect(
    clippy::arithmetic_side_effects,
    clippy::indexing_slicing,
    reason = "each chunk fits both `size` and MAX_CHUNK_BYTES"
)]
pub fn encode_padding((seed, stream): (Hash32, u64), mut size: usize) -> Vec<u8> {
    let mut generator = ChaCha8Rng::from_seed(seed.0);
    generator.set_stream(stream);
    let mut list = vec![INDEFINITE_ARRAY];
    while size > 0 {
        let length = match size.saturating_sub(2) {
            length if length > MAX_SHORT_STRING_BYTES => length.min(MAX_CHUNK_BYTES),
            _ => (size - 1).min(MAX_SHORT_STRING_BYTES),
        };
        let chunk = &mut [0; MAX_CHUNK_BYTES][..length];
        generator.fill_bytes(chunk);
        let encoded = codec::encode::<ByteSlice>((&*chunk).into());
        size -= encoded.len();
        list.extend(encoded);
    }
    list.push(BREAK);
    list
}
