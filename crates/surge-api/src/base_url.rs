//! Options in the base URL, for clients that can set neither a header nor a query parameter.
//!
//! Every route is also served under `/token/{secret}`, `/fee-limit/{lovelace}` and `/by-reference`,
//! and `/api/v0` also under `/pending`. They combine in that order.

use axum::extract::Request;
use percent_encoding::percent_decode_str;

use super::listing_order::ListingOrder;
use super::types::REFERENCE_ORDER_PREFIX;

#[derive(Clone, Default)]
pub struct BaseUrlOptions {
    pub token: Option<Vec<u8>>,
    /// Up to this fee per byte, the protocol parameters have the recommended fee instead of the minimum.
    pub max_fee_per_byte: u64,
    /// Whether lists of outputs reflect this node's pending transactions.
    pub includes_pending: bool,
    pub listing_order: ListingOrder,
}

/// No slash need follow the segment, because Ogmios's clients request the base URL itself.
fn find_segment_end(path: &str) -> usize {
    path.find(['/', '?']).unwrap_or(path.len())
}

/// Moves the options from the path of `request` to its extensions. It must run before routing.
pub fn extract_options(mut request: Request) -> Request {
    let (uri, mut options) = (request.uri().clone(), BaseUrlOptions::default());
    let mut path = uri.path_and_query().map_or("/", |path| path.as_str());
    if let Some(rest) = path.strip_prefix("/token/") {
        let end = find_segment_end(rest);
        options.token = Some(percent_decode_str(&rest[..end]).collect());
        path = &rest[end..];
    }
    if let Some(rest) = path.strip_prefix("/fee-limit/")
        && let end = find_segment_end(rest)
        && let Ok(limit) = rest[..end].parse()
    {
        (options.max_fee_per_byte, path) = (limit, &rest[end..]);
    }
    if let Some(rest) = path.strip_prefix(REFERENCE_ORDER_PREFIX)
        && rest.starts_with('/')
    {
        (options.listing_order, path) = (ListingOrder::Reference, rest);
    }
    if let Some(rest) = path.strip_prefix("/pending")
        && rest.starts_with("/api/v0/")
    {
        (options.includes_pending, path) = (true, rest);
    }
    // Blaze's base URL ends in a slash, and most of its paths start with one.
    let result = match path.strip_prefix("/api/v0//") {
        Some(rest) => format!("/api/v0/{rest}").parse(),
        None if path.starts_with('?') => format!("/{path}").parse(),
        None => path.parse(),
    };
    *request.uri_mut() = result.unwrap_or_default();
    request.extensions_mut().insert(options);
    request
}
