//! The part of Blockfrost's API that SDKs, wallets and exchanges use.
//!
//! Outside `/mempool`, a transaction appears once a block includes it. Only `/v1` tells whether it is confirmed.
//!
//! The tests validate the response of every `GET` route against Blockfrost's OpenAPI document
//! 0.1.93.

mod account_history;
mod accounts;
mod addresses;
mod assets;
mod blocks;
mod cip25;
mod evaluation;
mod format;
mod json;
mod mempool;
mod network;
mod ogmios;
mod parameters;
mod redeemers;
mod scripts;
mod transactions;

pub use blocks::BlockTotals;
pub use cip25::MintMetadata;
pub use format::encode_bech32;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::routes::RouterState;

const MAX_PAGE_SIZE: usize = 100;

type Paging = super::paging::Paging<MAX_PAGE_SIZE>;

pub fn create_router() -> OpenApiRouter<RouterState> {
    OpenApiRouter::new()
        .routes(routes!(network::describe_health))
        .routes(routes!(network::describe_clock))
        .routes(routes!(network::describe_genesis))
        .routes(routes!(network::list_eras))
        .routes(routes!(network::describe_epoch))
        .routes(routes!(parameters::describe_parameters))
        .routes(routes!(network::describe_network))
        .routes(routes!(blocks::describe_block))
        .routes(routes!(blocks::list_block_transactions))
        .routes(routes!(blocks::list_next_blocks))
        .routes(routes!(blocks::list_previous_blocks))
        .routes(routes!(transactions::submit_transaction))
        .routes(routes!(transactions::submit_like_submit_api))
        .routes(routes!(transactions::describe_transaction))
        .routes(routes!(transactions::get_transaction_cbor))
        .routes(routes!(transactions::list_transaction_outputs))
        .routes(routes!(transactions::list_metadata))
        .routes(routes!(transactions::list_metadata_cbor))
        .routes(routes!(transactions::list_withdrawals))
        .routes(routes!(redeemers::list_transaction_redeemers))
        .routes(routes!(redeemers::list_script_redeemers))
        .routes(routes!(mempool::list_mempool))
        .routes(routes!(mempool::list_address_mempool))
        .routes(routes!(mempool::describe_pending_transaction))
        .routes(routes!(addresses::describe_address))
        .routes(routes!(addresses::list_address_outputs))
        .routes(routes!(addresses::list_asset_outputs))
        .routes(routes!(addresses::list_address_transactions))
        .routes(routes!(accounts::describe_account))
        .routes(routes!(accounts::list_account_outputs))
        .routes(routes!(accounts::list_account_assets))
        .routes(routes!(account_history::list_registrations))
        .routes(routes!(account_history::list_delegations))
        .routes(routes!(account_history::list_account_withdrawals))
        .routes(routes!(account_history::list_rewards))
        .routes(routes!(account_history::list_account_transactions))
        .routes(routes!(assets::describe_asset))
        .routes(routes!(assets::list_asset_mints))
        .routes(routes!(assets::list_asset_transactions))
        .routes(routes!(assets::list_asset_addresses))
        .routes(routes!(assets::list_policy_assets))
        .routes(routes!(evaluation::evaluate_redeemers))
        .routes(routes!(evaluation::evaluate_with_outputs))
        .routes(routes!(scripts::describe_script))
        .routes(routes!(scripts::get_script_json))
        .routes(routes!(scripts::get_script_cbor))
        .routes(routes!(scripts::get_datum_json))
        .routes(routes!(scripts::get_datum_cbor))
}
