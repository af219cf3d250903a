//! The interface to a UTxO set that a store keeps on disk.

use std::ops::Range;
use std::sync::Arc;

use super::flat::FlatUtxo;
use super::{LedgerState, OutputKey, Position, get_height};
use crate::{Coin, Credential, EncodedOutput, Output, OutputReference, TransactionId};

/// The immutable UTxO set of a confirmed block. Outputs are their CBOR, exactly as it was stored.
///
/// An implementation that cannot read its data must panic. `None` is the verdict "spent" on a
/// transaction or a block, so it must never stand for a failure.
pub trait OutputTable: Send + Sync {
    /// Returns an output with its position. For an output of the blocks at
    /// [`Self::get_unpositioned_heights`], that may be any position in those blocks.
    fn get_output(&self, reference: &OutputReference) -> Option<(Position, Output)>;

    /// Iterates in ascending order over the outputs from `start` to the last one of `last_id`. A value
    /// is the position of an output, and then its CBOR.
    fn iter_outputs(
        &self,
        start: OutputReference,
        last_id: TransactionId,
    ) -> Box<dyn Iterator<Item = (OutputReference, Vec<u8>)> + Send>;

    /// Iterates over the outputs that have `key`, in chain order or its reverse. Those that the
    /// blocks at `unordered_heights` created are sorted by reference instead.
    fn iter_references(
        &self,
        key: &OutputKey,
        unordered_heights: Range<u64>,
        is_reversed: bool,
    ) -> Box<dyn Iterator<Item = OutputReference> + Send>;

    /// Returns the heights of the blocks among whose outputs the chain order is not known yet.
    fn get_unpositioned_heights(&self) -> Range<u64>;

    /// Returns whether [`Self::iter_references`] avoids reading every output. A store builds the
    /// index for that after its first query.
    fn has_index(&self) -> bool;

    /// Returns the lovelace in all outputs whose address has the stake `credential`.
    fn get_stake(&self, credential: &Credential) -> Coin;
}

impl Output {
    /// Copies `bytes`, which must be those of an output, without validating them again.
    pub fn from_stored_bytes(bytes: &[u8]) -> Self {
        EncodedOutput(bytes).to_output()
    }
}

impl LedgerState {
    /// See [`OutputTable::get_unpositioned_heights`]. For one state, the range only shrinks.
    pub fn get_unpositioned_heights(&self) -> Range<u64> {
        let view = self.utxo.get_shared_view();
        (view.base.table.as_ref()).map_or(0..0, |table| table.get_unpositioned_heights())
    }

    /// Returns whether [`Self::iter_provisional_references`] sorts `reference` by reference, and not
    /// in chain order, for `unordered_heights`.
    pub fn is_unordered(
        &self,
        reference: &OutputReference,
        unordered_heights: &Range<u64>,
    ) -> bool {
        !unordered_heights.is_empty()
            && (self.utxo.get_view().base.table)
                .and_then(|table| table.get_output(reference))
                .is_some_and(|(position, _)| unordered_heights.contains(&get_height(position)))
    }

    /// Makes this state and its descendants read from `table`, which must hold exactly this state's
    /// outputs, and releases its layers and its ancestors.
    pub fn attach_table(&self, table: Arc<dyn OutputTable>) {
        self.utxo.replace_base(FlatUtxo::from_table(table));
    }
}
