//! A decoded value that keeps the bytes it was decoded from.

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use minicbor::encode::Write;
use minicbor::{CborLen, Decode, Decoder, Encode, Encoder};

use crate::Hash32;
use crate::codec::{self, DecodeError};

/// An immutable value with its exact encoding and the hash of that encoding.
///
/// CBOR has several encodings of one value, so a hashed object must never be encoded again. A
/// `Sealed` is stored and sent as a byte string that holds the original bytes. Cloning, comparing
/// and measuring it take constant time.
pub struct Sealed<T>(Arc<Contents<T>>);

struct Contents<T> {
    value: T,
    bytes: Bytes,
    digest: Hash32,
}

impl<T> Sealed<T> {
    /// Encodes and hashes `value`.
    pub fn new(value: T) -> Self
    where
        T: Encode<()>,
    {
        let bytes = codec::encode(&value).into_boxed_slice().into();
        Self::from_parts(value, bytes)
    }

    /// Decodes and hashes `bytes`.
    pub fn from_bytes(bytes: Bytes) -> Result<Self, DecodeError>
    where
        T: for<'b> Decode<'b, ()>,
    {
        Ok(Self::from_parts(codec::decode(&bytes)?, bytes))
    }

    fn from_parts(value: T, bytes: Bytes) -> Self {
        let digest = Hash32::digest(&bytes);
        Self(Arc::new(Contents {
            value,
            bytes,
            digest,
        }))
    }

    /// The exact encoding of the value.
    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// The hash of [`Self::bytes`].
    pub fn digest(&self) -> Hash32 {
        self.0.digest
    }
}

impl<T> Clone for Sealed<T> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

impl<T> Deref for Sealed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.value
    }
}

impl<T> PartialEq for Sealed<T> {
    fn eq(&self, other: &Self) -> bool {
        self.digest() == other.digest()
    }
}

impl<T> Eq for Sealed<T> {}

impl<T: fmt::Debug> fmt::Debug for Sealed<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.value.fmt(formatter)
    }
}

impl<T, C> Encode<C> for Sealed<T> {
    fn encode<W: Write>(
        &self,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), minicbor::encode::Error<W::Error>> {
        codec::bytes::encode(self.bytes(), encoder, context)
    }
}

impl<'b, T: for<'a> Decode<'a, ()>, C> Decode<'b, C> for Sealed<T> {
    fn decode(decoder: &mut Decoder<'b>, context: &mut C) -> Result<Self, minicbor::decode::Error> {
        Self::from_bytes(codec::bytes::decode(decoder, context)?)
            .map_err(minicbor::decode::Error::message)
    }
}

impl<T, C> CborLen<C> for Sealed<T> {
    fn cbor_len(&self, context: &mut C) -> usize {
        codec::bytes::cbor_len(self.bytes(), context)
    }
}
