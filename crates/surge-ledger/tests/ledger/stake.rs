//! Accounts, pools, keys and rewards.

use StakeError::*;
use TransactionError::{MissingSignature, RankingBlockOnly, Stake};
use surge_crypto::bls;

use crate::fixture::*;

const DELEGATOR: u8 = 1;
const OPERATOR: u8 = 2;
const POOL: u8 = 50;

fn submit_action(
    chain: &mut Chain,
    signers: &[u8],
    action: StakeAction,
) -> Result<(), TransactionError> {
    chain
        .submit(signers, |builder| builder.add_stake_action(action))
        .map(drop)
}

fn create_pool_registration(parameters: PoolParameters) -> StakeAction {
    StakeAction::RegisterPool {
        pool_id: get_pool_id(POOL),
        parameters,
    }
}

fn create_key_update(proven_pool: u8, key_seed: u8) -> StakeAction {
    let keys = PoolKeyRegistration::new(
        get_pool_id(proven_pool),
        &bls::SecretKey::from_seed(&[key_seed; 32]),
        &create_key(key_seed),
    );
    StakeAction::UpdatePool {
        pool_id: get_pool_id(POOL),
        update: PoolUpdate::Keys(Box::new(keys)),
    }
}

/// Returns a chain on which a new pool has half of all stake, from one delegator.
fn create_chain_with_pool(parameters: PoolParameters) -> Chain {
    let mut chain = Chain::new();
    let result = chain.submit(&[DELEGATOR, OPERATOR, POOL], |builder| {
        builder
            .add_stake_action(create_registration(OPERATOR))
            .add_stake_action(create_registration(DELEGATOR))
            .add_stake_action(create_pool_registration(parameters))
            .add_deposit(500 * ADA)
            .add_stake_action(create_delegation(DELEGATOR, POOL))
            .add_output(create_output(Some(DELEGATOR), 2 * GENESIS_POOL_STAKE))
    });
    result.unwrap();
    chain
}

fn create_default_chain() -> Chain {
    create_chain_with_pool(create_pool_parameters(POOL, OPERATOR))
}

fn fill_fee_pot(chain: &mut Chain, total: Coin) {
    let fee = total - chain.state.get_pots().fees;
    let builder = chain
        .begin_transaction()
        .add_output(create_output(None, FUND_COIN - fee));
    chain
        .apply(&[&builder.build_with_fee(fee, &[&create_key(WALLET)])])
        .unwrap();
}

fn get_rewards(chain: &Chain, seed: u8) -> Coin {
    chain
        .state
        .get_account(&get_credential(seed))
        .unwrap()
        .rewards
}

fn get_pool(chain: &Chain) -> PoolStatus {
    chain.state.get_pool(&get_pool_id(POOL)).unwrap()
}

#[test]
fn stake_actions_are_valid_only_in_ranking_blocks() {
    let chain = Chain::new();
    let transaction = chain.sign(
        chain
            .begin_transaction()
            .add_stake_action(create_registration(WALLET)),
        &[],
    );
    assert_error!(
        chain
            .begin_batch(Lane::Endorser)
            .apply(&verify_transaction(&transaction.bytes).unwrap()),
        RankingBlockOnly
    );
    assert_error!(
        chain
            .state
            .apply_diff(&chain.clone().apply(&[&transaction]).unwrap()),
        RankingBlockOnly
    );
}

#[test]
fn every_action_needs_the_signature_of_its_subject() {
    let chain = create_default_chain();
    let pool_id = get_pool_id(POOL);
    let proposal = ParameterProposal {
        epoch: 2,
        changes: Default::default(),
    };
    for (signer, action) in [
        (9, create_registration(9)),
        (DELEGATOR, create_delegation(DELEGATOR, GENESIS_POOLS[0])),
        (
            DELEGATOR,
            StakeAction::Withdraw {
                address: get_reward_address(DELEGATOR),
                amount: 0,
            },
        ),
        (
            DELEGATOR,
            StakeAction::Deregister {
                credential: get_credential(DELEGATOR),
                refund: Some(2 * ADA),
            },
        ),
        (
            POOL,
            create_pool_registration(create_pool_parameters(POOL, 9)),
        ),
        (POOL, create_key_update(POOL, 60)),
        (
            POOL,
            StakeAction::UpdatePool {
                pool_id,
                update: PoolUpdate::Endorsement(proposal),
            },
        ),
        (POOL, StakeAction::RetirePool { pool_id, epoch: 1 }),
    ] {
        assert_eq!(
            submit_action(&mut chain.clone(), &[], action.clone()),
            Err(MissingSignature(get_credential(signer).hash()))
        );
        assert_eq!(submit_action(&mut chain.clone(), &[signer], action), Ok(()));
    }
    let with_owner = PoolParameters {
        owners: vec![get_credential(DELEGATOR).hash()],
        ..create_pool_parameters(POOL, OPERATOR)
    };
    assert_error!(
        submit_action(
            &mut chain.clone(),
            &[POOL],
            create_pool_registration(with_owner)
        ),
        MissingSignature(_)
    );
}

#[test]
fn invalid_certificates_are_rejected() {
    let mut chain = create_default_chain();
    let mut submit = |action| submit_action(&mut chain, &[DELEGATOR, POOL, 9], action);
    assert_error!(
        submit(create_registration(DELEGATOR)),
        Stake(AccountAlreadyRegistered(_))
    );
    assert_error!(
        submit(StakeAction::Register {
            credential: get_credential(9),
            deposit: Some(1)
        }),
        Stake(WrongDeposit { .. })
    );
    assert_error!(
        submit(StakeAction::Deregister {
            credential: get_credential(DELEGATOR),
            refund: Some(3 * ADA)
        }),
        Stake(WrongDeposit { .. })
    );
    assert_error!(
        submit(create_delegation(9, POOL)),
        Stake(AccountNotRegistered(_))
    );
    assert_error!(
        submit(create_delegation(DELEGATOR, 9)),
        Stake(PoolNotRegistered(_))
    );
    assert_error!(
        submit(create_pool_registration(PoolParameters {
            cost: ADA - 1,
            ..create_pool_parameters(POOL, 9)
        })),
        Stake(PoolCostTooLow { .. })
    );
    assert_error!(
        submit(create_pool_registration(create_pool_parameters(
            GENESIS_POOLS[0],
            9
        ))),
        Stake(DuplicateKey {
            key_name: "VRF key",
            ..
        })
    );
    for epoch in [0, 19] {
        assert_error!(
            submit(StakeAction::RetirePool {
                pool_id: get_pool_id(POOL),
                epoch
            }),
            Stake(WrongRetirementEpoch { .. })
        );
    }
}

#[test]
fn keys_need_a_proof_for_this_pool_and_belong_to_one_pool() {
    let mut chain = create_default_chain();
    let other = GENESIS_POOLS[0];
    assert_error!(
        submit_action(&mut chain, &[POOL], create_key_update(other, other)),
        Stake(InvalidPossessionProof { .. })
    );
    assert_error!(
        submit_action(&mut chain, &[POOL], create_key_update(POOL, other)),
        Stake(DuplicateKey { .. })
    );
    assert_error!(
        chain.submit(&[POOL], |builder| builder
            .add_stake_action(create_key_update(POOL, 60))
            .pad_to(0)),
        Stake(KeyRegistrationTooSmall { .. })
    );
    assert_eq!(get_pool(&chain).live.voting_key, None);
    for seed in [60, 61] {
        submit_action(&mut chain, &[POOL], create_key_update(POOL, seed)).unwrap();
        assert_eq!(
            get_pool(&chain).live.voting_key,
            Some(bls::SecretKey::from_seed(&[seed; 32]).public_key())
        );
        assert_eq!(
            get_pool(&chain).live.node_key,
            Some(create_key(seed).public_key())
        );
    }
}

#[test]
fn fees_are_split_by_stake_blocks_cost_and_margin() {
    let mut chain = create_default_chain();
    fill_fee_pot(&mut chain, 202 * ADA);
    // The pool has 1/2 of the stake and 4/5 of the blocks; the first genesis pool has 1/4 and 1/5.
    chain.finish_epoch(&[POOL, POOL, POOL, POOL, GENESIS_POOLS[0]]);
    assert_eq!(get_rewards(&chain, OPERATOR), 11 * ADA);
    // The reward per lovelace is rounded down.
    assert_eq!(get_rewards(&chain, DELEGATOR), 90 * ADA - 1);
    assert_eq!(
        GENESIS_POOLS.map(|seed| get_rewards(&chain, seed)),
        [202 * ADA / 5, 0]
    );
    assert_eq!(chain.state.get_pots().fees, 101 * ADA - 202 * ADA / 5);
}

#[test]
fn an_unmet_pledge_earns_nothing() {
    for (pledge, has_rewards) in [
        (2 * GENESIS_POOL_STAKE, true),
        (2 * GENESIS_POOL_STAKE + 1, false),
    ] {
        let owners = vec![get_credential(DELEGATOR).hash()];
        let mut chain = create_chain_with_pool(PoolParameters {
            pledge,
            owners,
            ..create_pool_parameters(POOL, OPERATOR)
        });
        chain.finish_epoch(&[POOL]);
        assert_eq!(chain.state.get_pots().rewards > 0, has_rewards);
    }
}

#[test]
fn rewards_survive_stake_changes_and_are_withdrawn_whole_and_once() {
    let mut chain = create_default_chain();
    fill_fee_pot(&mut chain, 202 * ADA);
    chain.finish_epoch(&[POOL]);
    let balance = get_rewards(&chain, DELEGATOR);
    chain
        .submit(&[], |builder| {
            builder.add_output(create_output(Some(DELEGATOR), 777 * ADA))
        })
        .unwrap();
    assert_eq!(get_rewards(&chain, DELEGATOR), balance);
    let mut submit = |action| submit_action(&mut chain, &[DELEGATOR], action);
    submit(create_delegation(DELEGATOR, GENESIS_POOLS[0])).unwrap();
    let create_withdrawal = |amount| StakeAction::Withdraw {
        address: get_reward_address(DELEGATOR),
        amount,
    };
    let deregistration = StakeAction::Deregister {
        credential: get_credential(DELEGATOR),
        refund: Some(2 * ADA),
    };
    assert_error!(
        submit(deregistration.clone()),
        Stake(RewardsNotWithdrawn { .. })
    );
    assert_error!(
        submit(create_withdrawal(balance + 1)),
        Stake(WrongWithdrawal { .. })
    );
    submit(create_withdrawal(balance)).unwrap();
    assert_error!(
        submit(create_withdrawal(balance)),
        Stake(WrongWithdrawal { expected: 0, .. })
    );
    submit(deregistration).unwrap();
    assert_eq!(
        chain
            .state
            .get_pool(&get_pool_id(GENESIS_POOLS[0]))
            .unwrap()
            .live
            .stake,
        GENESIS_POOL_STAKE
    );
}

#[test]
fn a_second_registration_cancels_retirement_and_applies_at_the_next_epoch() {
    let mut chain = create_default_chain();
    submit_action(
        &mut chain,
        &[POOL],
        StakeAction::RetirePool {
            pool_id: get_pool_id(POOL),
            epoch: 1,
        },
    )
    .unwrap();
    let parameters = create_pool_parameters(POOL + 1, DELEGATOR);
    submit_action(
        &mut chain,
        &[POOL],
        create_pool_registration(parameters.clone()),
    )
    .unwrap();
    assert_ne!(get_pool(&chain).parameters, parameters);
    chain.finish_epoch(&[]);
    assert_eq!(get_pool(&chain).parameters, parameters);
}

#[test]
fn retirement_refunds_the_deposit_even_if_its_epoch_has_no_block() {
    let mut chain = create_default_chain();
    submit_action(
        &mut chain,
        &[POOL],
        StakeAction::RetirePool {
            pool_id: get_pool_id(POOL),
            epoch: 2,
        },
    )
    .unwrap();
    chain.finish_epoch(&[]);
    assert_eq!(chain.state.get_pool_stakes().len(), 3);
    chain.state = chain.state.begin_epoch(5);
    assert_eq!(chain.state.get_pool_stakes().len(), 2);
    assert_eq!(get_rewards(&chain, OPERATOR), 500 * ADA);
}

#[test]
fn a_withdrawal_that_covers_its_own_fee_still_needs_an_input() {
    let action = StakeAction::Withdraw {
        address: get_reward_address(DELEGATOR),
        amount: 100 * ADA,
    };
    let builder = TransactionBuilder::new().add_stake_action(action);
    assert_error!(
        builder.balance(&LedgerParameters::default(), &get_address(None), 1),
        BuildError::NoInputs
    );
}
