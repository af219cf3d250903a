//! Transactions in Blockfrost's format.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::Response;
use axum::{Extension, Json};
use bytes::Bytes;
use serde::Serialize;
use serde_json::{Value, json};
use surge_crypto::codec;
use surge_ledger::{
    Coin, Output, OutputReference, RewardAddress, StakeAction, TransactionId, VerifiedTransaction,
};

use super::format::{OutputDescription, describe_output, get_slot_time, sum_amounts};
use super::json::{convert_metadatum, report_missing_json_form};
use crate::access::Client;
use crate::base_url::BaseUrlOptions;
use crate::chain::Chain;
use crate::error::{ApiError, ApiResult};
use crate::paths::TransactionPath;
use crate::routes::SharedState;
use crate::state::QueryClass;
use crate::submit::Submitter;

/// Submits a signed transaction and returns its id once it is on disk.
///
/// Answers 400 if it is invalid, 425 with `Retry-After` under overload and 503 while the node
/// catches up. Submitting a known transaction again answers 200.
///
/// The `message` of a 425 names the fee that the transaction pays and the recommended one. Lucid
/// shows only the message of a 400, so the body of its 425 has the `status_code` 400.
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

/// Does what `/api/v0/tx/submit` does, and answers 202 instead of 200, as cardano-submit-api does.
#[utoipa::path(
    post,
    path = "/api/submit/tx",
    tag = "submit-api",
    request_body(content_type = "application/cbor"),
    responses((status = 202, body = String, content_type = "application/json"))
)]
pub async fn submit_like_submit_api(
    submitter: State<Submitter>,
    client: Extension<Client>,
    bytes: Bytes,
) -> ApiResult<(StatusCode, Json<TransactionId>)> {
    Ok((
        StatusCode::ACCEPTED,
        submit_transaction(submitter, client, bytes).await?,
    ))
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
        difference += i128::from(chain.resolve_input(transaction, reference)?.coin());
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
///
/// An integer below -2^63 is a string.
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
///
/// `error` is empty in any failure but a 404. Lucid then throws, instead of reporting that the
/// output does not exist.
#[utoipa::path(get, path = "/api/v0/txs/{id}/utxos", tag = "blockfrost", params(TransactionPath), responses((status = 200, body = Object)))]
pub async fn list_transaction_outputs(
    State(state): SharedState,
    Extension(options): Extension<BaseUrlOptions>,
    Path(TransactionPath { id }): Path<TransactionPath>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        if !options.includes_pending {
            return describe_transfers(chain, id, find_included(chain, id)?, BTreeMap::new());
        }
        let pending = chain.state.pending.read_view();
        let (chain, transaction) = chain.align_with_transaction(&pending, id)?;
        let transaction =
            transaction.map_or_else(|| find_included(&chain, id), |found| Ok(Some(found)))?;
        let mut query = chain.state.begin_pending_query(&pending);
        // An SDK would take its outputs for unspent, although the lists of addresses omit them.
        if (query.describe_transaction(id)).is_some_and(|detail| detail.is_suspended) {
            return Err(ApiError::not_found(format!(
                "transaction {id} is suspended; see /api/v0/mempool/{id}"
            )));
        }
        let spenders = list_created(&chain, id, transaction.as_deref())
            .into_iter()
            .filter_map(|(reference, _)| Some((reference.index, query.find_spender(&reference)?)))
            .collect();
        describe_transfers(&chain, id, transaction, spenders)
    };
    state.query_json(QueryClass::Bulk, describe).await
}

/// Returns transaction `id` of the chain, or `None` if `id` names a genesis entry.
fn find_included(chain: &Chain, id: TransactionId) -> ApiResult<Option<Arc<VerifiedTransaction>>> {
    match chain.state.genesis.iter_outputs(id).next() {
        Some(_) => Ok(None),
        None => Ok(Some(chain.get_transaction(&id)?.0)),
    }
}

/// Returns the outputs of `transaction`, or else of genesis entry `id`.
fn list_created(
    chain: &Chain,
    id: TransactionId,
    transaction: Option<&VerifiedTransaction>,
) -> Vec<(OutputReference, Output)> {
    match transaction {
        Some(transaction) => (transaction.iter_outputs())
            .map(|(reference, output)| (reference, output.to_output()))
            .collect(),
        None => chain.state.genesis.iter_outputs(id).collect(),
    }
}

#[derive(Serialize)]
struct TransferDescription {
    hash: TransactionId,
    fees: String,
    inputs: Vec<InputDescription>,
    outputs: Vec<Value>,
}

/// Inputs can have 500,000 assets, which would take hundreds of megabytes as a [`Value`].
#[derive(Serialize)]
pub struct InputDescription {
    #[serde(flatten)]
    output: OutputDescription,
    collateral: bool,
    reference: bool,
}

/// Describes `transaction`, or else genesis entry `id`. `spenders` has the pending spender of each output index.
fn describe_transfers(
    chain: &Chain,
    id: TransactionId,
    transaction: Option<Arc<VerifiedTransaction>>,
    mut spenders: BTreeMap<u16, TransactionId>,
) -> ApiResult<TransferDescription> {
    let (inputs, fee, is_valid) = match &transaction {
        Some(transaction) => (
            describe_inputs(chain, transaction)?,
            compute_charges(chain, transaction)?.0,
            transaction.is_valid(),
        ),
        None => (Vec::new(), 0, true),
    };
    let outputs = list_created(chain, id, transaction.as_deref());
    spenders.extend(chain.find_spenders(id, outputs.iter().map(|(reference, _)| reference.index))?);
    let outputs = outputs.iter().map(|(reference, output)| {
        let mut description = json!(describe_output(reference, output));
        description["collateral"] = (!is_valid).into();
        description["consumed_by_tx"] = json!(spenders.get(&reference.index));
        description
    });
    Ok(TransferDescription {
        hash: id,
        fees: fee.to_string(),
        inputs,
        outputs: outputs.collect(),
    })
}

pub fn describe_inputs(
    chain: &Chain,
    transaction: &VerifiedTransaction,
) -> ApiResult<Vec<InputDescription>> {
    let collateral = transaction.decode_contents().collateral;
    let spent = transaction
        .inputs()
        .iter()
        .filter(|_| transaction.is_valid());
    let read = transaction
        .reference_inputs()
        .iter()
        .filter(|reference| transaction.is_valid() && !collateral.contains(reference));
    let references = spent
        .map(|reference| (reference, None))
        .chain(read.map(|reference| (reference, Some("reference"))))
        .chain(
            collateral
                .iter()
                .map(|reference| (reference, Some("collateral"))),
        );
    let descriptions = references.map(|(reference, role)| {
        Ok(InputDescription {
            output: describe_output(reference, &chain.resolve_input(transaction, reference)?),
            collateral: role == Some("collateral"),
            reference: role == Some("reference"),
        })
    });
    descriptions.collect()
}
