//! Why a node cannot start.

use std::{
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use surge_protocol::limits::LimitsError;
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
    #[error("cannot resolve {address:?} as host:port: {cause}")]
    Resolve { address: String, cause: io::Error },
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
        cause: impl std::error::Error + Send + Sync + 'static,
    ) -> Self {
        Self::File {
            path: path.into(),
            cause: cause.into(),
        }
    }
}
