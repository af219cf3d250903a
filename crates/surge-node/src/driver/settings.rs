//! Derives the state machine's settings from the configuration.

use std::{
    collections::BTreeMap,
    net::{SocketAddr, ToSocketAddrs},
};

use surge_core::{ChainPoint, NodeSettings};
use surge_protocol::peers::ConfiguredAddresses;

use crate::{NodeConfig, NodeError, PeerConfig, config::convert_to_bytes_per_s};

pub fn build_settings(node_config: &NodeConfig, addresses: ConfiguredAddresses) -> NodeSettings {
    let config = &node_config.peers;
    NodeSettings {
        link_bytes_per_s: convert_to_bytes_per_s(config.link_mbit_s),
        target_peer_count: config.target_peer_count,
        public_address: addresses.public,
        bootstrap_addresses: addresses.bootstrap,
        relay_addresses: addresses.relays,
        snapshot_threshold: std::time::Duration::from_secs(config.snapshot_threshold_s),
        trusted_checkpoint: (node_config.trusted_checkpoint).map(|trusted| ChainPoint {
            height: trusted.height.get(),
            hash: trusted.hash,
        }),
        trusted_committees: (node_config.trusted_checkpoint).and_then(|trusted| trusted.committees),
        fetches_history: config.fetch_history,
        memory_budget_bytes: node_config
            .memory_budget_mb
            .map(|megabytes| u64::from(megabytes) * 1_000_000),
        core_count: std::thread::available_parallelism().map_or(1, usize::from),
        random_seed: rand::random(),
    }
}

/// Resolves names to all their records. A name that fails to resolve keeps its last records.
#[derive(Default)]
pub struct Resolver {
    records: BTreeMap<String, Vec<SocketAddr>>,
}

impl Resolver {
    /// `local_address` is that of the bound peer socket.
    pub fn resolve_addresses(
        &mut self,
        config: &PeerConfig,
        local_address: SocketAddr,
    ) -> ConfiguredAddresses {
        let mut resolve_names = |names: &[String]| {
            let addresses = names
                .iter()
                .flat_map(|name| self.resolve_name(name, local_address));
            Vec::from_iter(addresses)
        };
        ConfiguredAddresses {
            public: match config.public_address.as_slice() {
                [] => Some(local_address).filter(|address| !address.ip().is_unspecified()),
                names => resolve_names(names).first().copied(),
            },
            bootstrap: resolve_names(&config.bootstrap_addresses),
            relays: resolve_names(&config.relay_addresses),
        }
    }

    /// Like [`Self::resolve_addresses`], but refuses a `config` whose relays are all unusable.
    pub fn resolve_new_config(
        &mut self,
        config: &PeerConfig,
        local_address: SocketAddr,
    ) -> Result<ConfiguredAddresses, NodeError> {
        let addresses = self.resolve_addresses(config, local_address);
        if addresses.relays.is_empty() && !config.relay_addresses.is_empty() {
            return Err(NodeError::NoRelay);
        }
        Ok(addresses)
    }

    fn resolve_name(&mut self, name: &str, local_address: SocketAddr) -> Vec<SocketAddr> {
        let records = self.records.entry(name.to_owned()).or_default();
        match name.to_socket_addrs() {
            Ok(addresses) => {
                *records = addresses
                    .filter(|address| address.is_ipv4() || local_address.is_ipv6())
                    .collect();
                records.sort_unstable();
                if records.is_empty() {
                    tracing::warn!(
                        name,
                        "a name has no IPv4 address, and peers.listen_address is IPv4"
                    );
                }
            }
            Err(error) => tracing::warn!(name, %error, "cannot resolve a name"),
        }
        records.clone()
    }
}
