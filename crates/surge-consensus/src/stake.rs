//! Stake snapshots and the context that they give to an epoch.

use std::collections::BTreeMap;
use std::sync::Arc;

use surge_crypto::{Hash32, Sealed, codec, ed25519};
use surge_ledger::{Coin, Epoch, PoolId, PoolStake};

use crate::{Bundle, ChainConfig, Committee, Parameters};

/// The stored form of a stake distribution: its pools in ascending order of id.
pub type StakeSnapshot = Sealed<Vec<PoolStake>>;

/// The active stake and the keys of every pool, frozen at an epoch boundary.
#[derive(Clone, Debug)]
pub struct StakeDistribution {
    pools: StakeSnapshot,
    total_stake: Coin,
    index_by_node_key: BTreeMap<ed25519::PublicKey, usize>,
}

impl StakeDistribution {
    /// Indexes `pools`, which may be in any order.
    pub fn new(mut pools: Vec<PoolStake>) -> Self {
        pools.sort_by_key(|pool| pool.id);
        // The ledger accepts a node key from only one pool, which must prove possession.
        let index_by_node_key = pools
            .iter()
            .enumerate()
            .filter_map(|(index, pool)| Some((pool.node_key?, index)))
            .collect();
        Self {
            total_stake: pools
                .iter()
                .map(|pool| pool.stake)
                .fold(0, Coin::saturating_add),
            pools: Sealed::new(pools),
            index_by_node_key,
        }
    }

    /// Returns all pools in ascending order of id.
    pub fn pools(&self) -> &[PoolStake] {
        &self.pools
    }

    /// Returns the total active stake.
    pub fn total_stake(&self) -> Coin {
        self.total_stake
    }

    /// Looks up a pool by its id.
    pub fn get_pool(&self, id: &PoolId) -> Option<&PoolStake> {
        let index = self.pools.binary_search_by(|pool| pool.id.cmp(id)).ok()?;
        self.pools.get(index)
    }

    /// Looks up the pool that registered `node_key`.
    pub fn find_by_node_key(&self, node_key: &ed25519::PublicKey) -> Option<&PoolStake> {
        self.pools.get(*self.index_by_node_key.get(node_key)?)
    }

    pub(crate) fn snapshot(&self) -> &StakeSnapshot {
        &self.pools
    }
}

/// What is fixed one epoch ahead: a stake distribution, its committee and the parameters.
#[derive(Clone, Debug)]
pub(crate) struct ValidatorSet {
    pub stake: Arc<StakeDistribution>,
    pub committee: Arc<Committee>,
    pub parameters: Arc<Parameters>,
}

impl ValidatorSet {
    pub fn new(config: &ChainConfig, pools: Vec<PoolStake>, parameters: Arc<Parameters>) -> Self {
        Self {
            committee: Arc::new(config.select_committee(&pools, parameters.protocol_version)),
            parameters,
            stake: Arc::new(StakeDistribution::new(pools)),
        }
    }
}

/// Commits to the validator set with `snapshot_index`, whose stake snapshot has `stake_digest`.
pub(crate) fn hash_validators(
    snapshot_index: u64,
    stake_digest: Hash32,
    parameters: &Parameters,
) -> Hash32 {
    Hash32::digest_parts(
        "surge/validators",
        &[&codec::encode(&(snapshot_index, stake_digest, parameters))],
    )
}

/// Everything that is constant during one epoch of one fork.
#[derive(Clone, Debug)]
pub struct EpochContext {
    /// The epoch's number.
    pub epoch: Epoch,
    /// Number of epoch transitions on this chain. Epochs without a block do not count.
    pub snapshot_index: u64,
    /// Seed of the leader election.
    pub nonce: Hash32,
    /// Stake that elects the leaders.
    pub stake: Arc<StakeDistribution>,
    /// Pools that vote.
    pub committee: Arc<Committee>,
    /// Fees, size limits and the byte budget.
    pub parameters: Arc<Parameters>,
}

impl EpochContext {
    pub(crate) fn new(
        epoch: Epoch,
        snapshot_index: u64,
        nonce: Hash32,
        validators: ValidatorSet,
    ) -> Arc<Self> {
        Arc::new(Self {
            epoch,
            snapshot_index,
            nonce,
            stake: validators.stake,
            committee: validators.committee,
            parameters: validators.parameters,
        })
    }

    /// Returns whether an endorser block of this epoch may reference a bundle of `origin`. Nodes
    /// relay only the bundles of pools, so others could reach the voters and nobody else.
    pub fn permits_origin(&self, origin: &ed25519::PublicKey) -> bool {
        !self.parameters.rules().requires_pool_origins
            || self.stake.find_by_node_key(origin).is_some()
    }

    /// Returns whether voters accept the format of `bundle` in an endorser block of this epoch.
    pub fn permits_format(&self, bundle: &Bundle) -> bool {
        bundle.has_permitted_format(self.parameters.rules())
    }

    /// Commits to the epoch's stake distribution, committee and parameters.
    pub fn hash_validators(&self) -> Hash32 {
        hash_validators(
            self.snapshot_index,
            self.stake.snapshot().digest(),
            &self.parameters,
        )
    }

    pub(crate) fn get_validators(&self) -> ValidatorSet {
        ValidatorSet {
            stake: self.stake.clone(),
            committee: self.committee.clone(),
            parameters: self.parameters.clone(),
        }
    }
}
