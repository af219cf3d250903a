//! The batch equation accepts exactly what the library's single verification accepts.

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};
use sha2::{Digest, Sha512};
use surge_crypto::ed25519::{PublicKey, SecretKey, Signature, verify_batch};

const MESSAGE: &[u8] = b"message";

/// Returns the verdict, after comparing it with that of batches before and after `key` is cached.
fn compare_verdicts(key: PublicKey, signature: Signature) -> bool {
    let other = SecretKey::from_seed(&[9; 32]);
    let items = [
        (key, signature),
        (other.public_key(), other.sign(MESSAGE)),
        (key, signature),
    ];
    let expected = key.verify(MESSAGE, &signature).is_ok();
    for length in 1..=items.len() {
        let batch = items[..length]
            .iter()
            .map(|(key, signature)| (key, MESSAGE, signature));
        assert_eq!(verify_batch(batch).is_ok(), expected, "{key} {signature}");
    }
    expected
}

fn join_halves(commitment: [u8; 32], response: [u8; 32]) -> Signature {
    Signature([commitment, response].as_flattened().try_into().unwrap())
}

#[test]
fn verdicts_agree_on_every_encoding_of_a_small_order_point() {
    let unreduced = (0xed..=0xff)
        .map(|first_byte| std::array::from_fn(|index| if index == 0 { first_byte } else { 0xff }));
    let encodings = (EIGHT_TORSION
        .map(|point| point.compress().0)
        .into_iter()
        .chain(unreduced))
    .flat_map(|encoding: [u8; 32]| {
        let mut negated = encoding;
        negated[31] ^= 0x80;
        [encoding, negated]
    });
    let encodings = std::collections::BTreeSet::from_iter(encodings);
    let mut valid_count = 0;
    for key in &encodings {
        for commitment in &encodings {
            valid_count += usize::from(compare_verdicts(
                PublicKey(*key),
                join_halves(*commitment, [0; 32]),
            ));
        }
    }
    assert_eq!(valid_count, 196, "ZIP-215 lists 14 × 14 cases");
}

#[test]
fn verdicts_agree_on_points_of_mixed_order() {
    let (secret, nonce) = (Scalar::from(77_u8), Scalar::from(99_u8));
    for key_torsion in EIGHT_TORSION {
        for commitment_torsion in EIGHT_TORSION {
            let key = (EdwardsPoint::mul_base(&secret) + key_torsion).compress().0;
            let commitment = (EdwardsPoint::mul_base(&nonce) + commitment_torsion)
                .compress()
                .0;
            let digest = Sha512::digest([&commitment, &key, MESSAGE].concat());
            let response = nonce + Scalar::from_bytes_mod_order_wide(&digest.into()) * secret;
            assert!(compare_verdicts(
                PublicKey(key),
                join_halves(commitment, response.to_bytes())
            ));
        }
    }
}

#[test]
fn a_flipped_bit_or_an_unreduced_scalar_is_refused() {
    let secret = SecretKey::from_seed(&[1; 32]);
    let (key, signature) = (secret.public_key(), secret.sign(MESSAGE));
    for bit_index in 0..8 * 96 {
        let (mut key, mut signature) = (key, signature);
        *key.0
            .iter_mut()
            .chain(&mut signature.0)
            .nth(bit_index / 8)
            .unwrap() ^= 1 << (bit_index % 8);
        assert!(!compare_verdicts(key, signature));
    }
    let mut group_order = (-Scalar::ONE).to_bytes();
    group_order[0] += 1;
    let identity = EIGHT_TORSION[0].compress().0;
    assert!(!compare_verdicts(
        PublicKey(identity),
        join_halves(identity, group_order)
    ));
}

#[test]
fn the_errors_of_two_signatures_do_not_cancel() {
    let secret = SecretKey::from_seed(&[1; 32]);
    let (key, signature) = (secret.public_key(), secret.sign(MESSAGE));
    let halves = signature.0.as_chunks().0;
    let response = Scalar::from_bytes_mod_order(halves[1]);
    let forged = [Scalar::ONE, -Scalar::ONE]
        .map(|error| join_halves(halves[0], (response + error).to_bytes()));
    assert!(verify_batch(forged.iter().map(|signature| (&key, MESSAGE, signature))).is_err());
}
