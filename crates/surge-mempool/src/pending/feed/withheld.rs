//! The transactions that a feed has found invalid, and the changes after which it checks them again.

use std::collections::{BTreeMap, BTreeSet};

use surge_ledger::{OutputReference, TransactionId};

use crate::batches::AppliedBatch;

#[derive(Debug)]
enum RejectionReason {
    MissingInput(OutputReference),
    /// Any other rule. The delay between two checks doubles.
    Other {
        change_count: u64,
    },
}

#[derive(Debug, Default)]
pub(super) struct WithheldTransactions {
    rejection_reasons: BTreeMap<TransactionId, RejectionReason>,
    /// Pairs of a parent and a transaction that lacks an output of it.
    children: BTreeSet<(TransactionId, Option<TransactionId>)>,
}

impl WithheldTransactions {
    pub fn insert_transaction(&mut self, id: TransactionId, missing: Option<OutputReference>) {
        self.children
            .extend(missing.map(|input| (input.transaction_id, Some(id))));
        let rejection_reason = missing.map_or(
            RejectionReason::Other { change_count: 0 },
            RejectionReason::MissingInput,
        );
        self.rejection_reasons.insert(id, rejection_reason);
    }

    pub fn remove_transaction(&mut self, id: TransactionId) {
        if let Some(RejectionReason::MissingInput(input)) = self.rejection_reasons.remove(&id) {
            self.children.remove(&(input.transaction_id, Some(id)));
        }
    }

    pub fn iter_children(&self, parent: TransactionId) -> impl Iterator<Item = TransactionId> {
        (self.children.range((parent, None)..))
            .map_while(move |(id, child)| child.filter(|_| *id == parent))
    }

    /// Iterates over the transactions that have all their inputs, but break another rule.
    pub fn iter_rejected_ids(&self) -> impl Iterator<Item = TransactionId> {
        (self.rejection_reasons.iter())
            .filter(|(_, reason)| matches!(reason, RejectionReason::Other { .. }))
            .map(|(id, _)| *id)
    }

    /// Returns the transactions that adding or removing `batches` may have made valid.
    pub fn select_retries(&mut self, batches: &[AppliedBatch]) -> Vec<TransactionId> {
        let ids = self
            .rejection_reasons
            .iter_mut()
            .filter_map(|(id, rejection_reason)| {
                let is_due = match rejection_reason {
                    RejectionReason::MissingInput(input) => batches.iter().any(|batch| {
                        batch.contains(&input.transaction_id)
                            || batch.diff.get_spender(input).is_some()
                    }),
                    RejectionReason::Other { change_count } => {
                        *change_count += 1;
                        change_count.is_power_of_two()
                    }
                };
                is_due.then_some(*id)
            });
        ids.collect()
    }
}
