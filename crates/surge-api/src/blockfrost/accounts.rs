//! Stake accounts.

use axum::Extension;
use axum::extract::{Path, Query, State};
use axum::response::Response;
use serde_json::json;
use surge_ledger::OutputKey;

use super::Paging;
use super::account_history::sum_withdrawals;
use super::addresses::list_address_outputs;
use super::format::{Amount, encode_bech32};
use crate::access::Client;
use crate::base_url::BaseUrlOptions;
use crate::chain::Chain;
use crate::error::ApiResult;
use crate::history::Term;
use crate::outputs::sum_balance;
use crate::owner::parse_account;
use crate::paths::AddressPath;
use crate::routes::SharedState;
use crate::state::QueryClass;

/// Returns an account, registered or not. `active` equals `registered`, because Lucid reads it so.
///
/// `active_epoch` is null after a deregistration, because Mesh would otherwise call the account
/// active.
#[utoipa::path(get, path = "/api/v0/accounts/{address}", tag = "blockfrost", params(AddressPath), responses((status = 200, body = Object)))]
pub async fn describe_account(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Path(path): Path<AddressPath>,
) -> ApiResult<Response> {
    let credential = parse_account(&state, &path.address)?;
    let describe = move |chain: &Chain| {
        let (account, history) = (
            chain.get_current_ledger()?.get_account(&credential),
            chain.request_history(&client)?,
        );
        let withdrawn = sum_withdrawals(&history, credential)?;
        // An account of the genesis has no registration.
        let action_height = match account {
            Some(_) => Some(
                history
                    .find_newest(&Term::Registration(credential))?
                    .map_or(0, |location| location.height),
            ),
            // Mesh takes every account with an `active_epoch` for active.
            None => None,
        };
        let action_block = action_height
            .map(|height| chain.get_block(height))
            .transpose()?;
        let rewards = account.as_ref().map_or(0, |account| account.rewards);
        let pool_id = account.as_ref().and_then(|account| account.pool_id);
        Ok(json!({
            "stake_address": path.address,
            "active": account.is_some(),
            "registered": account.is_some(),
            "active_epoch": action_block.map(|block| chain.state.config.get_epoch(block.slot())),
            "controlled_amount": (chain.view.tip().ledger.get_utxo_stake(&credential) + rewards).to_string(),
            "rewards_sum": (withdrawn + i128::from(rewards)).to_string(),
            "withdrawals_sum": withdrawn.to_string(),
            "reserves_sum": "0",
            "treasury_sum": "0",
            "withdrawable_amount": rewards.to_string(),
            "pool_id": pool_id.map(|id| encode_bech32("pool", id.as_ref())),
            "drep_id": null,
        }))
    };
    state.query_json(QueryClass::History, describe).await
}

/// Lists the unspent outputs whose addresses have the account's stake credential.
#[utoipa::path(get, path = "/api/v0/accounts/{address}/utxos", tag = "blockfrost", params(AddressPath, Paging), responses((status = 200, body = Vec<Object>)))]
pub async fn list_account_outputs(
    state: SharedState,
    options: Extension<BaseUrlOptions>,
    path: Path<AddressPath>,
    paging: Query<Paging>,
) -> ApiResult<Response> {
    parse_account(&state, &path.address)?;
    list_address_outputs(state, options, path, paging).await
}

/// Lists the native assets in the account's outputs.
#[utoipa::path(get, path = "/api/v0/accounts/{address}/addresses/assets", tag = "blockfrost", params(AddressPath, Paging), responses((status = 200, body = Vec<Object>)))]
pub async fn list_account_assets(
    State(state): SharedState,
    Path(path): Path<AddressPath>,
    Query(paging): Query<Paging>,
) -> ApiResult<Response> {
    let key = OutputKey::Stake(parse_account(&state, &path.address)?);
    let describe = move |chain: &Chain| {
        let balance = &sum_balance(chain, key)?.aggregate;
        let page = paging.select_page(balance.assets.iter()).into_iter();
        Ok(Vec::from_iter(page.map(|(asset, quantity)| {
            Amount::new(Some(asset), *quantity)
        })))
    };
    state.query_json(QueryClass::Bulk, describe).await
}
