//! What the test harnesses of the components and of the drivers have in common.

mod snapshot_records;
mod store;

use std::time::Duration;

use surge_crypto::ed25519;

pub use self::snapshot_records::SnapshotRecords;
pub use self::store::{
    MemoryStore, create_admission, create_finality_proof, create_snapshot_import,
};
use crate::{Metric, PeerInfo};

/// Describes a peer on the loopback address that has the newest protocol version.
pub fn create_peer_info(
    identity: ed25519::PublicKey,
    is_outbound: bool,
    round_trip_time: Duration,
) -> PeerInfo {
    PeerInfo {
        wire_version: crate::WireVersion::LATEST,
        identity,
        address: ([127, 0, 0, 1], 1).into(),
        is_outbound,
        round_trip_time,
    }
}

/// Returns the value of the metric `name`. Panics unless `collect_metrics` appends it.
pub fn get_metric(name: &str, collect_metrics: impl FnOnce(&mut Vec<Metric>)) -> u64 {
    let mut metrics = Vec::new();
    collect_metrics(&mut metrics);
    let metric = metrics.iter().find(|metric| metric.name == name);
    metric.unwrap_or_else(|| panic!("no metric {name}")).value
}
