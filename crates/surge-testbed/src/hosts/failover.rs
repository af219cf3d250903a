//! Runs the [`Election`] over UDP, and applies its result to the clients.

use std::net::{SocketAddr, UdpSocket};

use anyhow::{Context, Result};

use super::{HostList, election::Election, shard::ShardMap};
use crate::{client::Client, driver::RunClock, process::get_listen_address, record::RunTime};

const FORMAT_VERSION: u8 = 1;
const MAX_DATAGRAM_BYTES: usize = 32;
/// Upper bound on the datagrams that one tick reads.
const MAX_DATAGRAM_COUNT: usize = 8_192;

/// One host's part in the elections of its sender groups.
pub(super) struct Failover {
    election: Election,
    socket: UdpSocket,
    /// By host.
    addresses: Vec<SocketAddr>,
    clock: RunClock,
}

impl Failover {
    pub fn bind(hosts: &HostList, map: ShardMap, host: usize, clock: RunClock) -> Result<Self> {
        let addresses = hosts.resolve_heartbeat_addresses()?;
        let address = get_listen_address(addresses[host]);
        let socket = UdpSocket::bind(address).with_context(|| {
            format!("cannot bind the UDP address {address}; change this host's heartbeat_port")
        })?;
        socket.set_nonblocking(true)?;
        Ok(Self {
            election: Election::new(map, host),
            socket,
            addresses,
            clock,
        })
    }

    /// Exchanges heartbeats, and tells `client` which rows to send. Call it every second.
    pub fn handle_tick(&mut self, client: &mut Client) -> Result<()> {
        let now = self.clock.now();
        let header = (FORMAT_VERSION, self.clock.start_time_s);
        let is_serving = |node| client.is_node_serving(node, now);
        for (host, heartbeat) in self.election.handle_tick(now, is_serving) {
            let datagram = postcard::to_stdvec(&(header, heartbeat))?;
            if let Err(error) = self.socket.send_to(&datagram, self.addresses[host]) {
                tracing::debug!(host, %error, "a heartbeat was not sent");
            }
        }
        self.receive_heartbeats(now, header);
        let roles = self.election.iter_roles(now);
        let active_nodes = roles.filter_map(|(node, is_sender)| is_sender.then_some(node));
        client.active_entry_nodes = Some(active_nodes.collect());
        Ok(())
    }

    fn receive_heartbeats(&mut self, now: RunTime, expected_header: (u8, u64)) {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        for _ in 0..MAX_DATAGRAM_COUNT {
            let Ok(length) = self.socket.recv(&mut buffer) else {
                return;
            };
            if let Ok((header, heartbeat)) = postcard::from_bytes(&buffer[..length])
                && expected_header == header
            {
                self.election.handle_heartbeat(now, heartbeat);
            }
        }
    }
}
