//! Transactions in Blockfrost's format.

use axum::extract::{Path, State};
use axum::response::Response;
use axum::{Extension, Json};
use bytes::Bytes;
use serde_json::{Value, json};
use surge_crypto::codec;
use surge_ledger::{Coin, RewardAddress, StakeAction, TransactionId, VerifiedTransaction};

use super::format::{describe_output, get_slot_time, sum_amounts};
use super::json::{convert_metadatum, report_missing_json_form};
use crate::api::access::Client;
use crate::api::base_url::BaseUrlOptions;
use crate::api::chain::Chain;
use crate::api::error::ApiResult;
use crate::api::paths::TransactionPath;
use crate::api::routes::SharedState;
use crate::api::state::QueryClass;
use crate::api::submit::Submitter;

/// Submits a signed transaction and returns its id once it is on disk.
///
/// Answers 400 if it is invalid, 425 with `Retry-After` under overload and 503 while the node
/// catches up. Submitting a known transaction again answers 200.
#[utoipa::path(
    post,
    path = "/api/v0/tx/submit",
    tag = "blockfrost",
    request_body(content_type = "application/cbor"),
    responses((status = 200, body = String, content_type = "application/json"))
)]
pub async fn submit_transaction(
    State(submitter): State<Submitter>,
    Extension(client): Extension<Client>,
    bytes: Bytes,
) -> ApiResult<Json<TransactionId>> {
    submitter
        .submit_transaction(client.id, &bytes)
        .await
        .map(Json)
}

fn iter_withdrawals(
    transaction: &VerifiedTransaction,
) -> impl Iterator<Item = (RewardAddress, Coin)> {
    transaction
        .stake_actions()
        .iter()
        .filter_map(|action| match *action {
            StakeAction::Withdraw { address, amount } => Some((address, amount)),
            _ => None,
        })
}

/// Returns the fee or the forfeited collateral, and the deposits less the refunds.
fn compute_charges(chain: &Chain, transaction: &VerifiedTransaction) -> ApiResult<(i128, i128)> {
    let fee = i128::from(transaction.fee());
    if transaction.is_valid() && transaction.stake_actions().is_empty() {
        return Ok((fee, 0));
    }
    // The supply does not bound the amounts of a pending transaction.
    let mut difference: i128 = iter_withdrawals(transaction)
        .map(|(_, amount)| i128::from(amount))
        .sum();
    for reference in transaction.inputs() {
        difference += i128::from(chain.resolve_input(reference)?.coin());
    }
    for output in transaction.decode_outputs() {
        difference -= i128::from(output.coin());
    }
    Ok(if transaction.is_valid() {
        (fee, difference - fee)
    } else {
        (difference, 0)
    })
}

/// Returns the fields that do not depend on a block.
pub fn summarize_transaction(chain: &Chain, transaction: &VerifiedTransaction) -> ApiResult<Value> {
    use StakeAction::*;
    let contents = transaction.decode_contents();
    let (fee, deposit) = compute_charges(chain, transaction)?;
    let count_actions = |is_counted: fn(&&StakeAction) -> bool| {
        transaction
            .stake_actions()
            .iter()
            .filter(is_counted)
            .count()
    };
    Ok(json!({
        "hash": transaction.id(),
        "output_amount": sum_amounts(transaction.decode_outputs()),
        "fees": fee.to_string(),
        "deposit": deposit.to_string(),
        "treasury_donation": "0",
        "size": transaction.size(),
        "invalid_before": transaction.valid_from().map(|slot| slot.to_string()),
        "invalid_hereafter": transaction.ttl().map(|slot| slot.to_string()),
        "utxo_count": transaction.inputs().len() + transaction.encoded_outputs().len(),
        "withdrawal_count": iter_withdrawals(transaction).count(),
        "mir_cert_count": 0,
        "delegation_count": count_actions(|action| matches!(action, Delegate { .. })),
        "stake_cert_count": count_actions(|action| matches!(action, Register { .. } | Deregister { .. })),
        "pool_update_count": count_actions(|action| matches!(action, RegisterPool { .. })),
        "pool_retire_count": count_actions(|action| matches!(action, RetirePool { .. })),
        "asset_mint_or_burn_count": contents.mints.len(),
        "redeemer_count": contents.redeemer_count,
        "valid_contract": transaction.is_valid(),
    }))
}

/// Returns a transaction that a block includes.
#[utoipa::path(get, path = "/api/v0/txs/{id}", tag = "blockfrost", params(TransactionPath), responses((status = 200, body = Object)))]
pub async fn describe_transaction(
    State(state): SharedState,
    Path(path): Path<TransactionPath>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        let (transaction, location) = chain.get_transaction(&path.id)?;
        let record = chain.get_block(location.height)?;
        let mut summary = summarize_transaction(chain, &transaction)?;
        summary["block"] = json!(record.block.hash);
        summary["block_height"] = location.height.into();
        summary["block_time"] = get_slot_time(&chain.state.config, record.slot()).into();
        summary["slot"] = record.slot().into();
        summary["index"] = location.index.into();
        Ok(summary)
    };
    state.query_json(QueryClass::Lookup, describe).await
}

async fn query_transaction(
    State(state): SharedState,
    Path(path): Path<TransactionPath>,
    describe: fn(&VerifiedTransaction) -> ApiResult<Value>,
) -> ApiResult<Response> {
    let query = move |chain: &Chain| describe(&chain.get_transaction(&path.id)?.0);
    state.query_json(QueryClass::Lookup, query).await
}

/// Returns the exact bytes of a transaction that a block includes.
#[utoipa::path(get, path = "/api/v0/txs/{id}/cbor", tag = "blockfrost", params(TransactionPath), responses((status = 200, body = Object)))]
pub async fn get_transaction_cbor(
    state: SharedState,
    path: Path<TransactionPath>,
) -> ApiResult<Response> {
    query_transaction(state, path, |transaction| {
        Ok(json!({"cbor": hex::encode(transaction.bytes())}))
    })
    .await
}

/// Lists a transaction's metadata as JSON.
#[utoipa::path(get, path = "/api/v0/txs/{id}/metadata", tag = "blockfrost", params(TransactionPath), responses((status = 200, body = Vec<Object>)))]
pub async fn list_metadata(state: SharedState, path: Path<TransactionPath>) -> ApiResult<Response> {
    query_transaction(state, path, |transaction| {
        let metadata = transaction.decode_contents().metadata;
        let entries = metadata.into_iter().map(|(label, bytes)| {
            let value = convert_metadatum(bytes).map_err(report_missing_json_form)?;
            Ok(json!({"label": label.to_string(), "json_metadata": value}))
        });
        entries.collect()
    })
    .await
}

/// Lists a transaction's metadata, each label as a CBOR map of one entry.
#[utoipa::path(get, path = "/api/v0/txs/{id}/metadata/cbor", tag = "blockfrost", params(TransactionPath), responses((status = 200, body = Vec<Object>)))]
pub async fn list_metadata_cbor(
    state: SharedState,
    path: Path<TransactionPath>,
) -> ApiResult<Response> {
    query_transaction(state, path, |transaction| {
        let entries = transaction.decode_contents().metadata.into_iter().map(|(label, bytes)| {
let map = format!("a1{}{}", hex::encode(codec::encode(&label)), hex::encode(bytes));
json!({"label": label.to_string(), "cbor_metadata": format!("\\x{map}"), "metadata": map})
});
        Ok(entries.collect())
    })
    .await
}

/// Lists a transaction's withdrawals of rewards.
#[utoipa::path(get, path = "/api/v0/txs/{id}/withdrawals", tag = "blockfrost", params(TransactionPath), responses((status = 200, body = Vec<Object>)))]
pub async fn list_withdrawals(
    state: SharedState,
    path: Path<TransactionPath>,
) -> ApiResult<Response> {
    query_transaction(state, path, |transaction| { let withdrawals = iter_withdrawals(transaction).map(|(address, amount)| json!({"address": address.to_string(), "amount": amount.to_string()})); Ok(withdrawals.collect()) }).await
}

/// Returns the inputs, outputs and `fees` of a transaction or of a genesis entry. A transaction whose
/// script failed has only its collateral and its collateral return.
#[utoipa::path(get, path = "/api/v0/txs/{id}/utxos", tag = "blockfrost", params(TransactionPath), responses((status = 200, body = Object)))]
pub async fn list_transaction_outputs(
    State(state): SharedState,
    Extension(options): Extension<BaseUrlOptions>,
    Path(TransactionPath { id }): Path<TransactionPath>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        let mut outputs = Vec::from_iter(chain.state.genesis.iter_outputs(id));
        let (mut inputs, mut fee, mut is_valid) = (Vec::new(), 0, true);
        if outputs.is_empty() {
            let transaction = match chain.state.find_pending(id) {
                Some(transaction) if options.includes_pending => transaction,
                _ => chain.get_transaction(&id)?.0,
            };
            outputs.extend(
                transaction
                    .iter_outputs()
                    .map(|(reference, output)| (reference, output.to_output())),
            );
            inputs = describe_inputs(chain, &transaction)?;
            (fee, is_valid) = (
                compute_charges(chain, &transaction)?.0,
                transaction.is_valid(),
            );
        }
        let spenders =
            chain.find_spenders(id, outputs.iter().map(|(reference, _)| reference.index))?;
        let pending = chain.state.pending.read_view();
        let mut query = chain.state.begin_pending_query(&pending);
        let outputs = outputs.iter().map(|(reference, output)| {
            let mut spender = spenders.get(&reference.index).copied();
            if options.includes_pending && spender.is_none() {
                spender = query.find_spender(reference);
            }
            let mut description = json!(describe_output(reference, output));
            description["collateral"] = (!is_valid).into();
            description["consumed_by_tx"] = json!(spender);
            description
        });
        Ok(
            json!({"hash": id, "fees": fee.to_string(), "inputs": inputs, "outputs": Value::from_iter(outputs)}),
        )
    };
    state.query_json(QueryClass::Bulk, describe).await
}

pub fn describe_inputs(chain: &Chain, transaction: &VerifiedTransaction) -> ApiResult<Vec<Value>> {
    let collateral = transaction.decode_contents().collateral;
    let spent = transaction
        .inputs()
        .iter()
        .filter(|_| transaction.is_valid());
    let read = transaction
        .reference_inputs()
        .iter()
        .filter(|reference| !collateral.contains(reference));
    let references = spent
        .map(|reference| (reference, None))
        .chain(read.map(|reference| (reference, Some("reference"))))
        .chain(
            collateral
                .iter()
                .map(|reference| (reference, Some("collateral"))),
        );
    let descriptions = references.map(|(reference, role)| {
        let mut description = json!(describe_output(reference, &chain.resolve_input(reference)?));
        for name in ["collateral", "reference"] {
            description[name] = (role == Some(name)).into();
        }
        Ok(description)
    });
    descriptions.collect()
}
