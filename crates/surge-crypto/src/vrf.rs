//! The verifiable random function of Cardano: ECVRF-ED25519-SHA512-Elligator2, draft 03.
//!
//! Everything that involves a secret runs in the constant-time code of `curve25519-dalek`. Hashing
//! to the curve takes only the public key and the input, so it may take variable time.

use curve25519_dalek::MontgomeryPoint;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::scalar::{Scalar, clamp_integer};
use curve25519_dalek::traits::VartimeMultiscalarMul;
use num_bigint::BigUint;
use sha2::{Digest, Sha512};
use zeroize::Zeroizing;

use crate::ed25519::is_unreduced_point;
use crate::macros::{define_byte_array, impl_secret_formats};
use crate::{CryptoError, Hash32};

/// The draft's suite identifier and domain separator for hashing an input to the curve.
const HASH_TO_CURVE_PREFIX: &[u8] = &[4, 1];
/// The same for hashing points to a challenge.
const CHALLENGE_PREFIX: &[u8] = &[4, 2];
/// The same for hashing a proof to its output.
const OUTPUT_PREFIX: &[u8] = &[4, 3];
/// The coefficient A of the Montgomery form of the curve.
const MONTGOMERY_A: u32 = 486_662;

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
    public_key: PublicKey,
}

impl SecretKey {
    /// Derives the key from `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self {
            seed: Zeroizing::new(*seed),
            public_key: PublicKey(EdwardsPoint::mul_base(&expand_seed(seed).0).compress().0),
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
        self.public_key
    }

    /// Computes the output of [`Self::prove`] alone, with one of its three scalar multiplications.
    pub fn compute_output(&self, input: &[u8]) -> Output {
        let (scalar, _) = expand_seed(&self.seed);
        hash_gamma(&(self.public_key.hash_to_curve(input) * *scalar))
    }

    /// Computes the output for `input` and its proof.
    pub fn prove(&self, input: &[u8]) -> (Proof, Output) {
        self.prove_with_entropy(input, &[])
    }

    /// Like [`Self::prove`], but also hashes `entropy` into the nonce. The output is the same, and
    /// the proof differs. The nonce stays secret whatever `entropy` is.
    pub fn prove_with_entropy(&self, input: &[u8], entropy: &[u8]) -> (Proof, Output) {
        let (scalar, nonce_key) = expand_seed(&self.seed);
        let point = self.public_key.hash_to_curve(input);
        let gamma = point * *scalar;
        let nonce_hash = Zeroizing::new(hash_parts(&[&*nonce_key, &point.compress().0, entropy]));
        let nonce = Zeroizing::new(Scalar::from_bytes_mod_order_wide(&nonce_hash));
        let challenge =
            compute_challenge([point, gamma, EdwardsPoint::mul_base(&nonce), point * *nonce]);
        let response = *nonce + Scalar::from(challenge) * *scalar;
        let mut proof = [0; 80];
        proof[..32].copy_from_slice(&gamma.compress().0);
        proof[32..48].copy_from_slice(&challenge.to_le_bytes());
        proof[48..].copy_from_slice(response.as_bytes());
        (Proof(proof), hash_gamma(&gamma))
    }
}

impl_secret_formats!(SecretKey);

impl PublicKey {
    /// Checks `proof` and returns this key's output for `input`. As in Cardano, the scalar and the
    /// y coordinates of the key and of the proof's point must be reduced.
    pub fn verify(&self, input: &[u8], proof: &Proof) -> Result<Output, CryptoError> {
        let response = Scalar::from_canonical_bytes(copy_prefix(&proof.0[48..]));
        if response.is_none().into()
            || [self.0, copy_prefix(&proof.0)]
                .iter()
                .any(is_unreduced_point)
        {
            return Err(CryptoError::InvalidProof);
        }
        self.verify_unreduced(input, proof)
    }

    /// Like [`Self::verify`], but accepts unreduced encodings, as protocol versions 1 and 2 do.
    pub fn verify_unreduced(&self, input: &[u8], proof: &Proof) -> Result<Output, CryptoError> {
        let decompress_point = |bytes| {
            CompressedEdwardsY(bytes)
                .decompress()
                .ok_or(CryptoError::InvalidProof)
        };
        let (key, gamma) = (
            decompress_point(self.0)?,
            decompress_point(copy_prefix(&proof.0))?,
        );
        let challenge = u128::from_le_bytes(copy_prefix(&proof.0[32..]));
        let response = Scalar::from_bytes_mod_order(copy_prefix(&proof.0[48..]));
        let (point, factor) = (self.hash_to_curve(input), -Scalar::from(challenge));
        let expected_challenge = compute_challenge([
            point,
            gamma,
            EdwardsPoint::vartime_double_scalar_mul_basepoint(&factor, &key, &response),
            EdwardsPoint::vartime_multiscalar_mul([response, factor], [point, gamma]),
        ]);
        if key.is_small_order() || challenge != expected_challenge {
            return Err(CryptoError::InvalidProof);
        }
        Ok(hash_gamma(&gamma))
    }

    /// The draft's Elligator 2 map. `curve25519-dalek` exposes only that of RFC 9380.
    fn hash_to_curve(&self, input: &[u8]) -> EdwardsPoint {
        let modulus = (BigUint::from(1u8) << 255u8) - 19u8;
        let mut element =
            BigUint::from_bytes_le(&hash_parts(&[HASH_TO_CURVE_PREFIX, &self.0, input])[..32]);
        element.set_bit(255, false);
        let inverse = (&element * &element * 2u8 + 1u8)
            .modinv(&modulus)
            .expect("-1/2 is not a square");
        let first = (&modulus - MONTGOMERY_A) * inverse % &modulus;
        let second = (&modulus * 2u8 - &first - MONTGOMERY_A) % &modulus;
        let point = [first, second].into_iter().find_map(|coordinate| {
            let mut bytes = coordinate.to_bytes_le();
            bytes.resize(32, 0);
            MontgomeryPoint(copy_prefix(&bytes)).to_edwards(0)
        });
        point
            .expect("one of the two candidates is on the curve")
            .mul_by_cofactor()
    }

    /// The key hash that a pool registration contains.
    pub fn hash(&self) -> Hash32 {
        Hash32::digest(&self.0)
    }
}

/// Returns the secret scalar and the key from which nonces are derived, as in RFC 8032.
fn expand_seed(seed: &[u8; 32]) -> (Zeroizing<Scalar>, Zeroizing<[u8; 32]>) {
    let hash = Zeroizing::new(hash_parts(&[seed]));
    let scalar = Scalar::from_bytes_mod_order(clamp_integer(copy_prefix(&*hash)));
    (scalar.into(), copy_prefix(&hash[32..]).into())
}

fn compute_challenge(points: [EdwardsPoint; 4]) -> u128 {
    let encodings = points.map(|point| point.compress().0);
    u128::from_le_bytes(copy_prefix(&hash_parts(&[
        CHALLENGE_PREFIX,
        encodings.as_flattened(),
    ])))
}

fn hash_gamma(gamma: &EdwardsPoint) -> Output {
    Output(hash_parts(&[
        OUTPUT_PREFIX,
        &gamma.mul_by_cofactor().compress().0,
    ]))
}

fn hash_parts(parts: &[&[u8]]) -> [u8; 64] {
    parts
        .iter()
        .fold(Sha512::new(), Sha512::chain_update)
        .finalize()
        .into()
}

fn copy_prefix<const N: usize>(bytes: &[u8]) -> [u8; N] {
    std::array::from_fn(|index| bytes[index])
}
