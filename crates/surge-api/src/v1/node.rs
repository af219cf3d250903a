//! The routes that describe the node itself. They also answer while it catches up.

use axum::extract::State;
use axum::{Extension, Json};
use surge_consensus::CommitteeAnchor;
use surge_core::{Problem, Readiness};

use crate::access::Client;
use crate::error::ApiResult;
use crate::routes::SharedState;
use crate::state::{ApiState, QueryClass, to_unix_ms};
use crate::types::{ActivityReport, NodeStatus, Peer, ProblemReport};

/// Returns the state machine's readiness, with the problems that only the API can observe.
pub fn read_readiness(state: &ApiState) -> Readiness {
    let store_problem = state
        .database
        .read()
        .err()
        .map(|_| Problem::StoreUnreadable);
    let readiness = state.get_view().readiness;
    Readiness::new(readiness.problems().iter().cloned().chain(store_problem))
}

/// Returns the tip, the confirmed block and whether the node is synced.
#[utoipa::path(get, path = "/v1/status", responses((status = 200, body = NodeStatus)))]
pub async fn get_status(
    State(state): SharedState,
    Extension(client): Extension<Client>,
) -> Json<NodeStatus> {
    let (view, config, current_slot) = (state.get_view(), &state.config, state.get_current_slot());
    let readiness = read_readiness(&state);
    // A foreign page sees only the problems that `/ready` names too, and so none of a pool's keys.
    let is_visible =
        |problem: &&Problem| client.is_trusted || !Readiness::new([(*problem).clone()]).is_ready();
    let problems = readiness
        .problems()
        .iter()
        .filter(is_visible)
        .map(|problem| ProblemReport {
            cause: problem.get_cause().into(),
            message: problem.to_string(),
        });
    Json(NodeStatus {
        problems: problems.collect(),
        software_version: env!("CARGO_PKG_VERSION").into(),
        protocol_version: Some(view.chain.tip().praos.context().parameters.protocol_version),
        synced: readiness.is_synced(),
        lane_active: !view.branch.endorser_blocks.is_empty(),
        pending_count: state
            .metrics
            .get_protocol_metric("mempool_pending_transactions")
            .unwrap_or(0),
        backfill_block_count: view.backfill_block_count,
        tip: view.chain.tip().as_ref().into(),
        confirmed: view.chain.confirmed.as_ref().into(),
        confirmed_committees: Some(CommitteeAnchor::from_block(&view.chain.confirmed)),
        current_slot,
        epoch: config.get_epoch(current_slot),
        genesis_hash: config.genesis_hash,
        era_id: Some(config.get_era_id()),
        restarts: config.restarts().to_vec(),
        chain_rule: config.chain_rule,
        start_time_ms: to_unix_ms(config.start_time),
        slot_length_ms: config.consensus.slot_length_ms,
        confirmation_depth: config.get_block_timing(view.chain.tip()).confirmation_depth,
    })
}

/// Returns the connected peers.
#[utoipa::path(get, path = "/v1/peers", responses((status = 200, body = Vec<Peer>)))]
pub async fn get_peers(State(state): SharedState) -> Json<Vec<Peer>> {
    Json(list_peers(&state))
}

fn list_peers(state: &ApiState) -> Vec<Peer> {
    let peers = state.metrics.get_peers().into_iter().map(|peer| Peer {
        node_key: peer.identity.to_string(),
        address: peer.address.to_string(),
        outbound: peer.is_outbound,
        round_trip_ms: peer.round_trip_time.as_millis() as u64,
    });
    peers.collect()
}

/// Returns the recent endorser blocks, the inclusion latency and the peers.
#[utoipa::path(get, path = "/v1/activity", responses((status = 200, body = ActivityReport)))]
pub async fn get_activity(State(state): SharedState) -> ApiResult<Json<ActivityReport>> {
    let create_report = |state: &ApiState| {
        let endorser_blocks = state.activity.lock().endorser_blocks.clone().into();
        Ok(Json(ActivityReport {
            endorser_blocks,
            latency: state.pending.get_latency(),
            peers: list_peers(state),
        }))
    };
    state.run_blocking(QueryClass::Bulk, create_report).await
}
