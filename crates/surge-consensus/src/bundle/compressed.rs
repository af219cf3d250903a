//! Encodes a bundle in a peer message as a Zstandard frame, for `#[cbor(with = ...)]`.
//!
//! Hashes, keys and signatures do not compress, but the framing, addresses and asset names that
//! transactions share do. The origin compresses, and a relay forwards the frame that it received.

use minicbor::bytes::ByteSlice;
use minicbor::{CborLen, Decoder, Encoder};
use minicbor::{
    decode::Error as DecodeError,
    encode::{Error as EncodeError, Write},
};
use parking_lot::{MappedMutexGuard, MutexGuard};

use super::{Bundle, MAX_BUNDLE_BYTES};

const COMPRESSION_LEVEL: i32 = 6;
/// Most bytes by which a frame exceeds its incompressible content.
const MAX_FRAME_OVERHEAD_BYTES: usize = 32;

impl Bundle {
    /// Returns the size in a peer message.
    pub fn compressed_size(&self) -> u64 {
        self.get_compressed_bytes().len() as u64
    }

    /// Frees the frame, which is nearly as large as the bundle. A later message compresses it again.
    pub fn release_compressed_bytes(&self) {
        *self.0.compressed_bytes.lock() = None;
    }

    fn get_compressed_bytes(&self) -> MappedMutexGuard<'_, Box<[u8]>> {
        let compress = || {
            let frame = zstd::bulk::compress(&self.to_bytes(), COMPRESSION_LEVEL);
            frame.expect("compression in memory does not fail").into()
        };
        MutexGuard::map(self.0.compressed_bytes.lock(), |frame| {
            frame.get_or_insert_with(compress)
        })
    }
}

/// Writes the frame as a byte string.
pub fn encode<C, W: Write>(
    bundle: &Bundle,
    encoder: &mut Encoder<W>,
    _: &mut C,
) -> Result<(), EncodeError<W::Error>> {
    encoder.bytes(&bundle.get_compressed_bytes())?.ok()
}

/// Reads a frame whose content is a bundle of at most [`MAX_BUNDLE_BYTES`].
pub fn decode<C>(decoder: &mut Decoder, _: &mut C) -> Result<Bundle, DecodeError> {
    let frame = decoder.bytes()?;
    let bytes = zstd::bulk::decompress(frame, MAX_BUNDLE_BYTES).map_err(DecodeError::custom)?;
    let bundle =
        Bundle::from_bytes(bytes::Bytes::copy_from_slice(&bytes)).map_err(DecodeError::custom)?;
    // Budgets count the content, so a padded frame must not be forwarded.
    if frame.len() <= bytes.len() + MAX_FRAME_OVERHEAD_BYTES {
        *bundle.0.compressed_bytes.lock() = Some(frame.into());
        return Ok(bundle);
    }
    Err(DecodeError::message(format!(
        "a frame of {} bytes holds a bundle of only {}",
        frame.len(),
        bytes.len()
    )))
}

/// Returns the length of the result of [`encode`].
pub fn cbor_len<C>(bundle: &Bundle, context: &mut C) -> usize {
    <&ByteSlice>::from(&bundle.get_compressed_bytes()[..]).cbor_len(context)
}
