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
///
/// | Protocol | Methods |
/// |---|---|
/// | Chain synchronization | `findIntersection`, `nextBlock` |
/// | Submission | `submitTransaction`, `evaluateTransaction` |
/// | Mempool | `acquireMempool`, `nextTransaction`, `hasTransaction`, `sizeOfMempool`, `releaseMempool` |
/// | State | `acquireLedgerState`, `releaseLedgerState` |
/// | `queryLedgerState/` | `tip`, `epoch`, `eraStart`, `eraSummaries`, `protocolParameters`, `utxo`, `rewardAccountSummaries`, `stakePools`, `liveStakeDistribution`, `treasuryAndReserves` |
/// | `queryNetwork/` | `tip`, `blockHeight`, `startTime`, `genesisConfiguration` |
///
/// The differences from Ogmios 6.14:
///
/// - A block has the transactions of the endorser blocks that it commits, before its own, and
///   `size` is their sum. Its JSON is about three times that size, up to about 100 MB. The outputs
///   of the genesis are in no block; query them.
/// - `?cbor=true` in the WebSocket's URL replaces `--include-transaction-cbor`. It makes blocks 1.7
///   times as large, so raise the client's `maxPayload` to 256 MiB. Scripts, metadata and the
///   mempool's transactions always have `cbor`.
/// - A follower waits for a block that the node has not backfilled. A pruned block ends the
///   connection with an error.
/// - `acquireLedgerState` takes the confirmed block or a newer one. Once a later block is
///   confirmed, queries answer 2003.
/// - The mempool is that of the whole network, and `maxCapacity` is what the lane certifies in 20
///   s.
/// - A broken rule has Ogmios's code and data, for the first violation only. Any other refusal of a
///   transaction, such as a conflict with a pending one, is 3997. In an overload, its `data` has
///   `retryAfterSeconds`, and the prices of `/v1/fees` as `fees`.
/// - Any other failure is -32000, with the HTTP status of the other routes as `data.statusCode`. A
///   POST also has that status.
/// - Governance, the treasury and the reserves do not exist. Their parameters are zero, and their
///   queries unknown. `stakePools` has no relays or metadata. `eraSummaries` has six empty eras
///   before Conway.
/// - A metadatum has `json` only if that loses nothing, and if no key contains `__proto__` or
///   `constructor`, at which the TypeScript client throws.
///
/// Each message is a request, which waits for the rate limit instead of failing. Pipelined
/// submissions keep their order. A follower that does not read holds one block's transactions and 1
/// MiB of text, and an acquired mempool holds its transactions; both count toward the client's
/// quota. `utxo` answers 413 above 32 MiB of outputs, about 300,000 plain ones.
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
