//! Rules for pools: registration, keys, endorsements and retirement.

use minicbor::{CborLen, Decode, Encode};
use surge_crypto::{Hash32, bls, ed25519};

use super::fixed_point::FixedPoint;
use super::{StakeEnvironment, StakeState};
use crate::{
    Coin, Credential, Epoch, GenesisPool, LedgerParameters, Margin, ParameterProposal, PoolId,
    PoolParameters, PoolUpdate, RewardAddress, StakeError, TEST_NETWORK_ID,
};

/// A pool's entry in a stake snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct PoolStake {
    #[n(0)]
    pub id: PoolId,
    #[n(1)]
    pub stake: Coin,
    #[n(2)]
    pub vrf_key_hash: Hash32,
    #[n(3)]
    pub voting_key: Option<bls::PublicKey>,
    #[n(4)]
    pub node_key: Option<ed25519::PublicKey>,
}

/// A registered pool, as queries report it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PoolStatus {
    /// The stake and keys that a snapshot of this state would record.
    pub live: PoolStake,
    pub parameters: PoolParameters,
    /// The parameters that apply from the next epoch.
    pub pending_parameters: Option<PoolParameters>,
    pub retirement_epoch: Option<Epoch>,
    pub endorsement: Option<ParameterProposal>,
    pub delegator_count: u64,
    /// The ranking blocks forged in the current epoch.
    pub block_count: u64,
}

#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub(super) struct Pool {
    #[n(0)]
    pub parameters: PoolParameters,
    #[n(1)]
    pub deposit: Coin,
    #[n(2)]
    pub genesis_stake: Coin,
    #[n(3)]
    pub block_count: u64,
    #[n(4)]
    voting_key: Option<bls::PublicKey>,
    #[n(5)]
    pub node_key: Option<ed25519::PublicKey>,
    #[n(6)]
    pub pending_parameters: Option<PoolParameters>,
    #[n(7)]
    pub retirement_epoch: Option<Epoch>,
    #[n(8)]
    pub(super) endorsement: Option<ParameterProposal>,
}

impl Pool {
    pub fn new(parameters: PoolParameters, deposit: Coin, genesis_stake: Coin) -> Self {
        Self {
            parameters,
            deposit,
            genesis_stake,
            block_count: 0,
            voting_key: None,
            node_key: None,
            pending_parameters: None,
            retirement_epoch: None,
            endorsement: None,
        }
    }
}

/// The totals of the accounts that delegate to one pool.
#[derive(Clone, Copy, Debug, Default, Encode, Decode, CborLen)]
pub(super) struct Delegations {
    #[n(0)]
    pub account_count: u64,
    #[n(1)]
    pub stake: Coin,
    /// The cumulative reward per lovelace of delegated stake.
    #[n(2)]
    pub reward_index: FixedPoint,
}

impl StakeState {
    pub fn get_pool_stakes(&self) -> Vec<PoolStake> {
        self.pools
            .iter()
            .map(|(id, pool)| self.get_pool_stake(id, pool))
            .collect()
    }

    pub fn get_pool_status(&self, pool_id: &PoolId) -> Option<PoolStatus> {
        self.pools.get(pool_id).map(|pool| PoolStatus {
            live: self.get_pool_stake(*pool_id, pool),
            parameters: pool.parameters.clone(),
            pending_parameters: pool.pending_parameters.clone(),
            retirement_epoch: pool.retirement_epoch,
            endorsement: pool.endorsement.clone(),
            delegator_count: self.get_delegations(pool_id).account_count,
            block_count: pool.block_count,
        })
    }

    pub fn iter_endorsements(&self) -> impl Iterator<Item = (PoolId, &ParameterProposal)> {
        self.pools
            .iter()
            .filter_map(|(id, pool)| Some((id, pool.endorsement.as_ref()?)))
    }

    #[expect(
        clippy::arithmetic_side_effects,
        reason = "a slot has at most one block"
    )]
    pub fn record_block(&mut self, pool_id: &PoolId) {
        self.pools.update(pool_id, |pool| pool.block_count += 1);
    }

    pub(super) fn get_delegations(&self, pool_id: &PoolId) -> Delegations {
        self.delegations.get(pool_id).copied().unwrap_or_default()
    }

    pub(super) fn get_pool_stake(&self, id: PoolId, pool: &Pool) -> PoolStake {
        PoolStake {
            id,
            stake: pool
                .genesis_stake
                .saturating_add(self.get_delegations(&id).stake),
            vrf_key_hash: pool.parameters.vrf_key_hash,
            voting_key: pool.voting_key,
            node_key: pool.node_key,
        }
    }

    pub(super) fn require_pool(&self, pool_id: &PoolId) -> Result<&Pool, StakeError> {
        self.pools
            .get(pool_id)
            .ok_or(StakeError::PoolNotRegistered(*pool_id))
    }

    pub(super) fn add_genesis_pool(&mut self, pool: &GenesisPool) -> Result<(), StakeError> {
        pool.keys.verify(pool.id)?;
        self.check_vrf_key_unused(&pool.id, pool.vrf_key_hash)?;
        let parameters = PoolParameters::new(
            pool.vrf_key_hash,
            // Only the credential of a stored reward address has any effect.
            RewardAddress {
                network_id: TEST_NETWORK_ID,
                credential: Credential::Key(pool.reward_key_hash),
            },
        );
        self.pools
            .insert(pool.id, Pool::new(parameters, 0, pool.stake));
        self.update_pool(&pool.id, &PoolUpdate::Keys(Box::new(pool.keys.clone())))
    }

    #[expect(
        clippy::arithmetic_side_effects,
        reason = "the genesis supply and MAX_PRICE bound the deposits"
    )]
    pub(super) fn register_pool(
        &mut self,
        pool_id: &PoolId,
        parameters: &PoolParameters,
        limits: &LedgerParameters,
    ) -> Result<(), StakeError> {
        if parameters.cost < limits.min_pool_cost {
            return Err(StakeError::PoolCostTooLow {
                actual: parameters.cost,
                minimum: limits.min_pool_cost,
            });
        }
        self.check_vrf_key_unused(pool_id, parameters.vrf_key_hash)?;
        let updated = self.pools.update(pool_id, |pool| {
            pool.pending_parameters = Some(parameters.clone());
            pool.retirement_epoch = None;
        });
        if updated.is_none() {
            self.pools.insert(
                *pool_id,
                Pool::new(parameters.clone(), limits.pool_deposit, 0),
            );
            self.deposits += limits.pool_deposit;
        }
        Ok(())
    }

    #[expect(
        clippy::arithmetic_side_effects,
        reason = "the clock bounds the epoch, and valid parameters bound `max_retirement_epochs`"
    )]
    pub(super) fn schedule_retirement(
        &mut self,
        pool_id: &PoolId,
        epoch: Epoch,
        environment: &StakeEnvironment<'_>,
    ) -> Result<(), StakeError> {
        self.require_pool(pool_id)?;
        let permitted = environment.epoch + 1
            ..=environment.epoch + environment.parameters.max_retirement_epochs;
        if !permitted.contains(&epoch) {
            return Err(StakeError::WrongRetirementEpoch {
                actual: epoch,
                permitted,
            });
        }
        self.pools
            .update(pool_id, |pool| pool.retirement_epoch = Some(epoch));
        Ok(())
    }

    pub(super) fn update_pool(
        &mut self,
        pool_id: &PoolId,
        update: &PoolUpdate,
    ) -> Result<(), StakeError> {
        let mut pool = self.require_pool(pool_id)?.clone();
        match update {
            PoolUpdate::Endorsement(proposal) => pool.endorsement = Some(proposal.clone()),
            PoolUpdate::Keys(keys) => {
                (pool.voting_key, pool.node_key) = (Some(keys.voting_key), Some(keys.node_key));
                self.check_key_unused(pool_id, "voting key", |other| {
                    other.voting_key == pool.voting_key
                })?;
                self.check_key_unused(pool_id, "node key", |other| {
                    other.node_key == pool.node_key
                })?;
            }
        }
        self.pools.insert(*pool_id, pool);
        Ok(())
    }

    fn check_vrf_key_unused(&self, pool_id: &PoolId, hash: Hash32) -> Result<(), StakeError> {
        self.check_key_unused(pool_id, "VRF key", |other| {
            other
                .pending_parameters
                .iter()
                .chain([&other.parameters])
                .any(|parameters| parameters.vrf_key_hash == hash)
        })
    }

    fn check_key_unused(
        &self,
        pool_id: &PoolId,
        key_name: &'static str,
        has_key: impl Fn(&Pool) -> bool,
    ) -> Result<(), StakeError> {
        match self
            .pools
            .iter()
            .find(|(id, pool)| id != pool_id && has_key(pool))
        {
            Some((owner, _)) => Err(StakeError::DuplicateKey { key_name, owner }),
            None => Ok(()),
        }
    }
}

impl PoolParameters {
    /// Creates parameters with no pledge, cost, margin or owners.
    pub fn new(vrf_key_hash: Hash32, reward_address: RewardAddress) -> Self {
        let margin = Margin {
            numerator: 0,
            denominator: 1,
        };
        Self {
            vrf_key_hash,
            pledge: 0,
            cost: 0,
            margin,
            reward_address,
            owners: Vec::new(),
        }
    }
}
