use surge_ledger::ProtocolVersion;

use super::{FIXED_POINT_ONE, compute_threshold};
use crate::{ChainRule, testing::TestNetwork};

#[test]
fn threshold_matches_the_floating_point_formula() {
    let total_stake = 45_000_000_000_000_000;
    for slots_per_block in [4, 20, 1_000] {
        for stake in [
            total_stake / 100_000,
            total_stake / 600,
            total_stake / 2,
            total_stake,
        ] {
            let exponent =
                (-1.0 / slots_per_block as f64).ln_1p() * stake as f64 / total_stake as f64;
            let actual = compute_threshold(stake, total_stake, slots_per_block) as f64
                / FIXED_POINT_ONE as f64;
            assert!((actual + exponent.exp_m1()).abs() < 1e-15, "stake {stake}");
        }
    }
}

#[test]
fn threshold_is_exact_at_the_extremes() {
    assert_eq!(compute_threshold(0, 100, 20), 0);
    assert_eq!(compute_threshold(0, 0, 20), 0);
    assert!(compute_threshold(u64::MAX, u64::MAX, 4).abs_diff(FIXED_POINT_ONE / 4) < 128);
}

#[test]
fn splitting_stake_does_not_change_the_chance_to_lead() {
    let get_complement = |stake| FIXED_POINT_ONE - compute_threshold(stake, 1_000, 20);
    let split_complement = get_complement(100) * get_complement(300) / FIXED_POINT_ONE;
    assert!(split_complement.abs_diff(get_complement(400)) < 128);
}

#[test]
fn unreduced_vrf_scalar_is_valid_only_before_version_3() {
    /// The group order is 2^252 plus this.
    const ORDER_OFFSET: u128 = 0x14de_f9de_a2f7_9cd6_5812_631a_5cf5_d3ed;
    for version in ProtocolVersion::iter_supported() {
        let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |genesis| {
            genesis.reset_to_version(version)
        });
        let (slot, _, mut leader) = network.find_leader(&network.genesis_block, 0);
        let context = network.genesis_block.praos.context();
        let pool = context
            .stake
            .get_pool(&network.pools[0].genesis_pool.id)
            .unwrap();
        leader.verify(&network.config, context, pool, slot).unwrap();

        let (words, _) = leader.proof.0[48..].as_chunks_mut();
        let (low, carry) = u128::from_le_bytes(words[0]).overflowing_add(ORDER_OFFSET);
        let high = u128::from_le_bytes(words[1]) + (1 << 124) + u128::from(carry);
        words.copy_from_slice(&[low.to_le_bytes(), high.to_le_bytes()]);
        let result = leader.verify(&network.config, context, pool, slot);
        assert_eq!(result.is_ok(), version < ProtocolVersion::V3);
    }
}
