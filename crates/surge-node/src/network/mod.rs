//! Authenticated, prioritized message streams to peers, over one UDP socket.
//!
//! [`Transport`] drives QUIC and [`emulation`] models a wide-area link. Neither owns a socket, and
//! both take the time as an argument. [`socket_loop`] runs them on one thread. The transport carries
//! encoded messages and does not know their content.

mod congestion;
mod connection;
mod emulation;
mod ingress;
mod quic;
mod rate_limiter;
mod send_queue;
mod socket_loop;
#[cfg(test)]
mod tests;
pub mod tls;
mod transport;
mod udp;

use std::net::{IpAddr, SocketAddr};

use bytes::{Bytes, BytesMut};
use surge_core::{PeerId, PeerInfo, Priority};

pub use emulation::read_optional_json;
pub use ingress::IngressPermit;
pub use socket_loop::Network;
pub use transport::Transport;
pub use udp::PeerSocket;

/// A request to the transport. One that names a closed connection is ignored.
#[derive(Debug)]
pub enum Command {
    Connect(SocketAddr),
    Send {
        peer: PeerId,
        priority: Priority,
        message: Bytes,
    },
    /// Closes the connection after delivering its queued [`Priority::Control`] messages.
    Disconnect {
        peer: PeerId,
        reason: String,
    },
}

/// What the transport reports.
#[derive(Debug)]
pub enum NetworkEvent {
    Connected(PeerId, PeerInfo),
    Disconnected(PeerId),
    ConnectFailed(SocketAddr),
    /// Precedes the `ConnectFailed` of a node with another genesis or wire version.
    Incompatible(SocketAddr),
    /// Drop `permit` once the message is processed.
    Message {
        peer: PeerId,
        message: Bytes,
        priority: Priority,
        permit: IngressPermit,
    },
}

/// A UDP datagram, with the address of the remote end.
#[derive(Debug)]
struct Datagram {
    address: SocketAddr,
    /// The local end's address. A reply must come from the one that was dialed.
    local_ip: Option<IpAddr>,
    payload: BytesMut,
}

impl Datagram {
    /// The size with IP and UDP headers.
    fn ip_bytes(&self) -> u64 {
        let header_bytes = if self.address.ip().to_canonical().is_ipv4() {
            28
        } else {
            48
        };
        self.payload.len() as u64 + header_bytes
    }
}
