//! The position of each output in the chain, and the hash that commits to those positions.
//!
//! An endorser block is validated before any block commits it, so its diff cannot hash the positions
//! of its outputs. They have a hash of their own, which a block updates after its last diff.

use std::sync::Arc;

use foldhash::HashMap;
use minicbor::{CborLen, Decode, Encode};
use surge_crypto::LatticeHash;

use super::{LedgerDiff, LedgerState};
use crate::{OutputReference, parallel};

/// Hashing this many takes about half a millisecond, which pays for waking a thread.
const MIN_UPDATES_PER_THREAD: usize = 1_024;
/// The same with a lookup for each.
const MIN_LOOKUPS_PER_THREAD: usize = 256;

/// The height of a block and the index of a transaction in it. It orders transactions as the chain does.
pub type Position = [u8; 8];

/// Returns the position of the transaction at `index` in the block at `height`.
pub fn get_position(height: u64, index: u32) -> Position {
    (height << u32::BITS | u64::from(index)).to_be_bytes()
}

/// Returns the height of the block that contains `position`.
pub fn get_height(position: Position) -> u64 {
    u64::from_be_bytes(position) >> u32::BITS
}

/// Returns the position that is `transaction_count` transactions after `position` in its block.
pub(super) fn advance_position(position: Position, transaction_count: usize) -> Position {
    (u64::from_be_bytes(position).wrapping_add(transaction_count as u64)).to_be_bytes()
}

/// Returns the position and the CBOR in the stored `value` of an output.
#[expect(clippy::expect_used, reason = "every stored value has a position")]
pub(super) fn split_value(value: &[u8]) -> (Position, &[u8]) {
    let (position, bytes) = value.split_first_chunk().expect("a position has 8 bytes");
    (*position, bytes)
}

/// Commits to the positions of the unspent outputs that the blocks from `start_height` on created.
///
/// It omits older outputs, because a node that skipped their blocks may not know their positions.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct PositionHash {
    #[n(0)]
    pub(super) start_height: u64,
    #[n(1)]
    pub(super) hash: LatticeHash,
}

impl PositionHash {
    pub(super) fn new(start_height: u64) -> Self {
        let hash = LatticeHash::default();
        Self { start_height, hash }
    }

    pub(super) fn insert(&mut self, reference: &OutputReference, position: Position) {
        if get_height(position) >= self.start_height {
            self.hash.insert(&encode_element(reference, position));
        }
    }

    fn remove(&mut self, reference: &OutputReference, position: Position) {
        if get_height(position) >= self.start_height {
            self.hash.remove(&encode_element(reference, position));
        }
    }
}

fn encode_element(reference: &OutputReference, position: Position) -> Vec<u8> {
    let id = reference.transaction_id.0;
    [id.as_ref(), &reference.index.to_be_bytes(), &position].concat()
}

impl LedgerState {
    /// Gives the transactions that are applied next their positions in the block at `height`.
    pub fn begin_block(self, height: u64) -> Self {
        Self {
            next_position: get_position(height, 0),
            ..self
        }
    }

    /// Returns the position of the transaction that created an unspent output, if it is known.
    pub fn get_position(&self, reference: &OutputReference) -> Option<Position> {
        let position = (self.utxo.get_view().get_positions(&[*reference])).pop()??;
        (!self
            .get_unpositioned_heights()
            .contains(&get_height(position)))
        .then_some(position)
    }

    /// Returns the height of the block that created an unspent output, if a layer in memory has it.
    pub fn find_recent_height(&self, reference: &OutputReference) -> Option<u64> {
        let positions = (self.utxo.get_shared_view()).get_layer_positions(&[*reference]);
        positions.into_iter().next()?.map(get_height)
    }

    /// Adds the positions of the current block to the state hash. That block applied `diffs` to `parent`.
    pub fn hash_positions<'a>(
        &mut self,
        parent: &Self,
        diffs: impl Iterator<Item = &'a Arc<LedgerDiff>> + Clone,
    ) {
        let height = get_height(self.next_position);
        let hash = Arc::make_mut(
            (self.position_hash).get_or_insert_with(|| Arc::new(PositionHash::new(height))),
        );
        let mut spent =
            HashMap::from_iter(diffs.clone().flat_map(|diff| diff.iter_positioned_inputs()));
        let (mut created, mut first_position) = (Vec::new(), get_position(height, 0));
        for diff in diffs {
            for (index, reference, _) in diff.iter_outputs() {
                if spent.remove(&reference).is_none() {
                    created.push((reference, advance_position(first_position, index)));
                }
            }
            first_position = advance_position(first_position, diff.transaction_ids().len());
        }
        let (view, start_height) = (parent.utxo.get_view(), hash.start_height);
        let insertions = parallel::map_slices(&created, MIN_UPDATES_PER_THREAD, |outputs| {
            let mut part = PositionHash::new(start_height);
            for (reference, position) in outputs {
                part.insert(reference, *position);
            }
            vec![part.hash]
        });
        // The hash does not depend on the order of its updates.
        let spent = Vec::from_iter(spent);
        let removals = parallel::map_slices(&spent, MIN_LOOKUPS_PER_THREAD, |inputs| {
            let mut part = PositionHash::new(start_height);
            let unknown = inputs.iter().filter(|(_, position)| position.is_none());
            let references = Vec::from_iter(unknown.map(|(reference, _)| **reference));
            let mut found_positions = view.get_positions(&references).into_iter();
            for (reference, position) in inputs {
                if let Some(position) = position.or_else(|| found_positions.next()?) {
                    part.remove(reference, position);
                }
            }
            vec![part.hash]
        });
        (insertions.chain(removals)).for_each(|part| hash.hash.add(&part));
    }
}
