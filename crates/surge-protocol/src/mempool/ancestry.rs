//! Refuses a transaction that no order of blocks can apply together with its pending ancestors.

use foldhash::{HashMap, HashSet};
use surge_consensus::Timestamp;
use surge_ledger::{LedgerBatch, OutputReference, TransactionId, VerifiedTransaction};

use super::{
    Mempool,
    admission::OVERLOADED,
    local::{LocalTransactions, Stage},
    pending::{Conflict, ListedTransactions, WorkExhausted},
    validation::{Ancestors, Purpose, TraversalBudget},
};
use crate::SubmitError;

impl Mempool {
    /// Applies to `batch` the stake actions of the pending ancestors, if those of `transaction` depend on them.
    pub(super) fn apply_pending_stake_actions(
        &mut self,
        now: Timestamp,
        batch: &mut LedgerBatch,
        transaction: &VerifiedTransaction,
        untracked: &Ancestors,
        purpose: Purpose,
    ) -> Result<(), WorkExhausted> {
        let version = self.get_parameters().protocol_version;
        if untracked.is_empty() && !self.local.may_affect_stake_actions(transaction) {
            return Ok(());
        }
        // Batchers chain withdrawals of zero, for which a traversal each would be quadratic.
        if transaction.is_endorsable(version)
            && self
                .views
                .branch
                .ledger
                .check_withdrawals(transaction)
                .is_ok()
        {
            return Ok(());
        }
        self.validator.run_traversal(now, purpose, |budget| {
            for ancestor in list_ancestors(
                &self.local,
                untracked,
                transaction,
                Stage::is_unselected,
                budget,
            )? {
                if !ancestor.is_endorsable(version) {
                    budget.charge_work(ancestor.get_application_work())?;
                    batch.assume_stake_actions(ancestor);
                }
            }
            Ok(())
        })
    }

    /// Returns an output that `transaction` reads, and whose active spender must precede it.
    pub(super) fn find_order_conflict(
        &mut self,
        now: Timestamp,
        transaction: &VerifiedTransaction,
        purpose: Purpose,
    ) -> Result<Option<Conflict>, WorkExhausted> {
        (self.validator).run_traversal(now, purpose, |budget| {
            self.local.find_order_conflict(transaction, budget)
        })
    }

    /// Fails if two of `transaction` and its pending ancestors spend one output, or if it reads
    /// what one of them spends. `untracked` are the ancestors that only bundles have.
    pub(super) fn check_ancestry(
        &mut self,
        now: Timestamp,
        transaction: &VerifiedTransaction,
        untracked: &Ancestors,
    ) -> Result<(), SubmitError> {
        let conflict = self
            .validator
            .run_traversal(now, Purpose::Admission, |budget| {
                find_ancestry_conflict(&self.local, untracked, transaction, budget)
            });
        match conflict.map_err(|WorkExhausted| OVERLOADED)? {
            Some(Conflict { input, spender }) => Err(SubmitError::Conflict(format!(
                "its pending ancestor {spender} spends {input}, which this transaction or another ancestor also needs"
            ))),
            None => Ok(()),
        }
    }
}

fn find_ancestry_conflict(
    local: &LocalTransactions,
    untracked: &Ancestors,
    transaction: &VerifiedTransaction,
    budget: &mut TraversalBudget,
) -> Result<Option<Conflict>, WorkExhausted> {
    let mut ancestors = list_ancestors(local, untracked, transaction, Stage::is_suspended, budget)?;
    // Active transactions do not conflict with each other, so they matter only as rivals of the rest.
    let has_active_rival = (ancestors.iter().chain([&transaction]))
        .flat_map(|transaction| transaction.iter_dependencies())
        .filter_map(|reference| local.get_spender(reference))
        .any(|id| !untracked.is_empty() || local.may_precede(id, transaction));
    if has_active_rival {
        ancestors = list_ancestors(local, untracked, transaction, Stage::is_unselected, budget)?;
    }
    let mut spenders = HashMap::<OutputReference, TransactionId>::default();
    for ancestor in ancestors {
        for &input in ancestor.inputs() {
            if let Some(spender) = spenders.insert(input, ancestor.id()) {
                return Ok(Some(Conflict { input, spender }));
            }
        }
    }
    Ok(transaction.iter_dependencies().find_map(|&input| {
        let spender = *spenders.get(&input)?;
        Some(Conflict { input, spender })
    }))
}

/// Returns the ancestors of `transaction` through those that are in `untracked` or in a matching stage.
/// Parents precede children.
fn list_ancestors<'a>(
    local: &'a LocalTransactions,
    untracked: &'a Ancestors,
    transaction: &'a VerifiedTransaction,
    is_match: fn(Stage) -> bool,
    budget: &mut TraversalBudget,
) -> Result<Vec<&'a VerifiedTransaction>, WorkExhausted> {
    let mut stack = vec![(transaction, transaction.iter_dependencies())];
    let (mut ancestors, mut visited_ids) = (Vec::new(), HashSet::default());
    while let Some((child, dependencies)) = stack.last_mut() {
        let Some(id) = dependencies.next().map(|input| &input.transaction_id) else {
            ancestors.push(*child);
            stack.pop();
            continue;
        };
        let entry = local.get_entry(id).filter(|entry| is_match(entry.stage));
        if let Some(parent) = entry.map(|entry| &entry.transaction).or(untracked.get(id))
            && visited_ids.insert(id)
        {
            budget.charge_lookups(parent.iter_dependencies().count())?;
            stack.push((parent, parent.iter_dependencies()));
        }
    }
    ancestors.pop();
    Ok(ancestors)
}
