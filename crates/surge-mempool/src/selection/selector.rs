//! Applies candidates to a ledger batch, and tries a child only once its parents are selected.

use std::{collections::BTreeSet, sync::Arc};

use foldhash::{HashMap, HashSet};
use surge_consensus::BundleHash;
use surge_ledger::{
    LedgerBatch, LedgerParameters, OutputReference, TransactionError, TransactionId,
    VerifiedTransaction, Work,
};

use super::MempoolSnapshot;
use crate::{
    fees::{self, Summary},
    pool::{Candidate, Mask, find_missing_dependency, iter_masked},
};

/// A block is full once this many transactions have exceeded its free space or work.
const MAX_OVERSIZED_COUNT: usize = 256;

/// Locates a transaction among the candidates.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Position {
    pub candidate_index: usize,
    pub transaction_index: usize,
}

impl Position {
    pub fn get_transaction(self, candidates: &[Candidate]) -> &Arc<VerifiedTransaction> {
        &candidates[self.candidate_index].bundle.transactions[self.transaction_index]
    }
}

pub(super) struct Selector<'a> {
    pub snapshot: &'a MempoolSnapshot,
    pub candidates: &'a [Candidate],
    pub batch: LedgerBatch,
    /// The transactions that [`Self::try_select`] has made ready. The caller drains it.
    pub released: Vec<Position>,
    pub oversized_count: usize,
    /// By candidate index, the transactions that are ready to be tried.
    ready_masks: Vec<Mask>,
    /// The index of each candidate that has blocked transactions.
    blocked_indexes: HashMap<BundleHash, usize>,
    /// By parent, the transactions that lack an output, with its index among their dependencies.
    children: HashMap<TransactionId, Vec<(Position, usize, OutputReference)>>,
    /// Outputs that are known to be spent or missing, so that a conflict needs no ledger lookup.
    unavailable: HashSet<OutputReference>,
    /// The work of the transactions that were blocked in the snapshot and have been released.
    released_work: Work,
    failed_work: Work,
}

impl<'a> Selector<'a> {
    pub fn new(
        snapshot: &'a MempoolSnapshot,
        candidates: &'a [Candidate],
        batch: LedgerBatch,
    ) -> Self {
        let blocked = (candidates.iter().enumerate()).filter(|(_, entry)| entry.blocked != 0);
        Self {
            snapshot,
            candidates,
            batch,
            released: Vec::new(),
            oversized_count: 0,
            ready_masks: candidates.iter().map(|candidate| candidate.mask).collect(),
            blocked_indexes: blocked
                .map(|(index, candidate)| (candidate.bundle.bundle.hash(), index))
                .collect(),
            children: HashMap::default(),
            unavailable: HashSet::default(),
            released_work: 0,
            failed_work: 0,
        }
    }

    pub fn get_transaction(&self, position: Position) -> &'a Arc<VerifiedTransaction> {
        position.get_transaction(self.candidates)
    }

    pub fn is_ready(&self, position: Position) -> bool {
        self.ready_masks[position.candidate_index] >> position.transaction_index & 1 == 1
    }

    pub fn has_ready(&self, candidate_index: usize) -> bool {
        self.ready_masks[candidate_index] != 0
    }

    /// Returns the ready transactions of the candidates at `indexes` that are part of a pending chain.
    pub fn collect_chained(&self, indexes: &BTreeSet<usize>) -> BTreeSet<Position> {
        let ready = Vec::from_iter(indexes.iter().flat_map(|&index| self.read_ready(index)));
        let inputs = (ready.iter()).flat_map(|(_, transaction)| transaction.iter_dependencies());
        let parent_ids = HashSet::from_iter(inputs.map(|input| input.transaction_id));
        let ids = HashSet::from_iter(ready.iter().map(|(_, transaction)| transaction.id()));
        let is_chained = |transaction: &VerifiedTransaction| {
            let id = transaction.id();
            parent_ids.contains(&id)
                || transaction
                    .iter_dependencies()
                    .any(|input| ids.contains(&input.transaction_id))
                || self.children.contains_key(&id)
                || self.snapshot.blocked.iter_children(id).next().is_some()
        };
        (ready.iter())
            .filter_map(|(position, transaction)| is_chained(transaction).then_some(*position))
            .collect()
    }

    /// Returns whether many transactions have exceeded the block's free space or work.
    pub fn is_full(&self) -> bool {
        self.oversized_count >= MAX_OVERSIZED_COUNT
    }

    /// Returns the work of applying the selected transactions.
    pub fn get_selected_work(&self) -> Work {
        self.batch.consumed_work() - self.failed_work
    }

    /// Iterates over the transactions of one candidate that are ready now.
    pub fn read_ready(
        &self,
        candidate_index: usize,
    ) -> impl Iterator<Item = (Position, &'a Arc<VerifiedTransaction>)> + use<'a> {
        let (snapshot, bundle) = (self.snapshot, &self.candidates[candidate_index].bundle);
        let ready = iter_masked(&bundle.transactions, self.ready_masks[candidate_index]);
        ready.map(move |(transaction_index, transaction)| {
            snapshot.read_count.update(|count| count + 1);
            let position = Position {
                candidate_index,
                transaction_index,
            };
            (position, transaction)
        })
    }

    pub fn prefetch_candidate(&mut self, candidate_index: usize) {
        let (candidates, masks) = (self.candidates, &self.ready_masks);
        let unavailable = &self.unavailable;
        let iter_ready = |index: usize| {
            iter_masked(&candidates[index].bundle.transactions, masks[index])
                .map(|(_, transaction)| &**transaction)
                .filter(|transaction| find_unavailable(unavailable, transaction).is_none())
        };
        let upcoming = (candidate_index + 1..candidates.len()).flat_map(iter_ready);
        (self.batch).prefetch_transactions(iter_ready(candidate_index), upcoming);
    }

    /// Ranks `transaction` with the fee for its reference scripts, which [`Summary::new`] cannot know.
    pub fn compute_summary(
        &self,
        parameters: &LedgerParameters,
        transaction: &VerifiedTransaction,
    ) -> Summary {
        let script_bytes = match find_unavailable(&self.unavailable, transaction) {
            Some(_) => 0,
            None => fees::count_script_bytes(parameters, transaction, |input| {
                self.batch.get_output(input)
            }),
        };
        Summary::from_transaction(parameters, transaction, script_bytes)
    }

    /// Applies the transaction at `position` if it is valid, and releases those that waited for it.
    pub fn try_select(&mut self, position: Position) -> bool {
        self.ready_masks[position.candidate_index] &= !(1 << position.transaction_index);
        let transaction = self.get_transaction(position);
        if let Some(missing) = find_unavailable(&self.unavailable, transaction) {
            self.add_child(position, missing);
            return false;
        }
        let previous_work = self.batch.consumed_work();
        let Err(error) = self.batch.apply(transaction) else {
            self.unavailable.extend(transaction.inputs());
            self.release_children(transaction.id());
            return true;
        };
        self.failed_work += self.batch.consumed_work() - previous_work;
        match error {
            TransactionError::MissingInput(input) => self.add_child(position, (0, input)),
            TransactionError::BatchWorkExceeded { .. } => self.oversized_count += 1,
            _ => {}
        }
        false
    }

    fn add_child(&mut self, position: Position, (index, reference): (usize, OutputReference)) {
        self.unavailable.insert(reference);
        let children = self.children.entry(reference.transaction_id).or_default();
        children.push((position, index, reference));
    }

    fn release_children(&mut self, parent: TransactionId) {
        let mut children = self.children.remove(&parent).unwrap_or_default();
        if !self.blocked_indexes.is_empty() {
            // These have never been validated, so all of them may fail.
            let max_work = self.get_selected_work() + self.snapshot.limits.max_selection_work / 8;
            for (reference, waiter) in self.snapshot.blocked.iter_children(parent) {
                if self.released_work >= max_work {
                    break;
                }
                let transaction_index = waiter.transaction_index;
                if let Some(&candidate_index) = self.blocked_indexes.get(&waiter.bundle)
                    && self.candidates[candidate_index].blocked >> transaction_index & 1 == 1
                {
                    let position = Position {
                        candidate_index,
                        transaction_index,
                    };
                    self.released_work += self.get_transaction(position).get_application_work();
                    children.push((position, waiter.dependency_index, reference));
                }
            }
        }
        for (position, start_index, reference) in children {
            self.unavailable.remove(&reference);
            let child = self.get_transaction(position);
            match find_missing_dependency(&self.batch, child, start_index) {
                Some(missing) => self.add_child(position, missing),
                None => {
                    self.ready_masks[position.candidate_index] |= 1 << position.transaction_index;
                    self.released.push(position);
                }
            }
        }
    }
}

fn find_unavailable(
    unavailable: &HashSet<OutputReference>,
    transaction: &VerifiedTransaction,
) -> Option<(usize, OutputReference)> {
    let mut dependencies = transaction.iter_dependencies().copied().enumerate();
    dependencies.find(|(_, reference)| unavailable.contains(reference))
}
