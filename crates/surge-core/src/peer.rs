//! Connections to peers, and the priorities of their messages.

use std::{net::SocketAddr, time::Duration};

use minicbor::{CborLen, Decode, Encode};
use surge_crypto::ed25519;

use crate::WireVersion;

/// Identifies one connection. A driver never reuses a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub u64);

/// What the transport knows about an authenticated connection.
#[derive(Clone, Debug)]
pub struct PeerInfo {
    /// The node key that the peer proved in the handshake.
    pub identity: ed25519::PublicKey,
    pub address: SocketAddr,
    /// Whether this node dialed the connection.
    pub is_outbound: bool,
    /// Round-trip time measured in the handshake.
    pub round_trip_time: Duration,
    /// The newest version that both nodes speak.
    pub wire_version: WireVersion,
}

/// Upper bound on the encoding of one message.
pub const MAX_MESSAGE_BYTES: usize = 1 << 20;

/// Uplink priority, highest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, CborLen)]
#[cbor(index_only)]
pub enum Priority {
    /// Headers, announcements, offers and requests.
    #[n(0)]
    Control,
    /// Ranking block bodies.
    #[n(1)]
    Block,
    /// Votes and certificates.
    #[n(2)]
    Vote,
    /// Data of EBs that a recent ranking block commits.
    #[n(3)]
    Committed,
    #[n(4)]
    Certified,
    #[n(5)]
    Uncertified,
    /// Bundles that no EB references yet.
    #[n(6)]
    Unreferenced,
    /// Old blocks, for a node that catches up.
    #[n(7)]
    History,
}

impl Priority {
    pub const ALL: [Self; 8] = [
        Self::Control,
        Self::Block,
        Self::Vote,
        Self::Committed,
        Self::Certified,
        Self::Uncertified,
        Self::Unreferenced,
        Self::History,
    ];

    /// Returns whether the messages of this stream yield to headers, announcements and votes.
    pub fn is_bulk(self) -> bool {
        self > Self::Vote
    }
}
