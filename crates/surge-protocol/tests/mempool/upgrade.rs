//! Bundles at the boundary between two protocol versions.

use surge_consensus::{ChainRule, testing::TestNetwork, verify_bundles};
use surge_ledger::{
    ParameterProposal, PoolUpdate, ProtocolVersion, StakeAction, verify_transaction,
};

use crate::node::*;

#[test]
fn peers_accept_every_bundle_before_the_first_block_of_version_2() {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |genesis| {
        genesis.reset_to_version(ProtocolVersion::V1)
    });
    let action = StakeAction::UpdatePool {
        pool_id: network.pools[0].genesis_pool.id,
        update: PoolUpdate::Endorsement(ParameterProposal {
            epoch: 2,
            changes: [("protocol_version".into(), 2)].into(),
        }),
    };
    let endorsement = network.begin_payment(0).add_stake_action(action).build(
        &network.genesis.parameters.ledger,
        &network.wallet_address,
        &[&network.wallet_key, &network.pools[0].cold_key],
    );
    let endorsement = verify_transaction(&endorsement.unwrap().bytes).unwrap();
    let builder = network.begin_payment(1).add_collateral(network.funds[2].0);
    let version_2_payment = network.sign_transaction(builder.set_fee_percent(200));
    let get_epoch_start = |epoch| {
        (network.config).get_slot_start(epoch * network.config.consensus.epoch_length_slots)
    };
    for is_upgrade_rolled_back in [false, true] {
        let mut node = TestNode::new(&network);
        node.add_body(&[&endorsement]);
        node.effects.now = get_epoch_start(1);
        node.add_body(&[]);
        node.effects.now = get_epoch_start(2);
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
