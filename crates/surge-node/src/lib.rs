//! The production driver of the protocol state machine: QUIC, link emulation, worker threads, disk
//! writes and the threads of the API. Start with [`run_node`] and [`NodeConfig`].

mod config;
mod driver;
mod error;
mod files;
mod network;
mod signing_record;

use surge_runtime::{clock, metrics};

pub use clock::{get_time, get_uptime};
pub use config::{
    ConfigError, DelayGroup, GATEWAY_POOL_SIZE_RANGE, GatewayPoolConfig, GatewayPoolMember,
    LinkEmulation, NodeConfig, PeerConfig, TrustedCheckpoint,
};
pub use driver::{DriverHooks, NodeWrapper, check_setup, run_node};
pub use error::NodeError;
pub use files::{
    PRIVATE_FILE_MODE, PUBLIC_FILE_MODE, create_file, read_json, read_keys, replace_file,
    update_keys, write_keys,
};
pub use signing_record::{SigningRecordFile, mark_keys_unused};
pub use voting_key_archive::archive_voting_keys;

#[cfg(test)]
mod tests;
mod voting_key_archive;
