//! Rules for stake accounts: registration, delegation and withdrawal.
#![expect(
    clippy::arithmetic_side_effects,
    reason = "the genesis supply bounds each pot and count, which includes whatever is taken from it"
)]

use std::collections::BTreeMap;

use minicbor::{CborLen, Decode, Encode};

use super::fixed_point::FixedPoint;
use super::{StakeEnvironment, StakeState};
use crate::{Coin, Credential, PoolId, StakeError};

/// A registered stake credential, as queries report it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccountStatus {
    pub deposit: Coin,
    /// The lovelace in outputs whose address has this stake credential.
    pub stake: Coin,
    /// The pool that the account delegates to, which may have retired.
    pub pool_id: Option<PoolId>,
    /// The lovelace that can be withdrawn.
    pub rewards: Coin,
}

#[derive(Clone, Copy, Debug, Encode, Decode, CborLen)]
pub(super) struct Account {
    #[n(0)]
    deposit: Coin,
    #[n(1)]
    pub stake: Coin,
    /// The reward balance is `reward_offset + stake * reward_index`, with the index of the pool.
    #[n(2)]
    reward_offset: FixedPoint,
    #[n(3)]
    pub pool_id: Option<PoolId>,
}

impl Account {
    pub fn new(deposit: Coin, stake: Coin) -> Self {
        Self {
            deposit,
            stake,
            reward_offset: FixedPoint::default(),
            pool_id: None,
        }
    }
}

impl StakeState {
    pub fn get_account_status(&self, credential: &Credential) -> Option<AccountStatus> {
        self.accounts.get(credential).map(|account| AccountStatus {
            deposit: account.deposit,
            stake: account.stake,
            pool_id: account.pool_id,
            rewards: self.get_reward_balance(account),
        })
    }

    /// Adds `deltas` to the stake of the registered accounts and of their pools, and preserves
    /// reward balances. The arithmetic wraps because a speculative state spends outputs whose stake
    /// it never counted.
    pub fn add_utxo_stake(&mut self, deltas: &BTreeMap<Credential, i64>) {
        // Each pool's entry is hashed once, however many of its delegators changed.
        let mut pool_deltas = BTreeMap::<PoolId, i64>::new();
        for (credential, &delta) in deltas {
            let Ok(old) = self.require_account(credential) else {
                continue;
            };
            self.replace_account(
                credential,
                old,
                Account {
                    stake: old.stake.wrapping_add_signed(delta),
                    ..old
                },
            );
            if let Some(pool_id) = old.pool_id {
                let total = pool_deltas.entry(pool_id).or_default();
                *total = total.wrapping_add(delta);
            }
        }
        for (pool_id, delta) in pool_deltas {
            self.delegations.update(&pool_id, |entry| {
                entry.stake = entry.stake.wrapping_add_signed(delta)
            });
        }
    }

    pub(super) fn register_account(
        &mut self,
        credential: &Credential,
        declared_deposit: Option<Coin>,
        environment: &StakeEnvironment<'_>,
    ) -> Result<(), StakeError> {
        let deposit = environment.parameters.key_deposit;
        check_deposit(declared_deposit, deposit)?;
        if self.accounts.get(credential).is_some() {
            return Err(StakeError::AccountAlreadyRegistered(*credential));
        }
        self.accounts.insert(
            *credential,
            Account::new(deposit, (environment.get_utxo_stake)(credential)),
        );
        self.deposits += deposit;
        Ok(())
    }

    pub(super) fn deregister_account(
        &mut self,
        credential: &Credential,
        declared_refund: Option<Coin>,
    ) -> Result<(), StakeError> {
        let account = self.require_account(credential)?;
        check_deposit(declared_refund, account.deposit)?;
        let balance = self.get_reward_balance(&account);
        if balance != 0 {
            return Err(StakeError::RewardsNotWithdrawn {
                credential: *credential,
                balance,
            });
        }
        self.remove_delegator(&account);
        self.accounts.remove(credential);
        self.deposits -= account.deposit;
        Ok(())
    }

    pub(super) fn delegate_stake(
        &mut self,
        credential: &Credential,
        pool_id: &PoolId,
    ) -> Result<(), StakeError> {
        let account = self.require_account(credential)?;
        self.require_pool(pool_id)?;
        let delegated = Account {
            pool_id: Some(*pool_id),
            ..account
        };
        // Removing last keeps the old pool's reward index available.
        self.add_delegator(&delegated);
        self.replace_account(credential, account, delegated);
        self.remove_delegator(&account);
        Ok(())
    }

    /// Returns the account of `credential`, if it is registered and its reward balance is `amount`.
    pub(super) fn require_balance(
        &self,
        credential: &Credential,
        amount: Coin,
    ) -> Result<Account, StakeError> {
        let account = self.require_account(credential)?;
        let expected = self.get_reward_balance(&account);
        if amount != expected {
            return Err(StakeError::WrongWithdrawal {
                actual: amount,
                expected,
            });
        }
        Ok(account)
    }

    pub(super) fn withdraw_rewards(
        &mut self,
        credential: &Credential,
        amount: Coin,
    ) -> Result<(), StakeError> {
        let mut account = self.require_balance(credential, amount)?;
        account.reward_offset = account
            .reward_offset
            .wrapping_sub(FixedPoint::from_integer(amount));
        self.accounts.insert(*credential, account);
        self.rewards -= amount;
        Ok(())
    }

    /// Adds `amount` to the reward balance of `credential`, if it is registered.
    pub(super) fn credit_account(&mut self, credential: &Credential, amount: Coin) {
        self.accounts.update(credential, |account| {
            account.reward_offset = account
                .reward_offset
                .wrapping_add(FixedPoint::from_integer(amount));
            self.rewards += amount;
        });
    }

    fn require_account(&self, credential: &Credential) -> Result<Account, StakeError> {
        self.accounts
            .get(credential)
            .copied()
            .ok_or(StakeError::AccountNotRegistered(*credential))
    }

    fn get_reward_balance(&self, account: &Account) -> Coin {
        account
            .reward_offset
            .wrapping_add(self.get_indexed_reward(account))
            .integer
    }

    fn get_indexed_reward(&self, account: &Account) -> FixedPoint {
        let delegations = account
            .pool_id
            .and_then(|pool_id| self.delegations.get(&pool_id));
        delegations
            .map(|entry| entry.reward_index.wrapping_mul(account.stake))
            .unwrap_or_default()
    }

    /// Replaces `old` by `new`, which differs in stake or pool, and preserves the reward balance.
    fn replace_account(&mut self, credential: &Credential, old: Account, mut new: Account) {
        new.reward_offset = old
            .reward_offset
            .wrapping_add(self.get_indexed_reward(&old))
            .wrapping_sub(self.get_indexed_reward(&new));
        self.accounts.insert(*credential, new);
    }

    fn add_delegator(&mut self, account: &Account) {
        if let Some(pool_id) = account.pool_id {
            let mut entry = self.get_delegations(&pool_id);
            entry.account_count += 1;
            entry.stake = entry.stake.wrapping_add(account.stake);
            self.delegations.insert(pool_id, entry);
        }
    }

    fn remove_delegator(&mut self, account: &Account) {
        if let Some(pool_id) = account.pool_id {
            let mut entry = self.get_delegations(&pool_id);
            entry.account_count -= 1;
            entry.stake = entry.stake.wrapping_sub(account.stake);
            match entry.account_count {
                0 => self.delegations.remove(&pool_id),
                _ => self.delegations.insert(pool_id, entry),
            }
        }
    }
}

fn check_deposit(declared: Option<Coin>, expected: Coin) -> Result<(), StakeError> {
    match declared {
        Some(actual) if actual != expected => Err(StakeError::WrongDeposit { actual, expected }),
        _ => Ok(()),
    }
}
