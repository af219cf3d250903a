//! The balance, the outputs and the history of an address or a payment credential.

use axum::extract::{Path, Query, State};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use surge_consensus::Height;
use surge_ledger::{Credential, OutputKey, RewardAddress};
use utoipa::IntoParams;

use super::Paging;
use super::format::{Amount, OutputDescription, describe_output, get_slot_time};
use crate::access::Client;
use crate::base_url::BaseUrlOptions;
use crate::chain::{BlockSelector, Chain};
use crate::error::{ApiError, ApiResult};
use crate::history::{Match, Term, get_position};
use crate::outputs::{OutputSource, list_outputs, sum_balance};
use crate::owner::parse_owner;
use crate::paths::AddressPath;
use crate::routes::SharedState;
use crate::state::QueryClass;

/// Returns the balance of an address.
#[utoipa::path(get, path = "/api/v0/addresses/{address}", tag = "blockfrost", params(AddressPath), responses((status = 200, body = Object)))]
pub async fn describe_address(
    State(state): SharedState,
    Path(path): Path<AddressPath>,
) -> ApiResult<Response> {
    let key = parse_owner(&state, &path.address)?;
    let (payment, stake) = match &key {
        OutputKey::Address(address) => (address.payment_credential(), address.stake_credential()),
        OutputKey::Payment(credential) => (*credential, None),
        _ => {
            return Err(ApiError::bad_request(
                "a stake address belongs under /accounts",
            ));
        }
    };
    let is_byron = bech32::decode(&path.address).is_err();
    let describe = move |chain: &Chain| {
        let network_id = chain.state.get_network_id();
        let balance = &sum_balance(chain, key)?.aggregate;
        let assets =
            (balance.assets.iter()).map(|(asset, quantity)| Amount::new(Some(asset), *quantity));
        let amounts = [Amount::new(None, balance.lovelace)]
            .into_iter()
            .chain(assets);
        Ok(json!({
            "address": path.address,
            "amount": Vec::from_iter(amounts),
            "stake_address": stake.map(|credential| RewardAddress { network_id, credential }.to_string()),
            "type": if is_byron { "byron" } else { "shelley" },
            "script": matches!(payment, Credential::Script(_)),
        }))
    };
    state.query_json(QueryClass::Bulk, describe).await
}

/// Lists the unspent outputs of an address in chain order.
#[utoipa::path(get, path = "/api/v0/addresses/{address}/utxos", tag = "blockfrost", params(AddressPath, Paging), responses((status = 200, body = Vec<Object>)))]
pub async fn list_address_outputs(
    state: SharedState,
    options: Extension<BaseUrlOptions>,
    Path(path): Path<AddressPath>,
    paging: Query<Paging>,
) -> ApiResult<Response> {
    list_asset_outputs(
        state,
        options,
        Path((path.address, "lovelace".into())),
        paging,
    )
    .await
}

#[derive(Serialize)]
struct UnspentDescription {
    #[serde(flatten)]
    output: OutputDescription,
    /// Empty for a pending output, and for one of a skipped block.
    block: String,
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
    Extension(options): Extension<BaseUrlOptions>,
    Path((address, unit)): Path<(String, String)>,
    Query(paging): Query<Paging>,
) -> ApiResult<Response> {
    let key = parse_owner(&state, &address)?;
    let asset = (unit != "lovelace")
        .then(|| unit.parse())
        .transpose()
        .map_err(ApiError::bad_request)?;
    let source = match options.includes_pending {
        true => OutputSource::Pending,
        false => OutputSource::Block(BlockSelector::Latest),
    };
    let describe = move |chain: &Chain| {
        let Some((_, outputs)) = list_outputs(
            chain,
            options.listing_order,
            source,
            &key,
            asset.as_ref(),
            paging,
        )?
        else {
            return Ok(None);
        };
        let descriptions = outputs.iter().map(|listed| {
            let block = chain.find_block_hash(&listed.reference)?;
            Ok(UnspentDescription {
                output: describe_output(&listed.reference, &listed.output),
                block: block.map(|hash| hash.to_string()).unwrap_or_default(),
            })
        });
        let descriptions = descriptions.collect::<ApiResult<Vec<_>>>()?;
        Ok(Some(Json(descriptions).into_response()))
    };
    state.query_page(QueryClass::Address, describe).await
}

/// Limits a history. Each bound is inclusive: a height, or `height:index`.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct HistoryRange {
    from: Option<String>,
    to: Option<String>,
}

fn parse_bound(text: Option<&str>, default: (Height, u32)) -> ApiResult<(Height, u32)> {
    let parse_text = |text: &str| match text.split_once(':') {
        Some((height, index)) => Some((height.parse().ok()?, index.parse().ok()?)),
        None => Some((text.parse().ok()?, default.1)),
    };
    text.map_or(Some(default), parse_text)
        .ok_or_else(|| ApiError::bad_request("`from` and `to` must be a height or `height:index`"))
}

/// Returns one page of the transactions in `range` that match `term`.
pub fn select_history(
    chain: &Chain,
    client: &Client,
    term: &Term,
    range: &HistoryRange,
    paging: Paging,
) -> ApiResult<Vec<Match>> {
    let from = parse_bound(range.from.as_deref(), (0, 0))?;
    let to = parse_bound(range.to.as_deref(), (Height::MAX, u32::MAX))?;
    if from > to {
        return Err(ApiError::bad_request("`from` must not be above `to`"));
    }
    let positions = get_position(from.0, from.1)..=get_position(to.0, to.1);
    (chain.request_history(client)?).select_matches(term, positions, paging)
}

pub fn describe_matches(chain: &Chain, matches: &[Match]) -> ApiResult<Vec<Value>> {
    let ids = chain.get_ids_at(matches.iter().map(|found| found.location))?;
    let descriptions = matches.iter().zip(ids).map(|(found, id)| {
        let slot = chain.get_cached_block(found.location.height)?.slot();
        Ok(json!({
            "tx_hash": id,
            "tx_index": found.location.index,
            "block_height": found.location.height,
            "block_time": get_slot_time(&chain.state.config, slot),
        }))
    });
    descriptions.collect()
}

/// Lists the transactions that spend from or pay to an address, in chain order.
#[utoipa::path(get, path = "/api/v0/addresses/{address}/transactions", tag = "blockfrost", params(AddressPath, Paging, HistoryRange), responses((status = 200, body = Vec<Object>)))]
pub async fn list_address_transactions(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Path(path): Path<AddressPath>,
    Query(paging): Query<Paging>,
    Query(range): Query<HistoryRange>,
) -> ApiResult<Response> {
    let term = parse_owner(&state, &path.address)?.into();
    let describe = move |chain: &Chain| {
        describe_matches(
            chain,
            &select_history(chain, &client, &term, &range, paging)?,
        )
    };
    state.query_json(QueryClass::History, describe).await
}
