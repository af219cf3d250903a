//! BLS12-381 signatures in the MinSig variant, with the proof-of-possession scheme.
//!
//! Aggregates are secure only over keys whose owners have signed a message that covers the key.
//! The ledger requires that proof when a pool registers a key.

use blst::{BLST_ERROR, MultiPoint, min_sig};
use zeroize::Zeroizing;

use crate::macros::{define_byte_array, impl_secret_formats};
use crate::{CryptoError, codec, impl_byte_formats};

const SIGNATURE_DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// An invalid batch passes with probability 2^-64.
const COEFFICIENT_BITS: usize = 64;

define_byte_array!(
    /// A compressed signature or aggregate. It is decompressed and checked when it is verified.
    Signature, 48
);

define_byte_array!(
    /// The encoding of a [`PublicKey`], for code that only hashes or compares keys.
    CompressedKey, 96
);

define_byte_array!(
    /// An encoding of a [`PublicKey`] that is a hundred times faster to decode.
    UncompressedKey, 192
);

/// A BLS signing key.
#[derive(Clone)]
pub struct SecretKey {
    scalar: min_sig::SecretKey,
    public_key: PublicKey,
}

/// A BLS verification key: a point of G2 other than the identity.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct PublicKey(min_sig::PublicKey);

impl SecretKey {
    /// Derives the key from `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self::from_scalar(min_sig::SecretKey::key_gen(seed, &[]).expect("seed has 32 bytes"))
    }

    fn from_scalar(scalar: min_sig::SecretKey) -> Self {
        Self {
            public_key: PublicKey(scalar.sk_to_pk()),
            scalar,
        }
    }

    fn from_bytes(bytes: &[u8; 32]) -> Result<Self, CryptoError> {
        min_sig::SecretKey::from_bytes(bytes)
            .map(Self::from_scalar)
            .map_err(|_| CryptoError::InvalidKey)
    }

    fn to_bytes(&self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(self.scalar.to_bytes())
    }

    /// The key that verifies this key's signatures.
    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Signs `message`.
    pub fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.scalar.sign(message, SIGNATURE_DOMAIN, &[]).compress())
    }
}

impl_secret_formats!(SecretKey);

impl PublicKey {
    /// Returns the compressed point.
    pub fn to_bytes(&self) -> [u8; 96] {
        self.0.compress()
    }

    /// Returns the uncompressed point.
    pub fn to_uncompressed(&self) -> UncompressedKey {
        UncompressedKey(self.0.serialize())
    }

    /// Decodes a key from a trusted source. It checks the curve, but not the subgroup.
    pub fn from_trusted(key: &UncompressedKey) -> Result<Self, CryptoError> {
        (min_sig::PublicKey::deserialize(&key.0).map(Self)).map_err(|_| CryptoError::InvalidKey)
    }

    /// Checks that `signature` is this key's signature on `message`.
    pub fn verify(&self, message: &[u8], signature: &Signature) -> Result<(), CryptoError> {
        check_pairing(
            &self.0,
            SIGNATURE_DOMAIN,
            message,
            &signature.to_group_element()?,
        )
    }
}

impl TryFrom<&[u8]> for PublicKey {
    type Error = CryptoError;

    fn try_from(bytes: &[u8]) -> Result<Self, CryptoError> {
        min_sig::PublicKey::key_validate(codec::check_length::<96>("PublicKey", bytes)?)
            .map(Self)
            .map_err(|_| CryptoError::InvalidKey)
    }
}

impl_byte_formats!(PublicKey, |key| &key.to_bytes());

impl Signature {
    /// Decompresses the point and checks that it is in G1 and is not the identity.
    fn to_group_element(self) -> Result<min_sig::Signature, CryptoError> {
        min_sig::Signature::sig_validate(&self.0, true).map_err(|_| CryptoError::InvalidSignature)
    }
}

/// Sums one or more signatures without verifying them.
pub fn aggregate<'a>(
    signatures: impl IntoIterator<Item = &'a Signature>,
) -> Result<Signature, CryptoError> {
    let signatures: Vec<&[u8]> = signatures.into_iter().map(AsRef::as_ref).collect();
    min_sig::AggregateSignature::aggregate_serialized(&signatures, false)
        .map(|sum| Signature(sum.to_signature().compress()))
        .map_err(|_| CryptoError::InvalidSignature)
}

/// Checks that `signature` is the sum of the signatures of one or more `keys` on `message`.
pub fn verify_aggregate<'a>(
    keys: impl IntoIterator<Item = &'a PublicKey>,
    message: &[u8],
    signature: &Signature,
) -> Result<(), CryptoError> {
    let keys: Vec<_> = keys.into_iter().map(|key| &key.0).collect();
    let sum = min_sig::AggregatePublicKey::aggregate(&keys, false)
        .map_err(|_| CryptoError::InvalidSignature)?;
    check_pairing(
        &sum.to_public_key(),
        SIGNATURE_DOMAIN,
        message,
        &signature.to_group_element()?,
    )
}

/// Checks that each signature is its key's signature on the common `message`, with one pairing
/// check. Random coefficients prevent invalid signatures from cancelling each other. An error
/// does not identify the invalid items.
pub fn verify_batch<'a>(
    message: &[u8],
    items: impl IntoIterator<Item = (&'a PublicKey, &'a Signature)>,
) -> Result<(), CryptoError> {
    let (keys, signatures): (Vec<_>, Vec<_>) = items
        .into_iter()
        .map(|(key, signature)| Ok((key.0, signature.to_group_element()?)))
        .collect::<Result<_, CryptoError>>()?;
    match (&keys[..], &signatures[..]) {
        ([], _) => return Ok(()),
        // Most relayed votes arrive alone, and nothing can cancel a single signature.
        ([key], [signature]) => return check_pairing(key, SIGNATURE_DOMAIN, message, signature),
        _ => {}
    }
    let coefficients: Vec<u8> = keys
        .iter()
        .flat_map(|_| rand::random_range(1..=u64::MAX).to_le_bytes())
        .collect();
    let key = keys.mult(&coefficients, COEFFICIENT_BITS).to_public_key();
    let signature = signatures
        .mult(&coefficients, COEFFICIENT_BITS)
        .to_signature();
    check_pairing(&key, SIGNATURE_DOMAIN, message, &signature)
}

/// Evaluates the verification equation. Both points must already be in their groups.
fn check_pairing(
    key: &min_sig::PublicKey,
    domain: &[u8],
    message: &[u8],
    signature: &min_sig::Signature,
) -> Result<(), CryptoError> {
    match signature.verify(false, message, domain, &[], key, false) {
        BLST_ERROR::BLST_SUCCESS => Ok(()),
        _ => Err(CryptoError::InvalidSignature),
    }
}
