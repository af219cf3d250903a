//! Ogmios 6: JSON-RPC over a WebSocket or HTTP POST at the base URL.
//!
//! [`session`] maps each method to a query, and [`connection`] orders the requests of a WebSocket.

mod certificate;
mod chain_sync;
mod connection;
mod failures;
mod format;
mod health;
mod ledger_state;
mod mempool;
mod metadata;
mod parameters;
mod rpc;
mod session;
mod submission;
mod transaction;

use axum::Extension;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
pub use connection::serve_socket;
pub use format::get_language_name;
pub use health::describe_health;
pub use session::Caller;
pub use submission::describe_budgets;

use self::rpc::{Request, RpcError};
use self::session::Session;
use super::access::Client;
use super::base_url::BaseUrlOptions;
use super::error::ApiResult;
use super::quota::UNMETERED_BODY_BYTES;
use super::routes::SharedState;
use super::state::QueryClass;
use super::submit::Submitter;
use super::websocket::SocketProfile;

pub const SOCKET_PROFILE: SocketProfile = SocketProfile {
    route: "websocket",
    read_buffer_bytes: 4 << 10,
    // One transaction in hexadecimal, and two reads.
    unmetered_message_bytes: 2 * UNMETERED_BODY_BYTES + (8 << 10),
    max_unsent_bytes: 0,
};

/// Answers one JSON-RPC request of Ogmios 6. A WebSocket at the same path serves any number, and
/// keeps the state of chain synchronization, mempool monitoring and `acquireLedgerState`.
#[utoipa::path(post, path = "/", tag = "ogmios", request_body = Object, responses((status = 200, body = Object)))]
pub async fn call_method(
    State(state): SharedState,
    State(submitter): State<Submitter>,
    Extension(client): Extension<Client>,
    Extension(options): Extension<BaseUrlOptions>,
    body: Bytes,
) -> ApiResult<Response> {
    let quota = state.get_request_quota();
    let mut session = Session::new(Caller {
        state,
        submitter,
        client,
        quota: quota.clone(),
        options: Default::default(),
        max_fee_per_byte: options.max_fee_per_byte,
    });
    let request = Request::parse(&body);
    let result = session.handle_request(&request).await;
    let status = result.as_ref().err().map(RpcError::get_http_status);
    let text = request.create_response(result);
    let is_large = text.is_full();
    let create_response = {
        let quota = quota.clone();
        || text.into_json_response(quota, QueryClass::Bulk)
    };
    let response = match is_large {
        true => {
            quota
                .run_blocking(QueryClass::Bulk, create_response)
                .await?
        }
        false => create_response(),
    };
    Ok(match status {
        Some((status, retry_after)) => (status, retry_after, response).into_response(),
        None => response,
    })
}
