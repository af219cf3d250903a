//! The batch equation of ZIP-215, with a cache of decompressed keys.
//!
//! Decompressing a key is a fifth of the cost of a batched signature, and traders reuse their keys.

use std::sync::{LazyLock, PoisonError, RwLock};

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::traits::VartimeMultiscalarMul;
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use rand::{RngExt, rngs::ThreadRng};

use super::{PublicKey, Signature};
use crate::CryptoError;

/// About 11 MB.
const CACHED_KEY_COUNT: usize = 50_000;

/// A random entry makes room for a new one, so that a hit writes nothing.
static DECOMPRESSED_KEYS: LazyLock<RwLock<IndexMap<PublicKey, EdwardsPoint, RandomState>>> =
    LazyLock::new(|| {
        IndexMap::with_capacity_and_hasher(CACHED_KEY_COUNT, RandomState::default()).into()
    });

/// Returns the point of each of `keys`, or `None` if one is not a curve point.
fn decompress_keys(keys: &[&PublicKey], rng: &mut ThreadRng) -> Option<Vec<EdwardsPoint>> {
    let cache = (DECOMPRESSED_KEYS.read()).unwrap_or_else(PoisonError::into_inner);
    // Two short loops, whose cache misses overlap.
    let entries = Vec::from_iter(keys.iter().map(|key| cache.get(*key)));
    let cached_points = Vec::from_iter(entries.into_iter().map(Option::<&_>::copied));
    drop(cache);

    let (mut points, mut new_entries) = (Vec::with_capacity(keys.len()), Vec::new());
    for (&&key, cached_point) in keys.iter().zip(cached_points) {
        let point = cached_point.or_else(|| CompressedEdwardsY(key.0).decompress())?;
        new_entries.extend(cached_point.is_none().then_some((key, point)));
        points.push(point);
    }
    if !new_entries.is_empty() {
        let mut cache = (DECOMPRESSED_KEYS.write()).unwrap_or_else(PoisonError::into_inner);
        for (key, point) in new_entries {
            if cache.len() >= CACHED_KEY_COUNT {
                cache.swap_remove_index(rng.random_range(..CACHED_KEY_COUNT));
            }
            cache.insert(key, point);
        }
    }
    Some(points)
}

/// Checks that every (key, message, signature) is valid, at under half the cost of checking each.
/// An error does not identify the invalid items.
///
/// With a secret, random weight z of 128 bits per signature, 8 × Σ z × (R + k × A − S × B) must be zero.
pub fn verify_batch<'a>(
    items: impl IntoIterator<Item = (&'a PublicKey, &'a [u8], &'a Signature)>,
) -> Result<(), CryptoError> {
    let (items, mut rng) = (Vec::from_iter(items), rand::rng());
    let max_term_count = 2 * items.len() + 1;
    let mut weights = Vec::with_capacity(max_term_count);
    let mut points = Vec::with_capacity(max_term_count);
    let mut key_weights: IndexMap<_, Scalar, _> =
        IndexMap::with_capacity_and_hasher(items.len(), RandomState::default());
    let mut base_weight = Scalar::ZERO;
    for (key, message, signature) in items {
        let (commitment, response) = signature.split_halves();
        let (commitment, response) = (CompressedEdwardsY(*commitment).decompress())
            .zip(Scalar::from_canonical_bytes(*response).into_option())
            .ok_or(CryptoError::InvalidSignature)?;
        let weight = Scalar::from(rng.random::<u128>());
        weights.push(weight);
        points.push(commitment);
        *key_weights.entry(key).or_default() += weight * key.compute_challenge(message, signature);
        base_weight -= weight * response;
    }
    let keys = Vec::from_iter(key_weights.keys().copied());
    points.extend(decompress_keys(&keys, &mut rng).ok_or(CryptoError::InvalidSignature)?);
    weights.extend(key_weights.into_values());
    points.push(ED25519_BASEPOINT_POINT);
    weights.push(base_weight);
    EdwardsPoint::vartime_multiscalar_mul(&weights, &points)
        .is_small_order()
        .then_some(())
        .ok_or(CryptoError::InvalidSignature)
}
