//! The part of Blockfrost's API that pycardano, Mesh and Lucid Evolution use.
//!
//! A transaction appears here once a block includes it. Only `/v1` tells whether it is confirmed.

mod network;
mod transactions;

use utoipa_axum::{router::OpenApiRouter, routes};

use super::routes::RouterState;

pub fn create_router() -> OpenApiRouter<RouterState> {
    OpenApiRouter::new()
        .routes(routes!(network::describe_genesis))
        .routes(routes!(network::describe_epoch))
        .routes(routes!(network::describe_parameters))
        .routes(routes!(network::describe_block))
        .routes(routes!(transactions::submit_transaction))
        .routes(routes!(transactions::describe_transaction))
        .routes(routes!(transactions::get_transaction_cbor))
        .routes(routes!(transactions::list_transaction_outputs))
        .routes(routes!(transactions::list_address_outputs))
        .routes(routes!(transactions::list_asset_outputs))
}
