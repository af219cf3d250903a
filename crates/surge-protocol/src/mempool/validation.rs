//! Validates a transaction on the live branch plus the outputs of pending transactions.

use std::sync::Arc;

use foldhash::{HashSet, fast::RandomState};
use indexmap::IndexMap;
use surge_consensus::Timestamp;
use surge_ledger::{
    Epoch, Lane, LedgerBatch, LedgerState, TransactionError, TransactionId, VerifiedTransaction,
    Work,
};

use super::Mempool;
use crate::Effects;

/// Work of searching for an ancestor, per input and output.
const SEARCH_WORK: Work = 4_000;
/// Work per second for which validation may occupy the state machine's thread, and the largest burst.
pub(super) const WORK_PER_S: Work = 400_000_000;
pub(super) const WORK_BURST: Work = 50_000_000;
/// Work, besides verification and scripts, up to which a transaction is validated even beyond that budget.
const ORDINARY_WORK: Work = 400_000;

/// Untracked transactions by id, parents first.
pub(super) type Ancestors = IndexMap<TransactionId, Arc<VerifiedTransaction>, RandomState>;

impl Mempool {
    /// Checks `transaction` against the ledger rules, and returns its work. It may also spend outputs
    /// of `ancestors`. [`TransactionError::BatchWorkExceeded`] means that the node is too busy.
    pub(super) fn validate_transaction(
        &mut self,
        effects: &Effects,
        transaction: &VerifiedTransaction,
        ancestors: &Ancestors,
    ) -> Result<Work, TransactionError> {
        let mut batch = self.begin_validation(effects, transaction);
        if !self.validation_budget.has_tokens(effects.now) {
            let other_work = transaction.get_stateless_work() - transaction.get_application_work();
            batch.set_work_limit(other_work.saturating_add(ORDINARY_WORK));
        }
        let result = batch.check_transaction(transaction, |reference| {
            (self.local.get_output(reference))
                .or_else(|| batch.get_output(reference))
                .or_else(|| {
                    ancestors
                        .get(&reference.transaction_id)?
                        .get_output(reference.index)
                })
        });
        self.validation_budget
            .take(effects.now, batch.consumed_work());
        self.validation_budget.limit_debt(WORK_BURST);
        result
    }

    /// Returns an empty batch on the live branch, in which to check `transaction` now.
    pub(super) fn begin_validation(
        &mut self,
        effects: &Effects,
        transaction: &VerifiedTransaction,
    ) -> LedgerBatch {
        // The epoch may have begun since the last tick.
        self.update_parameters(effects);
        let slot = self.get_slot(effects);
        let epoch = self.config.get_epoch(slot);
        let context =
            self.config
                .create_batch_context(self.get_parameters(), slot, epoch, Lane::Ranking);
        self.select_ledger(transaction, epoch)
            .begin_batch(&self.get_parameters().ledger, context)
    }

    /// Returns the ancestors of `transaction` that only the pool has, parents first, or `None` if
    /// the search exceeds the work budget. They may be invalid.
    pub(super) fn collect_untracked_ancestors(
        &mut self,
        now: Timestamp,
        transaction: &Arc<VerifiedTransaction>,
    ) -> Option<Vec<Arc<VerifiedTransaction>>> {
        let mut remaining_work = match self.validation_budget.has_tokens(now) {
            true => WORK_BURST,
            false => ORDINARY_WORK,
        };
        let get_output = self.views.branch.ledger.create_output_lookup();
        let mut ancestors = Vec::new();
        let mut visited_ids = HashSet::default();
        let mut stack = vec![(transaction.clone(), false)];
        while let Some((current, is_expanded)) = stack.pop() {
            if is_expanded {
                ancestors.push(current);
            } else if visited_ids.insert(current.id()) {
                let work = SEARCH_WORK
                    * (current.iter_dependencies().count() + current.iter_outputs().count())
                        as Work;
                remaining_work = remaining_work.checked_sub(work)?;
                self.validation_budget.take(now, work);
                stack.push((current.clone(), true));
                for input in current.iter_dependencies() {
                    if self.local.get_entry(&input.transaction_id).is_none()
                        && get_output(input).is_none()
                        && let Some(parent) = self.pool.find_transaction(&input.transaction_id)
                        && !self.views.has_applied(parent)
                    {
                        stack.push((parent.clone(), false));
                    }
                }
            }
        }
        ancestors.pop();
        Some(ancestors)
    }

    /// Returns those of `candidates`, which are ordered parents first, that are valid, or `None` if
    /// the node is too busy to tell.
    pub(super) fn filter_valid(
        &mut self,
        effects: &Effects,
        candidates: Vec<Arc<VerifiedTransaction>>,
    ) -> Option<Ancestors> {
        let mut valid = Ancestors::default();
        for candidate in candidates {
            match self.validate_transaction(effects, &candidate, &valid) {
                Ok(_) if self.scripts.is_unchecked(&candidate) => return None,
                Ok(_) => drop(valid.insert(candidate.id(), candidate)),
                Err(TransactionError::BatchWorkExceeded { .. }) => return None,
                Err(_) => {}
            }
        }
        Some(valid)
    }

    /// Returns the live branch's state. Rewards and pools change at an epoch transition, so for
    /// stake actions it includes one that is due but that no block has applied yet.
    fn select_ledger(&mut self, transaction: &VerifiedTransaction, epoch: Epoch) -> LedgerState {
        let branch = &self.views.branch;
        if !transaction.is_ranking_block_only()
            || epoch <= self.views.chain.tip().praos.context().epoch
        {
            return branch.ledger.clone();
        }
        self.transitioned_ledger
            .take_if(|(cached_epoch, _)| *cached_epoch != epoch);
        self.transitioned_ledger
            .get_or_insert_with(|| (epoch, branch.ledger.begin_epoch(epoch)))
            .1
            .clone()
    }
}
