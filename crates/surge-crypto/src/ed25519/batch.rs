//! The batch equation of ZIP-215, with a cache of decompressed keys.
//!
//! Decompressing a key is a fifth of the cost of a batched signature, and traders reuse their keys.

use std::sync::{LazyLock, Mutex, PoisonError};

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::traits::VartimeMultiscalarMul;
use indexmap::IndexMap;
use lru::LruCache;
use rand::RngExt;

use super::{PublicKey, Signature};
use crate::CryptoError;

/// About 12 MB.
const CACHED_KEY_COUNT: usize = 50_000;

static DECOMPRESSED_KEYS: LazyLock<Mutex<LruCache<PublicKey, EdwardsPoint>>> =
    LazyLock::new(|| {
        Mutex::new(LruCache::new(
            CACHED_KEY_COUNT.try_into().expect("the count is positive"),
        ))
    });

fn decompress_key(key: &PublicKey) -> Option<EdwardsPoint> {
    let lock_cache = || {
        DECOMPRESSED_KEYS
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    };
    if let Some(point) = lock_cache().get(key) {
        return Some(*point);
    }
    let point = CompressedEdwardsY(key.0).decompress()?;
    lock_cache().put(*key, point);
    Some(point)
}

/// Checks that every (key, message, signature) is valid, at under half the cost of checking each.
/// An error does not identify the invalid items.
///
/// With a secret, random weight z of 128 bits per signature, 8 × Σ z × (R + k × A − S × B) must be zero.
pub fn verify_batch<'a>(
    items: impl IntoIterator<Item = (&'a PublicKey, &'a [u8], &'a Signature)>,
) -> Result<(), CryptoError> {
    let mut rng = rand::rng();
    let (mut terms, mut key_weights) = (Vec::new(), IndexMap::<_, Scalar>::new());
    let mut base_weight = Scalar::ZERO;
    for (key, message, signature) in items {
        let (commitment, response) = signature.split_halves();
        let (commitment, response) = (CompressedEdwardsY(*commitment).decompress())
            .zip(Scalar::from_canonical_bytes(*response).into_option())
            .ok_or(CryptoError::InvalidSignature)?;
        let weight = Scalar::from(rng.random::<u128>());
        terms.push((weight, commitment));
        *key_weights.entry(key).or_default() += weight * key.compute_challenge(message, signature);
        base_weight -= weight * response;
    }
    for (key, weight) in key_weights {
        terms.push((
            weight,
            decompress_key(key).ok_or(CryptoError::InvalidSignature)?,
        ));
    }
    terms.push((base_weight, ED25519_BASEPOINT_POINT));
    let sum = EdwardsPoint::vartime_multiscalar_mul(
        terms.iter().map(|(weight, _)| weight),
        terms.iter().map(|(_, point)| point),
    );
    sum.is_small_order()
        .then_some(())
        .ok_or(CryptoError::InvalidSignature)
}
