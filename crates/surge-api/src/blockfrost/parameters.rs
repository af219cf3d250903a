//! The parameters of an epoch in Blockfrost's format.

use axum::extract::{Path, State};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde_json::{Value, json};
use surge_consensus::{MAX_HEADER_BYTES, Parameters};
use surge_ledger::{EX_UNIT_PRICE_DENOMINATOR, Epoch, ExecutionParameters, Language, Rules};

use crate::access::Client;
use crate::base_url::BaseUrlOptions;
use crate::chain::Chain;
use crate::error::{ApiError, ApiResult};
use crate::history::History;
use crate::routes::SharedState;
use crate::state::QueryClass;
use crate::types::Fees;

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

/// Returns the parameters of `epoch`, which is a number or `latest`. A past epoch has no `nonce`. If
/// proposals precede and follow it, it has only its fees and deposits, as far as they are known.
///
/// The keys of `cost_models` are indexes, not names. A past epoch needs the history index, and gets
/// 410 from one that an earlier release began, until that is rebuilt.
#[utoipa::path(get, path = "/api/v0/epochs/{epoch}/parameters", tag = "blockfrost", params(("epoch" = String, Path)), responses((status = 200, body = Object)))]
pub async fn describe_parameters(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Extension(options): Extension<BaseUrlOptions>,
    Path(text): Path<String>,
) -> ApiResult<Response> {
    let context = state.get_epoch_context()?;
    let epoch = match text.as_str() {
        "latest" => context.epoch,
        _ => text.parse().map_err(|_| {
            ApiError::bad_request(format!(
                "the epoch is `{text}`; expected a number or `latest`"
            ))
        })?,
    };
    if epoch > context.epoch {
        let message = format!("epoch {epoch} is after the current one, {}", context.epoch);
        return Err(ApiError::not_found(message));
    }
    if epoch < context.epoch {
        let describe =
            move |chain: &Chain| describe_past_epoch(&chain.request_history(&client)?, epoch);
        return state.query_json(QueryClass::History, describe).await;
    }
    let mut parameters = convert_parameters(&context.parameters);
    parameters["epoch"] = epoch.into();
    parameters["nonce"] = json!(context.nonce);
    add_surplus(
        &mut parameters,
        &state.get_fees()?,
        options.max_fee_per_byte,
    );
    Ok(Json(parameters).into_response())
}

/// Raises the prices by the recommended surplus, so that an SDK's minimum fee includes it.
fn add_surplus(parameters: &mut Value, fees: &Fees, max_fee_per_byte: u64) {
    let surplus = fees.limit_surplus(max_fee_per_byte);
    if let Some(price) = parameters["price_step"].as_f64().filter(|_| surplus > 0) {
        parameters["price_step"] = (price + surplus as f64 / fees.steps_per_byte as f64).into();
        parameters["min_fee_a"] = (fees.min_fee_per_byte + surplus).into();
    }
}

fn describe_past_epoch(history: &History, epoch: Epoch) -> ApiResult<Value> {
    let past = history.find_past_parameters(epoch)?;
    let format_coin = |coin: u64| coin.to_string();
    let mut parameters = past.get_all().map_or_else(
        || json!({
            "min_fee_a": past.get_value("ledger.fee_per_byte", |ledger| ledger.fee_per_byte),
            "min_fee_b": past.get_value("ledger.fee_constant", |ledger| ledger.fee_constant),
            "key_deposit": past.get_value("ledger.key_deposit", |ledger| ledger.key_deposit).map(format_coin),
            "pool_deposit": past.get_value("ledger.pool_deposit", |ledger| ledger.pool_deposit).map(format_coin),
        }),
        convert_parameters,
    );
    parameters["epoch"] = epoch.into();
    Ok(parameters)
}

fn convert_parameters(source: &Parameters) -> Value {
    let ledger = &source.ledger;
    let mut parameters = json!({
        "min_fee_a": ledger.fee_per_byte,
        "min_fee_b": ledger.fee_constant,
        "min_fee_ref_script_cost_per_byte": ledger.fee_per_reference_script_byte,
        "max_block_size": source.max_body_bytes,
        "max_block_header_size": MAX_HEADER_BYTES,
        "max_tx_size": ledger.max_transaction_bytes,
        "max_val_size": ledger.max_value_bytes.to_string(),
        "key_deposit": ledger.key_deposit.to_string(),
        "pool_deposit": ledger.pool_deposit.to_string(),
        "min_pool_cost": ledger.min_pool_cost.to_string(),
        "e_max": ledger.max_retirement_epochs,
        "protocol_major_ver": ledger.protocol_version,
        "extra_entropy": null,
        "cost_models": {"PlutusV1": {}, "PlutusV2": {}, "PlutusV3": {}},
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
        add_execution_parameters(&mut parameters, execution, source.rules());
    }
    parameters
}

fn add_execution_parameters(parameters: &mut Value, execution: &ExecutionParameters, rules: Rules) {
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
    for language in Language::ALL {
        let Some(model) = execution.get_cost_model(language, rules) else {
            continue;
        };
        let name = format!("Plutus{language}");
        // pycardano reads the values in the order of their keys, and ignores the names. JavaScript
        // keeps that order only for keys with a leading zero.
        let entries = model.parameters().iter().enumerate();
        parameters["cost_models"][&name] = entries
            .map(|(index, cost)| (format!("{index:04}"), *cost))
            .collect();
        parameters["cost_models_raw"][&name] = model.parameters().into();
    }
}

#[cfg(test)]
mod tests {
    use surge_consensus::ChainRule;
    use surge_ledger::ProtocolVersion;

    use super::*;

    #[test]
    fn plutus_v1_has_a_cost_model_from_version_5() {
        for (version, expected_count) in [(ProtocolVersion::V4, 0), (ProtocolVersion::V5, 166)] {
            let parameters = Parameters::new(ChainRule::Pipelined).with_version(version);
            let models = &convert_parameters(&parameters)["cost_models_raw"];
            let count_costs = |name| models[name].as_array().unwrap().len();
            let counts = ["PlutusV1", "PlutusV2"].map(count_costs);
            assert_eq!(counts, [expected_count, 175]);
        }
    }
}
