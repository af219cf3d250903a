//! The activation of protocol version 4 by node keys.

use surge_consensus::VersionEndorsement;
use surge_ledger::{
    Address, Credential, Epoch, Output, ParameterProposal, PoolUpdate, StakeAction,
    TEST_NETWORK_ID, TransactionBuilder, Value, VerifiedTransaction, verify_transaction,
};

use crate::{parameter_updates::sign_action, *};

const ACTIVATION_EPOCH: Epoch = 3;

fn create_old_network(version: ProtocolVersion) -> TestNetwork {
    TestNetwork::with_genesis(ChainRule::Pipelined, &STAKES, |genesis| {
        genesis.reset_to_version(version);
        genesis.consensus.confirmation_depth = 5;
        genesis.consensus.epoch_length_slots = SHORT_EPOCH_SLOTS;
        genesis.parameters.ledger.key_deposit = 0;
    })
}

fn create_endorsement(network: &TestNetwork, index: usize) -> VersionEndorsement {
    let pool = &network.pools[index].genesis_pool;
    VersionEndorsement {
        node_key: pool.keys.node_key,
        epoch: ACTIVATION_EPOCH,
    }
}

/// Starts a transaction that registers the account of pool `index`, which needs no witness.
fn begin_registration(network: &TestNetwork, index: usize) -> TransactionBuilder {
    network
        .begin_payment(index)
        .add_stake_action(StakeAction::Register {
            credential: create_endorsement(network, index).get_credential(),
            deposit: None,
        })
}

fn begin_delegation(network: &TestNetwork, index: usize) -> TransactionBuilder {
    let endorsement = create_endorsement(network, index);
    begin_registration(network, index)
        .add_script(endorsement.create_script())
        .add_stake_action(StakeAction::Delegate {
            credential: endorsement.get_credential(),
            pool_id: network.pools[index].genesis_pool.id,
        })
}

fn sign_endorsement(network: &TestNetwork, index: usize) -> Arc<VerifiedTransaction> {
    let builder = begin_delegation(network, index);
    let keys = [&network.wallet_key, &network.pools[index].keys.node_key];
    let built = builder.build(
        &network.genesis.parameters.ledger,
        &network.wallet_address,
        &keys,
    );
    verify_transaction(&built.unwrap().bytes).unwrap()
}

fn sign_endorsements(network: &TestNetwork, pool_count: usize) -> Vec<Arc<VerifiedTransaction>> {
    Vec::from_iter((0..pool_count).map(|index| sign_endorsement(network, index)))
}

/// Applies `transactions` in epoch 1, and returns the version of one block in each of `epochs`.
fn observe_versions(
    network: &TestNetwork,
    transactions: Vec<Arc<VerifiedTransaction>>,
    epochs: [Epoch; 3],
) -> [u16; 3] {
    let content = BlockContent {
        transactions,
        ..create_empty_content(SHORT_EPOCH_SLOTS)
    };
    let mut tip = network.extend_chain(&network.genesis_block, content);
    assert!(!tip.is_void());
    epochs.map(|epoch| {
        let parent = AppliedBlock::restore(
            &network.config,
            tip.get_summary(),
            tip.ledger.iter_outputs(),
        );
        tip = network.extend_chain(
            &parent.unwrap(),
            create_empty_content(epoch * SHORT_EPOCH_SLOTS),
        );
        tip.praos.context().parameters.protocol_version.0
    })
}

#[test]
fn node_keys_of_a_quorum_activate_version_4_at_their_epoch() {
    for version in 1..=3 {
        let network = create_old_network(ProtocolVersion(version));
        // The second chain has no block in the epoch of the count.
        for epochs in [[2, 3, 4], [5, 6, 7]] {
            assert_eq!(
                observe_versions(&network, sign_endorsements(&network, 3), epochs),
                [version, 4, 4]
            );
        }
    }
}

#[test]
fn version_endorsements_count_only_active_stake() {
    let network = create_old_network(ProtocolVersion::V3);
    let credential = create_endorsement(&network, 0).get_credential();
    let owner = Credential::Key(network.wallet_key.public_key().hash());
    let address = Address::new(TEST_NETWORK_ID, owner, Some(credential));
    let delegated = Output::new(&address, &Value::from_coin(2_000_000));
    let mut transactions = sign_endorsements(&network, 2);
    transactions.push(network.sign_transaction(network.begin_payment(9).add_output(delegated)));
    assert_eq!(observe_versions(&network, transactions, [2, 3, 4]), [3; 3]);
}

#[test]
fn version_endorsement_needs_the_signature_of_the_node_key() {
    let network = create_old_network(ProtocolVersion::V3);
    let mut transactions = sign_endorsements(&network, 2);
    transactions.push(network.sign_transaction(begin_registration(&network, 2)));
    assert_eq!(observe_versions(&network, transactions, [2, 3, 4]), [3; 3]);

    let unsigned = begin_delegation(&network, 2);
    let content = BlockContent {
        transactions: vec![network.sign_transaction(unsigned)],
        ..BlockContent::default()
    };
    assert!(
        network
            .extend_chain(&network.genesis_block, content)
            .is_void()
    );
}

#[test]
fn endorsement_of_the_cold_key_overrules_that_of_the_node_key() {
    let network = create_old_network(ProtocolVersion::V3);
    for (epoch, expected) in [(2, [3, 4, 4]), (3, [3; 3]), (Epoch::MAX, [3; 3])] {
        let action = StakeAction::UpdatePool {
            pool_id: network.pools[2].genesis_pool.id,
            update: PoolUpdate::Endorsement(ParameterProposal {
                epoch,
                changes: Default::default(),
            }),
        };
        let mut transactions = sign_endorsements(&network, 3);
        transactions.push(sign_action(&network, &network.pools[2], 9, action));
        assert_eq!(
            observe_versions(&network, transactions, [2, 3, 4]),
            expected
        );
    }
}
