//! Finds free loopback ports for a network on one machine.

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
    ops::Range,
};

use anyhow::{Context, Result};

use super::Endpoint;

/// Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
const PORT_RANGE: Range<u16> = 10_000..32_000;

/// Returns one endpoint per element of `regions`.
pub fn allocate_loopback_endpoints(regions: impl Iterator<Item = usize>) -> Result<Vec<Endpoint>> {
    // A random start keeps networks that start at the same time from choosing the same ports.
    let first_port = rand::random_range(PORT_RANGE);
    let ports = (first_port..PORT_RANGE.end).chain(PORT_RANGE.start..first_port);
    let mut addresses = ports
        .map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)))
        .filter(|address| TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok());
    let allocate_endpoint = |region| {
        let address = addresses
            .next()
            .with_context(|| format!("too few loopback ports in {PORT_RANGE:?} are free"))?;
        Ok(Endpoint { address, region })
    };
    regions.map(allocate_endpoint).collect()
}
