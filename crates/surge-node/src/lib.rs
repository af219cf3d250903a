//! The Tokio driver: QUIC, link emulation, HTTP API, metrics and worker threads.

pub mod api;
pub mod metrics;

mod config;

pub use config::{ConfigError, DelayGroup, LinkEmulation, NodeConfig, PeerConfig};
