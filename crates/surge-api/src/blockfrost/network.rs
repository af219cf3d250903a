//! Health, genesis, epochs and parameters in Blockfrost's format.

use axum::Extension;
use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::Response;
use serde_json::{Value, json};
use surge_consensus::{Height, MAX_HEADER_BYTES};
use surge_crypto::kes;
use surge_ledger::{EX_UNIT_PRICE_DENOMINATOR, ExecutionParameters, Slot};

use super::format::get_slot_time;
use crate::access::Client;
use crate::chain::Chain;
use crate::era::{EraHorizon, get_network_magic};
use crate::error::{ApiError, ApiResult};
use crate::routes::SharedState;
use crate::state::{QueryClass, to_unix_ms};

/// The governance parameters that Blockfrost's schema requires. This chain has none.
const GOVERNANCE_PARAMETERS: [&str; 20] = [
    "pvt_motion_no_confidence",
    "pvt_committee_normal",
    "pvt_committee_no_confidence",
    "pvt_hard_fork_initiation",
    "pvtpp_security_group",
    "pvt_p_p_security_group",
    "dvt_motion_no_confidence",
    "dvt_committee_normal",
    "dvt_committee_no_confidence",
    "dvt_update_to_constitution",
    "dvt_hard_fork_initiation",
    "dvt_p_p_network_group",
    "dvt_p_p_economic_group",
    "dvt_p_p_technical_group",
    "dvt_p_p_gov_group",
    "dvt_treasury_withdrawal",
    "committee_min_size",
    "committee_max_term_length",
    "gov_action_lifetime",
    "drep_activity",
];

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

/// Returns the height of the first block from `slot` on, or the height after the tip.
fn find_first_height(chain: &Chain, slot: Slot) -> ApiResult<Height> {
    let (mut low, mut high) = (1, chain.view.tip().height + 1);
    while low < high {
        let middle = Height::midpoint(low, high);
        match chain.get_block(middle)?.slot() < slot {
            true => low = middle + 1,
            false => high = middle,
        }
    }
    Ok(low)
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
        let first_height = find_first_height(chain, first_slot)?;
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

/// Returns the parameters of the current epoch, which `epoch` names by its number or as `latest`.
#[utoipa::path(get, path = "/api/v0/epochs/{epoch}/parameters", tag = "blockfrost", params(("epoch" = String, Path)), responses((status = 200, body = Object)))]
pub async fn describe_parameters(
    State(state): SharedState,
    Path(epoch): Path<String>,
) -> ApiResult<Json<Value>> {
    let context = state.get_epoch_context()?;
    if epoch != "latest" && epoch.parse() != Ok(context.epoch) {
        let message = format!(
            "only the parameters of the current epoch, {}, are available",
            context.epoch
        );
        return Err(ApiError::new(StatusCode::NOT_IMPLEMENTED, message));
    }
    let ledger = &context.parameters.ledger;
    let mut parameters = json!({
        "epoch": context.epoch,
        "nonce": context.nonce,
        "min_fee_a": ledger.fee_per_byte,
        "min_fee_b": ledger.fee_constant,
        "min_fee_ref_script_cost_per_byte": ledger.fee_per_reference_script_byte,
        "max_block_size": context.parameters.max_body_bytes,
        "max_block_header_size": MAX_HEADER_BYTES,
        "max_tx_size": ledger.max_transaction_bytes,
        "max_val_size": ledger.max_value_bytes.to_string(),
        "key_deposit": ledger.key_deposit.to_string(),
        "pool_deposit": ledger.pool_deposit.to_string(),
        "min_pool_cost": ledger.min_pool_cost.to_string(),
        "e_max": ledger.max_retirement_epochs,
        "protocol_major_ver": ledger.protocol_version,
        "extra_entropy": null,
        "cost_models": {},
        "cost_models_raw": {"PlutusV1": [], "PlutusV2": [], "PlutusV3": []},
    });
    // Mesh reads `coins_per_utxo_word` as a price per byte.
    for name in ["coins_per_utxo_size", "coins_per_utxo_word", "min_utxo"] {
        parameters[name] = ledger.coins_per_utxo_byte.to_string().into();
    }
    for name in [
        "a0",
        "rho",
        "tau",
        "n_opt",
        "decentralisation_param",
        "protocol_minor_ver",
        "price_mem",
        "price_step",
        "collateral_percent",
        "max_collateral_inputs",
    ] {
        parameters[name] = 0.into();
    }
    for name in [
        "drep_deposit",
        "gov_action_deposit",
        "max_tx_ex_mem",
        "max_tx_ex_steps",
        "max_block_ex_mem",
        "max_block_ex_steps",
    ] {
        parameters[name] = "0".into();
    }
    for name in GOVERNANCE_PARAMETERS {
        parameters[name] = Value::Null;
    }
    if let Some(execution) = &ledger.execution {
        add_execution_parameters(&mut parameters, execution);
    }
    Ok(Json(parameters))
}

fn add_execution_parameters(parameters: &mut Value, execution: &ExecutionParameters) {
    let convert_price = |price: u64| Value::from(price as f64 / EX_UNIT_PRICE_DENOMINATOR as f64);
    parameters["price_mem"] = convert_price(execution.memory_price);
    parameters["price_step"] = convert_price(execution.step_price);
    parameters["collateral_percent"] = execution.collateral_percent.into();
    parameters["max_collateral_inputs"] = execution.max_collateral_inputs.into();
    // A block is limited by work instead of units, and always has room for one transaction.
    for scope in ["tx", "block"] {
        parameters[format!("max_{scope}_ex_mem")] = execution.max_memory_units.to_string().into();
        parameters[format!("max_{scope}_ex_steps")] = execution.max_step_units.to_string().into();
    }
    for (language, model) in execution.cost_models.0.iter() {
        let name = format!("PlutusV{}", *language as u8);
        // pycardano reads the values in the order of their keys, and ignores the names.
        let entries = model.parameters().iter().enumerate();
        parameters["cost_models"][&name] = entries
            .map(|(index, cost)| (format!("{index:03}"), *cost))
            .collect();
        parameters["cost_models_raw"][&name] = model.parameters().into();
    }
}
