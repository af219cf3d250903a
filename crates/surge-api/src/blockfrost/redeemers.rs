//! Redeemers by transaction and by script.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use axum::Extension;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::Response;
use itertools::Itertools;
use serde_json::{Value, json};
use surge_crypto::{Hash28, Hash32};
use surge_ledger::{RedeemerTag, VerifiedTransaction};

use super::Paging;
use crate::access::Client;
use crate::chain::Chain;
use crate::error::{ApiError, ApiResult};
use crate::history::{ALL_POSITIONS, History, Position, Term, get_location};
use crate::paths::TransactionPath;
use crate::routes::SharedState;
use crate::state::QueryClass;

/// A search passes every payment to a script, and reads every run of it, up to its page,
/// unless an earlier search has counted them.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the redeemers of `transaction`, or only those of `script_hash`.
pub fn describe_redeemers(
    chain: &Chain,
    transaction: &VerifiedTransaction,
    script_hash: Option<Hash28>,
) -> ApiResult<Vec<Value>> {
    let parameters = &chain.view.tip().praos.context().parameters.ledger;
    let mut runs =
        transaction.list_script_runs(|reference| chain.resolve_input(transaction, reference))?;
    runs.retain(|run| script_hash.is_none_or(|hash| run.script_hash == hash));
    let descriptions = runs.iter().map(|run| {
        let purpose = match run.pointer.tag {
            RedeemerTag::Certificate => "cert".into(),
            RedeemerTag::Withdrawal => "reward".into(),
            tag => tag.to_string(),
        };
        let data_hash = Hash32::digest(run.redeemer);
        json!({
            "tx_hash": transaction.id(),
            "tx_index": run.pointer.index,
            "purpose": purpose,
            "script_hash": run.script_hash,
            "redeemer_data_hash": data_hash,
            "datum_hash": data_hash,
            "unit_mem": run.units.memory.to_string(),
            "unit_steps": run.units.steps.to_string(),
            "fee": parameters.compute_execution_fee(run.units).to_string(),
        })
    });
    Ok(descriptions.collect())
}

/// Lists the redeemers of a transaction that a block includes. `fee` is at the current prices.
///
/// The data of a redeemer is in `/txs/{id}/cbor`, not in `/scripts/datum`.
#[utoipa::path(get, path = "/api/v0/txs/{id}/redeemers", tag = "blockfrost", params(TransactionPath), responses((status = 200, body = Vec<Object>)))]
pub async fn list_transaction_redeemers(
    State(state): SharedState,
    Path(path): Path<TransactionPath>,
) -> ApiResult<Response> {
    let describe =
        move |chain: &Chain| describe_redeemers(chain, &chain.get_transaction(&path.id)?.0, None);
    state.query_json(QueryClass::Bulk, describe).await
}

/// Iterates over the transactions at `positions` that concern the script `hash`. Each has `false` if
/// it is known not to run the script. Such a transaction need not be read, and so may be pruned.
fn iter_script_runs<'a>(
    history: &'a History,
    hash: Hash28,
    positions: RangeInclusive<Position>,
    paging: Paging,
) -> impl Iterator<Item = ApiResult<(Position, bool)>> + use<'a> {
    let iter_positions = |term| {
        let matches = history.scan_matches(&term, positions.clone());
        paging
            .orient_items(matches)
            .map_ok(|(position, _)| position)
    };
    // A subsequence of the others.
    let mut unexecuted = iter_positions(Term::UnexecutedScript(hash)).peekable();
    (Term::list_for_script(hash).map(iter_positions).into_iter())
        .kmerge_by(
            move |left: &ApiResult<_>, right: &ApiResult<_>| match (left, right) {
                (Ok(left), Ok(right)) => left != right && (left > right) == paging.is_reversed(),
                _ => right.is_ok(),
            },
        )
        .dedup_by(|left, right| matches!((left, right), (Ok(left), Ok(right)) if left == right))
        .map(move |position| {
            let position = position?;
            let is_next = |next: &ApiResult<_>| !matches!(next, Ok(next) if *next != position);
            Ok((position, unexecuted.next_if(is_next).transpose()?.is_none()))
        })
}

/// Lists the redeemers with which a script has spent, minted or acted on its account.
///
/// It omits failed transactions. It answers 504 if it takes 5 s to reach the page, and a retry
/// continues that search. It answers 410 if it must pass a pruned run, or a pruned payment to the
/// script that an earlier release indexed.
#[utoipa::path(get, path = "/api/v0/scripts/{hash}/redeemers", tag = "blockfrost", params(("hash" = String, Path), Paging), responses((status = 200, body = Vec<Object>)))]
pub async fn list_script_redeemers(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Path(hash): Path<Hash28>,
    Query(paging): Query<Paging>,
) -> ApiResult<Response> {
    let describe = move |chain: &Chain| {
        let history = chain.request_history(&client)?;
        let (start, key) = (Instant::now(), ("redeemers", hash));
        history.select_page(key, ALL_POSITIONS, paging, |positions| {
            iter_script_runs(&history, hash, positions, paging).map(|run| {
                if start.elapsed() > SEARCH_TIMEOUT {
                    let message = format!("the search did not reach this page in {SEARCH_TIMEOUT:?}; repeat the request to continue it");
                    return Err(ApiError::new(StatusCode::GATEWAY_TIMEOUT, message));
                }
                let (position, may_run) = run?;
                let transaction = may_run.then(|| chain.get_transaction_at(get_location(position)));
                let redeemers = (transaction.transpose()?.filter(|found| found.is_valid()))
                    .map(|found| describe_redeemers(chain, &found, Some(hash)));
                Ok((position, redeemers.transpose()?.unwrap_or_default()))
            })
        })
    };
    state.query_json(QueryClass::History, describe).await
}
