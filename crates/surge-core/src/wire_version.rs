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
    /// Returns the oldest version that has this message. The node drops the message for
    /// a peer with an older one.
    fn get_min_version(&self) -> WireVersion {
        WireVersion::OLDEST
    }
}
