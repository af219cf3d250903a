//! Describes the WebSocket of subscriptions, whose handshake the server answers before the router.

use crate::error::ApiError;

/// Opens a WebSocket on which a client follows the transactions of a changeable set of addresses.
///
/// A request has the `type` `subscribe` or `unsubscribe`, an optional `id`, and the `addresses`,
/// `assets` and `policies` of `/v1/feed`. It takes up to 10,000 of those, and counts as one
/// request per 100. Its reply repeats the `id`.
///
/// | `type` of a message | Fields | Each of `transactions` has | Meaning |
/// |---|---|---|---|
/// | `pending` | | `id`, `inputs`, all `outputs` | It is valid, as in `/v1/feed/pending`. A block can also include one that was never `pending` |
/// | `expired` | | `id`, `reason`, and `conflict` if it lost one | It is no longer pending. This is not final |
/// | `included` | `height`, `hash` | `id`, `inputs`, all `outputs` | That block applies it. With `failed`, it spends only its collateral |
/// | `rolled_back` | `height`, `hash` | `id` | Discard every inclusion above that block. `pending` follows for each that is still valid |
/// | `confirmed` | `height`, `hash` | `id` | Its block is final |
/// | `subscribed` | `height`, `hash` of the tip | `id`, `block_height`, `block_hash` | The reply. It lists the unconfirmed inclusions of the added addresses, and follows a `pending` with their pending transactions |
/// | `unsubscribed` | `height`, `hash` | | The reply. No later event concerns only the removed addresses |
/// | `position` | `height`, `hash` | | Sent after 24 to 48 s without a `position` field |
/// | `error` | `status_code`, `error`, `message` | | The reply to a request that changed nothing. The socket stays open |
///
/// Every message with a `height` has a `position`, at which the first `subscribe` of a socket can
/// resume, on any node. An id of `/v1/events` or `/v1/feed` is also a position. The missed chain
/// events precede `subscribed`. Among them, a `rolled_back` has no `transactions`, and can return
/// to the last confirmed block. A position from before the node's first subscriber, or 64 blocks
/// below the confirmed one, needs the history index.
///
/// The node closes a socket with code 1013 and a reason when it is no longer synced, when a message
/// is 30 s old, or when the unread messages exceed the client's quota. Beyond 32 addresses per
/// socket, each takes 256 B of that quota.
#[utoipa::path(get, path = "/v1/subscriptions", responses((status = 101, description = "The WebSocket is open")))]
pub async fn open_subscriptions() -> ApiError {
    ApiError::bad_request(
        "this route needs a WebSocket, but the request lacks `Upgrade: websocket`",
    )
}
