//! CBOR encoding of whole values.

use minicbor::{Decode, Decoder, Encode};

use crate::CryptoError;

/// Why bytes are not the CBOR encoding of exactly one value of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("invalid CBOR: {0}")]
    Malformed(String),
    #[error("CBOR value ends after {value_bytes} bytes, but the input has {input_bytes}")]
    TrailingBytes {
        value_bytes: usize,
        input_bytes: usize,
    },
}

impl From<minicbor::decode::Error> for DecodeError {
    fn from(error: minicbor::decode::Error) -> Self {
        Self::Malformed(error.to_string())
    }
}

/// Encodes `value` as CBOR.
pub fn encode<T: Encode<()> + ?Sized>(value: &T) -> Vec<u8> {
    minicbor::to_vec(value).expect("writing to a Vec cannot fail")
}

/// Decodes one value that spans all of `bytes`.
pub fn decode<'b, T: Decode<'b, ()>>(bytes: &'b [u8]) -> Result<T, DecodeError> {
    let mut decoder = Decoder::new(bytes);
    let value = decoder.decode()?;
    if decoder.position() != bytes.len() {
        return Err(DecodeError::TrailingBytes {
            value_bytes: decoder.position(),
            input_bytes: bytes.len(),
        });
    }
    Ok(value)
}

pub(crate) fn check_length<'b, const N: usize>(
    type_name: &'static str,
    bytes: &'b [u8],
) -> Result<&'b [u8; N], CryptoError> {
    bytes.try_into().map_err(|_| CryptoError::InvalidLength {
        type_name,
        actual: bytes.len(),
        expected: N,
    })
}

/// Encodes a `Bytes` field as a byte string: `#[cbor(with = "surge_crypto::codec::bytes")]`.
pub mod bytes {
    use ::bytes::Bytes;
    use minicbor::encode::Write;
    use minicbor::{CborLen, Decoder, Encoder};

    /// Writes `value` as a byte string.
    pub fn encode<C, W: Write>(
        value: &[u8],
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), minicbor::encode::Error<W::Error>> {
        encoder.bytes(value)?.ok()
    }

    /// Copies a byte string out of the input.
    pub fn decode<C>(
        decoder: &mut Decoder<'_>,
        _: &mut C,
    ) -> Result<Bytes, minicbor::decode::Error> {
        decoder.bytes().map(Bytes::copy_from_slice)
    }

    /// Returns the encoded size of `value`.
    pub fn cbor_len<C>(value: &[u8], context: &mut C) -> usize {
        value.len().cbor_len(context) + value.len()
    }
}
