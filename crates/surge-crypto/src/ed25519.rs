//! Ed25519 signatures under the ZIP-215 validity rules, with which batch verification and single
//! verification accept exactly the same signatures.

use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes, batch};
use zeroize::Zeroizing;

use crate::macros::{define_byte_array, impl_secret_formats};
use crate::{CryptoError, Hash28};

define_byte_array!(
    /// An Ed25519 verification key. Bytes that are not a curve point fail every verification.
    PublicKey, 32
);

define_byte_array!(
    /// An Ed25519 signature.
    Signature, 64
);

/// An Ed25519 signing key.
#[derive(Clone)]
pub struct SecretKey(Zeroizing<SigningKey>);

impl SecretKey {
    /// Expands an RFC 8032 seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Zeroizing::new(SigningKey::from_bytes(seed)))
    }

    fn from_bytes(bytes: &[u8; 32]) -> Result<Self, CryptoError> {
        Ok(Self::from_seed(bytes))
    }

    /// Returns the RFC 8032 seed.
    pub fn to_bytes(&self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(self.0.to_bytes())
    }

    /// The key that verifies this key's signatures.
    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.verification_key().into())
    }

    /// Signs `message`.
    pub fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.0.sign(message).to_bytes())
    }
}

impl_secret_formats!(SecretKey);

impl PublicKey {
    /// Checks that `signature` is this key's signature on `message`.
    pub fn verify(&self, message: &[u8], signature: &Signature) -> Result<(), CryptoError> {
        VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.0.into(), message))
            .map_err(|_| CryptoError::InvalidSignature)
    }

    /// The key hash that addresses and pool ids contain.
    pub fn hash(&self) -> Hash28 {
        Hash28::digest(&self.0)
    }
}

/// Checks that every (key, message, signature) is valid, at about half the cost of checking each.
/// An error does not identify the invalid items.
pub fn verify_batch<'a>(
    items: impl IntoIterator<Item = (&'a PublicKey, &'a [u8], &'a Signature)>,
) -> Result<(), CryptoError> {
    let mut verifier = batch::Verifier::new();
    for (key, message, signature) in items {
        verifier.queue((
            VerificationKeyBytes::from(key.0),
            ed25519_zebra::Signature::from(signature.0),
            message,
        ));
    }
    verifier
        .verify(rand::rng())
        .map_err(|_| CryptoError::InvalidSignature)
}
