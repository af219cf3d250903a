//! The forms in which an origin signs a bundle's transactions.

use bytes::Bytes;
use minicbor::bytes::ByteSlice;
use minicbor::data::Type;
use minicbor::{CborLen, Decode, Decoder, Encode, Encoder, decode, encode};
use surge_crypto::codec;

use super::packing::Streams;
use super::zstandard::{Decompressed, FRAME_MAGIC, decompress_bytes};
use super::{MAX_BUNDLE_BYTES, MAX_BUNDLE_TRANSACTIONS};

const COMPRESSION_LEVEL: i32 = 6;
/// A coded payload is a map with this one key.
const CODED_KEY: u8 = 0;
const CODED_HEAD_BYTES: usize = 2;
const MAX_CONTENT_BYTES: usize = 2 * MAX_BUNDLE_BYTES;

pub(super) enum Payload<'a> {
    Plain(Vec<&'a ByteSlice>),
    Compressed(PayloadFormat, &'a [u8]),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PayloadFormat {
    /// The result of [`pack_transactions`]. It requires protocol version 2.
    Packed,
    /// An encoded [`CodedPayload`](super::coded::CodedPayload). It requires protocol version 5.
    Coded,
}

impl<C> Encode<C> for Payload<'_> {
    fn encode<W: encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        match self {
            Self::Plain(transactions) => encoder.encode(transactions)?.ok(),
            Self::Compressed(PayloadFormat::Packed, frame) => encoder.bytes(frame)?.ok(),
            Self::Compressed(PayloadFormat::Coded, bytes) => {
                encoder.map(1)?.u8(CODED_KEY)?.bytes(bytes)?.ok()
            }
        }
    }
}

impl<C> CborLen<C> for Payload<'_> {
    fn cbor_len(&self, context: &mut C) -> usize {
        match self {
            Self::Plain(transactions) => transactions.cbor_len(context),
            Self::Compressed(format, bytes) => {
                let head_bytes = match format {
                    PayloadFormat::Packed => 0,
                    PayloadFormat::Coded => CODED_HEAD_BYTES,
                };
                head_bytes.saturating_add(<&ByteSlice>::from(*bytes).cbor_len(context))
            }
        }
    }
}

impl<'a, 'input: 'a, C> Decode<'input, C> for Payload<'a> {
    fn decode(decoder: &mut Decoder<'input>, _: &mut C) -> Result<Self, decode::Error> {
        Ok(match decoder.datatype()? {
            Type::Bytes => Self::Compressed(PayloadFormat::Packed, decoder.bytes()?),
            Type::Map => {
                // The bundle's check for a canonical encoding rejects any other length or key.
                decoder.map()?;
                decoder.u8()?;
                Self::Compressed(PayloadFormat::Coded, decoder.bytes()?)
            }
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
    let concatenation = transactions.concat();
    let frame = compress_verified(&content).filter(|frame| frame.len() < concatenation.len());
    Some(frame.unwrap_or(concatenation.into()))
}

/// Returns `content` as a conforming frame, unless the compressor has produced another. A bundle's
/// validity must not depend on the version of its origin's compressor.
pub(super) fn compress_verified(content: &[u8]) -> Option<Box<[u8]>> {
    let frame = compress_bytes(content);
    let result = decompress_bytes(&frame, MAX_CONTENT_BYTES)?;
    (result.is_conforming && result.content == content).then_some(frame)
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
