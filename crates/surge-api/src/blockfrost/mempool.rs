//! The pending transactions of the whole network in Blockfrost's format.

use axum::extract::{Path, Query, State};
use axum::response::Response;
use serde::Serialize;
use serde_json::{Value, json};
use surge_ledger::OutputKey;

use super::Paging;
use super::format::describe_output;
use super::redeemers::describe_redeemers;
use super::transactions::{InputDescription, describe_inputs, summarize_transaction};
use crate::chain::Chain;
use crate::error::{ApiError, ApiResult};
use crate::owner::parse_owner;
use crate::paths::{AddressPath, TransactionPath};
use crate::routes::SharedState;
use crate::state::QueryClass;

/// Returns one page of the transactions of the live branch and the listed ones. With `key`, only of
/// those that spend or create an output that has it.
fn list_pending(chain: &Chain, key: Option<&OutputKey>, paging: Paging) -> ApiResult<Vec<Value>> {
    let view = chain.state.pending.read_view();
    let chain = chain.align_with(&view)?;
    chain.require_evidence()?;
    let page = match key {
        Some(key) => paging.select_page(chain.list_pending_transactions(&view, key)?.into_iter()),
        None => {
            let mut query = chain.state.begin_pending_query(&view);
            let selected = (view.branch().endorser_blocks.iter())
                .flat_map(|(_, eb)| eb.diff.transaction_ids().iter().copied());
            paging.select_page(selected.chain(query.iter_listed().map(|listed| listed.id())))
        }
    };
    Ok(Vec::from_iter(page.iter().map(|id| json!({"tx_hash": id}))))
}

/// Lists the pending transactions, wherever they were submitted, without the suspended ones.
#[utoipa::path(get, path = "/api/v0/mempool", tag = "blockfrost", params(Paging), responses((status = 200, body = Vec<Object>)))]
pub async fn list_mempool(
    State(state): SharedState,
    Query(paging): Query<Paging>,
) -> ApiResult<Response> {
    let list = move |chain: &Chain| list_pending(chain, None, paging);
    state.query_json(QueryClass::Address, list).await
}

/// Lists the pending transactions that spend from or pay to an address.
#[utoipa::path(get, path = "/api/v0/mempool/addresses/{address}", tag = "blockfrost", params(AddressPath, Paging), responses((status = 200, body = Vec<Object>)))]
pub async fn list_address_mempool(
    State(state): SharedState,
    Path(path): Path<AddressPath>,
    Query(paging): Query<Paging>,
) -> ApiResult<Response> {
    let key = parse_owner(&state, &path.address)?;
    let list = move |chain: &Chain| list_pending(chain, Some(&key), paging);
    state.query_json(QueryClass::Address, list).await
}

#[derive(Serialize)]
struct PendingDescription {
    tx: Value,
    inputs: Vec<InputDescription>,
    outputs: Vec<Value>,
    redeemers: Vec<Value>,
}

/// Returns a pending transaction with its inputs, outputs and redeemers.
#[utoipa::path(get, path = "/api/v0/mempool/{id}", tag = "blockfrost", params(TransactionPath), responses((status = 200, body = Object)))]
pub async fn describe_pending_transaction(
    State(state): SharedState,
    Path(TransactionPath { id }): Path<TransactionPath>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        let (chain, transaction) =
            chain.align_with_transaction(&chain.state.pending.read_view(), id)?;
        let (chain, Some(transaction)) = (&chain, transaction) else {
            return Err(ApiError::not_found(format!(
                "transaction {id} is not in the mempool"
            )));
        };
        let outputs = transaction.iter_outputs().map(|(reference, output)| {
            let mut description = json!(describe_output(&reference, &output.to_output()));
            description["collateral"] = (!transaction.is_valid()).into();
            description
        });
        Ok(PendingDescription {
            tx: summarize_transaction(chain, &transaction)?,
            inputs: describe_inputs(chain, &transaction)?,
            outputs: outputs.collect(),
            redeemers: describe_redeemers(chain, &transaction, None)?,
        })
    };
    state.query_json(QueryClass::Bulk, describe).await
}
