//! The native routes.

mod admin;
mod blocks;
mod events;
mod feed;
mod ledger;
pub(super) mod node;
mod pending_feed;
mod proofs;
mod stake;
mod subscriptions;
mod timing;
mod transactions;

use utoipa_axum::{router::OpenApiRouter, routes};

use super::routes::RouterState;

pub fn create_router() -> OpenApiRouter<RouterState> {
    OpenApiRouter::new()
        .routes(routes!(node::get_status))
        .routes(routes!(events::get_events))
        .routes(routes!(feed::get_feed, feed::post_feed))
        .routes(routes!(
            pending_feed::get_pending_feed,
            pending_feed::post_pending_feed
        ))
        .routes(routes!(subscriptions::open_subscriptions))
        .routes(routes!(node::get_peers))
        .routes(routes!(node::get_activity))
        .routes(routes!(blocks::get_block))
        .routes(routes!(blocks::get_block_transactions))
        .routes(routes!(blocks::get_raw_block))
        .routes(routes!(blocks::get_block_objects))
        .routes(routes!(transactions::submit_batch))
        .routes(routes!(transactions::get_transaction_status))
        .routes(routes!(transactions::get_batch_status))
        .routes(routes!(transactions::get_diagnostic_notation))
        .routes(routes!(proofs::get_proof))
        .routes(routes!(proofs::get_anchor))
        .routes(routes!(ledger::list_unspent_outputs))
        .routes(routes!(ledger::get_parameters))
        .routes(routes!(timing::get_timing))
        .routes(routes!(ledger::get_fees))
        .routes(routes!(ledger::get_committee))
        .routes(routes!(stake::get_stake))
        .routes(routes!(ledger::get_pool))
        .routes(routes!(ledger::get_account))
        .routes(routes!(admin::get_backup))
}
