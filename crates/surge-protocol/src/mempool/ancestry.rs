//! Refuses a transaction that no order of blocks can apply together with its pending ancestors.

use foldhash::{HashMap, HashSet};
use surge_consensus::Timestamp;
use surge_ledger::{OutputReference, TransactionId, VerifiedTransaction};

use super::{
    Mempool,
    admission::OVERLOADED,
    local::{LocalTransactions, Stage},
    pending::{Conflict, WorkExhausted},
    validation::{Ancestors, Purpose, TraversalBudget},
};
use crate::SubmitError;

impl Mempool {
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
        .any(|reference| local.get_spender(reference).is_some());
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
fn list_ancestors<'a>(
    local: &'a LocalTransactions,
    untracked: &'a Ancestors,
    transaction: &'a VerifiedTransaction,
    is_match: fn(Stage) -> bool,
    budget: &mut TraversalBudget,
) -> Result<Vec<&'a VerifiedTransaction>, WorkExhausted> {
    let (mut stack, mut ancestors) = (vec![transaction], Vec::new());
    let mut visited_ids = HashSet::default();
    while let Some(child) = stack.pop() {
        for id in child.iter_dependencies().map(|input| &input.transaction_id) {
            let entry = local.get_entry(id).filter(|entry| is_match(entry.stage));
            if let Some(parent) = entry.map(|entry| &entry.transaction).or(untracked.get(id))
                && visited_ids.insert(id)
            {
                budget.charge_lookups(parent.iter_dependencies().count())?;
                stack.push(parent);
                ancestors.push(&**parent);
            }
        }
    }
    Ok(ancestors)
}
