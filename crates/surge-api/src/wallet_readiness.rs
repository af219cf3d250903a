//! Tells a load balancer whether the node answers every query of a wallet.

use axum::extract::State;
use axum::{Extension, Json};
use serde_json::{Value, json};

use crate::access::Client;
use crate::chain::Chain;
use crate::error::{ApiError, ApiResult};
use crate::history::{enable_history, require_current_index};
use crate::routes::SharedState;
use crate::state::QueryClass;
use crate::v1::node::read_readiness;

/// Answers 200 while the node is ready, has its whole history and has indexed it. Otherwise it
/// answers 503 with the cause. It creates the history index if the client may.
///
/// A pruned node passes if it indexed its blocks first, and answers 410 for their transactions.
#[utoipa::path(get, path = "/ready/wallets", tag = "operations", responses((status = 200, body = Object)))]
pub async fn get_wallet_readiness(
    State(state): SharedState,
    client: Option<Extension<Client>>,
) -> ApiResult<Json<Value>> {
    let check_chain = move |chain: &Chain| {
        if let Some(client) = &client {
            enable_history(chain.state, client)?;
        }
        read_readiness(chain.state).check_ready()?;
        chain.require_complete_index()?;
        let missing_count = chain.state.get_view().backfill_block_count;
        if missing_count > 0 {
            return Err(ApiError::unavailable(format!(
                "the backfill has {missing_count} blocks left"
            )));
        }
        let heights = chain.view.tip().ledger.get_unpositioned_heights();
        if !heights.is_empty() {
            return Err(ApiError::unavailable(format!(
                "this node does not have the chain order of the outputs at heights {heights:?} yet"
            )));
        }
        chain.align_with(&chain.state.pending.read_view())?;
        require_current_index(chain.state)
    };
    // The route has no client's quota, and no other request uses this class of the default quota.
    state.query_chain(QueryClass::Address, check_chain).await?;
    Ok(Json(json!({"is_ready": true})))
}
