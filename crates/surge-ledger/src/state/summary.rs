//! The stored form of a state.

use std::sync::Arc;

use minicbor::{CborLen, Decode, Encode};
use surge_crypto::{Hash32, LatticeHash};

use super::diff::{OutputTotals, encode_entry};
use super::flat::FlatUtxo;
use super::output_map::sort_updates;
use super::utxo::{UPDATES_PER_STEP, UtxoSet};
use super::{LedgerState, OutputTable};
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

/// The UTxO set from which [`LedgerState::restore`] rebuilds a state.
pub struct OutputSet {
    flat: FlatUtxo,
    hash: LatticeHash,
}

impl OutputSet {
    /// Reads no output. `hash` is what [`LedgerState::utxo_hash`] returned for the stored state.
    pub fn from_table(table: Arc<dyn OutputTable>, hash: LatticeHash) -> Self {
        Self {
            flat: FlatUtxo::from_table(table),
            hash,
        }
    }

    /// Reads every output of `table` to compute its hash, and keeps none in memory.
    pub fn hash_table(table: Arc<dyn OutputTable>) -> Self {
        let unhashed = Self::from_table(table.clone(), LatticeHash::default());
        Self::from_table(
            table,
            LedgerState::from_output_set(unhashed).compute_utxo_hash(),
        )
    }
}

impl<I: Iterator<Item = (OutputReference, Output)>> From<I> for OutputSet {
    /// Hashes `outputs` and keeps them in memory. It is slow unless they are in ascending order.
    fn from(outputs: I) -> Self {
        let mut flat = FlatUtxo::default();
        let mut totals = OutputTotals::default();
        let mut outputs = outputs.peekable();
        while outputs.peek().is_some() {
            let step = Vec::from_iter(outputs.by_ref().take(UPDATES_PER_STEP));
            let mut updates = Vec::new();
            for (reference, output) in &step {
                totals.insert(reference, output);
                updates.push((*reference, Some(output.into())));
            }
            sort_updates(&mut updates);
            flat.map.apply_updates(&updates);
        }
        flat.add_stake(&totals);
        Self {
            flat,
            hash: totals.hash,
        }
    }
}

impl LedgerState {
    pub(super) fn from_output_set(outputs: OutputSet) -> Self {
        Self {
            utxo: UtxoSet::new(outputs.flat),
            utxo_hash: Arc::new(outputs.hash),
            fees: 0,
            stake: Arc::default(),
        }
    }

    /// The part of the state hash that covers the UTxO set.
    pub fn utxo_hash(&self) -> &LatticeHash {
        &self.utxo_hash
    }

    /// Reads every output, and returns whether they have [`Self::utxo_hash`].
    pub fn verify_outputs(&self) -> bool {
        self.compute_utxo_hash() == *self.utxo_hash
    }

    fn compute_utxo_hash(&self) -> LatticeHash {
        let mut hash = LatticeHash::default();
        for (reference, output) in self.iter_outputs() {
            hash.insert(&encode_entry(&reference, &output));
        }
        hash
    }

    /// Returns the summary, in constant time.
    pub fn get_summary(&self) -> LedgerSummary {
        LedgerSummary {
            version: SUMMARY_VERSION,
            state_hash: self.state_hash(),
            fees: self.fees,
            stake: StakeState::clone(&self.stake),
        }
    }

    /// Rebuilds a state from its summary and its unspent outputs, and checks its hash.
    pub fn restore(
        summary: LedgerSummary,
        outputs: impl Into<OutputSet>,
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
            ..Self::from_output_set(outputs.into())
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
