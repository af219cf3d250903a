//! The transactions that a feed has found invalid, and the changes after which it checks them again.

use std::collections::{BTreeMap, BTreeSet};

use surge_ledger::{OutputReference, TransactionId};

use crate::mempool::batches::AppliedBatch;

#[derive(Debug)]
enum Obstacle {
    MissingInput(OutputReference),
    /// Any other rule. The delay between two checks doubles.
    Other {
        change_count: u64,
    },
}

#[derive(Debug, Default)]
pub(super) struct WithheldTransactions {
    obstacles: BTreeMap<TransactionId, Obstacle>,
    /// Pairs of a parent and a transaction that lacks an output of it.
    children: BTreeSet<(TransactionId, Option<TransactionId>)>,
}

impl WithheldTransactions {
    pub fn insert_transaction(&mut self, id: TransactionId, missing: Option<OutputReference>) {
        self.children
            .extend(missing.map(|input| (input.transaction_id, Some(id))));
        let obstacle = missing.map_or(Obstacle::Other { change_count: 0 }, Obstacle::MissingInput);
        self.obstacles.insert(id, obstacle);
    }

    pub fn remove_transaction(&mut self, id: TransactionId) {
        if let Some(Obstacle::MissingInput(input)) = self.obstacles.remove(&id) {
            self.children.remove(&(input.transaction_id, Some(id)));
        }
    }

    pub fn iter_children(&self, parent: TransactionId) -> impl Iterator<Item = TransactionId> {
        (self.children.range((parent, None)..))
            .map_while(move |(id, child)| child.filter(|_| *id == parent))
    }

    /// Returns the transactions that adding or removing `batches` may have made valid.
    pub fn select_retries(&mut self, batches: &[AppliedBatch]) -> Vec<TransactionId> {
        let ids = self.obstacles.iter_mut().filter_map(|(id, obstacle)| {
            let is_due = match obstacle {
                Obstacle::MissingInput(input) => batches.iter().any(|batch| {
                    batch.contains(&input.transaction_id) || batch.diff.get_spender(input).is_some()
                }),
                Obstacle::Other { change_count } => {
                    *change_count += 1;
                    change_count.is_power_of_two()
                }
            };
            is_due.then_some(*id)
        });
        ids.collect()
    }
}
