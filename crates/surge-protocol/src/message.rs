//! The envelope of all peer messages. Each component defines its own messages.

use minicbor::{CborLen, Decode, Encode};

use crate::{
    VersionedMessage, WireVersion, chain, clock, diffusion, endorsement, finality, mempool, peers,
    sync, votes,
};

/// Upper bound on the encoding of one [`Message`].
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
}

/// A message between two peers.
#[derive(Clone, Debug, Encode, Decode, CborLen, derive_more::From)]
#[allow(
    clippy::large_enum_variant,
    reason = "a box would allocate for every vote"
)]
pub enum Message {
    #[n(0)]
    Peers(#[n(0)] peers::PeerMessage),
    #[n(1)]
    Chain(#[n(0)] chain::ChainMessage),
    #[n(2)]
    Endorsement(#[n(0)] endorsement::EndorsementMessage),
    #[n(3)]
    Diffusion(#[n(0)] diffusion::DiffusionMessage),
    #[n(4)]
    Votes(#[n(0)] votes::VoteMessage),
    #[n(5)]
    Finality(#[n(0)] finality::FinalityMessage),
    #[n(6)]
    Mempool(#[n(0)] mempool::MempoolMessage),
    #[n(7)]
    Clock(#[n(0)] clock::ClockMessage),
    #[n(8)]
    Sync(#[n(0)] sync::SyncMessage),
}

impl VersionedMessage for Message {
    fn get_min_version(&self) -> WireVersion {
        match self {
            Self::Peers(message) => message.get_min_version(),
            Self::Clock(message) => message.get_min_version(),
            Self::Chain(message) => message.get_min_version(),
            Self::Endorsement(message) => message.get_min_version(),
            Self::Diffusion(message) => message.get_min_version(),
            Self::Votes(message) => message.get_min_version(),
            Self::Finality(message) => message.get_min_version(),
            Self::Sync(message) => message.get_min_version(),
            Self::Mempool(message) => message.get_min_version(),
        }
    }
}

impl Message {
    /// Returns the link bytes of a message that carries no requestable item, and 0 for any other.
    pub(crate) fn count_control_bytes(&self) -> u64 {
        match self {
            Self::Diffusion(message) if message.is_data() => 0,
            Self::Diffusion(diffusion::DiffusionMessage::SendTime(_)) => minicbor::len(self) as u64,
            _ => minicbor::len(self) as u64 + crate::requests::PACKET_OVERHEAD_BYTES,
        }
    }

    /// Label under which metrics and reports count this message's bytes.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Peers(_) | Self::Clock(_) => "peers",
            Self::Chain(_) | Self::Sync(_) => "header",
            Self::Endorsement(_) => "announcement",
            Self::Diffusion(message) => message.kind(),
            Self::Votes(_) => "vote",
            Self::Finality(_) => "checkpoint",
            Self::Mempool(_) => "forward",
        }
    }
}
