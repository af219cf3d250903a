//! Proofs of confirmation, and the anchor from which a client verifies them.

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::Response;
use serde::Deserialize;
use surge_consensus::{FinalizedState, TransactionTree};
use surge_core::TransactionLocation;
use surge_ledger::TransactionId;
use surge_verifier::{CommitteeChange, Proof, ProofDocument, TrustAnchor};
use utoipa::IntoParams;

use crate::chain::{Chain, report_missing_data};
use crate::error::{ApiError, ApiResult};
use crate::paths::TransactionPath;
use crate::routes::SharedState;
use crate::state::QueryClass;

/// Bounds the work for one proof. With the default epoch, it covers 17 months.
const MAX_COMMITTEE_CHANGE_COUNT: u64 = 420;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ProofQuery {
    /// The `snapshot_index` of the client's anchor. By default, the proof has every change of
    /// committee that the node can serve.
    snapshot_index: Option<u64>,
}

/// Returns a proof that a transaction is confirmed, which `surge verify` checks offline.
///
/// A proof has at most the last 420 changes of committee. A node that prunes still serves every
/// proof.
///
/// | Status | Cause |
/// |---|---|
/// | 400 | The anchor precedes the block of the last restart statement, or is over 420 epochs old |
/// | 404 | The transaction is not confirmed. Those of a void body, and those that an endorser block's bundles contain but that it does not select, never are |
/// | 410 | Its block precedes protocol version 5 |
/// | 503 | The node is behind the anchor, or lacks history since the transaction's block. At the end of an epoch, it can also wait one round for a certificate |
#[utoipa::path(get, path = "/v1/transactions/{id}/proof", params(TransactionPath, ProofQuery), responses((status = 200, body = Object)))]
pub async fn get_proof(
    State(state): SharedState,
    Path(TransactionPath { id }): Path<TransactionPath>,
    Query(query): Query<ProofQuery>,
) -> ApiResult<Response> {
    let build_document = move |chain: &Chain| {
        let proof = build_proof(chain, locate_transaction(chain, &id)?, query.snapshot_index)?;
        Ok(ProofDocument::new(id, &proof))
    };
    state.query_json(QueryClass::Bulk, build_document).await
}

/// Returns the trust anchor of the confirmed block. Take it only from a node that you trust.
#[utoipa::path(get, path = "/v1/anchor", responses((status = 200, body = Object)))]
pub async fn get_anchor(State(state): SharedState) -> ApiResult<Json<TrustAnchor>> {
    let create_anchor = |chain: &Chain| {
        // A node that catches up would serve an old committee, or that of a restart that it has not verified.
        chain.readiness.check_chain()?;
        Ok(Json(TrustAnchor::from_block(
            &chain.state.config,
            &chain.view.confirmed,
        )))
    };
    state.query_chain(QueryClass::Bulk, create_anchor).await
}

fn locate_transaction(chain: &Chain, id: &TransactionId) -> ApiResult<TransactionLocation> {
    match chain.locate_transaction(id)? {
        Some(location) if location.height <= chain.view.confirmed.height => return Ok(location),
        Some(_) => {}
        None => chain.require_complete_index()?,
    }
    chain.require_evidence()?;
    Err(ApiError::not_found(format!(
        "transaction {id} is not confirmed"
    )))
}

fn build_proof(
    chain: &Chain,
    TransactionLocation { height, index }: TransactionLocation,
    anchor_index: Option<u64>,
) -> ApiResult<Proof> {
    let config = &chain.state.config;
    let min_height = height.max(config.get_era_checkpoint().height + 1);
    let has_tree = (chain.view.confirmed.block_tree())
        .is_some_and(|tree| chain.view.confirmed.height - height < tree.leaf_count());
    if !has_tree {
        let message = format!("block {height} precedes protocol version 5, so it has no proof");
        return Err(ApiError::new(StatusCode::GONE, message));
    }
    let state = chain.store.get_finalized_state()?.filter(|state| {
        let source = state.certificate.link.source;
        source.height >= min_height && Some(source.snapshot_index) >= anchor_index
    });
    let state = state.ok_or_else(|| {
        ApiError::unavailable(format!(
            "this node has no certificate yet that proves block {height} to that anchor; retry"
        ))
    })?;
    let record = chain.get_block(height)?;
    let failed_indexes = (record.failed_indexes.iter().flatten()).map(|index| *index as usize);
    let transactions = TransactionTree::new(chain.get_transaction_ids(height)?, failed_indexes);
    let transaction =
        surge_verifier::TransactionPath::new(height, record.block.hash, &transactions, index);
    let positions = (state.find_leaf_index(height).into_iter())
        .flat_map(|index| state.commitments.block_tree.iter_path_positions(index));
    let block_path = positions.map(|position| {
        chain.store.get_tree_node(position)?.ok_or_else(|| {
            ApiError::unavailable(format!(
                "the proof needs blocks after {height} whose data this node lacks; retry, or ask another node"
            ))
        })
    });
    let proof = Proof {
        era_id: config.get_era_id(),
        block_path: block_path.collect::<ApiResult<_>>()?,
        transaction: transaction.ok_or_else(|| report_missing_data(height))?,
        committee_changes: list_committee_changes(chain, &state, anchor_index)?,
        state,
    };
    proof
        .follow_paths()
        .ok_or_else(|| report_missing_data(height))?;
    Ok(proof)
}

/// Lists the committees after `anchor_index`, up to that of `state`.
fn list_committee_changes(
    chain: &Chain,
    state: &FinalizedState,
    anchor_index: Option<u64>,
) -> ApiResult<Vec<CommitteeChange>> {
    let (config, last_index) = (
        &chain.state.config,
        state.certificate.link.source.snapshot_index,
    );
    let min_index = (last_index.saturating_sub(MAX_COMMITTEE_CHANGE_COUNT))
        .max(config.get_era_checkpoint().snapshot_index);
    let first_index = anchor_index.unwrap_or(min_index);
    if first_index < min_index {
        return Err(ApiError::bad_request(format!(
            "snapshot_index is {first_index}; the minimum is {min_index}, because the chain has restarted or the anchor is over {MAX_COMMITTEE_CHANGE_COUNT} epochs old; get a new anchor"
        )));
    }
    let (mut changes, mut committee) = (Vec::new(), None);
    for index in (first_index..=last_index)
        .rev()
        .filter(|_| first_index < last_index)
    {
        let previous = chain.store.get_compressed_committee(config, index)?;
        if index < last_index {
            let parts = (previous.as_ref().zip(committee.as_ref()))
                .zip(chain.store.get_epoch_state(index + 1)?);
            match parts {
                Some(((previous, committee), state)) => {
                    changes.push(CommitteeChange::new(previous, committee, state))
                }
                None if anchor_index.is_none() => break,
                None => {
                    return Err(ApiError::unavailable(format!(
                        "this node lacks the proof of snapshot_index {}, or that precedes protocol version 5; ask another node, or get a new anchor",
                        index + 1
                    )));
                }
            }
        }
        committee = previous;
    }
    changes.reverse();
    Ok(changes)
}
