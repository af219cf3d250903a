//! The error type of every scheme in this crate.

/// Why a key, signature, proof or hash was rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CryptoError {
    #[error("{type_name} has {actual} bytes, expected {expected}")]
    InvalidLength {
        type_name: &'static str,
        actual: usize,
        expected: usize,
    },
    #[error("invalid hex: {0}")]
    InvalidHex(String),
    #[error("bytes do not encode a valid key")]
    InvalidKey,
    #[error("signature does not match the key and message")]
    InvalidSignature,
    #[error("VRF proof does not match the key and input")]
    InvalidProof,
    #[error("KES period {period} is outside the permitted range {first}..={last}")]
    PeriodOutOfRange { period: u32, first: u32, last: u32 },
}

impl From<hex::FromHexError> for CryptoError {
    fn from(error: hex::FromHexError) -> Self {
        Self::InvalidHex(error.to_string())
    }
}
