//! The part of a state hash that a client opens to verify a transaction, from protocol version 5.
//!
//! The state commits to a tree of blocks, and each block's leaf to a tree of the transactions that it
//! applies. Both follow from execution, so they omit a void body and whatever an EB does not select.

use std::sync::Arc;

use minicbor::{Decode, Encode};
use surge_crypto::{Hash32, codec};
use surge_ledger::{LedgerDiff, TransactionId};

use crate::epoch_proof::has_own_committee;
use crate::{AppliedBlock, BlockHash, CheckpointCertificate, Height, MountainRange, NodePosition};

/// Transactions per leaf. Hashing a block then costs little more than one pass over its ids.
pub const CHUNK_TRANSACTION_COUNT: usize = 32;

/// A transaction that a block applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct TransactionOutcome {
    #[n(0)]
    pub id: TransactionId,
    /// Whether a script rejected it, so that the block took only its collateral.
    #[n(1)]
    pub has_failed: bool,
}

/// Returns the leaf of consecutive transactions of one block.
pub fn hash_chunk(outcomes: &[TransactionOutcome]) -> Hash32 {
    Hash32::digest_parts("surge/tree/transactions", &[&codec::encode(outcomes)])
}

/// Returns the leaf of a block whose chunks are the leaves of `transactions`.
pub fn hash_block_leaf(height: Height, hash: BlockHash, transactions: &MountainRange) -> Hash32 {
    let content = codec::encode(&(height, hash, transactions));
    Hash32::digest_parts("surge/tree/block", &[&content])
}

/// The transactions of one block, in ledger order.
#[derive(Clone, Debug)]
pub struct TransactionTree(Vec<TransactionOutcome>);

impl TransactionTree {
    /// `failed_indexes` are indexes into `ids`.
    pub fn new(
        ids: impl IntoIterator<Item = TransactionId>,
        failed_indexes: impl IntoIterator<Item = usize>,
    ) -> Self {
        let mut outcomes = Vec::from_iter(ids.into_iter().map(|id| TransactionOutcome {
            id,
            has_failed: false,
        }));
        for index in failed_indexes {
            if let Some(outcome) = outcomes.get_mut(index) {
                outcome.has_failed = true;
            }
        }
        Self(outcomes)
    }

    /// Lists the transactions of [`AppliedBlock::diffs`].
    pub fn from_diffs<'a>(diffs: impl Iterator<Item = &'a Arc<LedgerDiff>>) -> Self {
        let trees = diffs.map(|diff| {
            let ids = diff.transaction_ids().iter().copied();
            Self::new(ids, diff.iter_failed_indexes())
        });
        Self(trees.flat_map(|tree| tree.0).collect())
    }

    /// Returns the commitment to all chunks.
    pub fn compute_range(&self) -> MountainRange {
        compute_range(&self.0)
    }

    /// Returns the chunk that has the transaction at `index`, and its path in `range`, which is
    /// from [`Self::compute_range`].
    pub fn open_chunk(
        &self,
        range: &MountainRange,
        index: usize,
    ) -> Option<(Vec<TransactionOutcome>, Vec<Hash32>)> {
        let get_outcomes = |position: NodePosition| {
            let length = CHUNK_TRANSACTION_COUNT.checked_shl(position.level)?;
            self.0.chunks(length).nth(position.index.try_into().ok()?)
        };
        let chunk_index = (index / CHUNK_TRANSACTION_COUNT) as u64;
        let path = range.iter_path_positions(chunk_index).map(|position| {
            let (_, hash) = compute_range(get_outcomes(position)?).iter_peaks().next()?;
            Some(hash)
        });
        let chunk = get_outcomes(NodePosition::from_leaf(chunk_index))?;
        Some((chunk.to_vec(), path.collect::<Option<_>>()?))
    }
}

fn compute_range(outcomes: &[TransactionOutcome]) -> MountainRange {
    let mut range = MountainRange::default();
    for chunk in outcomes.chunks(CHUNK_TRANSACTION_COUNT) {
        range.push_leaf(hash_chunk(chunk));
    }
    range
}

/// The preimage of a state hash.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct StateCommitments {
    /// Covers all state that only nodes need.
    #[n(0)]
    pub node_fields_hash: Hash32,
    /// See [`AppliedBlock::block_tree`].
    #[n(1)]
    pub block_tree: MountainRange,
    /// See [`AppliedBlock::hash_next_committee`].
    #[n(2)]
    pub next_committee_hash: Hash32,
}

impl StateCommitments {
    /// Returns [`AppliedBlock::state_hash`].
    pub fn compute_state_hash(&self) -> Hash32 {
        Hash32::digest_parts("surge/state/commitments", &[&codec::encode(self)])
    }
}

/// A certificate by which a committee finalized a block of its own epoch, and that block's state.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct FinalizedState {
    #[n(0)]
    pub certificate: CheckpointCertificate,
    #[n(1)]
    pub commitments: StateCommitments,
}

impl FinalizedState {
    /// Returns `None` unless the result [is consistent](Self::is_consistent).
    pub fn new(block: &AppliedBlock, certificate: CheckpointCertificate) -> Option<Self> {
        let commitments = block.collect_state_fields().get_commitments()?;
        Some(Self {
            certificate,
            commitments,
        })
        .filter(Self::is_consistent)
    }

    /// Returns whether the link finalizes `commitments`. It does not verify the signatures.
    pub fn is_consistent(&self) -> bool {
        let state_hash = self.certificate.link.source.state_hash;
        has_own_committee(&self.certificate)
            && state_hash == Some(self.commitments.compute_state_hash())
    }

    /// Returns the index in the tree of blocks of the block at `height`, if the tree has it.
    pub fn find_leaf_index(&self, height: Height) -> Option<u64> {
        let depth = self.certificate.link.source.height.checked_sub(height)?;
        (self.commitments.block_tree.leaf_count().checked_sub(depth))?.checked_sub(1)
    }
}
