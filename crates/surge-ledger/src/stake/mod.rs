//! Stake accounts, pools and rewards.
//!
//! Each account's and each pool's stake is updated whenever outputs change, and rewards accrue
//! through one index per pool. An epoch transition therefore visits pools, never delegators.

mod accounts;
mod action;
mod epoch;
mod fixed_point;
mod fixture;
mod hashed_map;
mod joint_endorsement;
mod key_history;
mod nominal_flows;
mod pool_update;
mod pools;

use accounts::Account;
pub use accounts::AccountStatus;
pub use action::{Margin, PoolParameters, StakeAction};
use hashed_map::HashedMap;
pub use joint_endorsement::JOINT_ENDORSEMENT_LABEL;
pub(crate) use joint_endorsement::{JointEndorsement, decode_joint_endorsement};
use key_history::KeyHistory;
use minicbor::{CborLen, Decode, Encode};
pub(crate) use pool_update::{MIN_KEY_REGISTRATION_BYTES, decode_pool_update, encode_pool_update};
pub use pool_update::{POOL_METADATA_LABEL, ParameterProposal, PoolKeyRegistration, PoolUpdate};
use pools::{Delegations, Pool};
pub use pools::{PoolStake, PoolStatus};
use surge_crypto::{Hash32, codec};

use crate::{
    Coin, Credential, Epoch, GenesisPool, LedgerParameters, PoolId, ProtocolVersion, StakeError,
    StateError,
};

/// The lovelace outside the UTxO set. Together with it, they always sum to the genesis supply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pots {
    /// Fees that have not been distributed.
    pub fees: Coin,
    /// Refundable deposits of accounts and pools.
    pub deposits: Coin,
    /// Distributed rewards that have not been withdrawn, including fractions of a lovelace.
    pub rewards: Coin,
}

/// The lovelace that one transaction's stake actions move.
#[derive(Clone, Copy, Default)]
pub(crate) struct StakeFlows {
    /// Withdrawals and refunds.
    pub released: u128,
    pub deposited: u128,
}

/// What stake actions read from outside the stake state.
pub(crate) struct StakeEnvironment<'a> {
    pub parameters: &'a LedgerParameters,
    pub epoch: Epoch,
    pub protocol_version: ProtocolVersion,
    pub get_utxo_stake: &'a dyn Fn(&Credential) -> Coin,
}

/// All accounts and pools. Cloning is O(1).
#[derive(Clone, Debug, Default, Encode, Decode, CborLen)]
pub(crate) struct StakeState {
    #[n(0)]
    accounts: HashedMap<Credential, Account>,
    #[n(1)]
    pools: HashedMap<PoolId, Pool>,
    /// An entry exists while any account delegates to the pool, even after its retirement.
    #[n(2)]
    delegations: HashedMap<PoolId, Delegations>,
    #[n(3)]
    pub deposits: Coin,
    #[n(4)]
    pub rewards: Coin,
    /// Absent, also from the encoding and the hash, until a pool acts under protocol version 4.
    #[n(5)]
    key_histories: Option<HashedMap<PoolId, KeyHistory>>,
}

impl StakeState {
    pub fn from_genesis(
        pools: &[GenesisPool],
        get_utxo_stake: impl Fn(&Credential) -> Coin,
    ) -> Result<Self, StateError> {
        let mut state = Self::default();
        for pool in pools {
            if state.pools.get(&pool.id).is_some() {
                return Err(StateError::DuplicatePool(pool.id));
            }
            state
                .add_genesis_pool(pool)
                .map_err(StateError::InvalidPool)?;
            let credential = Credential::Key(pool.reward_key_hash);
            state
                .accounts
                .insert(credential, Account::new(0, get_utxo_stake(&credential)));
        }
        Ok(state)
    }

    pub fn compute_hash(&self) -> Hash32 {
        let maps = [
            self.accounts.digest(),
            self.pools.digest(),
            self.delegations.digest(),
        ];
        let mut content = codec::encode(&(maps, self.deposits, self.rewards));
        content.extend(self.key_histories.iter().flat_map(|map| map.digest().0));
        Hash32::digest(&content)
    }

    /// Applies `actions` in order. After an error the state is partly updated and must be dropped.
    #[expect(
        clippy::arithmetic_side_effects,
        reason = "the sums and products of 64-bit amounts have 128 bits"
    )]
    pub fn apply_actions(
        &mut self,
        actions: &[StakeAction],
        environment: &StakeEnvironment<'_>,
    ) -> Result<StakeFlows, StakeError> {
        let mut flows = StakeFlows::default();
        for action in actions {
            let before = self.get_locked_coin();
            match action.get_acting_pool() {
                Some(pool_id) if environment.protocol_version.rules().has_strict_pool_keys => {
                    // The keys from a genesis or an earlier version are not recorded yet.
                    self.record_pool_keys(pool_id)?;
                    self.apply_action(action, environment)?;
                    self.record_pool_keys(pool_id)?;
                }
                _ => self.apply_action(action, environment)?,
            }
            let after = self.get_locked_coin();
            flows.deposited += after.saturating_sub(before);
            flows.released += before.saturating_sub(after);
        }
        Ok(flows)
    }

    /// Checks each withdrawal among `actions` against its account, without applying it.
    pub fn check_withdrawals(&self, actions: &[StakeAction]) -> Result<(), StakeError> {
        for action in actions {
            if let StakeAction::Withdraw { address, amount } = action {
                self.require_balance(&address.credential, *amount)?;
            }
        }
        Ok(())
    }

    #[expect(
        clippy::arithmetic_side_effects,
        reason = "the sums and products of 64-bit amounts have 128 bits"
    )]
    fn get_locked_coin(&self) -> u128 {
        u128::from(self.deposits) + u128::from(self.rewards)
    }

    fn apply_action(
        &mut self,
        action: &StakeAction,
        environment: &StakeEnvironment<'_>,
    ) -> Result<(), StakeError> {
        match action {
            StakeAction::Withdraw { address, amount } => {
                self.withdraw_rewards(&address.credential, *amount)
            }
            StakeAction::Register {
                credential,
                deposit,
            } => self.register_account(credential, *deposit, environment),
            StakeAction::Deregister { credential, refund } => {
                self.deregister_account(credential, *refund)
            }
            StakeAction::Delegate {
                credential,
                pool_id,
            } => self.delegate_stake(credential, pool_id),
            StakeAction::RegisterPool {
                pool_id,
                parameters,
            } => self.register_pool(pool_id, parameters, environment.parameters),
            StakeAction::RetirePool { pool_id, epoch } => {
                self.schedule_retirement(pool_id, *epoch, environment)
            }
            StakeAction::UpdatePool { pool_id, update } => {
                if let PoolUpdate::Keys(keys) = update {
                    keys.check_version(*pool_id, environment.protocol_version)?;
                }
                self.update_pool(pool_id, update)
            }
        }
    }
}
