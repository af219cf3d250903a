//! A fixed-length set of indexes with one canonical encoding.

use std::fmt;

use minicbor::bytes::ByteSlice;
use minicbor::encode::Write;
use minicbor::{CborLen, Decode, Decoder, Encode, Encoder, decode, encode};

/// A subset of `0..len`. Its CBOR form is `[len, bytes]`, least significant bit first.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Bitmap {
    len: usize,
    bytes: Box<[u8]>,
}

impl Bitmap {
    /// Creates the empty subset of `0..len`.
    pub fn new(len: usize) -> Self {
        Self {
            len,
            bytes: vec![0; len.div_ceil(8)].into(),
        }
    }

    /// Creates the subset of `0..len` that holds `indexes`. Panics like [`Self::set`].
    pub fn from_ones(len: usize, indexes: impl IntoIterator<Item = usize>) -> Self {
        let mut bitmap = Self::new(len);
        indexes.into_iter().for_each(|index| bitmap.set(index));
        bitmap
    }

    /// The number of bits, set or not.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether [`Self::len`] is zero.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Adds `index`.
    ///
    /// # Panics
    ///
    /// If `index` is not below [`Self::len`].
    pub fn set(&mut self, index: usize) {
        assert!(
            index < self.len,
            "index {index} is outside a bitmap of {} bits",
            self.len
        );
        if let Some(byte) = self.bytes.get_mut(index / 8) {
            *byte |= 1 << (index % 8);
        }
    }

    /// Whether `index` is set. An index out of range is not.
    pub fn contains(&self, index: usize) -> bool {
        self.bytes
            .get(index / 8)
            .is_some_and(|byte| byte & (1 << (index % 8)) != 0)
    }

    /// Iterates over the set indexes in ascending order.
    pub fn iter_ones(&self) -> impl Iterator<Item = usize> + Clone + '_ {
        let nonzero_bytes = self
            .bytes
            .iter()
            .enumerate()
            .filter(|(_, byte)| **byte != 0);
        nonzero_bytes.flat_map(|(byte_index, byte)| {
            (0..8)
                .filter(move |bit| byte & (1 << bit) != 0)
                .map(move |bit| byte_index.saturating_mul(8) | bit)
        })
    }

    /// Counts the set indexes.
    pub fn count_ones(&self) -> usize {
        self.bytes
            .iter()
            .map(|byte| byte.count_ones() as usize)
            .sum()
    }
}

impl fmt::Debug for Bitmap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Bitmap({} of {})", self.count_ones(), self.len)
    }
}

impl<C> Encode<C> for Bitmap {
    fn encode<W: Write>(
        &self,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        encoder.array(2)?.encode(self.len)?.bytes(&self.bytes)?.ok()
    }
}

impl<'b, C> Decode<'b, C> for Bitmap {
    fn decode(decoder: &mut Decoder<'b>, _: &mut C) -> Result<Self, decode::Error> {
        let (len, bytes): (usize, &ByteSlice) = decoder.decode()?;
        let expected_bytes = len.div_ceil(8);
        if bytes.len() != expected_bytes {
            return Err(decode::Error::message(format_args!(
                "bitmap of {len} bits has {} bytes, expected {expected_bytes}",
                bytes.len()
            )));
        }
        let bitmap = Self {
            len,
            bytes: bytes[..].into(),
        };
        match (len..expected_bytes.saturating_mul(8)).find(|index| bitmap.contains(*index)) {
            Some(index) => Err(decode::Error::message(format_args!(
                "bitmap of {len} bits has padding bit {index} set"
            ))),
            None => Ok(bitmap),
        }
    }
}

impl<C> CborLen<C> for Bitmap {
    fn cbor_len(&self, context: &mut C) -> usize {
        (self.len, <&ByteSlice>::from(&*self.bytes)).cbor_len(context)
    }
}
