//! Decides which outputs a new transaction may spend. Admission and all queries use this code.

use std::sync::Arc;

use foldhash::{HashSet, fast::RandomState};
use indexmap::IndexMap;
use surge_ledger::{
    LedgerBatch, Output, OutputReference, TransactionId, VerifiedTransaction, Work,
};

use super::{BundleIndex, PendingState};
use crate::{
    batches::Views,
    validation::{MAX_TRANSACTION_WORK, TraversalBudget},
};

/// The transactions whose validity the node maintains, because it is responsible for them.
pub(crate) trait TrackedTransactions {
    fn is_tracked(&self, id: &TransactionId) -> bool;

    /// Returns a pending transaction that the live branch lacks.
    fn get_pending(&self, id: &TransactionId) -> Option<&VerifiedTransaction>;
}

/// The validity of an untracked transaction and its ancestors on the live branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Verdict {
    Invalid,
    /// Valid if Plutus scripts pass that have not run yet.
    Unchecked,
    Valid,
}

/// The work limit ended a search. It says nothing about any transaction.
#[derive(Debug)]
pub(crate) struct WorkExhausted;

/// Validates bundled transactions on demand, each at most once.
pub(crate) struct Resolver<'a> {
    /// An empty batch on the live branch.
    pub batch: LedgerBatch,
    /// Parents first.
    pub verdicts: IndexMap<TransactionId, (&'a Arc<VerifiedTransaction>, Verdict), RandomState>,
    pub remaining_work: Work,
    /// The part of it that may go to the stake actions of ancestors.
    stake_budget: TraversalBudget,
    views: &'a Views,
    tracked: &'a dyn TrackedTransactions,
    bundles: &'a BundleIndex,
    visited_ids: HashSet<TransactionId>,
}

impl<'a> Resolver<'a> {
    pub fn new(
        batch: LedgerBatch,
        views: &'a Views,
        tracked: &'a dyn TrackedTransactions,
        bundles: &'a BundleIndex,
        max_work: Work,
    ) -> Self {
        Self {
            batch,
            verdicts: IndexMap::default(),
            remaining_work: max_work,
            stake_budget: TraversalBudget(max_work.min(MAX_TRANSACTION_WORK)),
            views,
            tracked,
            bundles,
            visited_ids: HashSet::default(),
        }
    }

    /// Returns an output of the live branch, or of a transaction that is tracked or has a verdict.
    pub fn get_output(&self, reference: &OutputReference) -> Option<Output> {
        self.get_state().get_output(reference)
    }

    fn get_state<'b>(
        &'b self,
    ) -> PendingState<'b, impl Fn(&TransactionId) -> Option<&'b VerifiedTransaction>> {
        PendingState::new(&self.batch, |id| {
            self.tracked.get_pending(id).or_else(|| {
                let (transaction, verdict) = self.verdicts.get(id)?;
                (*verdict != Verdict::Invalid).then_some(transaction)
            })
        })
    }

    /// Adds verdicts on transaction `id` and its ancestors, as far as only bundles have them.
    pub fn resolve_transaction(&mut self, id: TransactionId) -> Result<(), WorkExhausted> {
        let mut stack = vec![(id, false)];
        while let Some((id, has_parents)) = stack.pop() {
            if has_parents {
                self.validate_copies(id)?;
                continue;
            }
            if self.tracked.is_tracked(&id) || !self.visited_ids.insert(id) {
                continue;
            }
            let Some(copy) = self.bundles.iter_copies(id).find(|copy| !copy.is_selected) else {
                continue;
            };
            self.charge_work(copy.transaction)?;
            let missing = (copy.transaction.iter_dependencies())
                .filter(|reference| self.batch.get_output(reference).is_none());
            let parents =
                Vec::from_iter(missing.map(|reference| (reference.transaction_id, false)));
            // Only a tracked parent can make an applied transaction look valid.
            let has_tracked_parent = parents.iter().any(|(id, _)| self.tracked.is_tracked(id));
            if !has_tracked_parent || !self.views.has_applied(copy.transaction) {
                stack.push((id, true));
                stack.extend(parents);
            }
        }
        Ok(())
    }

    /// Records the best verdict on any copy of transaction `id`, whose parents have theirs.
    fn validate_copies(&mut self, id: TransactionId) -> Result<(), WorkExhausted> {
        for copy in self.bundles.iter_copies(id) {
            self.charge_work(copy.transaction)?;
            let mut budget = self.stake_budget;
            let result =
                (self.get_state())
                    .check_after_ancestors(copy.transaction, &mut budget, |_, _| true);
            self.remaining_work =
                (self.remaining_work).saturating_sub(self.stake_budget.0 - budget.0);
            self.stake_budget = budget;
            let own_verdict = match result {
                // Its children spend from the ledger, so it must not invalidate them.
                Err(_) if self.views.has_applied(copy.transaction) => break,
                Err(_) => Verdict::Invalid,
                Ok(_) if copy.has_unchecked_scripts => Verdict::Unchecked,
                Ok(_) => Verdict::Valid,
            };
            let verdict = (copy.transaction.iter_dependencies())
                .filter_map(|reference| self.get_verdict(&reference.transaction_id))
                .fold(own_verdict, Verdict::min);
            if self.get_verdict(&id) < Some(verdict) {
                self.verdicts.insert(id, (copy.transaction, verdict));
            }
            if own_verdict == Verdict::Valid {
                break;
            }
        }
        Ok(())
    }

    pub fn get_verdict(&self, id: &TransactionId) -> Option<Verdict> {
        self.verdicts.get(id).map(|(_, verdict)| *verdict)
    }

    fn charge_work(&mut self, transaction: &VerifiedTransaction) -> Result<(), WorkExhausted> {
        let remaining_work = self
            .remaining_work
            .checked_sub(transaction.get_application_work());
        self.remaining_work = remaining_work.ok_or(WorkExhausted)?;
        Ok(())
    }
}
