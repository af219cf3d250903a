//! Compares a pool's keys with its registration on the chain.

use surge_consensus::{ChainConfig, PoolKeys, PraosState};
use surge_crypto::ed25519;
use surge_ledger::Slot;

use super::Problem;

/// Returns why the chain of `praos` would reject what the pool signs at `slot`.
pub(super) fn check_credentials(
    config: &ChainConfig,
    praos: &PraosState,
    slot: Slot,
    node_key: ed25519::PublicKey,
    keys: &PoolKeys,
) -> Vec<Problem> {
    let Some(context) = praos.get_epoch_context(config, slot) else {
        return Vec::new();
    };
    let Some(pool) = context
        .stake
        .get_pool(&keys.pool_id)
        .filter(|pool| pool.stake > 0)
    else {
        return vec![Problem::PoolInactive];
    };
    let certificate = &keys.operational_certificate;
    let (actual, minimum) = (certificate.counter, praos.get_counter(&keys.pool_id));
    let has_voting_key = keys
        .voting_keys
        .iter()
        .any(|key| Some(key.public_key()) == pool.voting_key);
    let evolution = certificate.get_evolution(config, slot);
    let checks = [
        (
            keys.vrf.public_key().hash() == pool.vrf_key_hash,
            Problem::VrfKeyMismatch,
        ),
        (has_voting_key, Problem::VotingKeyMismatch),
        (pool.node_key == Some(node_key), Problem::NodeKeyMismatch),
        (
            evolution.is_ok_and(|evolution| evolution >= keys.kes.period()),
            Problem::KesPeriodInvalid,
        ),
        (
            actual >= minimum,
            Problem::CertificateRevoked { actual, minimum },
        ),
    ];
    checks
        .into_iter()
        .filter_map(|(is_valid, problem)| (!is_valid).then_some(problem))
        .collect()
}
