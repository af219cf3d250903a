//! Compresses chunks of outputs with the addresses that recur in their UTxO set.
//!
//! Chunks are in order of transaction id, so an address hardly ever repeats within one.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::fmt;
use std::sync::OnceLock;

use foldhash::HashMap;
use zstd::bulk::{Compressor, Decompressor};
use zstd::dict::{DecoderDictionary, EncoderDictionary};

use super::position::split_value;
use crate::EncodedOutput;

/// About 65,000 addresses without a stake part. Further bytes are ignored.
const MAX_DICTIONARY_BYTES: usize = 1_900_000;
/// Bounds the memory of the count. Ids are random, so a frequent address is among the first.
const MAX_COUNTED_ADDRESS_COUNT: usize = 400_000;
/// Bounds the time of the count.
const MAX_COUNTED_OUTPUT_COUNT: usize = 1_000_000;
/// The tables of lower levels are too small to index the whole dictionary.
const COMPRESSION_LEVEL: i32 = 9;

/// Concatenated addresses, as a Zstandard dictionary.
pub struct AddressDictionary {
    /// Starts with a zero byte, so that Zstandard takes any content as raw.
    content: Vec<u8>,
    encoder: OnceLock<EncoderDictionary<'static>>,
    decoder: OnceLock<DecoderDictionary<'static>>,
}

impl AddressDictionary {
    /// Accepts any `bytes`. False ones only make chunks larger, or fail their hash.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self {
            content: [&[0], bytes.get(..MAX_DICTIONARY_BYTES).unwrap_or(bytes)].concat(),
            encoder: OnceLock::new(),
            decoder: OnceLock::new(),
        }
    }

    /// Selects the most frequent addresses among those that several outputs have. Each of `values` is a
    /// position and an output.
    pub(super) fn from_values<'a>(values: impl Iterator<Item = Cow<'a, [u8]>>) -> Self {
        let mut counts: HashMap<Box<[u8]>, u32> = HashMap::default();
        for value in values.take(MAX_COUNTED_OUTPUT_COUNT) {
            let address = EncodedOutput(split_value(&value).1).address_bytes();
            if let Some(count) = counts.get_mut(address) {
                *count = count.saturating_add(1);
            } else if counts.len() < MAX_COUNTED_ADDRESS_COUNT {
                counts.insert(address.into(), 1);
            }
        }
        let mut entries = Vec::from_iter(counts.into_iter().filter(|(_, count)| *count > 1));
        entries.sort_unstable_by(|left, right| {
            (Reverse(left.1), &left.0).cmp(&(Reverse(right.1), &right.0))
        });
        let bytes = entries.iter().flat_map(|(address, _)| address).copied();
        Self::from_bytes(&Vec::from_iter(bytes.take(MAX_DICTIONARY_BYTES)))
    }

    /// Returns the input of [`Self::from_bytes`].
    #[expect(clippy::indexing_slicing, reason = "`content` starts with a zero byte")]
    pub fn bytes(&self) -> &[u8] {
        &self.content[1..]
    }

    #[expect(clippy::expect_used, reason = "no input makes it fail")]
    pub(super) fn compress(&self, bytes: &[u8]) -> Vec<u8> {
        let encoder = (self.encoder)
            .get_or_init(|| EncoderDictionary::copy(&self.content, COMPRESSION_LEVEL));
        Compressor::with_prepared_dictionary(encoder)
            .and_then(|mut compressor| compressor.compress(bytes))
            .expect("compression in memory does not fail")
    }

    pub(super) fn decompress(&self, bytes: &[u8], max_bytes: usize) -> Option<Vec<u8>> {
        let decoder = self
            .decoder
            .get_or_init(|| DecoderDictionary::copy(&self.content));
        Decompressor::with_prepared_dictionary(decoder)
            .ok()?
            .decompress(bytes, max_bytes)
            .ok()
    }
}

impl fmt::Debug for AddressDictionary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "AddressDictionary({} bytes)", self.bytes().len())
    }
}
