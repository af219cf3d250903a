//! The proof of one transaction, and its verification.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use surge_consensus::{
    BlockHash, CHUNK_TRANSACTION_COUNT, FinalizedState, Height, MountainRange, TransactionOutcome,
    TransactionTree, hash_block_leaf, hash_chunk,
};
use surge_crypto::{Hash32, codec};
use surge_ledger::TransactionId;

use crate::{CommitteeChange, ProofError, TrustAnchor};

/// Leads from a transaction to the leaf of its block.
#[derive(Clone, Debug, Encode, Decode)]
pub struct TransactionPath {
    #[n(0)]
    block_height: Height,
    #[n(1)]
    block_hash: BlockHash,
    /// The transaction's index in the block.
    #[n(2)]
    index: u32,
    #[n(3)]
    chunk: Vec<TransactionOutcome>,
    #[n(4)]
    chunk_path: Vec<Hash32>,
    #[n(5)]
    chunk_tree: MountainRange,
}

impl TransactionPath {
    /// Returns `None` unless `transactions`, those of the named block, have one at `index`.
    pub fn new(
        block_height: Height,
        block_hash: BlockHash,
        transactions: &TransactionTree,
        index: u32,
    ) -> Option<Self> {
        let chunk_tree = transactions.compute_range();
        let (chunk, chunk_path) = transactions.open_chunk(&chunk_tree, index as usize)?;
        let path = Self {
            block_height,
            block_hash,
            index,
            chunk,
            chunk_path,
            chunk_tree,
        };
        path.get_outcome().map(|_| path)
    }

    fn get_outcome(&self) -> Option<TransactionOutcome> {
        let offset = self.index as usize % CHUNK_TRANSACTION_COUNT;
        self.chunk.get(offset).copied()
    }
}

/// Shows that a block applies a transaction, and that a quorum has finalized a descendant of it.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Proof {
    /// The era in which `state` was finalized.
    #[n(0)]
    pub era_id: Hash32,
    /// Consecutive committees, up to the one that has finalized `state`.
    #[n(1)]
    pub committee_changes: Vec<CommitteeChange>,
    #[n(2)]
    pub state: FinalizedState,
    /// Leads from the leaf of the transaction's block to `state`.
    #[n(3)]
    pub block_path: Vec<Hash32>,
    #[n(4)]
    pub transaction: TransactionPath,
}

impl Proof {
    /// Returns the transaction, if both paths lead from it to `state`. It verifies no signature.
    pub fn follow_paths(&self) -> Option<TransactionOutcome> {
        let (path, block_tree) = (&self.transaction, &self.state.commitments.block_tree);
        let chunk_index = u64::from(path.index) / CHUNK_TRANSACTION_COUNT as u64;
        let block_index = self.state.find_leaf_index(path.block_height)?;
        let block_leaf = hash_block_leaf(path.block_height, path.block_hash, &path.chunk_tree);
        let is_linked = block_tree.contains_leaf(block_index, block_leaf, &self.block_path)
            && (path.chunk_tree).contains_leaf(
                chunk_index,
                hash_chunk(&path.chunk),
                &path.chunk_path,
            );
        path.get_outcome().filter(|_| is_linked)
    }
}

/// The JSON form of a [`Proof`]. It has no field that [`Self::verify`] does not check.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProofDocument {
    /// The transaction that the proof claims to be confirmed.
    pub transaction_id: TransactionId,
    /// The encoded [`Proof`].
    #[serde(with = "hex")]
    pub cbor: Vec<u8>,
}

/// The conclusion of a valid proof.
#[derive(Clone, Debug)]
pub struct Confirmation {
    /// The transaction, and whether it lost only its collateral.
    pub outcome: TransactionOutcome,
    /// The height of the block that applies it.
    pub block_height: Height,
    /// The hash of that block.
    pub block_hash: BlockHash,
    /// The height of the block that the certificate finalizes.
    pub finalized_height: Height,
    /// The anchor of that certificate's committee. It is as trustworthy as the given one.
    pub newest_anchor: TrustAnchor,
}

impl ProofDocument {
    /// Encodes `proof`.
    pub fn new(transaction_id: TransactionId, proof: &Proof) -> Self {
        Self {
            transaction_id,
            cbor: codec::encode(proof),
        }
    }

    /// Checks the proof. It ignores the changes of committee that `anchor` already includes.
    pub fn verify(&self, anchor: &TrustAnchor) -> Result<Confirmation, ProofError> {
        let proof = self.decode_proof()?;
        let (actual, expected) = (proof.era_id, anchor.era_id);
        if actual != expected {
            return Err(ProofError::Era { actual, expected });
        }
        let changes = proof.committee_changes.iter();
        let newest_anchor = changes
            .skip_while(|change| change.get_snapshot_index() <= anchor.snapshot_index)
            .try_fold(anchor.clone(), |anchor, change| change.apply_to(&anchor))?;
        newest_anchor.verify_state(&proof.state)?;
        let outcome = (proof.follow_paths())
            .filter(|outcome| outcome.id == self.transaction_id)
            .ok_or(ProofError::Path(self.transaction_id))?;
        Ok(Confirmation {
            outcome,
            block_height: proof.transaction.block_height,
            block_hash: proof.transaction.block_hash,
            finalized_height: proof.state.certificate.link.source.height,
            newest_anchor,
        })
    }

    /// The decoder alone would skip unknown fields.
    fn decode_proof(&self) -> Result<Proof, ProofError> {
        let proof =
            codec::decode(&self.cbor).map_err(|error| ProofError::Encoding(error.to_string()))?;
        match codec::encode(&proof) == self.cbor {
            true => Ok(proof),
            false => Err(ProofError::Encoding("it is not canonical".into())),
        }
    }
}
