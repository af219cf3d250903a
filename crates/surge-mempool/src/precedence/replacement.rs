//! Decides between a new transaction and the tracked ones that spend its inputs.
//!
//! A replacement pays at least 10% more than all that it replaces, descendants included. None of
//! those may be bundled or forwarded yet, or have been read from disk after a restart or a
//! rollback.

use indexmap::IndexSet;
use surge_consensus::Timestamp;
use surge_core::SubmitError;
use surge_ledger::{Coin, TransactionId, VerifiedTransaction};

use crate::{
    Mempool,
    admission::OVERLOADED,
    fees,
    local::{Entry, LocalTransactions, Rank, Stage},
    pending::{BundleIndex, ListedTransactions, WorkExhausted},
    validation::{Ancestors, Purpose, TraversalBudget},
};

/// How the admission of a transaction resolves its conflicts with active ones.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Resolution {
    /// This many rivals and descendants of them expire.
    Replace(usize),
    SuspendRivals,
    SuspendTransaction,
}

impl Mempool {
    /// Fails if a tracked rival keeps `transaction`, which is valid, from being admitted.
    pub(crate) fn resolve_conflicts(
        &mut self,
        now: Timestamp,
        transaction: &VerifiedTransaction,
        rank: Rank,
        ancestors: &Ancestors,
    ) -> Result<Resolution, SubmitError> {
        if self.validator.has_deferred_spender(transaction) {
            return Err(OVERLOADED);
        }
        // Without its record, the node cannot tell whether that rival is still valid.
        if (transaction.inputs().iter())
            .filter_map(|input| self.stored.unreadable_spenders.get(input))
            .any(|id| *id != transaction.id())
        {
            return Err(surge_core::ReadError.into());
        }
        let rival_ids = IndexSet::from_iter(self.local.iter_conflicts(transaction));
        let Some(&rival_id) = rival_ids.first() else {
            return Ok(Resolution::Replace(0));
        };
        // Strangers can contest a script's output, so a fee that may never be paid must not win it.
        let is_shared = (transaction.inputs().iter())
            .filter(|input| self.local.get_spender(input).is_some())
            .all(|input| self.is_locked_by_script(input));
        let precedence = self.classify_spend(transaction, rank, ancestors);
        let rival_precedence = (rival_ids.iter())
            .filter_map(|id| self.local.get_entry(id))
            .map(|rival| self.classify_tracked_spend(now, rival))
            .fold(Precedence::Speculative, Precedence::max);
        let rejection_reason = if is_shared && precedence < rival_precedence {
            "this transaction is more likely to expire without a fee, or is not urgent".to_owned()
        } else {
            match self.count_replaced(now, transaction, rival_ids)? {
                Ok(count) => return Ok(Resolution::Replace(count)),
                Err(reason) => reason,
            }
        };
        if is_shared && precedence > rival_precedence {
            Ok(Resolution::SuspendRivals)
        } else if self.has_bundled_copy(transaction) {
            // Producers can still select it.
            Ok(Resolution::SuspendTransaction)
        } else {
            Err(SubmitError::Conflict(format!(
                "pending transaction {rival_id} spends the same input: {rejection_reason}"
            )))
        }
    }

    fn classify_spend(
        &self,
        transaction: &VerifiedTransaction,
        rank: Rank,
        ancestors: &Ancestors,
    ) -> Precedence {
        let has_pending_parent =
            !ancestors.is_empty() || self.local.iter_parents(transaction).next().is_some();
        if rank.speculative_root.is_some() {
            Precedence::Speculative
        } else if rank.is_urgent && !rank.is_ranking_only && !has_pending_parent {
            Precedence::Urgent
        } else {
            Precedence::Ordinary
        }
    }

    fn classify_tracked_spend(&self, now: Timestamp, entry: &Entry) -> Precedence {
        let ancestors = Ancestors::default();
        let rank = Rank {
            speculative_root: self.find_speculative_root(now, &entry.transaction, &ancestors),
            ..entry.rank
        };
        self.classify_spend(&entry.transaction, rank, &ancestors)
    }

    /// Counts `rival_ids` and their descendants, or returns why `transaction` may not replace them.
    fn count_replaced(
        &mut self,
        now: Timestamp,
        transaction: &VerifiedTransaction,
        rival_ids: IndexSet<TransactionId>,
    ) -> Result<Result<usize, String>, SubmitError> {
        let replaced = self
            .validator
            .run_traversal(now, Purpose::Admission, |budget| {
                sum_unsent_fees(&self.local, self.pool.index(), rival_ids, budget)
            });
        let Some((count, replaced_fee)) = replaced.map_err(|WorkExhausted| OVERLOADED)? else {
            return Ok(Err(
                "it has already been sent to the network, or was admitted before a restart".into(),
            ));
        };
        let (fee, minimum_fee) = (
            transaction.fee(),
            fees::compute_replacement_fee(replaced_fee),
        );
        Ok(match fee < minimum_fee {
            true => Err(format!(
                "the fee is {fee} lovelace, and a replacement needs at least {minimum_fee}"
            )),
            false => Ok(count),
        })
    }
}

/// Orders the spends of a script's output by how surely and how soon they pay their fee.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Precedence {
    Speculative,
    Ordinary,
    /// The next ranking block can take it by itself.
    Urgent,
}

/// Returns the number and the total fee of `ids` and their descendants, or `None` if another node
/// may hold one of them.
fn sum_unsent_fees(
    local: &LocalTransactions,
    bundles: &BundleIndex,
    mut ids: IndexSet<TransactionId>,
    budget: &mut TraversalBudget,
) -> Result<Option<(usize, Coin)>, WorkExhausted> {
    let (mut count, mut total_fee) = (0, 0);
    while let Some(entry) = ids.get_index(count).and_then(|id| local.get_entry(id)) {
        // An entry does not record a bundle that arrived before its admission, or during a suspension.
        if entry.may_be_on_network() || bundles.iter_copies(entry.transaction.id()).next().is_some()
        {
            return Ok(None);
        }
        for child in local.iter_children(entry.transaction.id()) {
            budget.charge_lookups(2)?;
            ids.extend(
                local
                    .get_stage(&child)
                    .is_some_and(Stage::is_unselected)
                    .then_some(child),
            );
        }
        total_fee = entry.transaction.fee().saturating_add(total_fee);
        count += 1;
    }
    Ok(Some((count, total_fee)))
}
