//! The epoch transition: rewards from fees, pending pool parameters and retirements.
//!
//! A pool earns the fee pot times the smaller of its share of stake and its share of the epoch's
//! blocks, or nothing if its owners' stake plus its genesis stake is below its pledge. What nobody
//! earned, and what is due to an unregistered account, stays in the pot. Outputs, deposits, rewards
//! and the pot always sum to the genesis supply.
#![expect(
    clippy::arithmetic_side_effects,
    reason = "the genesis supply bounds every pot, and no share exceeds its whole"
)]

use super::fixed_point::FixedPoint;
use super::{Pool, StakeState};
use crate::{Coin, Credential, Epoch, PoolId};

impl StakeState {
    /// Enters `epoch` with `fees` collected, and returns the fees that carry over. These include
    /// rewards and refunds whose account is not registered.
    pub fn begin_epoch(&mut self, epoch: Epoch, fees: Coin) -> Coin {
        let total_coin = fees + self.deposits + self.rewards;
        let pools = self.pools.clone();
        let stakes = self.get_pool_stakes();
        let total_stake = stakes
            .iter()
            .map(|pool| pool.stake)
            .fold(0, Coin::saturating_add);
        let total_blocks = pools.iter().map(|(_, pool)| pool.block_count).sum();
        for ((pool_id, pool), snapshot) in pools.iter().zip(stakes) {
            // The block share penalizes downtime. The stake share keeps a lucky pool from paying
            // more per lovelace to delegators who join at the end of the epoch.
            let reward = compute_share(fees, pool.block_count, total_blocks).min(compute_share(
                fees,
                snapshot.stake,
                total_stake,
            ));
            if reward > 0 && self.is_pledge_met(pool_id, pool) {
                self.distribute_reward(pool_id, pool, snapshot.stake, reward);
            }
            self.advance_pool(pool_id, pool, epoch);
        }
        self.evict_key_histories();
        total_coin - self.deposits - self.rewards
    }

    fn is_pledge_met(&self, pool_id: PoolId, pool: &Pool) -> bool {
        let owners = pool
            .parameters
            .owners
            .iter()
            .filter_map(|owner| self.accounts.get(&Credential::Key(*owner)));
        let stakes = owners
            .filter(|account| account.pool_id == Some(pool_id))
            .map(|account| account.stake);
        stakes.fold(pool.genesis_stake, Coin::saturating_add) >= pool.parameters.pledge
    }

    /// The operator receives the cost, the margin and the share of the pool's genesis stake.
    fn distribute_reward(&mut self, pool_id: PoolId, pool: &Pool, pool_stake: Coin, reward: Coin) {
        let parameters = &pool.parameters;
        let profit = reward.saturating_sub(parameters.cost);
        let shared = profit
            - compute_share(
                profit,
                parameters.margin.numerator,
                parameters.margin.denominator,
            );
        let delegator_reward =
            compute_share(shared, self.get_delegations(&pool_id).stake, pool_stake);
        self.delegations.update(&pool_id, |entry| {
            entry.reward_index = entry
                .reward_index
                .wrapping_add(FixedPoint::from_ratio(delegator_reward, entry.stake));
        });
        self.rewards += delegator_reward;
        self.credit_account(
            &parameters.reward_address.credential,
            reward - delegator_reward,
        );
    }

    fn advance_pool(&mut self, pool_id: PoolId, pool: &Pool, epoch: Epoch) {
        let parameters = pool.pending_parameters.as_ref().unwrap_or(&pool.parameters);
        if pool
            .retirement_epoch
            .is_some_and(|retirement_epoch| retirement_epoch <= epoch)
        {
            self.pools.remove(&pool_id);
            self.deposits -= pool.deposit;
            self.credit_account(&parameters.reward_address.credential, pool.deposit);
        } else if pool.block_count > 0 || pool.pending_parameters.is_some() {
            self.pools.update(&pool_id, |pool| {
                pool.parameters = parameters.clone();
                pool.pending_parameters = None;
                pool.block_count = 0;
            });
        }
    }
}

/// Returns `amount * part / whole`, rounded down, for `part <= whole`. A zero `whole` gives zero.
fn compute_share(amount: Coin, part: u64, whole: u64) -> Coin {
    (u128::from(amount) * u128::from(part))
        .checked_div(whole.into())
        .unwrap_or(0) as Coin
}
