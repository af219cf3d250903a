//! Why a node cannot start.

use std::{
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use surge_core::limits::LimitsError;
use surge_storage::StorageError;

/// Why a node cannot start.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("{path}: {cause}")]
    File {
        path: PathBuf,
        cause: Box<dyn std::error::Error + Send + Sync>,
    },
    #[error(
        "{path} has mode {mode:03o}, but only its owner may have access; run `chmod 600` on it"
    )]
    KeyFileMode { path: PathBuf, mode: u32 },
    #[error("cannot listen on {key} {address}: {cause}")]
    Bind {
        key: &'static str,
        address: SocketAddr,
        cause: io::Error,
    },
    #[error("gateway_pool.members lacks this node's key, {0}")]
    NotInGatewayPool(surge_crypto::ed25519::PublicKey),
    #[error(
        "cannot open the gateway pool's log in {directory}, or its marker {marker_file}: {cause}"
    )]
    GatewayPoolLog {
        directory: PathBuf,
        marker_file: PathBuf,
        cause: io::Error,
    },
    #[error("the member of the gateway pool has failed: {0}")]
    GatewayPool(io::Error),
    #[error("no name in peers.relay_addresses resolves")]
    NoRelay,
    #[error(transparent)]
    Config(#[from] crate::ConfigError),
    #[error(transparent)]
    Limits(#[from] LimitsError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("cannot start the node's threads: {0}")]
    Runtime(#[from] io::Error),
}

impl NodeError {
    pub(crate) fn in_file(
        path: &Path,
        cause: impl Into<Box<dyn std::error::Error + Send + Sync>>,
    ) -> Self {
        Self::File {
            path: path.into(),
            cause: cause.into(),
        }
    }
}
