//! `surge genesis` and `surge config`.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use surge_api::ApiConfig;
use surge_client::write_json;
use surge_consensus::{ChainRule, Genesis, NodeKeys};
use surge_crypto::ed25519;
use surge_ledger::{Address, Coin, GenesisOutput, LedgerGenesis, Value};
use surge_node::{
    NodeConfig, PRIVATE_FILE_MODE, PUBLIC_FILE_MODE, PeerConfig, check_setup, create_file,
    read_keys,
};
use surge_runtime::clock::get_unix_time_s;

use super::kes::KesOptions;
use super::key::NetworkOption;
use super::parse_assignment;
use super::pool_files::{
    NODE_KEYS_FILE, PoolDirectory, check_absent, create_json, read_genesis_pool,
};

#[derive(clap::Args)]
pub struct GenesisCommand {
    /// A pool's `pool.json` and its initial stake. Repeat it for each pool.
    #[arg(long, required = true, value_name = "FILE=LOVELACE", value_parser = parse_assignment::<PathBuf>)]
    pool: Vec<(PathBuf, Coin)>,
    /// An initial output. Repeat it for each output.
    #[arg(long, required = true, value_name = "ADDRESS=LOVELACE", value_parser = parse_assignment::<Address>)]
    fund: Vec<(Address, Coin)>,
    /// The start of slot 0, in Unix seconds [default: now].
    #[arg(long, value_name = "SECONDS")]
    start_time_s: Option<u64>,
    /// cip164 or pipelined.
    #[arg(long, value_name = "RULE", default_value_t)]
    chain_rule: ChainRule,
    #[command(flatten)]
    network: NetworkOption,
    /// The file to create. Edit any other parameter in it before distributing it.
    #[arg(long, value_name = "FILE", default_value = "genesis.json")]
    output: PathBuf,
}

impl GenesisCommand {
    pub fn run(self) -> Result<()> {
        check_absent(&self.output)?;
        let network_id = self.network.network_id;
        let mut ledger = LedgerGenesis::default();
        for (path, stake) in self.pool {
            ledger.pools.push(read_genesis_pool(&path, stake)?);
        }
        for (address, coin) in self.fund {
            ensure!(
                address.network_id() == network_id,
                "{address} does not have --network-id {network_id}"
            );
            ledger
                .outputs
                .push(GenesisOutput::new(address, Value::from_coin(coin), 1));
        }
        let mut genesis = Genesis::new(
            self.chain_rule,
            self.start_time_s.unwrap_or_else(get_unix_time_s),
            ledger,
        );
        genesis.parameters.ledger.network_id = network_id;
        genesis.build()?;
        create_json(&self.output, &genesis, PUBLIC_FILE_MODE)
    }
}

#[derive(clap::Args)]
pub struct ConfigCommand {
    /// The node's directory. Unless it holds a pool's `keys.json`, the node is a relay.
    #[arg(long)]
    dir: PathBuf,
    /// The chain's genesis file, which is copied into the directory.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// A node from which peer discovery starts. Repeat it for several.
    #[arg(long, value_name = "HOST:PORT")]
    bootstrap: Vec<String>,
    /// A relay of this producer, which then contacts no other node. Repeat it for several.
    #[arg(long, value_name = "HOST:PORT", conflicts_with_all = ["bootstrap", "public_address"])]
    relay: Vec<String>,
    /// The UDP address for peer traffic.
    #[arg(long, value_name = "IP:PORT", default_value_t = PeerConfig::default().listen_address)]
    listen_address: SocketAddr,
    /// The address at which other nodes reach this one, if it differs from --listen-address.
    #[arg(long, value_name = "HOST:PORT")]
    public_address: Option<String>,
    /// The TCP address of the HTTP API.
    #[arg(long, value_name = "IP:PORT", default_value_t = ApiConfig::default().listen_address)]
    api_address: SocketAddr,
}

impl ConfigCommand {
    pub fn run(self) -> Result<()> {
        let config_file = self.dir.join("config.toml");
        check_absent(&config_file)?;
        let genesis: Genesis = surge_node::read_json(&self.genesis)?;
        let config = NodeConfig {
            genesis_file: "genesis.json".into(),
            keys_file: NODE_KEYS_FILE.into(),
            data_directory: "data".into(),
            retained_block_count: None,
            memory_budget_mb: None,
            signing_record_file: None,
            trusted_checkpoint: None,
            peers: PeerConfig {
                listen_address: self.listen_address,
                public_address: self.public_address,
                bootstrap_addresses: self.bootstrap,
                relay_addresses: self.relay,
                ..PeerConfig::default()
            },
            api: ApiConfig::new(self.api_address),
            gateway_pool: None,
            link_emulation: None,
        };
        let (chain, _) = genesis
            .build()
            .with_context(|| self.genesis.display().to_string())?;
        check_setup(&config_file, &config, &chain)?;
        let genesis_file = self.dir.join(&config.genesis_file);
        if genesis_file.exists() {
            let existing: Genesis = surge_node::read_json(&genesis_file)?;
            ensure!(
                serde_json::to_vec(&existing)? == serde_json::to_vec(&genesis)?,
                "{} already exists, and differs from {}; move it away, or choose another --dir",
                genesis_file.display(),
                self.genesis.display()
            );
        }
        let keys_file = self.dir.join(&config.keys_file);
        if keys_file.exists() && read_keys(&keys_file)?.pool.is_some() {
            let options = KesOptions {
                pool: PoolDirectory {
                    dir: self.dir.clone(),
                },
                genesis: self.genesis,
            };
            options.renew_initial_key()?;
        }
        surge_storage::create_directory_tree(&self.dir)
            .with_context(|| format!("cannot create {}", self.dir.display()))?;
        write_json(&genesis_file, &genesis)?;
        if !keys_file.exists() {
            let node_key = ed25519::SecretKey::from_seed(&rand::random());
            create_json(
                &keys_file,
                &NodeKeys {
                    node_key,
                    pool: None,
                },
                PRIVATE_FILE_MODE,
            )?;
            eprintln!("Created the key of a relay in {}.", keys_file.display());
        }
        create_file(
            &config_file,
            toml::to_string(&config)?.as_bytes(),
            PUBLIC_FILE_MODE,
        )?;
        eprintln!(
            "Start the node with: surge node --config {}",
            config_file.display()
        );
        Ok(())
    }
}
