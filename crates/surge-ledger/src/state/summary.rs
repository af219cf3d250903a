//! The stored form of a state.
//!
//! It holds all accounts, at about 72 B each. That suits tens of thousands of registered accounts;
//! beyond that, writing it for each block dominates disk traffic.

use std::sync::Arc;

use minicbor::{CborLen, Decode, Encode};
use surge_crypto::{Hash32, LatticeHash};

use super::diff::{OutputTotals, encode_entry};
use super::flat::FlatUtxo;
use super::output_map::sort_updates;
use super::utxo::{UPDATES_PER_STEP, UtxoSet};
use super::{LedgerState, OutputTable, Position, PositionHash};
use crate::stake::StakeState;
use crate::{Coin, EncodedOutput, Output, OutputReference, StateError};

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
    #[n(4)]
    position_hash: Option<PositionHash>,
}

impl LedgerSummary {
    /// Returns the hashes of no output, to which those of this state can be added.
    pub fn create_empty_hashes(&self) -> OutputHashes {
        OutputHashes::new(self.position_hash.as_ref())
    }
}

/// The hashes of some outputs and of their positions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutputHashes {
    outputs: LatticeHash,
    positions: Option<PositionHash>,
}

impl OutputHashes {
    /// The result covers the same heights as `expected_positions`.
    fn new(expected_positions: Option<&PositionHash>) -> Self {
        Self {
            outputs: LatticeHash::default(),
            positions: expected_positions.map(|expected| PositionHash::new(expected.start_height)),
        }
    }

    pub(super) fn insert(
        &mut self,
        reference: &OutputReference,
        position: Position,
        output: &Output,
    ) {
        self.outputs.insert(&encode_entry(reference, output));
        if let Some(positions) = &mut self.positions {
            positions.insert(reference, position);
        }
    }

    /// Adds the hashes of other outputs of the same state.
    pub fn add(&mut self, other: &Self) {
        self.outputs.add(&other.outputs);
        if let Some((own, other)) = self.positions.as_mut().zip(other.positions.as_ref()) {
            own.hash.add(&other.hash);
        }
    }
}

/// The UTxO set from which [`LedgerState::restore`] rebuilds a state.
pub struct OutputSet {
    flat: FlatUtxo,
    hash: LatticeHash,
    positions: PositionCheck,
}

/// How [`LedgerState::restore`] checks the positions of an [`OutputSet`].
enum PositionCheck {
    /// The node's own store has recorded them.
    Trusted,
    Scan,
    Hashed(Box<Option<PositionHash>>),
}

impl OutputSet {
    /// Reads no output. `hash` is what [`LedgerState::utxo_hash`] returned for the stored state.
    pub fn from_table(table: Arc<dyn OutputTable>, hash: LatticeHash) -> Self {
        Self {
            flat: FlatUtxo::from_table(table),
            hash,
            positions: PositionCheck::Trusted,
        }
    }

    /// Reads no output. The caller has computed `hashes` from all outputs of `table`.
    pub fn from_hashed_table(table: Arc<dyn OutputTable>, hashes: OutputHashes) -> Self {
        Self {
            positions: PositionCheck::Hashed(hashes.positions.into()),
            ..Self::from_table(table, hashes.outputs)
        }
    }

    /// Reads every output of `table` to compute its hash, and keeps none in memory.
    pub fn hash_table(table: Arc<dyn OutputTable>) -> Self {
        let unhashed = Self::from_table(table.clone(), LatticeHash::default());
        let hash = LedgerState::from_output_set(unhashed)
            .compute_hashes()
            .outputs;
        Self {
            positions: PositionCheck::Scan,
            ..Self::from_table(table, hash)
        }
    }

    /// Hashes `outputs` and keeps them in memory. It is slow unless they are in ascending order.
    pub fn from_positioned_outputs(
        outputs: impl Iterator<Item = (OutputReference, Position, Output)>,
    ) -> Self {
        let mut flat = FlatUtxo::default();
        let mut totals = OutputTotals::default();
        let mut outputs = outputs.peekable();
        while outputs.peek().is_some() {
            let mut step = Vec::new();
            for (reference, position, output) in outputs.by_ref().take(UPDATES_PER_STEP) {
                totals.insert(&reference, &output);
                step.push((reference, [&position[..], output.bytes()].concat()));
            }
            sort_updates(&mut step);
            let updates = step
                .iter()
                .map(|(reference, value)| (*reference, Some(EncodedOutput(value))));
            flat.map.apply_updates(&Vec::from_iter(updates));
        }
        flat.add_stake(&totals);
        Self {
            flat,
            hash: totals.hash,
            positions: PositionCheck::Scan,
        }
    }
}

impl<I: Iterator<Item = (OutputReference, Output)>> From<I> for OutputSet {
    /// Gives all `outputs` the position of the genesis.
    fn from(outputs: I) -> Self {
        Self::from_positioned_outputs(
            outputs.map(|(reference, output)| (reference, Position::default(), output)),
        )
    }
}

impl From<&LedgerState> for OutputSet {
    /// Copies the outputs of `state`, and hashes them again.
    fn from(state: &LedgerState) -> Self {
        Self::from_positioned_outputs(state.iter_positioned_outputs())
    }
}

impl LedgerState {
    pub(super) fn from_output_set(outputs: OutputSet) -> Self {
        Self {
            utxo: UtxoSet::new(outputs.flat),
            utxo_hash: Arc::new(outputs.hash),
            position_hash: None,
            next_position: Position::default(),
            fees: 0,
            stake: Arc::default(),
        }
    }

    /// The part of the state hash that covers the UTxO set.
    pub fn utxo_hash(&self) -> &LatticeHash {
        &self.utxo_hash
    }

    /// Reads every output, and returns whether they and their positions have the state's hashes.
    pub fn verify_outputs(&self) -> bool {
        let hashes = self.compute_hashes();
        hashes.outputs == *self.utxo_hash
            && hashes.positions.as_ref() == self.position_hash.as_deref()
    }

    fn compute_hashes(&self) -> OutputHashes {
        let mut hashes = OutputHashes::new(self.position_hash.as_deref());
        for (reference, position, output) in self.iter_positioned_outputs() {
            hashes.insert(&reference, position, &output);
        }
        hashes
    }

    /// Returns the summary, in constant time.
    pub fn get_summary(&self) -> LedgerSummary {
        LedgerSummary {
            version: SUMMARY_VERSION,
            state_hash: self.state_hash(),
            fees: self.fees,
            stake: StakeState::clone(&self.stake),
            position_hash: self.position_hash.as_deref().cloned(),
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
        let mut outputs = outputs.into();
        let check = std::mem::replace(&mut outputs.positions, PositionCheck::Trusted);
        let mut state = Self {
            fees: summary.fees,
            stake: Arc::new(summary.stake),
            position_hash: summary.position_hash.map(Arc::new),
            ..Self::from_output_set(outputs)
        };
        match check {
            PositionCheck::Scan if state.position_hash.is_some() => {
                state.position_hash = state.compute_hashes().positions.map(Arc::new)
            }
            PositionCheck::Hashed(hash) => state.position_hash = hash.map(Arc::new),
            PositionCheck::Scan | PositionCheck::Trusted => {}
        }
        match state.state_hash() {
            actual if actual == summary.state_hash => Ok(state),
            actual => Err(StateError::HashMismatch {
                actual,
                expected: summary.state_hash,
            }),
        }
    }
}
