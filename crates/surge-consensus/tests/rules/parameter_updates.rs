//! Parameter changes by endorsement on the chain.

use std::sync::Arc;

use surge_consensus::testing::{BlockContent, TestNetwork};
use surge_consensus::*;
use surge_ledger::{
    Epoch, ParameterProposal, PoolUpdate, StakeAction, VerifiedTransaction, verify_transaction,
};

use crate::*;

const OLD_RATE: u64 = 1_000_000;
const NEW_RATE: u64 = 2_000_000;

fn create_network_with_stakes(stakes: &[u64]) -> TestNetwork {
    TestNetwork::with_genesis(ChainRule::Pipelined, stakes, |genesis| {
        genesis.consensus.confirmation_depth = 5;
        genesis.consensus.epoch_length_slots = SHORT_EPOCH_SLOTS;
        genesis.parameters.budget_rate_bytes_s = OLD_RATE;
    })
}

fn create_proposal(epoch: Epoch, rate: u64) -> ParameterProposal {
    let changes = [
        ("budget_rate_bytes_s".into(), rate),
        ("ledger.fee_per_byte".into(), 7),
    ];
    ParameterProposal {
        epoch,
        changes: changes.into(),
    }
}

pub fn sign_action(
    network: &TestNetwork,
    pool: &GeneratedPool,
    fund_index: usize,
    action: StakeAction,
) -> Arc<VerifiedTransaction> {
    let keys = [&network.wallet_key, &pool.cold_key];
    let built = network
        .begin_payment(fund_index)
        .add_stake_action(action)
        .build(
            &network.genesis.parameters.ledger,
            &network.wallet_address,
            &keys,
        );
    verify_transaction(&built.unwrap().bytes).unwrap()
}

/// Returns a block of epoch 0 in which the first pools endorse `proposals`.
pub fn endorse_proposals(
    network: &TestNetwork,
    proposals: &[ParameterProposal],
) -> Arc<AppliedBlock> {
    let endorsements = network.pools.iter().zip(proposals).enumerate();
    let transactions = endorsements.map(|(index, (pool, proposal))| {
        let action = StakeAction::UpdatePool {
            pool_id: pool.genesis_pool.id,
            update: PoolUpdate::Endorsement(proposal.clone()),
        };
        sign_action(network, pool, index, action)
    });
    let content = BlockContent {
        transactions: transactions.collect(),
        ..BlockContent::default()
    };
    network.extend_chain(&network.genesis_block, content)
}

/// Extends the chain by one block in each of `epochs`, and returns the rate in force in each.
/// Every block is restored from its summary, as after a restart.
fn observe_rates(stakes: &[u64], proposals: &[ParameterProposal], epochs: &[Epoch]) -> Vec<u64> {
    let network = create_network_with_stakes(stakes);
    let mut tip = endorse_proposals(&network, proposals);
    let mut rates = Vec::new();
    for epoch in epochs {
        let block = network.extend_chain(&tip, create_empty_content(epoch * SHORT_EPOCH_SLOTS));
        tip = AppliedBlock::restore(&network.config, block.get_summary(), &block.ledger).unwrap();
        let parameters = &tip.praos.context().parameters;
        assert_eq!(
            parameters.ledger.fee_per_byte == 7,
            parameters.budget_rate_bytes_s == NEW_RATE
        );
        rates.push(parameters.budget_rate_bytes_s);
    }
    rates
}

#[test]
fn a_proposal_with_75_percent_of_stake_applies_from_its_epoch() {
    let proposals = vec![create_proposal(3, NEW_RATE); 2];
    assert_eq!(
        observe_rates(&[500, 250, 250], &proposals, &[1, 2, 3, 4]),
        [OLD_RATE, OLD_RATE, NEW_RATE, NEW_RATE]
    );
}

#[test]
fn an_epoch_without_blocks_delays_a_proposal() {
    assert_eq!(
        observe_rates(&[1], &[create_proposal(2, NEW_RATE)], &[2, 3]),
        [OLD_RATE, NEW_RATE]
    );
}

#[test]
fn a_minority_split_late_or_invalid_proposal_has_no_effect() {
    let valid = create_proposal(2, NEW_RATE);
    for (stakes, proposals) in [
        ([749, 251], vec![valid.clone()]),
        ([500, 500], vec![valid, create_proposal(2, NEW_RATE + 1)]),
        ([999, 1], vec![create_proposal(1, NEW_RATE)]),
        ([999, 1], vec![create_proposal(2, 0)]),
    ] {
        assert_eq!(
            observe_rates(&stakes, &proposals, &[1, 2, 3]),
            [OLD_RATE; 3],
            "{proposals:?}"
        );
    }
}

#[test]
fn only_known_parameters_other_than_the_network_id_can_change() {
    for name in [
        "ledger.network_id",
        "ledger",
        "fee_per_byte",
        "max_body_bytes.x",
        "",
    ] {
        let result =
            Parameters::new(ChainRule::Pipelined).apply_changes(&[(name.into(), 1)].into());
        assert!(
            matches!(result, Err(ProposalError::UnknownParameter(_))),
            "{name}"
        );
    }
}

#[test]
fn the_endorsement_of_a_retiring_pool_counts_as_long_as_its_stake() {
    let network = create_network_with_stakes(&[500, 500]);
    let endorsed = endorse_proposals(&network, &vec![create_proposal(2, NEW_RATE); 2]);
    let action = StakeAction::RetirePool {
        pool_id: network.pools[0].genesis_pool.id,
        epoch: 1,
    };
    let content = BlockContent {
        transactions: vec![sign_action(&network, &network.pools[0], 2, action)],
        ..BlockContent::default()
    };
    let mut tip = network.extend_chain(&endorsed, content);
    for epoch in [1, 2] {
        tip = network.extend_chain(&tip, create_empty_content(epoch * SHORT_EPOCH_SLOTS));
    }
    assert_eq!(tip.praos.context().stake.total_stake(), 500);
    assert_eq!(tip.praos.context().parameters.budget_rate_bytes_s, NEW_RATE);
}

#[test]
fn parameters_let_each_lane_carry_the_costliest_transaction() {
    let changes = [
        ("ledger.execution.max_transaction_work".into(), 100_000_000),
        ("work.max_body_ns".into(), 100_000_000),
    ];
    let parameters = Parameters::new(ChainRule::Pipelined);
    let parameters = parameters.apply_changes(&changes.into()).unwrap();
    for name in ["work.max_body_ns", "work.max_eb_ns"] {
        let changes = [(name.into(), 99_999_999)].into();
        let error = parameters.apply_changes(&changes).unwrap_err();
        assert!(error.to_string().contains(name), "{error}");

        let released = parameters.clone().with_version(ProtocolVersion::V3);
        let released = released.apply_changes(&changes).unwrap();
        // A release without version 4 enacts this proposal too.
        let upgraded = released.apply_changes(&[("protocol_version".into(), 4)].into());
        assert_eq!(
            upgraded.unwrap(),
            released.with_version(ProtocolVersion::V4)
        );
    }
}

#[test]
fn proposal_that_activates_version_4_changes_nothing_else() {
    let parameters = Parameters::new(ChainRule::Pipelined).with_version(ProtocolVersion::V3);
    let changes = [
        ("protocol_version".into(), 4),
        ("ledger.fee_per_byte".into(), 45),
    ]
    .into();
    // A release without version 4 has this result in the state of the preceding epoch.
    let upgraded = parameters.apply_changes(&changes).unwrap();
    assert_eq!(upgraded, parameters.with_version(ProtocolVersion::V4));
    assert_eq!(
        upgraded
            .apply_changes(&changes)
            .unwrap()
            .ledger
            .fee_per_byte,
        45
    );
}
