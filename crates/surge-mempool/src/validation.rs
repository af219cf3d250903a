//! Validates a transaction on the live branch plus the outputs of pending transactions.

use std::sync::Arc;

use foldhash::{HashMap, fast::RandomState};
use indexmap::{IndexMap, IndexSet};
use surge_consensus::Timestamp;
use surge_core::TokenBucket;
use surge_ledger::{
    LedgerBatch, Output, OutputReference, TransactionError, TransactionId, VerifiedTransaction,
    Work,
};

use super::{
    Mempool,
    pending::{
        PendingState, Resolver, TrackedTransactions, TransitionCache, Verdict, WorkExhausted,
    },
};
use crate::Effects;

/// Work per second for which validation may occupy the state machine's thread. Half of it covers a
/// link full of inputs.
pub(super) const WORK_PER_S: Work = 400_000_000;
/// Work of the costliest transaction under the default parameters, and so the largest burst.
pub(super) const MAX_TRANSACTION_WORK: Work = 50_000_000;
/// Work, besides verification and scripts, up to which a transaction is validated even beyond that budget.
const ORDINARY_WORK: Work = 400_000;

/// Work of following one edge of the graph of pending transactions.
const LOOKUP_WORK: Work = 500;

/// The work that remains for one traversal of the graph of pending transactions.
#[derive(Clone, Copy)]
pub(super) struct TraversalBudget(pub Work);

impl TraversalBudget {
    pub fn charge_lookups(&mut self, count: usize) -> Result<(), WorkExhausted> {
        self.charge_work(count as Work * LOOKUP_WORK)
    }

    pub fn charge_work(&mut self, work: Work) -> Result<(), WorkExhausted> {
        self.0 = self.0.checked_sub(work).ok_or(WorkExhausted)?;
        Ok(())
    }
}

/// Untracked transactions by id, parents first.
pub(super) type Ancestors = IndexMap<TransactionId, Arc<VerifiedTransaction>, RandomState>;

/// Each purpose has its own work budget, so that submissions cannot postpone a revalidation.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Admission,
    Revalidation,
    Reservation,
}

#[derive(Debug)]
pub(super) struct Validator {
    /// By [`Purpose`].
    budgets: [TokenBucket; 3],
    /// Tracked transactions that keep their stage until the budget permits their revalidation.
    pub deferred_ids: IndexSet<TransactionId, RandomState>,
    /// The inputs of those that are suspended. It may have entries for transactions that have left `deferred_ids`.
    pub deferred_spenders: HashMap<OutputReference, TransactionId>,
    pub transitioned_ledger: TransitionCache,
}

impl Default for Validator {
    fn default() -> Self {
        Self {
            budgets: [WORK_PER_S, WORK_PER_S / 2, WORK_PER_S / 4]
                .map(|rate| TokenBucket::new(rate, MAX_TRANSACTION_WORK)),
            deferred_ids: IndexSet::default(),
            deferred_spenders: HashMap::default(),
            transitioned_ledger: TransitionCache::default(),
        }
    }
}

impl Validator {
    pub fn has_budget(&mut self, now: Timestamp, purpose: Purpose) -> bool {
        self.budgets[purpose as usize].has_tokens(now)
    }

    /// Returns whether a rival of `transaction` may be suspended only for lack of a verdict.
    pub fn has_deferred_spender(&self, transaction: &VerifiedTransaction) -> bool {
        (transaction.inputs().iter())
            .filter_map(|input| self.deferred_spenders.get(input))
            .any(|id| *id != transaction.id() && self.deferred_ids.contains(id))
    }

    pub fn get_search_limit(&mut self, now: Timestamp, purpose: Purpose) -> Work {
        match self.has_budget(now, purpose) {
            true => MAX_TRANSACTION_WORK,
            false => ORDINARY_WORK,
        }
    }

    /// Calls `traverse`, and charges its lookups to the budget of `purpose`.
    pub fn run_traversal<T>(
        &mut self,
        now: Timestamp,
        purpose: Purpose,
        traverse: impl FnOnce(&mut TraversalBudget) -> T,
    ) -> T {
        let max_work = self.get_search_limit(now, purpose);
        let mut budget = TraversalBudget(max_work);
        let result = traverse(&mut budget);
        self.charge_work(now, purpose, max_work - budget.0);
        result
    }

    pub fn charge_work(&mut self, now: Timestamp, purpose: Purpose, work: Work) {
        let budget = &mut self.budgets[purpose as usize];
        budget.take(now, work);
        budget.limit_debt(MAX_TRANSACTION_WORK);
    }
}

impl Mempool {
    /// Checks `transaction` against the ledger rules, and returns its work. It may also spend outputs
    /// of `ancestors`. [`TransactionError::BatchWorkExceeded`] means that the node is too busy.
    pub(super) fn validate_transaction(
        &mut self,
        effects: &Effects,
        transaction: &VerifiedTransaction,
        ancestors: &Ancestors,
        purpose: Purpose,
    ) -> Result<Work, TransactionError> {
        let mut batch = self.begin_validation(effects, transaction.has_stake_actions());
        let has_assumed_actions = self
            .apply_pending_stake_actions(effects.now(), &mut batch, transaction, ancestors, purpose)
            .map_err(|WorkExhausted| TransactionError::BatchWorkExceeded {
                actual: transaction.get_stateless_work(),
                remaining: 0,
            })?;
        // A suspended parent may lack an ancestor.
        let reusable_batch =
            (has_assumed_actions && !self.has_suspended_parent(transaction)).then(|| batch.clone());
        if !self.validator.has_budget(effects.now(), purpose) {
            let other_work = transaction.get_stateless_work() - transaction.get_application_work();
            batch.set_work_limit(other_work.saturating_add(ORDINARY_WORK));
        }
        let state = PendingState::new(&batch, |id| {
            (self.local.get_pending(id)).or_else(|| Some(ancestors.get(id)?))
        });
        let result = state.check_transaction(transaction);
        self.validator
            .charge_work(effects.now(), purpose, batch.consumed_work());
        if let (Some(batch), Ok(_)) = (reusable_batch, &result) {
            let slot = self.get_slot(effects);
            self.stake_cache.insert_batch(slot, transaction.id(), batch);
        }
        result
    }

    /// Returns an empty batch on the live branch now. See [`TransitionCache::begin_batch`].
    pub(super) fn begin_validation(
        &mut self,
        effects: &Effects,
        for_stake_actions: bool,
    ) -> LedgerBatch {
        // The epoch may have begun since the last tick.
        self.update_parameters(effects);
        let (cache, slot) = (&self.validator.transitioned_ledger, self.get_slot(effects));
        cache.begin_batch(&self.views, &self.config, slot, for_stake_actions)
    }

    /// Returns an output of the live branch or of a tracked, pending transaction.
    pub(super) fn get_output(&self, reference: &OutputReference) -> Option<Output> {
        (self.local.get_pending(&reference.transaction_id))
            .and_then(|parent| parent.get_output(reference.index))
            .or_else(|| self.views.branch.ledger.get_output(reference))
    }

    /// Returns the ancestors of `transaction` that only the pool has, parents first.
    pub(super) fn collect_untracked_ancestors(
        &mut self,
        effects: &Effects,
        transaction: &VerifiedTransaction,
        purpose: Purpose,
    ) -> Result<Vec<(Arc<VerifiedTransaction>, Verdict)>, WorkExhausted> {
        let parent_ids = transaction
            .iter_dependencies()
            .map(|reference| reference.transaction_id);
        self.resolve_untracked(effects, parent_ids, purpose)
    }

    /// Returns those of `ids` and of their ancestors that only the pool has, parents first.
    pub(super) fn resolve_untracked(
        &mut self,
        effects: &Effects,
        ids: impl IntoIterator<Item = TransactionId>,
        purpose: Purpose,
    ) -> Result<Vec<(Arc<VerifiedTransaction>, Verdict)>, WorkExhausted> {
        let max_work = self.validator.get_search_limit(effects.now(), purpose);
        // Any of them may have stake actions.
        let batch = self.begin_validation(effects, true);
        let mut resolver =
            Resolver::new(batch, &self.views, &self.local, self.pool.index(), max_work);
        let result = ids
            .into_iter()
            .try_for_each(|id| resolver.resolve_transaction(id));
        self.validator
            .charge_work(effects.now(), purpose, max_work - resolver.remaining_work);
        let verdicts = resolver.verdicts.into_values();
        result.map(|()| {
            verdicts
                .map(|(ancestor, verdict)| (ancestor.clone(), verdict))
                .collect()
        })
    }

    /// Returns the untracked ancestors of a new `transaction` whose scripts must run before its admission.
    pub(super) fn list_unchecked_ancestors(
        &mut self,
        effects: &Effects,
        transaction: &VerifiedTransaction,
    ) -> Vec<Arc<VerifiedTransaction>> {
        let has_untracked_parent = transaction.iter_dependencies().any(|input| {
            let id = input.transaction_id;
            self.pool
                .index()
                .iter_copies(id)
                .any(|copy| !copy.is_selected)
                && !self.local.is_tracked(&id)
        });
        if !has_untracked_parent {
            return Vec::new();
        }
        let ancestors = self.collect_untracked_ancestors(effects, transaction, Purpose::Admission);
        (ancestors.into_iter().flatten())
            .filter(|(ancestor, verdict)| {
                *verdict == Verdict::Unchecked && self.scripts.is_unchecked(ancestor)
            })
            .map(|(ancestor, _)| ancestor)
            .collect()
    }

    /// Returns the valid, untracked ancestors of a new `transaction`, or `None` if the node cannot tell yet.
    pub(super) fn find_valid_ancestors(
        &mut self,
        effects: &Effects,
        transaction: &VerifiedTransaction,
    ) -> Option<Ancestors> {
        let ancestors = self
            .collect_untracked_ancestors(effects, transaction, Purpose::Admission)
            .ok()?;
        (ancestors.into_iter())
            .filter(|(_, verdict)| *verdict != Verdict::Invalid)
            .map(|(ancestor, verdict)| {
                (verdict == Verdict::Valid || !self.scripts.is_unchecked(&ancestor))
                    .then(|| (ancestor.id(), ancestor))
            })
            .collect()
    }
}
