//! CBOR encoding of whole values.

use minicbor::{Decode, Decoder, Encode};

use crate::CryptoError;

/// Why bytes are not the CBOR encoding of exactly one value of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("invalid CBOR: {0}")]
    Malformed(String),
    #[error("CBOR nesting exceeds the maximum depth of {MAX_NESTING_DEPTH}")]
    TooDeep,
    #[error("CBOR value ends after {value_bytes} bytes, but the input has {input_bytes}")]
    TrailingBytes {
        value_bytes: usize,
        input_bytes: usize,
    },
}

/// Bound on nested arrays, maps and tags, and so on every recursion over decoded values.
pub const MAX_NESTING_DEPTH: usize = 256;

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

/// Returns a decoding failure with `message`.
pub fn reject<T>(message: impl ToString) -> Result<T, DecodeError> {
    Err(DecodeError::Malformed(message.to_string()))
}

/// Calls `visit` for each entry of a container whose header, with `length`, has just been read.
pub fn visit_entries<'b>(
    decoder: &mut Decoder<'b>,
    length: Option<u64>,
    mut visit: impl FnMut(&mut Decoder<'b>) -> Result<(), DecodeError>,
) -> Result<(), DecodeError> {
    if let Some(length) = length {
        return (0..length).try_for_each(|_| visit(decoder));
    }
    while decoder.datatype()? != minicbor::data::Type::Break {
        visit(decoder)?;
    }
    decoder.set_position(decoder.position() + 1);
    Ok(())
}

/// Checks that the array `name`, whose header stated `length`, ends after the `count` elements read.
pub fn read_array_end(
    decoder: &mut Decoder<'_>,
    name: &str,
    length: Option<u64>,
    count: u64,
) -> Result<(), DecodeError> {
    visit_entries(decoder, length.map(|length| length.abs_diff(count)), |_| {
        reject(format!("{name} must have {count} elements"))
    })
}

/// Runs `read` on `bytes`, all of which it must consume.
pub fn read_exact<'b, T>(
    bytes: &'b [u8],
    read: impl FnOnce(&mut Decoder<'b>) -> Result<T, DecodeError>,
) -> Result<T, DecodeError> {
    let mut decoder = Decoder::new(bytes);
    let value = read(&mut decoder)?;
    match bytes.len() - decoder.position() {
        0 => Ok(value),
        count => reject(format!("{count} trailing bytes follow the value")),
    }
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
