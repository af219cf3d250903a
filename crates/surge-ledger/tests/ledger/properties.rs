//! Seeded random histories, checked against a plain map of the UTxO set.

use std::collections::BTreeMap;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use surge_crypto::codec;

use crate::fixture::*;

const SEED_COUNT: u64 = 24;
const ACCOUNTS: [u8; 4] = [1, 2, 3, GENESIS_POOLS[0]];
const POOLS: [u8; 3] = [50, 51, GENESIS_POOLS[0]];

pub fn sum_supply(state: &LedgerState) -> Coin {
    let Pots {
        fees,
        deposits,
        rewards,
    } = state.get_pots();
    state
        .iter_outputs()
        .map(|(_, output)| output.coin())
        .sum::<Coin>()
        + fees
        + deposits
        + rewards
}

/// A chain with the UTxO set that it is expected to have.
#[derive(Clone)]
struct Model {
    chain: Chain,
    outputs: BTreeMap<OutputReference, Output>,
}

impl Model {
    fn new() -> Self {
        Self {
            chain: Chain::new(),
            outputs: create_genesis().iter_outputs().collect(),
        }
    }

    fn create_payment(&self, generator: &mut ChaCha8Rng) -> TransactionBuilder {
        let large = self
            .outputs
            .iter()
            .filter(|(_, output)| output.coin() > 2_000 * ADA)
            .choose(generator)
            .unwrap();
        let other = self.outputs.iter().choose(generator).unwrap();
        let script = create_script(WALLET);
        TransactionBuilder::new()
            .add_input(*large.0, large.1)
            .add_input(*other.0, other.1)
            .add_output(create_output(
                ACCOUNTS.choose(generator).copied(),
                generator.random_range(ADA..1_000 * ADA),
            ))
            .mint_asset(get_asset(&script), generator.random_range(1..100))
            .add_script(script)
            .set_fee_percent(generator.random_range(100..5_000))
    }

    /// Adds a stake action that may be invalid.
    fn create_stake_transaction(&self, generator: &mut ChaCha8Rng) -> BuiltTransaction {
        let (account, pool) = (
            *ACCOUNTS.choose(generator).unwrap(),
            *POOLS.choose(generator).unwrap(),
        );
        let (credential, pool_id) = (get_credential(account), get_pool_id(pool));
        let mut builder = self.create_payment(generator);
        let action = match generator.random_range(0..8) {
            0 | 1 => create_registration(account),
            2 | 3 => create_delegation(account, pool),
            4 => StakeAction::Deregister {
                credential,
                refund: Some(2 * ADA),
            },
            5 => StakeAction::Withdraw {
                address: get_reward_address(account),
                amount: self
                    .chain
                    .state
                    .get_account(&credential)
                    .map_or(0, |status| status.rewards),
            },
            6 => StakeAction::RetirePool {
                pool_id,
                epoch: self.chain.epoch + 2,
            },
            _ => {
                builder = builder
                    .add_deposit(self.chain.state.get_pool(&pool_id).map_or(500 * ADA, |_| 0));
                StakeAction::RegisterPool {
                    pool_id,
                    parameters: create_pool_parameters(pool, account),
                }
            }
        };
        self.chain
            .sign(builder.add_stake_action(action), &[account, pool])
    }

    /// Applies one batch of random transactions and returns those that were valid.
    fn extend(&mut self, generator: &mut ChaCha8Rng, lane: Lane) -> Vec<BuiltTransaction> {
        let mut batch = self.chain.begin_batch(lane);
        let mut applied = Vec::new();
        for _ in 0..generator.random_range(0..10) {
            let is_payment = generator.random();
            let built = if is_payment {
                self.chain.sign(self.create_payment(generator), &[])
            } else {
                self.create_stake_transaction(generator)
            };
            let transaction = verify_transaction(&built.bytes).unwrap();
            if let Err(error) = batch.apply(&transaction) {
                assert!(!is_payment, "{error}");
                continue;
            }
            self.outputs
                .retain(|reference, _| !transaction.inputs().contains(reference));
            self.outputs.extend(built.outputs.clone());
            applied.push(built);
        }
        self.chain.state = batch.finish().0;
        applied
    }

    fn check_invariants(&self) {
        let state = &self.chain.state;
        assert!(state.iter_outputs().eq(self.outputs.clone()));
        assert_eq!(sum_supply(state), 64 * FUND_COIN);
        let accounts: Vec<_> = ACCOUNTS
            .map(get_credential)
            .into_iter()
            .filter_map(|credential| Some((credential, state.get_account(&credential)?)))
            .collect();
        for (credential, account) in &accounts {
            let outputs = self
                .outputs
                .values()
                .filter(|output| output.stake_credential() == Some(*credential));
            assert_eq!(account.stake, outputs.map(Output::coin).sum::<Coin>());
        }
        for pool in state.get_pool_stakes() {
            let delegators = accounts
                .iter()
                .filter(|(_, account)| account.pool_id == Some(pool.id));
            let unbacked_stake =
                pool.stake - delegators.map(|(_, account)| account.stake).sum::<Coin>();
            // Only pools from genesis have keys in these histories.
            assert_eq!(
                unbacked_stake,
                pool.voting_key.map_or(0, |_| GENESIS_POOL_STAKE)
            );
        }
        let rounding_loss = state.get_pots().rewards
            - accounts
                .iter()
                .map(|(_, account)| account.rewards)
                .sum::<Coin>();
        assert!(
            rounding_loss < 20,
            "{rounding_loss} lovelace of rewards have no owner"
        );
        let summary = codec::decode(&codec::encode(&state.get_summary())).unwrap();
        let restored =
            LedgerState::restore(summary, self.outputs.clone().into_iter().rev()).unwrap();
        assert_eq!(restored.state_hash(), state.state_hash());
    }
}

#[test]
fn every_fork_keeps_its_invariants_under_rollback_and_flattening() {
    let mut rewarded_count = 0;
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let generator = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut history = vec![Model::new()];
        for _ in 0..40 {
            let rollback_depth = if generator.random_ratio(1, 8) {
                generator.random_range(0..history.len().min(5))
            } else {
                0
            };
            let mut model = history[history.len() - 1 - rollback_depth].clone();
            model.extend(generator, Lane::Ranking);
            if generator.random_ratio(1, 4) {
                model
                    .chain
                    .finish_epoch(&POOLS[generator.random_range(0..2)..]);
            }
            history.push(model);
            history.choose(generator).unwrap().chain.state.flatten();
        }
        for model in &history {
            model.check_invariants();
            for reference in history.choose(generator).unwrap().outputs.keys() {
                assert_eq!(
                    model.chain.state.get_output(reference).as_ref(),
                    model.outputs.get(reference)
                );
            }
        }
        let delegator = history
            .last()
            .unwrap()
            .chain
            .state
            .get_account(&get_credential(ACCOUNTS[0]));
        rewarded_count += u64::from(delegator.is_some_and(|account| account.rewards > 0));
    }
    assert!(
        rewarded_count > SEED_COUNT / 4,
        "only {rewarded_count} histories paid rewards"
    );
}

#[test]
fn the_hash_does_not_depend_on_batch_boundaries_or_rejected_transactions() {
    for seed in 0..SEED_COUNT {
        let generator = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut model = Model::new();
        let mut replica = model.chain.clone();
        for _ in 0..15 {
            let old_hash = replica.state.state_hash();
            for transaction in model.extend(generator, Lane::Ranking) {
                replica.apply(&[&transaction]).unwrap();
                assert_ne!(replica.state.state_hash(), old_hash);
            }
            model.chain.finish_epoch(&POOLS);
            replica.finish_epoch(&POOLS);
            assert_eq!(
                replica.state.state_hash(),
                model.chain.state.state_hash(),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn applying_a_diff_to_another_fork_equals_applying_its_transactions() {
    let mut counts_by_success = [0, 0];
    for seed in 0..SEED_COUNT {
        let generator = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut model = Model::new();
        for _ in 0..15 {
            let transactions = model.clone().extend(generator, Lane::Endorser);
            let transactions = Vec::from_iter(&transactions);
            let diff = model
                .chain
                .clone()
                .apply_in_lane(Lane::Endorser, &transactions)
                .unwrap();
            model.extend(generator, Lane::Ranking);
            model.chain.finish_epoch(&POOLS);
            let mut replica = model.chain.clone();
            let expected = replica
                .apply_in_lane(Lane::Endorser, &transactions)
                .map(|_| replica.state.state_hash());
            assert_eq!(
                model
                    .chain
                    .state
                    .apply_diff(&diff)
                    .map(|state| state.state_hash()),
                expected,
                "seed {seed}"
            );
            let restored: surge_ledger::LedgerDiff = codec::decode(&codec::encode(&*diff)).unwrap();
            assert!(restored.iter_spenders().eq(diff.iter_spenders()));
            let restored_hash = model.chain.state.apply_diff(&restored.into()).map(|state| {
                assert!(diff.spent().all(|input| state.get_output(&input).is_none()));
                assert!(state.iter_outputs().eq(replica.state.iter_outputs()));
                state.state_hash()
            });
            assert_eq!(restored_hash, expected, "seed {seed}");
            counts_by_success[usize::from(expected.is_ok())] += 1;
        }
    }
    assert!(
        counts_by_success.iter().all(|count| *count > 20),
        "{counts_by_success:?}"
    );
}
