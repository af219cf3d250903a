//! Makes a query at a member of a gateway pool see whatever another member has answered before.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use futures_util::future::BoxFuture;
use surge_core::Problem;
use tokio::sync::watch;

use super::ApiState;
use super::error::ApiResult;
use super::limits::SUBMISSION_PATHS;
use super::state::NodeView;

/// The routes that describe this node, and Ogmios, which synchronizes per method.
const UNSYNCHRONIZED_PATHS: [&str; 5] = [
    "/",
    "/v1/status",
    "/v1/peers",
    "/v1/activity",
    "/v1/admin/backup",
];

/// The node's member of a gateway pool. It also receives the submissions.
pub trait GatewayPool: Send + Sync {
    /// Returns whether the node has recently been up to date with a majority of the pool.
    fn is_available(&self) -> bool;

    /// Returns whether the node now has every admission and block that any member had reported before the call.
    fn synchronize_node(&self) -> BoxFuture<'static, bool>;
}

impl ApiState {
    /// Call it before [`serve`](crate::serve).
    pub fn join_gateway_pool(&self, pool: Box<dyn GatewayPool>) {
        drop(self.gateway_pool.set(pool));
    }

    /// Returns a receiver of the state machine's publications.
    pub fn watch_view(&self) -> watch::Receiver<NodeView> {
        self.view.subscribe()
    }

    pub(super) fn find_pool_problem(&self) -> Option<Problem> {
        let pool = self.gateway_pool.get()?;
        (!pool.is_available()).then_some(Problem::GatewayPoolUnavailable)
    }

    /// Fails with 503 if the node is in a gateway pool, and cannot catch up with its other members.
    pub(super) async fn synchronize_with_pool(&self) -> ApiResult<()> {
        if let Some(pool) = self.gateway_pool.get() {
            self.get_synced_view()?;
            if !pool.synchronize_node().await {
                return Err(Problem::GatewayPoolUnavailable.into());
            }
        }
        Ok(())
    }
}

/// The middleware of all queries.
pub async fn synchronize_query(
    State(state): State<Arc<ApiState>>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let path = request.uri().path();
    if !UNSYNCHRONIZED_PATHS.contains(&path) && !SUBMISSION_PATHS.contains(&path) {
        state.synchronize_with_pool().await?;
    }
    Ok(next.run(request).await)
}
