//! The HTTP API: `/v1`, the Blockfrost subset under `/api/v0`, Ogmios, a subset of Kupo,
//! metrics and the dashboard.
//!
//! The state machine publishes immutable views to [`ApiState`]. Queries read those views and the
//! store on blocking threads, so they never delay consensus. Only a [`Submission`] travels back,
//! after its signatures have been verified here.

pub mod cursor;
pub mod types;

mod access;
mod activity;
mod base_url;
mod blockfrost;
mod cache;
mod chain;
mod chain_objects;
mod chunked_text;
mod config;
mod connections;
mod dashboard;
mod era;
mod error;
mod evaluation;
mod events;
mod feed_filter;
mod gateway_pool;
mod genesis_outputs;
mod history;
mod kupo;
mod limits;
mod listing_order;
mod metrics;
mod ogmios;
mod openapi;
mod origin;
mod output_lists;
mod outputs;
mod owner;
mod paging;
mod paths;
mod pending;
mod pending_feed;
mod pending_outputs;
mod price;
mod proxy;
mod quantity;
mod query_threads;
mod quota;
mod rate_limit;
mod reactor;
mod routes;
mod scripts;
mod server;
mod state;
mod submit;
mod subscriptions;
mod term_index;
#[cfg(test)]
mod testing;
mod transaction_status;
mod v1;
mod wallet_readiness;
mod websocket;

pub use config::{ApiConfig, ApiToken, IpNetwork, RateLimit, Secret};
pub use error::ApiError;
pub use gateway_pool::GatewayPool;
pub use reactor::build_runtime;
pub use server::serve;
pub use state::{ApiState, NodeView};
pub use submit::Submission;
