//! Recognizes the requests that a browser may have sent for a page of another site.

use std::net::IpAddr;

use axum::http::{HeaderMap, Uri, uri::Authority};

/// The routes that a page on another origin may read. The others describe the node itself.
const PUBLIC_PREFIXES: &[&str] = &[
    "/api/",
    "/datums/",
    "/health",
    "/matches/",
    "/openapi.json",
    "/ready/wallets",
    "/scripts/",
    "/v1/accounts",
    "/v1/addresses",
    "/v1/blocks",
    "/v1/committee",
    "/v1/events",
    "/v1/feed",
    "/v1/fees",
    "/v1/parameters",
    "/v1/pools/",
    "/v1/stake",
    "/v1/status",
    "/v1/subscriptions",
    "/v1/timing",
    "/v1/transactions",
];
/// Nobody can register a name under these in the public DNS.
const PRIVATE_DOMAINS: [&str; 4] = [".localhost", ".local", ".internal", ".home.arpa"];

pub fn is_public_route(path: &str) -> bool {
    // Ogmios is at the root.
    path == "/"
        || PUBLIC_PREFIXES
            .iter()
            .any(|prefix| path.starts_with(prefix))
}

/// Returns `None` if the header is absent, and an empty string if it is not ASCII.
fn get_header<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    Some(headers.get(name)?.to_str().unwrap_or_default())
}

fn parse_ip_address(host: &str) -> Option<IpAddr> {
    host.trim_matches(['[', ']']).parse().ok()
}

/// Returns whether the name in `Host` is one of `allowed_hosts`.
pub fn has_allowed_host(headers: &HeaderMap, allowed_hosts: &[String]) -> bool {
    let authority = get_header(headers, "host").and_then(|host| host.parse::<Authority>().ok());
    authority.is_some_and(|authority| {
        (allowed_hosts.iter()).any(|name| name.eq_ignore_ascii_case(authority.host()))
    })
}

/// Returns false if a stranger may control the name in `Host`. Their page becomes same-origin
/// with the node once that name resolves to the node's address (DNS rebinding).
pub fn has_private_host(headers: &HeaderMap) -> bool {
    let is_private = |authority: Authority| {
        let host = authority.host().to_ascii_lowercase();
        !host.contains('.')
            || parse_ip_address(&host).is_some()
            || PRIVATE_DOMAINS.iter().any(|domain| host.ends_with(domain))
    };
    get_header(headers, "host").is_none_or(|host| host.parse().is_ok_and(is_private))
}

/// Returns whether a browser sent the request for a page that is served neither by the node nor
/// by the browser's own machine.
pub fn is_cross_origin(headers: &HeaderMap) -> bool {
    match ["sec-fetch-site", "origin"].map(|name| get_header(headers, name)) {
        [Some("same-origin" | "none"), _] => false,
        [_, Some(origin)] => !origin
            .parse()
            .is_ok_and(|uri: Uri| uri.host().is_some_and(is_loopback)),
        [Some(_), None] => true,
        // Over plain HTTP, the request of an image or a frame has neither header, and a page
        // cannot change its `User-Agent`.
        [None, None] => {
            get_header(headers, "user-agent").is_some_and(|name| name.starts_with("Mozilla/"))
        }
    }
}

fn is_loopback(host: &str) -> bool {
    host == "localhost" || parse_ip_address(host).is_some_and(|address| address.is_loopback())
}
