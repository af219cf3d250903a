//! Stake snapshots and the context that they give to an epoch.

use std::collections::BTreeMap;
use std::sync::Arc;

use surge_crypto::{Hash32, Sealed, ed25519};
use surge_ledger::{Coin, Epoch, PoolId, PoolStake};

use crate::{ChainConfig, Committee, Parameters};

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
        let mut index_by_node_key = BTreeMap::new();
        for (index, pool) in pools.iter().enumerate() {
            let Some(node_key) = pool.node_key else {
                continue;
            };
            // Any pool can register another's node key. The larger stake keeps it, so that a
            // small pool cannot reduce the bandwidth share of a large one.
            let owner_index = index_by_node_key.entry(node_key).or_insert(index);
            if pool.stake > pools[*owner_index].stake {
                *owner_index = index;
            }
        }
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

/// A stake distribution with the committee that it seats.
#[derive(Clone, Debug)]
pub(crate) struct ValidatorSet {
    pub stake: Arc<StakeDistribution>,
    pub committee: Arc<Committee>,
}

impl ValidatorSet {
    pub fn new(config: &ChainConfig, pools: Vec<PoolStake>) -> Self {
        Self {
            committee: Arc::new(Committee::new(&pools, config.consensus.committee_size)),
            stake: Arc::new(StakeDistribution::new(pools)),
        }
    }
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
        config: &ChainConfig,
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
            parameters: config.get_parameters(epoch).clone(),
        })
    }

    pub(crate) fn get_validators(&self) -> ValidatorSet {
        ValidatorSet {
            stake: self.stake.clone(),
            committee: self.committee.clone(),
        }
    }
}
