//! Stake states that no transaction produced, for conformance vectors.

use surge_crypto::Hash32;

use super::{Account, Pool, StakeState};
use crate::{
    AccountStatus, Credential, PoolId, PoolParameters, RewardAddress, StakeError, TEST_NETWORK_ID,
};

impl StakeState {
    #[expect(
        clippy::arithmetic_side_effects,
        reason = "only tests supply the accounts"
    )]
    pub fn from_fixture(
        pool_ids: &[PoolId],
        accounts: &[(Credential, AccountStatus)],
    ) -> Result<Self, StakeError> {
        let mut state = Self::default();
        for pool_id in pool_ids {
            let reward_address = RewardAddress {
                network_id: TEST_NETWORK_ID,
                credential: Credential::Key(pool_id.0),
            };
            let parameters =
                PoolParameters::new(Hash32::digest(pool_id.0.as_ref()), reward_address);
            state.pools.insert(*pool_id, Pool::new(parameters, 0, 0));
        }
        for (credential, account) in accounts {
            state
                .accounts
                .insert(*credential, Account::new(account.deposit, account.stake));
            state.deposits += account.deposit;
            state.credit_account(credential, account.rewards);
            if let Some(pool_id) = &account.pool_id {
                state.delegate_stake(credential, pool_id)?;
            }
        }
        Ok(state)
    }
}
