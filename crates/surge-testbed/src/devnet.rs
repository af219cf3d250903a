//! A local network for development: equal stake, fresh keys and a funded faucet.

use std::{
    net::{Ipv4Addr, SocketAddr},
    num::NonZeroU16,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use surge_client::{
    NodeApi,
    key_file::{KeyRole, write_signing_key},
};
use surge_consensus::{ChainRule, Genesis};
use surge_crypto::ed25519;
use surge_ledger::{Address, Coin, GenesisOutput, LedgerGenesis, Value};
use surge_node::{GATEWAY_POOL_SIZE_RANGE, NodeConfig, read_json};
use surge_runtime::clock::get_unix_time_s;

use crate::{
    network::plan_nodes,
    process::{self, Endpoint, NetworkLayout, NodeFiles, NodeProcess},
    scenario::NetworkSettings,
};

/// The file that describes a running devnet.
pub const MANIFEST_FILE: &str = "devnet.json";
/// The manifest without process ids. It marks a directory whose creation has finished.
const LAYOUT_FILE: &str = "layout.json";
const FAUCET_KEY_FILE: &str = "faucet.skey";
/// Several outputs let clients pay from the faucet in parallel.
const FAUCET_OUTPUT_COUNT: u16 = 50;
const FAUCET_OUTPUT_COIN: Coin = 20_000_000_000_000;
const DEFAULT_NODE_COUNT: usize = 3;
const DEFAULT_LINK_MBIT_S: f64 = 1_000.0;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const START_TIMEOUT: Duration = Duration::from_secs(120);

/// The options of `surge devnet`. On an existing directory, each that is set must be unchanged.
#[derive(Clone, Debug)]
pub struct DevnetOptions {
    pub directory: PathBuf,
    pub node_count: Option<usize>,
    pub chain_rule: Option<ChainRule>,
    pub confirmation_depth: Option<u64>,
    pub min_gap_slots: Option<u64>,
    pub slots_per_block: Option<u64>,
    pub delta_slots: Option<u64>,
    pub checkpoint_round_ms: Option<u64>,
    pub follow_up_interval_ms: Option<u64>,
    pub epoch_length_slots: Option<u64>,
    pub link_mbit_s: Option<f64>,
    pub rtt_ms: Option<f64>,
    pub first_port: Option<NonZeroU16>,
    pub is_gateway_pool: bool,
}

/// The contents of `devnet.json`. Paths are relative to that file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DevnetManifest {
    pub faucet: Faucet,
    pub nodes: Vec<DevnetNode>,
}

/// The key that owns all funds at genesis.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Faucet {
    pub address: Address,
    /// A cardano-cli text envelope.
    pub signing_key_file: PathBuf,
}

/// One node of a devnet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DevnetNode {
    pub index: usize,
    pub api_url: String,
    pub peer_address: SocketAddr,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gateway_pool_address: Option<SocketAddr>,
    pub pid: Option<u32>,
    pub config_file: PathBuf,
    pub data_directory: PathBuf,
}

/// Runs a devnet until SIGINT or SIGTERM. Calls `on_ready` once every node is synced.
pub async fn run_devnet(
    options: &DevnetOptions,
    on_ready: impl FnOnce(&DevnetManifest),
) -> Result<()> {
    let shutdown = process::listen_for_shutdown()?;
    let directory = &options.directory;
    let _lock = process::lock_directory(directory)?;
    let manifest_path = directory.join(MANIFEST_FILE);
    let mut manifest = match directory.join(LAYOUT_FILE).exists() {
        true => open_network(options)?,
        false => create_network(options)?,
    };
    // Clients wait for this file, so one from an earlier run must not tell them to start.
    if manifest_path.exists() {
        std::fs::remove_file(&manifest_path)?;
    }
    let start_node = |node: &DevnetNode| NodeProcess::start(NodeFiles::new(directory, node.index));
    let mut processes = manifest
        .nodes
        .iter()
        .map(start_node)
        .collect::<Result<Vec<_>>>()?;
    let supervise_nodes = async {
        tokio::time::timeout(START_TIMEOUT, wait_until_synced(&manifest, &mut processes))
            .await
            .with_context(|| {
                format!(
                    "the nodes in {} did not sync within {START_TIMEOUT:?}",
                    directory.display()
                )
            })??;
        for (node, process) in manifest.nodes.iter_mut().zip(&processes) {
            node.pid = process.pid();
        }
        surge_client::write_json(&manifest_path, &manifest)?;
        on_ready(&manifest);
        process::log_exits(&mut processes).await
    };
    let result = tokio::select! {
        result = supervise_nodes => result,
        () = shutdown => Ok(()),
    };
    process::stop_nodes(&mut processes).await?;
    result
}

async fn wait_until_synced(manifest: &DevnetManifest, processes: &mut [NodeProcess]) -> Result<()> {
    for api in NodeApi::connect_all(manifest.nodes.iter().map(|node| node.api_url.clone()))? {
        // Unlike the status, readiness needs no token.
        while !api.is_ready().await.unwrap_or(false) {
            if let Some(exit) = processes.iter_mut().find_map(NodeProcess::poll_exit) {
                bail!(exit);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

fn create_network(options: &DevnetOptions) -> Result<DevnetManifest> {
    let settings = NetworkSettings {
        node_count: options.node_count.unwrap_or(DEFAULT_NODE_COUNT),
        link_mbit_s: options.link_mbit_s.unwrap_or(DEFAULT_LINK_MBIT_S),
        region_weights: vec![1.0],
        region_rtt_ms: vec![vec![options.rtt_ms.unwrap_or(0.0)]],
        ..NetworkSettings::default()
    };
    settings
        .validate()
        .context("invalid --nodes, --link-mbit-s or --rtt-ms")?;
    let (node_count, range) = (settings.node_count, GATEWAY_POOL_SIZE_RANGE);
    ensure!(
        !options.is_gateway_pool || range.contains(&(node_count as f64)),
        "--nodes is {node_count}, but --gateway-pool needs from {} to {}",
        range.start(),
        range.end()
    );
    let (nodes, pools) = plan_nodes(&settings, &rand::random::<[u8; 32]>());
    let faucet_key = ed25519::SecretKey::from_seed(&rand::random());
    let mut genesis = create_genesis(
        options,
        LedgerGenesis {
            outputs: Vec::new(),
            pools,
        },
    )?;
    let address = Address::from_key(
        genesis.parameters.ledger.network_id,
        &faucet_key.public_key(),
    );
    genesis.ledger.outputs.push(GenesisOutput::new(
        address.clone(),
        Value::from_coin(FAUCET_OUTPUT_COIN),
        FAUCET_OUTPUT_COUNT,
    ));

    let port_count = nodes.len() * (1 + usize::from(options.is_gateway_pool));
    let mut endpoints = match options.first_port {
        Some(first_port) => allocate_consecutive_endpoints(first_port.get(), port_count)?,
        None => process::allocate_loopback_endpoints(std::iter::repeat_n(0, port_count))?,
    };
    let pool_endpoints = endpoints.split_off(nodes.len());
    for (endpoint, pool_endpoint) in endpoints.iter_mut().zip(pool_endpoints) {
        endpoint.gateway_pool_address = Some(pool_endpoint.address);
    }
    let layout = NetworkLayout {
        directory: &options.directory,
        settings: &settings,
        endpoints: &endpoints,
        is_emulated: options.link_mbit_s.is_some() || options.rtt_ms.is_some(),
    };
    layout.write_genesis(&genesis)?;
    let chain = genesis.build_config()?;
    let mut manifest = DevnetManifest {
        faucet: Faucet {
            address,
            signing_key_file: FAUCET_KEY_FILE.into(),
        },
        nodes: Vec::new(),
    };
    write_signing_key(
        &options.directory.join(FAUCET_KEY_FILE),
        KeyRole::Payment,
        &faucet_key,
    )?;
    for (index, (node, endpoint)) in nodes.iter().zip(&endpoints).enumerate() {
        layout.write_node(&chain, index, &node.keys, &[])?;
        let NodeFiles {
            config_file,
            data_directory,
            ..
        } = NodeFiles::new(Path::new(""), index);
        let (api_url, peer_address) = (endpoint.api_url(), endpoint.address);
        manifest.nodes.push(DevnetNode {
            index,
            api_url,
            peer_address,
            gateway_pool_address: endpoint.gateway_pool_address,
            pid: None,
            config_file,
            data_directory,
        });
    }
    layout.write_gateway_pool()?;
    surge_client::write_json(&options.directory.join(LAYOUT_FILE), &manifest)?;
    Ok(manifest)
}

/// Fails on a port that is in use, because the directory would fix it for good.
fn allocate_consecutive_endpoints(first_port: u16, port_count: usize) -> Result<Vec<Endpoint>> {
    let ports = (first_port..=u16::MAX).take(port_count);
    ensure!(
        ports.len() == port_count,
        "--first-port is {first_port}, which leaves too few ports; the nodes need {port_count}"
    );
    let allocate_endpoint = |port| {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        process::probe_port(address)
            .with_context(|| format!("cannot bind port {port}; choose another --first-port"))?;
        Ok(Endpoint {
            address,
            region: 0,
            gateway_pool_address: None,
        })
    };
    ports.map(allocate_endpoint).collect()
}

/// Pairs each option that sets a number of the genesis with its name and that field.
fn list_genesis_options<'a>(
    options: &DevnetOptions,
    Genesis {
        consensus, lane, ..
    }: &'a mut Genesis,
) -> [(&'static str, Option<u64>, &'a mut u64); 7] {
    [
        (
            "--confirmation-depth",
            options.confirmation_depth,
            &mut consensus.confirmation_depth,
        ),
        (
            "--epoch-length-slots",
            options.epoch_length_slots,
            &mut consensus.epoch_length_slots,
        ),
        (
            "--min-gap-slots",
            options.min_gap_slots,
            &mut consensus.min_gap_slots,
        ),
        (
            "--slots-per-block",
            options.slots_per_block,
            &mut consensus.slots_per_block,
        ),
        (
            "--delta-slots",
            options.delta_slots,
            &mut consensus.delta_slots,
        ),
        (
            "--checkpoint-round-ms",
            options.checkpoint_round_ms,
            &mut consensus.checkpoint_round_ms,
        ),
        (
            "--follow-up-interval-ms",
            options.follow_up_interval_ms,
            &mut lane.follow_up_interval_ms,
        ),
    ]
}

fn create_genesis(options: &DevnetOptions, ledger: LedgerGenesis) -> Result<Genesis> {
    let mut genesis = Genesis::new(
        options.chain_rule.unwrap_or_default(),
        get_unix_time_s(),
        ledger,
    );
    if let Some(min_gap_slots) = options.min_gap_slots {
        genesis.set_min_gap(min_gap_slots);
    }
    let mut names = Vec::new();
    for (name, value, field) in list_genesis_options(options, &mut genesis) {
        *field = value.unwrap_or(*field);
        names.extend(value.map(|_| name));
    }
    genesis
        .build_config()
        .with_context(|| format!("invalid {}", names.join(" or ")))?;
    Ok(genesis)
}

fn open_network(options: &DevnetOptions) -> Result<DevnetManifest> {
    let manifest: DevnetManifest = read_json(&options.directory.join(LAYOUT_FILE))?;
    let config = NodeConfig::load(&NodeFiles::new(&options.directory, 0).config_file)?;
    let mut genesis: Genesis = read_json(&config.genesis_file)?;
    let delay_group = config
        .link_emulation
        .as_ref()
        .and_then(|link| link.delays.first());
    check_unchanged("--nodes", options.node_count, manifest.nodes.len())?;
    check_unchanged(
        "--first-port",
        options.first_port.map(NonZeroU16::get),
        config.peers.listen_address.port(),
    )?;
    ensure!(
        !options.is_gateway_pool || config.gateway_pool.is_some(),
        "the devnet in this directory was created without --gateway-pool; omit --gateway-pool to resume it, or choose another --dir"
    );
    check_unchanged("--chain-rule", options.chain_rule, genesis.chain_rule)?;
    for (name, value, field) in list_genesis_options(options, &mut genesis) {
        check_unchanged(name, value, *field)?;
    }
    check_unchanged(
        "--link-mbit-s",
        options.link_mbit_s,
        config.peers.link_mbit_s,
    )?;
    check_unchanged(
        "--rtt-ms",
        options.rtt_ms,
        delay_group.map_or(0.0, |group| group.delay_ms * 2.0),
    )?;
    Ok(manifest)
}

fn check_unchanged<T: PartialEq + std::fmt::Display>(
    flag: &str,
    requested: Option<T>,
    existing: T,
) -> Result<()> {
    if let Some(requested) = requested {
        ensure!(
            requested == existing,
            "{flag} is {requested}, but the devnet in this directory was created with {existing}; omit {flag} to resume it, or choose another --dir"
        );
    }
    Ok(())
}
