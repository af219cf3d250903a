//! The one copy of the immutable data to which every simulated disk refers.

#[cfg(test)]
mod tests;

use std::sync::Arc;

use bytes::Bytes;
use foldhash::{HashMap, HashSet, fast::RandomState};
use indexmap::IndexMap;
use parking_lot::RwLock;
use surge_consensus::{AppliedBlock, BlockHash, Height};
use surge_core::{ConfirmedBlock, Object, ObjectKey, TransactionLocation};
use surge_ledger::TransactionId;

/// Identifies an object in the archive. Its value depends on thread scheduling, so nothing that a
/// node can observe may depend on it.
pub type ObjectIndex = usize;

#[derive(Default)]
struct ConfirmedChain {
    /// By height: each block, and the objects that it references.
    blocks: Vec<(ConfirmedBlock, Vec<ObjectIndex>)>,
    locations: HashMap<TransactionId, TransactionLocation>,
    /// The adopted blocks above `blocks`. The first node to confirm one may have skipped it.
    unconfirmed: HashMap<BlockHash, Arc<AppliedBlock>>,
}

/// Every object that any node has written, and the chain that any node has confirmed.
#[derive(Default)]
pub struct Archive {
    objects: RwLock<IndexMap<ObjectKey, Object, RandomState>>,
    chain: RwLock<ConfirmedChain>,
}

impl Archive {
    pub fn insert_object(&self, object: Object) -> ObjectIndex {
        let key = object.key();
        self.find_object(&key)
            .unwrap_or_else(|| self.objects.write().insert_full(key, object).0)
    }

    pub fn find_object(&self, key: &ObjectKey) -> Option<ObjectIndex> {
        self.objects.read().get_index_of(key)
    }

    pub fn get_object(&self, index: ObjectIndex) -> Object {
        self.objects.read()[index].clone()
    }

    pub fn insert_adopted_block(&self, block: Arc<AppliedBlock>) {
        self.chain.write().unconfirmed.insert(block.hash, block);
    }

    pub fn confirm_skipped_block(&self, hash: &BlockHash) {
        let block = self.chain.read().unconfirmed.get(hash).cloned();
        if let Some(block) = block {
            self.confirm_block(&block);
        }
    }

    /// Indexes `block` unless another node has confirmed its height, and returns its objects.
    pub fn confirm_block(&self, block: &AppliedBlock) -> Vec<ObjectIndex> {
        let mut chain = self.chain.write();
        let height = block.height;
        if chain.blocks.len() as Height == height {
            chain.unconfirmed.retain(|_, other| other.height > height);
            let ids = block.diffs().flat_map(|diff| diff.transaction_ids());
            chain.locations.extend(
                ids.zip(0..)
                    .map(|(&id, index)| (id, TransactionLocation { height, index })),
            );
            let keys = ObjectKey::iter_block(block);
            chain.blocks.push((
                block.into(),
                keys.filter_map(|key| self.find_object(&key)).collect(),
            ));
        }
        chain.blocks[height as usize].1.clone()
    }

    /// Returns the share of the transaction bytes in all bundles that are second or later copies.
    pub fn compute_duplicate_fraction(&self) -> Option<f64> {
        let objects = self.objects.read();
        let transactions = objects.values().flat_map(|object| match object {
            Object::Bundle(bundle) => bundle.transactions(),
            _ => &[],
        });
        let total_bytes: usize = transactions.clone().map(Bytes::len).sum();
        let distinct_bytes: usize = HashSet::from_iter(transactions)
            .into_iter()
            .map(Bytes::len)
            .sum();
        (total_bytes > 0).then(|| (total_bytes - distinct_bytes) as f64 / total_bytes as f64)
    }

    pub fn get_confirmed_block(&self, height: Height) -> Option<ConfirmedBlock> {
        self.chain
            .read()
            .blocks
            .get(height as usize)
            .map(|(block, _)| block.clone())
    }

    pub fn get_transaction_location(&self, id: &TransactionId) -> Option<TransactionLocation> {
        self.chain.read().locations.get(id).copied()
    }
}
