//! The stored form of a state.

use std::sync::Arc;

use minicbor::{CborLen, Decode, Encode};
use surge_crypto::Hash32;

use super::LedgerState;
use crate::stake::StakeState;
use crate::{Coin, Output, OutputReference, StateError};

const SUMMARY_VERSION: u32 = 1;

/// Everything in a [`LedgerState`] except the UTxO set, which is stored entry by entry.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub struct LedgerSummary {
    #[n(0)]
    version: u32,
    #[n(1)]
    state_hash: Hash32,
    #[n(2)]
    fees: Coin,
    #[n(3)]
    stake: StakeState,
}

impl LedgerState {
    /// Returns the summary, in constant time.
    pub fn get_summary(&self) -> LedgerSummary {
        LedgerSummary {
            version: SUMMARY_VERSION,
            state_hash: self.state_hash(),
            fees: self.fees,
            stake: StakeState::clone(&self.stake),
        }
    }

    /// Rebuilds a state from its summary and its unspent outputs, and checks its hash. It is slow
    /// unless `outputs` is in ascending order of reference.
    pub fn restore(
        summary: LedgerSummary,
        outputs: impl Iterator<Item = (OutputReference, Output)>,
    ) -> Result<Self, StateError> {
        if summary.version != SUMMARY_VERSION {
            return Err(StateError::UnsupportedVersion {
                actual: summary.version,
                expected: SUMMARY_VERSION,
            });
        }
        let state = Self {
            fees: summary.fees,
            stake: Arc::new(summary.stake),
            ..Self::from_sorted_outputs(outputs)
        };
        match state.state_hash() {
            actual if actual == summary.state_hash => Ok(state),
            actual => Err(StateError::HashMismatch {
                actual,
                expected: summary.state_hash,
            }),
        }
    }
}
