//! The envelope of all peer messages. Each component defines its own messages.

use minicbor::{CborLen, Decode, Encode};
use surge_core::{VersionedMessage, WireVersion};

use crate::{chain, clock, diffusion, endorsement, finality, peers, sync, votes};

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
    Mempool(#[n(0)] surge_mempool::MempoolMessage),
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

#[cfg(test)]
mod tests {
    use surge_consensus::{Bundle, BundleMarks, ChainRule, QueueReport, testing::TestNetwork};
    use surge_ledger::ProtocolVersion;

    use super::*;
    use crate::diffusion::DiffusionMessage;

    /// A peer of wire version 5 cannot decode the report, and would ban the sender.
    #[test]
    fn bundle_with_a_queue_report_needs_wire_version_6() {
        let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
        for (queue_report, expected) in [
            (None, WireVersion::V5),
            (Some(QueueReport::default()), WireVersion::V6),
        ] {
            let marks = BundleMarks {
                is_urgent: false,
                queue_report,
            };
            let bundle = Bundle::sign_for_version(
                &network.config,
                ProtocolVersion::V5,
                &network.pools[0].keys.node_key,
                0,
                marks,
                vec![network.create_payment(0).bytes().clone()],
            );
            let message = Message::from(DiffusionMessage::Bundle(bundle));
            assert_eq!(message.get_min_version(), expected);
        }
    }

    #[test]
    fn bundle_with_a_plutus_v1_witness_needs_wire_version_6() {
        let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
        let verified = network.create_bundle(0, &[network.create_plutus_v1_mint(0)]);
        let message = Message::from(DiffusionMessage::Bundle(verified.bundle.clone()));
        assert_eq!(message.get_min_version(), WireVersion::V6);
    }
}
