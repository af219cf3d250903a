//! The verifiable random function of Cardano: ECVRF-ED25519-SHA512-Elligator2, draft 03.

use curve25519_dalek::edwards::EdwardsPoint;
use sha2::{Digest, Sha512};
use vrf_dalek::vrf03::{PublicKey03, SecretKey03, VrfProof03};
use zeroize::Zeroizing;

use crate::macros::{define_byte_array, impl_secret_formats};
use crate::{CryptoError, Hash32};

/// The draft's suite identifier and domain separator for hashing an input to the curve.
const HASH_TO_CURVE_PREFIX: &[u8] = &[4, 1];
/// The same for hashing a proof to its output.
const OUTPUT_PREFIX: &[u8] = &[4, 3];

define_byte_array!(
    /// A VRF verification key.
    PublicKey, 32
);

define_byte_array!(
    /// Proof of an [`Output`]. One output has many valid proofs, so a proof is not randomness.
    Proof, 80
);

define_byte_array!(
    /// The pseudorandom value that a key and an input determine.
    Output, 64
);

/// A VRF proving key.
#[derive(Clone)]
pub struct SecretKey {
    seed: Zeroizing<[u8; 32]>,
    public_key: PublicKey03,
}

impl SecretKey {
    /// Derives the key from `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self {
            seed: Zeroizing::new(*seed),
            public_key: PublicKey03::from(&SecretKey03::from_bytes(seed)),
        }
    }

    fn from_bytes(bytes: &[u8; 32]) -> Result<Self, CryptoError> {
        Ok(Self::from_seed(bytes))
    }

    fn to_bytes(&self) -> Zeroizing<[u8; 32]> {
        self.seed.clone()
    }

    /// The key that verifies this key's proofs.
    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.public_key.to_bytes())
    }

    /// Computes the output of [`Self::prove`] alone, with one of its three scalar multiplications.
    pub fn compute_output(&self, input: &[u8]) -> Output {
        let message = [HASH_TO_CURVE_PREFIX, self.public_key.as_bytes(), input].concat();
        let (scalar, _) = SecretKey03::from_bytes(&self.seed).extend();
        let gamma = scalar * EdwardsPoint::hash_from_bytes::<Sha512>(&message);
        let point = gamma.mul_by_cofactor().compress();
        Output(Sha512::digest(&[OUTPUT_PREFIX, point.as_bytes()].concat()).into())
    }

    /// Computes the output for `input` and its proof.
    pub fn prove(&self, input: &[u8]) -> (Proof, Output) {
        let proof = VrfProof03::generate(
            &self.public_key,
            &SecretKey03::from_bytes(&self.seed),
            input,
        );
        (Proof(proof.to_bytes()), Output(proof.proof_to_hash()))
    }
}

impl_secret_formats!(SecretKey);

impl PublicKey {
    /// Checks `proof` and returns this key's output for `input`.
    pub fn verify(&self, input: &[u8], proof: &Proof) -> Result<Output, CryptoError> {
        VrfProof03::from_bytes(&proof.0)
            .and_then(|proof| proof.verify(&PublicKey03::from_bytes(&self.0), input))
            .map(Output)
            .map_err(|_| CryptoError::InvalidProof)
    }

    /// The key hash that a pool registration contains.
    pub fn hash(&self) -> Hash32 {
        Hash32::digest(&self.0)
    }
}
