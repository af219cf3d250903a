//! Ed25519 signatures under the ZIP-215 validity rules, with which batch verification and single
//! verification accept exactly the same signatures.

mod batch;

use std::sync::LazyLock;

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use ed25519_zebra::{SigningKey, VerificationKey};
use sha2::{Digest, Sha512};
use zeroize::Zeroizing;

pub use self::batch::verify_batch;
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

    /// Checks the encodings as libsodium does, and ZIP-215 does not: the key and the signature's
    /// point are canonical and not of small order. Anyone can sign for a key of small order.
    pub fn check_points(&self, signature: &Signature) -> Result<(), CryptoError> {
        match [&self.0, signature.split_halves().0]
            .into_iter()
            .any(is_weak_point)
        {
            true => Err(CryptoError::InvalidSignature),
            false => Ok(()),
        }
    }

    /// Accepts exactly what libsodium accepts. Its equation has no cofactor, so it has no batch form.
    pub fn verify_strict(&self, message: &[u8], signature: &Signature) -> Result<(), CryptoError> {
        self.check_points(signature)?;
        let (commitment, response) = signature.split_halves();
        let challenge = self.compute_challenge(message, signature);
        let key = CompressedEdwardsY(self.0).decompress();
        key.zip(Scalar::from_canonical_bytes(*response).into_option())
            .map(|(key, response)| {
                EdwardsPoint::vartime_double_scalar_mul_basepoint(&challenge, &-key, &response)
            })
            .filter(|point| point.compress().0 == *commitment)
            .map(drop)
            .ok_or(CryptoError::InvalidSignature)
    }

    fn compute_challenge(&self, message: &[u8], signature: &Signature) -> Scalar {
        let hasher = Sha512::new()
            .chain_update(signature.split_halves().0)
            .chain_update(self.0)
            .chain_update(message);
        Scalar::from_bytes_mod_order_wide(&hasher.finalize().into())
    }

    /// The key hash that addresses and pool ids contain.
    pub fn hash(&self) -> Hash28 {
        Hash28::digest(&self.0)
    }
}

impl Signature {
    /// Returns the point R and the scalar S.
    fn split_halves(&self) -> (&[u8; 32], &[u8; 32]) {
        let (halves, _) = self.0.as_chunks();
        (&halves[0], &halves[1])
    }
}

/// Returns whether `encoding` has a y coordinate that is not reduced, or that of a small-order point.
fn is_weak_point(encoding: &[u8; 32]) -> bool {
    fn clear_sign(mut encoding: [u8; 32]) -> [u8; 32] {
        encoding[31] &= 0x7f;
        encoding
    }
    static SMALL_ORDER_COORDINATES: LazyLock<[[u8; 32]; 8]> =
        LazyLock::new(|| EIGHT_TORSION.map(|point| clear_sign(point.compress().0)));
    is_unreduced_point(encoding) || SMALL_ORDER_COORDINATES.contains(&clear_sign(*encoding))
}

/// Returns whether the y coordinate in `encoding` is at least 2^255 - 19.
pub(crate) fn is_unreduced_point(encoding: &[u8; 32]) -> bool {
    encoding[0] >= 0xed && encoding[1..31] == [0xff; 30] && encoding[31] & 0x7f == 0x7f
}
