//! The transactions, certificates, withdrawals and rewards of a stake account.

use axum::Extension;
use axum::extract::{Path, Query, State};
use axum::response::Response;
use itertools::Itertools;
use serde_json::{Value, json};
use surge_consensus::Height;
use surge_ledger::{Coin, Credential, StakeAction, TransactionId, VerifiedTransaction};

use super::Paging;
use super::addresses::{HistoryRange, describe_matches, select_history};
use super::format::{encode_bech32, get_slot_time};
use crate::access::Client;
use crate::chain::Chain;
use crate::error::ApiResult;
use crate::history::{ALL_POSITIONS, History, Term, get_location};
use crate::owner::parse_account;
use crate::paths::AddressPath;
use crate::routes::SharedState;
use crate::state::QueryClass;

/// Epochs from a delegation until the first epoch whose leaders it elects.
const ACTIVATION_EPOCH_COUNT: u64 = 2;

/// Adds the fields of transaction `id` at `height` to `row`.
fn add_location(
    chain: &Chain,
    mut row: Value,
    id: TransactionId,
    height: Height,
) -> ApiResult<Value> {
    let slot = chain.get_cached_block(height)?.slot();
    row["tx_hash"] = json!(id);
    row["tx_slot"] = slot.into();
    row["block_time"] = get_slot_time(&chain.state.config, slot).into();
    row["block_height"] = height.into();
    Ok(row)
}

/// Returns one page of the rows that `describe_action` gives for the actions in the transactions
/// with a certificate of `credential`. It also receives the transaction and its epoch.
fn describe_certificates(
    (chain, history): (&Chain, &History),
    name: &'static str,
    credential: Credential,
    paging: Paging,
    describe_action: impl Fn(&StakeAction, &VerifiedTransaction, u64) -> Option<Value>,
) -> ApiResult<Vec<Value>> {
    let describe_transaction = |position| {
        let location = get_location(position);
        let transaction = chain.get_transaction_at(location)?;
        let epoch = (chain.state.config).get_epoch(chain.get_cached_block(location.height)?.slot());
        let rows = (paging.orient_items(transaction.stake_actions().iter()))
            .filter_map(|action| describe_action(action, &transaction, epoch))
            .map(|row| add_location(chain, row, transaction.id(), location.height));
        rows.collect::<ApiResult<Vec<_>>>()
    };
    let key = (name, Term::Certificate(credential).compute_hash());
    let has_account = chain.view.tip().ledger.get_account(&credential).is_some()
        || history
            .find_newest(&Term::Registration(credential))?
            .is_some();
    if !has_account {
        return chain.require_evidence().map(|()| Vec::new());
    }
    history.select_page(key, ALL_POSITIONS, paging, |positions| {
        (paging.orient_items(history.scan_certificates(credential, positions))).map(|found| {
            let (position, _) = found?;
            Ok((position, describe_transaction(position)?))
        })
    })
}

/// Lists the registrations and deregistrations of an account.
#[utoipa::path(get, path = "/api/v0/accounts/{address}/registrations", tag = "blockfrost", params(AddressPath, Paging), responses((status = 200, body = Vec<Object>)))]
pub async fn list_registrations(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Path(path): Path<AddressPath>,
    Query(paging): Query<Paging>,
) -> ApiResult<Response> {
    let account = parse_account(&state, &path.address)?;
    let describe = move |chain: &Chain| {
        let history = chain.request_history(&client)?;
        let describe_action = |action: &_, _: &_, epoch| match *action {
            StakeAction::Register {
                credential,
                deposit,
            } if credential == account => {
                let deposit = deposit.or_else(|| {
                    let parameters = history.find_past_parameters(epoch).ok()?;
                    parameters.get_value("ledger.key_deposit", |ledger| ledger.key_deposit)
                });
                Some(
                    json!({"action": "registered", "deposit": deposit.map(|coin| coin.to_string())}),
                )
            }
            StakeAction::Deregister { credential, .. } if credential == account => {
                Some(json!({"action": "deregistered", "deposit": null}))
            }
            _ => None,
        };
        describe_certificates(
            (chain, &history),
            "registrations",
            account,
            paging,
            describe_action,
        )
    };
    state.query_json(QueryClass::History, describe).await
}

/// Lists the delegations of an account. `amount` is the lovelace in the transaction's outputs.
#[utoipa::path(get, path = "/api/v0/accounts/{address}/delegations", tag = "blockfrost", params(AddressPath, Paging), responses((status = 200, body = Vec<Object>)))]
pub async fn list_delegations(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Path(path): Path<AddressPath>,
    Query(paging): Query<Paging>,
) -> ApiResult<Response> {
    let account = parse_account(&state, &path.address)?;
    let describe_action = move |action: &_, transaction: &VerifiedTransaction, epoch| match *action
    {
        StakeAction::Delegate {
            credential,
            pool_id,
        } if credential == account => {
            let outputs = transaction.decode_outputs();
            Some(json!({
                "active_epoch": epoch + ACTIVATION_EPOCH_COUNT,
                "amount": outputs.iter().map(|output| output.coin()).sum::<Coin>().to_string(),
                "pool_id": encode_bech32("pool", pool_id.as_ref()),
            }))
        }
        _ => None,
    };
    let describe = move |chain: &Chain| {
        let history = chain.request_history(&client)?;
        describe_certificates(
            (chain, &history),
            "delegations",
            account,
            paging,
            describe_action,
        )
    };
    state.query_json(QueryClass::History, describe).await
}

/// Lists the withdrawals of an account.
#[utoipa::path(get, path = "/api/v0/accounts/{address}/withdrawals", tag = "blockfrost", params(AddressPath, Paging), responses((status = 200, body = Vec<Object>)))]
pub async fn list_account_withdrawals(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Path(path): Path<AddressPath>,
    Query(paging): Query<Paging>,
) -> ApiResult<Response> {
    let term = Term::Withdrawal(parse_account(&state, &path.address)?);
    let describe = move |chain: &Chain| {
        let matches =
            (chain.request_history(&client)?).select_matches(&term, ALL_POSITIONS, paging)?;
        let ids = chain.get_ids_at(matches.iter().map(|found| found.location))?;
        let rows = matches.iter().zip(ids).map(|(found, id)| {
            let row = json!({"amount": found.quantity.to_string()});
            add_location(chain, row, id, found.location.height)
        });
        rows.collect::<ApiResult<Value>>()
    };
    state.query_json(QueryClass::History, describe).await
}

/// Returns the lovelace that an account has withdrawn.
pub fn sum_withdrawals(history: &History, credential: Credential) -> ApiResult<i128> {
    let withdrawals = history.iter_matches(&Term::Withdrawal(credential))?;
    withdrawals.map_ok(|found| found.quantity).sum()
}

/// Lists all that an account has earned as one reward of the previous epoch, because the ledger
/// keeps only that sum. It is empty if the account has earned nothing.
#[utoipa::path(get, path = "/api/v0/accounts/{address}/rewards", tag = "blockfrost", params(AddressPath, Paging), responses((status = 200, body = Vec<Object>)))]
pub async fn list_rewards(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Path(path): Path<AddressPath>,
    Query(paging): Query<Paging>,
) -> ApiResult<Response> {
    let credential = parse_account(&state, &path.address)?;
    let describe = move |chain: &Chain| {
        let account = chain.get_current_ledger()?.get_account(&credential);
        let amount = sum_withdrawals(&chain.request_history(&client)?, credential)?
            + account.map_or(0, |account| i128::from(account.rewards));
        let pool_id = account.and_then(|account| account.pool_id);
        let reward = json!({
            "epoch": chain.state.get_epoch_context()?.epoch.saturating_sub(1),
            "amount": amount.to_string(),
            "pool_id": pool_id.map_or_else(String::new, |id| encode_bech32("pool", id.as_ref())),
            "type": "member",
        });
        Ok(paging.select_page((amount > 0).then_some(reward).into_iter()))
    };
    state.query_json(QueryClass::History, describe).await
}

/// Lists the transactions that spend from or pay to an account's addresses, or that change it. Each
/// has one row, whose `address` is the first such address that it pays, or else the stake address.
#[utoipa::path(get, path = "/api/v0/accounts/{address}/transactions", tag = "blockfrost", params(AddressPath, Paging, HistoryRange), responses((status = 200, body = Vec<Object>)))]
pub async fn list_account_transactions(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Path(path): Path<AddressPath>,
    Query(paging): Query<Paging>,
    Query(range): Query<HistoryRange>,
) -> ApiResult<Response> {
    let credential = parse_account(&state, &path.address)?;
    let describe = move |chain: &Chain| {
        let matches = select_history(chain, &client, &Term::Stake(credential), &range, paging)?;
        let mut rows = describe_matches(chain, &matches)?;
        for (row, found) in rows.iter_mut().zip(matches) {
            let outputs = chain.get_transaction_at(found.location)?.decode_outputs();
            let output =
                (outputs.iter()).find(|output| output.stake_credential() == Some(credential));
            row["address"] = output.map_or(json!(path.address), |output| json!(output.address()));
        }
        Ok(rows)
    };
    state.query_json(QueryClass::History, describe).await
}
