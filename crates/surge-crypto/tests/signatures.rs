//! What each signature scheme accepts and rejects.

use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;
use surge_crypto::{CryptoError, bls, ed25519, kes, vrf};

const MESSAGE: &[u8] = b"message";

/// Round-trips a secret key through JSON, and checks that `Debug` does not print it.
fn reload_secret<T: Serialize + DeserializeOwned + Debug>(key: &T) -> T {
    let json = serde_json::to_string(key).unwrap();
    assert!(!format!("{key:?}").contains(&json[1..33]));
    serde_json::from_str(&json).unwrap()
}

#[test]
fn ed25519_matches_the_first_rfc_8032_vector() {
    let seed = "\"9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60\"";
    let key: ed25519::SecretKey = reload_secret(&serde_json::from_str(seed).unwrap());
    assert_eq!(
        key.public_key().to_string(),
        "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"
    );
    let signature = key.sign(b"");
    assert!(
        signature
            .to_string()
            .starts_with("e5564300c360ac729086e2cc806e828a")
    );
    assert!(key.public_key().verify(b"", &signature).is_ok());
    assert!(key.public_key().verify(MESSAGE, &signature).is_err());
}

#[test]
fn ed25519_batch_fails_on_one_invalid_signature() {
    let keys = [1, 2, 3].map(|seed| ed25519::SecretKey::from_seed(&[seed; 32]));
    let mut items = keys.map(|key| (key.public_key(), key.sign(MESSAGE)));
    let verify_items = |items: &[(_, _)]| {
        ed25519::verify_batch(
            items
                .iter()
                .map(|(key, signature)| (key, MESSAGE, signature)),
        )
    };
    assert!(verify_items(&items).is_ok());
    items[2].1 = items[1].1;
    assert!(verify_items(&items).is_err());
}

#[test]
fn vrf_proof_is_bound_to_key_and_input() {
    let key = vrf::SecretKey::from_seed(&[1; 32]);
    let (proof, output) = reload_secret(&key).prove(MESSAGE);
    assert_eq!(key.public_key().verify(MESSAGE, &proof), Ok(output));
    assert!(key.public_key().verify(b"other", &proof).is_err());
    let other_key = vrf::SecretKey::from_seed(&[2; 32]).public_key();
    assert!(other_key.verify(MESSAGE, &proof).is_err());
}

#[test]
fn vrf_output_without_proof_equals_the_proved_output() {
    for seed in 0..64 {
        let key = vrf::SecretKey::from_seed(&[seed; 32]);
        let input = vec![seed; seed.into()];
        assert_eq!(key.compute_output(&input), key.prove(&input).1);
    }
}

#[test]
fn kes_signature_is_valid_only_in_its_period() {
    let mut key = kes::SecretKey::from_seed(&[1; 32]);
    let public_key = key.public_key();
    for period in [0, 1, 32, kes::PERIOD_COUNT - 1] {
        key.evolve_to(period).unwrap();
        let signature = reload_secret(&key).sign(MESSAGE);
        assert!(public_key.verify(period, MESSAGE, &signature).is_ok());
        assert!(public_key.verify(period, b"other", &signature).is_err());
        assert!(public_key.verify(period + 1, MESSAGE, &signature).is_err());
    }
}

#[test]
fn kes_key_evolves_neither_backwards_nor_past_its_last_period() {
    let mut key = kes::SecretKey::from_seed(&[1; 32]);
    key.evolve_to(5).unwrap();
    for period in [4, kes::PERIOD_COUNT] {
        assert_eq!(
            key.evolve_to(period),
            Err(CryptoError::PeriodOutOfRange {
                period,
                first: 5,
                last: 63
            })
        );
    }
    assert_eq!(key.period(), 5);
}

#[test]
fn corrupt_kes_signatures_and_vrf_proofs_are_rejected_without_panic() {
    let kes_key = kes::SecretKey::from_seed(&[1; 32]);
    let signature = kes_key.sign(MESSAGE);
    for index in 0..signature.0.len() {
        let mut corrupt = signature;
        corrupt.0[index] ^= 0xff;
        assert!(kes_key.public_key().verify(0, MESSAGE, &corrupt).is_err());
    }
    let vrf_key = vrf::SecretKey::from_seed(&[1; 32]);
    let (proof, _) = vrf_key.prove(MESSAGE);
    for index in 0..proof.0.len() {
        let mut corrupt = proof;
        corrupt.0[index] ^= 0xff;
        assert!(vrf_key.public_key().verify(MESSAGE, &corrupt).is_err());
    }
}

#[test]
fn bls_aggregate_needs_exactly_its_signers() {
    let secret_keys = [1, 2, 3].map(|seed| bls::SecretKey::from_seed(&[seed; 32]));
    let keys = secret_keys.each_ref().map(bls::SecretKey::public_key);
    let signatures = secret_keys.map(|key| reload_secret(&key).sign(MESSAGE));
    let aggregate = bls::aggregate(&signatures[..2]).unwrap();
    for key_count in 0..=3 {
        let result = bls::verify_aggregate(&keys[..key_count], MESSAGE, &aggregate);
        assert_eq!(result.is_ok(), key_count == 2);
    }
}

#[test]
fn bls_batch_rejects_invalid_signatures_with_a_valid_sum() {
    let secret_keys = [1, 2].map(|seed| bls::SecretKey::from_seed(&[seed; 32]));
    let keys = secret_keys.each_ref().map(bls::SecretKey::public_key);
    let mut signatures = secret_keys.map(|key| key.sign(MESSAGE));
    assert!(bls::verify_batch(MESSAGE, keys.iter().zip(&signatures)).is_ok());
    assert!(bls::verify_batch(MESSAGE, [(&keys[0], &signatures[0])]).is_ok());
    assert!(bls::verify_batch(MESSAGE, [(&keys[0], &signatures[1])]).is_err());
    signatures.swap(0, 1);
    assert!(bls::verify_batch(MESSAGE, keys.iter().zip(&signatures)).is_err());
}

#[test]
fn bls_identity_is_not_a_public_key() {
    let mut identity = [0; 96];
    identity[0] = 0xc0;
    assert_eq!(
        bls::PublicKey::try_from(&identity[..]),
        Err(CryptoError::InvalidKey)
    );
}
