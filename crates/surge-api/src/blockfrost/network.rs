//! Health, genesis, supply and epochs in Blockfrost's format.

use axum::Extension;
use axum::Json;
use axum::extract::State;
use axum::response::Response;
use serde_json::{Value, json};
use surge_crypto::kes;
use surge_ledger::Slot;

use super::format::get_slot_time;
use crate::access::Client;
use crate::chain::Chain;
use crate::era::{EraHorizon, get_network_magic};
use crate::error::ApiResult;
use crate::routes::SharedState;
use crate::state::{QueryClass, to_unix_ms};

/// Returns whether the node is synced.
#[utoipa::path(get, path = "/api/v0/health", tag = "blockfrost", responses((status = 200, body = Object)))]
pub async fn describe_health(State(state): SharedState) -> Json<Value> {
    Json(json!({"is_healthy": state.get_view().readiness.is_synced()}))
}

/// Returns the node's Unix time in milliseconds.
#[utoipa::path(get, path = "/api/v0/health/clock", tag = "blockfrost", responses((status = 200, body = Object)))]
pub async fn describe_clock() -> Json<Value> {
    Json(json!({"server_time": to_unix_ms(surge_runtime::clock::get_time())}))
}

/// Returns the constants of the chain, and the timing of the tip's epoch. Unlike Blockfrost's, `slot_length` can be a fraction.
///
/// Under a minimum gap, fewer slots than `active_slots_coefficient` have a block.
#[utoipa::path(get, path = "/api/v0/genesis", tag = "blockfrost", responses((status = 200, body = Object)))]
pub async fn describe_genesis(State(state): SharedState) -> Json<Value> {
    let (config, consensus) = (&state.config, &state.config.consensus);
    let timing = config.get_block_timing(state.get_view().chain.tip());
    let supply = state.genesis.supply();
    // pycardano fails on any other field.
    Json(json!({
        "active_slots_coefficient": 1.0 / timing.get_slots_per_election() as f64,
        "update_quorum": 0,
        "max_lovelace_supply": supply.to_string(),
        "network_magic": get_network_magic(config),
        "epoch_length": consensus.epoch_length_slots,
        "system_start": get_slot_time(config, 0),
        "slots_per_kes_period": consensus.kes_period_slots,
        "slot_length": consensus.slot_length_ms as f64 / 1_000.0,
        "max_kes_evolutions": kes::PERIOD_COUNT,
        "security_param": timing.security_parameter,
    }))
}

/// Returns the one era, whose `end` is the first epoch after `safe_zone`. Times are seconds since
/// `system_start`. Unlike Blockfrost's, `slot_length` can be a fraction.
#[utoipa::path(get, path = "/api/v0/network/eras", tag = "blockfrost", responses((status = 200, body = Vec<Object>)))]
pub async fn list_eras(State(state): SharedState) -> ApiResult<Json<Value>> {
    let (context, consensus) = (state.get_epoch_context()?, &state.config.consensus);
    let horizon = EraHorizon::new(&state.config, &context.parameters, state.get_current_slot());
    Ok(Json(json!([{
        "start": {"time": 0, "slot": 0, "epoch": 0},
        "end": {"time": horizon.end_time_s, "slot": horizon.end_slot, "epoch": horizon.end_epoch},
        "parameters": {
            "epoch_length": consensus.epoch_length_slots,
            "slot_length": consensus.slot_length_ms as f64 / 1_000.0,
            "safe_zone": horizon.safe_zone_slots,
        },
    }])))
}

/// Returns the current epoch. `tx_count`, `output` and `fees` are absent while the history index
/// lacks a part of it, because pycardano cannot start without this route.
#[utoipa::path(get, path = "/api/v0/epochs/latest", tag = "blockfrost", responses((status = 200, body = Object)))]
pub async fn describe_epoch(
    State(state): SharedState,
    Extension(client): Extension<Client>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        let (config, context, tip) = (
            &chain.state.config,
            chain.state.get_epoch_context()?,
            chain.view.tip(),
        );
        let first_slot = context.epoch * config.consensus.epoch_length_slots;
        let first_height = chain.find_first_height(first_slot)?;
        let get_time = |slot: Slot| get_slot_time(config, slot.max(first_slot));
        let mut epoch = json!({
            "epoch": context.epoch,
            "start_time": get_time(first_slot),
            "end_time": get_time(first_slot + config.consensus.epoch_length_slots),
            "first_block_time": get_time(chain.get_block(first_height.min(tip.height))?.slot()),
            "last_block_time": get_time(tip.slot),
            "block_count": tip.height + 1 - first_height,
            "active_stake": context.stake.total_stake().to_string(),
        });
        if let Ok(totals) = chain
            .request_history(&client)
            .and_then(|history| history.sum_totals(first_height))
        {
            epoch["tx_count"] = json!(totals.transaction_count);
            epoch["output"] = totals.output_lovelace.to_string().into();
            epoch["fees"] = totals.fees.to_string().into();
        }
        Ok(epoch)
    };
    state.query_json(QueryClass::History, describe).await
}

/// Returns the supply and the stake. `supply` lacks `locked`, because the ledger does not track it.
#[utoipa::path(get, path = "/api/v0/network", tag = "blockfrost", responses((status = 200, body = Object)))]
pub async fn describe_network(State(state): SharedState) -> ApiResult<Response> {
    let describe = |chain: &Chain| {
        let (ledger, supply) = (chain.get_current_ledger()?, chain.state.genesis.supply());
        let (pots, pools) = (ledger.get_pots(), ledger.get_pool_stakes());
        Ok(json!({
            "supply": {
                "max": supply.to_string(),
                "total": supply.to_string(),
                "circulating": supply.saturating_sub(pots.fees + pots.deposits).to_string(),
                "treasury": "0",
                "reserves": "0",
            },
            "stake": {
                "live": pools.iter().map(|pool| u128::from(pool.stake)).sum::<u128>().to_string(),
                "active": chain.state.get_epoch_context()?.stake.total_stake().to_string(),
            },
        }))
    };
    state.query_json(QueryClass::Bulk, describe).await
}
