//! The transactions that a feed has reported as pending, indexed by the outputs that they need.

use std::{collections::BTreeSet, sync::Arc};

use foldhash::{HashMap, HashSet};
use indexmap::IndexSet;
use surge_ledger::{OutputReference, TransactionId, VerifiedTransaction};

use super::FeedTransaction;
use crate::pending::{Conflict, ListedTransactions};

/// Most contested ancestors that are compared for one transaction. With more, it is reported only
/// once a producer has selected it.
const MAX_CONTESTED_ANCESTOR_COUNT: usize = 1_024;

#[derive(Debug)]
pub(super) struct Entry {
    pub pending: Arc<FeedTransaction>,
    /// The order of the reports, in which parents precede children.
    pub sequence: u64,
    /// Whether an EB of the live branch has it.
    pub is_selected: bool,
    /// Whether it or an unselected ancestor has ever had a conflict.
    pub is_contested: bool,
    /// An output that it reads, and whose spender must precede it. That spender may have left.
    pub order_conflict: Option<Conflict>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Access {
    Spend,
    Read,
}

#[derive(Debug, Default)]
pub(super) struct DependencyGraph {
    pub entries: HashMap<TransactionId, Entry>,
    dependents: BTreeSet<(OutputReference, Access, Option<TransactionId>)>,
    /// Transactions that have no entry, but whose edges `dependents` may still have.
    included: Vec<Arc<FeedTransaction>>,
    next_sequence: u64,
}

fn iter_edges(
    transaction: &VerifiedTransaction,
) -> impl Iterator<Item = (OutputReference, Access, Option<TransactionId>)> {
    let spent = (transaction.inputs().iter()).map(|input| (input, Access::Spend));
    let read = (transaction.reference_inputs().iter()).map(|input| (input, Access::Read));
    (spent.chain(read)).map(|(input, access)| (*input, access, Some(transaction.id())))
}

impl ListedTransactions for DependencyGraph {
    fn get_listed(&self, id: &TransactionId) -> Option<&VerifiedTransaction> {
        let entry = self.entries.get(id)?;
        (!entry.is_selected).then_some(&entry.pending.transaction)
    }

    fn get_spender(&self, reference: &OutputReference) -> Option<TransactionId> {
        self.iter_spenders(*reference).next()
    }

    fn iter_readers(&self, reference: OutputReference) -> impl Iterator<Item = TransactionId> {
        (self.dependents.range((reference, Access::Read, None)..))
            .map_while(move |(input, _, id)| id.filter(|_| *input == reference))
    }

    fn iter_listed_children(
        &self,
        id: TransactionId,
    ) -> Option<impl Iterator<Item = TransactionId>> {
        Some(self.iter_children(id))
    }
}

impl DependencyGraph {
    pub fn get_order_conflict(&self, id: TransactionId) -> Option<Conflict> {
        (self.entries.get(&id)?.order_conflict)
            .filter(|conflict| self.entries.contains_key(&conflict.spender))
    }

    /// Returns false, and changes nothing, if transaction `id` already has one.
    pub fn set_order_conflict(&mut self, id: TransactionId, conflict: Conflict) -> bool {
        let is_first = self.get_order_conflict(id).is_none();
        if is_first && let Some(entry) = self.entries.get_mut(&id) {
            entry.order_conflict = Some(conflict);
        }
        is_first
    }

    pub fn insert_entry(&mut self, pending: Arc<FeedTransaction>, is_selected: bool) {
        for included in [self.included.pop(), self.included.pop()].iter().flatten() {
            self.remove_edges(&included.transaction);
        }
        let id = pending.transaction.id();
        self.dependents.extend(iter_edges(&pending.transaction));
        self.next_sequence += 1;
        let is_contested = (self.iter_contested_parents(&pending.transaction).next()).is_some();
        let entry = Entry {
            pending,
            sequence: self.next_sequence,
            is_selected,
            is_contested,
            order_conflict: None,
        };
        self.entries.insert(id, entry);
    }

    pub fn remove_entry(&mut self, id: &TransactionId) -> Option<Arc<FeedTransaction>> {
        let pending = self.entries.remove(id)?.pending;
        self.remove_edges(&pending.transaction);
        Some(pending)
    }

    /// Leaves the removal of the edges to later insertions, so that a large block delays no arrival.
    pub fn remove_included_entry(&mut self, id: &TransactionId) -> Option<Arc<FeedTransaction>> {
        let pending = self.entries.remove(id)?.pending;
        self.included.push(pending.clone());
        Some(pending)
    }

    /// Keeps the edges of a transaction that was inserted again.
    fn remove_edges(&mut self, transaction: &VerifiedTransaction) {
        if !self.entries.contains_key(&transaction.id()) {
            for edge in iter_edges(transaction) {
                self.dependents.remove(&edge);
            }
        }
    }

    /// Returns the matching transactions, parents first.
    pub fn list_transactions(
        &self,
        is_match: impl Fn(&Entry) -> bool,
    ) -> Vec<Arc<FeedTransaction>> {
        let mut entries = Vec::from_iter(self.entries.values().filter(|entry| is_match(entry)));
        entries.sort_unstable_by_key(|entry| entry.sequence);
        Vec::from_iter(entries.iter().map(|entry| entry.pending.clone()))
    }

    pub fn iter_children(&self, parent: TransactionId) -> impl Iterator<Item = TransactionId> {
        let start = (parent.get_output_reference(0), Access::Spend, None);
        (self.dependents.range(start..))
            .map_while(move |(input, _, child)| child.filter(|_| input.transaction_id == parent))
            .filter(|id| self.entries.contains_key(id))
    }

    pub fn iter_spenders(&self, input: OutputReference) -> impl Iterator<Item = TransactionId> {
        let range = (input, Access::Spend, None)..(input, Access::Read, None);
        self.dependents
            .range(range)
            .filter_map(|(.., id)| id.filter(|id| self.entries.contains_key(id)))
    }

    /// Iterates over the inputs of `transaction` that others spend, each with one such spender.
    pub fn iter_conflicts(
        &self,
        transaction: &VerifiedTransaction,
    ) -> impl Iterator<Item = Conflict> {
        transaction.inputs().iter().filter_map(|&input| {
            let spender = (self.iter_spenders(input)).find(|id| *id != transaction.id())?;
            Some(Conflict { input, spender })
        })
    }

    /// Marks transaction `id` and its descendants.
    pub fn mark_contested(&mut self, id: TransactionId) {
        let mut stack = vec![id];
        while let Some(id) = stack.pop() {
            if let Some(entry) = self.entries.get_mut(&id)
                && !std::mem::replace(&mut entry.is_contested, true)
            {
                stack.extend(self.iter_children(id));
            }
        }
    }

    /// Returns false only if no two of `transaction` and its ancestors spend the same input, and
    /// none of them spends what it reads.
    pub fn may_have_conflicting_ancestry(&mut self, transaction: &VerifiedTransaction) -> bool {
        // If an output has several spenders, they are already marked.
        let spenders =
            (transaction.iter_dependencies()).filter_map(|input| self.iter_spenders(*input).next());
        for spender in Vec::from_iter(spenders) {
            self.mark_contested(spender);
        }
        let mut ancestors = IndexSet::<_>::from_iter(self.iter_contested_parents(transaction));
        if ancestors.is_empty() {
            return false;
        }
        let mut spent = HashSet::from_iter(transaction.iter_dependencies());
        for index in 0..MAX_CONTESTED_ANCESTOR_COUNT {
            let Some(id) = ancestors.get_index(index) else {
                return false;
            };
            let ancestor = &self.entries[id].pending.transaction;
            if !ancestor.inputs().iter().all(|input| spent.insert(input)) {
                break;
            }
            ancestors.extend(self.iter_contested_parents(ancestor));
        }
        true
    }

    fn iter_contested_parents(
        &self,
        transaction: &VerifiedTransaction,
    ) -> impl Iterator<Item = TransactionId> {
        let ids = (transaction.iter_dependencies()).map(|input| input.transaction_id);
        ids.filter(|id| {
            (self.entries.get(id)).is_some_and(|entry| entry.is_contested && !entry.is_selected)
        })
    }
}
