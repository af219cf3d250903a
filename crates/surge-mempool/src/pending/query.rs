//! Answers one client request from a [`PendingView`].

use std::{collections::BTreeMap, sync::Arc};

use foldhash::HashMap;
use surge_consensus::ChainConfig;
use surge_ledger::{
    LedgerBatch, Output, OutputReference, Slot, TransactionId, VerifiedTransaction, Work,
};

use super::{
    Conflict, ListedTransactions, PendingView, ReaderIndex, Resolver, Verdict, Visibility,
};
use crate::validation::{TraversalBudget, WORK_PER_S};

/// Reads a view, and validates only the bundled transactions that its answers depend on.
///
/// A transaction outside the live branch is *listed* if it is valid together with the branch and
/// with all other listed ones. Of two that conflict, a tracked one prevails, or else the first one read.
pub struct PendingQuery<'a> {
    pub(super) view: &'a PendingView,
    resolver: Resolver<'a>,
    /// Parallel to `resolver.verdicts`.
    is_listed: Vec<bool>,
    /// The listed, untracked transaction that spends each input.
    spenders: HashMap<OutputReference, TransactionId>,
    readers: ReaderIndex,
    /// Beyond it, a transaction that reads what another one spends is not listed.
    budget: TraversalBudget,
    /// The conflict that suspends each transaction for which one has been searched.
    pub(super) conflicts: HashMap<TransactionId, Option<Conflict>>,
}

impl PendingView {
    /// Returns an empty batch on the live branch, after an epoch transition that is due at `slot`.
    pub(super) fn begin_batch(&self, config: &ChainConfig, slot: Slot) -> LedgerBatch {
        (self.transitioned_ledger).begin_batch(&self.views, config, slot, true)
    }

    pub fn begin_query(&self, config: &ChainConfig, slot: Slot) -> PendingQuery<'_> {
        let batch = self.begin_batch(config, slot);
        PendingQuery {
            view: self,
            resolver: Resolver::new(batch, &self.views, self, &self.bundles, Work::MAX),
            is_listed: Vec::new(),
            spenders: HashMap::default(),
            readers: ReaderIndex::default(),
            budget: TraversalBudget(WORK_PER_S),
            conflicts: HashMap::default(),
        }
    }

    /// Returns one of [`Self::iter_transactions`], valid or not. Its `is_valid` flag determines its
    /// outputs, so a copy for which an EB or the scripts have confirmed that flag is preferred.
    pub fn get_transaction(&self, id: TransactionId) -> Option<&Arc<VerifiedTransaction>> {
        (self.bundles.iter_copies(id))
            .find(|copy| copy.is_selected)
            .map(|copy| copy.transaction)
            .or_else(|| Some(self.iter_checked_copies(id).next()?.0))
            .or_else(|| Some(&self.get_tracked(&id)?.transaction))
            .or_else(|| Some(self.bundles.iter_copies(id).next()?.transaction))
    }

    /// Iterates over all uncommitted transactions whose bytes the node holds, valid or not.
    pub fn iter_transactions(&self) -> impl Iterator<Item = &Arc<VerifiedTransaction>> {
        let tracked = self.tracked.values().map(|tracked| &tracked.transaction);
        tracked.chain(self.bundles.iter_all().map(|copy| copy.transaction))
    }
}

impl ListedTransactions for PendingQuery<'_> {
    fn get_listed(&self, id: &TransactionId) -> Option<&VerifiedTransaction> {
        Some(self.get_resolved(id)?)
    }

    fn get_spender(&self, reference: &OutputReference) -> Option<TransactionId> {
        (self.view.spenders.get(reference))
            .or(self.spenders.get(reference))
            .copied()
    }

    fn iter_readers(&self, reference: OutputReference) -> impl Iterator<Item = TransactionId> {
        (self.view.readers.iter_readers(reference)).chain(self.readers.iter_readers(reference))
    }
}

impl<'a> PendingQuery<'a> {
    /// Returns an output that admission finds. A pending transaction may already spend it.
    pub fn find_output(&mut self, reference: &OutputReference) -> Option<Output> {
        self.resolver.get_output(reference).or_else(|| {
            self.resolve_transaction(reference.transaction_id);
            self.resolver.get_output(reference)
        })
    }

    /// Returns a transaction that is tracked, listed or in an EB of the live branch.
    pub fn find_transaction(&mut self, id: TransactionId) -> Option<&'a Arc<VerifiedTransaction>> {
        let view = self.view;
        (view
            .get_tracked(&id)
            .filter(|tracked| tracked.is_visible())
            .map(|tracked| &tracked.transaction))
        .or_else(|| {
            Some(
                view.bundles
                    .iter_copies(id)
                    .find(|copy| copy.is_selected)?
                    .transaction,
            )
        })
        .or_else(|| self.find_listed(id))
    }

    /// Returns the transaction of the live branch, or else the listed one, that spends `reference`.
    pub fn find_spender(&mut self, reference: &OutputReference) -> Option<TransactionId> {
        let view = self.view;
        (view
            .views
            .iter_uncommitted()
            .find_map(|batch| batch.diff.get_spender(reference)))
        .or_else(|| view.spenders.get(reference).copied())
        .or_else(|| view.unreadable_spenders.get(reference).copied())
        .or_else(|| {
            view.bundles.iter_spenders(*reference).find_map(|copy| {
                self.resolve_transaction(copy.transaction.id());
                self.spenders.get(reference).copied()
            })
        })
    }

    /// Iterates over the listed transactions: the tracked ones in order of admission, and then the
    /// others in order of arrival. It validates only those that the iteration reaches.
    pub fn iter_listed(&mut self) -> impl DoubleEndedIterator<Item = &'a Arc<VerifiedTransaction>> {
        let view = self.view;
        let untracked =
            (view.bundles.iter_unselected_ids()).filter(|id| view.get_tracked(id).is_none());
        (view
            .tracked
            .values()
            .map(|tracked| tracked.transaction.id()))
        .chain(untracked)
        .filter_map(|id| self.find_listed(id))
    }

    /// Returns the listed transactions that match, in the order of [`Self::iter_listed`].
    pub fn list_transactions(
        &mut self,
        is_match: impl Fn(&VerifiedTransaction) -> bool,
    ) -> Vec<&'a Arc<VerifiedTransaction>> {
        let matches = (self.view.iter_transactions()).filter(|transaction| is_match(transaction));
        self.select_listed(matches.map(|transaction| transaction.id()))
    }

    /// Returns those of `ids` that are listed, each once and in the order of [`Self::iter_listed`].
    pub fn select_listed(
        &mut self,
        ids: impl IntoIterator<Item = TransactionId>,
    ) -> Vec<&'a Arc<VerifiedTransaction>> {
        let view = self.view;
        let get_rank = |id| match view.sequences.get(&id) {
            Some(sequence) => Some((false, (*sequence, 0))),
            None => Some((true, view.bundles.find_unselected(id)?)),
        };
        let ranked =
            BTreeMap::from_iter(ids.into_iter().filter_map(|id| Some((get_rank(id)?, id))));
        (ranked.into_values().filter_map(|id| self.find_listed(id))).collect()
    }

    /// Returns whether a transaction outside the live branch is pending, listed or not.
    pub(super) fn is_spendable(&mut self, id: TransactionId) -> bool {
        if let Some(tracked) = self.view.get_tracked(&id) {
            return tracked.is_visible();
        }
        self.resolve_transaction(id);
        self.resolver.get_verdict(&id) == Some(Verdict::Valid)
    }

    pub(super) fn find_listed(
        &mut self,
        id: TransactionId,
    ) -> Option<&'a Arc<VerifiedTransaction>> {
        self.resolve_transaction(id);
        self.get_resolved(&id)
    }

    /// Returns a listed transaction that is tracked or has a verdict.
    fn get_resolved(&self, id: &TransactionId) -> Option<&'a Arc<VerifiedTransaction>> {
        if let Some(tracked) = self.view.get_tracked(id) {
            return (tracked.visibility == Visibility::Listed).then_some(&tracked.transaction);
        }
        let (index, _, (transaction, _)) = self.resolver.verdicts.get_full(id)?;
        self.is_listed.get(index)?.then_some(transaction)
    }

    fn resolve_transaction(&mut self, id: TransactionId) {
        (self.resolver.resolve_transaction(id)).expect("the size of the pool bounds the work");
        let verdicts = &self.resolver.verdicts;
        for (id, (transaction, verdict)) in &verdicts[self.is_listed.len()..] {
            let is_unlisted = |reference: &OutputReference| {
                let id = &reference.transaction_id;
                self.view
                    .get_tracked(id)
                    .is_some_and(|parent| parent.visibility != Visibility::Listed)
                    || verdicts
                        .get_index_of(id)
                        .is_some_and(|index| self.is_listed.get(index) != Some(&true))
            };
            let is_spent = |input| self.get_spender(input).is_some();
            let mut budget = self.budget;
            let is_listed = *verdict == Verdict::Valid
                && !transaction.iter_dependencies().any(is_unlisted)
                && !transaction.inputs().iter().any(is_spent)
                && matches!(self.find_order_conflict(transaction, &mut budget), Ok(None));
            self.budget = budget;
            if is_listed {
                self.readers.insert_transaction(transaction);
                self.spenders
                    .extend(transaction.inputs().iter().map(|input| (*input, *id)));
            }
            self.is_listed.push(is_listed);
        }
    }
}
