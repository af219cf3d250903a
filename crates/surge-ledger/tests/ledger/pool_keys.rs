//! The keys that a pool may register from protocol version 4.

use surge_crypto::{Hash32, bls, codec, ed25519};

use crate::fixture::*;

/// The seed of a genesis pool, and of its initial keys.
const POOL: u8 = GENESIS_POOLS[0];

fn create_vrf_registration(key_seed: u8) -> StakeAction {
    StakeAction::RegisterPool {
        pool_id: get_pool_id(POOL),
        parameters: create_pool_parameters(key_seed, POOL),
    }
}

fn create_key_update(voting_seed: u8, node_seed: u8) -> StakeAction {
    let (pool_id, voting_key) = (
        get_pool_id(POOL),
        bls::SecretKey::from_seed(&[voting_seed; 32]),
    );
    let keys = PoolKeyRegistration::new(pool_id, &voting_key, &create_key(node_seed));
    StakeAction::UpdatePool {
        pool_id,
        update: PoolUpdate::Keys(Box::new(keys)),
    }
}

/// Applies `action`, and restores the state from its encoded summary, as a restart does.
fn submit_action(chain: &mut Chain, action: StakeAction) -> Result<(), TransactionError> {
    let deposit = match chain.state.get_pool(&get_pool_id(POOL)) {
        Some(_) => 0,
        None => chain.parameters.pool_deposit,
    };
    chain.submit(&[POOL], |builder| {
        builder.add_stake_action(action).add_deposit(deposit)
    })?;
    let summary = codec::decode(&codec::encode(&chain.state.get_summary())).unwrap();
    chain.state = LedgerState::restore(summary, chain.state.iter_outputs()).unwrap();
    Ok(())
}

fn register_keys(chain: &mut Chain, key_seed: u8) {
    submit_action(chain, create_vrf_registration(key_seed)).unwrap();
    submit_action(chain, create_key_update(key_seed, key_seed)).unwrap();
}

fn retire_pool(chain: &mut Chain) {
    let (pool_id, epoch) = (get_pool_id(POOL), chain.epoch + 1);
    submit_action(chain, StakeAction::RetirePool { pool_id, epoch }).unwrap();
    chain.finish_epoch(&[]);
    assert_eq!(chain.state.get_pool(&pool_id), None);
}

fn assert_replaced(chain: &mut Chain, action: StakeAction) {
    let error = submit_action(chain, action).expect_err("a replaced key is registered again");
    assert!(error.to_string().contains("has replaced"), "{error}");
}

#[test]
fn update_that_was_signed_before_a_recovery_does_not_register_the_replaced_keys() {
    let mut chain = Chain::new();
    register_keys(&mut chain, 1);
    // The recovered VRF key is pending at first, and current after the epoch transition.
    for _ in 0..2 {
        assert_replaced(&mut chain, create_vrf_registration(POOL));
        assert_replaced(&mut chain, create_key_update(9, POOL));
        register_keys(&mut chain, 1);
        chain.finish_epoch(&[]);
    }
}

#[test]
fn second_recovery_in_one_epoch_replaces_the_pending_vrf_key() {
    let mut chain = Chain::new();
    register_keys(&mut chain, 1);
    register_keys(&mut chain, 2);
    assert_replaced(&mut chain, create_vrf_registration(1));
    assert_replaced(&mut chain, create_vrf_registration(POOL));
}

#[test]
fn retired_pool_registers_its_last_keys_but_no_replaced_ones() {
    let mut chain = Chain::new();
    register_keys(&mut chain, 1);
    retire_pool(&mut chain);
    assert_replaced(&mut chain, create_vrf_registration(POOL));
    register_keys(&mut chain, 1);
}

#[test]
fn recovery_after_a_retirement_replaces_the_last_keys() {
    let mut chain = Chain::new();
    retire_pool(&mut chain);
    register_keys(&mut chain, 1);
    assert_replaced(&mut chain, create_vrf_registration(POOL));
    assert_replaced(&mut chain, create_key_update(9, POOL));
}

#[test]
fn only_further_replacements_evict_a_replaced_key() {
    let mut chain = Chain::new();
    for key_seed in 1..=7 {
        register_keys(&mut chain, key_seed);
        register_keys(&mut chain, key_seed);
        submit_action(&mut chain, create_key_update(20 + key_seed, key_seed)).unwrap();
    }
    assert_replaced(&mut chain, create_vrf_registration(POOL));
    assert_replaced(&mut chain, create_key_update(9, POOL));
    register_keys(&mut chain, 8);
    register_keys(&mut chain, POOL);
}

#[test]
fn version_3_permits_replaced_keys_and_version_4_starts_from_the_registered_ones() {
    let mut chain = Chain::new().with_version(ProtocolVersion::V3);
    for key_seed in [1, POOL, 2] {
        register_keys(&mut chain, key_seed);
    }
    let mut chain = chain.with_version(ProtocolVersion::V4);
    register_keys(&mut chain, 3);
    assert_replaced(&mut chain, create_vrf_registration(2));
    assert_replaced(&mut chain, create_key_update(9, 2));
}

#[test]
fn node_key_of_small_order_is_refused() {
    let pool_seed = GENESIS_POOLS[0];
    let (pool_id, voting_secret) = (get_pool_id(pool_seed), bls::SecretKey::from_seed(&[60; 32]));
    // The identity point and a zero scalar are that point's signature on every message.
    let node_key = ed25519::PublicKey(std::array::from_fn(|index| u8::from(index == 0)));
    let node_key_proof = ed25519::Signature(std::array::from_fn(|index| u8::from(index == 0)));
    let voting_key = voting_secret.public_key();
    let message = Hash32::digest_parts(
        "surge/pool-key-possession/v1",
        &[pool_id.0.as_ref(), &voting_key.to_bytes(), &node_key.0],
    );
    let update = PoolUpdate::Keys(Box::new(PoolKeyRegistration {
        voting_key,
        voting_key_proof: voting_secret.sign(message.as_ref()),
        node_key,
        node_key_proof,
    }));
    let submit_update = |version| {
        let update = update.clone();
        Chain::new()
            .with_version(version)
            .submit(&[pool_seed], |builder| {
                builder.add_stake_action(StakeAction::UpdatePool { pool_id, update })
            })
    };
    submit_update(ProtocolVersion::V3).unwrap();
    let error = submit_update(ProtocolVersion::V4).map(drop).unwrap_err();
    assert!(error.to_string().contains("node key"), "{error}");
}
