//! Native assets: supply, metadata, holders and history.

use std::collections::VecDeque;

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use pallas_primitives::{BigInt, PlutusData};
use serde::Serialize;
use serde_json::{Value, json, value::RawValue};
use surge_crypto::Hash28;
use surge_ledger::{AssetId, OutputKey};

use super::addresses::{HistoryRange, describe_matches, select_history};
use super::format::encode_bech32;
use super::json::{convert_token_metadata, decode_datum};
use super::{MintMetadata, Paging};
use crate::access::Client;
use crate::base_url::BaseUrlOptions;
use crate::chain::Chain;
use crate::error::{ApiError, ApiResult};
use crate::history::{ALL_POSITIONS, Match, Term};
use crate::output_lists::Holders;
use crate::outputs::iter_unspent;
use crate::paths::AssetPath;
use crate::routes::SharedState;
use crate::scripts::get_inline_datum;
use crate::state::QueryClass;

/// Most mints of one asset that a query reads because an earlier release indexed them without their metadata.
const MAX_READ_MINT_COUNT: usize = 1_000;
/// The name prefixes of CIP-68: label 100, and labels 222, 333 and 444.
const CIP68_REFERENCE_PREFIX: [u8; 4] = 0x0006_43b0_u32.to_be_bytes();
const CIP68_USER_PREFIXES: [u32; 3] = [0x000d_e140, 0x0014_df10, 0x001b_c280];

#[derive(Serialize)]
struct AssetDescription {
    #[serde(flatten)]
    fields: Value,
    /// It can be nested more deeply than the parser of a [`Value`] allows.
    onchain_metadata: Option<Box<RawValue>>,
    /// Whether `onchain_metadata` is null because a mint that may have it is pruned.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    onchain_metadata_pruned: bool,
}

/// Returns the supply and the on-chain metadata of an asset.
///
/// The metadata follows CIP-25 and CIP-68. That of a mint which an earlier release indexed is lost
/// when the mint is pruned. The route answers 410 if it is the newest mint, and otherwise considers
/// only the later ones. If those have no metadata, it adds `onchain_metadata_pruned`.
#[utoipa::path(get, path = "/api/v0/assets/{asset}", tag = "blockfrost", params(AssetPath), responses((status = 200, body = Object)))]
pub async fn describe_asset(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Path(AssetPath { asset }): Path<AssetPath>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        let (mut first_id, quantity) = chain.state.genesis.assets().get(&asset).copied().unzip();
        let (mut quantity, mut mint_count) = (quantity.unwrap_or(0), 0_u64);
        // The mints that may have the newest metadata, oldest first.
        let mut candidates = VecDeque::new();
        let mut newest_mint_if_legacy = None;
        for mint in chain
            .request_history(&client)?
            .iter_matches(&Term::Mint(asset.clone()))?
        {
            let mint = mint?;
            if first_id.is_none() {
                first_id = Some(chain.get_transaction_id(mint.location)?);
            }
            quantity += mint.quantity;
            mint_count += 1;
            if mint.quantity <= 0 {
                continue;
            }
            newest_mint_if_legacy = mint.token_metadata.is_none().then_some(mint.location);
            match mint.token_metadata {
                Some((0, _)) => continue,
                Some(_) => candidates.clear(),
                // The oldest stays, because a token's first mint usually has its metadata.
                None if candidates.len() == MAX_READ_MINT_COUNT => drop(candidates.remove(1)),
                None => {}
            }
            candidates.push_back(mint);
        }
        let first_id = first_id.ok_or_else(|| report_unknown_asset(&asset))?;
        let mut onchain_metadata_pruned = false;
        let (metadata, standard) = match find_cip68_metadata(chain, &asset) {
            Some((metadata, standard)) => (Some(metadata.to_string()), Some(standard)),
            None => match find_cip25_metadata(chain, candidates, &asset) {
                // Earlier releases read only the newest mint, and so served the other fields.
                Err(error) if error.status == StatusCode::GONE => {
                    if let Some(location) = newest_mint_if_legacy {
                        chain.get_transaction_at(location)?;
                    }
                    onchain_metadata_pruned = true;
                    (None, None)
                }
                result => result?.unzip(),
            },
        };
        let fields = json!({
            "asset": asset.to_string(),
            "policy_id": asset.policy,
            "asset_name": (!asset.name.is_empty()).then(|| hex::encode(&asset.name)),
            "fingerprint": compute_fingerprint(&asset),
            "quantity": quantity.to_string(),
            "initial_mint_tx_hash": first_id,
            "mint_or_burn_count": mint_count,
            "onchain_metadata_standard": standard,
            "metadata": null,
        });
        let onchain_metadata = metadata
            .map(RawValue::from_string)
            .transpose()
            .map_err(ApiError::unavailable)?;
        Ok(AssetDescription {
            fields,
            onchain_metadata,
            onchain_metadata_pruned,
        })
    };
    state.query_json(QueryClass::History, describe).await
}

fn report_unknown_asset(asset: &AssetId) -> ApiError {
    ApiError::not_found(format!("asset {asset} has never been minted"))
}

/// Returns `page`, or fails with 404 if it is empty because `asset` has never existed.
fn require_known_asset<T>(
    chain: &Chain,
    client: &Client,
    asset: &AssetId,
    page: Vec<T>,
) -> ApiResult<Vec<T>> {
    let key = OutputKey::Asset(asset.clone());
    let is_known = !page.is_empty()
        || chain.state.genesis.assets().contains_key(asset)
        || iter_unspent(chain.view.tip(), &key).next().is_some()
        || chain
            .request_history(client)?
            .find_newest(&Term::Mint(asset.clone()))?
            .is_some();
    is_known
        .then_some(page)
        .ok_or_else(|| report_unknown_asset(asset))
}

/// CIP-14.
fn compute_fingerprint(asset: &AssetId) -> String {
    let bytes = [&asset.policy.0, &asset.name[..]].concat();
    encode_bech32(
        "asset",
        blake2b_simd::Params::new()
            .hash_length(20)
            .hash(&bytes)
            .as_bytes(),
    )
}

/// Returns the newest metadata among `mints`, and the name of its standard.
///
/// It fails with 410 at a pruned legacy mint, which an earlier release indexed without its metadata.
fn find_cip25_metadata(
    chain: &Chain,
    mints: VecDeque<Match>,
    asset: &AssetId,
) -> ApiResult<Option<(String, String)>> {
    for mint in mints.into_iter().rev() {
        let entry = match mint.token_metadata {
            None => MintMetadata::new(&*chain.get_transaction_at(mint.location)?).find_entry(asset),
            entry => entry,
        };
        if let Some((version, json)) = entry {
            return Ok(Some((json, format!("CIP25v{version}"))));
        }
    }
    Ok(None)
}

/// Returns the metadata in the datum of the asset's reference token, and the name of its standard.
fn find_cip68_metadata(chain: &Chain, asset: &AssetId) -> Option<(Value, String)> {
    let (_, name) = asset
        .name
        .split_first_chunk()
        .filter(|(prefix, _)| CIP68_USER_PREFIXES.contains(&u32::from_be_bytes(**prefix)))?;
    let key = OutputKey::Asset(AssetId {
        policy: asset.policy,
        name: [&CIP68_REFERENCE_PREFIX, name].concat(),
    });
    let output = iter_unspent(chain.view.tip(), &key).next()?;
    let PlutusData::Constr(datum) = decode_datum(get_inline_datum(&output)?).ok()? else {
        return None;
    };
    let [
        metadata @ PlutusData::Map(_),
        PlutusData::BigInt(BigInt::Int(version)),
        ..,
    ] = &datum.fields[..]
    else {
        return None;
    };
    let version = Some(i128::from(*version)).filter(|version| (1..=3).contains(version))?;
    Some((convert_token_metadata(metadata), format!("CIP68v{version}")))
}

/// Lists the transactions that mint or burn an asset.
#[utoipa::path(get, path = "/api/v0/assets/{asset}/history", tag = "blockfrost", params(AssetPath, Paging), responses((status = 200, body = Vec<Object>)))]
pub async fn list_asset_mints(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Path(path): Path<AssetPath>,
    Query(paging): Query<Paging>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        let term = Term::Mint(path.asset.clone());
        let mints =
            (chain.request_history(&client)?).select_matches(&term, ALL_POSITIONS, paging)?;
        let mints = require_known_asset(chain, &client, &path.asset, mints)?;
        let ids = chain.get_ids_at(mints.iter().map(|mint| mint.location))?;
        let descriptions = mints.iter().zip(ids).map(|(mint, id)| {
            json!({
                "tx_hash": id,
                "action": if mint.quantity > 0 { "minted" } else { "burned" },
                "amount": mint.quantity.to_string(),
            })
        });
        Ok(Value::from_iter(descriptions))
    };
    state.query_json(QueryClass::History, describe).await
}

/// Lists the transactions that move, mint or burn an asset.
#[utoipa::path(get, path = "/api/v0/assets/{asset}/transactions", tag = "blockfrost", params(AssetPath, Paging, HistoryRange), responses((status = 200, body = Vec<Object>)))]
pub async fn list_asset_transactions(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Path(path): Path<AssetPath>,
    Query(paging): Query<Paging>,
    Query(range): Query<HistoryRange>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        let page = select_history(
            chain,
            &client,
            &Term::Asset(path.asset.clone()),
            &range,
            paging,
        )?;
        describe_matches(
            chain,
            &require_known_asset(chain, &client, &path.asset, page)?,
        )
    };
    state.query_json(QueryClass::History, describe).await
}

/// Lists the addresses that hold an asset, in the order of their oldest output with it.
#[utoipa::path(get, path = "/api/v0/assets/{asset}/addresses", tag = "blockfrost", params(AssetPath, Paging), responses((status = 200, body = Vec<Object>)))]
pub async fn list_asset_addresses(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Extension(options): Extension<BaseUrlOptions>,
    Path(path): Path<AssetPath>,
    Query(paging): Query<Paging>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        let key = OutputKey::Asset(path.asset.clone());
        let listing =
            chain.begin_listing(chain.get_verified_tip()?, &key, options.listing_order)?;
        let list = chain.get_list::<Holders>(&listing);
        let holders = paging.orient_items(list.aggregate.0.iter());
        let Some(page) = listing.select_page(paging, holders, |(index, _)| list.references[*index])
        else {
            return Ok(None);
        };
        let page = require_known_asset(chain, &client, &path.asset, page)?.into_iter();
        let rows = page.map(|(index, quantity)| json!({"address": list.rows[*index].0, "quantity": quantity.to_string()}));
        Ok(Some(Json(Value::from_iter(rows)).into_response()))
    };
    state.query_page(QueryClass::Bulk, describe).await
}

/// Lists the assets of a policy, in the order of their first mint.
#[utoipa::path(get, path = "/api/v0/assets/policy/{policy}", tag = "blockfrost", params(("policy" = String, Path), Paging), responses((status = 200, body = Vec<Object>)))]
pub async fn list_policy_assets(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Path(policy): Path<Hash28>,
    Query(paging): Query<Paging>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        let supplies = chain.request_history(&client)?.sum_supplies(policy)?;
        if supplies.is_empty() {
            return Err(ApiError::not_found(format!(
                "policy {policy} has never minted an asset"
            )));
        }
        let page = paging.select_page(supplies.iter()).into_iter();
        Ok(Value::from_iter(page.map(|(name, quantity)| {
            let asset = AssetId {
                policy,
                name: name.clone(),
            };
            json!({"asset": asset.to_string(), "quantity": quantity.to_string()})
        })))
    };
    state.query_json(QueryClass::History, describe).await
}
