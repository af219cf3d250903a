//! Tells whether a transaction must be admitted after one that still waits in a queue.

use std::collections::BTreeSet;

use surge_ledger::{OutputReference, TransactionId, VerifiedTransaction};

/// What makes a later transaction depend on a waiting one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum OrderKey {
    Parent(TransactionId),
    Input(OutputReference),
    Read(OutputReference),
}

fn iter_keys(transaction: &VerifiedTransaction) -> impl Iterator<Item = OrderKey> {
    let inputs = transaction.inputs().iter().copied();
    let reads = transaction.reference_inputs().iter().copied();
    (inputs.map(OrderKey::Input))
        .chain(reads.map(OrderKey::Read))
        .chain([OrderKey::Parent(transaction.id())])
}

/// The transactions of one queue, by source and by the sequence number of their arrival.
#[derive(Debug)]
pub(super) struct OrderIndex<Source>(BTreeSet<(Source, OrderKey, u64)>);

impl<Source> Default for OrderIndex<Source> {
    fn default() -> Self {
        Self(BTreeSet::new())
    }
}

impl<Source: Copy + Ord> OrderIndex<Source> {
    pub fn insert_transaction(
        &mut self,
        (source, sequence): (Source, u64),
        transaction: &VerifiedTransaction,
    ) {
        (self.0).extend(iter_keys(transaction).map(|key| (source, key, sequence)));
    }

    pub fn remove_transaction(
        &mut self,
        (source, sequence): (Source, u64),
        transaction: &VerifiedTransaction,
    ) {
        for key in iter_keys(transaction) {
            self.0.remove(&(source, key, sequence));
        }
    }

    /// Returns whether a transaction before `position` creates or spends an output that `transaction` needs.
    pub fn has_parent_or_rival(
        &self,
        position: (Source, u64),
        transaction: &VerifiedTransaction,
    ) -> bool {
        transaction.iter_dependencies().any(|input| {
            self.has_earlier_key(position, OrderKey::Input(*input))
                || self.has_earlier_key(position, OrderKey::Parent(input.transaction_id))
        })
    }

    /// Like [`Self::has_parent_or_rival`], but a reader of an input of `transaction` counts too.
    pub fn has_predecessor(
        &self,
        position: (Source, u64),
        transaction: &VerifiedTransaction,
    ) -> bool {
        self.has_parent_or_rival(position, transaction)
            || (transaction.inputs().iter())
                .any(|input| self.has_earlier_key(position, OrderKey::Read(*input)))
    }

    fn has_earlier_key(&self, (source, sequence): (Source, u64), key: OrderKey) -> bool {
        let mut entries = self.0.range((source, key, 0)..(source, key, sequence));
        entries.next().is_some()
    }
}
