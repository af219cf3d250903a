//! The state of an API without a server, for unit tests.

use std::sync::Arc;

use surge_consensus::{ChainRule, testing::TestNetwork};
use surge_storage::Database;
use tempfile::TempDir;

use super::ApiState;

/// Returns the state of a new node, with its network and its data directory.
pub fn create_state() -> (Arc<ApiState>, TestNetwork, TempDir) {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1_000]);
    let directory = tempfile::tempdir().unwrap();
    let (database, recovered) =
        Database::open(directory.path(), &network.config, &network.genesis).unwrap();
    let state = ApiState::new(
        network.config.clone(),
        &network.genesis,
        Arc::new(database),
        recovered.confirmed,
        tokio::sync::mpsc::channel(1).0,
        Arc::default(),
    );
    (state, network, directory)
}
