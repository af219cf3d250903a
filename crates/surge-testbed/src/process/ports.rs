//! Finds free loopback ports for a network on one machine.

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
    ops::Range,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;

use super::Endpoint;

/// Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
const PORT_RANGE: Range<u16> = 10_000..32_000;
const BLOCK_PORT_COUNT: u16 = 20;

/// Holds the first port of each allocated block until this process ends, so that no other network
/// takes the port of a node that has not started yet or is restarting.
static RESERVATIONS: Mutex<Vec<UdpSocket>> = Mutex::new(Vec::new());

/// Returns one endpoint per element of `regions`.
pub fn allocate_loopback_endpoints(regions: impl Iterator<Item = usize>) -> Result<Vec<Endpoint>> {
    // A random start makes it unlikely to take the ports of a stopped devnet.
    let first_port = rand::random_range(PORT_RANGE) / BLOCK_PORT_COUNT * BLOCK_PORT_COUNT;
    let mut addresses = (first_port..PORT_RANGE.end)
        .chain(PORT_RANGE.start..first_port)
        .step_by(BLOCK_PORT_COUNT.into())
        .filter_map(reserve_block)
        .flatten()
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

/// Returns the other ports of the block at `first_port`, unless it is already reserved.
fn reserve_block(first_port: u16) -> Option<Range<u16>> {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, first_port)).ok()?;
    RESERVATIONS.lock().push(socket);
    Some(first_port + 1..first_port + BLOCK_PORT_COUNT)
}
