//! Encodes a bundle in a peer message, for `#[cbor(with = ...)]`.
//!
//! A bundle with a packed or coded payload travels as it was signed. Any other travels as a Zstandard frame:
//! the origin compresses, and a relay forwards the frame that it received.

use minicbor::bytes::ByteSlice;
use minicbor::data::Type;
use minicbor::{CborLen, Decoder, Encoder};
use minicbor::{
    decode::Error as DecodeError,
    encode::{Error as EncodeError, Write},
};
use parking_lot::{MappedMutexGuard, MutexGuard};

use super::zstandard::{Decompressed, decompress_bytes};
use super::{Bundle, MAX_BUNDLE_BYTES, payload::compress_bytes};

/// Most bytes by which a frame exceeds its incompressible content.
const MAX_FRAME_OVERHEAD_BYTES: usize = 32;

impl Bundle {
    /// Returns the size in a peer message.
    pub fn compressed_size(&self) -> u64 {
        match self.0.payload {
            Some(_) => self.0.signed_size.max(self.size()).into(),
            None => self.get_compressed_bytes().len() as u64,
        }
    }

    /// Frees the wire form, which is nearly as large as the bundle. A later message creates it again.
    pub fn release_compressed_bytes(&self) {
        *self.0.compressed_bytes.lock() = None;
        *self.0.abridgement.lock() = None;
    }

    fn get_compressed_bytes(&self) -> MappedMutexGuard<'_, Box<[u8]>> {
        MutexGuard::map(self.0.compressed_bytes.lock(), |frame| {
            frame.get_or_insert_with(|| compress_bytes(&self.to_bytes()))
        })
    }
}

/// Writes a packed or coded bundle as an array, and the frame of any other as a byte string.
pub fn encode<C, W: Write>(
    bundle: &Bundle,
    encoder: &mut Encoder<W>,
    _: &mut C,
) -> Result<(), EncodeError<W::Error>> {
    if bundle.0.payload.is_some() {
        return encoder
            .encode((bundle.get_fields(), bundle.0.signature))?
            .ok();
    }
    encoder.bytes(&bundle.get_compressed_bytes())?.ok()
}

/// Reads a bundle of at most [`MAX_BUNDLE_BYTES`].
pub fn decode<C>(decoder: &mut Decoder, _: &mut C) -> Result<Bundle, DecodeError> {
    let decode_bundle = |bytes| {
        Bundle::from_bytes(bytes::Bytes::copy_from_slice(bytes)).map_err(DecodeError::custom)
    };
    if decoder.datatype()? == Type::Array {
        let start = decoder.position();
        decoder.skip()?;
        let bytes = decoder.input().get(start..decoder.position());
        return decode_bundle(bytes.ok_or_else(DecodeError::end_of_input)?);
    }
    let frame = decoder.bytes()?;
    let Decompressed {
        content: bytes,
        is_conforming,
    } = decompress_bytes(frame, MAX_BUNDLE_BYTES)
        .ok_or_else(|| DecodeError::message("the Zstandard frame is malformed or too large"))?;
    let bundle = decode_bundle(&bytes)?;
    // Budgets count the content, so a padded frame must not be forwarded.
    if frame.len() <= bytes.len().saturating_add(MAX_FRAME_OVERHEAD_BYTES) {
        // A peer of an older version may reject a nonconforming frame, and ban its sender.
        *bundle.0.compressed_bytes.lock() = is_conforming.then(|| frame.into());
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
    if bundle.0.payload.is_some() {
        return (bundle.get_fields(), bundle.0.signature).cbor_len(context);
    }
    <&ByteSlice>::from(&bundle.get_compressed_bytes()[..]).cbor_len(context)
}
