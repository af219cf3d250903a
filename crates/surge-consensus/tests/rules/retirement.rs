//! Epochs for which the ledger has no stake.

use surge_consensus::generate_pool;
use surge_ledger::{
    Address, Credential, Output, PoolParameters, RewardAddress, StakeAction, TEST_NETWORK_ID,
    Value, verify_transaction,
};

use crate::{parameter_updates::sign_action, *};

/// Returns the first block of epoch 1, at whose start every pool has retired.
fn retire_all_pools(version: ProtocolVersion) -> (TestNetwork, Arc<AppliedBlock>) {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &STAKES, |genesis| {
        genesis.reset_to_version(version);
        genesis.consensus.confirmation_depth = 5;
        genesis.consensus.epoch_length_slots = SHORT_EPOCH_SLOTS;
        let ledger = &mut genesis.parameters.ledger;
        (
            ledger.pool_deposit,
            ledger.key_deposit,
            ledger.min_pool_cost,
        ) = (0, 0, 0);
    });
    let retirements = network.pools.iter().enumerate().map(|(index, pool)| {
        let pool_id = pool.genesis_pool.id;
        sign_action(
            &network,
            pool,
            index,
            StakeAction::RetirePool { pool_id, epoch: 1 },
        )
    });
    let content = BlockContent {
        transactions: retirements.collect(),
        ..BlockContent::default()
    };
    let parent = network.extend_chain(&network.genesis_block, content);
    let tip = network.extend_chain(&parent, create_empty_content(SHORT_EPOCH_SLOTS));
    assert_eq!(tip.ledger.get_pool_stakes(), []);
    (network, tip)
}

#[test]
fn chain_continues_after_every_pool_has_retired() {
    let (network, mut tip) = retire_all_pools(ProtocolVersion::V4);
    let config = &network.config;
    let get_active_pools = |tip: &AppliedBlock, epoch| {
        let context = tip
            .praos
            .get_epoch_context(config, epoch * SHORT_EPOCH_SLOTS);
        context.unwrap().stake.pools().to_vec()
    };
    for epoch in 2..=3 {
        assert_eq!(
            get_active_pools(&tip, epoch),
            network.genesis_block.ledger.get_pool_stakes()
        );
        let block = network.extend_chain(&tip, create_empty_content(epoch * SHORT_EPOCH_SLOTS));
        tip = AppliedBlock::restore(config, block.get_summary(), &block.ledger).unwrap();
    }

    let successor = generate_pool(&[99; 32], 0);
    let pool_id = successor.genesis_pool.id;
    let (network_id, credential) = (TEST_NETWORK_ID, Credential::Key(pool_id.0));
    let parameters = PoolParameters::new(
        successor.genesis_pool.vrf_key_hash,
        RewardAddress {
            network_id,
            credential,
        },
    );
    let address = Address::new(network_id, credential, Some(credential));
    let registration = network
        .begin_payment(9)
        .add_stake_action(StakeAction::RegisterPool {
            pool_id,
            parameters,
        })
        .add_stake_action(StakeAction::Register {
            credential,
            deposit: Some(0),
        })
        .add_stake_action(StakeAction::Delegate {
            credential,
            pool_id,
        })
        .add_output(Output::new(&address, &Value::from_coin(2_000_000)))
        .build(
            &network.genesis.parameters.ledger,
            &network.wallet_address,
            &[&network.wallet_key, &successor.cold_key],
        );
    let content = BlockContent {
        transactions: vec![verify_transaction(&registration.unwrap().bytes).unwrap()],
        ..BlockContent::default()
    };
    tip = network.extend_chain(&tip, content);
    tip = network.extend_chain(&tip, create_empty_content(4 * SHORT_EPOCH_SLOTS));
    let active_pools = get_active_pools(&tip, 5);
    assert!(active_pools.iter().map(|pool| pool.id).eq([pool_id]));
}

#[test]
fn version_3_keeps_a_snapshot_without_stake() {
    let (_, tip) = retire_all_pools(ProtocolVersion::V3);
    assert_eq!(tip.praos.get_committee(2).unwrap().total_stake(), 0);
}
