//! Local settings of one node. Nothing here affects which blocks are valid.

use std::{net::SocketAddr, time::Duration};

use surge_consensus::CommitteeAnchor;

use crate::ChainPoint;

/// Reached by an outage of about four minutes in a surge, which replay repays in 50 s.
pub const DEFAULT_SNAPSHOT_THRESHOLD: Duration = Duration::from_secs(15);

/// Local settings of one node.
#[derive(Clone, Debug)]
pub struct NodeSettings {
    /// Capacity of the peer link in each direction, in IP bytes per second.
    pub link_bytes_per_s: u64,
    /// Number of peers that the node maintains.
    pub target_peer_count: usize,
    /// Address at which other nodes can reach this one, if it accepts connections.
    pub public_address: Option<SocketAddr>,
    /// Addresses from which peer discovery starts.
    pub bootstrap_addresses: Vec<SocketAddr>,
    /// Unless it is empty, the node contacts only these relays, which stand for its stake.
    pub relay_addresses: Vec<SocketAddr>,
    /// The node skips to a snapshot if the write sets of the justified blocks that it lacks would
    /// occupy its link for at least this long.
    pub snapshot_threshold: Duration,
    /// Memory from which the capacities of caches are derived. The default grows with the byte budget.
    pub memory_budget_bytes: Option<u64>,
    /// The cores that the process may use, from which the number of workers follows.
    pub core_count: usize,
    /// A block that every chain must contain.
    pub trusted_checkpoint: Option<ChainPoint>,
    /// The committees of that block, from which the node then follows certificates.
    pub trusted_committees: Option<CommitteeAnchor>,
    /// Whether the node fetches the blocks that a snapshot has skipped.
    pub fetches_history: bool,
    /// Seed of every random choice. Production drivers draw it from the operating system.
    pub random_seed: [u8; 32],
}

impl Default for NodeSettings {
    /// Returns the settings of an unreachable node with a 10 Mb/s link and a fixed seed.
    fn default() -> Self {
        Self {
            link_bytes_per_s: 1_250_000,
            target_peer_count: 12,
            public_address: None,
            bootstrap_addresses: Vec::new(),
            relay_addresses: Vec::new(),
            snapshot_threshold: DEFAULT_SNAPSHOT_THRESHOLD,
            memory_budget_bytes: None,
            core_count: 4,
            trusted_checkpoint: None,
            trusted_committees: None,
            fetches_history: true,
            random_seed: [0; 32],
        }
    }
}
