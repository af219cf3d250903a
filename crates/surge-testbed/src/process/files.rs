//! The directory of a test network: `genesis.json`, and one `node-INDEX` directory per node.

use std::{
    fs::{self, File},
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use surge_api::ApiConfig;
use surge_client::{replace_file, write_json};
use surge_consensus::{ChainConfig, Genesis, NodeKeys};
use surge_node::{
    DelayGroup, GatewayPoolConfig, GatewayPoolMember, LinkEmulation, NodeConfig, PeerConfig,
};

use crate::{
    network::NetworkPlan,
    record::FaultRecord,
    scenario::{FaultKind, NetworkSettings},
};

const GENESIS_FILE: &str = "genesis.json";
const KEYS_FILE: &str = "keys.json";
const PARTITION_FILE: &str = "partition.json";
const LINK_RATE_FILE: &str = "link-rate.json";
const DATA_DIRECTORY: &str = "data";

/// Where one node can be reached.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Endpoint {
    /// UDP for the node's peers, and TCP for its API.
    pub address: SocketAddr,
    pub region: usize,
    /// TCP for the other members of the node's gateway pool.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gateway_pool_address: Option<SocketAddr>,
}

impl Endpoint {
    /// The base URL of the node's HTTP API.
    pub fn api_url(&self) -> String {
        format!("http://{}", self.address)
    }
}

/// The paths of one node.
#[derive(Clone, Debug)]
pub struct NodeFiles {
    /// The node's index in its network.
    pub index: usize,
    pub directory: PathBuf,
    pub config_file: PathBuf,
    pub data_directory: PathBuf,
    pub log_file: PathBuf,
    /// Lists the peer addresses that a partition cuts off.
    pub partition_file: PathBuf,
    /// Exists only for a node that runs faulty behaviours.
    pub faults_file: PathBuf,
}

impl NodeFiles {
    /// Returns the paths of node `index` under `network_directory`.
    pub fn new(network_directory: &Path, index: usize) -> Self {
        let directory = network_directory.join(format!("node-{index}"));
        Self {
            config_file: directory.join("config.toml"),
            data_directory: directory.join(DATA_DIRECTORY),
            log_file: directory.join("node.log"),
            partition_file: directory.join(PARTITION_FILE),
            faults_file: directory.join("faults.json"),
            directory,
            index,
        }
    }

    /// Cuts the node off from the peers on the other side of any partition in `active_faults`.
    pub fn write_partition<'a>(
        &self,
        endpoints: &[Endpoint],
        active_faults: impl Iterator<Item = &'a FaultRecord>,
    ) -> Result<()> {
        let partitions = active_faults
            .filter(|fault| fault.kind == FaultKind::Partition)
            .collect_vec();
        let is_cut_off = |peer: &usize| {
            partitions
                .iter()
                .any(|fault| fault.nodes.contains(&self.index) != fault.nodes.contains(peer))
        };
        let peers = (0..endpoints.len()).filter(is_cut_off);
        let addresses = (peers.flat_map(|peer| {
            [
                Some(endpoints[peer].address),
                endpoints[peer].gateway_pool_address,
            ]
        }))
        .flatten()
        .collect_vec();
        write_transient_json(&self.partition_file, &addresses)
    }

    /// Sets the node's link to the lowest rate of `active_faults`, or to its normal rate.
    pub fn write_link_rate<'a>(
        &self,
        active_faults: impl Iterator<Item = &'a FaultRecord>,
    ) -> Result<()> {
        let mbit_s = active_faults
            .filter(|fault| fault.nodes.contains(&self.index))
            .filter_map(|fault| fault.link_mbit_s)
            .reduce(f64::min);
        // The node reads `null` like a missing file.
        write_transient_json(&self.directory.join(LINK_RATE_FILE), &mbit_s)
    }
}

/// Writes the files of a network.
pub struct NetworkLayout<'a> {
    pub directory: &'a Path,
    pub settings: &'a NetworkSettings,
    pub endpoints: &'a [Endpoint],
    /// Whether the nodes themselves apply the link limits of `settings`.
    pub is_emulated: bool,
}

impl NetworkLayout<'_> {
    /// Writes the genesis of `plan` and the files of `nodes`, and returns the chain's constants.
    pub fn write_plan(
        &self,
        plan: &NetworkPlan,
        start_time_s: u64,
        nodes: impl IntoIterator<Item = usize>,
    ) -> Result<Arc<ChainConfig>> {
        let genesis = plan.create_genesis(start_time_s);
        let chain = genesis.build_config()?;
        self.write_genesis(&genesis)?;
        for index in nodes {
            self.write_node(
                &chain,
                index,
                &plan.nodes[index].keys,
                &plan.list_wrapper_faults(index),
            )?;
        }
        Ok(chain)
    }

    /// Writes the genesis file that all configurations name.
    pub fn write_genesis(&self, genesis: &Genesis) -> Result<()> {
        let path = self.directory.join(GENESIS_FILE);
        ensure!(
            !path.exists(),
            "{} belongs to another network; choose another directory",
            path.display()
        );
        write_json(&path, genesis)
    }

    /// Writes the keys, the signing record and the configuration of node `index`, and the faults that it must run.
    pub fn write_node(
        &self,
        chain: &ChainConfig,
        index: usize,
        keys: &NodeKeys,
        wrapper_faults: &[FaultRecord],
    ) -> Result<()> {
        let files = NodeFiles::new(self.directory, index);
        let write_files = || -> Result<()> {
            fs::create_dir_all(&files.directory)?;
            surge_node::write_keys(&files.directory.join(KEYS_FILE), keys)?;
            let mut config = self.create_config(index);
            replace_file(&files.config_file, toml::to_string(&config)?.as_bytes())?;
            config.keys_file = files.directory.join(KEYS_FILE);
            // The marker serves a user who edits the genesis.
            surge_node::mark_keys_unused(&config.keys_file)?;
            surge_node::SigningRecordFile::new(&config, chain)
                .install_record(&config, &Default::default())?;
            if !wrapper_faults.is_empty() {
                write_json(&files.faults_file, &wrapper_faults)?;
            }
            Ok(())
        };
        write_files().with_context(|| format!("cannot write {}", files.directory.display()))
    }

    /// Makes the nodes whose endpoints have a `gateway_pool_address` one pool. Their files must exist.
    pub fn write_gateway_pool(&self) -> Result<()> {
        let addresses = (self.endpoints.iter().enumerate())
            .filter_map(|(index, endpoint)| {
                Some((
                    NodeFiles::new(self.directory, index),
                    endpoint.gateway_pool_address?,
                ))
            })
            .collect_vec();
        let create_member = |(files, address): &(NodeFiles, SocketAddr)| {
            let keys = surge_node::read_keys(&files.directory.join(KEYS_FILE))?;
            anyhow::Ok(GatewayPoolMember {
                address: address.to_string(),
                node_key: keys.node_key.public_key(),
            })
        };
        let members: Vec<_> = addresses.iter().map(create_member).try_collect()?;
        for (files, address) in addresses {
            let mut config = self.create_config(files.index);
            config.gateway_pool = Some(GatewayPoolConfig {
                listen_address: address,
                members: members.clone(),
            });
            replace_file(&files.config_file, toml::to_string(&config)?.as_bytes())
                .with_context(|| format!("cannot write {}", files.config_file.display()))?;
        }
        Ok(())
    }

    fn create_config(&self, index: usize) -> NodeConfig {
        let endpoint = &self.endpoints[index];
        let get_address = |node: usize| self.endpoints[node].address.to_string();
        NodeConfig {
            genesis_file: Path::new("..").join(GENESIS_FILE),
            keys_file: KEYS_FILE.into(),
            data_directory: DATA_DIRECTORY.into(),
            retained_block_count: self.settings.get_retained_block_count(index),
            memory_budget_mb: None,
            signing_record_file: None,
            trusted_checkpoint: None,
            peers: PeerConfig {
                listen_address: get_listen_address(endpoint.address),
                public_address: Some(endpoint.address.to_string()),
                relay_addresses: self
                    .settings
                    .iter_fixed_peers(index)
                    .map(get_address)
                    .collect(),
                bootstrap_addresses: self
                    .settings
                    .iter_bootstrap_nodes(index)
                    .map(get_address)
                    .collect(),
                link_mbit_s: self.settings.get_link_mbit_s(index),
                target_peer_count: self.settings.target_peer_count,
                fetch_history: true,
                snapshot_threshold_s: self.settings.snapshot_threshold_s,
            },
            api: ApiConfig::new(get_listen_address(endpoint.address)),
            gateway_pool: None,
            link_emulation: self
                .is_emulated
                .then(|| self.create_link_emulation(index, endpoint.region)),
        }
    }

    fn create_link_emulation(&self, index: usize, own_region: usize) -> LinkEmulation {
        let mut addresses_by_region = self
            .endpoints
            .iter()
            .map(|endpoint| (endpoint.region, endpoint.address))
            .into_group_map();
        let delays = self.settings.region_rtt_ms[own_region]
            .iter()
            .enumerate()
            .map(|(region, rtt_ms)| DelayGroup {
                delay_ms: rtt_ms / 2.0,
                addresses: addresses_by_region.remove(&region).unwrap_or_default(),
            });
        LinkEmulation {
            mbit_s: self.settings.get_link_mbit_s(index),
            loss_percent: self.settings.loss_percent,
            default_delay_ms: 0.0,
            delays: delays.collect(),
            partition_file: Some(PARTITION_FILE.into()),
            rate_file: Some(LINK_RATE_FILE.into()),
        }
    }
}

/// A host's public address may belong to a NAT gateway, so its node listens on all interfaces.
pub fn get_listen_address(public_address: SocketAddr) -> SocketAddr {
    match public_address.ip().is_loopback() {
        true => public_address,
        false => (Ipv4Addr::UNSPECIFIED, public_address.port()).into(),
    }
}

/// Like [`write_json`], but does not wait for the disk, so a power loss can leave an empty file.
pub fn write_transient_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let temporary_path = path.with_extension("tmp");
    fs::write(&temporary_path, serde_json::to_vec_pretty(value)?)
        .and_then(|()| fs::rename(&temporary_path, path))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Creates `directory` and keeps other processes from using it until the result is dropped.
pub fn lock_directory(directory: &Path) -> Result<File> {
    let lock = fs::create_dir_all(directory)
        .and_then(|()| File::open(directory))
        .with_context(|| format!("cannot create the directory {}", directory.display()))?;
    lock.try_lock()
        .with_context(|| format!("another process is using {}", directory.display()))?;
    Ok(lock)
}
