//! Proofs of a synthetic chain with real signatures, for tests, the fuzz target and the benchmark.

use surge_consensus::{
    BlockHash, Certificate, Checkpoint, CheckpointCertificate, CheckpointLink, Committee,
    CompressedCommittee, FinalizedState, Height, MountainRange, NodePosition, StateCommitments,
    TransactionTree, Vote, VoteSubject, hash_block_leaf,
};
use surge_crypto::{Hash32, bls};
use surge_ledger::TransactionId;

use crate::anchor::create_seat;
use crate::{CommitteeChange, Proof, ProofDocument, TransactionPath, TrustAnchor};

/// The height of the block that has transactions.
pub const BLOCK_HEIGHT: Height = 3;

/// The sizes of a synthetic chain.
#[derive(Clone, Copy, Debug)]
pub struct ChainShape {
    pub pool_count: usize,
    /// In each change, one pool replaces its key.
    pub change_count: u64,
    pub block_count: u64,
    /// Every third transaction has failed.
    pub transaction_count: u32,
}

/// A chain whose committees have pools of equal stake.
#[derive(Debug)]
pub struct TestChain {
    shape: ChainShape,
    /// Committee `i` has the keys from index `i` on.
    keys: Vec<bls::SecretKey>,
    transactions: TransactionTree,
}

/// Returns the id of the transaction at `index`.
pub fn get_transaction_id(index: u32) -> TransactionId {
    TransactionId(Hash32::digest(&index.to_be_bytes()))
}

impl TestChain {
    /// Different values of `seed` give different keys.
    pub fn new(shape: ChainShape, seed: u8) -> Self {
        let create_key = |index: usize| {
            bls::SecretKey::from_seed(
                &Hash32::digest_parts("key", &[&[seed], &index.to_be_bytes()]).0,
            )
        };
        let key_count = shape.pool_count + shape.change_count as usize + 1;
        Self {
            shape,
            keys: (0..key_count).map(create_key).collect(),
            transactions: TransactionTree::new(
                (0..shape.transaction_count).map(get_transaction_id),
                (2..shape.transaction_count as usize).step_by(3),
            ),
        }
    }

    /// Returns the anchor of the committee with `snapshot_index`.
    pub fn create_anchor(&self, snapshot_index: u64) -> TrustAnchor {
        TrustAnchor {
            era_id: Hash32::default(),
            snapshot_index,
            committee: self.create_committee(snapshot_index),
            next_committee_hash: self.create_committee(snapshot_index + 1).hash(),
        }
    }

    /// Proves the transaction at `index` to the first anchor.
    pub fn create_proof(&self, index: u32) -> Proof {
        let state = self.create_state(self.shape.change_count);
        let create_change = |snapshot_index| {
            let [previous, committee] =
                [snapshot_index - 1, snapshot_index].map(|index| self.compress_committee(index));
            let state = self.sign_state(snapshot_index, state.commitments.block_tree.clone());
            CommitteeChange::new(&previous, &committee, state)
        };
        let positions = (state.commitments.block_tree).iter_path_positions(BLOCK_HEIGHT - 1);
        let compute_node = |NodePosition { level, index }| {
            let range = self.create_range(index << level..(index + 1) << level);
            range.iter_peaks().next().unwrap().1
        };
        Proof {
            era_id: Hash32::default(),
            committee_changes: (1..=self.shape.change_count).map(create_change).collect(),
            block_path: positions.map(compute_node).collect(),
            state,
            transaction: TransactionPath::new(
                BLOCK_HEIGHT,
                BlockHash::default(),
                &self.transactions,
                index,
            )
            .unwrap(),
        }
    }

    /// Like [`Self::create_proof`], as a node serves it.
    pub fn create_document(&self, index: u32) -> ProofDocument {
        ProofDocument::new(get_transaction_id(index), &self.create_proof(index))
    }

    /// Aggregates the votes of the first `signer_count` seats of the committee with `snapshot_index`.
    pub fn sign_link(
        &self,
        snapshot_index: u64,
        link: CheckpointLink,
        signer_count: usize,
    ) -> CheckpointCertificate {
        let keys = self.keys[snapshot_index as usize..]
            .iter()
            .take(signer_count);
        let votes = Vec::from_iter(keys.zip(0..).map(|(key, seat)| Vote {
            seat,
            signature: VoteSubject::Checkpoint(link).sign(&Hash32::default(), key),
        }));
        let certificate =
            Certificate::aggregate(&self.create_committee(snapshot_index), &votes).unwrap();
        CheckpointCertificate { link, certificate }
    }

    fn create_committee(&self, snapshot_index: u64) -> Committee {
        let keys = &self.keys[snapshot_index as usize..][..self.shape.pool_count];
        let stake = 10_000_000_000_000;
        let seats = keys
            .iter()
            .map(|key| create_seat(stake, Some(key.public_key())));
        Committee::from_seats(seats.collect(), stake * keys.len() as u64)
    }

    fn compress_committee(&self, snapshot_index: u64) -> CompressedCommittee {
        let committee = self.create_committee(snapshot_index);
        CompressedCommittee::from_seats(committee.seats(), committee.total_stake())
    }

    fn create_range(&self, leaf_indexes: std::ops::Range<u64>) -> MountainRange {
        let mut range = MountainRange::default();
        for height in leaf_indexes.map(|index| index + 1) {
            let transactions = match height {
                BLOCK_HEIGHT => self.transactions.compute_range(),
                _ => MountainRange::default(),
            };
            range.push_leaf(hash_block_leaf(height, BlockHash::default(), &transactions));
        }
        range
    }

    fn create_state(&self, snapshot_index: u64) -> FinalizedState {
        self.sign_state(snapshot_index, self.create_range(0..self.shape.block_count))
    }

    fn sign_state(&self, snapshot_index: u64, block_tree: MountainRange) -> FinalizedState {
        let commitments = StateCommitments {
            node_fields_hash: Hash32::default(),
            block_tree,
            next_committee_hash: self.create_committee(snapshot_index + 1).hash(),
        };
        let [source, target] = [7, 8].map(|round| Checkpoint {
            round,
            step: None,
            block: BlockHash::default(),
            height: self.shape.block_count,
            snapshot_index,
            state_hash: Some(commitments.compute_state_hash()),
        });
        let link = CheckpointLink {
            source,
            target,
            nominee: Some(target.block),
        };
        FinalizedState {
            certificate: self.sign_link(
                snapshot_index,
                link,
                (self.shape.pool_count * 3).div_ceil(4),
            ),
            commitments,
        }
    }
}
