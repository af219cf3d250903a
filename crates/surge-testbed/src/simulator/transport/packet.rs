//! Packets, their sizes and the addresses of hosts.

use std::net::{Ipv4Addr, SocketAddr};

use smallvec::SmallVec;
use surge_consensus::Timestamp;
use surge_core::{PeerId, Priority};
use surge_protocol::Message;

/// The largest IP packet.
pub const MTU_BYTES: usize = 1_500;
/// The IPv4, UDP and QUIC short headers, and the authentication tag.
pub const PACKET_OVERHEAD_BYTES: usize = 20 + 8 + 6 + 16;
/// The header of a QUIC stream frame.
pub const FRAME_OVERHEAD_BYTES: usize = 7;
pub const ACK_FRAME_BYTES: usize = 9;
/// The size of each of the three flights of a handshake.
pub const HANDSHAKE_PACKET_BYTES: usize = 1_228;

/// Hosts have consecutive /16 prefixes from this address on, so that limits per subnet do not apply.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(11, 0, 0, 1);
const PORT: u16 = 3_001;

/// One IP packet in transit.
pub struct Packet {
    pub arrival_time: Timestamp,
    /// Unique among all hosts, and increasing for each.
    pub sequence: u64,
    pub sender: usize,
    pub size_bytes: usize,
    pub payload: Payload,
}

/// The content of a packet. `peer` is the receiver's id of the connection, `remote_peer` the sender's.
pub enum Payload {
    Dial {
        remote_peer: PeerId,
    },
    Accept {
        peer: PeerId,
        remote_peer: PeerId,
    },
    Finish {
        peer: PeerId,
    },
    Data {
        peer: PeerId,
        frames: Frames,
    },
    /// An acknowledgement or keep-alive without data.
    Ack {
        peer: PeerId,
    },
    Close {
        peer: PeerId,
    },
}

/// The stream data of one packet.
#[derive(Default)]
pub struct Frames {
    /// Whether the packet has bytes of each priority's stream.
    pub has_stream: [bool; Priority::ALL.len()],
    /// The messages whose last byte is in the packet.
    pub messages: SmallVec<[SizedMessage; 1]>,
}

/// A message that travels by reference, with the size of its framed encoding.
pub struct SizedMessage {
    pub priority: Priority,
    pub size_bytes: usize,
    /// [`Message::kind`], which is cheapest to read while the sender has the message in its cache.
    pub kind: &'static str,
    pub message: Box<Message>,
}

impl SizedMessage {
    pub fn new(priority: Priority, message: Message) -> Self {
        let encoded_bytes = minicbor::len(&message);
        assert!(
            encoded_bytes <= surge_core::MAX_MESSAGE_BYTES,
            "a {} message of {encoded_bytes} bytes exceeds MAX_MESSAGE_BYTES",
            message.kind()
        );
        let prefix_bytes = match encoded_bytes {
            ..64 => 1,
            64..16_384 => 2,
            _ => 4,
        };
        Self {
            priority,
            size_bytes: prefix_bytes + encoded_bytes,
            kind: message.kind(),
            message: Box::new(message),
        }
    }
}

/// Returns the virtual address of a host. No socket is ever opened to it.
pub fn get_address(node: usize) -> SocketAddr {
    (
        Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + ((node as u32) << 16)),
        PORT,
    )
        .into()
}

/// Inverts [`get_address`].
pub fn find_node(address: SocketAddr, node_count: usize) -> Option<usize> {
    let SocketAddr::V4(ipv4_address) = address else {
        return None;
    };
    let node = (ipv4_address
        .ip()
        .to_bits()
        .checked_sub(FIRST_ADDRESS.to_bits())?
        >> 16) as usize;
    (node < node_count && get_address(node) == address).then_some(node)
}
