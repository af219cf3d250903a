//! Transactions and outputs in Blockfrost's format.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde_json::{Value, json};
use surge_ledger::{AssetId, Datum, Output, OutputReference, TransactionId, VerifiedTransaction};

use super::network::get_slot_time;
use crate::api::chain::Chain;
use crate::api::error::{ApiError, ApiResult};
use crate::api::outputs::{OutputFilter, Owner, Paging, list_outputs};
use crate::api::paths::{AddressPath, TransactionPath};
use crate::api::routes::SharedState;
use crate::api::state::{ApiState, QueryClass};
use crate::api::submit::Submitter;

const MAX_PAGE_SIZE: usize = 100;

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
    bytes: Bytes,
) -> ApiResult<Json<TransactionId>> {
    submitter.submit_transaction(&bytes).await.map(Json)
}

/// Returns a transaction that a block includes.
#[utoipa::path(get, path = "/api/v0/txs/{id}", tag = "blockfrost", params(TransactionPath), responses((status = 200, body = Object)))]
pub async fn describe_transaction(
    State(state): SharedState,
    Path(path): Path<TransactionPath>,
) -> ApiResult<Json<Value>> {
    let describe = move |chain: &Chain| {
        let (transaction, record, index) = chain.get_transaction(&path.id)?;
        Ok(Json(json!({
            "hash": path.id,
            "block": record.block.hash,
            "block_height": record.height(),
            "block_time": get_slot_time(&chain.state.config, record.slot()),
            "slot": record.slot(),
            "index": index,
            "fees": transaction.fee().to_string(),
            "size": transaction.size(),
            "invalid_before": transaction.valid_from().map(|slot| slot.to_string()),
            "invalid_hereafter": transaction.ttl().map(|slot| slot.to_string()),
            "utxo_count": transaction.inputs().len() + transaction.encoded_outputs().len(),
            "valid_contract": true,
        })))
    };
    state.query_chain(QueryClass::Lookup, describe).await
}

/// Returns the exact bytes of a transaction that a block includes.
#[utoipa::path(get, path = "/api/v0/txs/{id}/cbor", tag = "blockfrost", params(TransactionPath), responses((status = 200, body = Object)))]
pub async fn get_transaction_cbor(
    State(state): SharedState,
    Path(path): Path<TransactionPath>,
) -> ApiResult<Json<Value>> {
    let (transaction, ..) = state
        .query_chain(QueryClass::Lookup, move |chain| {
            chain.get_transaction(&path.id)
        })
        .await?;
    Ok(Json(json!({"cbor": hex::encode(transaction.bytes())})))
}

/// Returns the inputs and outputs of a transaction or of a genesis entry.
#[utoipa::path(get, path = "/api/v0/txs/{id}/utxos", tag = "blockfrost", params(TransactionPath), responses((status = 200, body = Object)))]
pub async fn list_transaction_outputs(
    State(state): SharedState,
    Path(TransactionPath { id }): Path<TransactionPath>,
) -> ApiResult<Json<Value>> {
    let describe = move |chain: &Chain| {
        let (inputs, outputs) = match chain.state.genesis.get_outputs(&id) {
            Some(outputs) => (Vec::new(), outputs),
            None => {
                let (transaction, ..) = chain.get_transaction(&id)?;
                (
                    describe_inputs(chain, &transaction)?,
                    transaction.decode_outputs(),
                )
            }
        };
        let spenders = chain.find_spenders(id, outputs.len())?;
        let outputs = outputs.iter().zip(0..=u16::MAX).map(|(output, index)| {
            let reference = id.get_output_reference(index);
            let mut description = describe_output(&reference, output);
            description["collateral"] = false.into();
            description["consumed_by_tx"] = json!(spenders[usize::from(index)]);
            Ok(description)
        });
        Ok(Json(
            json!({"hash": id, "inputs": inputs, "outputs": outputs.collect::<ApiResult<Value>>()?}),
        ))
    };
    state.query_chain(QueryClass::Bulk, describe).await
}

/// Lists the unspent outputs of an address in chain order.
#[utoipa::path(get, path = "/api/v0/addresses/{address}/utxos", tag = "blockfrost", params(AddressPath, Paging), responses((status = 200, body = Vec<Object>)))]
pub async fn list_address_outputs(
    State(state): SharedState,
    Path(path): Path<AddressPath>,
    Query(paging): Query<Paging>,
) -> ApiResult<Response> {
    describe_page(state, path.address, OutputFilter::All, paging).await
}

/// Lists the unspent outputs of an address that hold an asset.
#[utoipa::path(
    get,
    path = "/api/v0/addresses/{address}/utxos/{unit}",
    tag = "blockfrost",
    params(AddressPath, Paging, ("unit" = String, Path, description = "`lovelace`, or a policy id and an asset name")),
    responses((status = 200, body = Vec<Object>))
)]
pub async fn list_asset_outputs(
    State(state): SharedState,
    Path((owner, unit)): Path<(Owner, String)>,
    Query(paging): Query<Paging>,
) -> ApiResult<Response> {
    let filter = match unit.as_str() {
        "lovelace" => OutputFilter::All,
        _ => OutputFilter::Asset(AssetId::try_from(unit).map_err(ApiError::bad_request)?),
    };
    describe_page(state, owner, filter, paging).await
}

async fn describe_page(
    state: Arc<ApiState>,
    owner: Owner,
    filter: OutputFilter,
    paging: Paging,
) -> ApiResult<Response> {
    let describe = move |state: &ApiState| {
        let outputs = list_outputs(state, &owner, &filter, paging.limit_size(MAX_PAGE_SIZE)?)?;
        let outputs = outputs
            .iter()
            .map(|listed| describe_output(&listed.reference, &listed.output));
        Ok(Json(outputs.collect::<Value>()).into_response())
    };
    state.run_blocking(QueryClass::Address, describe).await
}

fn describe_inputs(chain: &Chain, transaction: &VerifiedTransaction) -> ApiResult<Vec<Value>> {
    let mut descriptions = Vec::new();
    for (references, is_reference) in [
        (transaction.inputs(), false),
        (transaction.reference_inputs(), true),
    ] {
        for reference in references {
            let outputs = chain.get_transaction_outputs(&reference.transaction_id)?;
            let output = outputs.get(usize::from(reference.index));
            let output = output
                .ok_or_else(|| ApiError::unavailable(format!("cannot read output {reference}")))?;
            let mut description = describe_output(reference, output);
            description["collateral"] = false.into();
            description["reference"] = is_reference.into();
            descriptions.push(description);
        }
    }
    Ok(descriptions)
}

fn describe_output(reference: &OutputReference, output: &Output) -> Value {
    let assets = output
        .value()
        .assets
        .into_iter()
        .map(|(asset, quantity)| (asset.to_string(), quantity));
    let amounts = std::iter::once(("lovelace".into(), output.coin())).chain(assets);
    let amounts =
        amounts.map(|(unit, quantity)| json!({"unit": unit, "quantity": quantity.to_string()}));
    let inline_datum = match output.datum() {
        Some(Datum::Inline(bytes)) => Some(hex::encode(bytes)),
        _ => None,
    };
    json!({
        "address": output.address(),
        "tx_hash": reference.transaction_id,
        "tx_index": reference.index,
        "output_index": reference.index,
        "amount": amounts.collect::<Value>(),
        "data_hash": output.datum().map(|datum| datum.hash()),
        "inline_datum": inline_datum,
        "reference_script_hash": output.reference_script_hash(),
    })
}
