//! The VRF against `amaru-vrf-dalek`, which protocol version 1 was released with.

use rand::prelude::*;
use surge_crypto::vrf;
use vrf_dalek::vrf03::{PublicKey03, SecretKey03, VrfProof03};

#[test]
fn proofs_outputs_and_verdicts_are_equal() {
    let mut generator = StdRng::seed_from_u64(1);
    for _ in 0..2_000 {
        let (seed, input): ([u8; 32], [u8; 40]) = generator.random();
        let (key, reference_key) = (
            vrf::SecretKey::from_seed(&seed),
            SecretKey03::from_bytes(&seed),
        );
        let reference_public_key = PublicKey03::from(&reference_key);
        let expected = VrfProof03::generate(&reference_public_key, &reference_key, &input);
        let (mut proof, output) = key.prove(&input);
        assert_eq!(
            (proof.0, output.0),
            (expected.to_bytes(), expected.proof_to_hash())
        );
        assert_eq!(key.public_key().verify(&input, &proof), Ok(output));

        *proof.0.choose_mut(&mut generator).unwrap() = generator.random();
        let expected = VrfProof03::from_bytes(&proof.0)
            .and_then(|proof| proof.verify(&reference_public_key, &input));
        assert_eq!(
            key.public_key().verify_unreduced(&input, &proof).ok(),
            expected.ok().map(vrf::Output)
        );
    }
}
