//! Peer messages about ranking block headers.

use minicbor::{CborLen, Decode, Encode};
use surge_consensus::{BlockHash, Header, Height};
use surge_core::ChainPoint;

/// Upper bound on the headers in one [`ChainMessage::Headers`]. The state machine verifies them
/// on its own thread, so a batch must take well under a tick.
pub const MAX_HEADER_BATCH_COUNT: usize = 32;

/// A peer message about ranking block headers.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub enum ChainMessage {
    /// A recent header, flooded before its body is validated.
    #[n(0)]
    Header(#[n(0)] Header),
    /// The tip that the sender has applied and selected.
    #[n(1)]
    Tip(#[n(0)] ChainPoint),
    /// Asks for [`ChainMessage::Tip`].
    #[n(2)]
    GetTip,
    /// Asks for the ancestry of `target` from `from_height` upward. A receiver that does not know
    /// `target` answers with its selected chain.
    #[n(3)]
    GetHeaders {
        #[n(0)]
        from_height: Height,
        #[n(1)]
        target: BlockHash,
    },
    /// Answers [`ChainMessage::GetHeaders`] with consecutive headers, oldest first.
    #[n(4)]
    Headers(#[n(0)] Vec<Header>),
    /// Only peers of wire version 5 send it. It is ignored.
    #[n(5)]
    Live,
    /// The genesis is recent by the sender's clock, but some node has claimed a later time.
    #[n(6)]
    GenesisRefuted,
}

impl surge_core::VersionedMessage for ChainMessage {}
