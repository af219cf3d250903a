//! Praos leader election: a pool leads a slot when its VRF output is below a threshold that
//! grows with its stake.

use minicbor::{CborLen, Decode, Encode};
use surge_crypto::{Hash32, vrf};
use surge_ledger::{Coin, PoolId, PoolStake, Slot};

use crate::{ChainConfig, EpochContext, HeaderError};

/// The number 1 in the unsigned fixed-point format with 64 fractional bits.
const FIXED_POINT_ONE: u128 = 1 << 64;

/// Proves that a pool leads a slot.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct LeaderProof {
    /// The key whose hash the pool registered.
    #[n(0)]
    pub vrf_key: vrf::PublicKey,
    /// VRF proof on the epoch nonce and the slot.
    #[n(1)]
    pub proof: vrf::Proof,
    /// Hash of the VRF output. It breaks ties between forks and feeds the epoch nonce.
    ///
    /// Its hash domain differs from that of the election, whose winners have small values in
    /// inverse proportion to their stake.
    #[n(2)]
    pub randomness: Hash32,
}

impl LeaderProof {
    /// Replaces the VRF proof for `slot` with one that depends on `entropy`, and so does the block's hash.
    pub fn randomize_proof(
        &mut self,
        context: &EpochContext,
        key: &vrf::SecretKey,
        slot: Slot,
        entropy: [u8; 32],
    ) {
        let input = compute_vrf_input(context, slot);
        self.proof = key.prove_with_entropy(input.as_ref(), &entropy).0;
    }

    pub(crate) fn verify(
        &self,
        config: &ChainConfig,
        context: &EpochContext,
        pool: &PoolStake,
        slot: Slot,
    ) -> Result<(), HeaderError> {
        ensure!(
            self.vrf_key.hash() == pool.vrf_key_hash,
            HeaderError::UnregisteredVrfKey(pool.id)
        );
        let verify_proof = match context.parameters.rules().has_strict_vrf_proofs {
            true => vrf::PublicKey::verify,
            false => vrf::PublicKey::verify_unreduced,
        };
        let input = compute_vrf_input(context, slot);
        let output = verify_proof(&self.vrf_key, input.as_ref(), &self.proof)
            .map_err(|_| HeaderError::InvalidVrfProof)?;
        ensure!(
            compute_randomness(&output) == self.randomness,
            HeaderError::InvalidVrfProof
        );
        ensure!(
            is_below_threshold(config, context, pool, &output),
            HeaderError::NotLeader {
                pool_id: pool.id,
                slot
            }
        );
        Ok(())
    }
}

/// Returns the proof that `pool_id` leads `slot`, if it does and `key` is its registered key.
pub fn evaluate_leadership(
    config: &ChainConfig,
    context: &EpochContext,
    pool_id: &PoolId,
    key: &vrf::SecretKey,
    slot: Slot,
) -> Option<LeaderProof> {
    let pool = context.stake.get_pool(pool_id)?;
    let input = compute_vrf_input(context, slot);
    let output = key.compute_output(input.as_ref());
    let vrf_key = key.public_key();
    let is_leader =
        is_below_threshold(config, context, pool, &output) && vrf_key.hash() == pool.vrf_key_hash;
    is_leader.then(|| LeaderProof {
        vrf_key,
        proof: key.prove(input.as_ref()).0,
        randomness: compute_randomness(&output),
    })
}

fn compute_vrf_input(context: &EpochContext, slot: Slot) -> Hash32 {
    Hash32::digest_parts(
        "surge/vrf/input",
        &[context.nonce.as_ref(), &slot.to_be_bytes()],
    )
}

fn compute_randomness(output: &vrf::Output) -> Hash32 {
    Hash32::digest_parts("surge/vrf/randomness", &[&output.0])
}

fn is_below_threshold(
    config: &ChainConfig,
    context: &EpochContext,
    pool: &PoolStake,
    output: &vrf::Output,
) -> bool {
    let digest = Hash32::digest_parts("surge/vrf/election", &[&output.0]);
    let value = digest
        .0
        .first_chunk()
        .copied()
        .map_or(u64::MAX, u64::from_be_bytes);
    let total_stake = context.stake.total_stake();
    let slots_per_election = config
        .get_timing(&context.parameters)
        .get_slots_per_election();
    u128::from(value) < compute_threshold(pool.stake, total_stake, slots_per_election)
}

/// Returns `1 - (1 - f)^σ` in fixed point, for `f = 1 / slots_per_election` and
/// `σ = stake / total_stake`.
///
/// The checks of the timing ensure `slots_per_election >= 4`, so every operand is below 1 and no product
/// overflows. Each series has at most 32 terms, so the error is below 2⁻⁵⁷.
#[allow(clippy::arithmetic_side_effects)]
fn compute_threshold(stake: Coin, total_stake: Coin, slots_per_election: u64) -> u128 {
    // -ln(1 - f) = f + f²/2 + f³/3 + ...
    let mut logarithm = 0;
    let mut power = FIXED_POINT_ONE / u128::from(slots_per_election);
    let mut order = 1;
    while power > 0 {
        logarithm += power / order;
        power /= u128::from(slots_per_election);
        order += 1;
    }
    let exponent = logarithm * u128::from(stake) / u128::from(total_stake.max(1));

    // 1 - exp(-x) = x - x²/2! + x³/3! - ...
    let mut threshold = 0;
    let mut term = exponent;
    let mut order = 1;
    while term > 0 {
        threshold = if order % 2 == 1 {
            threshold + term
        } else {
            threshold - term
        };
        order += 1;
        term = term * exponent / FIXED_POINT_ONE / order;
    }
    threshold
}

#[cfg(test)]
mod tests;
