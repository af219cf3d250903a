//! The Tokio driver: QUIC, link emulation, HTTP API, metrics and worker threads.

pub mod api;
