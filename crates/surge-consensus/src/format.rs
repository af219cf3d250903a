//! Encoding rules for objects that keep their exact bytes, because a hash covers them.

use bytes::Bytes;
use minicbor::Encode;
use minicbor::bytes::ByteSlice;
use surge_crypto::codec;

/// Why bytes are not a well-formed consensus object.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("the packed payload is malformed or exceeds the limits of a bundle")]
    PackedPayload,
    #[error(transparent)]
    Cbor(#[from] codec::DecodeError),
    #[error("the CBOR encoding is not canonical")]
    NotCanonical,
    #[error("the encoding has {actual} bytes; the maximum is {maximum}")]
    TooLarge { actual: usize, maximum: usize },
}

/// Checks that `bytes` has at most `maximum` bytes.
pub(crate) fn check_size(bytes: &[u8], maximum: usize) -> Result<(), FormatError> {
    let actual = bytes.len();
    ensure!(actual <= maximum, FormatError::TooLarge { actual, maximum });
    Ok(())
}

/// Checks that `bytes` is exactly what the encoder produces for `value`.
///
/// CBOR has several encodings of one value. Without this check, a relay could re-encode a signed
/// object and so give it a second hash, which would look like equivocation by its signer.
pub(crate) fn check_canonical(value: &impl Encode<()>, bytes: &[u8]) -> Result<(), FormatError> {
    ensure!(codec::encode(value) == bytes, FormatError::NotCanonical);
    Ok(())
}

/// Converts a byte count for a size field. Every limit is far below the saturated value.
pub(crate) fn saturate_size(byte_count: impl TryInto<u32>) -> u32 {
    byte_count.try_into().unwrap_or(u32::MAX)
}

/// Borrows `transactions` for encoding as an array of byte strings.
pub(crate) fn borrow_transactions(transactions: &[Bytes]) -> Vec<&ByteSlice> {
    transactions.iter().map(|bytes| bytes[..].into()).collect()
}

/// Converts `transactions`, which were decoded from `buffer`, to slices that share it.
pub(crate) fn slice_transactions(buffer: &Bytes, transactions: &[&ByteSlice]) -> Vec<Bytes> {
    transactions
        .iter()
        .map(|bytes| buffer.slice_ref(bytes))
        .collect()
}
