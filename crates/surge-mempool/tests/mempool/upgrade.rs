//! Bundles at the boundary between two protocol versions.

use std::sync::Arc;

use surge_consensus::{ChainRule, Timestamp, testing::TestNetwork, verify_bundles};
use surge_ledger::{
    ParameterProposal, PoolUpdate, ProtocolVersion, StakeAction, VerifiedTransaction,
    verify_transaction,
};

use crate::node::*;

/// Returns the only pool's endorsement of `version` from epoch 2.
fn endorse_version(network: &TestNetwork, version: u64) -> Arc<VerifiedTransaction> {
    let action = StakeAction::UpdatePool {
        pool_id: network.pools[0].genesis_pool.id,
        update: PoolUpdate::Endorsement(ParameterProposal {
            epoch: 2,
            changes: [("protocol_version".into(), version)].into(),
        }),
    };
    let endorsement = network.begin_payment(0).add_stake_action(action).build(
        &network.genesis.parameters.ledger,
        &network.wallet_address,
        &[&network.wallet_key, &network.pools[0].cold_key],
    );
    verify_transaction(&endorsement.unwrap().bytes).unwrap()
}

fn get_epoch_start(network: &TestNetwork, epoch: u64) -> Timestamp {
    (network.config).get_slot_start(epoch * network.config.consensus.epoch_length_slots)
}

#[test]
fn peers_accept_every_bundle_before_the_first_block_of_version_2() {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |genesis| {
        genesis.reset_to_version(ProtocolVersion::V1)
    });
    let endorsement = endorse_version(&network, 2);
    let builder = network.begin_payment(1).add_collateral(network.funds[2].0);
    let version_2_payment = network.sign_transaction(builder.set_fee_percent(200));
    for is_upgrade_rolled_back in [false, true] {
        let mut node = TestNode::new(&network);
        node.add_body(&[&endorsement]);
        node.effects.now = get_epoch_start(&network, 1);
        node.add_body(&[]);
        node.effects.now = get_epoch_start(&network, 2);
        node.submit_transaction(&version_2_payment).unwrap();
        if is_upgrade_rolled_back {
            node.roll_back_chain();
        }
        node.advance_seconds(1);
        for sealed in &node.sealed {
            verify_bundles(&network.config, std::slice::from_ref(&sealed.bundle))
                .remove(0)
                .unwrap();
        }
        assert_eq!(node.sealed.is_empty(), is_upgrade_rolled_back);
        assert_eq!(
            node.get_expiry(&version_2_payment).is_some(),
            is_upgrade_rolled_back
        );
    }
}

#[test]
fn plutus_v1_is_admitted_and_bundled_from_the_first_slot_of_version_5() {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |genesis| {
        genesis.reset_to_version(ProtocolVersion::V4)
    });
    let (mut node, mint) = (TestNode::new(&network), network.create_plutus_v1_mint(1));
    node.add_body(&[&endorse_version(&network, 5)]);
    node.effects.now = get_epoch_start(&network, 1);
    node.add_body(&[]);
    let error = node.submit_transaction(&mint).unwrap_err();
    assert!(
        error
            .to_string()
            .contains("Plutus V1 needs protocol version 5"),
        "{error}"
    );

    node.effects.now = get_epoch_start(&network, 2);
    node.submit_transaction(&mint).unwrap();
    node.advance_seconds(1);
    assert_eq!(node.sealed[0].transactions[0].id(), mint.id());
    node.add_body(&[&mint]);
}
