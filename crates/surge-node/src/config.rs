//! The node's configuration file. `packaging/config.example.toml` is the reference for its keys.

use std::{
    fs, io,
    net::SocketAddr,
    num::NonZeroU64,
    ops::RangeInclusive,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use surge_api::ApiConfig;
use surge_consensus::{BlockHash, CommitteeAnchor};
use surge_crypto::ed25519;

pub(crate) const LINK_MBIT_S_RANGE: RangeInclusive<f64> = 0.1..=100_000.0;
/// Fewer than three members would tolerate no failure.
pub const GATEWAY_POOL_SIZE_RANGE: RangeInclusive<f64> = 3.0..=9.0;
const DELAY_MS_RANGE: RangeInclusive<f64> = 0.0..=2_000.0;

/// Why a configuration file was rejected.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read {path}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    #[error("{path}: {cause}")]
    Parse {
        path: PathBuf,
        cause: Box<toml::de::Error>,
    },
    #[error("{path}: the peer address {address:?} is not of the form host:port")]
    Address { path: PathBuf, address: String },
    #[error("{path}: gateway_pool.members has the node key {node_key} twice")]
    DuplicateMember {
        path: PathBuf,
        node_key: ed25519::PublicKey,
    },
    #[error("{path}: {key} is {value}, but must be from {} to {}", range.start(), range.end())]
    OutOfRange {
        path: PathBuf,
        key: &'static str,
        value: f64,
        range: RangeInclusive<f64>,
    },
}

/// Everything that `surge node` needs to start.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// JSON of [`Genesis`](surge_consensus::Genesis).
    pub genesis_file: PathBuf,
    /// JSON of [`NodeKeys`](surge_consensus::NodeKeys), accessible to its owner only.
    pub keys_file: PathBuf,
    pub data_directory: PathBuf,
    /// Replaces the default path beside `keys_file`. It must survive the loss of `data_directory`.
    pub signing_record_file: Option<PathBuf>,
    /// Deletes the transaction data below this many confirmed blocks, which is most of the disk use.
    /// Off by default, because a new node needs a peer with all history; set it where the disk is
    /// small and other nodes keep the history. See `journal/storage.md`.
    pub retained_block_count: Option<u64>,
    /// Memory from which the capacities of caches are derived. The default grows with the byte budget.
    pub memory_budget_mb: Option<u32>,
    pub trusted_checkpoint: Option<TrustedCheckpoint>,
    #[serde(default)]
    pub peers: PeerConfig,
    #[serde(default)]
    pub api: ApiConfig,
    pub gateway_pool: Option<GatewayPoolConfig>,
    /// For test networks on one machine. It only slows a node down, so it is off by default.
    pub link_emulation: Option<LinkEmulation>,
}

/// A confirmed block that the operator obtained from a trusted source. The node follows no chain
/// without it, so leaked voting keys of old epochs cannot mislead a new node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrustedCheckpoint {
    pub height: NonZeroU64,
    pub hash: BlockHash,
    /// `confirmed_committees` of the source's status. With it, the node starts from this block, and
    /// otherwise from its own confirmed one.
    pub committees: Option<CommitteeAnchor>,
}

/// The node's link to its peers.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct PeerConfig {
    /// Address of the UDP socket for all peer traffic.
    pub listen_address: SocketAddr,
    /// `host:port` at which other nodes reach this one. Defaults to `listen_address` if that has a
    /// specific IP address; otherwise the node is not advertised.
    pub public_address: Option<String>,
    /// `host:port` of the nodes from which peer discovery starts.
    pub bootstrap_addresses: Vec<String>,
    /// `host:port` of a producer's own relays. With any, it contacts no other node.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub relay_addresses: Vec<String>,
    /// Capacity for peer traffic in each direction, counted in IP bytes.
    pub link_mbit_s: f64,
    pub target_peer_count: usize,
    /// The download time of missed blocks from which the node skips to a snapshot instead.
    pub snapshot_threshold_s: u64,
    /// Whether the node fetches the blocks that a snapshot has skipped. Without them, it cannot tell
    /// that a transaction is unknown, so turn it off only on a node without clients.
    pub fetch_history: bool,
}

impl Default for PeerConfig {
    fn default() -> Self {
        Self {
            listen_address: ([0, 0, 0, 0], 3001).into(),
            public_address: None,
            bootstrap_addresses: Vec::new(),
            relay_addresses: Vec::new(),
            link_mbit_s: 10.0,
            target_peer_count: 12,
            snapshot_threshold_s: surge_core::DEFAULT_SNAPSHOT_THRESHOLD.as_secs(),
            fetch_history: true,
        }
    }
}

/// The gateways that act as one node. `docs/gateway-pool.md` describes them.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayPoolConfig {
    /// Address of the TCP socket for the other members.
    pub listen_address: SocketAddr,
    /// All members in any order, including this node.
    pub members: Vec<GatewayPoolMember>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayPoolMember {
    /// `host:port` at which this node reaches the member's `listen_address`.
    pub address: String,
    pub node_key: ed25519::PublicKey,
}

/// An emulated wide-area link between QUIC and the socket.
///
/// It allows a burst of 15 ms, and has a queue of 250 ms that drops at the tail.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkEmulation {
    /// Capacity in each direction, shared by all peers and counted in IP bytes.
    pub mbit_s: f64,
    /// Share of sent datagrams that are dropped at random.
    #[serde(default)]
    pub loss_percent: f64,
    /// One-way delay to a destination that `delays` does not list.
    #[serde(default)]
    pub default_delay_ms: f64,
    #[serde(default)]
    pub delays: Vec<DelayGroup>,
    /// A JSON array of peer socket addresses; all datagrams to and from them are dropped. The node
    /// reads it every 100 ms, so replace it by renaming. A missing file blocks no address.
    pub partition_file: Option<PathBuf>,
    /// A JSON number that replaces `mbit_s` while the file exists. It is read like `partition_file`.
    pub rate_file: Option<PathBuf>,
}

/// Destinations that share a one-way delay.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DelayGroup {
    pub delay_ms: f64,
    pub addresses: Vec<SocketAddr>,
}

impl NodeConfig {
    /// Reads and validates the file at `path`, and resolves its paths against its directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let text = fs::read_to_string(path).map_err(|cause| ConfigError::Read {
            path: path.into(),
            cause,
        })?;
        let mut config: Self = toml::from_str(&text).map_err(|cause| ConfigError::Parse {
            path: path.into(),
            cause: Box::new(cause),
        })?;
        config.check_values(path)?;
        config.resolve_paths(path.parent().unwrap_or(path));
        Ok(config)
    }

    pub(crate) fn check_values(&self, path: &Path) -> Result<(), ConfigError> {
        let check_range = |key, value, range: RangeInclusive<f64>| {
            if range.contains(&value) {
                return Ok(());
            }
            Err(ConfigError::OutOfRange {
                path: path.into(),
                key,
                value,
                range,
            })
        };
        let peers = &self.peers;
        let members = self.gateway_pool.iter().flat_map(|pool| &pool.members);
        let mut names = peers
            .public_address
            .iter()
            .chain(&peers.bootstrap_addresses)
            .chain(&peers.relay_addresses)
            .chain(members.clone().map(|member| &member.address));
        if let Some(name) = names.find(|name| !has_host_and_port(name)) {
            return Err(ConfigError::Address {
                path: path.into(),
                address: name.clone(),
            });
        }
        check_range("peers.link_mbit_s", peers.link_mbit_s, LINK_MBIT_S_RANGE)?;
        check_range(
            "peers.target_peer_count",
            peers.target_peer_count as f64,
            2.0..=40.0,
        )?;
        check_range(
            "the length of peers.relay_addresses",
            peers.relay_addresses.len() as f64,
            0.0..=surge_protocol::peers::MAX_POOL_ENDPOINTS as f64,
        )?;
        if let Some(pool) = &self.gateway_pool {
            let key = "the length of gateway_pool.members";
            check_range(key, pool.members.len() as f64, GATEWAY_POOL_SIZE_RANGE)?;
        }
        let mut node_keys = std::collections::HashSet::new();
        if let Some(node_key) =
            (members.map(|member| member.node_key)).find(|key| !node_keys.insert(*key))
        {
            let path = path.into();
            return Err(ConfigError::DuplicateMember { path, node_key });
        }
        let Some(link) = &self.link_emulation else {
            return Ok(());
        };
        check_range("link_emulation.mbit_s", link.mbit_s, LINK_MBIT_S_RANGE)?;
        check_range(
            "link_emulation.loss_percent",
            link.loss_percent,
            0.0..=100.0,
        )?;
        check_range(
            "link_emulation.default_delay_ms",
            link.default_delay_ms,
            DELAY_MS_RANGE,
        )?;
        link.delays.iter().try_for_each(|group| {
            check_range(
                "link_emulation.delays.delay_ms",
                group.delay_ms,
                DELAY_MS_RANGE,
            )
        })
    }

    fn resolve_paths(&mut self, directory: &Path) {
        let paths = [
            &mut self.genesis_file,
            &mut self.keys_file,
            &mut self.data_directory,
        ];
        let link = self.link_emulation.as_mut();
        let link_files = (link.into_iter())
            .flat_map(|link| link.partition_file.iter_mut().chain(&mut link.rate_file));
        for path in paths
            .into_iter()
            .chain(link_files)
            .chain(&mut self.signing_record_file)
        {
            *path = directory.join(&path);
        }
    }
}

fn has_host_and_port(name: &str) -> bool {
    name.rsplit_once(':').is_some_and(|(host, port)| {
        !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok()
    })
}

/// Converts a rate in Mb/s.
pub(crate) fn convert_to_bytes_per_s(mbit_s: f64) -> u64 {
    (mbit_s * 125_000.0) as u64
}
