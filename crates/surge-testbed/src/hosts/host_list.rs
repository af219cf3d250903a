//! The host list: CSV with the column `address`, and optionally `region`, `node_count`,
//! `first_port` and `heartbeat_port`. Hosts and their nodes are numbered in the order of the lines.
//!
//! The list replaces the scenario's `node_count`. With `region`, it also replaces `region_weights`,
//! and stake is shuffled among the nodes. A node uses one port, for UDP and TCP.

use std::{
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    num::{NonZeroU8, NonZeroU16},
    ops::Range,
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use serde::Deserialize;

use crate::csv_input::read_rows;

const DEFAULT_FIRST_PORT: u16 = 3001;
const DEFAULT_HEARTBEAT_PORT: u16 = 3000;

#[derive(Clone, Debug, Deserialize)]
struct Host {
    /// A host name or an IPv4 address.
    address: String,
    /// If no host has one, the scenario assigns the regions, as it does on one machine.
    region: Option<usize>,
    node_count: Option<NonZeroU8>,
    /// Each node uses one port: UDP for its peers and TCP for its API.
    first_port: Option<u16>,
    /// The UDP port of the load process.
    heartbeat_port: Option<NonZeroU16>,
}

impl Host {
    fn node_count(&self) -> usize {
        self.node_count.map_or(1, NonZeroU8::get).into()
    }

    fn resolve_ip(&self) -> Result<IpAddr> {
        let addresses = (self.address.as_str(), 0).to_socket_addrs()?;
        addresses
            .map(|address| address.ip())
            .find(IpAddr::is_ipv4)
            .context("it has no IPv4 address")
    }

    fn resolve_node_addresses(&self) -> Result<Vec<SocketAddr>> {
        let ip = self.resolve_ip()?;
        let first_port = self.first_port.unwrap_or(DEFAULT_FIRST_PORT);
        let ports = first_port..=u16::MAX;
        ensure!(
            first_port > 0 && ports.len() >= self.node_count(),
            "first_port {first_port} leaves no valid port for {} nodes",
            self.node_count()
        );
        Ok(ports
            .take(self.node_count())
            .map(|port| (ip, port).into())
            .collect())
    }
}

/// The machines of a run.
#[derive(Clone, Debug)]
pub struct HostList(Vec<Host>);

impl HostList {
    /// Reads the file at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        let mut hosts: Vec<Host> = Vec::new();
        read_rows(
            path,
            &["address"],
            &["region", "node_count", "first_port", "heartbeat_port"],
            |host| {
                hosts.push(host);
                Ok(())
            },
        )
        .with_context(|| format!("invalid host list {}", path.display()))?;
        ensure!(
            !hosts.is_empty(),
            "the host list {} has no host",
            path.display()
        );
        ensure!(
            hosts.iter().map(|host| host.region.is_some()).all_equal(),
            "the host list {} must give a region for every host or for none",
            path.display()
        );
        Ok(Self(hosts))
    }

    /// The number of hosts.
    pub fn host_count(&self) -> usize {
        self.0.len()
    }

    /// Returns the indexes of the nodes on one host.
    pub fn get_nodes(&self, host_index: usize) -> Result<Range<usize>> {
        let last_index = self.0.len() - 1;
        ensure!(
            host_index <= last_index,
            "the host index is {host_index}, but must be from 0 to {last_index}"
        );
        let first_node = self.0[..host_index].iter().map(Host::node_count).sum();
        Ok(first_node..first_node + self.0[host_index].node_count())
    }

    /// Returns the index of each node's host.
    pub fn list_node_hosts(&self) -> Vec<usize> {
        let hosts = self.0.iter().enumerate();
        hosts
            .flat_map(|(index, host)| std::iter::repeat_n(index, host.node_count()))
            .collect()
    }

    pub(super) fn list_node_regions(&self) -> Vec<usize> {
        self.list_node_hosts()
            .into_iter()
            .filter_map(|index| self.0[index].region)
            .collect()
    }

    pub(super) fn resolve_heartbeat_addresses(&self) -> Result<Vec<SocketAddr>> {
        let resolve_host = |host: &Host| {
            let port = host
                .heartbeat_port
                .map_or(DEFAULT_HEARTBEAT_PORT, NonZeroU16::get);
            Ok((host.resolve_ip()?, port).into())
        };
        self.0.iter().map(resolve_host).collect()
    }

    pub(super) fn resolve_node_addresses(&self) -> Result<Vec<SocketAddr>> {
        let resolve_host = |host: &Host| {
            host.resolve_node_addresses()
                .with_context(|| format!("cannot use the host {}", host.address))
        };
        let addresses = self
            .0
            .iter()
            .map(resolve_host)
            .collect::<Result<Vec<_>>>()?
            .concat();
        if let Some(address) = addresses.iter().duplicates().next() {
            bail!(
                "two nodes of the host list have the address {address}; change one host's first_port"
            );
        }
        Ok(addresses)
    }
}
