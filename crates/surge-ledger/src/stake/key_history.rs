//! The keys that each pool has had, so that a stale transaction cannot undo a recovery.
//!
//! Voting keys are omitted: a pool rotates them routinely, and every registration of one also names
//! a node key.

use minicbor::{CborLen, Decode, Encode};
use surge_crypto::Hash32;

use super::StakeState;
use crate::{Epoch, PoolId, StakeError};

/// Bound on a pool's recorded keys of one kind, including its newest.
const MAX_KEY_COUNT: usize = 8;
/// Bound on the histories of retired pools, which no deposit backs.
const MAX_RETIRED_POOL_COUNT: usize = 1_000;

/// Fingerprints of a pool's keys, oldest first. They are compared only with keys that the same cold
/// key authorizes, so 64 bits suffice.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub(super) struct KeyHistory {
    #[n(0)]
    vrf_keys: Vec<u64>,
    #[n(1)]
    node_keys: Vec<u64>,
    /// Orders the eviction of retired pools.
    #[n(2)]
    retirement_epoch: Option<Epoch>,
}

impl StakeState {
    /// Records the newest keys of a registered pool. Fails if the pool has replaced one before.
    pub(super) fn record_pool_keys(&mut self, pool_id: PoolId) -> Result<(), StakeError> {
        let Some(pool) = self.pools.get(&pool_id) else {
            return Ok(());
        };
        let histories = self.key_histories.get_or_insert_default();
        let mut history = histories.get(&pool_id).cloned().unwrap_or_default();
        history.retirement_epoch = pool.retirement_epoch;
        let parameters = pool.pending_parameters.as_ref().unwrap_or(&pool.parameters);
        for (key_name, fingerprints, key) in [
            (
                "VRF key",
                &mut history.vrf_keys,
                Some(parameters.vrf_key_hash.0),
            ),
            (
                "node key",
                &mut history.node_keys,
                pool.node_key.map(|key| key.0),
            ),
        ] {
            if let Some(fingerprint) = key.map(compute_fingerprint)
                && fingerprints.last() != Some(&fingerprint)
            {
                if fingerprints.contains(&fingerprint) {
                    return Err(StakeError::ReplacedKey { key_name, pool_id });
                }
                if fingerprints.len() >= MAX_KEY_COUNT {
                    fingerprints.remove(0);
                }
                fingerprints.push(fingerprint);
            }
        }
        if histories.get(&pool_id) != Some(&history) {
            histories.insert(pool_id, history);
        }
        Ok(())
    }

    /// Removes the histories of all but the [`MAX_RETIRED_POOL_COUNT`] pools that retired last.
    pub(super) fn evict_key_histories(&mut self) {
        let Some(histories) = &mut self.key_histories else {
            return;
        };
        let mut retired_pools: Vec<_> = histories
            .iter()
            .filter(|(pool_id, _)| self.pools.get(pool_id).is_none())
            .map(|(pool_id, history)| (history.retirement_epoch, pool_id))
            .collect();
        retired_pools.sort_unstable();
        for (_, pool_id) in retired_pools.iter().rev().skip(MAX_RETIRED_POOL_COUNT) {
            histories.remove(pool_id);
        }
    }
}

fn compute_fingerprint(key: [u8; 32]) -> u64 {
    bytes::Buf::get_u64(&mut Hash32::digest(&key).0.as_slice())
}

#[cfg(test)]
mod tests {
    use surge_crypto::Hash28;

    use super::*;
    use crate::stake::Pool;
    use crate::{Credential, PoolParameters, RewardAddress};

    #[test]
    fn epoch_transition_evicts_only_the_pools_that_retired_first() {
        let get_pool_id = |index: u64| PoolId(Hash28::digest(&index.to_be_bytes()));
        let mut state = StakeState::default();
        let last_epoch = MAX_RETIRED_POOL_COUNT as Epoch + 2;
        for epoch in 0..=last_epoch {
            let pool_id = get_pool_id(epoch);
            let reward_address = RewardAddress {
                network_id: 0,
                credential: Credential::Key(pool_id.0),
            };
            let mut pool = Pool::new(PoolParameters::new(Hash32::default(), reward_address), 0, 0);
            pool.retirement_epoch = (epoch > 0).then_some(epoch);
            state.pools.insert(pool_id, pool);
            state.record_pool_keys(pool_id).unwrap();
        }
        state.begin_epoch(last_epoch, 0);
        let histories = state.key_histories.unwrap();
        let evicted =
            (0..=last_epoch).filter(|epoch| histories.get(&get_pool_id(*epoch)).is_none());
        assert_eq!(Vec::from_iter(evicted), [1, 2]);
    }
}
