//! Derives the state machine's settings from the configuration.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
};

use surge_protocol::{NodeSettings, chain::ChainPoint};

use crate::{NodeConfig, NodeError, config::convert_to_bytes_per_s};

/// Resolves the host names of `node_config`. `local_address` is that of the bound peer socket.
pub fn build_settings(
    node_config: &NodeConfig,
    local_address: SocketAddr,
) -> Result<NodeSettings, NodeError> {
    let config = &node_config.peers;
    let public_address = match &config.public_address {
        Some(address) => Some(resolve_address(address, local_address)?),
        None => Some(local_address).filter(|address| !address.ip().is_unspecified()),
    };
    let mut bootstrap_addresses = Vec::new();
    let mut last_error = None;
    for address in &config.bootstrap_addresses {
        match resolve_address(address, local_address) {
            Ok(address) => bootstrap_addresses.push(address),
            Err(error) => {
                tracing::warn!(%error, "skipping a bootstrap address");
                last_error = Some(error);
            }
        }
    }
    // One retired bootstrap host must not prevent a restart.
    if let Some(error) = last_error.filter(|_| bootstrap_addresses.is_empty()) {
        return Err(error);
    }
    Ok(NodeSettings {
        link_bytes_per_s: convert_to_bytes_per_s(config.link_mbit_s),
        target_peer_count: config.target_peer_count,
        public_address,
        bootstrap_addresses,
        relay_addresses: (config.relay_addresses.iter())
            .map(|address| resolve_address(address, local_address))
            .collect::<Result<_, _>>()?,
        snapshot_threshold: std::time::Duration::from_secs(config.snapshot_threshold_s),
        trusted_checkpoint: (node_config.trusted_checkpoint).map(|trusted| ChainPoint {
            height: trusted.height.get(),
            hash: trusted.hash,
        }),
        memory_budget_bytes: node_config
            .memory_budget_mb
            .map(|megabytes| u64::from(megabytes) * 1_000_000),
        random_seed: rand::random(),
    })
}

fn resolve_address(address: &str, local_address: SocketAddr) -> Result<SocketAddr, NodeError> {
    let resolved = address.to_socket_addrs().and_then(|mut candidates| {
        candidates
            .find(|candidate| candidate.is_ipv4() || local_address.is_ipv6())
            .ok_or_else(|| {
                io::Error::other("it has no IPv4 address, and peers.listen_address is IPv4")
            })
    });
    resolved.map_err(|cause| NodeError::Resolve {
        address: address.into(),
        cause,
    })
}
