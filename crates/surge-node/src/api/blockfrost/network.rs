//! Genesis, epochs, parameters and blocks in Blockfrost's format.

use axum::Json;
use axum::extract::{Path, State};
use serde_json::{Value, json};
use surge_consensus::{ChainConfig, MAX_HEADER_BYTES};
use surge_crypto::kes;
use surge_ledger::Slot;

use crate::api::chain::Chain;
use crate::api::error::ApiResult;
use crate::api::paths::BlockPath;
use crate::api::routes::SharedState;
use crate::api::state::{QueryClass, to_unix_ms};

/// Returns the start of `slot` in Unix seconds.
pub fn get_slot_time(config: &ChainConfig, slot: Slot) -> u64 {
    to_unix_ms(config.get_slot_start(slot)) / 1_000
}

/// Returns the constants of the chain. Unlike Blockfrost's, `slot_length` can be a fraction.
#[utoipa::path(get, path = "/api/v0/genesis", tag = "blockfrost", responses((status = 200, body = Object)))]
pub async fn describe_genesis(State(state): SharedState) -> Json<Value> {
    let (config, consensus) = (&state.config, &state.config.consensus);
    let supply = state.genesis.supply();
    let [a, b, c, d, ..] = config.genesis_hash.0;
    // pycardano fails on any other field.
    Json(json!({
        "active_slots_coefficient": 1.0 / consensus.slots_per_block as f64,
        "update_quorum": 0,
        "max_lovelace_supply": supply.to_string(),
        "network_magic": u32::from_be_bytes([a, b, c, d]),
        "epoch_length": consensus.epoch_length_slots,
        "system_start": get_slot_time(config, 0),
        "slots_per_kes_period": consensus.kes_period_slots,
        "slot_length": consensus.slot_length_ms as f64 / 1_000.0,
        "max_kes_evolutions": kes::PERIOD_COUNT,
        "security_param": consensus.security_parameter,
    }))
}

/// Returns the current epoch.
#[utoipa::path(get, path = "/api/v0/epochs/latest", tag = "blockfrost", responses((status = 200, body = Object)))]
pub async fn describe_epoch(State(state): SharedState) -> ApiResult<Json<Value>> {
    let (config, context) = (&state.config, state.get_epoch_context()?);
    let get_epoch_start = |epoch: u64| {
        get_slot_time(
            config,
            epoch.saturating_mul(config.consensus.epoch_length_slots),
        )
    };
    Ok(Json(json!({
        "epoch": context.epoch,
        "start_time": get_epoch_start(context.epoch),
        "end_time": get_epoch_start(context.epoch + 1),
        "active_stake": context.stake.total_stake().to_string(),
    })))
}

/// Returns the parameters of the current epoch. Those of Plutus and governance are zero.
#[utoipa::path(get, path = "/api/v0/epochs/latest/parameters", tag = "blockfrost", responses((status = 200, body = Object)))]
pub async fn describe_parameters(State(state): SharedState) -> ApiResult<Json<Value>> {
    let context = state.get_epoch_context()?;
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
    Ok(Json(parameters))
}

/// Returns a block. `confirmations` is its depth, and does not imply finality.
#[utoipa::path(get, path = "/api/v0/blocks/{block}", tag = "blockfrost", params(BlockPath), responses((status = 200, body = Object)))]
pub async fn describe_block(
    State(state): SharedState,
    Path(path): Path<BlockPath>,
) -> ApiResult<Json<Value>> {
    let describe = move |chain: &Chain| {
        let (config, record) = (&chain.state.config, chain.select_block(path.block)?);
        let (header, slot) = (record.block.header.as_ref(), record.slot());
        let depth = chain.view.tip().height - record.height();
        let next_block = (depth > 0)
            .then(|| chain.get_block(record.height() + 1))
            .transpose()?;
        Ok(Json(json!({
            "hash": record.block.hash,
            "height": record.height(),
            "time": get_slot_time(config, slot),
            "slot": slot,
            "epoch": config.get_epoch(slot),
            "epoch_slot": slot % config.consensus.epoch_length_slots,
            "slot_leader": header.map(|header| header.issuer()),
            "size": header.map_or(0, |header| header.body_bytes),
            "tx_count": record.block.transaction_count,
            "previous_block": header.map(|header| header.parent_hash),
            "next_block": next_block.map(|next| next.block.hash),
            "confirmations": depth,
        })))
    };
    state.query_chain(QueryClass::Lookup, describe).await
}
