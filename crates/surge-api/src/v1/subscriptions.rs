//! Describes the WebSocket of subscriptions, whose handshake the server answers before the router.

use crate::error::ApiError;

/// Opens a WebSocket on which a client follows the transactions of a changeable set of addresses.
///
/// A request has the `type` `subscribe` or `unsubscribe`, an optional `id`, and the `addresses`,
/// `assets` and `policies` of `/v1/feed`. The first one can resume at a `position`. The events are
/// `pending`, `expired`, `included`, `rolled_back`, `confirmed` and `position`.
#[utoipa::path(get, path = "/v1/subscriptions", responses((status = 101, description = "The WebSocket is open")))]
pub async fn open_subscriptions() -> ApiError {
    ApiError::bad_request(
        "this route needs a WebSocket, but the request lacks `Upgrade: websocket`",
    )
}
