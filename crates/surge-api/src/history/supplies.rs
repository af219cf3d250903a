//! The supply of each asset of a policy, which is a sum over all its mints.

use std::sync::Arc;

use foldhash::fast::RandomState;
use indexmap::IndexMap;
use surge_consensus::{BlockHash, Height};
use surge_crypto::Hash28;

use super::{History, Term};
use crate::cache::SizedCache;
use crate::error::ApiResult;

/// A policy is cached once a query has summed this many mints.
const MIN_CACHED_MINT_COUNT: usize = 256;
const BYTES_PER_ASSET: usize = 128;
const MAX_CACHE_BYTES: usize = 32 << 20;

/// The quantity of each asset name, in the order of their first mints.
pub type Supplies = IndexMap<Vec<u8>, i128, RandomState>;

/// The supplies of each policy after one block.
pub struct SupplyCache(SizedCache<Hash28, (Height, BlockHash, Arc<Supplies>)>);

impl Default for SupplyCache {
    fn default() -> Self {
        Self(SizedCache::new(MAX_CACHE_BYTES))
    }
}

impl History<'_> {
    pub fn sum_supplies(&self, policy: Hash28) -> ApiResult<Arc<Supplies>> {
        let (chain, cache) = (self.chain, &self.chain.state.supplies.0);
        let cached = (cache.get_value(&policy))
            .filter(|(height, hash, _)| chain.get_block_hash(*height).ok() == Some(*hash));
        let (min_height, mut supplies) = match cached {
            Some((height, _, supplies)) => (height + 1, supplies),
            None => {
                let assets = chain.state.genesis.assets().iter();
                let supplies = (assets.filter(|(asset, _)| asset.policy == policy))
                    .map(|(asset, (_, quantity))| (asset.name.clone(), *quantity));
                (0, Arc::new(supplies.collect()))
            }
        };
        let mut mint_count = 0;
        for mint in self.iter_range(&Term::PolicyMint(policy), min_height..=Height::MAX)? {
            let mint = mint?;
            *Arc::make_mut(&mut supplies)
                .entry(mint.asset_name)
                .or_default() += mint.quantity;
            mint_count += 1;
        }
        if mint_count >= MIN_CACHED_MINT_COUNT || (min_height > 0 && mint_count > 0) {
            let (tip, byte_count) = (chain.view.tip(), supplies.len() * BYTES_PER_ASSET);
            cache.insert_value(
                &policy,
                (tip.height, tip.hash, supplies.clone()),
                byte_count,
            );
        }
        Ok(supplies)
    }
}
