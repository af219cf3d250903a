//! Finds free loopback ports for a network on one machine.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    ops::Range,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::net::TcpSocket;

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
        .filter(|address| probe_port(*address).is_ok());
    let allocate_endpoint = |region| {
        let address = addresses
            .next()
            .with_context(|| format!("too few loopback ports in {PORT_RANGE:?} are free"))?;
        Ok(Endpoint {
            address,
            region,
            gateway_pool_address: None,
        })
    };
    regions.map(allocate_endpoint).collect()
}

/// Returns the other ports of the block at `first_port`, unless it is already reserved.
fn reserve_block(first_port: u16) -> Option<Range<u16>> {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, first_port)).ok()?;
    RESERVATIONS.lock().push(socket);
    Some(first_port + 1..first_port + BLOCK_PORT_COUNT)
}

/// Fails if a node could not bind `address` for both TCP and UDP.
pub(crate) fn probe_port(address: SocketAddr) -> io::Result<()> {
    bind_tcp_probe(address)?;
    UdpSocket::bind(address).map(drop)
}

/// The socket does not listen. A child process that another thread is starting holds a copy until
/// its `exec`, and a listening copy would keep the port in use.
fn bind_tcp_probe(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn an_open_probe_does_not_block_a_listener_but_detects_one() {
        let address = allocate_loopback_endpoints(0..1).unwrap()[0].address;
        let _probe = bind_tcp_probe(address).unwrap();
        let _listener = TcpListener::bind(address).unwrap();
        assert_eq!(
            probe_port(address).unwrap_err().kind(),
            io::ErrorKind::AddrInUse
        );
    }
}
