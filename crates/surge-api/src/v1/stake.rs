//! The stake of all pools.

use axum::Json;
use axum::extract::State;
use surge_ledger::PoolStake;

use crate::chain::Chain;
use crate::error::ApiResult;
use crate::routes::SharedState;
use crate::state::QueryClass;
use crate::types::{PoolShare, StakeReport};

/// Returns the active and the live stake of every pool.
#[utoipa::path(get, path = "/v1/stake", responses((status = 200, body = StakeReport)))]
pub async fn get_stake(State(state): SharedState) -> ApiResult<Json<StakeReport>> {
    let create_report = |chain: &Chain| {
        let live = chain.get_current_ledger()?.get_pool_stakes();
        let context = chain.state.get_epoch_context()?;
        let (praos, config) = (&chain.view.tip().praos, &chain.state.config);
        let next_slot = (context.epoch + 1) * config.consensus.epoch_length_slots;
        // Until an epoch has a block, the snapshot for the next one is yet to be taken.
        let next = (praos.get_epoch_context(config, next_slot))
            .filter(|next| next.snapshot_index > context.snapshot_index);
        Ok(Json(StakeReport {
            epoch: context.epoch,
            nonce: context.nonce,
            active: list_shares(context.stake.pools()),
            next: list_shares(next.as_ref().map_or(&live, |next| next.stake.pools())),
            live: list_shares(&live),
        }))
    };
    state.query_chain(QueryClass::Bulk, create_report).await
}

fn list_shares(pools: &[PoolStake]) -> Vec<PoolShare> {
    let create_share = |pool: &PoolStake| PoolShare {
        id: pool.id,
        stake: pool.stake,
        vrf_key_hash: pool.vrf_key_hash,
        node_key: pool.node_key,
    };
    pools.iter().map(create_share).collect()
}
