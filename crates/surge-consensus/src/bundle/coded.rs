//! The payload of protocol version 5: a frame, and the shared strings that it needs.
//!
//! The origin signs both, so a stored bundle needs no dictionary. Peers replace the strings by references.

use bytes::Bytes;
use minicbor::bytes::ByteSlice;
use minicbor::{CborLen, Decode, Encode};
use surge_codec::{
    Dictionary, Reference, Streams, StringKind, compress_symbols, decode_transactions,
    decompress_symbols, encode_transactions,
};
use surge_crypto::codec;

use super::payload::compress_verified;
use super::zstandard::decompress_bytes;
use super::{MAX_BUNDLE_BYTES, MAX_BUNDLE_TRANSACTIONS};
use crate::format::check_canonical;

/// Bounds the work of decoding by the bytes that a peer has sent. A payment has about 1.3.
const MAX_SYMBOLS_PER_FRAME_BYTE: usize = 8;
/// Fewer literals do not pay for a Zstandard frame.
const MIN_COMPRESSED_LITERAL_BYTES: usize = 96;
/// What an abridged bundle has besides the signed fields and the references.
const ABRIDGEMENT_OVERHEAD_BYTES: usize = 9;

/// All of a payload but its shared strings.
#[derive(Encode, Decode, CborLen)]
pub(super) struct Frame<'a> {
    #[b(0)]
    symbols: &'a ByteSlice,
    #[b(1)]
    random_literals: &'a ByteSlice,
    #[b(2)]
    other_literals: &'a ByteSlice,
    /// Whether `other_literals` is a conforming Zstandard frame.
    #[n(3)]
    is_compressed: bool,
    /// The shared strings begin with this many transaction ids.
    #[n(4)]
    id_count: u16,
    /// The indexes of the shared strings that have a long reference, in ascending order.
    #[n(5)]
    long_indexes: Vec<u16>,
}

/// The part of a frame's decoding that needs no shared string, and most of its time.
#[derive(Debug)]
pub(super) struct Decompression {
    symbols: Vec<u8>,
    other_literals: Vec<u8>,
}

impl Frame<'_> {
    pub fn decompress(&self) -> Option<Decompression> {
        let max_symbol_count = minicbor::len(self).saturating_mul(MAX_SYMBOLS_PER_FRAME_BYTE);
        let other_literals = match self.is_compressed {
            true => {
                decompress_bytes(self.other_literals, MAX_BUNDLE_BYTES)
                    .filter(|result| result.is_conforming)?
                    .content
            }
            false => self.other_literals.to_vec(),
        };
        Some(Decompression {
            symbols: decompress_symbols(self.symbols, max_symbol_count.min(2 * MAX_BUNDLE_BYTES))?,
            other_literals,
        })
    }

    /// Iterates, for any number of shared strings, over the kind of each and whether its reference is long.
    pub fn iter_reference_types(&self) -> impl Iterator<Item = (StringKind, bool)> {
        let mut long_indexes = self.long_indexes.iter().peekable();
        (0..=u16::MAX).map(move |index| {
            let kind = match index < self.id_count {
                true => StringKind::TransactionId,
                false => StringKind::Reusable,
            };
            (kind, long_indexes.next_if_eq(&&index).is_some())
        })
    }
}

#[derive(Encode, Decode, CborLen)]
pub(super) struct CodedPayload<'a> {
    #[b(0)]
    pub frame: Frame<'a>,
    #[b(1)]
    pub shared_strings: Vec<&'a ByteSlice>,
}

impl<'a> CodedPayload<'a> {
    /// Returns the encoding of a payload that shares what other nodes have in `dictionary`, or `None`
    /// if that would not decode to `transactions`.
    pub fn encode_transactions(transactions: &[Bytes], dictionary: &Dictionary) -> Option<Vec<u8>> {
        let encoded =
            encode_transactions(transactions.iter().map(AsRef::as_ref), |kind, string| {
                dictionary.select_reference(kind, string)
            })?;
        let (streams, [ids, strings]) = (encoded.streams, encoded.shared_strings);
        let symbols = compress_symbols(&streams.symbols)?;
        let compressed_literals = (streams.other_literals.len() >= MIN_COMPRESSED_LITERAL_BYTES)
            .then(|| compress_verified(&streams.other_literals))
            .flatten()
            .filter(|frame| frame.len() < streams.other_literals.len());
        let shared = ids.iter().chain(&strings);
        let long_indexes =
            (0..=u16::MAX)
                .zip(shared.clone())
                .filter_map(|(index, (_, reference))| {
                    matches!(reference, Reference::Long(_)).then_some(index)
                });
        let payload = CodedPayload {
            frame: Frame {
                symbols: symbols[..].into(),
                random_literals: streams.random_literals[..].into(),
                other_literals: compressed_literals
                    .as_deref()
                    .unwrap_or(&streams.other_literals)
                    .into(),
                is_compressed: compressed_literals.is_some(),
                id_count: ids.len().try_into().ok()?,
                long_indexes: long_indexes.collect(),
            },
            shared_strings: shared.map(|(string, _)| (*string).into()).collect(),
        };
        let max_symbol_count =
            minicbor::len(&payload.frame).saturating_mul(MAX_SYMBOLS_PER_FRAME_BYTE);
        let is_decodable = streams.symbols.len() <= max_symbol_count.min(2 * MAX_BUNDLE_BYTES);
        let decompression = Decompression {
            symbols: streams.symbols.clone(),
            other_literals: streams.other_literals.clone(),
        };
        // Peers ban the origin of an invalid bundle, so no client's transaction may cause one.
        (is_decodable && payload.decode_transactions(&decompression)? == transactions)
            .then(|| codec::encode(&payload))
    }

    /// Returns `None` unless `bytes` is canonical, so that a peer can restore it from its parts.
    pub fn from_bytes(bytes: &'a [u8]) -> Option<Self> {
        codec::decode(bytes)
            .ok()
            .filter(|payload| check_canonical(payload, bytes).is_ok())
    }

    /// `decompression` is that of the frame.
    pub fn decode_transactions(&self, decompression: &Decompression) -> Option<Vec<Bytes>> {
        let streams = Streams {
            symbols: &decompression.symbols[..],
            random_literals: self.frame.random_literals,
            other_literals: &decompression.other_literals,
        };
        let shared = Vec::from_iter(self.shared_strings.iter().map(|string| &string[..]));
        let (ids, strings) = shared.split_at_checked(self.frame.id_count.into())?;
        let transactions = decode_transactions(streams, [ids, strings], MAX_BUNDLE_BYTES)?;
        let transactions = Vec::from_iter(transactions.into_iter().map(Bytes::from));
        (transactions.len() <= MAX_BUNDLE_TRANSACTIONS).then_some(transactions)
    }

    /// Iterates over the shared strings, each with its kind and whether its reference is long.
    pub fn iter_shared_strings(&self) -> impl Iterator<Item = (&'a [u8], (StringKind, bool))> {
        let strings = self.shared_strings.iter().map(|string| &string[..]);
        strings.zip(self.frame.iter_reference_types())
    }

    /// Returns the size of a bundle of `signed_bytes` with references in place of the shared strings.
    pub fn compute_abridged_size(&self, signed_bytes: usize) -> usize {
        let initial = match self.shared_strings.is_empty() {
            true => signed_bytes,
            false => signed_bytes.saturating_add(ABRIDGEMENT_OVERHEAD_BYTES),
        };
        self.iter_shared_strings()
            .fold(initial, |size, (string, (_, is_long))| {
                size.saturating_add(Reference::count_bytes(is_long))
                    .saturating_sub(minicbor::len(<&ByteSlice>::from(string)))
            })
    }
}
