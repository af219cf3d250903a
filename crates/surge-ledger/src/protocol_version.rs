//! Versions of the rules that decide validity.

use std::fmt;

use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::Rules;

/// A version of the validity rules. Each epoch has one, and its blocks keep those rules forever.
///
/// It may exceed [`ProtocolVersion::LATEST`], because a chain can activate a version that this
/// software does not implement. It is unrelated to `LedgerParameters::protocol_version`, which is
/// Cardano's.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    Encode,
    Decode,
    CborLen,
)]
#[serde(transparent)]
#[cbor(transparent)]
pub struct ProtocolVersion(#[n(0)] pub u16);

impl ProtocolVersion {
    pub const V1: Self = Self(1);
    pub const V2: Self = Self(2);
    pub const V3: Self = Self(3);
    pub const V4: Self = Self(4);
    pub const V5: Self = Self(5);
    /// The newest version that this software implements. A new genesis starts at it.
    pub const LATEST: Self = Self::V5;

    pub fn rules(self) -> Rules {
        Rules::for_version(self)
    }

    /// Iterates over the versions that this software implements, oldest first.
    pub fn iter_supported() -> impl DoubleEndedIterator<Item = Self> {
        (Self::V1.0..=Self::LATEST.0).map(Self)
    }

    /// Returns the result of the newest version under which the decoder `attempt` succeeds, or else
    /// the error under the newest version. Only version 1 has other decoding rules.
    pub(crate) fn try_each<T, E>(attempt: impl Fn(Self) -> Result<T, E>) -> Result<T, E> {
        attempt(Self::LATEST).or_else(|error| attempt(Self::V1).or(Err(error)))
    }

    pub fn is_supported(self) -> bool {
        (Self::V1..=Self::LATEST).contains(&self)
    }

    /// Returns the version that an encoding without one has.
    pub fn get_implicit() -> Self {
        Self::V1
    }

    /// Returns whether encodings omit this version. Hashes of version 1 do not cover it.
    pub fn is_implicit(&self) -> bool {
        *self == Self::get_implicit()
    }
}

impl fmt::Display for ProtocolVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
