//! Identifiers and units.

use std::fmt;

use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};
use surge_crypto::{Hash28, Hash32, define_hash};

/// A slot number, counted from the start of the chain.
pub type Slot = u64;
/// An epoch number, counted from the start of the chain.
pub type Epoch = u64;
/// An amount of the native currency, in lovelace.
pub type Coin = u64;

/// Maps slots to the POSIX times that Plutus scripts see.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct SlotSchedule {
    /// The start of slot 0.
    pub start_time_ms: u64,
    pub slot_length_ms: u64,
}

define_hash!(
    /// The hash of a transaction body, exactly as it was received.
    TransactionId,
    Hash32
);

define_hash!(
    /// The hash of a pool's cold verification key.
    PoolId,
    Hash28
);

impl PoolId {
    /// Parses the hexadecimal form or the bech32 form, `pool1…`.
    pub fn parse_text(text: &str) -> Result<Self, String> {
        let id = match bech32::decode(text) {
            Ok((prefix, bytes)) if prefix.to_lowercase() == "pool" => bytes[..].try_into().ok(),
            _ => text.parse().ok(),
        };
        id.ok_or_else(|| format!("invalid pool id `{text}`: expected 56 hexadecimal digits, or bech32 with the prefix `pool`"))
    }
}

/// Identifies one output of one transaction.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Encode,
    Decode,
    CborLen,
    Serialize,
    Deserialize,
)]
pub struct OutputReference {
    #[n(0)]
    pub transaction_id: TransactionId,
    #[n(1)]
    pub index: u16,
}

impl TransactionId {
    /// Returns the reference to this transaction's output at `index`.
    pub fn get_output_reference(self, index: u16) -> OutputReference {
        OutputReference {
            transaction_id: self,
            index,
        }
    }

    /// Pairs this transaction's `outputs` with their references.
    pub(crate) fn enumerate_outputs<T>(
        self,
        outputs: impl IntoIterator<Item = T>,
    ) -> impl Iterator<Item = (OutputReference, T)> {
        self.enumerate_outputs_from(0, outputs)
    }

    /// Like [`Self::enumerate_outputs`], for `outputs` that start at `first_index`.
    pub(crate) fn enumerate_outputs_from<T>(
        self,
        first_index: u16,
        outputs: impl IntoIterator<Item = T>,
    ) -> impl Iterator<Item = (OutputReference, T)> {
        (first_index..=u16::MAX)
            .map(move |index| self.get_output_reference(index))
            .zip(outputs)
    }
}

impl fmt::Display for OutputReference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}#{}", self.transaction_id, self.index)
    }
}
