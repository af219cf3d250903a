//! The two forms in which an origin signs a bundle's transactions.

use bytes::Bytes;
use minicbor::bytes::ByteSlice;
use minicbor::data::Type;
use minicbor::{CborLen, Decode, Decoder, Encode, Encoder, decode, encode};
use surge_crypto::codec;

use super::packing::Streams;
use super::zstandard::{Decompressed, FRAME_MAGIC, decompress_bytes};
use super::{MAX_BUNDLE_BYTES, MAX_BUNDLE_TRANSACTIONS};

const COMPRESSION_LEVEL: i32 = 6;
const MAX_CONTENT_BYTES: usize = 2 * MAX_BUNDLE_BYTES;

pub(super) enum Payload<'a> {
    Plain(Vec<&'a ByteSlice>),
    /// The result of [`pack_transactions`]. It requires protocol version 2.
    Packed(&'a [u8]),
}

impl<C> Encode<C> for Payload<'_> {
    fn encode<W: encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        match self {
            Self::Plain(transactions) => encoder.encode(transactions)?.ok(),
            Self::Packed(frame) => encoder.bytes(frame)?.ok(),
        }
    }
}

impl<C> CborLen<C> for Payload<'_> {
    fn cbor_len(&self, context: &mut C) -> usize {
        match self {
            Self::Plain(transactions) => transactions.cbor_len(context),
            Self::Packed(frame) => <&ByteSlice>::from(*frame).cbor_len(context),
        }
    }
}

impl<'a, 'input: 'a, C> Decode<'input, C> for Payload<'a> {
    fn decode(decoder: &mut Decoder<'input>, _: &mut C) -> Result<Self, decode::Error> {
        Ok(match decoder.datatype()? {
            Type::Bytes => Self::Packed(decoder.bytes()?),
            _ => Self::Plain(decoder.decode()?),
        })
    }
}

/// Returns `bytes` as a Zstandard frame.
#[allow(clippy::expect_used, reason = "no input makes it fail")]
pub(super) fn compress_bytes(bytes: &[u8]) -> Box<[u8]> {
    let frame = zstd::bulk::compress(bytes, COMPRESSION_LEVEL);
    frame.expect("compression in memory does not fail").into()
}

/// Returns a compressed frame, or the concatenated `transactions` if that is no longer.
/// Returns `None` if one of `transactions` is malformed.
pub(super) fn pack_transactions(transactions: &[Bytes]) -> Option<Box<[u8]>> {
    let mut streams = Streams::<Vec<u8>>::default();
    for transaction in transactions {
        streams.pack_transaction(transaction)?;
    }
    let mut content = codec::encode::<ByteSlice>(streams.structure[..].into());
    content.extend(streams.strings);
    let (frame, concatenation) = (compress_bytes(&content), transactions.concat());
    // A bundle's validity must not depend on the version of its origin's compressor.
    let expected = Decompressed {
        content,
        is_conforming: true,
    };
    if decompress_bytes(&frame, MAX_CONTENT_BYTES) != Some(expected) {
        return Some(concatenation.into());
    }
    Some(if frame.len() < concatenation.len() {
        frame
    } else {
        concatenation.into()
    })
}

/// Inverts [`pack_transactions`], and also returns whether `frame` is conforming.
/// Returns `None` if it is malformed or its content too large.
pub(super) fn unpack_transactions(frame: &[u8]) -> Option<(Vec<Bytes>, bool)> {
    if !frame.starts_with(&FRAME_MAGIC) {
        return Some((split_transactions(frame)?, true));
    }
    let Decompressed {
        content,
        is_conforming,
    } = decompress_bytes(frame, MAX_CONTENT_BYTES)?;
    let mut decoder = Decoder::new(&content);
    let mut streams = Streams {
        structure: decoder.bytes().ok()?,
        strings: content.get(decoder.position()..)?,
    };
    let mut transactions = Vec::new();
    while !streams.structure.is_empty() && transactions.len() < MAX_BUNDLE_TRANSACTIONS {
        transactions.push(streams.unpack_transaction()?.into());
    }
    (streams.structure.is_empty() && streams.strings.is_empty())
        .then_some((transactions, is_conforming))
}

fn split_transactions(concatenation: &[u8]) -> Option<Vec<Bytes>> {
    let (mut decoder, mut transactions) = (Decoder::new(concatenation), Vec::new());
    while decoder.position() < concatenation.len() && transactions.len() < MAX_BUNDLE_TRANSACTIONS {
        let start = decoder.position();
        decoder.skip().ok()?;
        transactions.push(Bytes::copy_from_slice(
            concatenation.get(start..decoder.position())?,
        ));
    }
    (decoder.position() == concatenation.len()).then_some(transactions)
}
