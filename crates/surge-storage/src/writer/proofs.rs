//! Stores the tree of blocks and the newest finalized state, from which proofs of transactions are built.

use surge_consensus::{
    AppliedBlock, BlockHash, CheckpointCertificate, FinalizedState, Height, NodePosition,
    TransactionTree, hash_block_leaf,
};
use surge_crypto::{Hash32, codec};

use super::BatchBuilder;
use crate::error::Result;
use crate::proofs::get_node_key;
use crate::schema::Prefix;

impl BatchBuilder<'_> {
    pub(super) fn add_proof_data(&mut self, block: &AppliedBlock) -> Result<()> {
        let Some(first_height) = get_first_height(block) else {
            return Ok(());
        };
        if first_height == block.height {
            self.store_tree_peaks(block);
        }
        let transactions = TransactionTree::from_diffs(block.diffs());
        self.add_block_leaf(first_height, block.height, block.hash, &transactions)?;
        let certificate = self.find_finality_proof(block.height)?;
        if let Some(state) = certificate.and_then(|proof| FinalizedState::new(block, proof)) {
            let (chain, key) = (&self.reader.tables.chain, Prefix::FinalizedState.to_key());
            self.batch.insert(chain, key, codec::encode(&state));
        }
        Ok(())
    }

    /// Returns the certificate that finalizes the block at `height`, also from this batch.
    pub(super) fn find_finality_proof(
        &self,
        height: Height,
    ) -> Result<Option<CheckpointCertificate>> {
        match self.finality_proofs.get(&height) {
            Some(certificate) => Ok(Some((*certificate).clone())),
            None => (self.reader).get_value(
                &self.reader.tables.chain,
                Prefix::Finalized.join_number(height),
            ),
        }
    }

    /// Stores all that the paths of the blocks after `block` need of those up to it.
    pub(super) fn store_tree_peaks(&mut self, block: &AppliedBlock) {
        if let Some((tree, first_height)) = block.block_tree().zip(get_first_height(block)) {
            let (chain, key) = (&self.reader.tables.chain, Prefix::BlockTreeStart.to_key());
            self.batch.insert(chain, key, codec::encode(&first_height));
            for (position, hash) in tree.iter_peaks() {
                self.store_node(position, hash);
            }
        }
    }

    /// Adds a block that a snapshot has skipped. Those are added in order too.
    pub(super) fn add_skipped_leaf(
        &mut self,
        height: Height,
        hash: BlockHash,
        transactions: &TransactionTree,
    ) -> Result<()> {
        let first_height = match &self.skip_target {
            Some(target) => get_first_height(target),
            None => (self.reader)
                .get_value(&self.reader.tables.chain, Prefix::BlockTreeStart.to_key())?,
        };
        match first_height.filter(|first_height| *first_height <= height) {
            Some(first_height) => self.add_block_leaf(first_height, height, hash, transactions),
            None => Ok(()),
        }
    }

    /// Also stores each ancestor that the leaf completes.
    fn add_block_leaf(
        &mut self,
        first_height: Height,
        height: Height,
        block_hash: BlockHash,
        transactions: &TransactionTree,
    ) -> Result<()> {
        let mut position = NodePosition::from_leaf(height - first_height);
        let mut hash = hash_block_leaf(height, block_hash, &transactions.compute_range());
        self.store_node(position, hash);
        while position.is_right_child()
            && let Some(sibling_hash) = self.find_node(position.get_sibling())?
        {
            (position, hash) = position.compute_parent(hash, sibling_hash);
            self.store_node(position, hash);
        }
        Ok(())
    }

    fn find_node(&self, position: NodePosition) -> Result<Option<Hash32>> {
        match self.tree_nodes.get(&position) {
            Some(hash) => Ok(Some(*hash)),
            None => self.reader.get_tree_node(position),
        }
    }

    fn store_node(&mut self, position: NodePosition, hash: Hash32) {
        if self.tree_nodes.insert(position, hash).is_none() {
            (self.batch).insert(
                &self.reader.tables.chain,
                get_node_key(position),
                codec::encode(&hash),
            );
        }
    }
}

/// Returns the height of the first leaf in the tree of `block`.
fn get_first_height(block: &AppliedBlock) -> Option<Height> {
    (block.height + 1).checked_sub(block.block_tree()?.leaf_count())
}
