//! Versions of the peer messages. They are independent of the chain's protocol version.

use std::fmt;

/// A version of the wire format. Peers agree on the newest that both speak in the handshake.
/// Each version extends the previous one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WireVersion(pub u16);

impl WireVersion {
    pub const V5: Self = Self(5);
    pub const V6: Self = Self(6);
    /// The version of the previous release, which a rolling restart needs.
    pub const OLDEST: Self = Self::V5;
    pub const LATEST: Self = Self::V6;

    /// Iterates over the versions that this software speaks, oldest first.
    pub fn iter_supported() -> impl DoubleEndedIterator<Item = Self> {
        (Self::OLDEST.0..=Self::LATEST.0).map(Self)
    }
}

impl fmt::Display for WireVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The messages of one component.
pub trait VersionedMessage {
    /// Returns the oldest version that has this message. [`crate::Effects::send`] drops the message
    /// for a peer with an older one.
    fn get_min_version(&self) -> WireVersion {
        WireVersion::OLDEST
    }
}

#[cfg(test)]
mod tests {
    use surge_consensus::{Bundle, BundleMarks, ChainRule, QueueReport, testing::TestNetwork};
    use surge_ledger::ProtocolVersion;

    use super::*;
    use crate::{Message, diffusion::DiffusionMessage};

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
