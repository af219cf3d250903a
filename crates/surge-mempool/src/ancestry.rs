//! Refuses a transaction that no order of blocks can apply together with its pending ancestors.
//!
//! Certificates and withdrawals are checked after those of the ancestors, so a child can delegate
//! an account that its parent registers. Unrelated transactions are checked independently: two can
//! register one account, and the loser expires with the winner's block.

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use surge_consensus::Timestamp;
use surge_core::SubmitError;
use surge_ledger::{LedgerBatch, OutputReference, Slot, TransactionId, VerifiedTransaction};

use super::{
    Mempool,
    admission::WORK_EXHAUSTED,
    batches::Views,
    local::{LocalTransactions, Stage},
    pending::{BundleIndex, Conflict, ListedTransactions, WorkExhausted},
    validation::{Ancestors, Purpose, TraversalBudget},
};

/// Most entries of a [`StakeCache`].
const MAX_CACHED_COUNT: usize = 256;

/// The batches in which transactions were valid after the stake actions of their pending ancestors,
/// so that a chain takes linear time. They hold for one slot and one live branch.
#[derive(Debug, Default)]
pub(super) struct StakeCache(HashMap<(Slot, TransactionId), LedgerBatch>);

impl StakeCache {
    pub fn insert_batch(&mut self, slot: Slot, id: TransactionId, batch: LedgerBatch) {
        if self.0.len() >= MAX_CACHED_COUNT {
            self.0.clear();
        }
        self.0.insert((slot, id), batch);
    }
}

pub(super) fn assume_stake_actions(
    batch: &mut LedgerBatch,
    ancestors: Vec<&VerifiedTransaction>,
    budget: &mut TraversalBudget,
) -> Result<(), WorkExhausted> {
    for ancestor in ancestors {
        if ancestor.has_stake_actions() {
            budget.charge_work(ancestor.get_application_work())?;
            batch.assume_stake_actions(ancestor);
        }
    }
    Ok(())
}

impl Mempool {
    /// Applies to `batch` the stake actions of the pending ancestors, if those of `transaction` depend on them.
    /// Returns whether it did.
    pub(super) fn apply_pending_stake_actions(
        &mut self,
        now: Timestamp,
        batch: &mut LedgerBatch,
        transaction: &VerifiedTransaction,
        untracked: &Ancestors,
        purpose: Purpose,
    ) -> Result<bool, WorkExhausted> {
        let version = self.get_parameters().protocol_version;
        if !transaction.has_stake_actions()
            || untracked.is_empty() && !self.local.may_affect_stake_actions(transaction)
        {
            return Ok(false);
        }
        // Batchers chain withdrawals of zero, for which a traversal each would be quadratic.
        let epoch = self.config.get_epoch(self.config.get_slot(now));
        if transaction.is_endorsable(version)
            && ((self.validator.transitioned_ledger)
                .get_ledger(&self.views, epoch)
                .check_withdrawals(transaction))
            .is_ok()
        {
            return Ok(false);
        }
        let (local, slot) = (&self.local, self.config.get_slot(now));
        self.validator.run_traversal(now, purpose, |budget| {
            let get_pending = |id: &_| find_pending(local, untracked, id, Stage::is_unselected);
            // While each has one pending parent, the batch of the last covers all other ancestors.
            let mut path = Vec::<&VerifiedTransaction>::new();
            let mut ancestors = loop {
                let child = path.last().copied().unwrap_or(transaction);
                budget.charge_lookups(child.iter_dependencies().count())?;
                let parents = (child.iter_dependencies())
                    .filter_map(|input| get_pending(&input.transaction_id))
                    .dedup_by(|first, second| first.id() == second.id());
                let Ok(parent) = parents.exactly_one() else {
                    break list_ancestors(transaction, get_pending, budget)?;
                };
                path.push(parent);
                if let Some(cached) = self.stake_cache.0.get(&(slot, parent.id())) {
                    batch.clone_from(cached);
                    path.reverse();
                    break path;
                }
            };
            ancestors.retain(|ancestor| !ancestor.is_endorsable(version));
            assume_stake_actions(batch, ancestors, budget).map(|()| true)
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
                find_ancestry_conflict(
                    &self.local,
                    &self.views,
                    self.pool.index(),
                    untracked,
                    transaction,
                    budget,
                )
            });
        match conflict.map_err(|WorkExhausted| WORK_EXHAUSTED)? {
            Some(Conflict { input, spender }) => Err(SubmitError::Conflict(format!(
                "its pending ancestor {spender} spends {input}, which this transaction or another ancestor also needs"
            ))),
            None => Ok(()),
        }
    }
}

/// Returns transaction `id` if it is in `untracked` or in a matching stage.
fn find_pending<'a>(
    local: &'a LocalTransactions,
    untracked: &'a Ancestors,
    id: &TransactionId,
    is_match: fn(Stage) -> bool,
) -> Option<&'a VerifiedTransaction> {
    let entry = local.get_entry(id).filter(|entry| is_match(entry.stage));
    Some(
        entry
            .map(|entry| &entry.transaction)
            .or(untracked.get(id))?,
    )
}

fn find_ancestry_conflict(
    local: &LocalTransactions,
    views: &Views,
    bundles: &BundleIndex,
    untracked: &Ancestors,
    transaction: &VerifiedTransaction,
    budget: &mut TraversalBudget,
) -> Result<Option<Conflict>, WorkExhausted> {
    let get_suspended = |id: &_| find_pending(local, untracked, id, Stage::is_suspended);
    let mut ancestors = list_ancestors(transaction, get_suspended, budget)?;
    // Active and announced transactions do not conflict with each other, so they matter only as rivals of the rest.
    let active_rival_ids = Vec::from_iter(
        (ancestors.iter().chain([&transaction]))
            .flat_map(|transaction| transaction.iter_dependencies())
            .filter_map(|reference| local.get_spender(reference)),
    );
    let has_announced_rival = ancestors.iter().any(|ancestor| {
        (views.iter_uncommitted()).any(|batch| batch.find_spent_input(ancestor).is_some())
    });
    if has_announced_rival
        || !active_rival_ids.is_empty()
            && (!untracked.is_empty()
                || local.may_precede(active_rival_ids, transaction, budget)?)
    {
        let get_uncommitted = |id: &_| {
            find_pending(local, untracked, id, Stage::is_unselected).or_else(|| {
                let batch = (views.iter_uncommitted())
                    .find(|batch| has_announced_rival && batch.contains(id))?;
                // A copy with the other `is_valid` flag has other inputs.
                let is_applied = |copy: &&VerifiedTransaction| {
                    (copy.inputs().iter()).all(|input| batch.diff.get_spender(input) == Some(*id))
                };
                let mut copies = bundles.iter_copies(*id).map(|copy| &**copy.transaction);
                find_pending(local, untracked, id, Stage::is_selected)
                    .or_else(|| copies.find(is_applied))
            })
        };
        ancestors = list_ancestors(transaction, get_uncommitted, budget)?;
    }
    if has_announced_rival {
        // The node may lack the bytes of that rival.
        let dependencies = (ancestors.iter().chain([&transaction]))
            .flat_map(|transaction| transaction.iter_dependencies());
        let parent_ids = HashSet::from_iter(dependencies.map(|input| input.transaction_id));
        for (ancestor, batch) in ancestors
            .iter()
            .cartesian_product(Vec::from_iter(views.iter_uncommitted()))
        {
            for &input in ancestor.inputs() {
                if let Some(spender) = batch.diff.get_spender(&input)
                    && spender != ancestor.id()
                    && parent_ids.contains(&spender)
                {
                    return Ok(Some(Conflict { input, spender }));
                }
            }
        }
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

/// Returns the ancestors of `transaction` through those that `get_pending` returns. Parents precede children.
pub(super) fn list_ancestors<'a>(
    transaction: &'a VerifiedTransaction,
    get_pending: impl Fn(&TransactionId) -> Option<&'a VerifiedTransaction>,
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
        if let Some(parent) = get_pending(id)
            && visited_ids.insert(id)
        {
            budget.charge_lookups(parent.iter_dependencies().count())?;
            stack.push((parent, parent.iter_dependencies()));
        }
    }
    ancestors.pop();
    Ok(ancestors)
}
