//! Finds the address of a client behind the reverse proxies of `api.trusted_proxies`.

use std::net::{IpAddr, SocketAddr};

use axum::http::HeaderMap;

use crate::config::IpNetwork;
use crate::error::{ApiError, ApiResult};

const FORWARDED_FOR_HEADER: &str = "x-forwarded-for";

/// Returns whether a proxy, trusted or not, has marked the request. Its `Host` may then be the
/// node's own address, whoever sent it.
pub fn is_forwarded(headers: &HeaderMap) -> bool {
    [FORWARDED_FOR_HEADER, "forwarded", "x-real-ip"]
        .iter()
        .any(|name| headers.contains_key(*name))
}

/// Follows `X-Forwarded-For` backwards from the connection's `address`, to the first address that
/// is no trusted proxy. Each proxy appends its peer, so the client can forge only earlier elements.
pub fn find_client_address(
    mut address: IpAddr,
    headers: &HeaderMap,
    trusted_proxies: &[IpNetwork],
) -> ApiResult<IpAddr> {
    let values = headers.get_all(FORWARDED_FOR_HEADER).into_iter().rev();
    let mut elements = values.flat_map(|value| value.as_bytes().rsplit(|byte| *byte == b','));
    while (trusted_proxies.iter()).any(|network| network.contains_address(address))
        && let Some(element) = elements.next()
    {
        let text = String::from_utf8_lossy(element.trim_ascii());
        let parsed = (text.parse()).or_else(|_| text.parse().map(|socket: SocketAddr| socket.ip()));
        address = parsed.map_err(|_| {
            ApiError::bad_request(format!(
                "`X-Forwarded-For` from the trusted proxy {address} has `{text}`; expected an IP address"
            ))
        })?;
    }
    Ok(address)
}
